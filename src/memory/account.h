// Attributes reservations to the statement that makes them, so that the accountant can order statements and
// keep them from waiting for each other. README.md has the rules.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>

#include "common/sqlstate.h"
#include "memory/accountant.h"

namespace tusker::memory {

class ErrorHandlerScope;
class RerunScope;
class SwapImage;
class SwappableBuffer;
struct Claim;

// What a statement keeps between its scopes.
class Account {
 public:
  Account();
  // Not during a wait of AccountScope.
  ~Account();

  bool IsEmpty() const { return claim_ == nullptr; }
  void Clear();
  // Call it before the buffers of a paused statement are freed. If they are swapped out, they stay zero, and
  // AccountScope::HasLostMemory becomes true.
  void DiscardPausedImage();

 private:
  friend class AccountScope;
  friend class LockWaitScope;

  std::unique_ptr<Claim> claim_;  // Only while a statement is large.
};

// A wait without a fiber. Both run on any thread and must not park.
struct WaitCallbacks {
  std::function<bool()> is_interrupted;  // Polled under the arbiter's mutex.
  std::function<void()> wake;            // Called exactly once, possibly before the wait has been returned.
};

// Holds statements that have been undone to wait, without a stack, for something other than memory.
class RerunQueue {
 public:
  virtual void Enqueue(WaitCallbacks callbacks) = 0;

 protected:
  ~RerunQueue() = default;
};

// While it exists, what the calling fiber reserves with Grow or TryGrowOrReclaim counts toward `account`.
class AccountScope {
 public:
  // A statement may hold this much without a budget from the arbiter.
  static constexpr int64_t kMaxSmallBytes = 64 << 10;

  // `start_ns` is when the transaction began. It gives the order among waiters, and the maximum that applies.
  AccountScope(Accountant& accountant, Account& account, int64_t start_ns);
  AccountScope(const AccountScope&) = delete;
  AccountScope& operator=(const AccountScope&) = delete;
  ~AccountScope();

  // These do nothing on a fiber without a scope.
  // Returns the budget. What stays reserved, such as a cursor or a plan, becomes state of the database.
  static void EndStatement();
  static void EndTransaction();
  // Call it before a statement's first output leaves, after which it cannot be undone. If this returns false,
  // the statement has to compute the rest of its result first.
  [[nodiscard]] static bool TryPinStatement();
  // True if a statement that can be undone should not keep its memory and its stack during a lock wait. The
  // lock's holder may need that memory only later, so a large statement parks here while `is_waiting`.
  static bool ShouldReleaseForLockWait(absl::FunctionRef<bool()> is_waiting);
  // The fiber holds the reply to an earlier request, which leaves only when the scope ends. The lock's holder
  // may be waiting for that reply, so ShouldReleaseForLockWait is true from now on.
  static void MarkPendingReply();

  // The fiber resumes a session after a crash. Its waits for memory then have a timeout, also for the host.
  static void MarkSessionResumption();

  // See SwappableBuffer::Mark.
  static void AddSwappableBuffer(SwappableBuffer& buffer);
  // Call it during a lock wait that keeps the stack. Parks until `wait_ended` is set, or the statement has
  // nothing left to swap out. Call SwapIn after the wait, which parks and throws like Reservation::Grow.
  static void SwapOutOnRequest(io::Event& wait_ended);
  // If the wait has failed with `exception`, this throws that.
  static void SwapIn(const std::exception_ptr& exception);
  // For a statement that is about to wait for its client, without a stack. Afterwards nothing may use or free
  // its buffers before one of the next two calls. The first parks and throws like Reservation::Grow.
  static void SwapOutPausedStatement();
  static void SwapInPausedStatement();
  static void DiscardPausedImage();
  // True if the statement has failed without getting its swapped memory back. No exception handler may
  // continue it, and no cursor that it may have advanced may be read.
  static bool HasLostMemory();

  // While `is_urgent`, the fiber begins or ends a transaction. What it reserves up to kMaxSmallBytes then
  // draws on the fixed reserve instead of waiting.
  static void SetUrgent(bool is_urgent);

  // Call it before each write. With a `queue`, undoes the statement so that it waits there, if it can be
  // undone and has not written since it began.
  static void BeginWrite(RerunQueue* queue);

