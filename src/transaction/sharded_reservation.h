#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "memory/accountant.h"
#include "transaction/thread_shard.h"

namespace tusker::transaction {

// Charges many small allocations to the accountant in batches. Thread-safe.
class ShardedReservation {
 public:
  ShardedReservation(memory::Accountant& accountant, memory::Consumer consumer)
      : accountant_(accountant), consumer_(consumer), reservation_(accountant, consumer) {}

  // `bytes` is negative for a release. Never parks or fails.
  void Add(int64_t bytes) {
    std::atomic<int64_t>& pending_bytes = shards_[GetThreadShardIndex()].pending_bytes;
    const int64_t total_bytes = pending_bytes.fetch_add(bytes, std::memory_order_relaxed) + bytes;
    if (total_bytes > kBatchBytes || total_bytes < -kBatchBytes) Flush(pending_bytes.exchange(0));
  }

  // Call it before an allocation whose number only the user bounds. Parks or throws like Reservation::Grow.
  void WaitForRoom();

 private:
  static constexpr int64_t kBatchBytes = 16 << 10;

  struct alignas(64) Shard {
    std::atomic<int64_t> pending_bytes{0};
  };

  void Flush(int64_t bytes);

  memory::Accountant& accountant_;
  const memory::Consumer consumer_;
  std::array<Shard, kShardCount> shards_;
  std::atomic<bool> has_grown_{false};
  std::mutex mutex_;
  int64_t flushed_bytes_ = 0;        // Guarded by mutex_. Negative while another shard has charges pending.
  memory::Reservation reservation_;  // Guarded by mutex_.
};

}  // namespace tusker::transaction
