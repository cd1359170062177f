#pragma once

#include <algorithm>

#include "storage/node_context.h"

namespace tusker::storage {

// Every write of a checkpoint lengthens the journal's next fsync, and a burst of them most. So a checkpoint
// writes evenly, and as slowly as memory allows: its progress follows the fraction of the spare memory that
// new redo has taken. Thread-safe.
class CheckpointPacer {
 public:
  explicit CheckpointPacer(NodeContext& context) : CheckpointPacer(context, context.checkpoint_rate) {}
  // `redo_bytes` is the memory that the checkpoint frees, by default the node's.
  CheckpointPacer(NodeContext& context, RateLimiter& rate, const std::atomic<int64_t>* redo_bytes = nullptr)
      : context_(context),
        rate_(rate),
        redo_bytes_(redo_bytes != nullptr ? *redo_bytes : context.redo_bytes),
        start_bytes_(redo_bytes_),
        spare_bytes_(kTargetMemoryFraction * static_cast<double>(context.options.redo_memory_bytes) -
                     static_cast<double>(start_bytes_)) {}

  // `progress` is the fraction of the caller's work that is done. Parks.
  void Pace(int64_t written_bytes, double progress) const {
    if (spare_bytes_ <= 0 || context_.is_journal_over_target || context_.checkpoint_waiter_count > 0) return;
    const double lead = progress - static_cast<double>(redo_bytes_ - start_bytes_) / spare_bytes_;
    const double slack = std::clamp((1 + lead / kMaxLead) / 2, 0.0, 1.0);
    if (slack > 0) rate_.Pace(static_cast<int64_t>(static_cast<double>(written_bytes) * slack * slack));
  }

 private:
  // A volume that is alone waits at 80%. The rest covers a negative lead, the sync and the publication.
  static constexpr double kTargetMemoryFraction = 0.65;
  // This far ahead, the rate is that of `rate_`. This far behind, it is unlimited.
  static constexpr double kMaxLead = 0.15;

  NodeContext& context_;
  RateLimiter& rate_;
  const std::atomic<int64_t>& redo_bytes_;
  const int64_t start_bytes_;
  const double spare_bytes_;
};

}  // namespace tusker::storage
