// Row locks, and INSERT, UPDATE and DELETE.
#include "common/error.h"
#include "sql/executor/operator.h"
#include "sql/planner/key_ranges.h"
#include "sql/table/table_writer.h"
#include "sql/table/violations.h"
#include "transaction/increment.h"

namespace tusker::sql {
namespace {

using transaction::RowStatus;

// An INSERT that is expected to have this many rows writes them in sorted batches, unless a CTE or a routine
// could read the table meanwhile.
constexpr double kMinBatchedRowCount = 500;

// Yields the rows of its input that could be locked, with the columns of the locked versions.
class LockRowsOperator final : public Operator {
 public:
  LockRowsOperator(ExecutionState& state, const PlanNode& node, const RowLocks& locks)
      : Operator(state),
        locks_(locks),
        is_for_modification_(node.kind == PlanKind::kModify),
        has_single_read_(locks.is_single_lookup && !node.inputs[0]->As<ScanNode>().skips_read),
        input_(state.MakeOperator(*node.inputs[0])),
        input_row_(state, locks.written_columns),
        rows_(locks.targets.size()),
        new_keys_(locks.targets.size()) {}

  void Open() override {
    input_row_.Discard();
    input_->Open();
  }

  bool Next() override {
    do {
      input_row_.Restore();
      if (!input_->Next()) return false;
      input_row_.Save();
    } while (!LockCurrentRow());
    return true;
  }

  void PeekTableRows(transaction::Cursor::EntryVisitor visit) override { input_->PeekTableRows(visit); }

  // Before Next. See Transaction::NeedsLockPass.
  void RunLockPassIfNeeded() {
    transaction::Transaction& transaction = state_.GetTransaction();
    const LockTarget& target = locks_.targets[0];
    if (!transaction.NeedsLockPass(target.from->table->tree_id)) return;
    input_row_.Restore();
    transaction.BeginLockPass();
    while (input_->Next())
      transaction.LockRow(target.from->table->tree_id, GetInputKey(0), {.mode = target.mode});
    transaction.FinishLockPass();
  }

  // Of the locked version.
  std::string_view GetKey(size_t target_index) const {
    return new_keys_[target_index].empty() ? GetInputKey(target_index) : new_keys_[target_index];
  }
  transaction::RowView GetRow(size_t target_index) const { return rows_[target_index].GetRow(); }

 private:
  std::string_view GetInputKey(size_t target_index) const {
    return slots_[locks_.targets[target_index].key_column].GetBytes();
  }

  bool LockCurrentRow() {
    transaction::Transaction& transaction = state_.GetTransaction();
    bool has_changed = false;
    for (size_t index = 0; index < locks_.targets.size(); ++index) {
      const LockTarget& target = locks_.targets[index];
      const auto wait_policy =
          target.wait == RowLockWait::kWait ? transaction::WaitPolicy::kWait : transaction::WaitPolicy::kSkip;
      new_keys_[index].clear();
      const RowStatus status = transaction.LockRow(target.from->table->tree_id, GetInputKey(index),
                                                   {.mode = target.mode,
                                                    .wait_policy = wait_policy,
                                                    .scope = GetReadScope(target.version_column),
                                                    .can_recheck = has_single_read_},
                                                   &rows_[index], &new_keys_[index]);
      if (status == RowStatus::kBusy && target.wait == RowLockWait::kNoWait) {
        ThrowError(sqlstate::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                   target.from->table->name);
      }
      if (status == RowStatus::kSelfModified && is_for_modification_ && transaction.HasNestedWrites()) {
        bool is_nested = false;
        transaction.IsWrittenByCurrentStatement(target.from->table->tree_id, GetKey(index), &is_nested);
        if (is_nested) ThrowTriggeredDataChange();
      }
      if (status != RowStatus::kLocked && status != RowStatus::kChanged) return false;
      has_changed |= status == RowStatus::kChanged;
      if (status == RowStatus::kChanged && transaction.FindRerunFrame(transaction::RerunReason::kConflict) &&
          HaveJoinColumnsChanged(index))
        transaction.RerunAtNewSnapshot();
      LoadFields(target.loads, GetRow(index), slots_);
      if (target.version_column != kNoColumn)
        slots_[target.version_column] = Value::FromBytes(rows_[index].GetVersion());
    }
    if (!has_changed) return true;
    OperatorArena& arena = changed_row_arena_.emplace(state_);
    for (const OuterJoinRecheck& join : locks_.outer_joins) {
      if (!state_.Test(join.condition, arena)) SetToNull(join.columns, slots_);
    }
    if (!state_.Test(locks_.recheck, arena)) return false;
    for (const Projection& projection : locks_.recomputed_columns)
      slots_[projection.column] = state_.Evaluate(projection.expression, arena);
    return true;
  }

