#include "memory/accountant.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::memory {
namespace {

// A waiter asks the reclaimers again this often: pages become evictable without a release.
constexpr int64_t kRetryIntervalNs = 20 * kMillisecond;
// At the maximum size, the missing memory may be held by the waiter's own statement or by other waiters. A
// waiter fails when it has come no closer for this long. One that holds nothing is probably new work, which
// may wait more.
constexpr int64_t kHolderTimeoutNs = 10 * kSecond;
constexpr int64_t kNewWorkTimeoutNs = 60 * kSecond;
constexpr int64_t kGrantAnswerTimeoutNs = 100 * kMillisecond;
// Thousands of computes may wait for a grant at once, so they retry rarely.
constexpr int64_t kGrantRetryIntervalNs = kSecond;

}  // namespace

std::string_view GetConsumerName(Consumer consumer) {
  constexpr std::array<std::string_view, kConsumerCount> kNames = {
      "buffer_pool", "log",    "transactions", "locks",   "sessions",  "links",
      "stacks",      "parser", "plans",        "catalog", "operators", "runtime"};
  return kNames[static_cast<size_t>(consumer)];
}

Reservation& Reservation::operator=(Reservation&& other) noexcept {
  std::swap(accountant_, other.accountant_);
  std::swap(consumer_, other.consumer_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

bool Reservation::TryGrow(int64_t bytes) {
  if (!accountant_->TryCharge(consumer_, bytes)) return false;
  bytes_ += bytes;
  return true;
}

bool Reservation::TryGrowOrReclaim(int64_t bytes) {
  if (!accountant_->TryChargeOrReclaim(consumer_, bytes)) return false;
  bytes_ += bytes;
  return true;
}

void Reservation::Grow(int64_t bytes) {
  if (!accountant_->TryCharge(consumer_, bytes)) accountant_->WaitAndCharge(consumer_, bytes, bytes_);
  bytes_ += bytes;
}

void Reservation::ForceGrow(int64_t bytes) {
  accountant_->ForceCharge(consumer_, bytes);
  bytes_ += bytes;
  accountant_->CheckGrant(0);
  if (accountant_->GetFreeBytes() < 0 && accountant_->shortage_handler_) accountant_->shortage_handler_();
}

void Reservation::Shrink(int64_t bytes) {
  if (bytes == 0) return;
  accountant_->Release(consumer_, bytes);
  bytes_ -= bytes;
}

Accountant::Accountant(int64_t cap_bytes) : cap_bytes_(cap_bytes), max_cap_bytes_(cap_bytes) {}

void Accountant::SetCap(int64_t cap_bytes, int64_t max_cap_bytes) {
  cap_bytes_ = cap_bytes;
  max_cap_bytes_ = max_cap_bytes;
  const std::lock_guard lock(wait_mutex_);
  memory_released_.NotifyAll();
}

void Accountant::SetGrant(int64_t bytes) {
  grant_bytes_ = bytes;
  grant_request_ns_ = 0;
  CheckGrant(0);
  const std::lock_guard lock(wait_mutex_);
  memory_released_.NotifyAll();
}

void Accountant::RequestGrant() {
  int64_t no_request_ns = 0;
  if (grant_request_ns_.load(std::memory_order_relaxed) == 0 &&
      grant_request_ns_.compare_exchange_strong(no_request_ns, io::GetMonotonicNs())) {
    grant_handler_();
  }
}

bool Accountant::WaitForGrant(int64_t bytes) {
  while (!CheckGrant(bytes)) {
    std::unique_lock lock(wait_mutex_);
    const int64_t request_ns = grant_request_ns_;
    if (request_ns == 0) continue;
    const int64_t deadline_ns = request_ns + kGrantAnswerTimeoutNs;
    if (io::GetMonotonicNs() >= deadline_ns) return false;
    memory_released_.WaitUntil(lock, deadline_ns);
  }
  return true;
}

int64_t Accountant::GetUsedBytes(Consumer consumer) const {
  return consumer_bytes_[static_cast<size_t>(consumer)].load(std::memory_order_relaxed);
}

int64_t Accountant::GetOperatorBudgetBytes() const {
  return std::min(std::min(GetCapBytes(), target_cap_bytes_.load(std::memory_order_relaxed)) / 8, 256 * kMiB);
}

void Accountant::AddReclaimer(Reclaimer* reclaimer, int order) {
  const std::lock_guard lock(reclaimer_mutex_);
  const auto position = std::find_if(reclaimers_.begin(), reclaimers_.end(),
                                     [&](const auto& entry) { return entry.first > order; });
  reclaimers_.emplace(position, order, reclaimer);
}

void Accountant::RemoveReclaimer(Reclaimer* reclaimer) {
  const std::lock_guard lock(reclaimer_mutex_);
  std::erase_if(reclaimers_, [&](const auto& entry) { return entry.second == reclaimer; });
}

int64_t Accountant::Reclaim(int64_t bytes, int end_order) {
  const std::lock_guard lock(reclaimer_mutex_);
  int64_t released_bytes = 0;
  for (const auto& [order, reclaimer] : reclaimers_) {
    if (released_bytes >= bytes || order >= end_order) break;
    released_bytes += reclaimer->Reclaim(bytes - released_bytes);
  }
  return released_bytes;
}

bool Accountant::TryCharge(Consumer consumer, int64_t bytes) {
  if (unmeasured_allowance_bytes_.fetch_sub(bytes, std::memory_order_relaxed) < bytes && measure_handler_) {
    measure_handler_();
    unmeasured_allowance_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
  }
  if (used_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes >
      std::min(GetCapBytes() - kFixedReserveBytes, GetGrantBytes())) {
    used_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
    CheckGrant(bytes);
    return false;
  }
  consumer_bytes_[static_cast<size_t>(consumer)].fetch_add(bytes, std::memory_order_relaxed);
  return true;
}

bool Accountant::TryChargeOrReclaim(Consumer consumer, int64_t bytes) {
  if (TryCharge(consumer, bytes)) return true;
  WaitForGrant(bytes);
  // Caches are not emptied for a request that they cannot make room for.
  const int64_t limit_bytes = std::min(GetCapBytes() - kFixedReserveBytes, GetGrantBytes());
  if (bytes + GetUsedBytes(Consumer::kRuntime) <= limit_bytes) Reclaim(GetUsedBytes() + bytes - limit_bytes);
  return TryCharge(consumer, bytes);
}

void Accountant::WaitAndCharge(Consumer consumer, int64_t bytes, int64_t held_bytes) {
  waiting_bytes_ += bytes;
  const absl::Cleanup stop_waiting = [&] { waiting_bytes_ -= bytes; };
  const int64_t timeout_ns =
      held_bytes > 0 || consumer == Consumer::kOperators ? kHolderTimeoutNs : kNewWorkTimeoutNs;
  int64_t progress_ns = io::GetMonotonicNs();
  int64_t max_free_bytes = GetFreeBytes();
  while (!TryChargeOrReclaim(consumer, bytes)) {
    io::InterruptionScope::CheckInterruption();
    const int64_t max_cap_bytes = max_cap_bytes_.load();
    const int64_t fixed_bytes = kFixedReserveBytes + GetUsedBytes(Consumer::kRuntime) +
                                std::min(GetUsedBytes(Consumer::kBufferPool), kMinBufferPoolBytes);
    const bool is_granted = CheckGrant(bytes);
    if (!is_granted || GetCapBytes() < max_cap_bytes || GetFreeBytes() > max_free_bytes + kMiB) {
      progress_ns = io::GetMonotonicNs();
      max_free_bytes = std::max(max_free_bytes, GetFreeBytes());
    }
    const bool is_deadlocked = io::GetMonotonicNs() - progress_ns >= timeout_ns;
    if (held_bytes + bytes + fixed_bytes > max_cap_bytes || is_deadlocked) {
      ThrowError(sqlstate::kOutOfMemory,
                 "out of memory: {} bytes for {} do not fit the cap at max_units ({} bytes)",
                 held_bytes + bytes, GetConsumerName(consumer), max_cap_bytes);
    }
    if (is_granted && shortage_handler_) shortage_handler_();
    std::unique_lock lock(wait_mutex_);
    const bool awaits_grant = grant_request_ns_ != 0;
    memory_released_.WaitUntil(
        lock, io::GetMonotonicNs() + (awaits_grant ? kGrantRetryIntervalNs : kRetryIntervalNs));
  }
}

void Accountant::ForceCharge(Consumer consumer, int64_t bytes) {
  used_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  consumer_bytes_[static_cast<size_t>(consumer)].fetch_add(bytes, std::memory_order_relaxed);
}

void Accountant::Release(Consumer consumer, int64_t bytes) {
  ForceCharge(consumer, -bytes);
  if (GetWaitingBytes() > 0) {
    const std::lock_guard lock(wait_mutex_);
    memory_released_.NotifyOne();
  }
}

}  // namespace tusker::memory
