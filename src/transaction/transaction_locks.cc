// A transaction's use of the lock table: waits, table locks, advisory locks, and releases.
#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "transaction/engine_core.h"
#include "transaction/nested_statement.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

// A statement that has done more than this keeps its stack, because repeating the work would cost more.
constexpr uint32_t kMaxStacklessReadCount = 4096;
constexpr uint32_t kMaxStacklessWriteCount = 64;
constexpr int64_t kInterruptionIntervalNs = 100 * kMillisecond;

LockName GetName(const AdvisoryLock& lock) {
  return {lock.key, lock.is_key_pair ? LockKind::kAdvisoryPair : LockKind::kAdvisory};
}
uint8_t GetMode(const AdvisoryLock& lock) {
  return static_cast<uint8_t>(lock.is_shared ? RowLockMode::kShare : RowLockMode::kUpdate);
}

// Returns the link that points to the lock's request, or to null.
LockRequest*& FindLink(LockRequest*& requests, const AdvisoryLock& lock) {
  LockRequest** link = &requests;
  while (*link != nullptr && ((*link)->head->name != GetName(lock) || (*link)->mode != GetMode(lock))) {
    link = &(*link)->owner_next;
  }
  return *link;
}

}  // namespace

LockGrant Transaction::TryAcquire(const LockArguments& arguments) {
  const LockGrant grant = core_.locks.Acquire(arguments);
  if (grant.is_new) AdoptRequest(grant.request);
  return grant;
}

// For a row or advisory lock that TryAcquire has found busy.
LockGrant Transaction::Acquire(LockArguments arguments) {
  const LockGrant grant = core_.locks.Acquire(arguments, &NewWait());
  if (grant.request != nullptr) {
    wait_.reset();
    AdoptRequest(grant.request);
    return grant;
  }
  AwaitLock();
  // The request is now the owner's newest, and a second call reads its stamp.
  arguments.owned_requests = arguments.is_session_level ? session_.session_locks_ : requests_;
  return TryAcquire(arguments);
}

// The request stays unclaimed until the operation that made it succeeds.
void Transaction::AdoptRequest(LockRequest* request) {
  if (request->is_session_level) {
    request->owner_next = std::exchange(session_.session_locks_, request);
    has_unclaimed_session_locks_ = true;
    return;
  }
  request->sequence = next_lock_sequence_;
  next_lock_sequence_ += next_lock_sequence_ != UINT32_MAX;
  request->owner_next = std::exchange(requests_, request);
  row_lock_count_ += request->head->name.kind == LockKind::kRow;
}

bool Transaction::IsUnclaimed(const LockRequest& request) const {
  if (request.is_session_level) return request.use_count == 0;
  return request.sequence >= statement_->start_.first_lock_sequence &&
         request.use_count != statement_->attempt_number_;
}

void Transaction::ReleaseRequest(LockRequest*& link, Lsn stamp) {
  LockRequest* request = std::exchange(link, link->owner_next);
  row_lock_count_ -= request->head->name.kind == LockKind::kRow;
  spillable_count_ -= request->spill_key != nullptr;
  core_.locks.Release(request, stamp);
}

// An unclaimed lock has protected nothing, so it leaves no stamp.
void Transaction::ReleaseUnclaimedRequest(const LockRequest* request) {
  if (!IsUnclaimed(*request)) return;
  LockRequest** link = &requests_;
  while (*link != request) link = &(*link)->owner_next;
  ReleaseRequest(*link, /*stamp=*/0);
}

void Transaction::ReleaseUnclaimedRequestsFrom(uint32_t first_sequence) {
  for (LockRequest** link = &requests_; *link != nullptr && (*link)->sequence >= first_sequence;) {
    IsUnclaimed(**link) ? ReleaseRequest(*link, /*stamp=*/0) : void(link = &(*link)->owner_next);
  }
}

