// One open transaction. Each statement runs like this (sql::RunWithReruns):
//
//   Statement statement;                          // Lives as long as the portal, at a fixed address.
//   transaction.BeginStatement(statement, options);
//   for (;;) {
//     try {
//       lock tables, bind, plan, execute;         // Call ForbidRerun() before any output leaves the buffer.
//       break;
//     } catch (const RerunStatement&) {}          // Never park inside a catch block.
//     destroy the execution, discard its output and notices;
//     if (!transaction.PrepareRerun()) {
//       transaction.NotifyWhenLockWaitEnds(task); // End the fiber. When the task runs, continue on a new
//       transaction.FinishLockWait();             // fiber with FinishLockWait.
//     }
//   }
//   transaction.EndStatement(statement);
//
// After a tusker::Error from any of these: destroy the execution, call EndStatement, and then Abort or
// RollbackToSavepoint. Hold all output until GetOutputLsn() is durable.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/engine.h"
#include "transaction/lock/lock_owner.h"
#include "transaction/row.h"
#include "transaction/session_state.h"
#include "transaction/snapshot/read_set.h"
#include "transaction/snapshot/snapshot.h"
#include "transaction/statement.h"
#include "transaction/types.h"

namespace tusker::transaction {

class NestedStatement;
class PendingIncrements;
struct DeadRun;
struct VersionTrail;
struct Visibility;
struct LockDescription;
struct WriteOrigin;
struct WriteRequest;
struct WriteResult;

// Not thread-safe, but may move between threads between calls. Everything may park, except where noted.
// Reads, writes and locks require a current statement, and may throw RerunStatement, or tusker::Error: 40001,
// 40P01, 55P03 (lock_timeout), 57014, 58000. Constructing one allocates nothing and touches nothing shared.
class Transaction {
 public:
  Transaction(Engine& engine, SessionState& session, IsolationLevel level = IsolationLevel::kSnapshot);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  // Aborts if still open.
  ~Transaction();

  Engine& GetEngine() const;
  SessionState& GetSession() const { return locks_.GetSession(); }
  IsolationLevel GetIsolationLevel() const { return level_; }
  bool UsesOneSnapshot() const { return level_ != IsolationLevel::kReadCommitted; }
  // True once a statement has needed a snapshot. The level may be set only before that.
  bool HasTakenSnapshot() const { return has_taken_snapshot_; }
  void SetIsolationLevel(IsolationLevel level);
  void CheckInterruption() const { GetSession().CheckInterruption(); }

  // True until it writes, or locks a table in a mode above kAccessShare.
  bool IsPlainReader() const { return id_ == 0 && !has_write_lock_; }
  // Zero until the first write.
  TransactionId GetIdIfAssigned() const { return id_; }
  // False also if only an undone attempt of a statement has needed the id.
  bool HasUsedId() const { return id_command_ != 0; }
  // For pg_current_xact_id() and for storing in the catalog. Raises the dependency LSN to the id's
  // reservation.
  TransactionId GetOrAssignId();

  // Statements.

  // Makes `statement` the current one, and takes a snapshot if the level calls for it. Never parks. Another
  // statement that is still open counts as a suspended portal: it cannot be rerun, and prevents an advance
  // once it has read.
  void BeginStatement(Statement& statement, const StatementOptions& options = {});
  // Makes a suspended portal's statement current again.
  void ResumeStatement(Statement& statement);
  // Replaces StatementOptions::lock_timeout_ns of every open statement, nested or not.
  void SetLockTimeout(int64_t timeout_ns);
  // Requires that its cursors are destroyed. Never parks or throws. Commit and Abort end all open statements.
  void EndStatement(Statement& statement);
  bool IsCurrentStatement(const Statement& statement) const { return statement_ == &statement; }
  // Whether a function or trigger that the current statement has called has written.
  bool HasNestedWrites() const { return statement_->attempt_.has_nested_writes; }
  // Makes the current statement's writes so far visible to its later reads through ReadView::kStatement, as
  // PostgreSQL's CommandCounterIncrement does. Open cursors keep their view.
  void AdvanceCommand();

  // Reruns.

