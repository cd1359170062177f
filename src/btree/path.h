// Optimistic descents. Internal to this directory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string_view>

#include "btree/prefix_range.h"
#include "btree/tree.h"

namespace tusker::btree {

struct PathStep {
  buffer::OptimisticPage page;
  // In an inner node, the child taken. In the leaf, the first slot whose key is not below the key sought.
  uint32_t slot = 0;
  uint32_t cell_count = 0;
  uint32_t level = 0;
};

// From the root to a leaf. Each node was its parent's child at some moment while it had the recorded version.
using Path = absl::InlinedVector<PathStep, 6>;

// What a descent looks for: a key, or an end of the subtree.
struct SearchTarget {
  enum class Kind : uint8_t { kKey, kFirst, kLast };

  Kind kind = Kind::kKey;
  std::string_view key;
  // If not empty, the caller will read on up to this key. A few leaves are then read from storage together.
  std::string_view read_limit;
};

// Replaces `path` by the one to the target's leaf. Returns true if the leaf has the key itself. `hint`
// applies to the leaf.
bool FindPath(const Tree& tree, const SearchTarget& target, buffer::AccessHint hint, Path& path);

// The approximate key range of the last node of `path`, from its parent.
PrefixRange GetLastNodeRange(const Path& path);

// Extends `path`, which is empty or ends in an inner node, down to `lowest_level`. Returns false if a node
// changed.
bool TryDescend(const Tree& tree, const SearchTarget& target, buffer::AccessHint hint, Path& path,
                bool& is_exact, uint32_t lowest_level = 0);

// Prefetches up to `child_count` children of `parent` that follow (direction 1) or precede (-1) its slot.
void PrefetchChildren(buffer::BufferPool& pool, const PathStep& parent, int direction, size_t child_count,
                      buffer::AccessHint hint);

}  // namespace tusker::btree
