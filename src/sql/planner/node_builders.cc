#include "sql/planner/node_builders.h"

#include "sql/planner/cost_model.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

// For each row of an aggregate that keeps its inputs, including the slack of a growing buffer.
constexpr double kCollectedIntegerBytes = 64;
constexpr double kCollectedValueBytes = 400;

double EstimateSetRowCount(const SetCall& call) {
  if (call.call->function == nullptr) return 1;
  if (call.call->function->name != "generate_series") return 10;
  if (call.arguments.size() == 2 && IsIntegerType(call.result_type.oid)) {
    const Value first = FindKnownValue(call.arguments[0].bound).value_or(Value());
    const Value last = FindKnownValue(call.arguments[1].bound).value_or(Value());
    if (!first.IsNull() && !last.IsNull()) {
      return cost::ClampRowCount(static_cast<double>(last.GetInteger()) -
                                 static_cast<double>(first.GetInteger()) + 1);
    }
  }
  return 1000;
}

}  // namespace

PlanNode* MakeSingleRow(PlanningContext& context) { return context.MakeNode<ValuesNode>(); }

PlanNode* MakeAppend(PlanningContext& context, const std::vector<PlanNode*>& inputs) {
  if (inputs.size() == 1) return inputs[0];
  auto* node = context.MakeNode<AppendNode>(inputs);
  for (const PlanNode* input : node->inputs.subspan(1)) {
    node->estimate.row_count += input->estimate.row_count;
    node->estimate.total_cost += input->estimate.total_cost;
  }
  return node;
}

SetCallNode* MakeSetCalls(PlanningContext& context, PlanNode* input, std::span<BoundSetCall> calls) {
  auto* node = input != nullptr ? context.MakeNode<SetCallNode>({input}) : context.MakeNode<SetCallNode>();
  node->calls = context.arena.NewArray<SetCall>(calls.size());
  double row_count = 1;
  for (size_t index = 0; index < calls.size(); ++index) {
    SetCall& call = node->calls[index];
    call.call = &calls[index];
    call.arguments = SimplifyAll(context, calls[index].arguments);
    call.argument_types = context.GetTypes(call.arguments);
    call.result_type = calls[index].column_count == (calls[index].has_witness ? 2 : 1)
                           ? context.statement.columns[calls[index].first_column].type
                           : oid::kRecord;
    row_count = std::max(row_count, EstimateSetRowCount(call));
  }
  node->estimate.row_count = cost::ClampRowCount(node->estimate.row_count * row_count);
  node->estimate.total_cost += node->estimate.row_count * cost::kRow;
  return node;
}

PlanNode* AddFilter(PlanningContext& context, PlanNode* input, const ExpressionList& conjuncts) {
  if (conjuncts.empty()) return input;
  auto* node = context.MakeNode<FilterNode>({input});
  node->condition.bound = context.MakeCondition(conjuncts);
  ColumnSet columns;
  columns.AddColumnsOf(*node->condition.bound);
  Estimate& estimate = node->estimate;
  estimate.total_cost += estimate.row_count * EstimateConditionCost(conjuncts);
  estimate.row_count =
      cost::ClampRowCount(estimate.row_count * EstimateSelectivity(context, conjuncts, columns));
  return node;
}

PlanNode* AddOneTimeFilter(PlanningContext& context, PlanNode* input, const ExpressionList& conjuncts) {
  if (conjuncts.empty()) return input;
  auto* node = context.MakeNode<FilterNode>({input});
  node->condition.bound = context.MakeCondition(conjuncts);
  node->is_one_time = true;
  return node;
}

PlanNode* AddProjections(PlanningContext& context, PlanNode* input,
                         const std::vector<Projection>& projections) {
  if (projections.empty()) return input;
  auto* node = context.MakeNode<ProjectNode>({input});
  node->projections = context.CopyArray(projections);
  node->estimate.total_cost += node->estimate.row_count * cost::kRow;
  return node;
}

SortNode* AddSort(PlanningContext& context, PlanNode* input, const std::vector<KeyColumn>& keys) {
  auto* node = context.MakeNode<SortNode>({input});
  node->keys = context.CopyArray(keys);
  Estimate& estimate = node->estimate;
  estimate.startup_cost = estimate.total_cost + cost::GetSortCost(estimate.row_count);
  estimate.total_cost = estimate.startup_cost + estimate.row_count * cost::kRow;
  return node;
}

LimitNode* AddLimit(PlanningContext& context, PlanNode* input, BoundExpression* limit, double row_limit) {
  auto* node = context.MakeNode<LimitNode>({input});
  node->limit.bound = limit;
  Estimate& estimate = node->estimate;
  estimate.total_cost = cost::GetPartialCost(estimate, row_limit / estimate.row_count);
  estimate.row_count = cost::ClampRowCount(std::min(estimate.row_count, row_limit));
  return node;
}

AggregateNode* AddAggregate(PlanningContext& context, PlanNode* input, const std::vector<KeyColumn>& keys,
                            const std::vector<AggregateCall>& calls, bool is_hashed, double group_count) {
  auto* node = context.MakeNode<AggregateNode>({input});
  node->keys = context.CopyArray(keys);
  node->calls = context.CopyArray(calls);
  node->is_hashed = is_hashed;
  Estimate& estimate = node->estimate;
  for (const AggregateCall& call : calls) {
    if (!call.function->name.ends_with("_agg")) continue;
    const bool is_inline = GetRepresentation(call.argument_types[0].oid) == Representation::kInteger;
    node->collected_bytes += estimate.row_count * (is_inline ? kCollectedIntegerBytes : kCollectedValueBytes);
  }
  estimate.total_cost += estimate.row_count * cost::kRow * static_cast<double>(1 + calls.size());
  if (is_hashed) estimate.total_cost += cost::kHashSetup + estimate.row_count * cost::kHashProbe;
  if (is_hashed || keys.empty()) estimate.startup_cost = estimate.total_cost;
  estimate.row_count = cost::ClampRowCount(group_count);
  return node;
}

PlanNode* AddDistinct(PlanningContext& context, PlanNode* input, const std::vector<ColumnId>& keys,
                      double group_count) {
  if (keys.empty())
    return AddLimit(context, input, MakeConstant(context.arena, oid::kInt8, Value::FromInteger(1)), 1);
  std::vector<KeyColumn> key_columns;
  for (const ColumnId key : keys) key_columns.push_back(context.MakeKeyColumn(key));
  return AddAggregate(context, input, key_columns, {}, /*is_hashed=*/true, group_count);
}

ColumnId Projector::Add(BoundExpression* expression, std::string_view name) {
  if (const BoundExpression* stripped = StripCasts(expression); stripped->kind == ExpressionKind::kColumn) {
    return stripped->index;
  }
  const ColumnId column = context_.statement.AddColumn(name, expression->type);
  Assign(column, expression);
  return column;
}

}  // namespace tusker::sql
