#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// Prepares an expression of the bound tree for planning: replaces the outputs of merged subqueries, folds
// constants, and plans its subqueries. Returns null for null. Call it after the FROM items that the
// expression refers to have been flattened. Simplifying a result again changes nothing.
BoundExpression* Simplify(PlanningContext& context, BoundExpression* expression);
std::span<PlanExpression> SimplifyAll(PlanningContext& context,
                                      std::span<BoundExpression* const> expressions);

// BoundQuery::outer_columns, after the substitutions.
ColumnSet GetOuterColumns(PlanningContext& context, const BoundQuery& query);

// Returns a copy of `expression`, which has no subqueries, with each column for which `find_replacement`
// returns an expression replaced.
BoundExpression* ReplaceColumns(memory::Arena& arena, BoundExpression* expression,
                                absl::FunctionRef<BoundExpression*(ColumnId)> find_replacement);

}  // namespace tusker::sql
