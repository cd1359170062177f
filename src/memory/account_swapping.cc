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

namespace tusker::memory {
namespace {

constexpr int64_t kRequestPollIntervalNs = 100 * kMillisecond;
// How long a statement that has failed waits for the memory that its exception handlers could read.
constexpr int64_t kRestoreTimeoutNs = 500 * kMillisecond;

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
  while (scope != nullptr && scope->CountSwappableBytes() > 0 &&
         !wait_ended.WaitUntil(io::GetMonotonicNs() + kRequestPollIntervalNs)) {
    if (scope->accountant_.GetArbiter().IsSwapRequested()) scope->SwapOut();
  }
}

void AccountScope::SwapIn() {
  if (AccountScope* const scope = io::GetAccountScope(); scope != nullptr && scope->swap_image_ != nullptr)
    scope->ExtendBudget(0);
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

void AccountScope::ReadSwapImage() {
  SetHeldBytes(held_bytes_ + swapped_bytes_);
  try {
    if (!accountant_.TryCharge(Consumer::kOperators, swapped_bytes_))
      accountant_.WaitAndCharge(Consumer::kOperators, swapped_bytes_, held_bytes_, this);
  } catch (...) {
    SetHeldBytes(held_bytes_ - swapped_bytes_);
    throw;
  }
  swapped_bytes_ = 0;
  RunSwapIo(accountant_, accountant_.GetArbiter().GetSwapMutex(), [this] { swap_image_->Read(); });
  swap_image_ = nullptr;
}

void AccountScope::RestoreOrDiscardSwapImage() {
  Claim& claim = GetClaim();
  const bool is_rerun = rerun_scope_ != nullptr && rerun_scope_->IsRerunPending();
  try {
    const io::InterruptionScope no_interruption;
    const int64_t required_bytes = held_bytes_ + swapped_bytes_;
    if (!is_rerun && swapped_bytes_ > 0 &&
        accountant_.GetArbiter().Extend(claim, {required_bytes, required_bytes, Claim::kAllBytes},
                                        io::GetMonotonicNs() + kRestoreTimeoutNs) ==
            Claim::Outcome::kGranted) {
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

}  // namespace tusker::memory