// Releases what only earlier attempts of the current statement needed.
void Transaction::ReleaseUnclaimedRequests() {
  ReleaseUnclaimedRequestsFrom(statement_->start_.first_lock_sequence);
  if (!std::exchange(has_unclaimed_session_locks_, false)) return;
  for (LockRequest** link = &session_.session_locks_; *link != nullptr;) {
    IsUnclaimed(**link) ? ReleaseRequest(*link, /*stamp=*/0) : void(link = &(*link)->owner_next);
  }
}

// A rollback to a savepoint adds no stamps. Those of earlier holders stay, and the transaction must not be
// made to advance by its own.
void Transaction::ReleaseLocks(uint32_t first_sequence, bool should_stamp) {
  const Lsn stamp = should_stamp && requests_ != nullptr ? core_.GetNewestCommitLsn() : 0;
  while (requests_ != nullptr && requests_->sequence >= first_sequence) {
    ReleaseRequest(requests_, requests_->is_written || requests_->is_internal ? 0 : stamp);
  }
  core_.table_locks.Release(table_locks_, first_sequence,
                            should_stamp ? &core_.status_log.GetNewestCommitLsn() : nullptr);
}

LockWait& Transaction::NewWait() {
  TUSKER_CHECK(wait_ == nullptr);
  const int64_t timeout_ns = GetStatement().options_.lock_timeout_ns;
  wait_ = std::make_unique<LockWait>();
  if (timeout_ns > 0) wait_->deadline_ns = io::GetMonotonicNs() + timeout_ns;
  return *wait_;
}

// wait_ is queued. Returns once it is granted.
void Transaction::AwaitLock() {
  const Statement& statement = GetStatement();
  // The smallest sizes need nearly all of their memory for the state of 20,000 stackless waiters.
  const int64_t affordable_count =
      std::max<int64_t>(4, (core_.accountant.GetCapBytes() - 48 * kMiB) / (2 * kMiB));
  const int64_t max_parked_count = std::min<int64_t>(core_.options.max_parked_lock_waiters, affordable_count);
  const bool prefers_rerun =
      core_.parked_waiter_count.load(std::memory_order_relaxed) >= max_parked_count &&
      statement.attempt_.read_count + (nested_ != nullptr ? nested_->enclosing_read_count_ : 0) <=
          kMaxStacklessReadCount &&
      statement.attempt_.write_count + (nested_ != nullptr ? nested_->enclosing_write_count_ : 0) <=
          kMaxStacklessWriteCount;
  if ((prefers_rerun || memory::AccountScope::ShouldReleaseForLockWait()) &&
      statement.options_.allows_stackless_wait && CanRerunOutermost()) {
    CountRarePath("transaction.stackless_lock_wait");
    Preempt();
  }
  CountRarePath("transaction.parked_lock_wait");
  ParkUntilWaitEnds();
  CompleteWait();
}

void Transaction::ParkUntilWaitEnds() {
  io::Event wait_ended;
  const memory::LockWaitScope lock_wait;
  core_.parked_waiter_count.fetch_add(1, std::memory_order_relaxed);
  NotifyWhenLockWaitEnds([&wait_ended] { wait_ended.Set(); });
  wait_ended.Wait();
  core_.parked_waiter_count.fetch_sub(1, std::memory_order_relaxed);
}

// After the callback of wait_. Takes over the lock, or throws.
void Transaction::CompleteWait() {
  while (!core_.locks.TryFinishWait(*wait_)) ParkUntilWaitEnds();
  ThrowIfFailed(*SettleWait());
}

void Transaction::NotifyWhenLockWaitEnds(absl::AnyInvocable<void()> task) {
  TUSKER_CHECK(wait_ != nullptr);
  core_.locks.SetCallback(*wait_, std::move(task));
}

void Transaction::FinishLockWait() {
  TUSKER_CHECK(wait_ != nullptr);
  CompleteWait();
  // The holder has probably committed a change, so the rerun would at once need another.
  const Statement& statement = GetStatement();
  if (statement.snapshot_ == &snapshot_ && !read_set_.HasEarlierReads())
    TryMoveSnapshot(core_.GetNewestCommitLsn());
}

