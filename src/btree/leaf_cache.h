// Remembers, for each thread, the last leaf that it used in each of a few trees. A statement tends to come
// back to one leaf: to lock and update a row that it has found, or to fetch the rows of neighboring index
// entries. Internal to this directory.
#pragma once

#include <string_view>

#include "btree/path.h"

namespace tusker::btree {

struct LeafPosition {
  PathStep step;
  bool exists = false;
  bool is_last_leaf = false;
};

// Succeeds if the remembered leaf is unchanged and certainly the one for `key`.
bool TryFindCachedLeaf(const Tree& tree, std::string_view key, buffer::AccessHint hint,
                       LeafPosition& position);
// Returns how many of the remembered leaves in a row have been the right neighbor of the one before, or zero
// if this leaf is the remembered one.
uint32_t CacheLeaf(const Tree& tree, const Path& path);
// As CacheLeaf, and reads ahead if the searches move through the tree in order, as those of a join often do.
void CacheLeafAndReadAhead(const Tree& tree, const Path& path, buffer::AccessHint hint);
// For a new version of a leaf.
void CacheLeaf(const Tree& tree, const buffer::OptimisticPage& leaf, bool is_last_leaf);

// Tries the cache, and otherwise descends and remembers the result.
LeafPosition FindLeaf(const Tree& tree, std::string_view key, buffer::AccessHint hint);

}  // namespace tusker::btree