  RerunFrame GetInnermostFrame() const;
  // The statement to rerun for `reason`. Empty if a barrier or the limit of attempts forbids that.
  std::optional<RerunFrame> FindRerunFrame(RerunReason reason) const;
  // Throws RerunStatement, unless FindRerunFrame finds no frame up to `max_frame`.
  void TryRerun(RerunReason reason, RerunFrame max_frame = Statement::kNoFrame);
  // Does nothing without a current statement.
  void ForbidRerun(RerunBarrier barrier = RerunBarrier::kIrreversibleEffect);
  // For a resumed statement that has not yet done anything: removes the barrier of its suspension.
  void AllowRerun() { GetStatement().first_rerunnable_frame_ = 0; }
  [[noreturn]] void ThrowSerializationFailure(std::string_view detail);
  // After RowStatus::kChanged that the caller cannot recheck: throws RerunStatement for a rerun at a snapshot
  // that sees the change, or 40001 if the statement cannot be rerun.
  [[noreturn]] void RerunAtNewSnapshot();
  // A long write to `tree` keeps meeting conflicts on rows that it has not locked yet.
  // The caller then calls BeginLockPass, reads its remaining rows without writing, and calls FinishLockPass.
  // That throws RerunStatement for a rerun in which none of its rows can change.
  bool NeedsLockPass(TreeId tree) const { return statement_->contended_tree_ == tree && CanRunLockPass(); }
  bool NeedsAnyLockPass() const { return statement_->contended_tree_ != 0 && CanRunLockPass(); }
  // Until the rerun, LockRow with ReadView::kStatement returns the snapshot's version of a changed row too.
  void BeginLockPass() { GetStatement().attempt_.is_lock_pass = true; }
  [[noreturn]] void FinishLockPass();

  // After RerunStatement has reached its frame: undoes that statement's writes and keeps its locks. Returns
  // true if it can run again now, and false if it has to wait for a lock first. The caller restores
  // session-level locks.
  bool PrepareRerun();
  // Runs `task` once, on any thread and possibly inside this call, when the lock is granted or the wait fails
  // (deadlock, lock_timeout, Engine::Interrupt). `task` must only post work. Do not use or destroy the
  // transaction until it has run: to close the session, interrupt it first.
  void NotifyWhenLockWaitEnds(absl::AnyInvocable<void()> task) {
    locks_.NotifyWhenLockWaitEnds(std::move(task));
  }
  // Throws the error of a failed wait. May park while another transaction briefly borrows the lock.
  void FinishLockWait();

  // Ending.

  // Does the part of a serializable writer's validation that can take long, or throws 40001. Optional: call
  // it before taking a mutex around Commit. Only Commit or Abort may follow.
  void PrepareCommit();
  // Appends the commit record, requests its flush, releases the locks and raises the dependency LSN, without
  // waiting for durability. Returns the commit LSN, or zero if nothing was written. If it throws (40001,
  // 58000), the transaction has been aborted.
  Lsn Commit();
  // Releases the locks. Never parks, logs or throws: the writes are undone in the background.
  void Abort();
  // Call it between statements.
  Savepoint CreateSavepoint();
  bool HasCreatedSavepoint() const { return has_savepoint_; }
  // Undoes later writes and releases later locks. The savepoint stays valid. If it throws, Commit will throw
  // too, unless a later rollback to this savepoint or an earlier one succeeds.
  void RollbackToSavepoint(const Savepoint& savepoint);

  // Trees. The caller's table locks must keep other transactions from using a tree that is being dropped.

  TreeId CreateTree();
  // The pages are freed after the commit, once no snapshot needs them.
  void DropTree(TreeId tree);
  // Declares that from this transaction's commit on, `tree` no longer shows the changes of what was read from
  // it. Earlier readers then cannot advance. DropTree includes this.
  void RetireTree(TreeId tree);
  void DropSequence(SequenceId sequence);

  // Reads. See cursor.h for ranges.

  bool Get(TreeId tree, std::string_view key, RowBuffer& row, const ReadOptions& options = {});
  // The current statement's snapshot includes the commits up to this LSN.
  Lsn GetSnapshotLsn() const { return GetStatement().snapshot_->lsn; }
  // True if the current statement's snapshot includes the commit of `writer`, or if that is this transaction.
  // Read through an index only if its builder is visible.
  bool IsVisible(TransactionId writer);
  // The command of this transaction's next write, and whether ReadView::kStatement sees a command's writes.
  uint32_t GetCommand() const { return command_; }
  bool IsCommandVisible(uint32_t command) const { return command < GetStatement().command_limit_; }
  // Calls `visit`, until it returns false, for each entry in `range` that a commit after the current
  // statement's snapshot has written. `row` is the snapshot's version, or null if it has none. Records no
  // read.
  void VisitChangedEntries(TreeId tree, KeyRange range,
                           absl::FunctionRef<bool(std::string_view key, const RowView* row)> visit);
  // Returns another unfinished transaction that has written an entry in `range` which `is_relevant` accepts,
  // or 0.
  // `row` is the uncommitted version, or null for a deletion. With `must_be_committing`, only writers count
  // that have called SetCommitting.
  TransactionId FindActiveWriter(
      TreeId tree, KeyRange range,
      absl::FunctionRef<bool(std::string_view key, const RowView* row)> is_relevant,
      bool must_be_committing = false);
  // Declares whether the transaction, which has written, is in the last checks before its commit or past
  // them.
  void SetCommitting(bool is_committing);
  // If a committing transaction gets the same number twice, no other has been committing meanwhile.
  std::optional<uint64_t> FindExclusiveCommitPeriod() const;
  void WaitForWriter(TransactionId writer);
  // Advances the snapshot to include `writer`, which has committed, or throws 40001. For a table that
  // `writer` has truncated or rewritten.
  void RequireVisible(TransactionId writer);
  // Moves the snapshot to the newest appended commit if that needs no rerun and changes nothing that has been
  // read. Always succeeds under READ COMMITTED, where the statement must have no open cursor.
  bool TryAdvanceSnapshot();

