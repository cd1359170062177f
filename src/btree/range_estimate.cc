#include "btree/range_estimate.h"

#include <algorithm>

#include "btree/path.h"

namespace tusker::btree {
namespace {

// The leaves at the ends of a queue are nearly empty, and say nothing about those between them.
constexpr uint32_t kMinTypicalCellCount = 32;

uint32_t SampleLeafCellCount(const Tree& tree) {
  Path path;
  FindPath(tree, {.key = tree.SampleKey(0)}, buffer::AccessHint::kNormal, path);
  return path.back().cell_count;
}

}  // namespace

double EstimateEntryCount(const Tree& tree, std::string_view lower, std::string_view upper) {
  Path left;
  Path right;
  do {
    FindPath(tree, {.key = lower}, buffer::AccessHint::kNormal, left);
    FindPath(tree, {upper.empty() ? SearchTarget::Kind::kLast : SearchTarget::Kind::kKey, upper},
             buffer::AccessHint::kNormal, right);
  } while (left.size() != right.size());  // The root has split in between.
  if (upper.empty()) right.back().slot = right.back().cell_count;
  size_t fork_depth = 0;
  while (fork_depth + 1 < left.size() && left[fork_depth].slot == right[fork_depth].slot) ++fork_depth;
  if (left[fork_depth].slot >= right[fork_depth].slot) return 0;

  double entry_count = 0;
  double entries_per_cell = 1;
  for (size_t depth = left.size(); depth-- > fork_depth;) {
    const bool is_leaf = depth + 1 == left.size();
    const uint32_t end_slot = right[depth].slot + (depth == fork_depth ? 0 : left[depth].cell_count);
    const uint32_t first_slot = left[depth].slot + (is_leaf ? 0 : 1);
    if (end_slot > first_slot) entry_count += (end_slot - first_slot) * entries_per_cell;
    uint32_t cell_count = std::max(left[depth].cell_count, right[depth].cell_count);
    if (is_leaf && depth > fork_depth && cell_count < kMinTypicalCellCount)
      cell_count = std::max(cell_count, SampleLeafCellCount(tree));
    entries_per_cell *= std::max(cell_count, 1U);
  }
  return entry_count;
}

}  // namespace tusker::btree
