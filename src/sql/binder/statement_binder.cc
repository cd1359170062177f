#include "sql/binder/statement_binder.h"

#include <map>

#include "io/fiber.h"
#include "sql/binder/function_inliner.h"
#include "sql/binder/stored_definition.h"
#include "sql/catalog/type_lookup.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

bool IsMutableNode(const BoundExpression& node) {
  const auto is_mutable = [](const Function* function) {
    return function != nullptr && function != &GetDomainCheck() &&
           function->volatility != Volatility::kImmutable;
  };
  if (node.kind != ExpressionKind::kCast || node.function == &GetImmutableIntervalConversion())
    return is_mutable(node.function);
  if (IsRowType(node.type.oid) && IsRowType(node.arguments[0]->type.oid)) return false;
  const std::optional<Cast> cast = FindCast(node.arguments[0]->type, node.type, CastContext::kExplicit);
  return cast && is_mutable(cast->conversion);
}

// Judges a simple SQL function that is not declared IMMUTABLE by its body, as PostgreSQL does.
class MutabilityChecker {
 public:
  explicit MutabilityChecker(const BindContext& context) : context_(context) {}

  // Ignores the node's arguments.
  bool IsMutable(const BoundExpression& node) {
    if (!IsMutableNode(node)) return false;
    if (node.function == nullptr || node.function->routine == nullptr) return true;
    std::vector<Oid> signature = {node.function->routine->oid};
    for (const BoundExpression* argument : node.arguments) signature.push_back(argument->type.oid);
    // A recursive call finds the initial value.
    const auto [entry, is_new] = is_mutable_.try_emplace(std::move(signature), true);
    if (!is_new) return entry->second;
    io::CheckStackDepth();
    const std::unique_ptr<BoundStatement> body = BindInlinableBody(node, context_);
    return entry->second = body == nullptr || ContainsExpression(*body->query->outputs[0].expression,
                                                                 [this](const BoundExpression& inner) {
                                                                   return IsMutable(inner);
                                                                 });
  }

 private:
  const BindContext& context_;
  std::map<std::vector<Oid>, bool> is_mutable_;  // By routine and argument types.
};

bool FormatsRecordArray(const BoundExpression& node) {
  return node.kind == ExpressionKind::kCast && GetTypeCategory(node.type.oid) == 'S' &&
         GetElementType(node.arguments[0]->type.oid) == oid::kRecord;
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

}  // namespace

void StatementBinder::CheckImmutable(BoundExpression& expression, std::string_view construct) const {
  PinIntervalStyle(expression);
  MutabilityChecker checker(context_);
  const auto is_refused = [&](const BoundExpression& node) {
    // Its result depends on the output settings, but definitions and dumps of earlier releases can have it.
    if (FormatsRecordArray(node))
      return !is_stored_ && context_.bindings == nullptr && !context_.functions.IsRestoringDump();
    return !(is_stored_ && node.function != nullptr && node.function->routine != nullptr) &&
           checker.IsMutable(node);
  };
  if (ContainsExpression(expression, is_refused)) {
    ThrowError(sqlstate::kInvalidObjectDefinition, "functions in {} must be marked IMMUTABLE", construct);
  }
}

StatementBinder::StatementBinder(const BindContext& bind_context, const BindOptions& bind_options,
                                 BoundStatement& result)
    : BindState{bind_context, bind_options, result}, BinderPart(*this, *this) {
  result.has_ascii_names = bind_context.rules != BindingRules::kCurrent;
}

void StatementBinder::BindStatement(const ast::Query& query) {
  TUSKER_CHECK(!options_.allows_parameters || options_.literals.empty());
  for (const Oid type : options_.parameter_types) {
    statement_.parameter_types.emplace_back(type == oid::kInvalid ? oid::kUnknown
                                                                  : ResolveType(*context_.catalog, type).oid);
    GetRepresentation(statement_.parameter_types.back().oid);  // Throws for an unsupported type.
  }
  if (options_.variables != nullptr) {
    if (options_.variables->is_standard_body) context_.search_path = {};
    for (const StatementVariable& variable : options_.variables->variables)
      statement_.parameter_types.push_back(variable.type);
  }
  if (context_.defined_view != nullptr) views.push_back(context_.defined_view);
  statement_.literal_template.Initialize(options_.literals);
  BoundQuery* bound = queries.BindQuery(query);
  set_functions.InlineCalls(session_search_path_);
  statement_.query = bound;
  types.FinishParameters();
  if (options_.variables == nullptr) return;
  const std::span<RowField> fields = arena_.NewArray<RowField>(statement_.query->visible_count);
  for (size_t index = 0; index < fields.size(); ++index)
    fields[index] = routines.DescribeField(statement_.query->outputs[index].name,
                                           statement_.query->outputs[index].expression);
  statement_.result_fields = fields;
}

BoundExpression* StatementBinder::BindStored(std::string_view text, const ExpressionRequest& request) {
  const ScopedAssignment search_path(context_.search_path, SearchPath());
  const ScopedAssignment bindings(context_.bindings, nullptr);
  const ScopedAssignment is_stored(is_stored_, true);
  return BindStandalone(*ParseExpression(text, syntax_arena, context_.accountant), request);
}

BoundExpression* StatementBinder::BindStoredCondition(const ast::Expression& condition) {
  const ScopedAssignment search_path(context_.search_path, SearchPath());
  const ScopedAssignment is_stored(is_stored_, true);
  const ScopedAssignment variables(options_.variables, nullptr);
  BoundExpression* bound = expressions.BindCondition(Clause::kWhere, &condition, "POLICY");
  context_.search_path = session_search_path_;
  return InlineFunctions(bound, context_, statement_);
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
    // All expressions of a table share one statement, which lives as long as the table.
    scope_->relations.push_back(from_items.MakeVisible(item, {}, &syntax_arena));
  }
  BoundExpression* bound = expressions.Bind(expression);
  switch (request.usage) {
    case ExpressionUsage::kCheck:
      return types.ConvertToBoolean(bound, "CHECK");
    case ExpressionUsage::kCopyWhere:
      return types.ConvertToBoolean(bound, "WHERE");
    case ExpressionUsage::kIndexKey:
      CheckImmutable(*bound, "index expression");
      return types.ResolveUnknown(bound);
    case ExpressionUsage::kIndexPredicate:
      CheckImmutable(*bound, "index predicate");
      return types.ConvertToBoolean(bound, "WHERE");
    case ExpressionUsage::kGenerated:
      CheckImmutable(*bound, "generation expression");
      [[fallthrough]];
    default:
      if (request.target_type.oid == oid::kInvalid) return types.ResolveUnknown(bound);
      return types.ConvertForAssignment(bound, request.target_type, request.column_name);
  }
}

}  // namespace tusker::sql
