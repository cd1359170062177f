#include <bit>
#include <optional>

#include "btree/node.h"
#include "btree/node_operations.h"
#include "btree/path.h"
#include "btree/structure.h"
#include "common/fault_injection.h"

namespace tusker::btree {
namespace {

using buffer::LatchedPage;
using buffer::MiniTransaction;

constexpr size_t kUnderfullBytes = Node::kCapacityBytes / 4;
// A merged node keeps some room, so that it does not split again at once.
constexpr size_t kMaxMergedBytes = Node::kCapacityBytes * 3 / 4;
constexpr int kMaxConflictCount = 4;

enum class MergeOutcome : uint8_t { kMerged, kNotMerged, kConflict };

// Merges the children at `left_slot` and the next slot, if they fit in one node.
bool TryMergeChildren(MiniTransaction& mini_transaction, const LatchedPage& parent, size_t left_slot,
                      const LatchedPage& left, const LatchedPage& right) {
  const Node left_node(left.data);
  const Node right_node(right.data);
  if (left_node.GetLevel() != right_node.GetLevel()) return false;  // The tree is being dropped.
  const std::string_view separator = Node(parent.data).GetKey(left_slot + 1);

  if (left_node.GetCellCount() == 0) {
    mini_transaction.Apply(parent, page::Operation::PatchValue(left_slot, 0, EncodeChild(right.page_id)));
    FreeNode(mini_transaction, left);
  } else {
    const size_t merged_bytes =
        left_node.GetUsedBytes() + right_node.GetUsedBytes() + (left_node.IsLeaf() ? 0 : separator.size());
    const size_t min_cell_count = std::min(left_node.GetCellCount(), right_node.GetCellCount());
    const bool is_degenerate = min_cell_count == (left_node.IsLeaf() ? 0 : 1);
    if (merged_bytes > (is_degenerate ? Node::kCapacityBytes : kMaxMergedBytes)) return false;
    if (!left_node.IsLeaf()) {
      InsertChild(mini_transaction, left, left_node.GetCellCount(), separator, right_node.GetChild(0));
    }
    AppendCells(mini_transaction, left, right_node, left_node.IsLeaf() ? 0 : 1);
    FreeNode(mini_transaction, right);
  }
  mini_transaction.Apply(parent, page::Operation::EraseCells(left_slot + 1, 1));
  CountRarePath("btree_merge");
  return true;
}

// Merges the child of `parent_step` with the neighbor on the side of `direction`.
MergeOutcome MergeWithNeighbor(const Tree& tree, const PathStep& parent_step, const PathStep& step,
                               int direction) {
  const int64_t neighbor_slot = int64_t{parent_step.slot} + direction;
  if (neighbor_slot < 0 || neighbor_slot >= parent_step.cell_count) return MergeOutcome::kNotMerged;
  page::PageId neighbor_page_id = page::kNoPage;
  {
    const buffer::OptimisticReadScope scope;
    neighbor_page_id = Node(parent_step.page.data).GetChild(neighbor_slot);
  }
  if (!parent_step.page.IsUnchanged()) return MergeOutcome::kConflict;
  const buffer::OptimisticPage neighbor_page =
      tree.GetPool().FindPage(neighbor_page_id, buffer::AccessHint::kScan);

  MiniTransaction mini_transaction(tree.GetPool(), buffer::Admission::kAdmitted);
  const std::optional<LatchedPage> parent = mini_transaction.TryLatch(parent_step.page);
  const std::optional<LatchedPage> node = parent ? mini_transaction.TryLatch(step.page) : std::nullopt;
  const std::optional<LatchedPage> neighbor = node ? mini_transaction.TryLatch(neighbor_page) : std::nullopt;
  if (!neighbor) return MergeOutcome::kConflict;
  const bool is_merged =
      direction < 0 ? TryMergeChildren(mini_transaction, *parent, neighbor_slot, *neighbor, *node)
                    : TryMergeChildren(mini_transaction, *parent, parent_step.slot, *node, *neighbor);
  return is_merged ? MergeOutcome::kMerged : MergeOutcome::kNotMerged;
}

// Moves the content of the root's only child into the root.
MergeOutcome RemoveLevel(const Tree& tree, const Path& path) {
  MiniTransaction mini_transaction(tree.GetPool(), buffer::Admission::kAdmitted);
  const std::optional<LatchedPage> root = mini_transaction.TryLatch(path[0].page);
  const std::optional<LatchedPage> child = root ? mini_transaction.TryLatch(path[1].page) : std::nullopt;
  if (!child) return MergeOutcome::kConflict;
  mini_transaction.Apply(*root, page::Operation::Format(page::PageType::kTree, path[1].level));
  AppendCells(mini_transaction, *root, Node(child->data), 0);
  FreeNode(mini_transaction, *child);
  return MergeOutcome::kMerged;
}

MergeOutcome MergeOnce(const Tree& tree, const Path& path) {
  for (size_t depth = path.size() - 1; depth > 0; --depth) {
    bool is_underfull = false;
    {
      const buffer::OptimisticReadScope scope;
      is_underfull = Node(path[depth].page.data).GetUsedBytes() < kUnderfullBytes;
    }
    if (!is_underfull || (path[depth].level > 0 && !std::has_single_bit(path[depth].cell_count))) continue;
    for (const int direction : {-1, 1}) {
      const MergeOutcome outcome = MergeWithNeighbor(tree, path[depth - 1], path[depth], direction);
      if (outcome != MergeOutcome::kNotMerged) return outcome;
    }
  }
  return path.size() > 1 && path[0].cell_count == 1 ? RemoveLevel(tree, path) : MergeOutcome::kNotMerged;
}

}  // namespace

bool ShouldTryMerge(const char* node_data) {
  // A failed attempt reads both neighbors, so it is repeated only when the node has halved again.
  const Node node(node_data);
  return node.GetUsedBytes() < kUnderfullBytes &&
         (node.GetCellCount() == 0 || std::has_single_bit(node.GetCellCount()));
}

void MergeUnderfullNodes(const Tree& tree, std::string_view key) {
  Path path;
  for (int conflict_count = 0; conflict_count < kMaxConflictCount;) {
    FindPath(tree, {.key = key}, buffer::AccessHint::kNormal, path);
    const MergeOutcome outcome = MergeOnce(tree, path);
    if (outcome == MergeOutcome::kNotMerged) return;
    if (outcome == MergeOutcome::kConflict) ++conflict_count;
  }
}

}  // namespace tusker::btree
