#include <algorithm>
#include <optional>
#include <string>

#include "btree/node.h"
#include "btree/node_operations.h"
#include "btree/path.h"
#include "btree/structure.h"
#include "common/check.h"
#include "common/fault_injection.h"

namespace tusker::btree {
namespace {

using buffer::LatchedPage;
using buffer::MiniTransaction;

// A run of ascending inserts that is this long is expected to continue.
constexpr size_t kMinAscendingRunLength = 4;
// A neighbor with less free space would soon be full too, and each move is logged.
constexpr size_t kMinNeighborFreeBytes = Node::kCapacityBytes / 5;

struct SplitPoint {
  size_t slot = 0;  // The first cell of the right node.
  std::string separator;
};

// The shortest key that is above `left` and not above `right`.
std::string_view GetShortestSeparator(std::string_view left, std::string_view right) {
  const auto common_bytes =
      std::mismatch(left.begin(), left.end(), right.begin(), right.end()).first - left.begin();
  return right.substr(0, common_bytes + 1);
}

// The first slot at which the cells before it take half of the node's bytes.
size_t FindMiddleSlot(const Node& node) {
  size_t slot = 0;
  for (size_t left_bytes = 0; left_bytes < node.GetUsedBytes() / 2; ++slot) {
    left_bytes += node.GetStoredCellBytes(slot);
  }
  return slot;
}

// At the end of the tree, ascending inserts may arrive slightly out of order.
bool IsAscendingInsert(const Node& leaf, size_t key_slot, bool is_last_leaf) {
  const size_t cell_count = leaf.GetCellCount();
  return leaf.GetAscendingRunLength(key_slot) >= std::min(kMinAscendingRunLength, cell_count) ||
         (is_last_leaf && key_slot * 10 >= cell_count * 9);
}

SplitPoint ChooseLeafSplit(const Node& leaf, std::string_view key, bool is_last_leaf) {
  const size_t cell_count = leaf.GetCellCount();
  bool exists = false;
  const size_t key_slot = leaf.FindLowerBound(key, exists);
  const auto split_before_key = [&] {
    return SplitPoint{key_slot, std::string(GetShortestSeparator(leaf.GetKey(key_slot - 1), key))};
  };
  const auto split_after_key = [&] {
    return SplitPoint{key_slot, std::string(GetShortestSeparator(key, leaf.GetKey(key_slot)))};
  };
  // Ascending inserts leave full leaves behind.
  if (!exists && (IsAscendingInsert(leaf, key_slot, is_last_leaf) || cell_count == 1)) {
    const bool is_near_end = key_slot > 0 && (key_slot == cell_count || is_last_leaf);
    return is_near_end && key_slot * 2 >= cell_count ? split_before_key() : split_after_key();
  }
  const size_t slot = std::clamp<size_t>(FindMiddleSlot(leaf), 1, cell_count - 1);
  return {slot, std::string(GetShortestSeparator(leaf.GetKey(slot - 1), leaf.GetKey(slot)))};
}

// `child_slot` is the child that needs to split next.
SplitPoint ChooseInnerSplit(const Node& node, size_t child_slot) {
  const size_t cell_count = node.GetCellCount();
  size_t slot = std::clamp<size_t>(FindMiddleSlot(node), 1, cell_count - 1);
  if (child_slot + 1 == cell_count && node.GetAscendingRunLength(cell_count) >= 2) slot = child_slot;
  // With very long separators, leave the most room on the child's side.
  if (cell_count <= 4)
    slot = std::clamp<size_t>(child_slot * 2 < cell_count ? child_slot + 1 : child_slot, 1, cell_count - 1);
  return {slot, std::string(node.GetKey(slot))};
}

// Moves the root's content into a new only child, which the next step splits like any other node.
void AddLevel(MiniTransaction& mini_transaction, const LatchedPage& root) {
  const Node node(root.data);
  const size_t level = node.GetLevel();
  const LatchedPage child = mini_transaction.AllocatePage(page::PageType::kTree, level);
  AppendCells(mini_transaction, child, node, 0);
  mini_transaction.Apply(root, page::Operation::Format(page::PageType::kTree, level + 1));
  InsertChild(mini_transaction, root, 0, {}, child.page_id);
}

void SplitNode(MiniTransaction& mini_transaction, const LatchedPage& parent, size_t parent_slot,
               const LatchedPage& left, const SplitPoint& split, buffer::AccessHint hint) {
  const Node node(left.data);
  const LatchedPage right = mini_transaction.AllocatePage(page::PageType::kTree, node.GetLevel(), hint);
  if (node.IsLeaf()) {
    AppendCells(mini_transaction, right, node, split.slot);
  } else {
    InsertChild(mini_transaction, right, 0, {}, node.GetChild(split.slot));
    AppendCells(mini_transaction, right, node, split.slot + 1);
  }
  // Also when no cell moves: the key range has changed, so the version must.
  mini_transaction.Apply(left, page::Operation::EraseCells(split.slot, node.GetCellCount() - split.slot));
  InsertChild(mini_transaction, parent, parent_slot + 1, split.separator, right.page_id);
}

// Moves cells from the fuller of two adjacent leaves to the other, until they are about equally full.
// `right_slot` is that of `right` in `parent`. Returns false, and changes nothing, unless both then have
// `needed_bytes` free.
bool TryBalanceLeaves(MiniTransaction& mini_transaction, const LatchedPage& parent, size_t right_slot,
                      const LatchedPage& left, const LatchedPage& right, size_t needed_bytes) {
  const bool moves_left = Node(left.data).GetFreeBytes() > Node(right.data).GetFreeBytes();
  const LatchedPage& source_page = moves_left ? right : left;
  const LatchedPage& destination_page = moves_left ? left : right;
  const Node source(source_page.data);
  const Node destination(destination_page.data);
  const size_t cell_count = source.GetCellCount();
  size_t moved_count = 0;
  size_t moved_bytes = 0;
  for (; moved_count + 1 < cell_count; ++moved_count) {
    const size_t cell_bytes =
        source.GetStoredCellBytes(moves_left ? moved_count : cell_count - 1 - moved_count);
    if (source.GetFreeBytes() + 2 * (moved_bytes + cell_bytes) > destination.GetFreeBytes()) break;
    moved_bytes += cell_bytes;
  }
  if (moved_count == 0 || source.GetFreeBytes() + moved_bytes < needed_bytes) return false;

  const size_t boundary_slot = moves_left ? moved_count : cell_count - moved_count;
  const std::string separator(
      GetShortestSeparator(source.GetKey(boundary_slot - 1), source.GetKey(boundary_slot)));
  const Node parent_node(parent.data);
  if (separator.size() > parent_node.GetKey(right_slot).size() + parent_node.GetFreeBytes()) return false;

  const size_t first_slot = moves_left ? 0 : boundary_slot;
  CopyCells(mini_transaction, destination_page, moves_left ? destination.GetCellCount() : 0, source,
            first_slot, first_slot + moved_count);
  mini_transaction.Apply(source_page, page::Operation::EraseCells(first_slot, moved_count));
  mini_transaction.Apply(parent, page::Operation::EraseCells(right_slot, 1));
  InsertChild(mini_transaction, parent, right_slot, separator, right.page_id);
  CountRarePath("btree_leaves_balanced");
  return true;
}

// Makes room in `leaf`, the child at `slot`, by moving cells to the neighbor with the most free space. Reads
// no page from storage. Under random inserts, splits alone leave the leaves only 50 to 70% full.
bool TryMoveCellsToNeighbor(buffer::BufferPool& pool, MiniTransaction& mini_transaction,
                            const LatchedPage& parent, size_t slot, const LatchedPage& leaf,
                            size_t needed_bytes) {
  const Node parent_node(parent.data);
  buffer::OptimisticPage best_page;
  size_t best_slot = slot;
  size_t best_free_bytes = kMinNeighborFreeBytes;
  for (const size_t neighbor_slot : {slot - 1, slot + 1}) {
    if (neighbor_slot >= parent_node.GetCellCount()) continue;  // Includes the underflow of slot 0.
    const buffer::OptimisticPage page = pool.PeekPage(parent_node.GetChild(neighbor_slot));
    if (page.frame == nullptr) continue;
    const buffer::OptimisticReadScope scope;
    const Node node(page.data);
    if (!node.IsLeaf() || node.GetFreeBytes() < best_free_bytes) continue;
    best_page = page;
    best_slot = neighbor_slot;
    best_free_bytes = node.GetFreeBytes();
  }
  const std::optional<LatchedPage> neighbor =
      best_slot != slot ? mini_transaction.TryLatch(best_page) : std::nullopt;
  if (!neighbor) return false;
  return best_slot < slot
             ? TryBalanceLeaves(mini_transaction, parent, slot, *neighbor, leaf, needed_bytes)
             : TryBalanceLeaves(mini_transaction, parent, best_slot, leaf, *neighbor, needed_bytes);
}

}  // namespace

void SplitForInsert(const Tree& tree, std::string_view key, size_t value_bytes, buffer::AccessHint hint) {
  MiniTransaction mini_transaction(tree.GetPool(), buffer::Admission::kAdmitted);
  Path path;
  const bool exists = FindPath(tree, {.key = key}, hint, path);
  for (size_t depth = path.size(); depth-- > 0;) {
    const std::optional<LatchedPage> page = mini_transaction.TryLatch(path[depth].page);
    if (!page) return;
    const Node node(page->data);
    if (node.IsLeaf() && HasRoomInLeaf(node, path[depth].slot, exists, key.size(), value_bytes)) return;
    if (depth == 0) return AddLevel(mini_transaction, *page);

    const std::optional<LatchedPage> parent = mini_transaction.TryLatch(path[depth - 1].page);
    if (!parent) return;
    if (node.IsLeaf() && (exists || !IsAscendingInsert(node, path[depth].slot, IsLastLeaf(path))) &&
        TryMoveCellsToNeighbor(tree.GetPool(), mini_transaction, *parent, path[depth - 1].slot, *page,
                               Node::GetStoredBytes(key.size(), value_bytes))) {
      return;
    }
    const SplitPoint split = node.IsLeaf() ? ChooseLeafSplit(node, key, IsLastLeaf(path))
                                           : ChooseInnerSplit(node, path[depth].slot);
    if (Node::GetStoredBytes(split.separator.size(), sizeof(page::PageId)) <=
        Node(parent->data).GetFreeBytes()) {
      return SplitNode(mini_transaction, *parent, path[depth - 1].slot, *page, split,
                       node.IsLeaf() ? hint : buffer::AccessHint::kNormal);
    }
    CountRarePath("btree_inner_split");
    mini_transaction.Commit();
  }
}

}  // namespace tusker::btree