  // If a commit after the transaction's snapshot has written this entry, advances the snapshot past it and
  // returns true, or throws 40001. Returns false under READ COMMITTED.
  bool AdvanceToLatestVersion(TreeId tree, std::string_view key);
  // Does that for each entry in `range` that the snapshot shows, and whose version there `is_relevant`
  // accepts.
  void AdvancePastChangedEntries(TreeId tree, KeyRange range,
                                 absl::FunctionRef<bool(std::string_view key, RowView row)> is_relevant);
  // Call it before throwing an error that reports the entry's latest version. With a savepoint or at
  // kSerializable, the snapshot then agrees with the error, or this throws 40001. Returns false if the entry
  // has been deleted meanwhile: the caller repeats its check.
  [[nodiscard]] bool PrepareToReport(TreeId tree, std::string_view key);

  // Early replies. The holder of a hot row would otherwise keep its lock through the flush of the previous
  // holder's commit.

  // For a row that LockRow has locked. Returns true if the reply to the current statement would wait for a
  // flush, and then stores in `row` the version that the row has without the commits that it would wait for.
  // Returns false if there is no such version, or if it is expensive to find.
  bool FindDurableVersion(TreeId tree, std::string_view key, RowBuffer& row);
  // Declares that the statement's reply so far is the one that this version gives, so that it tells nothing
  // about those commits, except for the ones up to `required_lsn`. The output of anything later waits as
  // usual.
  void ReplyEarly(Lsn required_lsn);
  // The current statement's reply depends on more than one row, because it has called a routine.
  void ForbidEarlyReply() { GetStatement().options_.is_in_transaction_block = false; }
  // What the session's output so far must wait for: its dependency LSN, or less after ReplyEarly.
  Lsn GetOutputLsn() const {
    return early_reply_.dependency_lsn == GetSession().GetDependencyLsn() ? early_reply_.output_lsn
                                                                          : GetSession().GetDependencyLsn();
  }

  // Writes.

  // Locks a row, and stores in `row` (if not null) the version to use. Under snapshot isolation, a
  // conflicting change after the snapshot advances the snapshot or throws 40001. That needs no rerun if the
  // statement has read nothing yet (LockRow needs no earlier Get), or, with options.can_recheck, only this
  // key by Get. kKeyShare conflicts only with deletes and kUpdate, and alone is a complete foreign key check
  // (use ReadView::kCurrent under snapshot isolation, and kLatest under READ COMMITTED). Under READ COMMITTED
  // it follows a row that Move has given another key, and then stores that key in `new_key` (if not null).
  RowStatus LockRow(TreeId tree, std::string_view key, const RowLockOptions& options,
                    RowBuffer* row = nullptr, std::string* new_key = nullptr);
  // Returns false if a live entry has this key, whether the snapshot sees it or not, and stores it in
  // `duplicate` (if not null). Waits for an unfinished writer of the key. For primary and unique trees.
  bool Insert(TreeId tree, std::string_view key, RowView row, RowBuffer* duplicate = nullptr) {
    return WriteInsert(tree, key, row, duplicate, /*needs_record=*/false);
  }
  // For ON CONFLICT: like Insert, without the write. Returns true if a live entry has this key. Under
  // snapshot isolation, one that the snapshot does not see advances the snapshot or throws 40001. Lock the
  // conflicting row with ReadView::kLatest under READ COMMITTED.
  bool FindDuplicate(TreeId tree, std::string_view key, RowBuffer* duplicate = nullptr);
  // True if the current statement wrote the newest version: "cannot affect row a second time".
  // If `is_nested` is not null, it receives whether a nested statement made the first of those writes.
  bool IsWrittenByCurrentStatement(TreeId tree, std::string_view key, bool* is_nested = nullptr);
  // True if this transaction has written the entry in a later command than `command`, as a statement does
  // that was nested after GetCommand returned that.
  bool IsWrittenAfterCommand(TreeId tree, std::string_view key, uint32_t command);
  // These require that LockRow has locked the row: with kUpdate for a delete, a move or a change to a unique
  // column, otherwise with at least kNoKeyUpdate.
  void Update(TreeId tree, std::string_view key, RowView row, bool changes_unique_column = false);
  void Delete(TreeId tree, std::string_view key) { WriteDelete(tree, key, /*flags=*/0); }
  // An update that gives the row another key. Returns false where Insert does.
  bool Move(TreeId tree, std::string_view key, std::string_view new_key, RowView row);
  // Blind writes, without a row lock or a snapshot check: for secondary entries under the primary row's lock,
  // and for catalog entries under a table lock. Erasing a missing key does nothing.
  void Put(TreeId tree, std::string_view key, RowView row);
  void Erase(TreeId tree, std::string_view key);
  // Inserts entries in strictly ascending key order, much faster than one at a time. Stops at the first
  // duplicate, and returns how many it inserted. For COPY and index builds: pass 64 KiB to 1 MiB at a time.
  size_t InsertSorted(TreeId tree, std::span<const Entry> entries);

