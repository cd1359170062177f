#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace tusker::storage {

// Allows `bytes_per_second` on average, and after a pause as many bytes at once as `burst_ns` is worth.
class TokenBucket {
 public:
  explicit TokenBucket(int64_t burst_ns) : burst_ns_(burst_ns) {}

  void Consume(int64_t byte_count, int64_t bytes_per_second, int64_t now_ns) {
    ready_time_ns_ = std::max(ready_time_ns_, now_ns - burst_ns_) + byte_count * kSecond / bytes_per_second;
  }
  // The time from which more may be consumed.
  int64_t GetReadyTimeNs() const { return ready_time_ns_; }

 private:
  const int64_t burst_ns_;
  int64_t ready_time_ns_ = 0;
};

}  // namespace tusker::storage
