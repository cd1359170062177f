#include "sql/planner/postgresql_pull_up.h"

#include <algorithm>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/catalog/routine.h"
#include "sql/functions/resolve.h"
#include "sql/functions/routine_signature.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/planner/column_set.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/from_planner.h"

namespace tusker::sql {
namespace {

bool IsVolatileExpression(const BoundExpression* expression) {
  return expression != nullptr && IsVolatile(*expression);
}

bool UsesColumns(const BoundExpression* expression, const ColumnSet& columns) {
  return expression != nullptr && columns.IsUsedBy(*expression);
}

// The columns that `query` reads from `parent` itself, and not from a query around that.
ColumnSet GetParentColumns(const BoundQuery& query, const BoundQuery& parent) {
  ColumnSet columns;
  columns.Add(query.outer_columns);
  for (const ColumnId column : parent.outer_columns) columns.Remove(column);
  return columns;
}

bool IsUsedInFrom(const ColumnSet& columns, BoundFrom* from) {
  ColumnSet used;
  VisitFromItems(from, [&](const BoundFrom& item) {
    if (item.condition != nullptr) used.AddColumnsOf(*item.condition);
    for (const BoundExpression* value : item.values) used.AddColumnsOf(*value);
    for (const BoundSetCall& call : item.calls) {
      for (const BoundExpression* argument : call.arguments) used.AddColumnsOf(*argument);
    }
    for (const BoundQuery* query :
         {item.query, item.left_query, item.right_query, item.cte != nullptr ? item.cte->query : nullptr}) {
      if (query != nullptr) used.Add(query->outer_columns);
    }
  });
  return used.Intersects(columns);
}

// Whether `query` cannot be merged into another, wherever it stands.
bool HasOwnPlan(const BoundQuery& query) {
  return query.is_grouped || query.is_distinct || !query.windows.empty() || !query.set_calls.empty() ||
         !query.order_by.empty() || query.limit != nullptr || query.offset != nullptr ||
         query.has_locking_clause || !query.ctes.empty() ||
         std::ranges::any_of(query.outputs, IsVolatileExpression, &BoundOutput::expression);
}

// Whether the set operation `from` and those nested in it are all UNION ALL, and convert no column.
bool IsSimpleUnionAll(const BoundFrom& from) {
  io::CheckStackDepth();
  const auto is_simple = [](const BoundQuery& side) {
    return side.from == nullptr || side.from->kind != FromKind::kSetOperation || HasOwnPlan(side) ||
           IsSimpleUnionAll(*side.from);
  };
  return from.set_operator == SetOperator::kUnion && from.is_all && !from.has_converted_side &&
         is_simple(*from.left_query) && is_simple(*from.right_query);
}

// HasOwnPlan for a FROM item other than a subquery, a function or a join.
bool HasOwnPlan(const BoundFrom& from) {
  if (from.kind == FromKind::kSetOperation) return !IsSimpleUnionAll(from);
  if (from.kind != FromKind::kValues) return true;
  return from.row_count > 1 || std::ranges::any_of(from.values, IsVolatileExpression);
}

// Whether `from`, which may be null, has a scan. Otherwise merging leaves only expressions of it.
bool ContainsScan(const BoundFrom* from) {
  io::CheckStackDepth();
  if (from == nullptr) return false;
  if (from->kind == FromKind::kJoin) {
    return (from->join_kind != JoinKind::kRight && ContainsScan(from->left)) ||
           (from->join_kind != JoinKind::kLeft && ContainsScan(from->right));
  }
  const auto has_scan = [](const BoundQuery& query) { return HasOwnPlan(query) || ContainsScan(query.from); };
  if (const BoundQuery* query = FindInlinedQuery(*from)) return has_scan(*query);
  if (from->kind == FromKind::kSetOperation)
    return HasOwnPlan(*from) || (has_scan(*from->left_query) && has_scan(*from->right_query));
  if (from->kind != FromKind::kFunctions) return HasOwnPlan(*from);
  const Function* function = from->calls[0].function;
  return function != nullptr && function->kind == FunctionKind::kSetReturning && function->routine == nullptr;
}

bool IsUsedByJoinedSubquery(const ColumnSet& columns, BoundExpression* condition, const BoundQuery& query) {
  return std::ranges::any_of(ListWrittenConjuncts(condition), [&](const BoundExpression* conjunct) {
    return columns.IsUsedBy(*conjunct) && IsJoinInPostgresql(*conjunct, query);
  });
}

// Whether `query` reads `columns` in the condition of an outer join, a semi-join or an anti-join.
bool IsUsedByNonInnerJoin(const ColumnSet& columns, const BoundQuery& query) {
  io::CheckStackDepth();
  bool is_used = IsUsedByJoinedSubquery(columns, query.where, query);
  VisitFromItems(query.from, [&](const BoundFrom& item) {
    if (is_used) return;
    if (item.kind == FromKind::kJoin) {
      is_used = item.join_kind == JoinKind::kInner ? IsUsedByJoinedSubquery(columns, item.condition, query)
                                                   : UsesColumns(item.condition, columns);
    } else if (item.kind == FromKind::kSubquery && !item.is_lateral && !HasOwnPlan(*item.query)) {
      is_used = IsUsedByNonInnerJoin(columns, *item.query);
    }
  });
  return is_used;
}

bool IsAggregateOrWindowCall(const ast::Expression& node) {
  if (node.kind != ast::ExpressionKind::kCall) return false;
  if (node.call != nullptr && node.call->over != nullptr) return true;
  const std::vector<const Function*> overloads = FindFunctions(node.names.back());
  return (node.names.size() == 1 || node.names.front() == "pg_catalog") && !overloads.empty() &&
         overloads[0]->kind == FunctionKind::kAggregate;
}

// HasOwnPlan for the body of an SQL function, which is not bound before the call.
bool HasOwnPlan(const Routine& routine) {
  memory::Arena arena;
  std::span<ast::Statement*> statements;
  try {
    statements = ParseStatements(routine.body, arena);
  } catch (const Error&) {
    return false;  // The call reports this.
  }
  if (statements.size() != 1 || statements[0]->kind != ast::StatementKind::kQuery) return true;
  const ast::Query& query = *statements[0]->As<ast::QueryStatement>().query;
  bool has_aggregate = false;
  for (const ast::Target& target : query.targets) {
    VisitExpression(*target.expression,
                    [&](const ast::Expression& node) { has_aggregate |= IsAggregateOrWindowCall(node); });
  }
  return has_aggregate || !query.group_by.empty() || query.having != nullptr || query.is_distinct ||
         !query.distinct_on.empty() || !query.order_by.empty() || query.limit != nullptr ||
         query.offset != nullptr || !query.ctes.empty() ||
         (query.kind == ast::QueryKind::kSetOperation &&
          (query.set_operator != SetOperator::kUnion || !query.is_all));
}

// Whether the call is replaced by its body, and that is merged into the query.
bool CanInlineFunction(const BoundFrom& from, const CatalogSnapshot& catalog) {
  const Function* function = from.calls[0].function;
  if (from.calls.size() > 1 || from.has_ordinality || function == nullptr || function->routine == nullptr)
    return false;
  const Routine& routine = *catalog.FindRoutine(function->routine->oid);
  return routine.language == RoutineLanguage::kSql && routine.returns_set && !routine.is_strict &&
         routine.volatility != Volatility::kVolatile && !routine.is_security_definer &&
         routine.settings.empty() && !HasOwnPlan(routine);
}

}  // namespace

std::vector<BoundExpression*> ListWrittenConjuncts(BoundExpression* condition) {
  if (condition == nullptr) return {};
  if (condition->kind != ExpressionKind::kAnd) return {condition};
  return {condition->arguments.begin(), condition->arguments.end()};
}

bool IsPlainExistsQuery(const BoundQuery& query) {
  return query.modification == nullptr && query.aggregates.empty() && query.having == nullptr &&
         query.windows.empty() && query.set_calls.empty() && query.offset == nullptr &&
         !query.has_row_locks && !query.has_locking_clause &&
         (!query.is_grouped || !query.group_keys.empty());
}

bool IsJoinInPostgresql(const BoundExpression& conjunct, const BoundQuery& parent) {
  const BoundExpression& test = conjunct.kind == ExpressionKind::kNot ? *conjunct.arguments[0] : conjunct;
  if (conjunct.kind == ExpressionKind::kAnySubquery) {
    ColumnSet compared_columns;
    for (const BoundExpression* argument : test.arguments) compared_columns.AddColumnsOf(*argument);
    for (const ColumnId column : parent.outer_columns) compared_columns.Remove(column);
    return !compared_columns.IsEmpty() && GetParentColumns(*test.subquery, parent).IsEmpty() &&
           std::ranges::none_of(test.arguments, IsVolatileExpression);
  }
  if (test.kind != ExpressionKind::kExists) return false;
  const BoundQuery& query = *test.subquery;
  const ColumnSet columns = GetParentColumns(query, parent);
  return IsPlainExistsQuery(query) && query.ctes.empty() && UsesColumns(query.where, columns) &&
         (query.limit == nullptr || FindKnownValue(query.limit).has_value()) &&
         !IsVolatileExpression(query.where) && !IsUsedInFrom(columns, query.from) && ContainsScan(query.from);
}

bool HasRowWithoutScan(const BoundFrom& from) {
  const BoundQuery* query = FindInlinedQuery(from);
  return (from.kind == FromKind::kSetOperation || (query != nullptr && query->from == nullptr)) &&
         !ContainsScan(&from);
}

bool IsScanInPostgresql(const BoundFrom& from, const BoundQuery& parent, const BoundFrom* outer_join,
                        const CatalogSnapshot& catalog) {
  if (from.kind == FromKind::kFunctions) return !CanInlineFunction(from, catalog);
  const BoundQuery* query = FindInlinedQuery(from);
  if (query == nullptr) return HasOwnPlan(from);
  if (HasOwnPlan(*query)) return true;
  ColumnSet columns = GetParentColumns(*query, parent);
  if (!columns.IsEmpty() && IsUsedByNonInnerJoin(columns, *query)) return true;
  if (outer_join == nullptr) return false;
  for (BoundFrom* side : {outer_join->left, outer_join->right}) {
    VisitFromItems(side, [&](const BoundFrom& item) {
      for (uint32_t index = 0; index < item.column_count; ++index) columns.Remove(item.first_column + index);
      for (const std::optional<ColumnId> column : {item.key_column, item.version_column}) {
        if (column.has_value()) columns.Remove(*column);
      }
    });
  }
  return UsesColumns(query->where, columns) ||
         std::ranges::any_of(query->outputs, [&](const BoundOutput& output) {
           return UsesColumns(output.expression, columns);
         });
}

}  // namespace tusker::sql
