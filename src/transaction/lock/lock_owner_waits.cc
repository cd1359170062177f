// Waits for a lock, with or without a stack.
#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "memory/account.h"
#include "transaction/engine_core.h"
#include "transaction/lock/lock_owner.h"
#include "transaction/nested_statement.h"

namespace tusker::transaction {
namespace {

// A statement that has done more than this keeps its stack, because repeating the work would cost more.
constexpr uint32_t kMaxStacklessReadCount = 4096;
constexpr uint32_t kMaxStacklessWriteCount = 64;

}  // namespace

LockWait& LockOwner::NewWait() {
  TUSKER_CHECK(wait_ == nullptr);
  const int64_t timeout_ns = transaction_.GetStatement().options_.lock_timeout_ns;
  wait_ = std::make_unique<LockWait>();
  if (timeout_ns > 0) wait_->deadline_ns = io::GetMonotonicNs() + timeout_ns;
  return *wait_;
}

// wait_ is queued. Returns once it has ended without an error.
void LockOwner::AwaitLock() {
  const Statement& statement = transaction_.GetStatement();
  // The smallest sizes need nearly all of their memory for the state of 20,000 stackless waiters.
  const int64_t affordable_count =
      std::max<int64_t>(4, (GetCore().accountant.GetCapBytes() - 48 * kMiB) / (2 * kMiB));
  const int64_t max_parked_count =
      std::min<int64_t>(GetCore().options.max_parked_lock_waiters, affordable_count);
  const bool prefers_rerun =
      GetCore().parked_waiter_count.load(std::memory_order_relaxed) >= max_parked_count &&
      statement.attempt_.read_count +
              (transaction_.nested_ != nullptr ? transaction_.nested_->enclosing_read_count_ : 0) <=
          kMaxStacklessReadCount &&
      statement.attempt_.write_count +
              (transaction_.nested_ != nullptr ? transaction_.nested_->enclosing_write_count_ : 0) <=
          kMaxStacklessWriteCount;
  if (transaction_.FindRerunFrame(RerunReason::kLockWait) &&
      (prefers_rerun || memory::AccountScope::ShouldReleaseForLockWait(
                            [this] { return transaction_.GetSession().IsWaitingForLock(); }))) {
    CountRarePath("transaction.stackless_lock_wait");
    transaction_.ThrowRerun(RerunReason::kLockWait, /*frame=*/0);
  }
  CountRarePath("transaction.parked_lock_wait");
  ParkUntilWaitEnds(/*may_swap_out=*/true);
  std::exception_ptr exception;
  try {
    CompleteWait();
  } catch (...) {
    exception = std::current_exception();  // A fiber must not park inside a catch block.
  }
  memory::AccountScope::SwapIn(exception);
}

void LockOwner::ParkUntilWaitEnds(bool may_swap_out) {
  io::Event wait_ended;
  const memory::LockWaitScope lock_wait;
  GetCore().parked_waiter_count.fetch_add(1, std::memory_order_relaxed);
  NotifyWhenLockWaitEnds([&wait_ended] { wait_ended.Set(); });
  const io::WaitEventScope wait_event(io::WaitEvent::kLock);
  if (may_swap_out) memory::AccountScope::SwapOutOnRequest(wait_ended);
  wait_ended.Wait();
  GetCore().parked_waiter_count.fetch_sub(1, std::memory_order_relaxed);
}

void LockOwner::NotifyWhenLockWaitEnds(absl::AnyInvocable<void()> task) {
  TUSKER_CHECK(wait_ != nullptr);
  GetCore().locks.SetCallback(*wait_, std::move(task));
}

// Ends wait_ if it is still queued, and takes over the lock if it was granted.
std::unique_ptr<LockWait> LockOwner::SettleWait() {
  GetCore().locks.CancelWait(*wait_);
  std::unique_ptr<LockWait> wait = std::move(wait_);
  if (wait->name.kind != LockKind::kTable) {
    if (wait->request != nullptr) AdoptRequest(wait->request);
  } else if (wait->request != nullptr) {
    GetCore().table_locks.Add(table_locks_,
                              {wait->request, static_cast<uint32_t>(wait->name.key), next_lock_sequence_++,
                               wait->mode, wait->is_explicit, /*is_claimed=*/false});
  } else {
    GetCore().table_locks.EndRequest(wait->name.key, static_cast<TableLockMode>(wait->mode));
  }
  return wait;
}

void LockOwner::ThrowIfFailed(const LockWait& wait) {
  if (wait.result == WaitResult::kGranted) return;
  if (wait.result == WaitResult::kTimeout) {
    ThrowError(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
  }
  if (wait.result == WaitResult::kInterrupted) GetSession().ThrowInterruption();
  GetCore().Count(&EngineStatistics::deadlock_count);
  constexpr const char* kKindNames[] = {"a table lock", "a row lock", "the end of a transaction",
                                        "an advisory lock", "an advisory lock"};
  throw Error(sqlstate::kDeadlockDetected, "deadlock detected")
      .WithDetail(fmt::format("Process {} waits for {}; blocked by process {}.", GetSession().GetSessionId(),
                              kKindNames[static_cast<size_t>(wait.name.kind)], wait.blocking_session_id));
}

void LockOwner::WaitForHolders(LockName name) {
  if (GetCore().locks.StartBarrier({GetSession(), name, static_cast<uint8_t>(RowLockMode::kShare)},
                                   NewRepeatableWait())) {
    AwaitLock();
  } else {
    wait_.reset();
  }
}

void LockOwner::WaitForTableHolders(uint32_t table_id, TableLockMode mode) {
  GetCore().table_locks.BeginRequest(table_id, mode);
  if (GetCore().locks.StartBarrier({GetSession(), {table_id, LockKind::kTable}, static_cast<uint8_t>(mode)},
                                   NewWait())) {
    AwaitLock();
  } else {
    wait_.reset();
    GetCore().table_locks.EndRequest(table_id, mode);
  }
}

}  // namespace tusker::transaction
