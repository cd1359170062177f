#include "sql/planner/plan_compiler.h"

#include <functional>
#include <map>

#include "common/check.h"
#include "common/error.h"
#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/function.h"
#include "sql/planner/increment_analysis.h"
#include "sql/planner/scan_compiler.h"

namespace tusker::sql {
namespace {

// How a subtree relates to the slots.
struct Footprint {
  ColumnSet written;
  ColumnSet outer;  // Read, but not written.

  void Add(const Footprint& other) {
    written.Add(other.written);
    outer.Add(other.outer);
  }
};

// A join order that ignores a lateral reference would give wrong rows, so it is better to fail.
void CheckIndependence(const Footprint& reader, const Footprint& writer) {
  if (reader.outer.Intersects(writer.written)) {
    ThrowError(sqlstate::kInternalError,
               "a join input reads a column that the other input has not yet produced");
  }
}

ColumnSet Unite(ColumnSet first, const ColumnSet& second) {
  first.Add(second);
  return first;
}

bool IsRedundantJoin(const PlanNode& node, const ColumnSet& needed) {
  if (node.kind != PlanKind::kNestedLoop && node.kind != PlanKind::kHashJoin) return false;
  const ColumnList columns = node.As<JoinNode>().optional_columns;
  return !columns.empty() && std::none_of(columns.begin(), columns.end(),
                                          [&](ColumnId column) { return needed.Contains(column); });
}

// The scan that produces each row of `node` last and unconditionally, or null.
ScanNode* FindFinalScan(PlanNode* node) {
  if (node->kind == PlanKind::kNestedLoop && node->As<NestedLoopNode>().type == JoinType::kInner)
    node = node->inputs[1];
  return node->kind == PlanKind::kScan ? &node->As<ScanNode>() : nullptr;
}

// Each Visit function takes the columns that the nodes above need, and adds those that the node itself reads
// to `used`.
class PlanCompiler {
 public:
  explicit PlanCompiler(PlanningContext& context) : context_(context), expressions_(context.arena) {}

  const PlanTree* Compile(const QueryPlan& plan) {
    auto* tree = context_.arena.New<PlanTree>();
    tree->root = plan.root;
    tree->outputs = context_.CopyArray(plan.outputs);
    CompileRoot(tree->root, tree->outputs, /*is_reopened=*/false);
    for (CtePlan* cte : context_.ctes) {
      if (cte->cte->query->modification != nullptr) CompileCte(*cte);
    }
    tree->subplans = context_.CopyArray(context_.subplans);
    tree->ctes = context_.CopyArray(context_.ctes);
    tree->scans = context_.CopyArray(scans_);
    tree->slot_count = context_.statement.columns.size();
    tree->cache_count = expressions_.GetCacheCount();
    tree->node_count = node_count_;
    const BoundModification* modification = context_.statement.query->modification;
    tree->is_modification = modification != nullptr;
    tree->calls_routines = !context_.statement.routine_calls.empty();
    tree->returns_rows = modification == nullptr || modification->has_returning;
    return tree;
  }

 private:
  // Returns the outer columns.
  ColumnList CompileRoot(PlanNode*& root, ColumnList outputs, bool is_reopened) {
    ColumnSet needed;
    needed.Add(outputs);
    const bool was_reopened = std::exchange(is_reopened_, is_reopened);
    const bool was_inner_side = std::exchange(is_inner_side_, false);
    const ColumnId outer_iteration_column = std::exchange(iteration_column_, kNoColumn);
    const Footprint footprint = Visit(root, needed);
    iteration_column_ = outer_iteration_column;
    is_inner_side_ = was_inner_side;
    is_reopened_ = was_reopened;
    needed.Remove(footprint.written);
    return ToList(Unite(needed, footprint.outer));
  }

  void CompileCte(CtePlan& cte) {
    if (std::exchange(cte.is_compiled, true)) return;
    const int earlier_scan_count = shared_correlated_scan_count_;
    const int earlier_volatile_count = volatile_count_;
    cte.outer_columns = CompileRoot(cte.root, cte.outputs, !cte.cte->query->outer_columns.empty());
    cte.is_volatile = volatile_count_ > earlier_volatile_count;
    cte.tracked_columns = MakeTrackedColumns(cte.outer_columns, cte.is_volatile);
    cte.is_eager = !cte.outer_columns.empty() && shared_correlated_scan_count_ > earlier_scan_count;
  }

