// Savepoints, commit and abort.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/increment.h"
#include "transaction/transaction.h"

namespace tusker::transaction {

void Transaction::UndoWrites(uint32_t first_command, bool were_reported) {
  // A rerun is prepared outside the handler of RerunStatement, so the undo must not throw one.
  const io::InterruptionScope no_interruption;
  first_command = failed_undo_command_ = std::min(first_command, failed_undo_command_);
  if (increments_ != nullptr) increments_->Undo(first_command);
  RemoveOwnDeadRanges();
  const absl::Cleanup keep_reads = [&] {
    if (were_reported && id_ != 0) read_set_.StartStatement();  // No rerun may discard them.
  };
  // A rerun that freed some rows and kept later ones would deadlock with writers that lock in the same order.
  const bool spills_locks = !were_reported && locks_.PrepareToSpillImplicitLocks(GetFirstLockSequence());
  std::string record_buffer;
  bool has_undone = false;
  while (last_undo_record_ != 0) {
    const UndoRecord record = core_.undo_logs.Read(last_undo_record_, record_buffer);
    if (record.command < first_command) break;
    if (were_reported && level_ == IsolationLevel::kSerializable && first_write_command_ != UINT32_MAX) {
      // The write's constraints held at some moment after the snapshot, and nothing protects that any longer.
      has_undone_reported_write_ = true;
      read_set_.RequireStableKeys();
    }
    // A successful insert has told the client that the key was free, and from now on nothing keeps it so.
    if (were_reported && !record.Has(UndoRecord::kCoversRange) && record.tree != kGarbageTree)
      read_set_.AddKey(core_, record.tree, record.key, /*columns=*/0);
    std::optional<std::string> last_key;
    const absl::Cleanup record_range = [&] {
      if (were_reported && last_key)
        read_set_.AddRange(core_, record.tree, {record.key, *last_key + '\0'}, /*columns=*/0,
                           /*entry_count=*/0);
    };
    if (spills_locks) locks_.SpillImplicitLock(record);
    core_.writer.UndoActive(last_undo_record_, record, last_key,
                            [this](size_t byte_count) { PaceWrite(byte_count); });
    last_undo_record_ = record.previous_record;
    has_undone = true;
    io::YieldIfNeeded();
  }
  failed_undo_command_ = UINT32_MAX;
  if (first_write_command_ >= first_command) first_write_command_ = UINT32_MAX;
  // Not earlier, because other increments may then write on top of the row's newest version.
  if (increments_ != nullptr) increments_->UndoOverwrites(first_command);
  if (has_undone) locks_.MarkUndoneWrites();
}

Savepoint Transaction::CreateSavepoint() {
  has_savepoint_ = true;
  StartCommand();
  return {command_, locks_.GetNextSequence()};
}

void Transaction::RollbackToSavepoint(const Savepoint& savepoint) {
  TUSKER_CHECK(!is_finished_);
  CountRarePath("transaction.savepoint_rollback");
  if (statement_ != nullptr) statement_->attempt_.covered_ranges.clear();
  if (has_unrecorded_read_) read_set_.Invalidate();
  read_set_.EndProtections();
  UndoWrites(savepoint.first_command, /*were_reported=*/true);
  locks_.RollBackTo(savepoint.first_lock_sequence);
}

Lsn Transaction::Commit() {
  TUSKER_CHECK(!is_finished_);
  Lsn lsn = 0;
  if (id_ != 0) {
    try {
      if (failed_undo_command_ != UINT32_MAX) {
        ThrowError(sqlstate::kSystemError, "the transaction cannot commit because a partial rollback failed");
      }
      PrepareCommit();
      if (increments_ != nullptr) RowIncrement::WritePendingIncrements(*this);
      core_.pool.AdmitCommit();
      lsn = has_validated_reads_ ? CommitInSequence() : core_.status_log.Commit({id_, status_page_});
    } catch (const Error&) {
      Abort();
      throw;
    }
    GetSession().RaiseDependencyLsn(lsn);
    if (increments_ != nullptr) increments_->SettleAsCommitted();
  }
  Finish(lsn);
  if (lsn != 0) {
    RecordCommitForPacing();
    core_.volume.RequestFlush(lsn);
    core_.Count(&EngineStatistics::commit_count);
    core_.purge_signal.Notify();
  }
  return lsn;
}

void Transaction::Abort() {
  if (is_finished_) return;
  if (id_ != 0) core_.transactions.SetOutcome(id_, Outcome::Kind::kActive, {Outcome::Kind::kAborted});
  Finish(/*commit_lsn=*/0);
  if (id_ != 0) {
    core_.Count(&EngineStatistics::abort_count);
    core_.rollback_worker.Enqueue(id_, last_undo_record_);
  }
}

void Transaction::Finish(Lsn commit_lsn) {
  is_finished_ = true;
  early_reply_ = {};
  while (open_statements_ != nullptr) EndStatement(*open_statements_);
  increments_.reset();
  SetCommitting(false);
  read_set_.ReleaseMergedReads();
  RemoveOwnDeadRanges();
  locks_.ReleaseAll(commit_lsn);
  core_.snapshots.Release(snapshot_);
  if (charged_bytes_ != 0) core_.transaction_memory.Add(-int64_t{charged_bytes_});
}

}  // namespace tusker::transaction