  // Table and advisory locks. They return false only under WaitPolicy::kSkip.

  // `is_explicit` is for LOCK TABLE. `table_id` is any number that names the object.
  bool LockTable(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy = WaitPolicy::kWait,
                 bool is_explicit = false);
  // Releases the lock after `task`, unless the transaction had it already. `task` reads no rows.
  void RunWithAccessShareLock(uint32_t table_id, absl::FunctionRef<void()> task);
  // False only if no transaction holds or requests kShare or a higher mode, and the commits of those that
  // held one are durable. Needs no statement, and never parks.
  bool MayHaveStrongTableLock(uint32_t table_id) const;
  // Waits for the transactions that now hold a lock that conflicts with `mode`, without blocking new ones.
  // First waits until the session's commits are durable, so that new ones see them. For CREATE INDEX
  // CONCURRENTLY.
  void WaitForTableLockHolders(uint32_t table_id, TableLockMode mode);
  // For a table whose writers the transaction's lock excludes, and whose rows are in `tree`: advances the
  // snapshot past the commits that have changed a row, or throws 40001.
  void RequireTableWritersVisible(uint32_t table_id, TreeId tree);
  bool LockAdvisory(const AdvisoryLock& lock, WaitPolicy wait_policy = WaitPolicy::kWait) {
    return locks_.LockAdvisory(lock, wait_policy);
  }
  // Releases `hold_count` holds of a session-level lock, and returns the stamp that the last hold leaves.
  // Returns nothing if the session has fewer.
  std::optional<Lsn> UnlockAdvisory(const AdvisoryLock& lock, uint32_t hold_count = 1) {
    return locks_.UnlockAdvisory(lock, hold_count);
  }
  // Keeps the stamps that TryRetakeSessionLock needs until the current statement ends. Without this, it also
  // fails if any newer stamp has been spilled.
  void RetainLockStamps();
  // For a rerun, which starts with a lock that was released with `stamp`. Returns false if the lock is busy
  // or has a newer stamp. The session has no holds on it until SetSessionLockHolds.
  bool TryRetakeSessionLock(const AdvisoryLock& lock, Lsn stamp) {
    return locks_.TryRetakeSessionLock(lock, stamp);
  }
  // For a rerun. A lock without holds is released at the statement's end.
  void SetSessionLockHolds(const AdvisoryLock& lock, uint32_t hold_count) {
    locks_.SetSessionLockHolds(lock, hold_count);
  }
  // Engine::ListLocks, without the locks that this transaction keeps only from an undone attempt.
  std::deque<LockDescription> ListLocks();

 private:
  friend class Cursor;
  friend class LockOwner;
  friend class NestedStatement;
  friend class RowIncrement;
  friend class RowLocker;

  enum class MoveResult : uint8_t { kRefused, kMoved, kMovedWithSameReads };

  // Applies until the session's dependency LSN rises, the next statement begins or the transaction ends.
  struct EarlyReply {
    Lsn dependency_lsn = 0;
    Lsn output_lsn = 0;
  };

  // transaction.cc
  Statement& GetStatement() const;
  void UseId();
  void StartCommand();
  void LeaveStatement();
  bool HasSuspendedReader() const;
  MoveResult TryMoveSnapshot(Lsn min_lsn, bool checks_statement = false);
  void AdvanceSnapshot(Lsn min_lsn, bool can_recheck = false);
  void HonorStamp(Lsn stamp, bool is_required);

