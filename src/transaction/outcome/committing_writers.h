// The transactions that are making the last checks of their deferred keys, or have made them and not ended.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <mutex>
#include <optional>

#include "common/spin_lock.h"
#include "transaction/types.h"

namespace tusker::transaction {

// Thread-safe, and never parks.
class CommittingWriters {
 public:
  void Add(TransactionId writer) {
    const std::lock_guard lock(lock_);
    writers_.insert(writer);
    ++addition_count_;
  }
  void Remove(TransactionId writer) {
    const std::lock_guard lock(lock_);
    writers_.erase(writer);
  }
  bool Contains(TransactionId writer) const {
    const std::lock_guard lock(lock_);
    return writers_.contains(writer);
  }
  // Empty if there are several. If a member gets the same number twice, it has been the only one meanwhile.
  std::optional<uint64_t> FindExclusivePeriod() const {
    const std::lock_guard lock(lock_);
    return writers_.size() == 1 ? std::optional(addition_count_) : std::nullopt;
  }

 private:
  mutable SpinLock lock_;
  absl::flat_hash_set<TransactionId> writers_;
  uint64_t addition_count_ = 0;
};

}  // namespace tusker::transaction
