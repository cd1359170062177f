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
  if (!exists) {
    // Ascending inserts leave full leaves behind. At the end of the tree they may arrive slightly out of
    // order.
    const bool is_ascending =
        leaf.GetAscendingRunLength(key_slot) >= std::min(kMinAscendingRunLength, cell_count) ||
        (is_last_leaf && key_slot * 10 >= cell_count * 9);
    if (is_ascending || cell_count == 1) {
      const bool is_near_end = key_slot > 0 && (key_slot == cell_count || is_last_leaf);
      return is_near_end && key_slot * 2 >= cell_count ? split_before_key() : split_after_key();
    }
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
