// Stores new redo and images for the 512 pages of one leaf of the map.
//
// A leaf has up to two runs of delta blocks, sorted by page. Each merge rewrites the newer run with the new
// redo. Once that has grown, both are merged into the older run instead. A page whose delta reaches
// max_delta_bytes is folded: it gets a new image, and leaves the runs. See journal/storage-deltas.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/pages/page_blocks.h"
#include "storage/pages/page_cache.h"

namespace tusker::storage {

struct PageUpdate {
  page::PageId page_id = 0;
  // If set, it replaces an older stored page. It is the zero block if the first record initializes the page.
  BlockPointer base;
  // Committed, and ascending. Those that the base or the stored page includes are skipped.
  std::vector<LoggedRecord> records;
  bool is_repair = false;       // The stored page is damaged, so `base` replaces it whatever its LSN.
  bool has_peer_image = false;  // So a peer could read its leaf of the map.

  // Requires `base`.
  Lsn GetEndLsn() const {
    return std::max(records.empty() ? 0 : records.back().lsn, page::GetPageLsn(base->bytes));
  }
};

// A freed page has been formatted, and has only an LSN. It takes no slot.
bool IsBlank(const Block& image);

// Follows each write, with the fraction of the merge that was done since the last call. May park, to pace it.
using WriteCallback = absl::FunctionRef<void(int64_t byte_count, double added_progress)>;

struct MergeTarget {
  BlockFile& file;
  PageMap& map;
  const PageCache& cache;
  CachePolicy cache_policy;
  WriteCallback on_written;
};

// `updates` are in one leaf, and ascend by page id. Returns the pages that it found damaged and left as they
// were, ascending. After an error nothing has changed. Parks.
absl::StatusOr<std::vector<page::PageId>> MergeLeaf(const MergeTarget& target,
                                                    std::span<const PageUpdate> updates);

}  // namespace tusker::storage
