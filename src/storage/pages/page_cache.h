// One volume's pages in the node's cache.
#pragma once

#include "storage/pages/block_cache.h"

namespace tusker::storage {

enum class CachePolicy : uint8_t {
  kFill,    // Use the cache, and add what is read or written.
  kNoFill,  // For scans.
  kBypass,  // Read the disk, for scrubbing.
};

// An entry is some committed version of its page, with its checksum set. It is never invalidated: whoever
// uses it compares its LSN with the map's. Thread-safe.
class PageCache {
 public:
  explicit PageCache(BlockCache& cache) : cache_(cache), namespace_id_(cache.AllocateNamespaceId()) {}

  BlockPointer Find(page::PageId page_id) const { return cache_.Find({namespace_id_, page_id}); }
  // `is_reused` says that an earlier version was a hit.
  void Insert(page::PageId page_id, BlockPointer image, bool is_reused) const {
    cache_.Insert({namespace_id_, page_id}, std::move(image),
                  is_reused ? BlockCache::kProtected : BlockCache::kProbationary);
  }
  // See BlockCache.
  BlockPointer Peek(page::PageId page_id) const { return cache_.Peek({namespace_id_, page_id}); }
  void Replace(page::PageId page_id, const BlockPointer& expected, BlockPointer image) const {
    cache_.Replace({namespace_id_, page_id}, expected, std::move(image));
  }

 private:
  BlockCache& cache_;
  const uint64_t namespace_id_;
};

}  // namespace tusker::storage
