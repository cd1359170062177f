#include "sql/planner/from_planner.h"

#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/resolve.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/query_planner.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

constexpr double kVirtualTableRowCount = 200;
constexpr double kRecursionIterationCount = 10;
// A condition can grow at each level through which it is pushed.
constexpr int kMaxPushedCallCount = 1000;

BoundExpression* MakeInteger(PlanningContext& context, int64_t value) {
  return MakeConstant(context.arena, oid::kInt8, Value::FromInteger(value));
}

// Null for an outer column.
BoundExpression* FindOutput(const BoundQuery& query, const BoundFrom& from, ColumnId column) {
  const uint32_t index = column - from.first_column;
  return index < from.column_count ? query.outputs[index].expression : nullptr;
}

// Whether a condition on `output` keeps or removes whole partitions, DISTINCT ON groups and expanded sets.
bool IsConstantInRowGroups(const BoundQuery& query, const BoundExpression& output) {
  const auto is_output = [&](const BoundExpression* key) { return IsSameExpression(*key, output); };
  for (const BoundWindow& window : query.windows) {
    if (std::none_of(window.partition_by.begin(), window.partition_by.end(), is_output)) return false;
  }
  ColumnSet set_columns;
  for (const BoundSetCall& call : query.set_calls) set_columns.AddRange(call.first_column, call.column_count);
  const std::span<BoundOutputKey> keys = query.order_by.first(query.distinct_on_count);
  return !set_columns.IsUsedBy(output) &&
         (keys.empty() || std::any_of(keys.begin(), keys.end(), [&](const BoundOutputKey& key) {
            return is_output(query.outputs[key.output_index].expression);
          }));
}

bool IsExcept(const BoundFrom& from) {
  return from.left_query != nullptr && from.set_operator == SetOperator::kExcept;
}

bool AcceptsCondition(const BoundQuery& query, const BoundFrom& from, const BoundExpression& condition) {
  if (query.modification != nullptr || query.limit != nullptr || query.offset != nullptr) return false;
  bool is_accepted = true;
  VisitColumns(condition, [&](ColumnId column) {
    const BoundExpression* output = FindOutput(query, from, column);
    if (output != nullptr && (ContainsExpression(*output, IsSubquery) || IsVolatile(*output) ||
                              !IsConstantInRowGroups(query, *output)))
      is_accepted = false;
  });
  return is_accepted;
}

void PushCondition(PlanningContext& context, BoundQuery& query, const BoundFrom& from,
                   BoundExpression* condition) {
  condition = ReplaceColumns(context.arena, condition,
                             [&](ColumnId column) { return FindOutput(query, from, column); });
  BoundExpression*& clause = query.is_grouped ? query.having : query.where;
  clause = MakeConjunction(context.arena, std::array{clause, condition});
}

AggregateCall MakeSideCount(PlanningContext& context, BoundExpression* filter) {
  return {.function = ResolveFunction("count", {}).function,
          .column = context.statement.AddColumn("count", oid::kInt8),
          .result_type = oid::kInt8,
          .filter = {filter}};
}

// Repeats each row of `input` as often as `count` says.
PlanNode* AddRepetition(PlanningContext& context, PlanNode* input, BoundExpression* count) {
  const std::span<BoundSetCall> calls = context.arena.NewArray<BoundSetCall>(1);
  calls[0].function = ResolveFunction("generate_series", std::array{oid::kInt8, oid::kInt8}).function;
  calls[0].arguments = context.CopyArray(ExpressionList{MakeInteger(context, 1), count});
  calls[0].first_column = context.statement.AddColumn("copy", oid::kInt8);
  PlanNode* node = MakeSetCalls(context, input, calls);
  node->estimate = input->estimate;
  return node;
}

