#include "transaction/lock/overflow_stamps.h"

#include <algorithm>

namespace tusker::transaction {
namespace {

constexpr int64_t kCapDivisor = 32;
constexpr size_t kMinCapacity = 8;
// An allocation of 64 KiB may park or throw.
constexpr size_t kMaxCapacity = 2048;
constexpr int64_t kStampBytes = sizeof(LockStamp);

uint64_t GetNameHash(const LockStamp& stamp) { return stamp.name_hash; }

}  // namespace

bool OverflowStamps::TryAdd(size_t bucket_index, LockStamp stamp) {
  Stamps& stamps = buckets_[bucket_index];
  const auto same_name = std::ranges::equal_range(stamps, stamp.name_hash, {}, GetNameHash);
  for (LockStamp& other : same_name) {
    if (other.mode != stamp.mode) continue;
    other.lsn = std::max<Lsn>(other.lsn, stamp.lsn);
    return true;
  }
  const auto index = same_name.end() - stamps.begin();
  if (stamps.size() == stamps.capacity() && !TryGrow(stamps)) return false;
  stamps.insert(stamps.begin() + index, stamp);
  stamp_count_.fetch_add(1, std::memory_order_relaxed);
  return true;
}

bool OverflowStamps::TryGrow(Stamps& stamps) {
  const size_t capacity = std::max(kMinCapacity, 2 * stamps.capacity());
  const auto added_bytes = static_cast<int64_t>(capacity - stamps.capacity()) * kStampBytes;
  {
    const std::lock_guard lock(mutex_);
    if (capacity > kMaxCapacity ||
        reservation_.GetBytes() + added_bytes > accountant_.GetCapBytes() / kCapDivisor ||
        !reservation_.TryGrow(added_bytes)) {
      return false;
    }
  }
  stamps.reserve(capacity);
  return true;
}

OverflowStamps::Load OverflowStamps::GetLoad() const {
  if (IsEmpty()) return Load::kLow;
  const size_t max_count =
      std::min<size_t>(accountant_.GetCapBytes() / kCapDivisor / kStampBytes, kMaxCapacity * buckets_.size());
  // The capacity of a bucket may be twice its size.
  const size_t count = stamp_count_.load(std::memory_order_relaxed);
  return count > max_count / 3 ? Load::kHigh : count > max_count / 4 ? Load::kMedium : Load::kLow;
}

std::span<const LockStamp> OverflowStamps::Find(size_t bucket_index, uint64_t name_hash) const {
  return std::ranges::equal_range(buckets_[bucket_index], name_hash, {}, GetNameHash);
}

int64_t OverflowStamps::RemoveIf(size_t bucket_index,
                                 absl::FunctionRef<bool(const LockStamp&)> should_remove) {
  Stamps& stamps = buckets_[bucket_index];
  if (stamps.empty()) return 0;
  stamp_count_.fetch_sub(std::erase_if(stamps, should_remove), std::memory_order_relaxed);
  if (stamps.size() > stamps.capacity() / 4) return 0;
  const size_t old_capacity = stamps.capacity();
  stamps.shrink_to_fit();
  const auto released_bytes = static_cast<int64_t>(old_capacity - stamps.capacity()) * kStampBytes;
  const std::lock_guard lock(mutex_);
  reservation_.Shrink(released_bytes);
  return released_bytes;
}

}  // namespace tusker::transaction