  bool HaveJoinColumnsChanged(size_t target_index) {
    const LockTarget& target = locks_.targets[target_index];
    if (target.is_joined_by_version) return true;
    if (target.join_columns == 0) return false;
    transaction::RowBuffer joined;
    return !state_.GetTransaction().Get(target.from->table->tree_id, GetInputKey(target_index), joined,
                                        {.columns = target.join_columns}) ||
           !transaction::AreColumnsEqual(joined.GetRow(), GetRow(target_index), target.join_columns);
  }

  const RowLocks& locks_;
  const bool is_for_modification_;
  const bool
      has_single_read_;  // Otherwise a recorded read of the row is that of another part of the statement.
  Operator* const input_;
  SlotBackup input_row_;
  std::optional<OperatorArena> changed_row_arena_;
  absl::InlinedVector<transaction::RowBuffer, 1> rows_;  // Parallel to locks_.targets.
  absl::InlinedVector<std::string, 1> new_keys_;         // Likewise. Empty unless the row has moved.
};

// The target's slots serve as the row that the table writer takes.
class ModifyOperator : public Operator {
 protected:
  ModifyOperator(ExecutionState& state, const ModifyNode& node)
      : Operator(state),
        node_(node),
        row_(slots_ + node.modification->target->first_column, node.modification->target->column_count),
        arena_(state) {}
  ~ModifyOperator() = default;

  bool HasWriter() const { return writer_ != nullptr; }
  TableWriter& GetWriter() {
    if (writer_ != nullptr) return *writer_;
    writer_ = &state_.AddWriter(*node_.modification->target->table);
    if (node_.insert_check.bound != nullptr || node_.update_check.bound != nullptr) {
      writer_->SetPolicyCheck([this](bool is_update) {
        state_.Test(is_update ? node_.update_check : node_.insert_check, arena_);
      });
    }
    return *writer_;
  }

  // Returns false if nothing was written.
  bool Update(std::string_view key, transaction::RowView old_row, const Assignments& assignments) {
    Assign(assignments);
    if (IsLockedVersionObsolete(key)) return false;
    return GetWriter().Update(key, old_row, row_, assignments.column_indexes);
  }

  // Makes the target's ctid that of the newest version of a locked row.
  void LoadVersion(std::string_view key) {
    const BoundFrom& target = *node_.modification->target;
    if (!target.version_column.has_value()) return;
    if (version_ == nullptr) version_ = std::make_unique<transaction::RowBuffer>();
    const bool is_found =
        state_.GetTransaction().Get(target.table->tree_id, key, *version_,
                                    MakeLatestRead(transaction::ReadProtection::kRowLock, /*columns=*/0));
    slots_[*target.version_column] = is_found ? Value::FromBytes(version_->GetVersion()) : Value();
  }

  // For RETURNING.
  void LoadWrittenVersion() {
    if (node_.modification->has_returning) LoadVersion(GetWriter().GetWrittenKey());
  }

  // Statement triggers fire even if no row changes.
  void BeginStatement(uint8_t event, std::span<const int> assigned_columns = {}) {
    if (!node_.modification->target->table->triggers.empty())
      GetWriter().BeginStatement(event, assigned_columns);
  }

  void EndStatement() {
    if (writer_ != nullptr) writer_->EndStatement();
  }

  // Evaluating an expression may have changed the row since it was locked. Writing from the locked version
  // would then restore a deleted row or leave index entries behind. As in PostgreSQL, the first change wins.
  bool IsLockedVersionObsolete(std::string_view key) {
    const bool has_cte_written = state_.GetChangeCount() != change_count_before_lock_;
    if (!has_cte_written && !state_.GetTree().calls_routines) return false;
    if (!state_.GetTransaction().IsWrittenByCurrentStatement(node_.modification->target->table->tree_id, key))
      return false;
    if (has_cte_written) return true;
    ThrowTriggeredDataChange();
  }

  // Every expression sees the old row.
  void Assign(const Assignments& assignments) {
    for (size_t index = 0; index < node_.row_sources.size(); ++index)
      slots_[node_.modification->row_sources[index].column] =
          state_.Evaluate(node_.row_sources[index], arena_);
    if (new_values_ == nullptr) new_values_ = state_.NewArray<Value>(assignments.values.size());
    for (size_t index = 0; index < assignments.values.size(); ++index) {
      new_values_[index] = state_.Evaluate(assignments.values[index], arena_);
    }
    for (size_t index = 0; index < assignments.values.size(); ++index) {
      row_[assignments.column_indexes[index]] = new_values_[index];
    }
  }