  ColumnList MakeTrackedColumns(ColumnList outer_columns, bool is_volatile) {
    if (!is_volatile) return outer_columns;
    std::vector<ColumnId> columns(outer_columns.begin(), outer_columns.end());
    for (const ColumnId column : outer_columns) {
      if (!version_columns_.contains(column))
        version_columns_[column] = context_.statement.AddColumn("version", oid::kInt8);
      columns.push_back(version_columns_[column]);
    }
    return context_.CopyArray(columns);
  }

  // The versions of the columns that `writer` supplies to a subtree that has been compiled.
  ColumnList FindVersionColumns(const ColumnSet& outer_columns, const Footprint& writer) {
    std::vector<ColumnId> versions;
    for (const auto& [column, version] : version_columns_) {
      if (outer_columns.Contains(column) && writer.written.Contains(column)) versions.push_back(version);
    }
    return context_.CopyArray(versions);
  }

  ColumnList ToList(const ColumnSet& columns) { return context_.CopyArray(columns.ToVector()); }
  ColumnList Intersect(ColumnSet first, const ColumnSet& second) {
    first.Intersect(second);
    return ToList(first);
  }

  void CompileExpression(PlanExpression& expression, ColumnSet& used, bool uses_caches = true) {
    if (expression.bound == nullptr) return;
    ContainsExpression(*expression.bound, [&](const BoundExpression& node) {
      if (node.kind == ExpressionKind::kColumn) used.Add(node.index);
      CountIfVolatile(node.function);
      if (!IsSubquery(node)) return false;
      SubqueryPlan& subplan = *context_.subplans[node.index];
      if (!std::exchange(subplan.is_compiled, true)) {
        const int earlier_volatile_count = volatile_count_;
        subplan.outer_columns =
            CompileRoot(subplan.root, subplan.outputs, !node.subquery->outer_columns.empty());
        subplan.is_volatile |= volatile_count_ > earlier_volatile_count;
        unversioned_subplans_.push_back(&subplan);
      }
      used.Add(subplan.outer_columns);
      return false;
    });
    expression.compiled = expressions_.Compile(*expression.bound, uses_caches);
  }
  void CompileExpressions(std::span<PlanExpression> expressions, ColumnSet& used, bool uses_caches = true) {
    for (PlanExpression& expression : expressions) CompileExpression(expression, used, uses_caches);
  }
  void CountIfVolatile(const Function* function) {
    volatile_count_ += function != nullptr && function->volatility == Volatility::kVolatile;
  }
  static void AddKeys(std::span<const KeyColumn> keys, ColumnSet& used) {
    for (const KeyColumn& key : keys) used.Add(key.column);
  }

  // May replace `node` by its input.
  Footprint Visit(PlanNode*& node, const ColumnSet& needed) {
    io::CheckStackDepth();
    while (IsRedundantJoin(*node, needed))
      node = node->inputs[node->As<JoinNode>().type == JoinType::kLeft ? 0 : 1];
    node->id = node_count_++;
    ColumnSet used;
    const size_t earlier_subplan_count = unversioned_subplans_.size();
    const int earlier_volatile_count = volatile_count_;
    Footprint footprint = VisitKind(*node, needed, used);
    for (; unversioned_subplans_.size() > earlier_subplan_count; unversioned_subplans_.pop_back()) {
      ColumnSet outer_columns;
      outer_columns.Add(unversioned_subplans_.back()->outer_columns);
      unversioned_subplans_.back()->version_columns = FindVersionColumns(outer_columns, footprint);
    }
    // As in PostgreSQL, each evaluation of a subquery runs the volatile subqueries of its FROM again, but not
    // a function there that has no outer argument.
    const bool is_rerun = node->kind == PlanKind::kMaterialize && volatile_count_ > earlier_volatile_count &&
                          !is_inner_side_ &&
                          (node->inputs[0]->kind == PlanKind::kValues || !node->inputs[0]->inputs.empty());
    footprint.outer.Add(used);
    footprint.outer.Remove(footprint.written);
    if ((node->kind == PlanKind::kProject && node->As<ProjectNode>().projections.empty()) ||
        (node->kind == PlanKind::kMaterialize && (!is_reopened_ || is_rerun))) {
      node = node->inputs[0];
    }
    return footprint;
  }
  Footprint VisitInput(PlanNode& node, const ColumnSet& needed, const ColumnSet& used) {
    return Visit(node.inputs[0], Unite(needed, used));
  }
  Footprint VisitReopened(PlanNode*& node, const ColumnSet& needed) {
    const bool was_reopened = std::exchange(is_reopened_, true);
    const bool was_inner_side = std::exchange(is_inner_side_, true);
    Footprint footprint = Visit(node, needed);
    is_inner_side_ = was_inner_side;
    is_reopened_ = was_reopened;
    return footprint;
  }

