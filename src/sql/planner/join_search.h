// Chooses the order and the methods of joins.
#pragma once

#include <memory>
#include <span>

#include "sql/planner/cost_model.h"
#include "sql/planner/join_group.h"

namespace tusker::sql {

// What the consumer of a group's rows would like.
struct JoinGoal {
  std::span<const BoundSortKey> order;  // Simplified.
  double row_limit = cost::kNoRowLimit;
  bool can_hash = false;  // Without `order`, the consumer hashes instead of sorting.
};

struct GroupPath;

struct JoinChoice {
  std::shared_ptr<const GroupPath> path;
  Estimate estimate;
  bool is_ordered = false;  // The rows come in JoinGoal::order.
};

// `extra_conjuncts` apply like the group's own. The result points into `group`.
JoinChoice ChooseJoinPlan(PlanningContext& context, const JoinGroup& group, const JoinGoal& goal,
                          const ExpressionList& extra_conjuncts = {});

// Build at most one choice of a group, unless all its items are tables.
PlanNode* BuildJoinPlan(PlanningContext& context, const JoinChoice& choice);

PlanNode* PlanFullJoin(PlanningContext& context, const JoinGroup& left, const JoinGroup& right,
                       const ExpressionList& conditions);

}  // namespace tusker::sql
