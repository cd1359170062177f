// Estimates from column statistics, and from indexes and defaults where a table has not been analyzed.
#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// The fraction of the rows of `columns` that satisfy all of `conjuncts`. Other columns count as unknown
// constants. Pins a literal if other values would call for another plan.
double EstimateSelectivity(PlanningContext& context, const ExpressionList& conjuncts,
                           const ColumnSet& columns);

// The number of distinct combinations of `keys` in `row_count` rows.
double EstimateGroupCount(PlanningContext& context, const ExpressionList& keys, double row_count);

// The cost of evaluating all of `conjuncts` for one row.
double EstimateConditionCost(const ExpressionList& conjuncts);

}  // namespace tusker::sql
