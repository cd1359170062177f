#include "storage/scheduling/rate_limiter.h"

#include <algorithm>

#include "common/units.h"

namespace tusker::storage {

void RateLimiter::Pace(int64_t byte_count) {
  const int64_t now_ns = fibers_.GetNowNs();
  const int64_t cost_ns = byte_count * kSecond / bytes_per_second_;
  // The time that the transfer itself took counts toward its cost.
  next_start_ns_ = std::max(next_start_ns_ + cost_ns, now_ns);
  if (next_start_ns_ > now_ns) fibers_.Sleep(next_start_ns_ - now_ns);
}

}  // namespace tusker::storage
