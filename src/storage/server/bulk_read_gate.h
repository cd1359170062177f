// Limits the disk reads of all page batches of a node, so that single reads and journal writes, which never
// wait here, find a short queue at the disk. Thread-safe.
#pragma once

#include <mutex>

#include "storage/node_context.h"

namespace tusker::storage {

class BulkReadGate {
 public:
  explicit BulkReadGate(NodeContext& context) : context_(context) {}

  // See DiskReadScheduler.
  void RunRead(uint64_t byte_count, absl::FunctionRef<void()> read) {
    const auto slot_count = static_cast<int64_t>(1 + byte_count / kBytesPerSlot);
    std::unique_lock lock(mutex_);
    slots_freed_.Wait(lock, [&] { return used_slot_count_ < GetSlotLimit(); });
    used_slot_count_ += slot_count;
    if (used_slot_count_ < GetSlotLimit()) slots_freed_.NotifyOne();
    lock.unlock();
    read();
    lock.lock();
    used_slot_count_ -= slot_count;
    slots_freed_.NotifyOne();
  }

 private:
  // Transferring this much takes a disk about as long as a small read.
  static constexpr uint64_t kBytesPerSlot = 32 * kKiB;

  int64_t GetSlotLimit() const {
    const bool has_other_reads =
        context_.reading_connection_count > 0 || context_.disk_sharing.IsShared(context_.fibers.GetNowNs());
    return std::max(1, has_other_reads ? context_.options.max_concurrent_reads_while_shared
                                       : context_.options.max_concurrent_reads);
  }

  NodeContext& context_;
  std::mutex mutex_;
  io::ConditionVariable slots_freed_;
  int64_t used_slot_count_ = 0;  // Guarded by `mutex_`.
};

}  // namespace tusker::storage
