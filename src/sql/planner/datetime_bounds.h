#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// A comparison such as `timestamp_column < now()` casts the column, so no index can evaluate it. If
// `conjunct` is one, on a key of an index of `table`, appends comparisons of the bare column that it implies.
void AppendDatetimeBounds(PlanningContext& context, const TableSource& table, BoundExpression* conjunct,
                          ExpressionList& conjuncts);

}  // namespace tusker::sql
