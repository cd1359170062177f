#include "sql/executor/execution_state.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "common/check.h"
#include "common/error.h"
#include "sql/catalog/table_access.h"
#include "sql/executor/cte_rows.h"
#include "sql/executor/execution.h"
#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"
#include "sql/executor/subquery_evaluator.h"
#include "sql/table/table_writer.h"

namespace tusker::sql {
namespace {

Operator* MakePlainOperator(ExecutionState& state, const PlanNode& node) {
  switch (node.kind) {
    case PlanKind::kScan:
      return MakeScanOperator(state, node.As<ScanNode>());
    case PlanKind::kVirtualScan:
      return MakeVirtualScanOperator(state, node.As<VirtualScanNode>());
    case PlanKind::kValues:
      return MakeValuesOperator(state, node.As<ValuesNode>());
    case PlanKind::kSetCall:
      return MakeSetCallOperator(state, node.As<SetCallNode>());
    case PlanKind::kCteScan:
    case PlanKind::kWorkTableScan:
      return MakeCteScanOperator(state, node.As<CteScanNode>());
    case PlanKind::kFilter:
      return MakeFilterOperator(state, node.As<FilterNode>());
    case PlanKind::kProject:
      return MakeProjectOperator(state, node.As<ProjectNode>());
    case PlanKind::kMaterialize:
      return MakeMaterializeOperator(state, node.As<MaterializeNode>());
    case PlanKind::kNestedLoop:
      return MakeNestedLoopOperator(state, node.As<NestedLoopNode>());
    case PlanKind::kHashJoin:
      return MakeHashJoinOperator(state, node.As<HashJoinNode>());
    case PlanKind::kAggregate:
      return MakeAggregateOperator(state, node.As<AggregateNode>());
    case PlanKind::kSort:
      return MakeSortOperator(state, node.As<SortNode>());
    case PlanKind::kLimit:
      return MakeLimitOperator(state, node.As<LimitNode>());
    case PlanKind::kAppend:
      return MakeAppendOperator(state, node);
    case PlanKind::kRecursiveUnion:
      return MakeRecursiveUnionOperator(state, node.As<RecursiveUnionNode>());
    case PlanKind::kWindow:
      return MakeWindowOperator(state, node.As<WindowNode>());
    case PlanKind::kLockRows:
      return MakeLockRowsOperator(state, node.As<LockRowsNode>());
    case PlanKind::kModify:
      return MakeModifyOperator(state, node.As<ModifyNode>());
  }
  TUSKER_UNREACHABLE();
}

// False if `node`, once it has produced a row, may have to search for its next one. A search cannot be
// abandoned.
bool HasCheapNextRow(const PlanNode& node) {
  switch (node.kind) {
    case PlanKind::kScan:
      return node.As<ScanNode>().filter.compiled == nullptr;
    case PlanKind::kSetCall:
    case PlanKind::kValues:
      return node.inputs.empty();
    case PlanKind::kSort:
      return node.As<SortNode>().presorted_count == 0;
    case PlanKind::kProject:
    case PlanKind::kLimit:
      return node.inputs.empty() || HasCheapNextRow(*node.inputs[0]);
    default:
      return false;
  }
}

// A stable function may depend on settings that change before its row is fetched. Under a sort, PostgreSQL
// has evaluated it for all rows by then too.
bool IsSorted(const PlanNode& node) {
  return node.kind == PlanKind::kSort || (!node.inputs.empty() && IsSorted(*node.inputs[0]));
}

// A cursor may be fetched deep in a recursion, with far less stack than its opening had.
class StackCheckOperator final : public Operator {
 public:
  StackCheckOperator(ExecutionState& state, Operator* input) : Operator(state), input_(input) {}

  void Open() override {
    io::CheckStackDepth();
    input_->Open();
  }
  bool Next() override {
    io::CheckStackDepth();
    return input_->Next();
  }

