#pragma once

#include <vector>

#include "sql/planner/cost_model.h"
#include "sql/planner/planning_context.h"

namespace tusker::sql {

struct QueryPlan {
  PlanNode* root = nullptr;
  std::vector<ColumnId> outputs;  // The slots of the visible outputs. Some may be outer columns.
};

// `row_limit` is how many rows the consumer is expected to read. Plan each query only once.
QueryPlan PlanQuery(PlanningContext& context, BoundQuery& query, double row_limit = cost::kNoRowLimit);

// The same, with the outputs copied to the slots from `first_column` on.
PlanNode* PlanQueryInto(PlanningContext& context, BoundQuery& query, ColumnId first_column);

}  // namespace tusker::sql
