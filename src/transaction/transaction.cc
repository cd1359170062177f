// Statements, snapshot advance, savepoints, commit and abort.
#include "transaction/transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/increment.h"
#include "transaction/nested_statement.h"

namespace tusker::transaction {
namespace {

// A rerun keeps its row locks, so a short statement gets further each time. A long one may meet new conflicts
// faster than it locks rows, so it may repeat only as many writes in all, unless a lock pass will end that.
constexpr uint32_t kMaxAttemptCount = 10000;
constexpr uint32_t kMaxShortWriteCount = 1024;
constexpr uint64_t kMaxRepeatedWriteCount = uint64_t{kMaxAttemptCount} * kMaxShortWriteCount;
constexpr uint32_t kMinAttemptCount = 8;
// A pass is in vain only if another row has since begun to match the statement, and has been changed again.
constexpr uint8_t kMaxLockPassCount = 8;

}  // namespace

Statement::~Statement() {
  if (transaction_ != nullptr) transaction_->EndStatement(*this);
}

Transaction::Transaction(Engine& engine, SessionState& session, IsolationLevel level)
    : core_(*engine.core_), locks_(*this, session), level_(level) {}

Transaction::~Transaction() { Abort(); }

Engine& Transaction::GetEngine() const { return core_.engine; }

void Transaction::SetIsolationLevel(IsolationLevel level) {
  TUSKER_CHECK(!has_taken_snapshot_ || level == level_);
  level_ = level;
}

Statement& Transaction::GetStatement() const {
  TUSKER_CHECK(statement_ != nullptr);
  return *statement_;
}

void Transaction::UseId() {
  if (id_command_ == 0) id_command_ = std::max(command_, uint32_t{1});
  if (id_ != 0) return;
  TUSKER_CHECK(!is_finished_);
  const StatusLog::Assignment assignment = core_.status_log.AllocateId();
  id_ = assignment.id;
  status_page_ = assignment.status_page;
  locks_.LockTransactionId(id_);
}

TransactionId Transaction::GetOrAssignId() {
  UseId();
  GetSession().RaiseDependencyLsn(core_.status_log.GetReservationLsn());
  return id_;
}

void Transaction::StartCommand() {
  constexpr CommandId kMaxCommandCount = 4'000'000'000;
  if (command_ >= kMaxCommandCount) {
    ThrowError(sqlstate::kProgramLimitExceeded, "cannot have more than {} commands in a transaction",
               kMaxCommandCount);
  }
  ++command_;
}

void Transaction::BeginStatement(Statement& statement, const StatementOptions& options) {
  TUSKER_CHECK(!statement.IsOpen() && !is_finished_);
  LeaveStatement();
  StartCommand();
  statement.transaction_ = this;
  statement.next_open_ = std::exchange(open_statements_, &statement);
  statement.options_ = options;
  statement.start_ = {command_, locks_.GetNextSequence()};
  statement.initial_output_lsn_ = GetOutputLsn();
  early_reply_ = {};
  statement.command_limit_ = command_;
  statement.attempt_number_ = 1;
  statement.attempt_ = {};
  statement_ = &statement;

  has_taken_snapshot_ |= options.needs_snapshot;
  const bool is_shared = level_ == IsolationLevel::kSnapshot && has_taken_snapshot_;
  statement.snapshot_ = is_shared ? &snapshot_ : &statement.private_snapshot_;
  if (!statement.snapshot_->IsRegistered())
    core_.snapshots.Take(*statement.snapshot_, GetSession().GetDependencyLsn());
}

void Transaction::ResumeStatement(Statement& statement) {
  TUSKER_CHECK(statement.transaction_ == this);
  if (statement_ == &statement) return;
  LeaveStatement();
  StartCommand();
  statement.start_ = {command_, locks_.GetNextSequence()};
  statement.attempt_.is_nested_command = nullptr;
  statement.initial_output_lsn_ = GetOutputLsn();
  early_reply_ = {};
  statement_ = &statement;
}

// Afterwards no statement is current.
void Transaction::LeaveStatement() {
  if (statement_ == nullptr) return;
  locks_.EndStatement();
  statement_->attempt_number_ = 1;
  statement_->options_.is_rerunnable = statement_->has_sent_rows_ = false;
  statement_->attempt_.covered_ranges.clear();
  statement_->released_locks_ = nullptr;
  statement_->contended_tree_ = 0;
  statement_->lock_pass_count_ = 0;
  statement_ = nullptr;
  read_set_.EndOutermostStatement();
  if (read_set_.GetHeapBytes() != charged_bytes_) {
    core_.transaction_memory.Add(static_cast<int64_t>(read_set_.GetHeapBytes()) - charged_bytes_);
    charged_bytes_ = read_set_.GetHeapBytes();
  }
}

void Transaction::EndStatement(Statement& statement) {
  if (!statement.IsOpen()) return;
  TUSKER_CHECK(statement.transaction_ == this);
  if (statement_ == &statement) LeaveStatement();
  Statement** link = &open_statements_;
  while (*link != &statement) link = &(*link)->next_open_;
  *link = statement.next_open_;
  statement.transaction_ = nullptr;
  core_.snapshots.Release(statement.private_snapshot_);
}

void Transaction::ForbidRerun() {
  if (statement_ != nullptr) statement_->options_.is_rerunnable = false;
}

void Transaction::ForbidPreemption() {
  if (statement_ == nullptr) return;
  statement_->options_.allows_stackless_wait = false;
  for (NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_)
    nested->saved_options_.allows_stackless_wait = false;
}

bool Transaction::CanPreempt(const Statement& statement) const {
  return statement_ == &statement && statement.options_.allows_stackless_wait && !locks_.IsWaiting() &&
         CanRerunOutermost();
}

bool Transaction::CanReplay(const Statement& statement) const {
  // The rows may have reported a session-level lock, which has to outlast a replay that fails.
  for (const NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_) {
    if (!nested->saved_attempt_.session_locks.empty()) return false;
  }
  return statement_ == &statement && statement.has_sent_rows_ && statement.attempt_.session_locks.empty() &&
         statement.options_.allows_stackless_wait && !locks_.IsWaiting() && CanUndoOutermost();
}

void Transaction::Preempt() {
  if (nested_ != nullptr) nested_->first_.is_outermost_rerun_ = true;
  // Waiting without a stack must not use up the attempts that a conflict may need.
  uint8_t& count =
      (nested_ != nullptr ? nested_->first_.saved_options_ : GetStatement().options_).preemption_count;
  count += count < UINT8_MAX ? 1 : 0;
  throw RerunStatement{};
}

void Transaction::AdvanceCommand() {
  StartCommand();
  GetStatement().command_limit_ = command_;
}

bool Transaction::HasAttemptsLeft(uint32_t attempt_number, uint64_t write_count) const {
  if (attempt_number >= kMaxAttemptCount) return false;
  if (attempt_number < kMinAttemptCount || write_count <= kMaxShortWriteCount) return true;
  return statement_->lock_pass_count_ <= kMaxLockPassCount &&
         (statement_->contended_tree_ != 0 || attempt_number * write_count < kMaxRepeatedWriteCount);
}

bool Transaction::IsLongWrite() const {
  return statement_->attempt_.has_scanned && statement_->attempt_.write_count > kMaxShortWriteCount;
}

// Call it for a conflict on a row of `tree`. One conflict alone is not worth the pass.
void Transaction::RequestLockPass(TreeId tree) {
  Statement& statement = GetStatement();
  const uint64_t attempt_number =
      std::max<uint64_t>(statement.attempt_number_, nested_ != nullptr ? nested_->attempt_number_ : 0);
  if (attempt_number <= 1 || !IsLongWrite() || statement.lock_pass_count_ > kMaxLockPassCount) return;
  // An INSERT runs no pass, and a conflict in a locking subquery interrupts one. Only the limit on repeated
  // writes applies to those reruns.
  const bool repeats_request = statement.contended_tree_ != 0 &&
                               attempt_number * statement.attempt_.write_count < kMaxRepeatedWriteCount;
  if (!repeats_request) ++statement.lock_pass_count_;
  statement.contended_tree_ = statement.lock_pass_count_ <= kMaxLockPassCount ? tree : 0;
  if (nested_ != nullptr) nested_->has_run_lock_pass_ = false;
}

bool Transaction::CanRunLockPass() const {
  return IsLongWrite() && (nested_ == nullptr || !nested_->has_run_lock_pass_) && CanRerun();
}

void Transaction::FinishLockPass() {
  CountRarePath("transaction.lock_pass");
  const bool can_rerun = CanRerun();
  if (nested_ != nullptr && nested_->attempt_number_ == 1) {
    // An enclosing statement has been rerun, so the request may be that of a later nested statement.
    nested_->has_run_lock_pass_ = true;
  } else {
    GetStatement().contended_tree_ = 0;
  }
  if (!can_rerun) ThrowSerializationFailure("The statement could not be run again at a newer snapshot.");
  // If this is refused, the rerun meets a changed row and handles that as any conflict.
  TryMoveSnapshot(core_.GetNewestCommitLsn());
  throw RerunStatement{};
}

bool Transaction::CanRerun() const {
  const Statement& statement = GetStatement();
  return statement.options_.is_rerunnable && (nested_ != nullptr || !statement.has_sent_rows_) &&
         HasAttemptsLeft(nested_ != nullptr ? nested_->attempt_number_
                                            : statement.attempt_number_ - statement.options_.preemption_count,
                         statement.attempt_.write_count);
}

bool Transaction::CanRerunOutermost() const { return !GetStatement().has_sent_rows_ && CanUndoOutermost(); }

bool Transaction::CanUndoOutermost() const {
  const StatementOptions& options =
      nested_ != nullptr ? nested_->first_.saved_options_ : statement_->options_;
  return statement_->options_.is_rerunnable && (nested_ == nullptr || nested_->are_enclosing_rerunnable_) &&
         HasAttemptsLeft(
             statement_->attempt_number_ - options.preemption_count,
             statement_->attempt_.write_count + (nested_ != nullptr ? nested_->enclosing_write_count_ : 0));
}

// For a statement that runs inside NestedStatement::first_.
bool Transaction::CanRerunFirstNested() const {
  const NestedStatement& first = nested_->first_;
  for (const NestedStatement* nested = nested_; nested != &first; nested = nested->parent_) {
    if (!nested->saved_options_.is_rerunnable) return false;
  }
  return nested_ != &first && statement_->options_.is_rerunnable && !first.has_released_enclosing_lock_ &&
         HasAttemptsLeft(first.attempt_number_, statement_->attempt_.write_count +
                                                    nested_->enclosing_write_count_ -
                                                    first.enclosing_write_count_);
}

// A portal that has read nothing yet can start at a newer snapshot.
bool Transaction::HasSuspendedReader() const {
  for (const Statement* statement = open_statements_; statement != nullptr;
       statement = statement->next_open_) {
    if (statement != statement_ && statement->attempt_.has_read) return true;
  }
  return false;
}

// Moves the snapshot to the commit point or to `min_lsn`, unless that would change what earlier statements
// have read. With `checks_statement`, also finds out whether it changes what the current one has read.
Transaction::MoveResult Transaction::TryMoveSnapshot(Lsn min_lsn, bool checks_statement) {
  RegisteredSnapshot& snapshot = *GetStatement().snapshot_;
  const bool is_shared = &snapshot == &snapshot_;
  if (is_shared && HasSuspendedReader()) return MoveResult::kRefused;
  if (is_shared && nested_ != nullptr && nested_->has_enclosing_scan_) return MoveResult::kRefused;
  min_lsn = std::max(min_lsn, GetSession().GetDependencyLsn());
  MoveResult result = MoveResult::kMoved;
  if (is_shared && (read_set_.HasEarlierReads() || checks_statement)) {
    ScopedSnapshot candidate(core_.snapshots);
    core_.snapshots.Take(candidate, min_lsn);
    // Whether the check fails tells something about the commits up to the candidate.
    GetSession().RaiseDependencyLsn(candidate.lsn);
    if (!read_set_.AreEarlierReadsUnchanged(core_, id_, snapshot, candidate) &&
        !IsMutationEnabled("advance_without_read_check")) {
      return MoveResult::kRefused;
    }
    if (checks_statement && read_set_.AreStatementReadsUnchanged(core_, id_, snapshot, candidate)) {
      result = MoveResult::kMovedWithSameReads;
    } else if (checks_statement && !CanRerun()) {
      return MoveResult::kRefused;
    }
    core_.snapshots.Copy(snapshot, candidate);
  } else {
    core_.snapshots.Take(snapshot, min_lsn);
  }
  GetSession().RaiseDependencyLsn(snapshot.lsn);
  if (is_shared) {
    CountRarePath("transaction.snapshot_advanced");
    core_.Count(&EngineStatistics::snapshot_advance_count);
  }
  return result;
}

// Returns only if the statement can go on at the new snapshot. That goes no further past the commit point
// than it must, because the reply has to wait for it, often with a hot lock held.
void Transaction::AdvanceSnapshot(Lsn min_lsn, bool can_recheck) {
  CheckInterruption();  // Every caller retries in a loop.
  const Statement& statement = GetStatement();
  // If this fails, a retry of the transaction starts at a snapshot that includes the conflicting commit.
  GetSession().RaiseDependencyLsn(min_lsn);
  const bool may_need_rerun = statement.attempt_.has_read && !can_recheck;
  // Checking a few keys costs less than a rerun. The range of an open cursor is not recorded yet.
  const bool checks_statement =
      may_need_rerun && statement.snapshot_ == &snapshot_ && !statement.attempt_.has_scanned;
  if (may_need_rerun && !checks_statement && !CanRerun()) {
    ThrowSerializationFailure("The statement could not be run again at a newer snapshot.");
  }
  // A scan that has met one commit that is not durable is likely to meet the later ones too.
  if (statement.attempt_.has_scanned && min_lsn > core_.volume.GetCommitPoint())
    min_lsn = core_.GetNewestCommitLsn();
  const MoveResult result = TryMoveSnapshot(min_lsn, checks_statement);
  if (result == MoveResult::kRefused) {
    if (nested_ != nullptr) nested_->TryRerunEnclosing(min_lsn);
    ThrowSerializationFailure(
        HasSuspendedReader() ? "An open cursor keeps the transaction at its snapshot."
                             : "Rows that the transaction has read may have changed since its snapshot.");
  }
  if (may_need_rerun && result != MoveResult::kMovedWithSameReads) throw RerunStatement{};
}

bool Transaction::TryAdvanceSnapshot() {
  const Statement& statement = GetStatement();
  if (statement.snapshot_->lsn >= core_.GetNewestCommitLsn()) return true;
  return (statement.snapshot_ != &snapshot_ || !statement.attempt_.has_read) &&
         TryMoveSnapshot(core_.GetNewestCommitLsn()) != MoveResult::kRefused;
}

void Transaction::RerunAtNewSnapshot() {
  Statement& statement = GetStatement();
  statement.attempt_.has_read = statement.attempt_.has_scanned = true;
  // Under snapshot isolation, LockRow has advanced the snapshot already.
  if (statement.snapshot_ == &snapshot_ && CanRerun()) throw RerunStatement{};
  AdvanceSnapshot(core_.GetNewestCommitLsn());
  TUSKER_UNREACHABLE();
}

void Transaction::HonorStamp(Lsn stamp, bool is_required) {
  const Statement& statement = GetStatement();
  if (stamp <= statement.snapshot_->lsn || IsMutationEnabled("ignore_lock_stamps")) return;
  CountRarePath("transaction.stamp_past_snapshot");
  GetSession().RaiseDependencyLsn(stamp);
  const bool is_shared = statement.snapshot_ == &snapshot_;
  if (is_shared && is_required) {
    AdvanceSnapshot(stamp);
  } else if (!statement.attempt_.has_read && !(is_shared && read_set_.HasEarlierReads())) {
    TryMoveSnapshot(stamp);
  }
}

void Transaction::ThrowSerializationFailure(std::string_view detail) {
  CountRarePath("transaction.serialization_failure");
  core_.Count(&EngineStatistics::serialization_failure_count);
  throw Error(sqlstate::kSerializationFailure, "could not serialize access due to concurrent update")
      .WithDetail(std::string(detail));
}

bool Transaction::IsVisible(TransactionId writer) {
  if (writer == id_ || writer == kFrozenTransactionId) return true;
  return VersionReader::IsCommitVisible(writer, core_.transactions.GetOutcome(writer),
                                        *GetStatement().snapshot_);
}

void Transaction::RequireVisible(TransactionId writer) {
  if (!IsVisible(writer)) AdvanceSnapshot(core_.transactions.GetOutcome(writer).lsn);
}

bool Transaction::PrepareRerun() {
  CountRarePath("transaction.statement_rerun");
  ++GetStatement().attempt_number_;
  UndoAttempt();
  if (const auto released_locks = std::move(statement_->released_locks_)) {
    // All or none: those that are not counted are released at the statement's end.
    for (const auto& [lock, stamp] : *released_locks) {
      if (!locks_.TryRetakeSessionLock(lock, stamp))
        ThrowSerializationFailure("Another session has taken an advisory lock that the statement released.");
    }
    for (const Statement::ReleasedLock& released : *released_locks) locks_.CountSessionLock(released.lock);
  }
  return !locks_.IsWaiting();
}

uint32_t Transaction::GetFirstLockSequence() const {
  return nested_ != nullptr ? nested_->first_lock_sequence_ : statement_->start_.first_lock_sequence;
}

void Transaction::UndoAttempt() {
  Statement& statement = GetStatement();
  for (const AdvisoryLock& lock : statement.attempt_.session_locks) locks_.UncountSessionLock(lock);
  locks_.UnclaimTableLocksFrom(GetFirstLockSequence());
  locks_.UnclaimSpilledLocksFrom(GetFirstLockSequence());
  if (id_command_ >= statement.start_.first_command) id_command_ = 0;
  const bool has_written = statement.attempt_.write_count != 0;
  statement.attempt_ = {};
  read_set_.DiscardStatement();
  if (has_written) UndoWrites(statement.start_.first_command, /*were_reported=*/false);
}

// A release need not be undone if a rerun of the outermost statement acquires the lock again. Otherwise
// PrepareRerun takes the lock back, unless another session has used it.
void Transaction::RecordSessionLockRelease(const AdvisoryLock& lock, Lsn stamp) {
  const auto erase_acquisition = [&](Statement::Attempt& attempt) {
    const auto acquisition = std::ranges::find(attempt.session_locks, lock);
    if (acquisition == attempt.session_locks.end()) return false;
    *acquisition = attempt.session_locks.front();  // Their order does not matter.
    attempt.session_locks.pop_front();
    return true;
  };
  if (statement_ == nullptr || erase_acquisition(statement_->attempt_)) return;
  if (!CanRerunOutermost()) return ForbidRerun();
  for (NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_) {
    nested->has_released_enclosing_lock_ = true;
    if (erase_acquisition(nested->saved_attempt_)) return;
  }
  std::unique_ptr<std::vector<Statement::ReleasedLock>>& released_locks = statement_->released_locks_;
  if (released_locks == nullptr) released_locks = std::make_unique<std::vector<Statement::ReleasedLock>>();
  if (std::ssize(*released_locks) == Statement::kMaxRerunnableSessionLockCount) return ForbidRerun();
  released_locks->push_back({lock, stamp});
  ForbidPreemption();
}

void Transaction::UndoWrites(uint32_t first_command, bool were_reported) {
  // A rerun is prepared outside the handler of RerunStatement, so the undo must not be preempted.
  const io::InterruptionScope no_interruption;
  first_command = failed_undo_command_ = std::min(first_command, failed_undo_command_);
  if (increments_ != nullptr) increments_->Undo(first_command);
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
    // A successful insert has told the client that the key was free, and from now on nothing keeps it so.
    if (were_reported && record.Has(UndoRecord::kCoversRange)) {
      read_set_.AddRange(record.tree, {.lower = record.key}, /*columns=*/0, /*entry_count=*/0);
    } else if (were_reported && record.tree != kGarbageTree) {
      read_set_.AddKey(record.tree, record.key, /*columns=*/0);
    }
    if (spills_locks) locks_.SpillImplicitLock(record);
    core_.writer.UndoActive(last_undo_record_, record);
    last_undo_record_ = record.previous_record;
    has_undone = true;
    io::YieldIfNeeded();
  }
  failed_undo_command_ = UINT32_MAX;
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
      if (increments_ != nullptr) RowIncrement::WritePendingIncrements(*this);
      lsn = core_.status_log.Commit({id_, status_page_});
    } catch (const Error&) {
      Abort();
      throw;
    }
    GetSession().RaiseDependencyLsn(lsn);
    if (increments_ != nullptr) increments_->SettleAsCommitted();
  }
  Finish(lsn);
  if (lsn != 0) {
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
  locks_.ReleaseAll(commit_lsn);
  core_.snapshots.Release(snapshot_);
  if (charged_bytes_ != 0) core_.transaction_memory.Add(-int64_t{charged_bytes_});
}

}  // namespace tusker::transaction
