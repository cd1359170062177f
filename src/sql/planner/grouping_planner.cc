#include "sql/planner/grouping_planner.h"

#include "sql/expression/expression_compiler.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

constexpr double kAssumedRowsPerGroup = 10;

AggregateCall MakeAggregateCall(PlanningContext& context, const BoundAggregate& aggregate) {
  AggregateCall call{aggregate.function, aggregate.column, context.statement.columns[aggregate.column].type};
  call.arguments = SimplifyAll(context, aggregate.arguments);
  call.argument_types = context.GetTypes(call.arguments);
  call.filter.bound = Simplify(context, aggregate.filter);
  call.is_distinct = aggregate.is_distinct;
  std::vector<SortExpression> order;
  const auto add_key = [&](const BoundSortKey& key) {
    SortExpression& sort_key = order.emplace_back();
    sort_key.representation = GetRepresentation(key.expression->type.oid);
    sort_key.order = {key.is_descending, key.nulls_first};
    const auto argument =
        std::find_if(aggregate.arguments.begin(), aggregate.arguments.end(),
                     [&](auto* candidate) { return IsSameExpression(*candidate, *key.expression); });
    if (argument != aggregate.arguments.end()) {
      sort_key.argument_index = static_cast<int>(argument - aggregate.arguments.begin());
    } else {
      sort_key.expression.bound = Simplify(context, key.expression);
    }
  };
  for (const BoundSortKey& key : aggregate.order_by) add_key(key);
  for (BoundExpression* argument : aggregate.arguments) {
    if (aggregate.is_distinct) add_key({argument});
  }
  call.order = context.CopyArray(order);
  return call;
}

// If every aggregate is a min or max that an index answers, returns a plan for the few rows that decide them.
PlanNode* TryPlanExtremeRows(PlanningContext& context, const JoinGroup& group,
                             const std::vector<AggregateCall>& calls) {
  if (calls.empty() || group.items.size() != 1 || group.items[0].table == nullptr) return nullptr;
  for (const BoundExpression* conjunct : group.conjuncts) {
    if (IsVolatile(*conjunct)) return nullptr;
  }
  std::vector<JoinChoice> choices;
  for (const AggregateCall& call : calls) {
    const bool is_max = call.function->name == "max";
    if ((!is_max && call.function->name != "min") || call.filter.bound != nullptr) return nullptr;
    BoundExpression* argument = call.arguments[0].bound;
    if (!group.columns.IsUsedBy(*argument) || IsVolatile(*argument)) return nullptr;
    const BoundSortKey key{argument, is_max, is_max};
    choices.push_back(ChooseJoinPlan(
        context, group, {{&key, 1}, 1},
        {MakeExpression(context.arena, ExpressionKind::kIsNotNull, oid::kBool, {&argument, 1})}));
    if (!choices.back().is_ordered) return nullptr;
  }
  std::vector<PlanNode*> inputs;
  BoundExpression* one = MakeConstant(context.arena, oid::kInt8, Value::FromInteger(1));
  for (const JoinChoice& choice : choices)
    inputs.push_back(AddLimit(context, BuildJoinPlan(context, choice), one, 1));
  return MakeAppend(context, inputs);
}

struct GroupKey {
  BoundSortKey input;        // Simplified.
  BoundExpression* grouped;  // How simplified expressions above the aggregation name it.
  ColumnId column;           // kNoColumn if it is carried like any other column.
};

std::vector<GroupKey> MakeGroupKeys(PlanningContext& context, const BoundQuery& query) {
  std::vector<GroupKey> keys;
  for (const BoundGroupKey& key : query.group_keys) {
    BoundExpression* expression = Simplify(context, key.expression);
    const bool keeps_id =
        key.expression->kind == ExpressionKind::kColumn && key.expression->index == key.column;
    keys.push_back({{expression},
                    keeps_id ? expression : context.MakeColumnReference(key.column),
                    keeps_id ? kNoColumn : key.column});
  }
  return keys;
}

