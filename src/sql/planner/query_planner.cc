#include "sql/planner/query_planner.h"

#include "common/error.h"
#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/planner/expression_analysis.h"
#include "sql/planner/from_planner.h"
#include "sql/planner/grouping_planner.h"
#include "sql/planner/index_matching.h"
#include "sql/planner/node_builders.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/simplifier.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxPresortedKeyCount = 3;

Assignments MakeAssignments(PlanningContext& context, std::span<const BoundAssignment> bound_assignments) {
  std::vector<BoundAssignment> sorted(bound_assignments.begin(), bound_assignments.end());
  std::sort(sorted.begin(), sorted.end(),
            [](const auto& left, const auto& right) { return left.column_index < right.column_index; });
  std::vector<int> column_indexes;
  ExpressionList values;
  for (const BoundAssignment& assignment : sorted) {
    column_indexes.push_back(static_cast<int>(assignment.column_index));
    values.push_back(assignment.expression);
  }
  return {context.CopyArray(column_indexes), SimplifyAll(context, values)};
}

void RemoveUnimpliedArbiters(PlanningContext& context, const BoundFrom& target, BoundOnConflict& conflict) {
  if (!conflict.has_target) return;
  BoundExpression* condition = Simplify(context, conflict.index_predicate);
  const auto end =
      std::remove_if(conflict.arbiters.begin(), conflict.arbiters.end(), [&](const Index* index) {
        return !index->predicate.empty() && !index->IsExclusion() &&
               (condition == nullptr ||
                !ImpliesPredicate(
                    context, condition,
                    context.BindIndexExpression(target, index->predicate, ExpressionUsage::kIndexPredicate)));
      });
  conflict.arbiters = {conflict.arbiters.begin(), end};
  if (conflict.arbiters.empty()) {
    ThrowError(sqlstate::kInvalidColumnReference,
               "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
}

PlanNode* PlanModification(PlanningContext& context, const BoundQuery& query, const JoinGroup& group) {
  const BoundModification& modification = *query.modification;
  auto* node = context.MakeNode<ModifyNode>({BuildJoinPlan(context, ChooseJoinPlan(context, group, {}))});
  node->modification = &modification;
  node->is_outermost = &query == context.statement.query;
  ExpressionList row_sources;
  for (const BoundRowSource& source : modification.row_sources) row_sources.push_back(source.expression);
  node->row_sources = SimplifyAll(context, row_sources);
  node->assignments = MakeAssignments(context, modification.assignments);
  node->insert_check.bound = Simplify(context, modification.insert_check);
  node->update_check.bound = Simplify(context, modification.update_check);
  if (modification.kind != ModificationKind::kInsert) {
    node->locks = MakeRowLocks(context, group, {&context.GetTableSource(*modification.target)});
    node->locks.targets[0].mode = modification.kind == ModificationKind::kDelete
                                      ? transaction::RowLockMode::kUpdate
                                      : transaction::RowLockMode::kNoKeyUpdate;
  }
  if (modification.on_conflict != nullptr) {
    RemoveUnimpliedArbiters(context, *modification.target, *modification.on_conflict);
    node->conflict_assignments = MakeAssignments(context, modification.on_conflict->assignments);
    node->conflict_condition.bound = Simplify(context, modification.on_conflict->condition);
  }
  return node;
}

// Plans the clauses of a SELECT above its joins, or the RETURNING of a modification.
class ClausePlanner {
 public:
  ClausePlanner(PlanningContext& context, BoundQuery& query)
      : context_(context), query_(query), projector_(context), slots_(query.outputs.size(), kNoColumn) {}

  QueryPlan Plan(const JoinGroup& group, double row_limit) {
    for (const BoundOutput& output : query_.outputs)
      outputs_.push_back(Simplify(context_, output.expression));
    offset_ = Simplify(context_, query_.offset);
    limit_ = Simplify(context_, query_.limit);
    if (limit_ != nullptr) row_limit = std::min(row_limit, EstimateCount(limit_));
    if (offset_ != nullptr) row_limit += EstimateCount(offset_);
    CollectOrder();

    PlanInput(group, row_limit);
    if (query_.is_distinct) RemoveDuplicates();
    const bool has_locks = !group.locked_tables.empty();
    if (!is_ordered_ && !query_.order_by.empty()) Sort(/*is_limited=*/!has_locks && !query_.defers_set_calls);
    if (query_.distinct_on_count > 0) KeepFirstOfAdjacentRows(query_.distinct_on_count);
    if (query_.defers_set_calls) node_ = MakeSetCalls(context_, node_, query_.set_calls);
    if (has_locks) LockRows(group);

    QueryPlan plan;
    for (uint32_t index = 0; index < query_.visible_count; ++index) plan.outputs.push_back(GetSlot(index));
    const std::vector<KeyColumn> tie_keys = GetKeyColumns(query_.with_ties ? query_.order_by.size() : 0);
    plan.root = node_;
    if (offset_ != nullptr || limit_ != nullptr) {
      LimitNode* limit = AddLimit(context_, node_, limit_, row_limit);
      limit->offset.bound = offset_;
      limit->tie_keys = context_.CopyArray(tie_keys);
      plan.root = limit;
    }
    return plan;
  }

 private:
  double EstimateCount(BoundExpression* count) {
    if (!context_.IsKnown(*count)) return cost::kDefaultLimit;
    const auto measure = [compiled = CompileExpression(*count, context_.arena)](EvaluationState& state) {
      const Value value = compiled->Evaluate(state);
      return value.IsNull() ? cost::kNoRowLimit
                            : static_cast<double>(std::max<int64_t>(value.GetInteger(), 0));
    };
    return std::max(count->kind == ExpressionKind::kConstant ? measure(context_.sample)
                                                             : context_.MeasureCount({measure}),
                    1.0);
  }

  // For DISTINCT, the order extends to all outputs, so that duplicates are adjacent.
  void CollectOrder() {
    order_.assign(query_.order_by.begin(), query_.order_by.end());
    for (uint32_t index = 0; query_.is_distinct && index < outputs_.size(); ++index) {
      const auto is_same = [&](const BoundOutputKey& key) { return key.output_index == index; };
      if (std::none_of(order_.begin(), order_.end(), is_same)) order_.push_back({index});
    }
  }

  void PlanInput(const JoinGroup& group, double row_limit) {
    if (query_.modification != nullptr) {
      node_ = PlanModification(context_, query_, group);
      return;
    }
    std::vector<BoundSortKey> output_order;
    for (const BoundOutputKey& key : order_) {
      output_order.push_back({outputs_[key.output_index], key.is_descending, key.nulls_first});
    }
    JoinGoal goal{output_order, row_limit, query_.order_by.empty()};
    std::vector<BoundSortKey> order = output_order;
    if (!query_.windows.empty()) {
      order = GetWindowOrder(context_, query_.windows[0]);
      const bool can_stop_early = query_.windows.size() == 1 && SatisfiesOrder(order, output_order);
      goal = {order, can_stop_early ? row_limit : cost::kNoRowLimit};
    }
    const auto is_volatile = [](const BoundSortKey& key) { return IsVolatile(*key.expression); };
    const bool expands_sets = !query_.set_calls.empty() && !query_.defers_set_calls;
    if (expands_sets || std::any_of(order.begin(), order.end(), is_volatile)) goal = {};

    const OrderedPlan plan =
        query_.is_grouped ? PlanGrouping(context_, query_, group, goal) : PlanJoins(group, goal);
    if (!plan.is_ordered || goal.order.empty()) order.clear();
    node_ = PlanWindows(context_, query_, plan.node, order);
    if (expands_sets) node_ = MakeSetCalls(context_, node_, query_.set_calls);
    is_ordered_ = SatisfiesOrder(order, output_order);
  }

  // Under a limit, an index that gives only the first keys still lets the sort stop early.
  OrderedPlan PlanJoins(const JoinGroup& group, const JoinGoal& goal) {
    const JoinChoice choice = ChooseJoinPlan(context_, group, goal);
    if (!choice.is_ordered && goal.row_limit < choice.estimate.row_count && query_.windows.empty() &&
        !query_.is_distinct) {
      for (size_t key_count = std::min(goal.order.size(), kMaxPresortedKeyCount + 1); key_count-- > 1;) {
        ExpressionList keys;
        for (const BoundSortKey& key : goal.order.first(key_count)) keys.push_back(key.expression);
        const double batch_size =
            choice.estimate.row_count / EstimateGroupCount(context_, keys, choice.estimate.row_count);
        const JoinChoice partial =
            ChooseJoinPlan(context_, group, {goal.order.first(key_count), goal.row_limit + batch_size});
        if (!partial.is_ordered) continue;
        presorted_count_ = key_count;
        return {BuildJoinPlan(context_, partial), false};
      }
    }
    return {BuildJoinPlan(context_, choice), choice.is_ordered};
  }

  // An output is computed as late as possible: when it is first needed as a key, or at the end.
  ColumnId GetSlot(uint32_t output_index) {
    ColumnId& slot = slots_[output_index];
    if (slot == kNoColumn) slot = projector_.Add(outputs_[output_index], query_.outputs[output_index].name);
    return slot;
  }

  // Also computes the outputs that were given a slot since the last call.
  std::vector<KeyColumn> GetKeyColumns(size_t key_count) {
    std::vector<KeyColumn> keys;
    for (const BoundOutputKey& key : std::span(order_).first(key_count)) {
      keys.push_back(context_.MakeKeyColumn(GetSlot(key.output_index), {key.is_descending, key.nulls_first}));
    }
    node_ = projector_.Finish(node_);
    return keys;
  }

  void RemoveDuplicates() {
    if (is_ordered_ && !order_.empty()) return KeepFirstOfAdjacentRows(order_.size());
    const double group_count = EstimateGroupCount(context_, outputs_, node_->estimate.row_count);
    if (!query_.order_by.empty() && 2 * group_count > node_->estimate.row_count) {
      const std::vector<KeyColumn> sort_keys = GetKeyColumns(order_.size());
      node_ = AddSort(context_, node_, sort_keys);
      is_ordered_ = true;
      return KeepFirstOfAdjacentRows(order_.size());
    }
    std::vector<ColumnId> keys;
    for (const KeyColumn& key : GetKeyColumns(order_.size())) keys.push_back(key.column);
    node_ = AddDistinct(context_, node_, keys, group_count);
  }

  void KeepFirstOfAdjacentRows(size_t key_count) {
    ExpressionList expressions;
    for (size_t index = 0; index < key_count; ++index)
      expressions.push_back(outputs_[order_[index].output_index]);
    const std::vector<KeyColumn> keys = GetKeyColumns(key_count);
    node_ = AddAggregate(context_, node_, keys, {}, /*is_hashed=*/false,
                         EstimateGroupCount(context_, expressions, node_->estimate.row_count));
  }

  void Sort(bool is_limited) {
    const std::vector<KeyColumn> keys = GetKeyColumns(query_.order_by.size());
    SortNode* sort = AddSort(context_, node_, keys);
    sort->presorted_count = presorted_count_;
    if (presorted_count_ > 0) sort->estimate.startup_cost = node_->estimate.startup_cost;
    node_ = sort;
    const auto can_repeat = [](const BoundExpression* count) {
      return count == nullptr || !IsVolatile(*count);
    };
    if (is_limited && !query_.with_ties && query_.distinct_on_count == 0 && can_repeat(limit_) &&
        can_repeat(offset_)) {
      sort->offset.bound = offset_;
      sort->limit.bound = limit_;
    }
  }

  // Locking is below LIMIT, so that skipped rows do not count, and may see a newer version than the sort did.
  void LockRows(const JoinGroup& group) {
    auto* node = context_.MakeNode<LockRowsNode>({node_});
    node->locks = MakeRowLocks(context_, group, group.locked_tables);
    node->estimate.total_cost += node->estimate.row_count * cost::kLookup;
    node_ = node;
    // A volatile sort key must be the returned value, unless the row has changed.
    std::vector<Projection> recomputed_columns;
    for (size_t index = 0; index < outputs_.size(); ++index) {
      if (!IsVolatile(*outputs_[index])) slots_[index] = kNoColumn;
      if (slots_[index] != kNoColumn) recomputed_columns.push_back({slots_[index], {outputs_[index]}});
    }
    node->locks.recomputed_columns = context_.CopyArray(recomputed_columns);
  }

  PlanningContext& context_;
  BoundQuery& query_;
  Projector projector_;
  ExpressionList outputs_;
  std::vector<ColumnId> slots_;  // Parallel to outputs_.
  std::vector<BoundOutputKey> order_;
  BoundExpression* offset_ = nullptr;
  BoundExpression* limit_ = nullptr;
  PlanNode* node_ = nullptr;
  uint32_t presorted_count_ = 0;  // If not ordered: the leading keys of order_ that the rows follow.
  bool is_ordered_ = false;       // By all of order_.
};

}  // namespace

QueryPlan PlanQuery(PlanningContext& context, BoundQuery& query, double row_limit) {
  io::CheckStackDepth();
  for (BoundCte* cte : query.ctes) {
    if (cte->query->modification != nullptr) GetCtePlan(context, *cte);
  }
  MoveHavingToWhere(context, query);
  const JoinGroup group = MakeJoinGroup(context, query);
  return ClausePlanner(context, query).Plan(group, row_limit);
}

PlanNode* PlanQueryInto(PlanningContext& context, BoundQuery& query, ColumnId first_column) {
  const QueryPlan plan = PlanQuery(context, query);
  std::vector<Projection> projections;
  for (const ColumnId output : plan.outputs) {
    const auto column = static_cast<ColumnId>(first_column + projections.size());
    projections.push_back({column, {context.MakeColumnReference(output)}});
    context.column_origins[column] = output;
  }
  return AddProjections(context, plan.root, projections);
}

}  // namespace tusker::sql
