// Turns the result of the join search into plan nodes.
#include "io/fiber.h"
#include "sql/planner/join_path.h"
#include "sql/planner/node_builders.h"

namespace tusker::sql {
namespace {

// Whether the path reads the same entries on every run.
bool IsUncorrelatedScan(const AccessPath& path) {
  return path.branches.empty() && !path.is_point &&
         std::all_of(path.index_conjuncts.begin(), path.index_conjuncts.end(),
                     [&](const BoundExpression* conjunct) {
                       return path.table->columns.ContainsColumnsOf(*conjunct);
                     });
}

struct JoinSide {
  PlanNode* node;
  const ColumnSet& columns;
};

PlanNode* MakeHashJoin(PlanningContext& context, JoinType type, JoinSide probe, JoinSide build,
                       const ExpressionList& conditions) {
  auto* node = context.MakeNode<HashJoinNode>({probe.node, build.node});
  node->type = type;
  std::vector<HashKey> keys;
  ExpressionList remaining;
  for (BoundExpression* condition : conditions) {
    if (const std::optional<ColumnComparison> key = MatchHashKey(condition, build.columns, probe.columns)) {
      keys.push_back({{key->operand}, {key->subject}, GetRepresentation(key->subject->type.oid)});
    } else {
      remaining.push_back(condition);
    }
  }
  node->keys = context.CopyArray(keys);
  node->condition.bound = context.MakeCondition(remaining);
  return node;
}

PlanNode* BuildInput(PlanningContext& context, const InputPath& input) {
  if (input.access) return BuildAccessPath(context, *input.access);
  if (input.item->group != nullptr) return BuildJoinPlan(context, input.group);
  return AddFilter(context, input.item->plan, input.filters);
}

// A correlated subquery, or the inner side of a loop, that has no index for its equalities would read the
// whole input on every run. A hash join with a single probe row reads it once, and keeps the table between
// runs. So a loop that was chosen from a wrong estimate is not quadratic.
PlanNode* TryBuildHashedInput(PlanningContext& context, const InputPath& input) {
  const JoinItem& item = *input.item;
  if (item.group != nullptr || !item.outer_columns.IsEmpty() ||
      (input.access && !IsUncorrelatedScan(*input.access)))
    return nullptr;
  // What can fail on a row is evaluated only for the rows that match, as it would be without the table.
  ExpressionList local;
  ExpressionList keys;
  ExpressionList remaining;
  ExpressionList conjuncts;
  SplitConjuncts(context.MakeCondition(input.access ? input.access->filters : input.filters), conjuncts);
  for (BoundExpression* conjunct : conjuncts) {
    if (IsVolatile(*conjunct)) return nullptr;
    const bool is_local = item.columns.ContainsColumnsOf(*conjunct);
    const std::optional<ColumnComparison> key = MatchHashKey(conjunct, item.columns, {});
    if (!is_local && key && item.columns.ContainsColumnsOf(*key->subject) &&
        (CountRowCalls(*key->subject) == 0 || conjunct == conjuncts[0])) {
      keys.push_back(conjunct);
    } else {
      (is_local && CountRowCalls(*conjunct) == 0 ? local : remaining).push_back(conjunct);
    }
  }
  if (keys.empty()) return nullptr;
  InputPath local_input = input;
  (input.access ? local_input.access->filters : local_input.filters) = local;
  PlanNode* node = MakeHashJoin(context, JoinType::kInner, {MakeSingleRow(context), {}},
                                {BuildInput(context, local_input), item.columns}, keys);
  node->As<HashJoinNode>().condition.bound = context.MakeCondition(remaining);
  node->As<HashJoinNode>().is_lookup = true;
  node->estimate = input.estimate;
  return node;
}

// Adds the columns of the step's items to `columns`.
PlanNode* BuildStep(PlanningContext& context, const JoinStep& step, ColumnSet& columns) {
  const JoinItem& item = *step.input->item;
  PlanNode* prefix = step.previous != nullptr ? BuildStep(context, *step.previous, columns) : nullptr;
  const bool may_repeat = step.method == JoinMethod::kFirst ||
                          (step.method == JoinMethod::kNestedLoop && !step.previous->is_single_row);
  PlanNode* node = may_repeat ? TryBuildHashedInput(context, *step.input) : nullptr;
  if (node == nullptr) node = BuildInput(context, *step.input);
  switch (step.method) {
    case JoinMethod::kFirst:
      break;
    case JoinMethod::kFirstDistinct: {
      Projector projector(context);
      std::vector<ColumnId> keys;
      for (BoundExpression* key : step.conditions) keys.push_back(projector.Add(key));
      node = AddDistinct(context, projector.Finish(node), keys, step.row_count);
      break;
    }
    case JoinMethod::kNestedLoop:
      node = context.MakeNode<NestedLoopNode>({prefix, node});
      node->As<NestedLoopNode>().type = item.type;
      break;
    case JoinMethod::kHashItem:
      node = MakeHashJoin(context, item.type, {prefix, columns}, {node, item.columns}, step.conditions);
      break;
    case JoinMethod::kHashPrefix:
      node = MakeHashJoin(context, item.type == JoinType::kLeft ? JoinType::kRight : item.type,
                          {node, item.columns}, {prefix, columns}, step.conditions);
      break;
  }
  columns.Add(item.columns);
  if (prefix == nullptr) return node;
  node->estimate = step.estimate;
  if (item.type == JoinType::kLeft && step.is_item_unique)
    node->As<JoinNode>().optional_columns = context.CopyArray(item.columns.ToVector());
  node = AddFilter(context, node, step.filters);
  node->estimate.row_count = step.row_count;
  return node;
}

}  // namespace

PlanNode* BuildJoinPlan(PlanningContext& context, const JoinChoice& choice) {
  io::CheckStackDepth();
  ColumnSet columns;
  return AddOneTimeFilter(context, BuildStep(context, *choice.path->last_step, columns),
                          choice.path->one_time_filters);
}

PlanNode* PlanFullJoin(PlanningContext& context, const JoinGroup& left, const JoinGroup& right,
                       const ExpressionList& conditions) {
  const JoinSide left_side{BuildJoinPlan(context, ChooseJoinPlan(context, left, {})), left.columns};
  const JoinSide right_side{BuildJoinPlan(context, ChooseJoinPlan(context, right, {})), right.columns};
  const bool is_left_larger = left_side.node->estimate.row_count >= right_side.node->estimate.row_count;
  PlanNode* node = MakeHashJoin(context, JoinType::kFull, is_left_larger ? left_side : right_side,
                                is_left_larger ? right_side : left_side, conditions);
  const Estimate& build = node->inputs[1]->estimate;
  const double build_cost = build.total_cost + build.row_count * cost::kHashInsert;
  node->estimate.startup_cost += build_cost;
  node->estimate.total_cost += build_cost + node->estimate.row_count * cost::kHashProbe;
  return node;
}

}  // namespace tusker::sql
