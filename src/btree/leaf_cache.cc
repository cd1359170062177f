#include "btree/leaf_cache.h"

#include <array>

#include "btree/node.h"
#include "btree/node_operations.h"
#include "btree/read_ahead.h"
#include "io/fiber.h"

namespace tusker::btree {
namespace {

// A leaf that is unchanged is still in its tree, and its key range has not shrunk.
struct CachedLeaf {
  uint64_t pool_id = 0;  // Unlike the pool's address, never reused.
  page::PageId root_page = page::kNoPage;
  bool is_last_leaf = false;
  uint32_t run_length = 0;  // See CacheLeaf.
  buffer::OptimisticPage page;
  PrefixRange range;     // Rejects most other keys without a cache miss in the leaf.
  ReadAhead read_ahead;  // Of the run.
};

constexpr int kCacheIndexBits = 6;
constinit thread_local std::array<CachedLeaf, 1 << kCacheIndexBits> cached_leaves;

TUSKER_THREAD_LOCAL_ACCESSOR CachedLeaf& GetCachedLeaf(const Tree& tree) {
  return cached_leaves[tree.GetRootPage() * 0x9e3779b1U >> (32 - kCacheIndexBits)];
}

}  // namespace

bool TryFindCachedLeaf(const Tree& tree, std::string_view key, buffer::AccessHint hint,
                       LeafPosition& position) {
  const CachedLeaf& cached = GetCachedLeaf(tree);
  const KeyPrefix prefix = MakeKeyPrefix(key);
  if (cached.root_page != tree.GetRootPage() || cached.pool_id != tree.GetPool().GetId() ||
      !cached.range.MayContain(prefix) || !cached.page.IsUnchanged()) {
    return false;
  }
  {
    const buffer::OptimisticReadScope scope;
    const Node leaf(cached.page.data);
    const size_t cell_count = leaf.GetCellCount();
    if (cell_count == 0 || Node::CompareKeys(leaf.GetKey(0), key) > 0) return false;
    position.exists = false;
    size_t slot = cell_count;
    if (Node::CompareKeys(leaf.GetKey(cell_count - 1), key) >= 0) {
      slot = leaf.FindLowerBound(key, position.exists, cached.range.Interpolate(prefix));
    } else if (!cached.is_last_leaf) {
      return false;
    }
    position.step = {cached.page, static_cast<uint32_t>(slot), static_cast<uint32_t>(cell_count)};
    position.is_last_leaf = cached.is_last_leaf;
  }
  return tree.GetPool().RevisitPage(cached.page, hint);
}

void CacheLeaf(const Tree& tree, const buffer::OptimisticPage& leaf, bool is_last_leaf) {
  CachedLeaf& cached = GetCachedLeaf(tree);
  if (cached.page.frame != leaf.frame) cached.range = {};
  cached = {tree.GetPool().GetId(), tree.GetRootPage(), is_last_leaf, cached.run_length, leaf,
            cached.range,           cached.read_ahead};
}

uint32_t CacheLeaf(const Tree& tree, const Path& path) {
  CachedLeaf& cached = GetCachedLeaf(tree);
  const PrefixRange range = GetLastNodeRange(path);
  // What another pool has left in the cache must not decide about reads, or a simulation would not replay.
  const bool is_same_tree =
      cached.pool_id == tree.GetPool().GetId() && cached.root_page == tree.GetRootPage();
  const bool is_same_leaf = is_same_tree && cached.page.frame == path.back().page.frame;
  const bool is_neighbor =
      is_same_tree && (range.lower == cached.range.upper ||
                       (range.lower == 0 && cached.range.upper == PrefixRange::kUnbounded));
  const uint32_t run_length = is_same_leaf ? cached.run_length : is_neighbor ? cached.run_length + 1 : 0;
  cached = {tree.GetPool().GetId(),
            tree.GetRootPage(),
            IsLastLeaf(path),
            run_length,
            path.back().page,
            range,
            run_length > 0 ? cached.read_ahead : ReadAhead()};
  return is_same_leaf ? 0 : run_length;
}

void CacheLeafAndReadAhead(const Tree& tree, const Path& path, buffer::AccessHint hint) {
  constexpr uint32_t kMinRunLength = 4;
  const uint32_t run_length = CacheLeaf(tree, path);
  if (run_length < kMinRunLength) return;
  GetCachedLeaf(tree).read_ahead.Advance(tree.GetPool(), {path.data(), path.size() - 1}, /*direction=*/1,
                                         run_length, hint);
}

LeafPosition FindLeaf(const Tree& tree, std::string_view key, buffer::AccessHint hint) {
  LeafPosition position;
  if (TryFindCachedLeaf(tree, key, hint, position)) return position;
  Path path;
  position.exists = FindPath(tree, {.key = key}, hint, path);
  position.step = path.back();
  position.is_last_leaf = IsLastLeaf(path);
  CacheLeafAndReadAhead(tree, path, hint);
  return position;
}

}  // namespace tusker::btree