  Footprint VisitKind(PlanNode& node, const ColumnSet& needed, ColumnSet& used) {
    switch (node.kind) {
      case PlanKind::kScan:
        return VisitScan(node.As<ScanNode>(), needed, used);
      case PlanKind::kVirtualScan:
        CompileExpression(node.As<VirtualScanNode>().relation_oid, used, false);
        return VisitVirtualScan(node.As<VirtualScanNode>(), needed);
      case PlanKind::kValues:
        return VisitValues(node.As<ValuesNode>(), used);
      case PlanKind::kSetCall:
        return VisitSetCall(node.As<SetCallNode>(), needed, used);
      case PlanKind::kCteScan:
      case PlanKind::kWorkTableScan:
        return VisitCteScan(node.As<CteScanNode>(), used);
      case PlanKind::kFilter:
        CompileExpression(node.As<FilterNode>().condition, used);
        return VisitInput(node, needed, used);
      case PlanKind::kProject:
        return VisitProject(node.As<ProjectNode>(), needed, used);
      case PlanKind::kMaterialize:
        return VisitMaterialize(node.As<MaterializeNode>(), needed, used);
      case PlanKind::kNestedLoop:
        return VisitNestedLoop(node.As<NestedLoopNode>(), needed);
      case PlanKind::kHashJoin:
        return VisitHashJoin(node.As<HashJoinNode>(), needed, used);
      case PlanKind::kAggregate:
        return VisitAggregate(node.As<AggregateNode>(), needed, used);
      case PlanKind::kSort:
        return VisitSort(node.As<SortNode>(), needed, used);
      case PlanKind::kLimit:
        CompileExpression(node.As<LimitNode>().offset, used, false);
        CompileExpression(node.As<LimitNode>().limit, used, false);
        AddKeys(node.As<LimitNode>().tie_keys, used);
        return VisitInput(node, needed, used);
      case PlanKind::kAppend:
        return VisitAppend(node, needed);
      case PlanKind::kRecursiveUnion:
        return VisitRecursiveUnion(node.As<RecursiveUnionNode>(), needed);
      case PlanKind::kWindow:
        return VisitWindow(node.As<WindowNode>(), needed, used);
      case PlanKind::kLockRows:
        return VisitLockedInput(node, node.As<LockRowsNode>().locks, needed, used);
      case PlanKind::kModify:
        return VisitModify(node.As<ModifyNode>(), needed, used);
    }
    TUSKER_UNREACHABLE();
  }

  Footprint VisitScan(ScanNode& node, const ColumnSet& needed, ColumnSet& used) {
    CompileExpression(node.filter, used);
    Footprint footprint{CompileScanLoads(context_, node, used, needed)};
    node.VisitExpressions([&](PlanExpression& value) { CompileExpression(value, used, is_reopened_); });
    scans_.push_back(&node);
    return footprint;
  }

  Footprint VisitVirtualScan(VirtualScanNode& node, const ColumnSet& needed) {
    Footprint footprint;
    footprint.written.AddRange(node.from->first_column, node.from->column_count);
    footprint.written.Intersect(needed);
    node.columns = ToList(footprint.written);
    return footprint;
  }

  Footprint VisitValues(ValuesNode& node, ColumnSet& used) {
    CompileExpressions(node.values, used, false);
    Footprint footprint;
    footprint.written.AddRange(node.first_column, node.column_count);
    return footprint;
  }

  Footprint VisitSetCall(SetCallNode& node, const ColumnSet& needed, ColumnSet& used) {
    for (SetCall& call : node.calls) {
      CompileExpressions(call.arguments, used, false);
      CountIfVolatile(call.call->function);
    }
    Footprint footprint = node.inputs.empty() ? Footprint() : VisitInput(node, needed, used);
    for (const SetCall& call : node.calls)
      footprint.written.AddRange(call.call->first_column, call.call->column_count);
    if (node.ordinality_column != kNoColumn) footprint.written.Add(node.ordinality_column);
    return footprint;
  }

