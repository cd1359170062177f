#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace tusker::transaction {

// A set of values of LockRequest::sequence. Not thread-safe.
class SequenceRanges {
 public:
  // [begin, end) contains each earlier range that it overlaps.
  void Add(uint32_t begin, uint32_t end) {
    if (begin >= end) return;
    begins_.erase(begins_.upper_bound(begin), begins_.upper_bound(end));
    begins_.emplace(end, begin);
  }
  // Moves the ranges from `begin` on to `destination`.
  void MoveFrom(uint32_t begin, SequenceRanges& destination) {
    const auto first = begins_.upper_bound(begin);
    for (auto range = first; range != begins_.end(); ++range) destination.Add(range->second, range->first);
    begins_.erase(first, begins_.end());
  }

  bool Contains(uint32_t sequence) const {
    const auto range = begins_.upper_bound(sequence);
    return range != begins_.end() && range->second <= sequence;
  }
  bool IsEmpty() const { return begins_.empty(); }

 private:
  absl::btree_map<uint32_t, uint32_t> begins_;  // By the end of the range.
};

}  // namespace tusker::transaction
