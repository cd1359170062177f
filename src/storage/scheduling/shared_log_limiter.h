// Finds the rate of one volume's log at which the other volumes of a node keep their commit latency. See
// journal/storage-rate-control.md. It reads no clock, and is not thread-safe.
#pragma once

#include <algorithm>

#include "common/rate_controller.h"
#include "common/token_bucket.h"
#include "storage/options.h"

namespace tusker::storage {

// Every volume has the same limit, so a falling one reaches the heaviest writer first. It counts the bytes
// that the journal stores.
class SharedLogLimiter {
 public:
  // Tells a heavy volume, whose log exceeds half of the guaranteed rate, from the others.
  using VolumeUsage = TokenBucket;
  static VolumeUsage MakeVolumeUsage() { return TokenBucket(kHeavyAfterNs); }

  struct NodeState {
    bool is_shared = false;
    bool has_backlog = false;      // The checkpoints do not keep up.
    int64_t journal_write_ns = 0;  // See Journal::GetRecentWriteNs.
  };

  explicit SharedLogLimiter(const StorageNodeOptions& options)
      : min_bytes_per_second_(options.shared_log_bytes_per_second),
        // The undisturbed latency is measured while heavy volumes write next to nothing.
        controller_({.min_bytes_per_second = min_bytes_per_second_ / 4,
                     .initial_bytes_per_second = min_bytes_per_second_,
                     .latency_slack_ns = options.shared_log_latency_slack_ns}) {}

  void RecordFrame(int64_t now_ns, VolumeUsage& usage, int64_t byte_count, const NodeState& node) {
    const int64_t debt_ns = usage.GetReadyTimeNs() - now_ns;
    if (debt_ns < kHeavyAfterNs) usage.Consume(2 * byte_count, min_bytes_per_second_, now_ns);
    if (debt_ns > 0) controller_.RecordBackground(now_ns, byte_count);
    if (node.is_shared) controller_.RecordForeground(now_ns, 0);
    if (node.has_backlog) controller_.RecordBacklog();
    controller_.RecordLatency(now_ns, node.journal_write_ns);
  }

  // Applies while the node is shared.
  int64_t GetBytesPerSecond() const {
    return std::max(min_bytes_per_second_, static_cast<int64_t>(controller_.GetBytesPerSecond()));
  }

 private:
  // A volume may write this much time's worth at once without being heavy.
  static constexpr int64_t kHeavyAfterNs = 50 * kMillisecond;

  const int64_t min_bytes_per_second_;
  RateController controller_;
};

}  // namespace tusker::storage