  // transaction_reruns.cc
  NestedStatement& GetNestedStatement(RerunFrame frame) const;
  bool HasAttemptsLeft(RerunFrame frame) const;
  [[noreturn]] void ThrowRerun(RerunReason reason, RerunFrame frame);
  // Returns if no enclosing statement can be rerun at `min_lsn`.
  void TryRerunEnclosing(Lsn min_lsn);
  bool IsLongWrite() const;
  void RequestLockPass(TreeId tree);
  bool CanRunLockPass() const;
  uint32_t GetFirstLockSequence() const;  // Of the innermost statement.

  // transaction_commit.cc
  void UndoWrites(uint32_t first_command, bool were_reported);
  void Finish(Lsn commit_lsn);

  // transaction_validation.cc
  bool NeedsValidation() const;
  Lsn CommitInSequence();

  // transaction_rows.cc
  Visibility GetVisibility(ReadView view, RegisteredSnapshot& latest_snapshot);
  bool FindVersion(TreeId tree, std::string_view key, const Visibility& visibility, ColumnMask columns,
                   RowBuffer& row, VersionTrail& trail, bool reserves_buffer = false);
  void RecordKeyRead(TreeId tree, std::string_view key, ColumnMask columns,
                     ReadScope scope = ReadScope::kColumns);
  bool PrepareLatestRead(ReadProtection protection);
  void RecordLatestRead(TreeId tree, std::string_view key, ColumnMask columns, ReadProtection protection,
                        ReadScope scope = ReadScope::kColumns);
  // A savepoint lets the transaction outlive an error. At kSerializable, no serial order has an error that
  // contradicts an earlier read.
  bool MustErrorsMatchSnapshot() const { return has_savepoint_ || level_ == IsolationLevel::kSerializable; }
  WriteOrigin GetWriteOrigin();
  const std::string& CoverRange(TreeId tree);
  WriteResult Write(const WriteRequest& request);
  WriteResult WriteNewEntry(WriteRequest request, bool needs_record = false);
  bool WriteInsert(TreeId tree, std::string_view key, RowView row, RowBuffer* duplicate, bool needs_record);
  void WriteDelete(TreeId tree, std::string_view key, uint8_t flags);

  // cursor.cc
  std::optional<std::string> PassDeletedEntry(TreeId tree, std::string_view key, TransactionId writer,
                                              Lsn commit_lsn, const Visibility& visibility,
                                              ScanDirection direction, DeadRun& run);
  void RemoveOwnDeadRanges();

  // write_pacing.cc
  void StartPacing();
  // Call it for each write of about `byte_count` bytes of log, holding no latch. Parks if this is a bulk
  // writer.
  void PaceWrite(size_t byte_count);
  void RecordCommitForPacing();

  EngineCore& core_;
  Statement* statement_ = nullptr;  // The current one.
  Statement* open_statements_ = nullptr;
  NestedStatement* nested_ = nullptr;  // The innermost one inside statement_.
  RegisteredSnapshot snapshot_;        // Under snapshot isolation.
  ReadSet read_set_;
  std::unique_ptr<PendingIncrements> increments_;  // Null until it tries one.
  EarlyReply early_reply_;
  uint32_t charged_bytes_ = 0;

  uint32_t status_page_ = 0;
  TransactionId id_ = 0;
  uint64_t last_undo_record_ = 0;
  uint32_t command_ = 0;     // Of new writes.
  uint32_t id_command_ = 0;  // The first that needed id_, and has not been undone by a rerun. Zero: none.
  uint32_t failed_undo_command_ = UINT32_MAX;  // The target of a rollback that did not complete.

  // The session's estimated log since it last waited for a commit, less what the BulkPacer has been told.
  uint32_t written_bytes_ = 0;

  LockOwner locks_;

  uint32_t first_write_command_ = UINT32_MAX;  // Of the writes that are not undone, without spilled locks.
  IsolationLevel level_;
  bool has_taken_snapshot_ : 1 = false;
  bool has_savepoint_ : 1 = false;
  bool has_unrecorded_read_ : 1 =
      false;  // Only locks protect it, so a rollback to a savepoint bars an advance.
  bool has_write_lock_ : 1 = false;
  bool has_undone_reported_write_ : 1 = false;  // Only at kSerializable.
  bool has_own_dead_ranges_ : 1 = false;
  bool has_validated_reads_ : 1 = false;
  bool is_committing_ : 1 = false;
  bool is_finished_ : 1 = false;
};

}  // namespace tusker::transaction
