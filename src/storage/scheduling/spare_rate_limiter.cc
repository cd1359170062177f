#include "storage/scheduling/spare_rate_limiter.h"

#include <algorithm>

namespace tusker::storage {

void SpareRateLimiter::RecordJournalWrite(int64_t byte_count, int64_t latency_ns) {
  const int64_t now_ns = fibers_.GetNowNs();
  const std::lock_guard lock(mutex_);
  controller_.RecordForeground(now_ns, byte_count);
  controller_.RecordLatency(now_ns, latency_ns);
}

void SpareRateLimiter::Pace(int64_t byte_count) {
  const int64_t now_ns = fibers_.GetNowNs();
  std::unique_lock lock(mutex_);
  controller_.RecordBackground(now_ns, byte_count);
  if (!controller_.IsForegroundActive(now_ns)) return;
  const auto cost_ns =
      static_cast<int64_t>(static_cast<double>(byte_count) * kSecond / controller_.GetBytesPerSecond());
  next_start_ns_ = std::max(next_start_ns_ + cost_ns, now_ns);
  const int64_t delay_ns = next_start_ns_ - now_ns;
  lock.unlock();
  if (delay_ns > 0) fibers_.Sleep(delay_ns);
}

}  // namespace tusker::storage
