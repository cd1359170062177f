// How a statement that cannot be undone gives up its memory while it waits.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/account.h"
#include "memory/arbiter.h"
#include "memory/lost_memory_exception.h"
#include "memory/mapped_region.h"

namespace tusker::memory {
namespace {

constexpr int64_t kRequestPollIntervalNs = 100 * kMillisecond;
// Thousands of lock waiters together poll no more often than this.
constexpr int64_t kPollIntervalPerStackNs = 200 * kMicrosecond;
// A paused statement with less keeps it, since its client may read on at any moment.
constexpr int64_t kMinPausedSwapBytes = 256 * kKiB;

// Runs the I/O of a swap. Memory may be exhausted, and only this frees it. So the file's buffer draws on the
// fixed reserve, for one statement at a time, instead of on the budget of the calling statement.
void RunSwapIo(Accountant& accountant, io::FiberMutex& mutex, absl::FunctionRef<void()> run) {
  const io::InterruptionScope no_interruption;
  const std::lock_guard lock(mutex);
  const absl::Cleanup restore_scope = [scope = io::GetAccountScope()] { io::SetAccountScope(scope); };
  Account account;
  const AccountScope scope(accountant, account, io::GetMonotonicNs());
  AccountScope::SetUrgent(true);
  run();
}

}  // namespace

void AccountScope::AddSwappableBuffer(SwappableBuffer& buffer) {
  AccountScope* const scope = io::GetAccountScope();
  if (scope != nullptr && scope->HasClaim() && !buffer.is_linked())
    scope->GetClaim().swappable_buffers.push_back(buffer);
}

bool AccountScope::HasLostMemory() {
  const AccountScope* const scope = io::GetAccountScope();
  return scope != nullptr && scope->HasClaim() && scope->account_.claim_->has_lost_memory;
}

void AccountScope::SwapOutOnRequest(io::Event& wait_ended) {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr) return;
  const Accountant& accountant = scope->accountant_;
  while (scope->CountSwappableBytes() > 0 || scope->CanTrimStack()) {
    const int64_t interval_ns = scope->CountSwappableBytes() > 0
                                    ? 0
                                    : accountant.GetUsedBytes(Consumer::kStacks) /
                                          accountant.stack_charge_bytes_ * kPollIntervalPerStackNs;
    if (wait_ended.WaitUntil(io::GetMonotonicNs() + std::max(interval_ns, kRequestPollIntervalNs))) return;
    if (!accountant.GetArbiter().IsSwapRequested()) continue;
    if (scope->CountSwappableBytes() > 0) scope->SwapOut();
    TrimStackOnRequest();
  }
}

void AccountScope::SwapIn(const std::exception_ptr& exception) {
  AccountScope* const scope = io::GetAccountScope();
  if (exception) {
    if (scope != nullptr) scope->RechargeStack();
    if (scope != nullptr && scope->swap_image_ != nullptr) scope->FailWhileSwappedOut(exception);
    std::rethrow_exception(exception);
  }
  if (scope == nullptr) return;
  const int64_t stack_bytes = scope->trimmed_stack_bytes_;
  // Hundreds may wake at once, while another statement has the memory into which their stacks would grow.
  if (scope->swap_image_ != nullptr ||
      (stack_bytes > 0 && scope->accountant_.GetHeadroomBytes() < stack_bytes + kMiB)) {
    scope->GetClaim();
    scope->ExtendBudget(stack_bytes);
  }
  scope->RechargeStack();
}

void AccountScope::SwapOutPausedStatement() {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || scope->CountSwappableBytes() < kMinPausedSwapBytes) return;
  scope->SwapOut();
  Claim& claim = scope->GetClaim();
  claim.paused_image = std::move(scope->swap_image_);
  claim.paused_swapped_bytes = std::exchange(scope->swapped_bytes_, 0);
}

