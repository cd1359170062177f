#include "sql/binder/statement_binder.h"

#include "io/fiber.h"
#include "sql/binder/variables.h"
#include "sql/catalog/privileges.h"
#include "sql/parser/deparser.h"

namespace tusker::sql {
namespace {

bool IsMutableNode(const BoundExpression& node) {
  const auto is_mutable = [](const Function* function) {
    return function != nullptr && function->volatility != Volatility::kImmutable;
  };
  if (node.kind != ExpressionKind::kCast || node.function == &GetImmutableIntervalConversion())
    return is_mutable(node.function);
  const std::optional<Cast> cast = FindCast(node.arguments[0]->type, node.type, CastContext::kExplicit);
  return cast && is_mutable(cast->conversion);
}

// PostgreSQL refuses these casts here, but tables of version 0.1 can have them.
void PinIntervalStyle(BoundExpression& node) {
  io::CheckStackDepth();
  for (BoundExpression* argument : node.arguments) {
    const Oid type = argument->type.oid;
    if (node.kind == ExpressionKind::kCast &&
        (type == oid::kInterval || GetElementType(type) == oid::kInterval))
      node.function = &GetImmutableIntervalConversion();
    PinIntervalStyle(*argument);
  }
}

void CheckImmutable(BoundExpression& expression, std::string_view construct) {
  PinIntervalStyle(expression);
  if (ContainsExpression(expression, IsMutableNode)) {
    ThrowError(sqlstate::kInvalidObjectDefinition, "functions in {} must be marked IMMUTABLE", construct);
  }
}

}  // namespace

void ThrowFormattedErrorAt(int location, SqlState state, fmt::string_view format,
                           fmt::format_args arguments) {
  Error error(state, fmt::vformat(format, arguments));
  error.query_offset = location;
  throw std::move(error);
}

StatementBinder::StatementBinder(const BindContext& context, const BindOptions& options,
                                 BoundStatement& statement)
    : context_(context),
      options_(options),
      statement_(statement),
      arena_(statement.arena),
      syntax_arena_(MakeSyntaxArena(context)),
      origins_(statement.columns.size()) {}

StatementBinder::ScopeGuard::ScopeGuard(StatementBinder& binder, bool sees_outer_names)
    : binder_(binder), previous_(binder.scope_) {
  io::CheckStackDepth();
  scope_.parent = sees_outer_names ? previous_ : nullptr;
  scope_.depth = previous_ == nullptr ? 0 : previous_->depth + 1;
  binder.scope_ = &scope_;
}

void StatementBinder::BindStatement(const ast::Query& query) {
  TUSKER_CHECK(!options_.allows_parameters || options_.literals.empty());
  for (const Oid type : options_.parameter_types) {
    statement_.parameter_types.emplace_back(type == oid::kInvalid ? oid::kUnknown : type);
  }
  if (options_.variables != nullptr) {
    for (const StatementVariable& variable : options_.variables->variables)
      statement_.parameter_types.push_back(variable.type);
  }
  statement_.literal_template.Initialize(options_.literals);
  statement_.query = BindQuery(query);
  FinishParameters();
}

void StatementBinder::FinishParameters() {
  const std::vector<Type>& types = statement_.parameter_types;
  for (const BoundExpression* parameter : untyped_parameters_) {
    if (types[parameter->index].oid == oid::kUnknown) continue;
    ThrowAt(parameter->location, sqlstate::kAmbiguousParameter,
            "could not determine data type of parameter ${}", parameter->index + 1);
  }
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index].oid != oid::kUnknown) continue;
    ThrowError(sqlstate::kIndeterminateDatatype, "could not determine data type of parameter ${}", index + 1);
  }
}

BoundExpression* StatementBinder::BindStandalone(const ast::Expression& expression,
                                                 const ExpressionRequest& request) {
  static_assert(static_cast<int>(Clause::kExecuteArgument) - static_cast<int>(Clause::kDefault) ==
                static_cast<int>(ExpressionUsage::kExecuteArgument));
  const ScopeGuard guard(*this, /*sees_outer_names=*/false);
  scope_->clause = static_cast<Clause>(static_cast<int>(Clause::kDefault) + static_cast<int>(request.usage));
  BoundFrom item{.table = request.table};
  if (request.table != nullptr && request.usage != ExpressionUsage::kDefault) {
    item.alias = request.table->name;
    item.first_column = request.first_column;
    item.column_count = static_cast<uint32_t>(request.table->columns.size());
    scope_->relations.push_back(MakeVisible(item));
  }
  BoundExpression* bound = Bind(expression);
  switch (request.usage) {
    case ExpressionUsage::kCheck:
      return ConvertToBoolean(bound, "CHECK");
    case ExpressionUsage::kCopyWhere:
      return ConvertToBoolean(bound, "WHERE");
    case ExpressionUsage::kIndexKey:
      CheckImmutable(*bound, "index expression");
      return ResolveUnknown(bound);
    case ExpressionUsage::kIndexPredicate:
      CheckImmutable(*bound, "index predicate");
      return ConvertToBoolean(bound, "WHERE");
    case ExpressionUsage::kGenerated:
      CheckImmutable(*bound, "generation expression");
      [[fallthrough]];
    default:
      if (request.target_type.oid == oid::kInvalid) return ResolveUnknown(bound);
      return ConvertForAssignment(bound, request.target_type, request.column_name);
  }
}

