#include "agent/start_limiter.h"

#include "io/fiber.h"

namespace tusker::agent {
namespace {

constexpr size_t kSlotCount = 64;
constexpr int64_t kSlotTimeoutNs = 15 * kSecond;
constexpr int64_t kExpiryCheckIntervalNs = 100 * kMillisecond;

}  // namespace

void StartLimiter::Acquire(control::DatabaseId id) {
  const std::lock_guard lock(queue_);
  while (true) {
    const int64_t now_ns = io::GetMonotonicNs();
    std::erase_if(expiry_times_ns_, [&](const auto& slot) { return slot.second <= now_ns; });
    if (expiry_times_ns_.size() < kSlotCount) break;
    slot_released_.WaitUntil(now_ns + kExpiryCheckIntervalNs);
  }
  expiry_times_ns_[id] = io::GetMonotonicNs() + kSlotTimeoutNs;
}

void StartLimiter::Release(control::DatabaseId id) {
  if (expiry_times_ns_.erase(id) > 0) slot_released_.NotifyOne();
}

}  // namespace tusker::agent
