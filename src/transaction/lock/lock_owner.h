#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string_view>

#include "transaction/lock/table_lock_set.h"

namespace tusker::transaction {

class Transaction;
struct EngineCore;
struct LockGrant;
struct LockName;
struct LockWait;
struct UndoRecord;

// The locks that one transaction holds, and its wait for another. A new request is unclaimed until the
// operation that made it succeeds. A rerun keeps its requests, and those that it does not claim again go at
// the statement's end. Methods that wait throw like Transaction's.
class LockOwner {
 public:
  LockOwner(Transaction& transaction, SessionState& session);
  ~LockOwner();

  SessionState& GetSession() const { return table_locks_.session; }
  // Requests are numbered in their order, so that those of a statement or savepoint can be released.
  uint32_t GetNextSequence() const { return next_lock_sequence_; }

  // Row and advisory locks. TryAcquire returns no request if the lock is busy, and Acquire waits for it.
  LockGrant TryAcquire(LockName name, RowLockMode mode, bool is_session_level = false);
  LockGrant Acquire(LockName name, RowLockMode mode, bool is_session_level = false);
  // LockGrant::stamp, or a newer one that has been spilled, if that is above the statement's snapshot.
  Lsn FindStamp(const LockGrant& grant, RowLockMode mode);
  bool IsUnclaimed(const LockRequest& request) const;
  // `request` was granted for a row lock in `mode`. If it is stronger and unclaimed, returns one in `mode`.
  LockRequest& SelectRequestToClaim(LockRequest& request, RowLockMode mode);
  void ClaimRowLock(LockRequest& request, TreeId tree, std::string_view key);
  // For a lock that is never spilled, and leaves no stamp.
  void ClaimInternalLock(LockRequest& request);
  // Does nothing if it is claimed.
  void ReleaseUnclaimedRequest(LockRequest* request);
  // Moves claimed row locks from memory to pages, if there are many.
  void SpillRowLocksIfNeeded();
  // These see only the newest requests, among which the lock of a row that is being written nearly always is.
  // Missing it costs only a needless stamp or spill.
  bool HoldsRecentUpdateLock(TreeId tree, std::string_view key);
  void MarkRowWritten(TreeId tree, std::string_view key, RowLockMode implied_mode);

  // Returns the request of a session-level lock, or null.
  static LockRequest* FindSessionLock(EngineCore& core, SessionState& session, const AdvisoryLock& lock);
  // As in Transaction.
  bool LockAdvisory(const AdvisoryLock& lock, WaitPolicy wait_policy);
  std::optional<Lsn> UnlockAdvisory(const AdvisoryLock& lock, uint32_t hold_count);
  bool TryRetakeSessionLock(const AdvisoryLock& lock, Lsn stamp);
  void SetSessionLockHolds(const AdvisoryLock& lock, uint32_t hold_count);

  // Table locks. Only one that FindTableLock does not find may be acquired, and only a held one claimed.
  const TableLockSet::Hold* FindTableLock(uint32_t table_id, TableLockMode mode);
  void ClaimTableLock(uint32_t table_id, TableLockMode mode, bool is_explicit);
  bool AcquireTableLock(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy, bool is_explicit);
  void ReleaseTableLock(uint32_t table_id, TableLockMode mode);  // A held one. Leaves no stamp.

  // Those who wait for the transaction's end wait for this lock.
  void LockTransactionId(TransactionId id);
  // Both wait for the present holders that conflict with kShare or `mode`, and block no new ones. The
  // first may return early.
  void WaitForHolders(LockName name);
  void WaitForTableHolders(uint32_t table_id, TableLockMode mode);

  // A wait outlives the call that started it only if that threw RerunStatement.
  bool IsWaiting() const { return wait_ != nullptr; }
  void NotifyWhenLockWaitEnds(absl::AnyInvocable<void()> task);
  // After that task has run. Takes over the lock, or throws. To end a deadlock it may instead release the
  // unclaimed locks.
  void CompleteWait();

  // These follow the transaction's steps. Only RollBackTo and the two for implicit locks may park.
  void UnclaimRequestsFrom(uint32_t first_sequence);
  void UnclaimTableLocksFrom(uint32_t first_sequence);
  void UnclaimSpilledLocksFrom(uint32_t first_sequence);
  // After UnclaimSpilledLocksFrom. Returns true if row versions alone carry some of those locks. A rerun then
  // keeps them by passing each undo record to SpillImplicitLock before it undoes the write.
  bool PrepareToSpillImplicitLocks(uint32_t first_sequence);
  void SpillImplicitLock(const UndoRecord& record);
  void ReleaseUnclaimedRequestsFrom(uint32_t first_sequence);
  void EndStatement();
  void MarkUndoneWrites();
  void RollBackTo(uint32_t first_sequence);
  void ReleaseAll(Lsn commit_lsn);  // Zero unless the transaction has committed writes.

 private:
  struct SpillState;

  bool HasLockTree() const;
  bool HasUndoneSequences() const;
  EngineCore& GetCore() const;
  void AdoptRequest(LockRequest* request);
  Lsn GetReleaseStamp() const;
  void ReleaseRequest(LockRequest* request, Lsn stamp);
  void ReleaseRequestsFrom(uint32_t first_sequence, Lsn stamp);
  void AdvanceSequence();
  void AppendRequest(LockRequest* request);
  void ClaimRequest(LockRequest& request);
  void CreateLockTree();
  void SpillRowLock(std::string_view spill_key, const LockRequest& request);
  void ReleaseUnclaimedSpilledLocksFrom(uint32_t first_sequence);
  void VisitRecentRowLocks(TreeId tree, std::string_view key, absl::FunctionRef<void(LockRequest&)> visit);

  // lock_owner_waits.cc
  LockWait& NewWait();
  // Such a wait may end without the lock, and the caller then requests it again.
  LockWait& NewRepeatableWait();
  void AwaitLock();
  void ParkUntilWaitEnds(bool may_swap_out = false);
  std::unique_ptr<LockWait> SettleWait();
  void ThrowIfFailed(const LockWait& wait);

  Transaction& transaction_;
  TableLockSet table_locks_;
  LockRequest* id_lock_ = nullptr;
  LockRequest* requests_ = nullptr;  // Row and advisory locks, newest first.
  std::unique_ptr<LockWait> wait_;
  std::unique_ptr<SpillState> spill_;  // Null until a request has had a spill key.
  uint32_t next_lock_sequence_ = 1;
  uint32_t row_lock_count_ : 31 = 0;  // In requests_.
  bool has_unclaimed_session_locks_ : 1 = false;
};

}  // namespace tusker::transaction
