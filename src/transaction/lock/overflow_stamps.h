// The stamps that a bucket of the lock table has no slot for, while an older snapshot may need them.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "memory/accountant.h"
#include "transaction/types.h"

namespace tusker::transaction {

struct LockStamp {
  uint64_t name_hash = 0;
  uint64_t lsn : 62 = 0;
  uint64_t mode : 2 = 0;
};

inline std::pair<uint64_t, uint8_t> GetStampIdentity(const LockStamp& stamp) {
  return {stamp.name_hash, static_cast<uint8_t>(stamp.mode)};
}

// Takes only free memory, up to a share of the cap. Never parks or throws. Hold the lock of the bucket whose
// index is passed.
class OverflowStamps {
 public:
  // From kMedium on, stamps should be spilled. At kHigh, TryAdd is about to fail.
  enum class Load : uint8_t { kLow, kMedium, kHigh };

  OverflowStamps(memory::Accountant& accountant, size_t bucket_count)
      : accountant_(accountant), buckets_(bucket_count), reservation_(accountant, memory::Consumer::kLocks) {}

  // Returns false if there is no memory for it.
  [[nodiscard]] bool TryAdd(size_t bucket_index, LockStamp stamp);
  // The name's stamps, at most one for each mode.
  std::span<const LockStamp> Find(size_t bucket_index, uint64_t name_hash) const;
  const std::vector<LockStamp>& GetStamps(size_t bucket_index) const { return buckets_[bucket_index]; }
  // Returns how many bytes were released.
  int64_t RemoveIf(size_t bucket_index, absl::FunctionRef<bool(const LockStamp&)> should_remove);

  // These need no lock.
  bool IsEmpty() const { return stamp_count_.load(std::memory_order_relaxed) == 0; }
  Load GetLoad() const;
  static int64_t GetFixedBytes(size_t bucket_count) { return bucket_count * sizeof(Stamps); }

 private:
  using Stamps = std::vector<LockStamp>;  // Sorted by name_hash.

  bool TryGrow(Stamps& stamps);

  memory::Accountant& accountant_;
  std::vector<Stamps> buckets_;
  std::atomic<size_t> stamp_count_{0};
  std::mutex mutex_;
  memory::Reservation reservation_;  // For the capacity of the buckets. Guarded by mutex_.
};

}  // namespace tusker::transaction
