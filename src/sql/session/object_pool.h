// Reuses the objects that a session needs only while it is active, so that a statement neither allocates them
// nor touches the accountant's shared counters.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "common/spin_lock.h"
#include "memory/accountant.h"
#include "transaction/thread_shard.h"

namespace tusker::sql {

// Thread-safe. T is constructed from an Accountant, and is returned to the pool in a state fit for reuse.
template <typename T>
class ObjectPool {
 public:
  struct Entry : T {
    Entry(memory::Accountant& accountant, memory::Reservation own_charge)
        : T(accountant), charge(std::move(own_charge)) {}

    memory::Reservation charge;
  };

  // `heap_bytes` is what an object in use typically allocates without charging it.
  explicit ObjectPool(memory::Accountant& accountant, int64_t heap_bytes = 0)
      : accountant_(accountant), entry_bytes_(static_cast<int64_t>(sizeof(Entry)) + heap_bytes) {}

  // May park for memory, unless `is_lock_holder`: others may be waiting for that caller to end.
  Entry* Acquire(bool is_lock_holder) {
    Shard& shard = GetShard();
    {
      const std::lock_guard lock(shard.lock);
      if (shard.count > 0) return shard.entries[--shard.count].release();
    }
    memory::Reservation charge(accountant_, memory::Consumer::kSessions);
    if (is_lock_holder) {
      charge.ForceGrow(entry_bytes_);
    } else {
      charge.Grow(entry_bytes_);
    }
    return new Entry(accountant_, std::move(charge));
  }

  void Release(Entry* entry) {
    std::unique_ptr<Entry> owner(entry);
    Shard& shard = GetShard();
    const std::lock_guard lock(shard.lock);
    if (shard.count < kShardCapacity) shard.entries[shard.count++] = std::move(owner);
  }

  // Frees the objects that are not in use.
  void Clear() {
    for (Shard& shard : shards_) {
      std::unique_lock lock(shard.lock);
      const auto entries = std::move(shard.entries);
      shard.count = 0;
      lock.unlock();
    }
  }

 private:
  static constexpr size_t kShardCapacity = 14;

  struct alignas(64) Shard {
    SpinLock lock;
    size_t count = 0;
    std::array<std::unique_ptr<Entry>, kShardCapacity> entries;
  };

  Shard& GetShard() { return shards_[transaction::GetThreadShardIndex()]; }

  memory::Accountant& accountant_;
  const int64_t entry_bytes_;
  std::array<Shard, transaction::kShardCount> shards_;
};

}  // namespace tusker::sql
