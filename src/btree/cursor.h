#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "btree/path.h"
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

  // Each returns false if there is no such entry. After that only a seek is allowed. `key` may be
  // GetEntry().key.
  bool SeekAtOrAfter(std::string_view key) { return Seek({.key = key}, 1, true); }
  bool SeekAfter(std::string_view key) { return Seek({.key = key}, 1, false); }
  bool SeekAtOrBefore(std::string_view key) { return Seek({.key = key}, -1, true); }
  bool SeekBefore(std::string_view key) { return Seek({.key = key}, -1, false); }
  bool SeekToFirst() { return Seek({.kind = SearchTarget::Kind::kFirst}, 1, true); }
  bool SeekToLast() { return Seek({.kind = SearchTarget::Kind::kLast}, -1, true); }
  bool Next() { return Step(1); }
  bool Previous() { return Step(-1); }
  // Skips the rest of the current leaf, unless that has changed.
  bool NextLeaf() {
    path_.back().slot = path_.back().cell_count;
    return Step(1);
  }

  // Valid until the next move.
  Entry GetEntry() const;
  // True if the current entry's leaf has not changed since the entry was copied. One load.
  bool IsUnchanged() const { return path_.back().page.IsUnchanged(); }

 private:
  enum class Outcome : uint8_t { kFound, kEnd, kChanged };

  struct CellCopy {
    const char* GetData() const { return large_data ? large_data.get() : small_data.data(); }

    uint32_t key_bytes = 0;
    uint32_t value_bytes = 0;
    bool has_overflow = false;
    std::unique_ptr<char[]> large_data;  // A page's worth, once an entry has needed it.
    std::array<char, 384> small_data;
  };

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
  Path path_;
  std::array<CellCopy, 2> copies_;
};

}  // namespace tusker::btree
