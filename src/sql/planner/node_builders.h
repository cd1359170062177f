// Builds the simple plan nodes, with their estimates. Expressions must be simplified.
#pragma once

#include <vector>

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// One row without columns.
PlanNode* MakeSingleRow(PlanningContext& context);
PlanNode* MakeAppend(PlanningContext& context, const std::vector<PlanNode*>& inputs);
// `input` may be null.
SetCallNode* MakeSetCalls(PlanningContext& context, PlanNode* input, std::span<BoundSetCall> calls);

// These return `input` if there is nothing to do.
PlanNode* AddFilter(PlanningContext& context, PlanNode* input, const ExpressionList& conjuncts);
// `conjuncts` use no column of `input`.
PlanNode* AddOneTimeFilter(PlanningContext& context, PlanNode* input, const ExpressionList& conjuncts);
PlanNode* AddProjections(PlanningContext& context, PlanNode* input,
                         const std::vector<Projection>& projections);

SortNode* AddSort(PlanningContext& context, PlanNode* input, const std::vector<KeyColumn>& keys);
LimitNode* AddLimit(PlanningContext& context, PlanNode* input, BoundExpression* limit, double row_limit);
AggregateNode* AddAggregate(PlanningContext& context, PlanNode* input, const std::vector<KeyColumn>& keys,
                            const std::vector<AggregateCall>& calls, bool is_hashed, double group_count);
// Keeps one row for each combination of `keys`, in no particular order.
PlanNode* AddDistinct(PlanningContext& context, PlanNode* input, const std::vector<ColumnId>& keys,
                      double group_count);

// Gives each of several expressions a slot, through one ProjectNode.
class Projector {
 public:
  explicit Projector(PlanningContext& context) : context_(context) {}

  // A plain column keeps its slot.
  ColumnId Add(BoundExpression* expression, std::string_view name = "expression");
  KeyColumn AddKey(const BoundSortKey& key) {
    return context_.MakeKeyColumn(Add(key.expression), {key.is_descending, key.nulls_first});
  }
  void Assign(ColumnId column, BoundExpression* expression) {
    projections_.push_back({column, {expression}});
  }
  // Adds the expressions since the last call.
  PlanNode* Finish(PlanNode* input) {
    return AddProjections(context_, input, std::exchange(projections_, {}));
  }

 private:
  PlanningContext& context_;
  std::vector<Projection> projections_;
};

}  // namespace tusker::sql
