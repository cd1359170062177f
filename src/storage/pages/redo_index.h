// The redo of one volume that its page store does not include yet, by page. Never parks.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "page/redo.h"
#include "storage/options.h"
#include "storage/pages/block_cache.h"
#include "storage/pages/sharded_map.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// A page's base is its folded image if it has one, and otherwise its stored image. The index holds every
// record of the log that is newer than the base. Bases contain only committed redo.
class RedoIndex {
 public:
  RedoIndex(const StorageNodeOptions& options, int64_t& total_bytes)
      : options_(options), charge_(total_bytes) {}

  // `frame` must be well formed, and stay valid until its records are dropped.
  void AddFrame(Lsn start_lsn, std::string_view frame);
  void DropRecordsAfter(Lsn lsn);
  // Drops records, but not folded images.
  void DropAllRecords() { DropRecordsAfter(0); }
  // For a deleted volume. Drops up to `max_count` pages, and returns false if more remain.
  bool DropPages(size_t max_count);

  // The image to pass to ApplyRecords, or null if that is the stored one.
  BlockPointer FindBase(page::PageId page_id, Lsn lsn) const;
  // Returns the page as of `lsn` (or `base` if that is newer), with its checksum set. Returns null if a
  // record does not apply.
  BlockPointer ApplyRecords(page::PageId page_id, BlockPointer base, Lsn lsn, uint64_t lineage_id) const;

  void SetFoldedImage(page::PageId page_id, BlockPointer image);
  // Drops what the newly stored image, whose LSN is `page_lsn`, makes obsolete.
  void MarkStored(page::PageId page_id, Lsn page_lsn);

  // The next page that reached the folding threshold at or before `lsn`.
  bool HasPageToFold(Lsn lsn) const { return !fold_queue_.empty() && fold_queue_.front().first <= lsn; }
  std::optional<page::PageId> TakePageToFold(Lsn lsn);

  struct CheckpointPages {
    std::vector<page::PageId> page_ids;
    // Repaired as never written, so they only change the page map. A damaged map block yields up to 262,144.
    std::vector<page::PageId> unwritten_page_ids;
  };
  // Examines a bounded number of pages from `first_page_id` on, and appends those that a checkpoint at `lsn`
  // must store to `pages`, until it has `max_count` page_ids. Returns the id to continue from, or
  // kPageIdLimit.
  uint64_t CollectPagesThrough(Lsn lsn, uint64_t first_page_id, size_t max_count,
                               CheckpointPages& pages) const;
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages with changes after `lsn`.
  std::vector<page::PageId> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count) const;

  bool HasFoldedImage(page::PageId page_id) const;
  bool HasFoldedImages() const { return folded_count_ > 0; }
  int64_t GetBytes() const { return charge_.GetBytes(); }

 private:
  struct Record {
    Lsn lsn;
    Lsn previous_lsn;
    std::string_view body;

    page::RedoRecord GetRedo(page::PageId page_id) const { return {page_id, previous_lsn, body}; }
    // The first test usually spares a cache miss on the body.
    bool InitializesPage() const { return previous_lsn == 0 && GetRedo(0).InitializesPage(); }
  };
  struct PendingPage {
    std::vector<Record> records;
    BlockPointer folded_image;
    uint32_t body_bytes = 0;
    bool is_queued = false;

    int64_t GetMemoryBytes() const;
  };

  PendingPage& FindOrAddPage(page::PageId page_id);
  // Calls `change` on the page if it is pending, and maintains the accounting. Erases the page if nothing
  // remains.
  template <typename Change>
  void UpdatePage(page::PageId page_id, Change change);
  void AddRecord(page::PageId page_id, const Record& record);
  void QueueIfFoldable(page::PageId page_id, PendingPage& page);

  const StorageNodeOptions& options_;
  MemoryCharge charge_;
  ShardedMap<page::PageId, PendingPage> pages_;
  absl::btree_set<page::PageId> page_ids_;  // The keys of pages_, for iterating in order.
  int64_t folded_count_ = 0;
  std::deque<std::pair<Lsn, page::PageId>> fold_queue_;
};

}  // namespace tusker::storage
