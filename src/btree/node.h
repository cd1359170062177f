// The meaning of a slotted page's cells.
//
// A leaf cell is an entry; its overflow reference, if any, ends the value. An inner cell is a separator and a
// child's page id, and the child has the keys from that separator up to the next. The first separator is
// empty.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

#include "btree/prefix_range.h"
#include "btree/tree.h"
#include "page/slotted_page.h"

namespace tusker::btree {

inline constexpr size_t kReferenceBytes = sizeof(buffer::OverflowReference);

inline Entry DecodeEntry(const page::Cell& cell) {
  if (!cell.has_overflow) return {cell.key, cell.value};
  const size_t value_bytes = cell.value.size() - kReferenceBytes;
  return {cell.key,
          {cell.value.data(), value_bytes},
          Load<buffer::OverflowReference>(cell.value.data() + value_bytes)};
}

// Safe on a page that is changing, like SlottedPage.
class Node : public page::SlottedPage {
 public:
  explicit Node(const char* page) : SlottedPage(page), data_(page) {}

  page::PageId GetChild(size_t slot) const {
    const std::string_view key = GetKey(slot);
    return Load<page::PageId>(key.data() + key.size());
  }
  size_t GetStoredCellBytes(size_t slot) const {
    const page::Cell cell = GetCell(slot);
    return GetStoredBytes(cell.key.size(), cell.value.size());
  }

  // All lines of the slot array at once, so that their cache misses overlap.
  void PrefetchSlots(size_t cell_count) const {
    for (size_t offset = 64; offset < GetSlotOffset(cell_count); offset += 64)
      __builtin_prefetch(data_ + offset);
  }

  // The approximate key range of the child at `slot`, given that of this node.
  PrefixRange GetChildRange(size_t slot, const PrefixRange& range) const {
    return {slot > 0 ? LoadPrefixInPage(GetKey(slot)) : range.lower,
            slot + 1 < GetCellCount() ? LoadPrefixInPage(GetKey(slot + 1)) : range.upper};
  }

  // Returns the first slot whose key is not below `key`. `fraction`, from PrefixRange::Interpolate, only
  // affects the speed.
  size_t FindLowerBound(std::string_view key, bool& is_exact,
                        uint32_t fraction = PrefixRange::kNoFraction) const {
    size_t low = 0;
    size_t high = GetCellCount();
    is_exact = false;
    PrefetchSlots(high);
    if (fraction != PrefixRange::kNoFraction && high > 4 * kGuessRadius) {
      // Evenly spread keys are found in one round of cache misses. Others lose that round.
      const size_t guess =
          std::clamp(high * fraction / PrefixRange::kNoFraction, kGuessRadius, high - 1 - kGuessRadius);
      for (size_t slot = guess - kGuessRadius; slot <= guess + kGuessRadius; ++slot) PrefetchCell(slot);
      if (CompareKeys(GetKey(guess - kGuessRadius), key) >= 0) {
        high = guess - kGuessRadius + 1;
      } else if (CompareKeys(GetKey(guess + kGuessRadius), key) >= 0) {
        low = guess - kGuessRadius + 1;
        high = guess + kGuessRadius + 1;
      } else {
        low = guess + kGuessRadius + 1;
      }
    }
    while (low < high) {
      const size_t middle = (low + high) / 2;
      // The next probe's cache miss overlaps this one's, whichever way the comparison goes.
      PrefetchCell((low + middle) / 2);
      PrefetchCell((middle + 1 + high) / 2);
      const int order = CompareKeys(GetKey(middle), key);
      if (order == 0) {
        is_exact = true;
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  // Inline, because most keys differ within two words and a call to memcmp costs more than that.
  static int CompareKeys(std::string_view left, std::string_view right) {
    const size_t common_bytes = std::min(left.size(), right.size());
    size_t offset = 0;
    for (; offset + 8 <= common_bytes; offset += 8) {
      const auto left_word = Load<uint64_t>(left.data() + offset);
      const auto right_word = Load<uint64_t>(right.data() + offset);
      if (left_word != right_word) return SwapBytes(left_word) < SwapBytes(right_word) ? -1 : 1;
    }
    if (offset > 0 && offset < common_bytes) {  // The last word overlaps the one before it.
      const auto left_word = Load<uint64_t>(left.data() + common_bytes - 8);
      const auto right_word = Load<uint64_t>(right.data() + common_bytes - 8);
      if (left_word != right_word) return SwapBytes(left_word) < SwapBytes(right_word) ? -1 : 1;
      offset = common_bytes;
    }
    for (; offset < common_bytes; ++offset) {
      const int difference = static_cast<uint8_t>(left[offset]) - static_cast<uint8_t>(right[offset]);
      if (difference != 0) return difference;
    }
    return static_cast<int>(left.size()) - static_cast<int>(right.size());
  }

 private:
  static constexpr size_t kGuessRadius = 2;

  // Reads past the key's end, which a page allows.
  static KeyPrefix LoadPrefixInPage(std::string_view key) {
    const KeyPrefix prefix =
        KeyPrefix{LoadBigEndian<uint64_t>(key.data())} << 64 | LoadBigEndian<uint64_t>(key.data() + 8);
    return key.size() >= sizeof prefix ? prefix : prefix & ~(~KeyPrefix{0} >> 8 * key.size());
  }

  const char* data_;
};

static_assert(Node::GetStoredBytes(kMaxEntryBytes, kReferenceBytes) <= Node::kCapacityBytes);
// An inner node has room for three children.
static_assert(Node::GetStoredBytes(0, sizeof(page::PageId)) +
                  2 * Node::GetStoredBytes(kMaxKeyBytes, sizeof(page::PageId)) <=
              Node::kCapacityBytes);

}  // namespace tusker::btree
