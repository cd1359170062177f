// The meaning of a slotted page's cells. Internal to this directory.
//
// A leaf cell is an entry; its overflow reference, if any, ends the value. An inner cell is a separator and a
// child's page id, and the child has the keys from that separator up to the next. The first separator is
// empty.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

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
  using SlottedPage::SlottedPage;

  page::PageId GetChild(size_t slot) const {
    const std::string_view key = GetKey(slot);
    return Load<page::PageId>(key.data() + key.size());
  }
  size_t GetStoredCellBytes(size_t slot) const {
    const page::Cell cell = GetCell(slot);
    return GetStoredBytes(cell.key.size(), cell.value.size());
  }

  // Returns the first slot whose key is not below `key`.
  size_t FindLowerBound(std::string_view key, bool& is_exact) const {
    size_t low = 0;
    size_t high = GetCellCount();
    is_exact = false;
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
    for (; offset < common_bytes; ++offset) {
      const int difference = static_cast<uint8_t>(left[offset]) - static_cast<uint8_t>(right[offset]);
      if (difference != 0) return difference;
    }
    return static_cast<int>(left.size()) - static_cast<int>(right.size());
  }
};

static_assert(Node::GetStoredBytes(kMaxEntryBytes, kReferenceBytes) <= Node::kCapacityBytes);
// An inner node has room for three children.
static_assert(Node::GetStoredBytes(0, sizeof(page::PageId)) +
                  2 * Node::GetStoredBytes(kMaxKeyBytes, sizeof(page::PageId)) <=
              Node::kCapacityBytes);

}  // namespace tusker::btree