 private:
  Operator* const input_;
};

class InstrumentedOperator final : public Operator {
 public:
  InstrumentedOperator(ExecutionState& state, Operator* input, NodeStatistics& statistics, bool measures_time)
      : Operator(state), input_(input), statistics_(statistics), measures_time_(measures_time) {}

  void Open() override {
    const int64_t start_ns = ReadClock();
    input_->Open();
    const int64_t elapsed_ns = ReadClock() - start_ns;
    ++statistics_.open_count;
    statistics_.first_row_ns += elapsed_ns;
    statistics_.total_ns += elapsed_ns;
    is_first_row_ = true;
  }

  bool Next() override {
    const int64_t start_ns = ReadClock();
    const bool has_row = input_->Next();
    const int64_t elapsed_ns = ReadClock() - start_ns;
    if (std::exchange(is_first_row_, false)) statistics_.first_row_ns += elapsed_ns;
    statistics_.total_ns += elapsed_ns;
    statistics_.row_count += has_row ? 1 : 0;
    return has_row;
  }

  void PeekTableRows(transaction::Cursor::EntryVisitor visit) override { input_->PeekTableRows(visit); }

 private:
  int64_t ReadClock() const { return measures_time_ ? io::GetMonotonicNs() : 0; }

  Operator* input_;
  NodeStatistics& statistics_;
  const bool measures_time_;
  bool is_first_row_ = false;
};

}  // namespace

struct ExecutionState::BufferedRows {
  explicit BufferedRows(ExecutionContext& context) : store(context.spill_space, context.accountant) {}

