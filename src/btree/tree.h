// B+trees from byte strings to byte strings, in memcmp order. See also cursor.h and entry_editor.h.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "buffer/overflow.h"

namespace tusker::btree {

inline constexpr size_t kMaxKeyBytes = 4064;
// The limit on a key and its value together. More goes into the entry's overflow value, which is extra. An
// entry near the limit has a leaf to itself, so callers move values out earlier, at about half of it.
inline constexpr size_t kMaxEntryBytes = 8140;

// The tree stores `overflow` and returns it. It frees overflow values only in DropSomePages.
struct Entry {
  std::string_view key;
  std::string_view value;
  buffer::OverflowReference overflow;
};

struct SizeEstimate {
  int64_t entry_count = 0;
  int64_t leaf_count = 0;
};

// A handle that is cheap to copy. Thread-safe. Every call may park and throw like BufferPool, and the caller
// must hold no latch.
class Tree {
 public:
  // Allocates an empty tree and returns its root page, which never changes. Latches the allocator.
  static page::PageId Create(buffer::MiniTransaction& mini_transaction);
  // Makes one of the fixed pages the root of an empty tree.
  static void CreateAt(buffer::MiniTransaction& mini_transaction, page::PageId root_page);

  Tree(buffer::BufferPool& pool, page::PageId root_page) : pool_(&pool), root_page_(root_page) {}

  buffer::BufferPool& GetPool() const { return *pool_; }
  page::PageId GetRootPage() const { return root_page_; }

  // Returns false if there is no such key.
  bool Get(std::string_view key, std::string& value, buffer::OverflowReference* overflow = nullptr) const;

  // Each is a mini-transaction of its own, and returns its LSN. Erase returns 0 if there is no such key.
  page::Lsn Put(std::string_view key, std::string_view value) const;
  page::Lsn Erase(std::string_view key) const;

  // Inserts with one descent and one mini-transaction per leaf; ascending keys fill their leaves. Stops at a
  // key that exists, and returns the number of entries inserted.
  size_t InsertSorted(std::span<const Entry> entries) const;

  // Frees up to `page_count` nodes with their overflow values, and returns true when only the empty root is
  // left. The caller then frees that with MiniTransaction::FreePage. Resumes correctly after a crash.
  bool DropSomePages(size_t page_count) const;

  // Starts to read the leaves of `keys` that are not cached. Waits only for inner nodes.
  void ReadLeavesAhead(std::span<const std::string_view> keys) const;

  // From a few descents. Exact for a tree of one page.
  SizeEstimate EstimateSize() const;
  // The first key of a leaf that `seed` picks, roughly uniformly. Empty if that leaf is.
  std::string SampleKey(uint64_t seed) const;
  // The same for each seed, with concurrent reads.
  std::vector<std::string> SampleKeys(std::span<const uint64_t> seeds) const;
  // The approximate fraction of the entries that are below `key`, from one descent.
  double EstimatePosition(std::string_view key) const;

 private:
  buffer::BufferPool* pool_;
  page::PageId root_page_;
};

}  // namespace tusker::btree
