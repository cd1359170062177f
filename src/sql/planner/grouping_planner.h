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

// The simplified partition keys of `window`, then its order keys.
std::vector<BoundSortKey> GetWindowOrder(PlanningContext& context, const BoundWindow& window);

// Adds a WindowNode for each window, with a sort where it needs one. `order` is that of `input`, and becomes
// that of the result.
PlanNode* PlanWindows(PlanningContext& context, BoundQuery& query, PlanNode* input,
                      std::vector<BoundSortKey>& order);

// Whether rows in `actual` order are also in `required` order.
bool SatisfiesOrder(std::span<const BoundSortKey> actual, std::span<const BoundSortKey> required);

}  // namespace tusker::sql
