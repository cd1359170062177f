#include "volume/pacing/lag_limiter.h"

#include <algorithm>

namespace tusker::volume {
namespace {

// Of what the lagging copy can flush. The rest closes its gap.
constexpr double kLogShare = 0.75;
constexpr double kIncreaseFactor = 1.25;
// A limit of this many times the used rate is lifted.
constexpr double kMaxRatePerUsedRate = 2;

}  // namespace

double LagLimiter::Update(const Interval& interval) {
  const double used_bytes_per_second =
      static_cast<double>(interval.bulk_bytes) * kSecond / static_cast<double>(interval.duration_ns);
  if (interval.lagging_copy_bytes.has_value() && interval.bulk_bytes > 0 && interval.committed_bytes > 0) {
    const double factor = kLogShare * static_cast<double>(*interval.lagging_copy_bytes) /
                          static_cast<double>(interval.committed_bytes);
    // One interval in which the copy paused briefly at most halves the rate.
    bytes_per_second_ =
        std::max(used_bytes_per_second * std::max(factor, 0.5), static_cast<double>(min_bytes_per_second_));
  } else {
    bytes_per_second_ *= kIncreaseFactor;
    if (bytes_per_second_ > kMaxRatePerUsedRate * used_bytes_per_second) bytes_per_second_ = kUnlimited;
  }
  return bytes_per_second_;
}

}  // namespace tusker::volume