// Ends wait_ if it is still queued, and takes over the lock if it was granted.
std::unique_ptr<LockWait> Transaction::SettleWait() {
  core_.locks.CancelWait(*wait_);
  std::unique_ptr<LockWait> wait = std::move(wait_);
  if (wait->name.kind != LockKind::kTable) {
    if (wait->request != nullptr) AdoptRequest(wait->request);
  } else if (wait->request != nullptr) {
    core_.table_locks.Add(table_locks_, {wait->request, static_cast<uint32_t>(wait->name.key),
                                         next_lock_sequence_++, wait->mode, wait->is_explicit});
  } else {
    core_.table_locks.EndRequest(wait->name.key, static_cast<TableLockMode>(wait->mode));
  }
  return wait;
}

void Transaction::ThrowIfFailed(const LockWait& wait) {
  if (wait.result == WaitResult::kGranted) return;
  if (wait.result == WaitResult::kTimeout) {
    ThrowError(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
  }
  if (wait.result == WaitResult::kInterrupted) session_.ThrowInterruption();
  core_.Count(&EngineStatistics::deadlock_count);
  constexpr const char* kKindNames[] = {"a table lock", "a row lock", "the end of a transaction",
                                        "an advisory lock", "an advisory lock"};
  throw Error(sqlstate::kDeadlockDetected, "deadlock detected")
      .WithDetail(fmt::format("Process {} waits for {}; blocked by process {}.", session_.GetSessionId(),
                              kKindNames[static_cast<size_t>(wait.name.kind)], wait.blocking_session_id));
}

void Transaction::WaitForHolders(LockName name) {
  if (core_.locks.StartBarrier({session_, name, static_cast<uint8_t>(RowLockMode::kShare)}, NewWait())) {
    AwaitLock();
  } else {
    wait_.reset();
  }
}

bool Transaction::LockTable(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy, bool is_explicit) {
  const Statement& statement = GetStatement();
  has_write_lock_ |= mode != TableLockMode::kAccessShare;
  const uint32_t held_sequence = TableLocks::FindSequence(table_locks_, table_id, mode);
  if (held_sequence != 0 && held_sequence < statement.start_.first_lock_sequence) return true;
  TableLockSet::Hold hold{nullptr, table_id, next_lock_sequence_, static_cast<uint8_t>(mode), is_explicit};
  if (held_sequence == 0 && core_.table_locks.TryAcquireFast(table_locks_, hold)) {
    ++next_lock_sequence_;
  } else if (held_sequence == 0) {
    core_.lock_memory.WaitForRoom();
    LockWait* wait = wait_policy == WaitPolicy::kWait ? &NewWait() : nullptr;
    if (wait != nullptr) wait->is_explicit = is_explicit;
    core_.table_locks.BeginRequest(table_id, mode);
    hold.request = core_.locks.Acquire({session_, {table_id, LockKind::kTable}, hold.mode}, wait).request;
    if (hold.request != nullptr) {
      wait_.reset();
      core_.table_locks.Add(table_locks_, hold);
      ++next_lock_sequence_;
    } else if (wait != nullptr) {
      AwaitLock();
    } else {
      core_.table_locks.EndRequest(table_id, mode);
      return false;
    }
  }
  const TableStamps stamps =
      core_.table_locks.GetStamps(table_id, mode, is_explicit, statement.snapshot_->lsn);
  HonorStamp(stamps.required_lsn, /*is_required=*/true);
  HonorStamp(stamps.preferred_lsn, /*is_required=*/false);
  // The next statements of a migration should see every row, which is worth a check of its earlier reads.
  if (mode >= TableLockMode::kShare && stamps.preferred_lsn > statement.snapshot_->lsn &&
      !statement.attempt_.has_read)
    TryMoveSnapshot(stamps.preferred_lsn);
  return true;
}

void Transaction::RequireTableWritersVisible(uint32_t table_id) {
  const TableStamps stamps = core_.table_locks.GetStamps(table_id, TableLockMode::kAccessExclusive,
                                                         /*is_explicit=*/true, GetSnapshotLsn());
  HonorStamp(stamps.required_lsn, /*is_required=*/true);
}

void Transaction::WaitForTableLockHolders(uint32_t table_id, TableLockMode mode) {
  ForbidRerun();  // A rerun would wait for the holders of its own time, and so on.
  while (!core_.volume.WaitForCommitPoint(session_.GetDependencyLsn(),
                                          io::GetMonotonicNs() + kInterruptionIntervalNs)) {
    CheckInterruption();
    const volume::QuorumState state = core_.volume.GetQuorumState();
    if (state == volume::QuorumState::kLost || state == volume::QuorumState::kFenced) {
      ThrowError(sqlstate::kSystemError, "too few storage nodes confirmed a step of the schema change");
    }
  }
  core_.table_locks.BeginRequest(table_id, mode);
  if (core_.locks.StartBarrier({session_, {table_id, LockKind::kTable}, static_cast<uint8_t>(mode)},
                               NewWait())) {
    AwaitLock();
  } else {
    wait_.reset();
    core_.table_locks.EndRequest(table_id, mode);
  }
  HonorStamp(core_.GetNewestCommitLsn(), /*is_required=*/false);
}

bool Transaction::LockAdvisory(const AdvisoryLock& lock, WaitPolicy wait_policy) {
  Statement& statement = GetStatement();
  core_.lock_memory.WaitForRoom();
  const LockArguments arguments{session_, GetName(lock), GetMode(lock), lock.is_session_level,
                                lock.is_session_level ? session_.session_locks_ : requests_};
  const bool had_unclaimed_session_locks = has_unclaimed_session_locks_;
  LockGrant grant = TryAcquire(arguments);
  if (grant.request == nullptr && wait_policy == WaitPolicy::kSkip) return false;
  if (grant.request == nullptr) grant = Acquire(arguments);
  if (IsUnclaimed(*grant.request)) HonorStamp(grant.stamp, /*is_required=*/true);
  if (!lock.is_session_level) {
    grant.request->use_count = statement.attempt_number_;
    return true;
  }
  ++grant.request->use_count;
  has_unclaimed_session_locks_ = had_unclaimed_session_locks;
  if (statement.attempt_.session_locks.size() == Statement::kMaxRerunnableSessionLockCount) ForbidRerun();
  if (statement.options_.is_rerunnable) statement.attempt_.session_locks.push_back(lock);
  return true;
}

// For a rerun, which will acquire the lock again.
void Transaction::UncountSessionLock(const AdvisoryLock& lock) {
  LockRequest* request = FindLink(session_.session_locks_, lock);
  if (request != nullptr && request->use_count > 0) --request->use_count;
  has_unclaimed_session_locks_ = true;
}

bool Transaction::UnlockAdvisory(const AdvisoryLock& lock) {
  LockRequest*& link = FindLink(session_.session_locks_, lock);
  if (link == nullptr || link->use_count == 0) return false;
  ForbidRerun();
  if (--link->use_count == 0) ReleaseRequest(link, core_.GetNewestCommitLsn());
  return true;
}

// Takes the claimed requests that have a spill key out of memory.
void Transaction::SpillRowLocks() {
  for (LockRequest** link = &requests_; *link != nullptr && spillable_count_ != 0;) {
    const LockRequest& request = **link;
    if (request.spill_key == nullptr) {
      link = &(*link)->owner_next;
      continue;
    }
    if (!request.is_implicit) {
      if (lock_tree_ == 0) lock_tree_ = core_.garbage.CreateTree(GetWriteOrigin(), /*is_temporary=*/true);
      core_.spilled_locks.Add(id_, lock_tree_, *request.spill_key, static_cast<RowLockMode>(request.mode),
                              request.sequence);
    }
    ReleaseRequest(*link, /*stamp=*/0);
  }
}

}  // namespace tusker::transaction
