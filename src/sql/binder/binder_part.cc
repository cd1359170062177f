#include "sql/binder/binder_part.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"
#include "sql/binder/variables.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/parser/deparser.h"

namespace tusker::sql {

BinderPart::ScopeGuard::ScopeGuard(BinderPart& binder, bool sees_outer_names)
    : binder_(binder), previous_(binder.scope_) {
  io::CheckStackDepth();
  scope_.parent = sees_outer_names ? previous_ : nullptr;
  scope_.depth = previous_ == nullptr ? 0 : previous_->depth + 1;
  binder.scope_ = &scope_;
}

BoundExpression* BinderPart::MakeNode(Kind kind, Type type,
                                      std::initializer_list<BoundExpression*> arguments) {
  BoundExpression* node = MakeExpression(arena_, kind, type, {arguments.begin(), arguments.size()});
  if (!node->arguments.empty()) node->location = node->arguments[0]->location;
  return node;
}

BoundExpression* BinderPart::MakeReference(ColumnId id, int location) {
  // What the planner binds, to compare it with the query's expressions, does not make the query read a
  // column.
  if (statement_.query == nullptr)
    statement_.columns[id].is_referenced = statement_.columns[id].is_named = true;
  BoundExpression* column = MakeColumn(arena_, statement_.columns[id].type, id);
  column->location = location;
  return column;
}

BoundExpression* BinderPart::MakeInteger(Oid type, int64_t value) {
  return MakeConstant(arena_, type, Value::FromInteger(value));
}

ColumnId BinderPart::AddColumn(std::string_view name, Type type, ColumnRole role, const BoundFrom* from) {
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
  statement_.columns[id].has_ascii_collation = IsNameType(type.oid) && !statement_.has_ascii_names;
  origins_.push_back({.depth = scope_->depth, .role = role});
  return id;
}

bool BinderPart::HasViewOwnerRights() const {
  return !state_.views.empty() && !IsSecurityInvoker(*state_.views.back());
}

void BinderPart::RequirePrivileges(const Table& table, PrivilegeMask privileges) {
  if (HasViewOwnerRights() || binder_.IsRewriting() || context_.defined_view != nullptr) return;
  const PrivilegeChecker checker(*context_.catalog, context_.functions);
  const bool is_stored = binder_.IsBindingDefinition() ||
                         (options_.variables != nullptr && options_.variables->is_standard_body);
  if (options_.is_for_description) privileges = 0;
  is_stored ? checker.RequireAllOnTable(table, privileges) : checker.RequireAll(table, privileges);
}

void BinderPart::AddRelation(const Table& table, int lock_mode) {
  for (BoundRelation& relation : statement_.relations) {
    if (relation.table != &table) continue;
    relation.lock_mode = std::max(relation.lock_mode, lock_mode);
    return;
  }
  statement_.relations.push_back({&table, lock_mode});
}

bool BinderPart::UsesColumn(const BoundExpression& expression, const Scope& scope,
                            std::optional<ColumnRole> role) {
  bool is_used = false;
  VisitColumns(expression, [&](ColumnId id) {
    is_used |= origins_[id].depth == scope.depth && (!role || origins_[id].role == *role);
  });
  return is_used;
}

// Unlike IsSameExpression, accepts different literals with the same value, and subqueries with the same text.
// The plan then depends on those values, so they are pinned.
bool BinderPart::IsEquivalent(const BoundExpression* left, const BoundExpression* right) {
  if (left == nullptr || right == nullptr) return left == right;
  const auto get_text = [&](const BoundQuery* query) {
    const auto entry = std::find_if(state_.subquery_syntax.rbegin(), state_.subquery_syntax.rend(),
                                    [&](const auto& candidate) { return candidate.first == query; });
    return entry == state_.subquery_syntax.rend() ? std::string() : DeparseQuery(*entry->second);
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

bool BinderPart::IsEquivalent(std::span<BoundExpression* const> left,
                              std::span<BoundExpression* const> right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [&](const auto* first, const auto* second) { return IsEquivalent(first, second); });
}

bool BinderPart::IsEquivalent(std::span<const BoundSortKey> left, std::span<const BoundSortKey> right) {
  return std::equal(
      left.begin(), left.end(), right.begin(), right.end(), [&](const auto& first, const auto& second) {
        return first.is_descending == second.is_descending && first.nulls_first == second.nulls_first &&
               IsEquivalent(first.expression, second.expression);
      });
}

}  // namespace tusker::sql
