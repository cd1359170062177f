#include "btree/read_ahead.h"

#include <algorithm>

#include "btree/node.h"

namespace tusker::btree {
namespace {

// A pass has this distance even if it does not wait, or if others fill the window.
constexpr uint32_t kBaseDistance = 64;
constexpr uint32_t kMaxRequestLeafCount = 128;
// Inner nodes are read this far ahead of the leaves that are being listed.
constexpr size_t kParentDistance = 4;

struct LeafListing {
  // Lists the subtrees of `node` from the child at `slot` on. Returns false if the listing must end.
  bool ListChildren(const PathStep& node, int64_t slot) {
    if (node.level == 1) {
      const auto remaining_count = static_cast<size_t>(direction > 0 ? node.cell_count - slot : slot + 1);
      const size_t skipped_count = std::min(skip_count, remaining_count);
      skip_count -= skipped_count;
      slot += direction * static_cast<int64_t>(skipped_count);
    }
    for (; slot >= 0 && slot < node.cell_count; slot += direction) {
      page::PageId child_id = page::kNoPage;
      {
        const buffer::OptimisticReadScope scope;
        child_id = Node(node.page.data).GetChild(slot);
      }
      if (!node.page.IsUnchanged() || leaf_ids.size() == max_count) return false;
      if (node.level == 1) {
        leaf_ids.push_back(child_id);
      } else if (!ListInnerChild(node, static_cast<uint32_t>(slot), child_id)) {
        return false;
      }
    }
    return true;
  }

  bool ListInnerChild(PathStep parent, uint32_t slot, page::PageId child_id) {
    parent.slot = slot;
    PrefetchChildren(pool, parent, direction, kParentDistance, buffer::AccessHint::kNormal);
    PathStep child{pool.PeekPage(child_id)};
    if (child.page.frame == nullptr) {
      pool.Prefetch(child_id);
      return false;
    }
    {
      const buffer::OptimisticReadScope scope;
      child.cell_count = Node(child.page.data).GetCellCount();
      child.level = Node(child.page.data).GetLevel();
    }
    // A drop turns an inner node into an empty leaf.
    if (!child.page.IsUnchanged() || !parent.page.IsUnchanged() || child.level + 1 != parent.level)
      return false;
    return ListChildren(child, direction > 0 ? 0 : int64_t{child.cell_count} - 1);
  }

  buffer::BufferPool& pool;
  const int direction;
  size_t skip_count;
  const size_t max_count;
  std::vector<page::PageId> leaf_ids;
};

}  // namespace

std::vector<page::PageId> ListNextLeaves(buffer::BufferPool& pool, std::span<const PathStep> path,
                                         int direction, size_t skip_count, size_t max_count) {
  LeafListing listing{pool, direction, skip_count, max_count};
  for (auto step = path.rbegin(); step != path.rend(); ++step) {
    if (!listing.ListChildren(*step, int64_t{step->slot} + direction)) break;
  }
  return std::move(listing.leaf_ids);
}

void ReadAhead::Advance(buffer::BufferPool& pool, std::span<const PathStep> path, int direction,
                        uint32_t leaf_count, buffer::AccessHint hint) {
  uint32_t ahead_count = last_requested_leaf_ - std::min(last_requested_leaf_, leaf_count);
  // A pass that ends early wastes at most twice what it has used.
  const auto get_distance = [&] { return std::min(std::max(distance_, kBaseDistance), 2 * leaf_count); };
  const uint32_t min_request_count = std::min(get_distance(), kBaseDistance) / 2;
  if (ahead_count + min_request_count > get_distance()) return;
  const auto max_distance = static_cast<uint32_t>(pool.GetMaxReadAheadCount());
  const auto room = static_cast<uint32_t>(pool.CountBulkReadRoom());
  const bool is_starved = ahead_count <= kBaseDistance / 2;
  if (!is_starved && room < min_request_count) return;

  if (ahead_count >= kBaseDistance / 4) {
    for (const page::PageId leaf_id : ListNextLeaves(pool, path, direction, ahead_count / 4, 1)) {
      if (pool.IsLoading(leaf_id)) {
        distance_ = 2 * get_distance();
      } else if (!pool.IsCached(leaf_id)) {
        distance_ /= 2;
        ahead_count = 0;
      }
    }
  }
  distance_ = std::min(distance_, max_distance);
  const uint32_t distance = std::min(get_distance(), max_distance);
  const uint32_t request_count = std::min(
      {distance - std::min(distance, ahead_count), std::max(room, min_request_count), kMaxRequestLeafCount});
  if (request_count > 0)
    ahead_count += pool.ReadAhead(ListNextLeaves(pool, path, direction, ahead_count, request_count), hint);
  last_requested_leaf_ = leaf_count + ahead_count;
}

}  // namespace tusker::btree