// INTERSECT and EXCEPT count how often each row occurs on either side.
PlanNode* PlanSetOperation(PlanningContext& context, const BoundFrom& from) {
  PlanNode* left = PlanQueryInto(context, *from.left_query, from.first_column);
  PlanNode* right = PlanQueryInto(context, *from.right_query, from.first_column);
  std::vector<ColumnId> columns;
  std::vector<KeyColumn> keys;
  for (ColumnId column = from.first_column; column < from.first_column + from.column_count; ++column) {
    context.column_origins.erase(column);
    columns.push_back(column);
    keys.push_back(context.MakeKeyColumn(column));
  }
  if (from.set_operator == SetOperator::kUnion) {
    PlanNode* all_rows = MakeAppend(context, {left, right});
    return from.is_all ? all_rows : AddDistinct(context, all_rows, columns, all_rows->estimate.row_count);
  }
  const ColumnId side = context.statement.AddColumn("is_left", oid::kBool);
  const auto add_side = [&](PlanNode* input, bool is_left) {
    return AddProjections(context, input,
                          {{side, {MakeConstant(context.arena, oid::kBool, Value::FromBool(is_left))}}});
  };
  BoundExpression* is_left = context.MakeColumnReference(side);
  const std::vector<AggregateCall> counts = {
      MakeSideCount(context, is_left),
      MakeSideCount(context, MakeExpression(context.arena, ExpressionKind::kNot, oid::kBool, {&is_left, 1}))};
  PlanNode* node = AddAggregate(context, MakeAppend(context, {add_side(left, true), add_side(right, false)}),
                                keys, counts, /*is_hashed=*/!keys.empty(), left->estimate.row_count);
  const std::array sides = {context.MakeColumnReference(counts[0].column),
                            context.MakeColumnReference(counts[1].column)};
  const bool is_intersect = from.set_operator == SetOperator::kIntersect;
  if (from.is_all) {
    return AddRepetition(context, node,
                         is_intersect
                             ? MakeExpression(context.arena, ExpressionKind::kLeast, oid::kInt8, sides)
                             : context.MakeOperatorCall("-", sides[0], sides[1]));
  }
  PlanNode* filter =
      AddFilter(context, node,
                {context.MakeOperatorCall(">", sides[0], MakeInteger(context, 0)),
                 context.MakeOperatorCall(is_intersect ? ">" : "=", sides[1], MakeInteger(context, 0))});
  filter->estimate.row_count = cost::ClampRowCount(node->estimate.row_count / 2);
  return filter;
}

PlanNode* PlanCteScan(PlanningContext& context, const BoundFrom& from, ColumnSet& outer_columns) {
  auto* node = context.MakeNode<CteScanNode>();
  node->from = &from;
  node->cte = &GetCtePlan(context, *from.cte);
  // While the recursive term is being planned, the root is still the non-recursive one.
  node->estimate.row_count = node->cte->root->estimate.row_count;
  node->estimate.total_cost = node->estimate.row_count * cost::kRow;
  if (from.kind == FromKind::kWorkTable) {
    node->kind = PlanKind::kWorkTableScan;
    return node;
  }
  for (const BoundQuery* query : {from.cte->query, from.cte->recursive_query}) {
    if (query != nullptr) outer_columns.Add(GetOuterColumns(context, *query));
  }
  return node;
}

}  // namespace

BoundQuery* FindInlinedQuery(const BoundFrom& from) {
  if (from.kind == FromKind::kSubquery) return from.query;
  if (from.kind != FromKind::kCte) return nullptr;
  const BoundCte& cte = *from.cte;
  const bool can_inline =
      !cte.is_recursive && cte.reference_count == 1 && cte.materialization != Materialization::kAlways &&
      cte.query->modification == nullptr && !cte.query->has_row_locks && !IsVolatile(*cte.query);
  return can_inline ? cte.query : nullptr;
}

PlanNode* PlanLeafItem(PlanningContext& context, const BoundFrom& from, ColumnSet& outer_columns) {
  if (from.kind == FromKind::kTable) {
    auto* node = context.MakeNode<VirtualScanNode>();
    node->from = &from;
    node->estimate = {kVirtualTableRowCount, 0, kVirtualTableRowCount * cost::kScanRow};
    return node;
  }
  if (from.kind == FromKind::kValues) {
    auto* node = context.MakeNode<ValuesNode>();
    node->first_column = from.first_column;
    node->column_count = from.column_count;
    node->row_count = from.row_count;
    node->values = SimplifyAll(context, from.values);
    node->estimate = {static_cast<double>(from.row_count), 0, from.row_count * cost::kRow};
    bool is_volatile = false;
    for (const PlanExpression& value : node->values) {
      outer_columns.AddColumnsOf(*value.bound);
      is_volatile |= IsVolatile(*value.bound);
    }
    // Every row of a join's other side meets the same values.
    return is_volatile ? AddMaterialize(context, node) : node;
  }
  if (from.kind != FromKind::kFunctions) return PlanCteScan(context, from, outer_columns);
  SetCallNode* node = MakeSetCalls(context, nullptr, from.calls);
  if (from.has_ordinality) node->ordinality_column = from.first_column + from.column_count - 1;
  bool is_volatile = false;
  for (const SetCall& call : node->calls) {
    is_volatile |= call.call->function != nullptr && call.call->function->volatility == Volatility::kVolatile;
    for (const PlanExpression& argument : call.arguments) {
      outer_columns.AddColumnsOf(*argument.bound);
      is_volatile |= IsVolatile(*argument.bound);
    }
  }
  // How often the functions run must not depend on the join order.
  return is_volatile && outer_columns.IsEmpty() ? AddMaterialize(context, node) : node;
}