  Footprint VisitCteScan(CteScanNode& node, ColumnSet& used) {
    if (node.kind == PlanKind::kWorkTableScan) {
      used.Add(node.cte->iteration_column);
    } else {
      CompileCte(*node.cte);
      used.Add(node.cte->outer_columns);
      volatile_count_ += node.cte->is_volatile && !node.cte->outer_columns.empty();
      if (!node.cte->outer_columns.empty() && node.cte->cte->reference_count > 1)
        ++shared_correlated_scan_count_;
    }
    Footprint footprint;
    footprint.written.AddRange(node.from->first_column, node.from->column_count);
    return footprint;
  }

  Footprint VisitProject(ProjectNode& node, const ColumnSet& needed, ColumnSet& used) {
    const auto end =
        std::remove_if(node.projections.begin(), node.projections.end(), [&](const Projection& projection) {
          return !needed.Contains(projection.column) && !IsVolatile(*projection.expression.bound);
        });
    node.projections = node.projections.first(end - node.projections.begin());
    const bool is_repeated = is_reopened_ || node.inputs[0]->kind != PlanKind::kValues;
    for (Projection& projection : node.projections)
      CompileExpression(projection.expression, used, is_repeated);
    Footprint footprint = VisitInput(node, needed, used);
    for (const Projection& projection : node.projections) footprint.written.Add(projection.column);
    return footprint;
  }

  // `key_columns` are read while the input is copied, and are not copied themselves.
  Footprint VisitBuffered(PlanNode*& input, const ColumnSet& needed, const ColumnSet& key_columns,
                          BufferedInput& buffered) {
    const int earlier_volatile_count = volatile_count_;
    Footprint footprint = Visit(input, Unite(needed, key_columns));
    buffered.columns = Intersect(needed, footprint.written);
    ColumnSet outer_columns = Unite(footprint.outer, key_columns);
    outer_columns.Remove(footprint.written);
    buffered.tracked_columns =
        MakeTrackedColumns(ToList(outer_columns), volatile_count_ > earlier_volatile_count);
    return footprint;
  }

  // Each iteration of a recursive term runs the volatile subqueries of its FROM again, but not a function
  // there.
  Footprint VisitMaterialize(MaterializeNode& node, const ColumnSet& needed, ColumnSet& used) {
    const int earlier_volatile_count = volatile_count_;
    Footprint footprint = VisitBuffered(node.inputs[0], needed, {}, node.input);
    const bool is_function = node.inputs[0]->kind == PlanKind::kSetCall && node.inputs[0]->inputs.empty();
    if (iteration_column_ != kNoColumn && volatile_count_ > earlier_volatile_count && !is_function) {
      ColumnSet tracked_columns;
      tracked_columns.Add(node.input.tracked_columns);
      tracked_columns.Add(iteration_column_);
      node.input.tracked_columns = ToList(tracked_columns);
      used.Add(iteration_column_);
    }
    return footprint;
  }

  Footprint VisitNestedLoop(NestedLoopNode& node, const ColumnSet& needed) {
    Footprint footprint = VisitReopened(node.inputs[1], needed);
    node.inner_columns = Intersect(needed, footprint.written);
    const Footprint outer_side = VisitInput(node, needed, footprint.outer);
    CheckIndependence(outer_side, footprint);
    node.version_columns = FindVersionColumns(footprint.outer, outer_side);
    footprint.Add(outer_side);
    return footprint;
  }

  Footprint VisitHashJoin(HashJoinNode& node, const ColumnSet& needed, ColumnSet& used) {
    CompileExpression(node.condition, used);
    const ColumnSet copied = Unite(needed, used);
    ColumnSet build_key_columns;
    for (HashKey& key : node.keys) {
      CompileExpression(key.probe, used);
      CompileExpression(key.build, build_key_columns);
    }
    Footprint footprint = VisitInput(node, needed, used);
    node.probe_columns = Intersect(copied, footprint.written);
    const Footprint build_side = VisitBuffered(node.inputs[1], copied, build_key_columns, node.build);
    CheckIndependence(footprint, build_side);
    CheckIndependence(build_side, footprint);
    footprint.Add(build_side);
    used.Add(build_key_columns);
    return footprint;
  }