void AccountScope::SwapInPausedStatement() {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !scope->HasClaim() || scope->GetClaim().paused_image == nullptr) return;
  Claim& claim = scope->GetClaim();
  scope->swap_image_ = std::move(claim.paused_image);
  scope->swapped_bytes_ = std::exchange(claim.paused_swapped_bytes, 0);
  scope->ExtendBudget(0);
}

void AccountScope::DiscardPausedImage() {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !scope->HasClaim() || scope->GetClaim().paused_image == nullptr) return;
  scope->account_.DiscardPausedImage();
  scope->held_bytes_ = scope->GetClaim().held_bytes;
}

void Account::DiscardPausedImage() {
  if (claim_ == nullptr || claim_->paused_image == nullptr) return;
  CountRarePath("memory.swap_image_discarded");
  claim_->paused_image = nullptr;
  claim_->has_lost_memory = true;
  // The pages are not resident, and their owners release this charge next.
  const int64_t bytes = std::exchange(claim_->paused_swapped_bytes, 0);
  claim_->arbiter.GetAccountant().ForceCharge(Consumer::kOperators, bytes);
  claim_->arbiter.SetHeldBytes(*claim_, claim_->held_bytes + bytes);
}

bool AccountScope::CanTrimStack() const {
  return !is_stack_trimmed_ && accountant_.stack_charge_bytes_ > 0 &&
         io::InterruptionScope::IsInterruptible() && !CanRerun();
}

void AccountScope::TrimStackOnRequest() {
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !scope->accountant_.GetArbiter().IsSwapRequested() || !scope->CanTrimStack())
    return;
  CountRarePath("memory.stack_trimmed");
  Accountant& accountant = scope->accountant_;
  const auto resident_bytes =
      static_cast<int64_t>(io::ReleaseUnusedStack() + kSystemPageBytes);  // A page table.
  // A fiber that is no job of a worker has no charge.
  const int64_t charged_bytes =
      std::min(accountant.stack_charge_bytes_.load(), accountant.GetUsedBytes(Consumer::kStacks));
  scope->is_stack_trimmed_ = true;
  scope->trimmed_stack_bytes_ = std::max<int64_t>(charged_bytes - resident_bytes, 0);
  accountant.trimmed_stack_bytes_ += scope->trimmed_stack_bytes_;
  accountant.Release(Consumer::kStacks, scope->trimmed_stack_bytes_);
}

void AccountScope::RechargeStack() {
  if (!std::exchange(is_stack_trimmed_, false)) return;
  accountant_.ForceCharge(Consumer::kStacks, trimmed_stack_bytes_);
  accountant_.trimmed_stack_bytes_ -= std::exchange(trimmed_stack_bytes_, 0);
}

int64_t AccountScope::CountSwappableBytes() const {
  if (!HasClaim() || swap_image_ != nullptr || !accountant_.swap_file_factory_) return 0;
  const Claim& claim = *account_.claim_;
  if (claim.swappable_buffers.empty() || claim.has_swap_failed || claim.has_lost_memory ||
      !io::InterruptionScope::IsInterruptible() || CanRerun() || IsMutationEnabled("never_swap_statements"))
    return 0;
  // It keeps a budget, and with that its precedence over the statements that have not begun.
  return std::clamp<int64_t>(held_bytes_ - kKiB, 0, SwapImage::CountBytes(claim.swappable_buffers));
}

void AccountScope::SwapOut() {
  Claim& claim = GetClaim();
  const int64_t bytes = CountSwappableBytes();
  auto image = std::make_unique<SwapImage>(claim.swappable_buffers);
  try {
    RunSwapIo(accountant_, claim.arbiter.GetSwapMutex(),
              [&] { image->Write(accountant_.swap_file_factory_()); });
  } catch (const Error& error) {
    LogWarning("a waiting statement keeps {} bytes of memory: {}", bytes, error.message);
    claim.has_swap_failed = true;
    return;
  }
  CountRarePath("memory.statement_swapped_out");
  swapped_bytes_ = bytes;
  swap_image_ = std::move(image);
  accountant_.Release(Consumer::kOperators, swapped_bytes_);
  SetHeldBytes(held_bytes_ - swapped_bytes_);
  accountant_.GetArbiter().RecordSwap();
  accountant_.GetArbiter().Trim(claim, held_bytes_);
}