  void CountRow() { state_.CountModifiedRow(node_.is_outermost); }

  const ModifyNode& node_;
  const std::span<Value> row_;
  uint64_t change_count_before_lock_ = 0;
  OperatorArena arena_;

 private:
  TableWriter* writer_ = nullptr;
  Value* new_values_ = nullptr;
  std::unique_ptr<transaction::RowBuffer> version_;
};

class InsertOperator final : public ModifyOperator {
 public:
  InsertOperator(ExecutionState& state, const ModifyNode& node)
      : ModifyOperator(state, node),
        input_(state.MakeOperator(*node.inputs[0])),
        on_conflict_(node.modification->on_conflict),
        is_batched_(on_conflict_ == nullptr && !node.modification->has_returning && node.is_outermost &&
                    state.GetTree().ctes.empty() && !state.GetTree().calls_routines &&
                    node.estimate.row_count >= kMinBatchedRowCount) {}

  void Open() override {
    BeginStatement(trigger_type::kInsert);
    if (on_conflict_ != nullptr && on_conflict_->is_update)
      BeginStatement(trigger_type::kUpdate, node_.conflict_assignments.column_indexes);
    input_->Open();
  }

  bool Next() override {
    while (input_->Next()) {
      RunLockPassIfNeeded();
      arena_.Reset();
      const Assignments& assignments = node_.assignments;
      for (size_t index = 0; index < assignments.values.size(); ++index) {
        row_[assignments.column_indexes[index]] = state_.Evaluate(assignments.values[index], arena_);
      }
      if (const auto& column = node_.modification->target->version_column) slots_[*column] = Value();
      if (!GetWriter().FireBeforeInsert(row_)) continue;
      if (is_batched_) {
        GetWriter().InsertBatched(row_, ++row_number_);
      } else if (on_conflict_ == nullptr) {
        GetWriter().Insert(row_);
      } else if (!InsertOrResolveConflict()) {
        continue;
      }
      LoadWrittenVersion();
      CountRow();
      return true;
    }
    EndStatement();
    return false;
  }

 private:
  // For the rows that a subquery locks.
  void RunLockPassIfNeeded() {
    transaction::Transaction& transaction = state_.GetTransaction();
    if (!transaction.NeedsAnyLockPass() || !state_.HasRowLocks()) return;
    transaction.BeginLockPass();
    while (input_->Next()) state_.CheckInterruption();
    transaction.FinishLockPass();
  }

  // Returns false if nothing was written.
  bool InsertOrResolveConflict() {
    while (!GetWriter().InsertUnlessConflicting(row_, on_conflict_->arbiters)) {
      if (!on_conflict_->is_update) return false;
      change_count_before_lock_ = state_.GetChangeCount();
      const std::optional<transaction::Entry> existing = GetWriter().LockConflictingRow();
      if (!existing) {
        state_.CheckInterruption();
        continue;
      }
      FillExcludedRow();
      LoadFields(node_.conflict_loads, existing->row, slots_);
      LoadVersion(existing->key);
      if (!state_.Test(node_.conflict_condition, arena_)) return false;
      return Update(existing->key, existing->row, node_.conflict_assignments);
    }
    return true;
  }

  // The writer frees the values of generated columns before it reads the updated row.
  void FillExcludedRow() {
    const std::vector<Column>& columns = node_.modification->target->table->columns;
    for (size_t index = 0; index < row_.size(); ++index) {
      const bool is_generated = index < columns.size() && !columns[index].generation_expression.empty();
      slots_[on_conflict_->first_excluded_column + index] =
          is_generated ? row_[index].CopyTo(arena_) : row_[index];
    }
  }

  Operator* const input_;
  const BoundOnConflict* const on_conflict_;
  const bool is_batched_;
  int64_t row_number_ = 0;
};

class UpdateOrDeleteOperator final : public ModifyOperator {
 public:
  UpdateOrDeleteOperator(ExecutionState& state, const ModifyNode& node)
      : ModifyOperator(state, node), input_(state, node, node.locks) {}

  void Open() override {
    BeginStatement(
        node_.modification->kind == ModificationKind::kUpdate ? trigger_type::kUpdate : trigger_type::kDelete,
        node_.assignments.column_indexes);
    is_incremented_ = node_.counter_columns != 0 && TryIncrement();
    if (is_incremented_) {
      CountRow();
    } else {
      input_.Open();
    }
  }