  Footprint VisitAggregate(AggregateNode& node, const ColumnSet& needed, ColumnSet& used) {
    const auto end = std::remove_if(node.calls.begin(), node.calls.end(), [&](const AggregateCall& call) {
      return !needed.Contains(call.column) &&
             std::none_of(call.arguments.begin(), call.arguments.end(),
                          [](const PlanExpression& argument) { return IsVolatile(*argument.bound); });
    });
    node.calls = node.calls.first(end - node.calls.begin());
    for (AggregateCall& call : node.calls) {
      CompileExpressions(call.arguments, used);
      CompileExpression(call.filter, used);
      for (SortExpression& key : call.order) CompileExpression(key.expression, used);
      call.state_offset = node.state_bytes;
      node.state_bytes += (call.function->aggregate->state_bytes + 7) & ~size_t{7};
    }
    AddKeys(node.keys, used);
    Footprint footprint = VisitInput(node, needed, used);
    node.carried_columns = Intersect(needed, footprint.written);
    node.input_columns = Intersect(Unite(needed, used), footprint.written);
    for (const AggregateCall& call : node.calls) footprint.written.Add(call.column);
    return footprint;
  }

  Footprint VisitSort(SortNode& node, const ColumnSet& needed, ColumnSet& used) {
    CompileExpression(node.offset, used, false);
    CompileExpression(node.limit, used, false);
    AddKeys(node.keys, used);
    Footprint footprint = VisitInput(node, needed, used);
    node.columns = Intersect(needed, footprint.written);
    return footprint;
  }

  Footprint VisitAppend(PlanNode& node, const ColumnSet& needed) {
    Footprint footprint;
    for (PlanNode*& input : node.inputs) footprint.Add(Visit(input, needed));
    return footprint;
  }

  Footprint VisitRecursiveUnion(RecursiveUnionNode& node, const ColumnSet& needed) {
    Footprint footprint = Visit(node.inputs[0], needed);
    const ColumnId outer_iteration_column = std::exchange(iteration_column_, node.cte->iteration_column);
    footprint.Add(VisitReopened(node.inputs[1], needed));
    iteration_column_ = outer_iteration_column;
    footprint.written.Add(node.cte->iteration_column);
    return footprint;
  }

  Footprint VisitWindow(WindowNode& node, const ColumnSet& needed, ColumnSet& used) {
    for (WindowCall& call : node.calls) {
      CompileExpressions(call.arguments, used);
      CompileExpression(call.filter, used);
    }
    for (FrameEdge* edge : {&node.start, &node.end}) {
      CompileExpression(edge->offset, used);
      CompileExpression(edge->range_limit, used);
    }
    AddKeys(node.partition_keys, used);
    AddKeys(node.order_keys, used);
    Footprint footprint = VisitInput(node, needed, used);
    node.columns = Intersect(Unite(needed, used), footprint.written);
    for (const WindowCall& call : node.calls) footprint.written.Add(call.call->column);
    return footprint;
  }

  // Returns the columns that they may overwrite. One without needed columns is dropped, so that its join can
  // be redundant.
  ColumnSet CompileOuterJoinRechecks(RowLocks& locks, const ColumnSet& needed, ColumnSet& used) {
    ColumnSet overwritten;
    for (size_t index = locks.outer_joins.size(); index-- > 0;) {
      OuterJoinRecheck& join = locks.outer_joins[index];
      ColumnSet columns;
      columns.Add(join.columns);
      join.columns = Intersect(columns, Unite(needed, used));
      overwritten.Add(join.columns);
      if (!join.columns.empty()) CompileExpression(join.condition, used, false);
    }
    const auto removed = std::ranges::remove_if(
        locks.outer_joins, [](const OuterJoinRecheck& join) { return join.columns.empty(); });
    locks.outer_joins = locks.outer_joins.first(locks.outer_joins.size() - removed.size());
    return overwritten;
  }

