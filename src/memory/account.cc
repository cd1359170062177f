#include "memory/account.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/accountant.h"
#include "memory/arbiter.h"

namespace tusker::memory {
namespace {

// What a large urgent statement leaves for the small ones.
constexpr int64_t kMinUrgentHeadroomBytes = 512 * kKiB;
// Budgets grow in these steps, and shrink only by the larger amount, so that few rows take the arbiter's
// mutex.
constexpr int64_t kBudgetStepBytes = 64 * kKiB;
constexpr int64_t kMaxUnusedBudgetBytes = kMiB;
// A waiter that retains no more than this needs no budget: the transaction gate has allowed for it.
constexpr int64_t kMaxUnbudgetedRetainedBytes = 8 * kKiB;
// A lock waiter that holds this much watches for a shortage. It notices its lock at most a quarter later.
constexpr int64_t kMinReleasedBytes = 128 * kKiB;
constexpr int64_t kMinLockPollIntervalNs = 100 * kMicrosecond;
constexpr int64_t kMaxLockPollIntervalNs = 10 * kMillisecond;
// The allocation guard samples the thread, so less than this may be another fiber's.
constexpr int64_t kMinOverdraftBytes = kMiB;

int64_t RoundUpToStep(int64_t bytes) {
  return (bytes + kBudgetStepBytes - 1) / kBudgetStepBytes * kBudgetStepBytes;
}

}  // namespace

Account::Account() = default;
Account::~Account() = default;

void Account::Clear() {
  TUSKER_CHECK(claim_ == nullptr || claim_->paused_image == nullptr);  // A cursor might go on with zeros.
  claim_.reset();
}

AccountScope::AccountScope(Accountant& accountant, Account& account, int64_t start_ns)
    : accountant_(accountant), account_(account), start_ns_(start_ns) {
  io::SetAccountScope(this);
  if (HasClaim()) {
    held_bytes_ = account_.claim_->held_bytes;
    account_.claim_->activity = Claim::Activity::kRunning;
  }
}

AccountScope::~AccountScope() {
  SetOverdrawn(false);
  last_allocation_.Shrink(last_allocation_.GetBytes());
  if (HasClaim()) {
    account_.claim_->idle_start_ns = io::GetMonotonicNs();
    // A claim that waits for admission, or has just got it, is kRunnable.
    auto expected = Claim::Activity::kRunning;
    account_.claim_->activity.compare_exchange_strong(
        expected, is_awaiting_lock_ ? Claim::Activity::kAwaitingLock : Claim::Activity::kAwaitingClient);
  }
  io::SetAccountScope(nullptr);
}

void AccountScope::EndStatement() {
  AccountScope* scope = io::GetAccountScope();
  if (scope == nullptr) return;
  scope->last_allocation_.Shrink(scope->last_allocation_.GetBytes());
  // A transaction that has ended has moved the start, so only what an open one leaves behind counts.
  if (scope->held_bytes_ > 0) scope->accountant_.RecordStateGrowth(scope->GetStartNs());
  scope->held_bytes_ = 0;
  scope->account_.Clear();
}

void AccountScope::EndTransaction() {
  if (AccountScope* scope = io::GetAccountScope()) scope->start_ns_ = io::GetMonotonicNs();
}

bool AccountScope::TryPinStatement() {
  AccountScope* scope = io::GetAccountScope();
  return scope == nullptr || !scope->HasClaim() || !scope->CanRerun() ||
         scope->accountant_.GetArbiter().TryPin(scope->GetClaim());
}

bool AccountScope::ShouldReleaseForLockWait(absl::FunctionRef<bool()> is_waiting) {
  const AccountScope* scope = io::GetAccountScope();
  if (scope == nullptr) return false;
  if (scope->has_pending_reply_) return true;
  const LockWaitScope lock_wait;
  for (int64_t interval_ns = kMinLockPollIntervalNs; !scope->accountant_.IsShort();
       interval_ns = std::min(interval_ns * 5 / 4, kMaxLockPollIntervalNs)) {
    if (scope->held_bytes_ < kMinReleasedBytes || !is_waiting()) return false;
    io::SleepFor(interval_ns);
  }
  return true;
}

void AccountScope::MarkPendingReply() {
  if (AccountScope* scope = io::GetAccountScope()) scope->has_pending_reply_ = true;
}

void AccountScope::MarkSessionResumption() {
  if (AccountScope* scope = io::GetAccountScope()) scope->is_resuming_session_ = true;
}

void AccountScope::SetUrgent(bool is_urgent) {
  if (AccountScope* scope = io::GetAccountScope()) scope->is_urgent_ = is_urgent;
}

void AccountScope::BeginWrite(RerunQueue* queue) {
  const AccountScope* scope = io::GetAccountScope();
  if (scope == nullptr || scope->rerun_scope_ == nullptr) return;
  RerunScope& region = *scope->rerun_scope_;
  if (std::exchange(region.has_written_, true) || queue == nullptr || !scope->CanRerun()) return;
  region.queue_ = queue;
  region.ThrowRerun();
}

bool AccountScope::RequestBudget(int64_t required_bytes, int64_t desired_bytes, WaitCallbacks callbacks) {
  Claim& claim = GetClaim();
  claim.ThrowIfFailed();
  if (claim.admitted_bytes >= required_bytes) return true;
  // With less, more messages would be admitted than can park for their next reservation.
  if (!IsMutationEnabled("admit_without_room_for_stacks"))
    desired_bytes = std::max(desired_bytes, kMaxSmallBytes);
  return accountant_.GetArbiter().Admit(claim, {required_bytes, desired_bytes, Claim::kAllBytes},
                                        std::move(callbacks));
}

bool AccountScope::AdmitResumption(absl::FunctionRef<WaitCallbacks()> make_callbacks) {
  AccountScope* scope = io::GetAccountScope();
  if (scope == nullptr) return true;
  if (scope->HasClaim()) {
    scope->GetClaim().ThrowIfFailed();
    return true;
  }
  if (!scope->accountant_.GetArbiter().HasManyPinnedWaiters()) return true;
  scope->GetClaim().is_resuming = true;
  scope->is_awaiting_memory_ = !scope->RequestBudget(kMaxSmallBytes, kMaxSmallBytes, make_callbacks());
  return !scope->is_awaiting_memory_;
}

void AccountScope::RecordLockWait() {
  if (is_awaiting_memory_ || !HasClaim()) return;
  // Thousands may wait for one lock, whose holder may need a budget too.
  is_awaiting_lock_ = true;
  ReturnUnusedBudget();
}

void AccountScope::SetSpilling(bool is_spilling) {
  is_spilling_ = is_spilling;
  accountant_.GetArbiter().RecordSpill();
}

void AccountScope::ReturnUnusedBudget() {
  if (!HasClaim()) return;
  last_allocation_.Shrink(last_allocation_.GetBytes());
  if (held_bytes_ <= kMaxSmallBytes && GetClaim().paused_image == nullptr) return EndStatement();
  accountant_.GetArbiter().Trim(GetClaim(), held_bytes_);
}

void AccountScope::CoverAllocation(int64_t bytes) {
  last_allocation_.Shrink(last_allocation_.GetBytes());
  accountant_.SetMeasureInterval(0);
  accountant_.CountAllocation(bytes);
  last_allocation_.Grow(bytes);
}

void AccountScope::CountUnrefusedAllocation(int64_t bytes) {
  overdraft_bytes_ = accountant_.GetHeadroomBytes() < bytes ? overdraft_bytes_ + bytes : 0;
  SetOverdrawn(accountant_.GetFreeBytes() < 0);
}

void AccountScope::SetOverdrawn(bool is_overdrawn) {
  if (std::exchange(is_overdrawn_, is_overdrawn) != is_overdrawn)
    overdrawn_scope_count_ += is_overdrawn ? 1 : -1;
}

void AccountScope::WaitIfOverdrawn() {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !scope->is_overdrawn_ || !io::InterruptionScope::IsInterruptible()) return;
  scope->SetOverdrawn(false);
  Reservation(scope->accountant_, Consumer::kOperators).Grow(kKiB);
}

