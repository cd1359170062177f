#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace tusker {

// Allows `tokens_per_second` on average, and after a pause as many tokens at once as `burst_ns` is worth.
class TokenBucket {
 public:
  explicit TokenBucket(int64_t burst_ns) : burst_ns_(burst_ns) {}

  void Consume(int64_t token_count, int64_t tokens_per_second, int64_t now_ns) {
    ready_time_ns_ = std::max(ready_time_ns_, now_ns - burst_ns_) + token_count * kSecond / tokens_per_second;
  }
  void Refund(int64_t token_count, int64_t tokens_per_second) {
    ready_time_ns_ -= token_count * kSecond / tokens_per_second;
  }
  // The time from which more may be consumed.
  int64_t GetReadyTimeNs() const { return ready_time_ns_; }

 private:
  const int64_t burst_ns_;
  int64_t ready_time_ns_ = -burst_ns_;  // Full, even just after the clock has started.
};

}  // namespace tusker