  // The columns of a locked table come from the locked version, so the input need not read them. FOR KEY
  // SHARE does not keep them from changing, so there the input's read must be recorded.
  Footprint VisitLockedInput(PlanNode& node, RowLocks& locks, const ColumnSet& needed, ColumnSet& used) {
    CompileExpression(locks.recheck, used, false);
    for (Projection& projection : locks.recomputed_columns)
      CompileExpression(projection.expression, used, false);
    ColumnSet target_columns = CompileOuterJoinRechecks(locks, needed, used);
    for (const Projection& projection : locks.recomputed_columns) target_columns.Add(projection.column);
    const ColumnSet loaded = Unite(needed, used);
    ColumnSet input_columns = loaded;
    for (LockTarget& target : locks.targets) {
      target.loads = MakeFieldLoads(context_, *target.from, loaded);
      target_columns.AddRange(target.from->first_column, target.from->column_count);
      input_columns.Add(target.key_column);
      if (loaded.Contains(target.from->version_column.value_or(kNoColumn))) {
        target.version_column = *target.from->version_column;
        target_columns.Add(target.version_column);
      }
      if (target.mode == transaction::RowLockMode::kKeyShare) continue;
      if (target.version_column != kNoColumn) input_columns.Remove(target.version_column);
      for (const FieldLoad& load : target.loads) input_columns.Remove(load.column);
    }
    Footprint footprint = Visit(node.inputs[0], input_columns);
    locks.written_columns = Intersect(target_columns, footprint.written);
    ScanNode* scan = FindFinalScan(node.inputs[0]);
    if (scan != nullptr && locks.targets.size() == 1 && scan->from == locks.targets[0].from &&
        scan->is_point && !scan->IsSecondary()) {
      // With several lists, the scan must notice missing keys to skip their combinations.
      scan->skips_read = scan->filter.bound == nullptr && scan->output_loads.empty() &&
                         scan->version_column == kNoColumn &&
                         std::count_if(scan->conditions.begin(), scan->conditions.end(),
                                       std::mem_fn(&KeyCondition::IsList)) < 2;
      locks.is_single_lookup = scan == node.inputs[0] && context_.subplans.empty();
    }
    footprint.written.Add(target_columns);
    return footprint;
  }

  bool CanReplyEarly(const ModifyNode& node) const {
    if (!node.is_outermost || !node.locks.is_single_lookup || node.modification->has_returning ||
        node.modification->kind != ModificationKind::kUpdate ||
        node.modification->target->version_column.has_value()) {
      return false;
    }
    const std::span<KeyCondition> conditions = node.inputs[0]->As<ScanNode>().conditions;
    BoundQuery& query = *context_.statement.query;
    const BoundExpression* policy_check = node.update_check.bound;
    return query.ctes.empty() && !IsVolatile(query) &&
           (policy_check == nullptr || !IsVolatile(*policy_check)) &&
           std::all_of(conditions.begin(), conditions.end(), [](const KeyCondition& condition) {
             return condition.match == KeyCondition::Match::kEqual;
           });
  }

  Footprint VisitModify(ModifyNode& node, const ColumnSet& needed, ColumnSet& used) {
    const BoundModification& modification = *node.modification;
    const BoundFrom& target = *modification.target;
    const bool is_repeated = node.inputs[0]->estimate.row_count > 1;

    CompileExpressions(node.row_sources, used, is_repeated);
    CompileExpressions(node.assignments.values, used, is_repeated);
    CompileExpressions(node.conflict_assignments.values, used, is_repeated);
    CompileExpression(node.insert_check, used, is_repeated);
    CompileExpression(node.update_check, used, is_repeated);
    for (const BoundRowSource& source : modification.row_sources) used.Remove(source.column);
    if (modification.kind != ModificationKind::kInsert) {
      Footprint footprint = VisitLockedInput(node, node.locks, needed, used);
      node.can_reply_early = CanReplyEarly(node);
      if (node.can_reply_early) node.counter_columns = FindIncrementCounters(context_, node);
      return footprint;
    }
    CompileExpression(node.conflict_condition, used, is_repeated);
    Footprint footprint = VisitInput(node, needed, used);
    footprint.written.AddRange(target.first_column, target.column_count);
    if (target.version_column.has_value()) footprint.written.Add(*target.version_column);
    if (modification.on_conflict != nullptr && modification.on_conflict->is_update) {
      footprint.written.AddRange(modification.on_conflict->first_excluded_column, target.column_count);
      node.conflict_loads = MakeFieldLoads(context_, target, Unite(needed, used));
    }
    return footprint;
  }

  PlanningContext& context_;
  ExpressionCompiler expressions_;
  std::vector<const ScanNode*> scans_;
  uint32_t node_count_ = 0;
  bool is_inner_side_ = false;             // Something in the same root reopens the node.
  ColumnId iteration_column_ = kNoColumn;  // Of the recursive term that contains the node, in the same root.
  int volatile_count_ = 0;                 // Of the volatile calls compiled so far.
  std::map<ColumnId, ColumnId> version_columns_;     // By the outer column of a volatile input.
  std::vector<SubqueryPlan*> unversioned_subplans_;  // Those of the nodes that are being visited.
  int shared_correlated_scan_count_ = 0;             // Of CTEs with outer columns and several readers.
  bool is_reopened_ = false;  // The current subtree may be opened many times in one execution.
};

}  // namespace

const PlanTree* CompilePlan(PlanningContext& context, const QueryPlan& plan) {
  return PlanCompiler(context).Compile(plan);
}

}  // namespace tusker::sql
