// The pages of one volume that are known to be damaged, and their replacements until a checkpoint has stored
// them. Thread-safe. Never parks.
#pragma once

#include <absl/container/btree_map.h>

#include <mutex>
#include <optional>
#include <vector>

#include "storage/pages/block.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

class DamagedPages {
 public:
  struct Range {
    page::PageId first_page_id = 0;
    uint64_t end_page_id = 0;
    Lsn min_lsn = 0;  // Their replacements must include all redo through here.
  };
  struct PageState {
    bool is_damaged = false;
    BlockPointer replacement;
  };

  DamagedPages(Lsn stored_lsn, std::atomic<int64_t>& total_bytes)
      : charge_(total_bytes), stored_lsn_(stored_lsn) {}

  // Call it before the store takes redo or images through `lsn`. The index then drops those records, so the
  // replacement of a page that is found damaged later must include them.
  void RaiseStoredLsn(Lsn lsn);
  // Returns false if the page was known to be damaged. Its replacement will include the redo through
  // `min_lsn`.
  bool Add(page::PageId page_id, Lsn min_lsn);
  // `image` includes all redo through `included_lsn`. Returns false unless the page is damaged and that is
  // enough.
  bool Replace(page::PageId page_id, BlockPointer image, Lsn included_lsn);
  // Follows the write of a whole new image, whose LSN is `page_lsn`.
  void MarkStored(page::PageId page_id, Lsn page_lsn);
  // For a copy that has deleted its pages. Later calls of Add do nothing.
  void Close();

  PageState GetState(page::PageId page_id) const;
  // The first consecutive damaged pages from `first_page_id` on, or else from the start.
  std::optional<Range> FindNextRange(uint64_t first_page_id) const;
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages with a replacement at `min_lsn` or
  // later.
  std::vector<page::PageId> ListReplacedPages(Lsn min_lsn = 0, uint64_t first_page_id = 0,
                                              size_t max_count = SIZE_MAX) const;

  // These take no lock.
  size_t GetDamagedCount() const { return damaged_count_; }
  uint64_t GetFoundCount() const { return found_count_; }  // Since the node started.
  // Of the replacements. Zero only if there are none.
  int64_t GetMemoryBytes() const { return charge_.GetBytes(); }

 private:
  // Needs `mutex_`.
  void EraseReplacement(page::PageId page_id, Lsn max_lsn);

  MemoryCharge charge_;
  std::atomic<size_t> damaged_count_{0};
  std::atomic<uint64_t> found_count_{0};

  mutable std::mutex mutex_;  // Guards the members below.
  Lsn stored_lsn_;
  bool is_closed_ = false;
  absl::btree_map<page::PageId, Lsn> required_lsns_;
  absl::btree_map<page::PageId, BlockPointer> replacements_;
};

}  // namespace tusker::storage
