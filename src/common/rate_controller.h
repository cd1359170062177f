// Finds the highest rate of background work at which foreground requests keep their latency. See
// journal/bulk-pacing.md.
#pragma once

#include <cstdint>

#include "common/units.h"

namespace tusker {

// The rate falls after each interval whose slowest request missed the latency target, and rises after any
// other. The target follows the latency that is measured while there is little background work. It reads no
// clock, and is not thread-safe.
class RateController {
 public:
  struct Options {
    // The background work gets this much, or the foreground's own rate, whatever the latency.
    int64_t min_bytes_per_second = 8 * kMiB;
    int64_t initial_bytes_per_second = 48 * kMiB;
    // The target is 1.5 times the undisturbed latency, plus this.
    int64_t latency_slack_ns = 2 * kMillisecond;
    // The foreground counts as active for this long after a request.
    int64_t foreground_timeout_ns = 2 * kSecond;
  };

  explicit RateController(const Options& options)
      : options_(options), bytes_per_second_(static_cast<double>(options.initial_bytes_per_second)) {}

  void RecordForeground(int64_t now_ns, int64_t byte_count);
  void RecordBackground(int64_t now_ns, int64_t byte_count);
  // Of a request that ended at `now_ns`.
  void RecordLatency(int64_t now_ns, int64_t latency_ns);
  // Counts like a missed target. For a queue that will raise the latency only once it is full.
  void RecordBacklog() { interval_.has_backlog = true; }

  // While this is false, the rate does not apply.
  bool IsForegroundActive(int64_t now_ns) const { return now_ns < foreground_end_ns_; }
  double GetBytesPerSecond() const { return bytes_per_second_; }
  int64_t GetTargetLatencyNs() const;

 private:
  struct Interval {
    int64_t start_ns = 0;
    int64_t foreground_bytes = 0;
    int64_t background_bytes = 0;
    int64_t max_latency_ns = 0;  // Zero: no request has ended.
    bool has_backlog = false;
  };

  void FinishIntervalIfDue(int64_t now_ns);
  double GetMinBytesPerSecond() const;
  void UpdateBaseline();
  void UpdateRate();

  const Options options_;
  double bytes_per_second_;
  Interval interval_;
  int64_t foreground_end_ns_ = 0;
  // Moving averages.
  double foreground_bytes_per_second_ = 0;
  double background_bytes_per_second_ = 0;
  double baseline_latency_ns_ = 0;  // Of Interval::max_latency_ns. Zero: unknown.
};

}  // namespace tusker
