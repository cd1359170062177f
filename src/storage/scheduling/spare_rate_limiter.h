#pragma once

#include <cstdint>
#include <mutex>

#include "common/rate_controller.h"
#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

// Limits work that no commit depends on (clones and restores) to the rate at which the
// journal keeps its latency. Without journal writes there is no limit. Thread-safe.
class SpareRateLimiter {
 public:
  explicit SpareRateLimiter(FiberScope& fibers) : fibers_(fibers) {}

  void RecordJournalWrite(int64_t byte_count, int64_t latency_ns);
  // As RateLimiter::Pace.
  void Pace(int64_t byte_count);

 private:
  FiberScope& fibers_;
  std::mutex mutex_;  // Guards the rest.
  // A commit waits for two journal writes, so each gets half of a commit's slack.
  RateController controller_{{.min_bytes_per_second = 16 * kMiB,
                              .initial_bytes_per_second = 64 * kMiB,
                              .latency_slack_ns = kMillisecond,
                              .foreground_timeout_ns = 200 * kMillisecond}};
  int64_t next_start_ns_ = 0;
};

}  // namespace tusker::storage
