#include "btree/cursor.h"

#include <algorithm>
#include <cstring>

#include "btree/leaf_cache.h"
#include "btree/node.h"
#include "btree/node_operations.h"
#include "common/fault_injection.h"

namespace tusker::btree {
namespace {

// After this many leaves, the rest of an iteration goes through the scan ring.
constexpr uint32_t kScanLeafCount = 64;
constexpr uint32_t kFirstReadAheadLeafCount = 2;

}  // namespace

buffer::AccessHint Cursor::GetHint() const {
  return leaf_count_ >= kScanLeafCount ? buffer::AccessHint::kScan : initial_hint_;
}

bool Cursor::TryCopyCell(size_t slot) {
  if (TryCopySmallCell(slot)) return true;
  PathStep& leaf = path_.back();
  CellCopy& copy = copies_[current_index_ ^ 1];
  const buffer::OptimisticReadScope scope;
  const page::Cell cell = Node(leaf.page.data).GetCell(slot);
  const size_t cell_bytes = cell.key.size() + cell.value.size();
  if (cell_bytes > page::kPageBytes) return false;
  if (!copy.large_data) copy.large_data = std::make_unique_for_overwrite<char[]>(page::kPageBytes);
  char* const data = copy.large_data.get();
  std::memcpy(data, cell.key.data(), cell_bytes);
  if (!leaf.page.IsUnchanged()) return false;
  entry_ =
      DecodeEntry({{data, cell.key.size()}, {data + cell.key.size(), cell.value.size()}, cell.has_overflow});
  current_index_ ^= 1;
  leaf.slot = static_cast<uint32_t>(slot);
  return true;
}

void Cursor::PrefetchOverflowValues(size_t entry_count) const {
  const PathStep& leaf = path_.back();
  for (size_t slot = leaf.slot + 1; slot <= leaf.slot + entry_count && slot < leaf.cell_count; ++slot) {
    buffer::OverflowReference overflow;
    {
      const buffer::OptimisticReadScope scope;
      const page::Cell cell = Node(leaf.page.data).GetCell(slot);
      if (cell.value.size() >= kReferenceBytes) overflow = DecodeEntry(cell).overflow;
    }
    if (!leaf.page.IsUnchanged() || !tree_.GetPool().Prefetch(overflow.first_page, GetHint())) return;
  }
}

bool Cursor::PeekEntry(int distance, std::string& key, std::string& value) const {
  const PathStep& leaf = path_.back();
  const int64_t slot = int64_t{leaf.slot} + distance;
  if (slot < 0 || slot >= leaf.cell_count) return false;
  const buffer::OptimisticReadScope scope;
  const page::Cell cell = Node(leaf.page.data).GetCell(slot);
  if (cell.has_overflow || !leaf.page.IsUnchanged()) return false;
  key = cell.key;
  value = cell.value;
  return leaf.page.IsUnchanged();
}

Cursor::Outcome Cursor::MoveToNeighborLeaf(int direction) {
  if (has_leaf_only_) return Outcome::kChanged;
  // Every node that is left must be unchanged: a split would have put keys between it and its old neighbor.
  while (true) {
    if (!path_.back().page.IsUnchanged()) return Outcome::kChanged;
    PathStep& step = path_.back();
    if (step.level > 0 && (direction > 0 ? step.slot + 1 < step.cell_count : step.slot > 0)) {
      step.slot += direction;
      break;
    }
    path_.pop_back();
    if (path_.empty()) return Outcome::kEnd;
  }

  ++leaf_count_;
  const bool is_same_parent = path_.back().level == 1;
  const auto read_ahead = [&](size_t inner_step_count) {
    if (leaf_count_ < kFirstReadAheadLeafCount) return;
    read_ahead_.Advance(tree_.GetPool(), {path_.data(), inner_step_count}, direction, leaf_count_, GetHint());
  };
  if (is_same_parent) read_ahead(path_.size());
  const SearchTarget target{direction > 0 ? SearchTarget::Kind::kFirst : SearchTarget::Kind::kLast};
  bool is_exact = false;
  if (!TryDescend(tree_, target, GetHint(), path_, is_exact)) return Outcome::kChanged;
  leaf_count_ < kFirstReadAheadLeafCount ? CacheLeafAndReadAhead(tree_, path_, GetHint())
                                         : void(CacheLeaf(tree_, path_));
  if (!is_same_parent) read_ahead(path_.size() - 1);
  return Outcome::kFound;
}

Cursor::Outcome Cursor::MoveToSlot(int64_t slot, int direction) {
  while (slot < 0 || slot >= path_.back().cell_count) {
    if (const Outcome outcome = MoveToNeighborLeaf(direction); outcome != Outcome::kFound) return outcome;
    slot = direction > 0 ? 0 : int64_t{path_.back().cell_count} - 1;
  }
  if (direction > 0) {
    const buffer::OptimisticReadScope scope;
    for (size_t distance = 1; distance < kPrefetchDistance; ++distance)
      Node(path_.back().page.data).PrefetchCell(slot + distance);
  }
  return TryCopyCell(slot) ? Outcome::kFound : Outcome::kChanged;
}

Cursor::Outcome Cursor::MoveToTarget(bool is_exact, int direction, bool is_inclusive) {
  int64_t slot = path_.back().slot;
  if (direction > 0 && is_exact && !is_inclusive) ++slot;
  if (direction < 0 && !(is_exact && is_inclusive)) --slot;
  return MoveToSlot(slot, direction);
}

bool Cursor::Reposition(const SearchTarget& target, int direction, bool is_inclusive) {
  has_leaf_only_ = false;
  while (true) {
    const bool is_exact = FindPath(tree_, target, GetHint(), path_);
    CacheLeafAndReadAhead(tree_, path_, GetHint());
    const Outcome outcome = MoveToTarget(is_exact, direction, is_inclusive);
    if (outcome != Outcome::kChanged) return outcome == Outcome::kFound;
  }
}

bool Cursor::Seek(const SearchTarget& target, int direction, bool is_inclusive) {
  leaf_count_ = 0;
  read_ahead_ = {};
  LeafPosition position;
  if (target.kind == SearchTarget::Kind::kKey && TryFindCachedLeaf(tree_, target.key, GetHint(), position)) {
    has_leaf_only_ = true;
    path_.assign(1, position.step);
    if (MoveToTarget(position.exists, direction, is_inclusive) == Outcome::kFound) return true;
  }
  return Reposition(target, direction, is_inclusive);
}

bool Cursor::Step(int direction) {
  const Outcome outcome = MoveToSlot(int64_t{path_.back().slot} + direction, direction);
  if (outcome != Outcome::kChanged) return outcome == Outcome::kFound;
  if (!has_leaf_only_) CountRarePath("btree_cursor_repositioned");
  return Reposition({.key = GetEntry().key}, direction, /*is_inclusive=*/false);
}

}  // namespace tusker::btree