// Moves the keys that `order` names to the front, in its directions. False if it names anything else.
bool ArrangeKeys(std::vector<GroupKey>& keys, std::span<const BoundSortKey> order) {
  auto next = keys.begin();
  for (const BoundSortKey& sort_key : order) {
    const auto key = std::find_if(next, keys.end(), [&](const GroupKey& candidate) {
      return IsSameExpression(*candidate.grouped, *sort_key.expression);
    });
    if (key == keys.end()) return false;
    key->input.is_descending = sort_key.is_descending;
    key->input.nulls_first = sort_key.nulls_first;
    std::iter_swap(next++, key);
  }
  return true;
}

OrderedPlan PlanGroups(PlanningContext& context, const BoundQuery& query, const JoinGroup& group,
                       const JoinGoal& goal, const std::vector<AggregateCall>& calls) {
  std::vector<GroupKey> keys = MakeGroupKeys(context, query);
  const bool gives_order = ArrangeKeys(keys, goal.order);
  const bool can_hash =
      std::all_of(calls.begin(), calls.end(), [](const AggregateCall& call) { return call.order.empty(); });
  std::vector<BoundSortKey> input_order;
  ExpressionList expressions;
  bool is_volatile = false;
  for (const GroupKey& key : keys) {
    input_order.push_back(key.input);
    expressions.push_back(key.input.expression);
    is_volatile |= IsVolatile(*key.input.expression);
  }
  if (is_volatile) input_order.clear();
  const JoinChoice choice = ChooseJoinPlan(
      context, group,
      {input_order, gives_order && !is_volatile ? goal.row_limit * kAssumedRowsPerGroup : cost::kNoRowLimit,
       can_hash});

  Projector projector(context);
  std::vector<KeyColumn> key_columns;
  for (const GroupKey& key : keys) {
    if (key.column != kNoColumn) projector.Assign(key.column, key.input.expression);
    key_columns.push_back(projector.AddKey({key.grouped, key.input.is_descending, key.input.nulls_first}));
  }
  PlanNode* node = projector.Finish(BuildJoinPlan(context, choice));
  const bool is_hashed = can_hash && !choice.is_ordered;
  if (!can_hash && !choice.is_ordered) node = AddSort(context, node, key_columns);
  const double group_count = EstimateGroupCount(context, expressions, node->estimate.row_count);
  return {AddAggregate(context, node, key_columns, calls, is_hashed, group_count), gives_order && !is_hashed};
}

FrameEdge MakeFrameEdge(PlanningContext& context, const BoundFrameEdge& edge) {
  return {&edge, {Simplify(context, edge.offset)}, {Simplify(context, edge.range_limit)}};
}

}  // namespace

void MoveHavingToWhere(PlanningContext& context, BoundQuery& query) {
  if (query.having == nullptr || query.group_keys.empty()) return;
  ColumnSet computed_columns;
  for (const BoundAggregate& aggregate : query.aggregates) computed_columns.Add(aggregate.column);
  for (const BoundGroupKey& key : query.group_keys) {
    if (key.expression->kind != ExpressionKind::kColumn || key.expression->index != key.column) {
      computed_columns.Add(key.column);
    }
  }
  ExpressionList conjuncts;
  SplitConjuncts(query.having, conjuncts);
  ExpressionList where = {query.where};
  ExpressionList having;
  for (BoundExpression* conjunct : conjuncts) {
    const bool must_stay = computed_columns.IsUsedBy(*conjunct) ||
                           ContainsExpression(*conjunct, IsSubquery) || IsVolatile(*conjunct);
    (must_stay ? having : where).push_back(conjunct);
  }
  query.where = MakeConjunction(context.arena, where);
  query.having = MakeConjunction(context.arena, having);
}

