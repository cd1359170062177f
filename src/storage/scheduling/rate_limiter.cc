#include "storage/scheduling/rate_limiter.h"

#include <algorithm>

#include "common/units.h"

namespace tusker::storage {

void RateLimiter::Pace(int64_t byte_count) {
  const int64_t now_ns = fibers_.GetNowNs();
  const int64_t cost_ns = byte_count * kSecond / bytes_per_second_;
  std::unique_lock lock(mutex_);
  // The time that the transfer itself took counts toward its cost.
  next_start_ns_ = std::max(next_start_ns_ + cost_ns, now_ns);
  const int64_t delay_ns = next_start_ns_ - now_ns;
  lock.unlock();
  if (delay_ns > 0) fibers_.Sleep(delay_ns);
}

}  // namespace tusker::storage