void AccountScope::CheckOverdraft() {
  if (overdraft_bytes_ < kMinOverdraftBytes || IsMutationEnabled("wait_for_own_overdraft")) return;
  const int64_t max_cap_bytes = std::max(accountant_.GetMaxCapBytes(GetStartNs()), accountant_.GetCapBytes());
  if (Accountant::kFixedReserveBytes + accountant_.GetPermanentBytes() + held_bytes_ <= max_cap_bytes) return;
  // Each rerun asks for more than the last budget, so the arbiter refuses it in the end.
  const int64_t required_bytes = std::max(held_bytes_, HasClaim() ? GetClaim().budget_bytes.load() : 0) +
                                 std::exchange(overdraft_bytes_, 0);
  if (CanRerun()) Rerun(required_bytes);
  ThrowError(sqlstate::kOutOfMemory,
             "out of memory: {} bytes for the statement do not fit the cap at max_units ({} bytes)",
             required_bytes, max_cap_bytes);
}

bool AccountScope::IsCovered(int64_t bytes) const {
  return held_bytes_ + bytes <=
         (HasClaim() ? account_.claim_->budget_bytes.load(std::memory_order_relaxed) : kMaxSmallBytes);
}

void AccountScope::SetHeldBytes(int64_t bytes) {
  held_bytes_ = bytes;
  if (HasClaim()) accountant_.GetArbiter().SetHeldBytes(*account_.claim_, bytes);
}