void AccountScope::ChargeAndReadSwapImage() {
  SetHeldBytes(held_bytes_ + swapped_bytes_);
  try {
    if (!accountant_.TryCharge(Consumer::kOperators, swapped_bytes_))
      accountant_.WaitAndCharge(Consumer::kOperators, swapped_bytes_, held_bytes_, this);
  } catch (...) {
    SetHeldBytes(held_bytes_ - swapped_bytes_);
    throw;
  }
  ReadSwapImage();
}

void AccountScope::ReadSwapImage() {
  swapped_bytes_ = 0;
  RunSwapIo(accountant_, accountant_.GetArbiter().GetSwapMutex(), [this] { swap_image_->Read(); });
  swap_image_ = nullptr;
}

bool AccountScope::HasHandler(const std::exception_ptr& exception) const {
  try {
    std::rethrow_exception(exception);
  } catch (const Error& error) {
    for (const ErrorHandlerScope* handler = error_handler_; handler != nullptr; handler = handler->outer_) {
      if (handler->is_handled_(error.sqlstate)) return true;
    }
    return false;
  } catch (...) {
    return false;
  }
}

void AccountScope::FailWhileSwappedOut(std::exception_ptr exception) {
  // Without swapped_bytes_, it is the read of the image that has failed.
  if (swapped_bytes_ > 0 && HasHandler(exception) && !IsMutationEnabled("skip_handlers_while_swapped")) {
    try {
      WaitForBudget(0);
      ChargeAndReadSwapImage();
    } catch (...) {
      exception = std::current_exception();
    }
  }
  if (swap_image_ != nullptr) RestoreOrDiscardSwapImage();
  try {
    std::rethrow_exception(exception);
  } catch (Error& error) {
    if (HasLostMemory() && !IsMutationEnabled("continue_with_lost_memory"))
      throw LostMemoryException(std::move(error));
    throw;
  }
}

void AccountScope::RestoreOrDiscardSwapImage() {
  Claim& claim = GetClaim();
  const bool is_rerun = rerun_scope_ != nullptr && rerun_scope_->IsRerunPending();
  try {
    const io::InterruptionScope no_interruption;
    const int64_t required_bytes = held_bytes_ + swapped_bytes_;
    if (!is_rerun && swapped_bytes_ > 0 &&
        accountant_.GetArbiter().Extend(claim, {required_bytes, required_bytes, Claim::kAllBytes},
                                        /*deadline_ns=*/io::GetMonotonicNs()) == Claim::Outcome::kGranted &&
        accountant_.TryChargeOrReclaim(Consumer::kOperators, swapped_bytes_, /*spares_working_set=*/false)) {
      SetHeldBytes(required_bytes);
      return ReadSwapImage();
    }
  } catch (const Error&) {
    // The statement is ending with another error.
  }
  CountRarePath("memory.swap_image_discarded");
  claim.failure.reset();
  claim.has_lost_memory = !is_rerun;
  swap_image_ = nullptr;
  // The pages are not resident, and their owners release this charge next.
  accountant_.ForceCharge(Consumer::kOperators, swapped_bytes_);
  SetHeldBytes(held_bytes_ + std::exchange(swapped_bytes_, 0));
}

ErrorHandlerScope::ErrorHandlerScope(absl::FunctionRef<bool(SqlState)> is_handled)
    : scope_(io::GetAccountScope()), is_handled_(is_handled) {
  if (scope_ != nullptr) outer_ = std::exchange(scope_->error_handler_, this);
}

ErrorHandlerScope::~ErrorHandlerScope() {
  if (scope_ != nullptr) scope_->error_handler_ = outer_;
}

}  // namespace tusker::memory