  bool Next() override {
    do {
      if (!is_incremented_) input_.RunLockPassIfNeeded();
      change_count_before_lock_ = state_.GetChangeCount();
      if (is_incremented_ || !input_.Next()) {
        EndStatement();
        return false;
      }
      arena_.Reset();
      ReadIndexesAheadAfterMiss();
    } while (!(node_.modification->kind == ModificationKind::kUpdate ? UpdateRow() : DeleteRow()));
    CountRow();
    return true;
  }

 private:
  // Otherwise each row would wait for a leaf of every index whose order differs from the table's. It precedes
  // the write, after which the scan's leaf has changed.
  void ReadIndexesAheadAfterMiss() {
    if (!HasWriter() || !GetWriter().TakeIndexMiss()) return;
    input_.PeekTableRows([this](std::string_view key, transaction::RowView row) {
      GetWriter().PrefetchMissedIndexes(key, row);
    });
  }

  bool UpdateRow() {
    // The result of a routine may depend on other rows, and it must not run for the durable version too.
    const bool replies_early = node_.can_reply_early && !state_.GetTree().calls_routines &&
                               !GetWriter().CallsRoutines() && CanUpdateDurableVersion();
    if (!Update(input_.GetKey(0), input_.GetRow(0), node_.assignments)) return false;
    LoadWrittenVersion();
    if (replies_early) state_.GetTransaction().ReplyEarly(state_.GetContext().catalog.GetLatestVersionLsn());
    return true;
  }

  bool DeleteRow() {
    if (IsLockedVersionObsolete(input_.GetKey(0))) return false;
    return GetWriter().Delete(input_.GetKey(0), input_.GetRow(0));
  }

  // Whether the statement would also update the row, without an error, if the commits that its reply has to
  // wait for were lost.
  bool CanUpdateDurableVersion() {
    const LockTarget& target = node_.locks.targets[0];
    transaction::RowBuffer version;
    if (!state_.GetTransaction().FindDurableVersion(target.from->table->tree_id, input_.GetKey(0), version)) {
      return false;
    }
    const bool is_updated = WouldUpdateSucceed(version.GetRow());
    LoadFields(target.loads, input_.GetRow(0), slots_);
    return is_updated;
  }

  bool TryIncrement() {
    // Escrow keeps neither a condition true, nor the success of an increment that is rolled back.
    if (state_.GetTransaction().GetIsolationLevel() == transaction::IsolationLevel::kSerializable &&
        (node_.has_counter_condition || state_.GetTransaction().HasCreatedSavepoint()))
      return false;
    KeyRanges keys(node_.inputs[0]->As<ScanNode>(), state_.GetEvaluationState(), state_.GetAccountant());
    keys.Open();
    const auto evaluate = [this](transaction::RowView version, transaction::CounterAmounts& changes) {
      if (!WouldUpdateSucceed(version)) return false;
      for (const uint32_t column : node_.assignments.column_indexes) {
        int64_t amount = 0;
        if (column >= version.GetColumnCount() || row_[column].IsNull() ||
            __builtin_sub_overflow(row_[column].GetInteger(), LoadCompactInteger(version.GetColumn(column)),
                                   &amount)) {
          return false;
        }
        changes.push_back({column, amount});
      }
      return true;
    };
    return keys.Next() &&
           transaction::RowIncrement(state_.GetTransaction(), node_.modification->target->table->tree_id,
                                     keys.GetLower(), node_.counter_columns, evaluate)
               .TryReserve();
  }

  // Leaves the new row in row_.
  bool WouldUpdateSucceed(transaction::RowView version) {
    try {
      LoadFields(node_.locks.targets[0].loads, version, slots_);
      if (!state_.Test(node_.locks.recheck, arena_)) return false;
      Assign(node_.assignments);
      return GetWriter().CheckIsolatedUpdate(version, row_, node_.assignments.column_indexes);
    } catch (const Error&) {
      return false;  // The update of the locked version decides whether the statement fails.
    }
  }

  LockRowsOperator input_;
  bool is_incremented_ = false;  // Such a statement has no RETURNING, so it needs no output row.
};

}  // namespace

Operator* MakeLockRowsOperator(ExecutionState& state, const LockRowsNode& node) {
  return state.New<LockRowsOperator>(state, node, node.locks);
}

Operator* MakeModifyOperator(ExecutionState& state, const ModifyNode& node) {
  if (node.modification->kind == ModificationKind::kInsert) return state.New<InsertOperator>(state, node);
  return state.New<UpdateOrDeleteOperator>(state, node);
}

}  // namespace tusker::sql
