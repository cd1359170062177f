#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "btree/node.h"
#include "btree/path.h"
#include "btree/read_ahead.h"
#include "btree/tree.h"

namespace tusker::btree {

// Iterates in either direction. It holds no latch or pin, writes nothing shared, and may be kept across any
// wait or moved to another thread. Each move copies one entry as it is at that moment, and finds the key next
// to the current one however the tree has changed. It reads ahead after a few leaves, and treats itself as a
// scan after many. Moves may park and throw like BufferPool; the caller must hold no latch.
class Cursor {
 public:
  explicit Cursor(const Tree& tree, buffer::AccessHint hint = buffer::AccessHint::kNormal)
      : tree_(tree), initial_hint_(hint) {}
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;

  // Each returns false if there is no such entry. After that only a seek is allowed. `key` may be
  // GetEntry().key. For `read_limit` see SearchTarget.
  bool SeekAtOrAfter(std::string_view key, std::string_view read_limit = {}) {
    return Seek({.key = key, .read_limit = read_limit}, 1, true);
  }
  bool SeekAfter(std::string_view key) { return Seek({.key = key}, 1, false); }
  bool SeekAtOrBefore(std::string_view key) { return Seek({.key = key}, -1, true); }
  bool SeekBefore(std::string_view key) { return Seek({.key = key}, -1, false); }
  bool SeekToFirst() { return Seek({.kind = SearchTarget::Kind::kFirst}, 1, true); }
  bool SeekToLast() { return Seek({.kind = SearchTarget::Kind::kLast}, -1, true); }
  bool Next() { return TryCopySmallCell(path_.back().slot + 1) || Step(1); }
  bool Previous() { return Step(-1); }
  bool IsAtEndOfLeaf() const { return path_.back().slot + 1 >= path_.back().cell_count; }
  // Skips the rest of the current leaf, unless that has changed.
  bool NextLeaf() {
    path_.back().slot = path_.back().cell_count;
    return Step(1);
  }

  // Starts to read the overflow values of the next entries in the current leaf.
  void PrefetchOverflowValues(size_t entry_count) const;

  // Copies the entry that is `distance` slots from the current one, without moving or parking. Returns false
  // if it is in another leaf or has an overflow value, or if the leaf has changed.
  bool PeekEntry(int distance, std::string& key, std::string& value) const;

  // Valid until the next move.
  const Entry& GetEntry() const { return entry_; }
  // True if the current entry's leaf has not changed since the entry was copied. One load.
  bool IsUnchanged() const { return path_.back().page.IsUnchanged(); }

 private:
  enum class Outcome : uint8_t { kFound, kEnd, kChanged };

  static constexpr size_t kPrefetchDistance = 6;
  static constexpr size_t kCopyStepBytes = 64;

  struct CellCopy {
    std::unique_ptr<char[]> large_data;  // A page's worth, once an entry has needed it.
    std::array<char, 6 * kCopyStepBytes> small_data;
  };

  // The common step of a scan, without a call: `slot` is in the current leaf, which is unchanged, and its
  // cell is small. Otherwise returns false and changes nothing.
  [[gnu::always_inline]] bool TryCopySmallCell(size_t slot) {
    PathStep& leaf = path_.back();
    if (slot >= leaf.cell_count) return false;
    const buffer::OptimisticReadScope scope;
    const Node node(leaf.page.data);
    const page::Cell cell = node.GetCell(slot);
    node.PrefetchCell(slot +
                      kPrefetchDistance);  // Past the last slot it prefetches an arbitrary line of the page.
    auto& copy = copies_[current_index_ ^ 1].small_data;
    const size_t cell_bytes = cell.key.size() + cell.value.size();
    if (cell_bytes > copy.size() || cell.has_overflow) return false;
    for (size_t offset = 0; offset < cell_bytes; offset += kCopyStepBytes) {
      __builtin_memcpy(copy.data() + offset, cell.key.data() + offset, kCopyStepBytes);
      asm("");  // Keeps the compiler from turning the loop into a call of memcpy.
    }
    if (!leaf.page.IsUnchanged()) return false;
    entry_ = {{copy.data(), cell.key.size()}, {copy.data() + cell.key.size(), cell.value.size()}};
    current_index_ ^= 1;
    leaf.slot = static_cast<uint32_t>(slot);
    return true;
  }

  bool Seek(const SearchTarget& target, int direction, bool is_inclusive);
  bool Reposition(const SearchTarget& target, int direction, bool is_inclusive);
  Outcome MoveToTarget(bool is_exact, int direction, bool is_inclusive);
  bool Step(int direction);
  Outcome MoveToSlot(int64_t slot, int direction);
  Outcome MoveToNeighborLeaf(int direction);
  bool TryCopyCell(size_t slot);
  buffer::AccessHint GetHint() const;

  Tree tree_;
  buffer::AccessHint initial_hint_;
  uint32_t leaf_count_ = 0;     // Since the last seek.
  uint32_t current_index_ = 0;  // The other copy receives the next entry, until that is validated.
  bool has_leaf_only_ = false;  // The leaf came from the cache, without the nodes above it.
  ReadAhead read_ahead_;
  Path path_;
  Entry entry_;  // Points into the current copy.
  std::array<CellCopy, 2> copies_;
};

}  // namespace tusker::btree
