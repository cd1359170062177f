// Plans the FROM items that are not stored tables. Each plan writes the item's own columns.
#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// The query of a subquery, or of a CTE that is read once and can be treated as one. Otherwise null.
BoundQuery* FindInlinedQuery(const BoundFrom& from);

// For virtual tables, VALUES, functions, work tables and CTEs that are not inlined. Adds the columns that the
// item reads to `outer_columns`.
PlanNode* PlanLeafItem(PlanningContext& context, const BoundFrom& from, ColumnSet& outer_columns);

// For set operations, and items with an inlined query.
PlanNode* PlanSubqueryItem(PlanningContext& context, const BoundFrom& from);

// Moves a simplified condition into the query of such an item, if that keeps the result. The condition uses
// no other item of the same join group.
bool TryPushCondition(PlanningContext& context, const BoundFrom& from, BoundExpression* condition);

// Plans the CTE on the first call.
CtePlan& GetCtePlan(PlanningContext& context, BoundCte& cte);

// Keeps `input` from running again while its outer columns are unchanged. CompilePlan removes the node where
// it is opened only once.
PlanNode* AddMaterialize(PlanningContext& context, PlanNode* input);

// If an equality on `column` that is pushed into `from` would reach an index, the number of distinct values
// there. Otherwise zero.
double EstimateIndexedValueCount(PlanningContext& context, const BoundFrom& from, ColumnId column);

}  // namespace tusker::sql