void AccountScope::Add(int64_t bytes) {
  if (bytes >= kMaxSmallBytes) {
    // Whoever needs this much is about to compute for a while, whether or not it has checks of its own.
    io::InterruptionScope::CheckInterruption();
    io::YieldAfterLongStep();
  }
  // Open transactions have left no capacity for a budget. The bytes are charged, but count as their state.
  if (is_urgent_ && !IsCovered(bytes) && !accountant_.HasRoomForNewWork(0, /*yields_to_waiter=*/false) &&
      accountant_.GetHeadroomBytes() - bytes >= kMinUrgentHeadroomBytes) {
    return;
  }
  if (!IsCovered(bytes)) ExtendBudget(bytes);
  SetHeldBytes(held_bytes_ + bytes);
}

void AccountScope::ExtendBudget(int64_t bytes) {
  std::exception_ptr exception;
  try {
    do {
      WaitForBudget(bytes);
      if (swap_image_ != nullptr) ChargeAndReadSwapImage();
    } while (!IsCovered(bytes));
    return;
  } catch (...) {
    if (swap_image_ == nullptr) throw;
    exception = std::current_exception();  // A fiber must not park inside a catch block.
  }
  FailWhileSwappedOut(exception);
}

void AccountScope::WaitForBudget(int64_t bytes) {
  const absl::Cleanup recharge_stack = [this] { RechargeStack(); };
  while (!IsCovered(swapped_bytes_ + bytes)) {
    const int64_t required_bytes = RoundUpToStep(held_bytes_ + swapped_bytes_ + bytes);
    Claim& claim = GetClaim();
    claim.ThrowIfFailed();
    CheckOverdraft();
    const Claim::Outcome outcome =
        accountant_.GetArbiter().Extend(claim, {required_bytes, required_bytes, GetRetainedBytes(),
                                                CanRerunAfterOutput(), CountSwappableBytes(), is_spilling_});
    if (outcome == Claim::Outcome::kRerun) Rerun(required_bytes);
    if (outcome == Claim::Outcome::kSwapOut) SwapOut();
  }
}

bool AccountScope::CanRequestBudgetAgain() const {
  return HasClaim() && !is_urgent_ && io::InterruptionScope::IsInterruptible() &&
         !IsMutationEnabled("keep_budget_without_memory");
}

void AccountScope::RequestBudgetAgain(int64_t bytes) {
  CountRarePath("memory.budget_requested_again");
  SetHeldBytes(held_bytes_ - bytes);
  const absl::Cleanup count_bytes = [&] { SetHeldBytes(held_bytes_ + bytes); };
  // Any budget keeps its precedence over the statements that have not begun.
  accountant_.GetArbiter().Trim(GetClaim(), std::max<int64_t>(held_bytes_, 1));
  // With an image, `bytes` are swapped_bytes_.
  swap_image_ != nullptr ? WaitForBudget(0) : ExtendBudget(bytes);
}

bool AccountScope::TryAdd(int64_t bytes) {
  if (!IsCovered(bytes)) {
    const int64_t required_bytes = RoundUpToStep(held_bytes_ + bytes);
    if (!accountant_.GetArbiter().TryExtend(GetClaim(), {required_bytes, required_bytes, GetRetainedBytes()}))
      return false;
  }
  SetHeldBytes(held_bytes_ + bytes);
  return true;
}

void AccountScope::Subtract(int64_t bytes) {
  // A statement may also release what an earlier one has reserved, such as a cursor or a cached plan.
  SetHeldBytes(std::max<int64_t>(held_bytes_ - bytes, 0));
  if (!HasClaim()) return;
  Claim& claim = *account_.claim_;
  const int64_t needed_bytes = std::max(RoundUpToStep(held_bytes_), claim.promised_bytes.load());
  if (claim.budget_bytes > needed_bytes + kMaxUnusedBudgetBytes)
    accountant_.GetArbiter().Trim(claim, needed_bytes);
}

