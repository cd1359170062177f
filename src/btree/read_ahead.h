// Reads the leaves that a pass over a tree is about to reach. Internal to this directory.
#pragma once

#include <span>

#include "btree/path.h"

namespace tusker::btree {

// The state of one pass. Its distance grows while the pass catches up with its reads, up to the pool's limit,
// and falls if leaves are evicted before the pass reaches them. No call parks.
class ReadAhead {
 public:
  // Call it when the pass moves to its leaf number `leaf_count`, which must rise from call to call. `path`
  // ends in that leaf's parent, at the leaf's slot. `direction` is 1 or -1.
  void Advance(buffer::BufferPool& pool, std::span<const PathStep> path, int direction, uint32_t leaf_count,
               buffer::AccessHint hint);

 private:
  uint32_t distance_ = 0;
  uint32_t last_requested_leaf_ = 0;  // As a `leaf_count`.
};

// Up to `max_count` ids of leaves after the one that `path` is at (see Advance), without the first
// `skip_count`. It stops at an inner node that is not cached, and starts to read that.
std::vector<page::PageId> ListNextLeaves(buffer::BufferPool& pool, std::span<const PathStep> path,
                                         int direction, size_t skip_count, size_t max_count);

}  // namespace tusker::btree
