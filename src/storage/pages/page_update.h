#pragma once

#include <absl/functional/function_ref.h>

#include "storage/pages/delta_block.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// The pages in a leaf of the map of format 2. Peers exchange pages in such ranges.
inline constexpr size_t kMapFanout = 512;
// Of a page whose location is lost. It counts as damaged, and is fetched from a peer.
inline constexpr Lsn kLostLsn = ~Lsn{0};

struct PageUpdate {
  page::PageId page_id = 0;
  // If set, it replaces an older stored page. It is the zero block if the first record initializes the page.
  BlockPointer base;
  // Committed, and ascending. Those that the base or the stored page includes are skipped.
  std::vector<LoggedRecord> records;
  bool is_repair = false;  // The stored page is damaged, so `base` replaces it whatever its LSN.

  // Requires `base`.
  Lsn GetEndLsn() const {
    return std::max(records.empty() ? 0 : records.back().lsn, page::GetPageLsn(base->bytes));
  }
};

// A freed page has been formatted, and has only an LSN.
inline bool IsBlank(const Block& image) {
  return image.GetView().substr(page::kTypeOffset) == GetZeroBlock()->GetView().substr(page::kTypeOffset);
}

// Follows each write, with the fraction of the work that was done since the last call. May park, to pace it.
using WriteCallback = absl::FunctionRef<void(int64_t byte_count, double added_progress)>;

}  // namespace tusker::storage