BoundExpression* StatementBinder::MakeNode(Kind kind, Type type,
                                           std::initializer_list<BoundExpression*> arguments) {
  BoundExpression* node = MakeExpression(arena_, kind, type, {arguments.begin(), arguments.size()});
  if (!node->arguments.empty()) node->location = node->arguments[0]->location;
  return node;
}

BoundExpression* StatementBinder::MakeReference(ColumnId id, int location) {
  // What the planner binds, to compare it with the query's expressions, does not make the query read a
  // column.
  if (statement_.query == nullptr)
    statement_.columns[id].is_referenced = statement_.columns[id].is_named = true;
  BoundExpression* column = MakeColumn(arena_, statement_.columns[id].type, id);
  column->location = location;
  return column;
}

BoundExpression* StatementBinder::MakeInteger(Oid type, int64_t value) {
  return MakeConstant(arena_, type, Value::FromInteger(value));
}

ColumnId StatementBinder::AddColumn(std::string_view name, Type type, ColumnRole role,
                                    const BoundFrom* from) {
  // Views and CTEs multiply a short text.
  constexpr size_t kMaxUnchargedColumnCount = 128;
  constexpr size_t kMaxStatementColumnCount = 200'000;
  if (origins_.size() == kMaxStatementColumnCount) {
    ThrowError(sqlstate::kStatementTooComplex, "statement involves more than {} columns",
               kMaxStatementColumnCount);
  }
  if (origins_.size() == origins_.capacity() && origins_.size() >= kMaxUnchargedColumnCount &&
      statement_.column_reservation.has_value()) {
    statement_.column_reservation->Grow(2 * origins_.size() * (sizeof(BoundColumn) + sizeof(ColumnOrigin)));
  }
  const ColumnId id = statement_.AddColumn(name, type);
  statement_.columns[id].from = from;
  origins_.push_back({.depth = scope_->depth, .role = role});
  return id;
}

void StatementBinder::RequirePrivileges(const Table& table, PrivilegeMask privileges) {
  if (views_.empty()) PrivilegeChecker(*context_.catalog, context_.functions).RequireAll(table, privileges);
}

void StatementBinder::AddRelation(const Table& table, int lock_mode) {
  for (BoundRelation& relation : statement_.relations) {
    if (relation.table != &table) continue;
    relation.lock_mode = std::max(relation.lock_mode, lock_mode);
    return;
  }
  statement_.relations.push_back({&table, lock_mode});
}

bool StatementBinder::UsesColumn(const BoundExpression& expression, const Scope& scope,
                                 std::optional<ColumnRole> role) {
  bool is_used = false;
  VisitColumns(expression, [&](ColumnId id) {
    is_used |= origins_[id].depth == scope.depth && (!role || origins_[id].role == *role);
  });
  return is_used;
}

// Unlike IsSameExpression, accepts different literals with the same value, and subqueries with the same text.
// The plan then depends on those values, so they are pinned.
bool StatementBinder::IsEquivalent(const BoundExpression* left, const BoundExpression* right) {
  if (left == nullptr || right == nullptr) return left == right;
  const auto get_text = [&](const BoundQuery* query) {
    const auto entry = std::find_if(subquery_syntax_.rbegin(), subquery_syntax_.rend(),
                                    [&](const auto& candidate) { return candidate.first == query; });
    return entry == subquery_syntax_.rend() ? std::string() : DeparseQuery(*entry->second);
  };
  std::vector<const BoundExpression*> literals;
  bool has_subquery = false;
  const bool is_equivalent = CompareExpressions(*left, *right, [&](const auto& first, const auto& second) {
    if (first.subquery == nullptr) {
      literals.insert(literals.end(), {&first, &second});
      return true;
    }
    has_subquery = true;
    const std::string text = get_text(first.subquery);
    return !text.empty() && text == get_text(second.subquery);
  });
  if (!is_equivalent) return false;
  if (has_subquery) statement_.literal_template.PinAll();
  for (const BoundExpression* literal : literals) {
    if (literal->kind == Kind::kParameter) {
      statement_.PinLiteral(*literal);
    } else if (literal->is_literal) {
      statement_.literal_template.PinLiteral(literal->index);
    }
  }
  return true;
}

bool StatementBinder::IsEquivalent(std::span<BoundExpression* const> left,
                                   std::span<BoundExpression* const> right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [&](const auto* first, const auto* second) { return IsEquivalent(first, second); });
}

bool StatementBinder::IsEquivalent(std::span<const BoundSortKey> left, std::span<const BoundSortKey> right) {
  return std::equal(
      left.begin(), left.end(), right.begin(), right.end(), [&](const auto& first, const auto& second) {
        return first.is_descending == second.is_descending && first.nulls_first == second.nulls_first &&
               IsEquivalent(first.expression, second.expression);
      });
}

}  // namespace tusker::sql