  // Admits a statement that is still in the gateway: promises `desired_bytes` to it, or less at a small size,
  // but at least `required_bytes`. Returns false if `callbacks` now wait; call it again afterwards. Throws
  // like Reservation::Grow.
  [[nodiscard]] bool RequestBudget(int64_t required_bytes, int64_t desired_bytes, WaitCallbacks callbacks);

  // Call it before a statement goes on that cannot be undone, because rows have left. If it grows, it will
  // wait with a stack. So while many do, it first needs a budget. Returns and throws like RequestBudget.
  [[nodiscard]] static bool AdmitResumption(absl::FunctionRef<WaitCallbacks()> make_callbacks);

  // The statement has been undone, and waits outside any scope. Unless that wait is for memory, this returns
  // the unused budget.
  void RecordLockWait();

  // A paused statement begins or ends to free its memory, so statements that do not fit yet go on waiting.
  // Meanwhile it gets any budget that fits, since the statements ahead of it may be waiting for this spill.
  void SetSpilling(bool is_spilling);
  // The statement waits for its client, and has released what it can.
  void ReturnUnusedBudget();
  // What it has reserved, or its largest allocation in this scope if that is more.
  int64_t EstimateHeldBytes() const { return std::max(held_bytes_, largest_allocation_bytes_); }
  void RecordAllocation(int64_t bytes) {
    largest_allocation_bytes_ = std::max(largest_allocation_bytes_, bytes);
  }

  // Reserves for an allocation whose owner does not, until the next such call or the end of the statement. By
  // then its memory has been measured as Consumer::kRuntime. Parks and throws like Reservation::Grow.
  void CoverAllocation(int64_t bytes);
  // For an allocation that can neither wait nor fail. If it does not fit, the statement waits, is undone or
  // fails at its next reservation or call of SettleOverdraft.
  void CountUnrefusedAllocation(int64_t bytes);
  // Call it regularly where a statement may allocate without a reservation. Parks and throws like
  // Reservation::Grow, but only if such allocations have exceeded the free memory.
  static void SettleOverdraft() {
    if (overdrawn_scope_count_.load(std::memory_order_relaxed) > 0) [[unlikely]]
      WaitIfOverdrawn();
  }

  // Stops counting `bytes` for the statement: they have been released, or will be outside any scope.
  void Subtract(int64_t bytes);

  int64_t GetStartNs() const { return is_inheriting_ ? 0 : start_ns_; }
  Accountant& GetAccountant() const { return accountant_; }

 private:
  friend class Accountant;
  friend class Arbiter;
  friend class ErrorHandlerScope;
  friend class InheritedStateScope;
  friend class LockWaitScope;
  friend class Reservation;
  friend class RerunScope;

  // Both count `bytes`. The first may park or throw like Reservation::Grow.
  void Add(int64_t bytes);
  bool TryAdd(int64_t bytes);

  // Waits until the budget covers `bytes` more, and nothing is swapped out.
  void ExtendBudget(int64_t bytes);
  // Waits until the budget covers `bytes` more, and what is swapped out. May swap out.
  void WaitForBudget(int64_t bytes);
  // The statement counts `bytes` whose charge has not succeeded. Returns their budget, and waits for it
  // again.
  bool CanRequestBudgetAgain() const;
  void RequestBudgetAgain(int64_t bytes);

  // What SwapOut would release now. Zero if the statement can be rerun instead.
  int64_t CountSwappableBytes() const;
  void SwapOut();
  // Requires a budget for swapped_bytes_.
  void ChargeAndReadSwapImage();
  // Requires held_bytes_ and the charge to include swapped_bytes_.
  void ReadSwapImage();
  // Throws `exception`, which has ended a wait while swap_image_ exists, or a LostMemoryException for it.
  [[noreturn]] void FailWhileSwappedOut(std::exception_ptr exception);
  bool HasHandler(const std::exception_ptr& exception) const;
  // Does not wait for other statements.
  void RestoreOrDiscardSwapImage();

  // Call it in each iteration of a wait that keeps the stack, and RechargeStack after the wait. Releases the
  // stack's unused pages and their charge if the arbiter's queue stands still.
  static void TrimStackOnRequest();
  bool CanTrimStack() const;
  void RechargeStack();