OrderedPlan PlanGrouping(PlanningContext& context, BoundQuery& query, const JoinGroup& group,
                         const JoinGoal& goal) {
  std::vector<AggregateCall> calls;
  for (const BoundAggregate& aggregate : query.aggregates)
    calls.push_back(MakeAggregateCall(context, aggregate));
  OrderedPlan plan;
  if (query.group_keys.empty()) {
    // Without keys or aggregates, the only group does not depend on the input.
    PlanNode* input = calls.empty() ? MakeSingleRow(context) : TryPlanExtremeRows(context, group, calls);
    if (input == nullptr) input = BuildJoinPlan(context, ChooseJoinPlan(context, group, {}));
    plan = {AddAggregate(context, input, {}, calls, /*is_hashed=*/false, 1), true};
  } else {
    plan = PlanGroups(context, query, group, goal, calls);
  }
  ExpressionList having;
  SplitConjuncts(Simplify(context, query.having), having);
  plan.node = AddFilter(context, plan.node, having);
  return plan;
}

std::vector<BoundSortKey> GetWindowOrder(PlanningContext& context, const BoundWindow& window) {
  std::vector<BoundSortKey> order;
  for (BoundExpression* key : window.partition_by) order.push_back({key});
  order.insert(order.end(), window.order_by.begin(), window.order_by.end());
  for (BoundSortKey& key : order) key.expression = Simplify(context, key.expression);
  return order;
}

bool SatisfiesOrder(std::span<const BoundSortKey> actual, std::span<const BoundSortKey> required) {
  return required.size() <= actual.size() &&
         std::equal(
             required.begin(), required.end(), actual.begin(), [](const auto& left, const auto& right) {
               return left.is_descending == right.is_descending && left.nulls_first == right.nulls_first &&
                      IsSameExpression(*left.expression, *right.expression) && !IsVolatile(*left.expression);
             });
}

PlanNode* PlanWindows(PlanningContext& context, BoundQuery& query, PlanNode* input,
                      std::vector<BoundSortKey>& order) {
  for (const BoundWindow& window : query.windows) {
    Projector projector(context);
    const std::vector<BoundSortKey> window_order = GetWindowOrder(context, window);
    std::vector<KeyColumn> keys;
    for (const BoundSortKey& key : window_order) keys.push_back(projector.AddKey(key));
    std::vector<WindowCall> calls;
    for (const BoundWindowCall& bound_call : window.calls) {
      WindowCall& call =
          calls.emplace_back(WindowCall{&bound_call, context.statement.columns[bound_call.column].type});
      call.arguments = SimplifyAll(context, bound_call.arguments);
      call.argument_types = context.GetTypes(call.arguments);
      call.filter.bound = Simplify(context, bound_call.filter);
      // A frame may read a row many times, and must see the same value each time.
      for (PlanExpression& argument : call.arguments) {
        if (IsVolatile(*argument.bound))
          argument.bound = context.MakeColumnReference(projector.Add(argument.bound));
      }
      if (call.filter.bound != nullptr && IsVolatile(*call.filter.bound))
        call.filter.bound = context.MakeColumnReference(projector.Add(call.filter.bound));
    }
    input = projector.Finish(input);
    if (!SatisfiesOrder(order, window_order)) {
      input = AddSort(context, input, keys);
      order = window_order;
    }
    auto* node = context.MakeNode<WindowNode>({input});
    node->window = &window;
    const std::span<KeyColumn> all_keys = context.CopyArray(keys);
    node->partition_keys = all_keys.first(window.partition_by.size());
    node->order_keys = all_keys.subspan(window.partition_by.size());
    node->start = MakeFrameEdge(context, window.frame_start);
    node->end = MakeFrameEdge(context, window.frame_end);
    node->calls = context.CopyArray(calls);
    node->estimate.total_cost += node->estimate.row_count * cost::kHashInsert;
    input = node;
  }
  return input;
}

}  // namespace tusker::sql
