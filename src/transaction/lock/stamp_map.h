#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/types.h"

namespace tusker::transaction {

// The stamps of rarely released locks on whole tables, one for each mode. Exact for the most recently stamped
// tables, and an upper bound for the others. Thread-safe.
template <size_t kModeCount>
class StampMap {
 public:
  using Stamps = std::array<Lsn, kModeCount>;

  void Raise(uint32_t id, size_t mode, Lsn lsn) {
    const std::lock_guard lock(lock_);
    if (stamps_.size() >= kMaxEntryCount) EvictOlderHalf();
    Lsn& stamp = stamps_.try_emplace(id, evicted_stamps_).first->second[mode];
    stamp = std::max(stamp, lsn);
  }

  Stamps Get(uint32_t id) {
    const std::lock_guard lock(lock_);
    const auto entry = stamps_.find(id);
    return entry != stamps_.end() ? entry->second : evicted_stamps_;
  }

 private:
  static constexpr size_t kMaxEntryCount = 384;

  static Lsn GetNewest(const Stamps& stamps) { return *std::max_element(stamps.begin(), stamps.end()); }

  void EvictOlderHalf() {
    std::vector<Lsn> lsns;
    for (const auto& [id, stamps] : stamps_) lsns.push_back(GetNewest(stamps));
    std::nth_element(lsns.begin(), lsns.begin() + lsns.size() / 2, lsns.end());
    absl::erase_if(stamps_, [&](const auto& entry) {
      if (GetNewest(entry.second) > lsns[lsns.size() / 2]) return false;
      for (size_t mode = 0; mode < kModeCount; ++mode) {
        evicted_stamps_[mode] = std::max(evicted_stamps_[mode], entry.second[mode]);
      }
      return true;
    });
  }

  SpinLock lock_;
  absl::flat_hash_map<uint32_t, Stamps> stamps_;
  Stamps evicted_stamps_{};
};

}  // namespace tusker::transaction
