#pragma once

#include "sql/planner/join_search.h"

namespace tusker::sql {

struct OrderedPlan {
  PlanNode* node = nullptr;
  bool is_ordered = false;  // As JoinGoal::order asks.
};

// Moves the conditions of HAVING that only test grouped columns to WHERE. Call it before MakeJoinGroup.
void MoveHavingToWhere(PlanningContext& context, BoundQuery& query);

// Plans the joins, GROUP BY, the aggregates and HAVING. `goal` refers to the grouped rows.
OrderedPlan PlanGrouping(PlanningContext& context, BoundQuery& query, const JoinGroup& group,
                         const JoinGoal& goal);

// Adds a sort and a WindowNode for each window.
PlanNode* PlanWindows(PlanningContext& context, BoundQuery& query, PlanNode* input);

}  // namespace tusker::sql
