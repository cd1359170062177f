// Statements and snapshot advance.
#include "transaction/transaction.h"

#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/nested_statement.h"

namespace tusker::transaction {

Statement::~Statement() {
  if (transaction_ != nullptr) transaction_->EndStatement(*this);
}

Transaction::Transaction(Engine& engine, SessionState& session, IsolationLevel level)
    : core_(*engine.core_), locks_(*this, session), level_(level) {
  SetIsolationLevel(level);
  StartPacing();
}

Transaction::~Transaction() { Abort(); }

Engine& Transaction::GetEngine() const { return core_.engine; }

void Transaction::SetIsolationLevel(IsolationLevel level) {
  TUSKER_CHECK(!has_taken_snapshot_ || level == level_);
  level_ = level;
  read_set_.SetEntryLimitEnabled(level != IsolationLevel::kSerializable);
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
  statement.first_rerunnable_frame_ = options.is_rerunnable ? 0 : 1;
  statement.barriers_ = 0;
  statement_ = &statement;

  has_taken_snapshot_ |= options.needs_snapshot;
  const bool is_shared = UsesOneSnapshot() && has_taken_snapshot_;
  statement.snapshot_ = is_shared ? &snapshot_ : &statement.private_snapshot_;
  if (statement.snapshot_->IsRegistered()) return;
  statement.snapshot_->session_id = GetSession().GetSessionId();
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

void Transaction::SetLockTimeout(int64_t timeout_ns) {
  for (Statement* statement = open_statements_; statement != nullptr; statement = statement->next_open_)
    statement->options_.lock_timeout_ns = timeout_ns;
  for (NestedStatement* nested = nested_; nested != nullptr; nested = nested->parent_)
    nested->saved_options_.lock_timeout_ns = timeout_ns;
}

// Afterwards no statement is current.
void Transaction::LeaveStatement() {
  if (statement_ == nullptr) return;
  locks_.EndStatement();
  statement_->attempt_number_ = 1;
  statement_->uncounted_attempt_count_ = 0;
  statement_->first_rerunnable_frame_ = 1;
  statement_->RemoveBarrier(RerunBarrier::kSentRows);
  statement_->attempt_.covered_ranges.clear();
  if (const auto snapshot = std::move(statement_->stamp_snapshot_)) core_.snapshots.Release(*snapshot);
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

void Transaction::AdvanceCommand() {
  StartCommand();
  GetStatement().command_limit_ = command_;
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
    if (!read_set_.AreEarlierReadsUnchanged({core_, GetSession(), id_, snapshot, candidate}) &&
        !IsMutationEnabled("advance_without_read_check")) {
      return MoveResult::kRefused;
    }
    if (checks_statement &&
        read_set_.AreStatementReadsUnchanged({core_, GetSession(), id_, snapshot, candidate})) {
      result = MoveResult::kMovedWithSameReads;
    } else if (checks_statement && !FindRerunFrame(RerunReason::kConflict)) {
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
  if (may_need_rerun && !checks_statement && !FindRerunFrame(RerunReason::kConflict)) {
    ThrowSerializationFailure("The statement could not be run again at a newer snapshot.");
  }
  // A scan that has met one commit that is not durable is likely to meet the later ones too.
  if (statement.attempt_.has_scanned && min_lsn > core_.volume.GetCommitPoint())
    min_lsn = core_.GetNewestCommitLsn();
  const MoveResult result = TryMoveSnapshot(min_lsn, checks_statement);
  if (result == MoveResult::kRefused) {
    TryRerunEnclosing(min_lsn);
    ThrowSerializationFailure(
        HasSuspendedReader() ? "An open cursor keeps the transaction at its snapshot."
                             : "Rows that the transaction has read may have changed since its snapshot.");
  }
  if (may_need_rerun && result != MoveResult::kMovedWithSameReads)
    ThrowRerun(RerunReason::kConflict, GetInnermostFrame());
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
  if (statement.snapshot_ == &snapshot_) TryRerun(RerunReason::kConflict);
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
  if (const ExportedSnapshot* imported = core_.FindImportedSnapshot(GetSession()))
    return imported->IsVisible(writer);
  return VersionReader::IsCommitVisible(writer, core_.transactions.GetOutcome(writer),
                                        *GetStatement().snapshot_);
}

void Transaction::RequireVisible(TransactionId writer) {
  if (!IsVisible(writer)) AdvanceSnapshot(core_.transactions.GetOutcome(writer).lsn);
}

}  // namespace tusker::transaction
