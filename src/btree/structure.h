// Splits and merges. Each is one mini-transaction on a parent and its children, and leaves a valid tree. They
// never wait for one node's latch while they hold another's. Internal to this directory.
#pragma once

#include <cstddef>
#include <string_view>

#include "btree/tree.h"

namespace tusker::btree {

// One step toward room for `key` with a cell value of `value_bytes`: moves cells of its leaf to a neighbor,
// splits the leaf or an ancestor, or does nothing if the tree has changed. The caller checks again. Hold no
// latch.
void SplitForInsert(const Tree& tree, std::string_view key, size_t value_bytes, buffer::AccessHint hint);

// True for a node that has become worth a merge attempt.
bool ShouldTryMerge(const char* node_data);
// Merges underfull nodes on the path to `key` with their neighbors, where that fits. Hold no latch.
void MergeUnderfullNodes(const Tree& tree, std::string_view key);

}  // namespace tusker::btree