Claim& AccountScope::GetClaim() {
  if (!HasClaim()) account_.claim_ = accountant_.GetArbiter().CreateClaim(GetStartNs(), held_bytes_);
  return *account_.claim_;
}

bool AccountScope::CanRerun() const {
  return rerun_scope_ != nullptr && !rerun_scope_->IsRerunPending() &&
         io::InterruptionScope::IsInterruptible() && rerun_scope_->CanRerun();
}

bool AccountScope::CanRerunAfterOutput() const {
  return rerun_scope_ != nullptr && !rerun_scope_->IsRerunPending() &&
         io::InterruptionScope::IsInterruptible() && rerun_scope_->CanRerunAfterOutput();
}

int64_t AccountScope::GetRetainedBytes() const {
  return CanRerun() ? rerun_scope_->initial_bytes_ : Claim::kAllBytes;
}

void AccountScope::Rerun(int64_t required_bytes) {
  CountRarePath("memory.statement_rerun");
  rerun_scope_->required_bytes_ = required_bytes;
  rerun_scope_->ThrowRerun();
  TUSKER_UNREACHABLE();
}

InheritedStateScope::InheritedStateScope() : scope_(io::GetAccountScope()) {
  if (scope_ == nullptr) return;
  was_inheriting_ = std::exchange(scope_->is_inheriting_, true);
  // Most of a session's state is too small to wait for memory, so the size has to grow ahead of it.
  Accountant& accountant = scope_->accountant_;
  ++accountant.inheriting_count_;
  accountant.RecordStateGrowth(scope_->GetStartNs());
  const int64_t max_cap_bytes = accountant.GetMaxCapBytes(scope_->GetStartNs());
  if (max_cap_bytes <= accountant.max_cap_bytes_ ||
      accountant.HasRoomForNewWork(0, /*yields_to_waiter=*/false))
    return;
  accountant.RequestCap(Accountant::kFixedReserveBytes + accountant.GetFixedBytes(), max_cap_bytes);
  accountant.ReportShortage(0);
}

InheritedStateScope::~InheritedStateScope() {
  if (scope_ == nullptr) return;
  scope_->is_inheriting_ = was_inheriting_;
  scope_->accountant_.inheriting_end_ns_ = io::GetMonotonicNs() + kSecond;
  --scope_->accountant_.inheriting_count_;
}

RerunScope::RerunScope() : scope_(io::GetAccountScope()) {
  if (scope_ == nullptr) return;
  outer_ = std::exchange(scope_->rerun_scope_, this);
  initial_bytes_ = scope_->held_bytes_;
}

RerunScope::~RerunScope() {
  if (scope_ != nullptr) scope_->rerun_scope_ = outer_;
}

void RerunScope::WaitForMemory(WaitCallbacks callbacks) {
  if (queue_ != nullptr) return queue_->Enqueue(std::move(callbacks));
  scope_->last_allocation_.Shrink(scope_->last_allocation_.GetBytes());
  scope_->is_awaiting_memory_ = true;
  Claim& claim = scope_->GetClaim();
  const int64_t held_bytes = std::min(scope_->held_bytes_, initial_bytes_);
  const int64_t retained_bytes = held_bytes > kMaxUnbudgetedRetainedBytes ? held_bytes : 0;
  scope_->SetHeldBytes(retained_bytes);
  // Doubling bounds the number of reruns by the logarithm of the statement's need.
  const std::function<void()> wake = callbacks.wake;
  if (scope_->accountant_.GetArbiter().Admit(claim, {required_bytes_, 2 * required_bytes_, retained_bytes},
                                             std::move(callbacks))) {
    claim.activity = Claim::Activity::kRunnable;
    wake();
  }
}

LockWaitScope::LockWaitScope() {
  if (AccountScope* scope = io::GetAccountScope()) claim_ = scope->account_.claim_.get();
  if (claim_ == nullptr) return;
  claim_->idle_start_ns = io::GetMonotonicNs();
  claim_->activity = Claim::Activity::kAwaitingLock;
}

LockWaitScope::~LockWaitScope() {
  if (claim_ != nullptr) claim_->activity = Claim::Activity::kRunning;
}

}  // namespace tusker::memory