  bool IsCovered(int64_t bytes) const;
  void SetHeldBytes(int64_t bytes);
  bool HasClaim() const { return account_.claim_ != nullptr; }
  Claim& GetClaim();
  bool CanRerun() const;
  bool CanRerunAfterOutput() const;
  // What the statement would still hold after a rerun, or Claim::kAllBytes if it cannot be rerun.
  int64_t GetRetainedBytes() const;
  [[noreturn]] void Rerun(int64_t required_bytes);
  // Throws if the statement waits for memory that its own unreserved allocations fill.
  void CheckOverdraft();
  static void WaitIfOverdrawn();
  void SetOverdrawn(bool is_overdrawn);

  static inline std::atomic<int> overdrawn_scope_count_{0};

  Accountant& accountant_;
  Account& account_;
  int64_t start_ns_;
  int64_t held_bytes_ = 0;
  int64_t overdraft_bytes_ = 0;  // Allocated without a reservation since the memory was exhausted.
  int64_t largest_allocation_bytes_ = 0;
  std::unique_ptr<SwapImage> swap_image_;
  int64_t swapped_bytes_ = 0;  // Reserved by their owners, but neither held nor charged.
  int64_t trimmed_stack_bytes_ = 0;
  bool is_stack_trimmed_ = false;
  RerunScope* rerun_scope_ = nullptr;
  const ErrorHandlerScope* error_handler_ = nullptr;  // The innermost one.
  bool is_awaiting_memory_ = false;                   // Or it waits for AdmitResumption.
  bool is_awaiting_lock_ = false;
  bool has_pending_reply_ = false;
  bool is_urgent_ = false;
  bool is_spilling_ = false;
  bool is_overdrawn_ = false;
  bool is_inheriting_ = false;
  bool is_resuming_session_ = false;
  Reservation last_allocation_{accountant_, Consumer::kOperators};
};

// The calling fiber restores a session of an earlier compute. Like a transaction that began before this
// process, it may use the highest maximum so far, which starts at that compute's size.
class InheritedStateScope {
 public:
  InheritedStateScope();
  InheritedStateScope(const InheritedStateScope&) = delete;
  InheritedStateScope& operator=(const InheritedStateScope&) = delete;
  ~InheritedStateScope();

 private:
  AccountScope* const scope_;
  bool was_inheriting_ = false;
};

// A region of a statement that can be undone, to give its memory to an older statement, and run again.
class RerunScope {
 public:
  RerunScope(const RerunScope&) = delete;
  RerunScope& operator=(const RerunScope&) = delete;

  // True after ThrowRerun.
  bool IsRerunPending() const { return required_bytes_ > 0 || queue_ != nullptr; }
  // Call it once an undone region has released its memory, and run the region again after the wait.
  void WaitForMemory(WaitCallbacks callbacks);

 protected:
  RerunScope();
  ~RerunScope();

 private:
  friend class AccountScope;

  virtual bool CanRerun() const = 0;
  // Whether ThrowRerun may be called although CanRerun is false. The region may then fail, so that is
  // only done in place of an error.
  virtual bool CanRerunAfterOutput() const { return false; }
  virtual void ThrowRerun() const = 0;

  AccountScope* const scope_;
  RerunScope* outer_ = nullptr;
  int64_t initial_bytes_ = 0;
  int64_t required_bytes_ = 0;
  RerunQueue* queue_ = nullptr;
  bool has_written_ = false;
};

// A region whose errors a handler catches if `is_handled`. A statement that gets such an error while it is
// swapped out waits for its memory. With any other error it ends at once.
class ErrorHandlerScope {
 public:
  explicit ErrorHandlerScope(absl::FunctionRef<bool(SqlState)> is_handled);
  ErrorHandlerScope(const ErrorHandlerScope&) = delete;
  ErrorHandlerScope& operator=(const ErrorHandlerScope&) = delete;
  ~ErrorHandlerScope();

 private:
  friend class AccountScope;

  AccountScope* const scope_;
  const absl::FunctionRef<bool(SqlState)> is_handled_;
  const ErrorHandlerScope* outer_ = nullptr;
};

// Tells the arbiter that the calling fiber waits for another transaction, and so will free no memory by
// itself.
class LockWaitScope {
 public:
  LockWaitScope();
  LockWaitScope(const LockWaitScope&) = delete;
  LockWaitScope& operator=(const LockWaitScope&) = delete;
  ~LockWaitScope();

 private:
  Claim* claim_ = nullptr;
};

}  // namespace tusker::memory
