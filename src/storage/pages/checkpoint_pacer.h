#pragma once

#include "storage/node_context.h"

namespace tusker::storage {

// Every write of a checkpoint lengthens the journal's next fsync, so a checkpoint is as slow as memory
// allows: it writes at checkpoint_bytes_per_second, and faster only while new redo uses up the free memory
// faster than it progresses. Thread-safe.
class CheckpointPacer {
 public:
  explicit CheckpointPacer(NodeContext& context) : context_(context), start_bytes_(context.redo_bytes) {}

  // `progress` is the fraction of the caller's work that is done. Parks.
  void Pace(int64_t written_bytes, double progress) const {
    const double spare_bytes =
        kTargetMemoryFraction * static_cast<double>(context_.options.redo_memory_bytes) -
        static_cast<double>(start_bytes_);
    const bool is_behind =
        spare_bytes <= 0 || static_cast<double>(context_.redo_bytes - start_bytes_) > progress * spare_bytes;
    if (!is_behind && !context_.is_journal_over_target) context_.checkpoint_rate.Pace(written_bytes);
  }

 private:
  // A volume that is alone waits at 80%. The rest covers the sync and the publication of the checkpoint.
  static constexpr double kTargetMemoryFraction = 0.68;

  NodeContext& context_;
  const int64_t start_bytes_;
};

}  // namespace tusker::storage
