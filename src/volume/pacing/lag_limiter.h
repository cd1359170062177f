// Limits bulk writers to a rate at which a lagging copy gains on the log.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "common/units.h"

namespace tusker::volume {

// Reads no clock, and is not thread-safe.
class LagLimiter {
 public:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  static constexpr int64_t kIntervalNs = 500 * kMillisecond;

  // What happened in about kIntervalNs.
  struct Interval {
    int64_t duration_ns = 0;
    int64_t bulk_bytes = 0;  // As the bulk writers estimated them.
    int64_t committed_bytes = 0;
    // The least that a lagging copy flushed. One that flushed nothing does not count: it is paused or copies
    // pages, and a lower rate would not help it.
    std::optional<int64_t> lagging_copy_bytes;
  };

  explicit LagLimiter(int64_t min_bytes_per_second) : min_bytes_per_second_(min_bytes_per_second) {}

  // Returns the limit for the next interval.
  double Update(const Interval& interval);

 private:
  const int64_t min_bytes_per_second_;
  double bytes_per_second_ = kUnlimited;
};

}  // namespace tusker::volume