  RowStore store;
  RowStore::Reader reader{store};
  uint64_t next_index = 0;
  // What follows the stored rows.
  bool has_row_in_slots = false;
  bool records_settings = false;  // Each record ends with its OutputSettings and their names.
  OutputSettings appended_settings{};
  std::string appended_names;
  std::optional<OutputSettings> row_settings;  // Of the last row that Next has returned.
  std::optional<Error> error;
};

ExecutionState::ExecutionState(const Plan& plan, ExecutionContext& context, std::span<const Value> parameters,
                               std::span<char> inline_memory)
    : plan_(plan),
      tree_(plan.GetTree()),
      context_(context),
      inline_memory_(inline_memory),
      arena_(context.accountant, memory::Consumer::kOperators),
      evaluation_{.functions = context.functions,
                  .parameters = parameters.data(),
                  .cache_arena = &arena_,
                  .subqueries = this,
                  .session_version = &context.session_version,
                  .initial_session_version = context.session_version} {}

void ExecutionState::Start() {
  for (const BoundRelation& relation : plan_.GetStatement().relations) {
    RequireReadable(context_.catalog, *relation.table);
    RequireCopiedRowsVisible(context_.transaction, *relation.table);
  }
  slots_ = NewArray<Value>(tree_.slot_count + tree_.outputs.size());
  row_ = slots_ + tree_.slot_count;
  evaluation_.columns = slots_;
  if (tree_.cache_count > 0) evaluation_.caches = NewArray<ExpressionCache>(tree_.cache_count);
  if (!tree_.subplans.empty()) subqueries_ = NewArray<SubqueryEvaluator*>(tree_.subplans.size());
  if (!tree_.ctes.empty()) ctes_ = NewArray<CteRows*>(tree_.ctes.size());
  root_ = MakeOperator(*tree_.root);
  root_->Open();
}

const Value* ExecutionState::Next() {
  if (buffered_rows_ != nullptr && buffered_rows_->next_index < buffered_rows_->store.GetRecordCount()) {
    const char* input = buffered_rows_->reader.Read(buffered_rows_->next_index++).data();
    for (size_t index = 0; index < tree_.outputs.size(); ++index) input = ReadValue(input, row_[index]);
    if (buffered_rows_->records_settings) {
      OutputSettings& settings = buffered_rows_->row_settings.emplace();
      std::memcpy(&settings, input, sizeof(OutputSettings));
      settings.names = {input + sizeof(OutputSettings), settings.names.size()};
    }
    return row_;
  }
  if (buffered_rows_ != nullptr) buffered_rows_->row_settings.reset();
  if (!ProduceRow()) return nullptr;
  for (size_t index = 0; index < tree_.outputs.size(); ++index) row_[index] = slots_[tree_.outputs[index]];
  return row_;
}

bool ExecutionState::ProduceRow() {
  if (buffered_rows_ != nullptr) {
    if (buffered_rows_->error) throw Error(*buffered_rows_->error);
    if (std::exchange(buffered_rows_->has_row_in_slots, false)) return true;
  }
  if (is_complete_) return false;
  if (root_ == nullptr) Start();
  while (root_->Next()) {
    if (!tree_.returns_rows) continue;
    if (!tree_.is_modification) ++row_count_;
    return true;
  }
  Complete();
  return false;
}

bool ExecutionState::ProduceRowDeferringError() {
  try {
    return ProduceRow();
  } catch (Error& error) {
    if (!CanDeferError(error)) throw;
    buffered_rows_->error = std::move(error);
  }
  DestroyObjects();
  return false;
}

void ExecutionState::Complete() {
  // PostgreSQL's order, last to first, which decides between two changes of one row.
  for (size_t index = tree_.ctes.size(); index-- > 0;) {
    const CtePlan& cte = *tree_.ctes[index];
    if (cte.cte->query->modification != nullptr) GetCte(cte).RunToEnd();
  }
  for (TableWriter* writer : writers_) writer->Finish();
  DestroyObjects();
  is_complete_ = true;
}

ExecutionState::BufferedRows& ExecutionState::GetBufferedRows() {
  if (buffered_rows_ != nullptr) return *buffered_rows_;
  buffered_rows_ = arena_.New<BufferedRows>(context_);
  // PostgreSQL formats the rows of a modification at its end too.
  const BoundStatement& statement = plan_.GetStatement();
  buffered_rows_->records_settings = !statement.has_modification && IsVolatile(*statement.query);
  return *buffered_rows_;
}

void ExecutionState::ListBufferedParts(std::string& headers, std::vector<std::string_view>& parts) {
  ListEncodedParts(tree_.outputs, slots_, headers, parts);
  if (!buffered_rows_->records_settings) return;
  buffered_rows_->appended_settings = OutputSettings::Capture(context_.functions);
  std::string& names = buffered_rows_->appended_names;
  names.clear();
  OutputNameRecorder recorder(context_.functions, names);
  const BoundQuery& query = *plan_.GetStatement().query;
  for (size_t index = 0; index < query.visible_count; ++index)
    recorder.RecordNames(query.outputs[index].expression->type.oid, slots_[tree_.outputs[index]]);
  buffered_rows_->appended_settings.names = names;
  parts.emplace_back(reinterpret_cast<const char*>(&buffered_rows_->appended_settings),
                     sizeof(OutputSettings));
  if (!names.empty()) parts.emplace_back(names);
}

const OutputSettings* ExecutionState::FindRowSettings() const {
  return buffered_rows_ != nullptr && buffered_rows_->row_settings ? &*buffered_rows_->row_settings : nullptr;
}

void ExecutionState::BufferRemainingRows(bool defers_error) {
  if (is_complete_) return;
  RowStore& store = GetBufferedRows().store;
  std::string record;
  for (std::vector<std::string_view> parts; defers_error ? ProduceRowDeferringError() : ProduceRow();) {
    ListBufferedParts(record, parts);
    store.AppendParts(parts);
  }
}

bool ExecutionState::SpillRemainingRows(uint64_t requested_count, absl::FunctionRef<bool()> should_stop) {
  constexpr int64_t kMaxReadAheadNs = 2 * kSecond;
  BufferedRows& rows = GetBufferedRows();
  rows.reader.ReleaseMemory();
  if (rows.next_index == rows.store.GetRecordCount()) {
    rows.store.Clear();
    rows.next_index = 0;
  }
  rows.store.TrySpill();
  const BoundStatement& statement = plan_.GetStatement();
  const bool may_read_ahead =
      !statement.has_modification && !statement.has_row_locks && !tree_.calls_routines &&
      tree_.subplans.empty() && HasCheapNextRow(*tree_.root) &&
      (IsSorted(*tree_.root) ? !IsVolatile(*statement.query) : IsImmutable(*statement.query));
  const int64_t deadline_ns = io::GetMonotonicNs() + kMaxReadAheadNs;
  std::string record;
  for (std::vector<std::string_view> parts; !rows.error && !should_stop();) {
    const bool is_requested = rows.store.GetRecordCount() - rows.next_index < requested_count;
    if (!is_requested && (!may_read_ahead || io::GetMonotonicNs() >= deadline_ns)) break;
    if (!ProduceRowDeferringError()) break;
    ListBufferedParts(record, parts);
    rows.has_row_in_slots = !rows.store.TryAppendSpilled(parts);
    if (rows.has_row_in_slots) break;
  }
  rows.store.TrySpill();
  return is_complete_;
}

void ExecutionState::DestroyObjects() {
  for (; cleanups_ != nullptr; cleanups_ = cleanups_->previous) cleanups_->destroy(cleanups_ + 1);
}

Operator* ExecutionState::MakeOperator(const PlanNode& node) {
  io::CheckStackDepth();
  const int depth = ++operator_depth_;
  const absl::Cleanup leave_level = [this] { --operator_depth_; };
  Operator* result = MakePlainOperator(*this, node);
  if (depth % io::kLevelsPerStackCheck == 0) result = New<StackCheckOperator>(*this, result);
  if (statistics_ == nullptr) return result;
  return New<InstrumentedOperator>(*this, result, statistics_[node.id], measures_time_);
}

CteRows& ExecutionState::GetCte(const CtePlan& plan) {
  if (ctes_[plan.index] == nullptr) ctes_[plan.index] = New<CteRows>(*this, plan);
  return *ctes_[plan.index];
}

TableWriter& ExecutionState::AddWriter(const Table& table) {
  TableWriter& writer =
      *writers_.emplace_back(New<TableWriter>(context_, table, writers_.empty() ? nullptr : writers_[0]));
  if (tree_.ctes.empty()) return writer;
  const auto may_remove_parent = [&](const BoundQuery* query) {
    const BoundModification* modification = query->modification;
    return modification != nullptr && modification->kind != ModificationKind::kInsert &&
           std::any_of(table.constraints.begin(), table.constraints.end(), [&](const Constraint& constraint) {
             const auto assigns_key = [&](const BoundAssignment& assignment) {
               return std::ranges::count(constraint.referenced_columns,
                                         static_cast<int>(assignment.column_index)) > 0;
             };
             return constraint.referenced_table_oid == modification->target->table->oid &&
                    (modification->kind == ModificationKind::kDelete ||
                     std::ranges::any_of(modification->assignments, assigns_key));
           });
  };
  if (may_remove_parent(plan_.GetStatement().query) ||
      std::ranges::any_of(tree_.ctes, [&](const CtePlan* cte) { return may_remove_parent(cte->cte->query); }))
    writer.PostponeParentChecks();
  return writer;
}

Value ExecutionState::RunSubquery(uint32_t subplan_index, const Value* operands, EvaluationState& state) {
  io::CheckStackDepth();
  memory::AccountScope::SettleOverdraft();
  memory::Arena* const arena = state.arena;
  SubqueryEvaluator*& evaluator = subqueries_[subplan_index];
  if (evaluator == nullptr) evaluator = MakeSubqueryEvaluator(*this, *tree_.subplans[subplan_index]);
  const Value result = evaluator->Evaluate(operands, *arena);
  state.arena = arena;
  return result;
}

}  // namespace tusker::sql