PlanNode* PlanSubqueryItem(PlanningContext& context, const BoundFrom& from) {
  BoundQuery* query = FindInlinedQuery(from);
  PlanNode* node =
      query != nullptr ? PlanQueryInto(context, *query, from.first_column) : PlanSetOperation(context, from);
  return from.is_lateral ? node : AddMaterialize(context, node);
}

double EstimateIndexedValueCount(PlanningContext& context, const BoundFrom& from, ColumnId column) {
  io::CheckStackDepth();
  if (from.kind == FromKind::kJoin) {
    return std::max(EstimateIndexedValueCount(context, *from.left, column),
                    EstimateIndexedValueCount(context, *from.right, column));
  }
  if (column - from.first_column >= from.column_count) return 0;
  if (from.kind == FromKind::kTable && from.table->kind == TableKind::kTable) {
    const TableSource& table = context.GetTableSource(from);
    for (const IndexSource& index : table.indexes) {
      if (index.parts.empty() || !index.predicate.empty()) continue;
      BoundExpression* key = index.parts[0].expression;
      if (key->kind == ExpressionKind::kColumn && key->index == column)
        return EstimateGroupCount(context, {key}, table.row_count);
    }
  }
  if (IsExcept(from)) return 0;
  double value_count = 0;
  BoundExpression* reference = context.MakeColumnReference(column);
  for (const BoundQuery* query : {FindInlinedQuery(from), from.left_query, from.right_query}) {
    if (query == nullptr) continue;
    const BoundExpression* output = StripCasts(FindOutput(*query, from, column));
    if (!AcceptsCondition(*query, from, *reference)) return 0;
    if (query->from != nullptr && output->kind == ExpressionKind::kColumn)
      value_count = std::max(value_count, EstimateIndexedValueCount(context, *query->from, output->index));
  }
  return value_count;
}

bool TryPushCondition(PlanningContext& context, const BoundFrom& from, BoundExpression* condition) {
  // The condition could tell equal values apart, or fail on the rows that EXCEPT removes.
  if (IsExcept(from)) return false;
  int call_count = 0;
  const auto prevents_push = [&](const BoundExpression& node) {
    return IsSubquery(node) || (!node.arguments.empty() && ++call_count > kMaxPushedCallCount);
  };
  if (ContainsExpression(*condition, prevents_push) || IsVolatile(*condition)) return false;
  const std::array queries = {FindInlinedQuery(from), from.left_query, from.right_query};
  for (const BoundQuery* query : queries) {
    if (query != nullptr && !AcceptsCondition(*query, from, *condition)) return false;
  }
  for (BoundQuery* query : queries) {
    if (query != nullptr) PushCondition(context, *query, from, condition);
  }
  return true;
}

CtePlan& GetCtePlan(PlanningContext& context, BoundCte& cte) {
  for (CtePlan* plan : context.ctes) {
    if (plan->cte == &cte) return *plan;
  }
  auto* plan = context.arena.New<CtePlan>(CtePlan{&cte, static_cast<uint32_t>(context.ctes.size())});
  context.ctes.push_back(plan);
  std::vector<ColumnId> outputs;
  std::vector<KeyColumn> columns;
  const auto first_column = static_cast<ColumnId>(context.statement.columns.size());
  for (const BoundOutput& output : cte.query->outputs.first(cte.query->visible_count)) {
    outputs.push_back(context.statement.AddColumn(output.name, output.expression->type));
    columns.push_back(context.MakeKeyColumn(outputs.back()));
  }
  plan->outputs = context.CopyArray(outputs);
  plan->root = PlanQueryInto(context, *cte.query, first_column);
  if (!cte.is_recursive) return *plan;

  plan->iteration_column = context.statement.AddColumn("iteration", oid::kInt8);
  PlanNode* recursive_term = PlanQueryInto(context, *cte.recursive_query, first_column);
  auto* node = context.MakeNode<RecursiveUnionNode>({plan->root, recursive_term});
  node->cte = plan;
  node->columns = context.CopyArray(columns);
  node->estimate.row_count += kRecursionIterationCount * recursive_term->estimate.row_count;
  node->estimate.total_cost += kRecursionIterationCount * recursive_term->estimate.total_cost;
  plan->root = node;
  return *plan;
}

PlanNode* AddMaterialize(PlanningContext& context, PlanNode* input) {
  return context.MakeNode<MaterializeNode>({input});
}

}  // namespace tusker::sql
