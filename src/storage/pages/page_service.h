// The pages of one volume: builds them from the page store and the redo index, and moves redo from the index
// to the store. It sees only log that is committed and flushed, so nothing in it is ever undone. Thread-safe.
#pragma once

#include "storage/pages/checkpoint_pacer.h"
#include "storage/pages/damaged_pages.h"
#include "storage/pages/redo_index.h"
#include "storage/runs/run_store.h"

namespace tusker::storage {

struct PageImage {
  page::PageId page_id = 0;
  BlockPointer block;  // With its checksum set, unless it is at LSN 0.
};

class PageService final : public std::enable_shared_from_this<PageService>, public CompactionListener {
 public:
  // Its memory counts toward `redo_bytes`, by default the node's.
  PageService(NodeContext& context, VolumeId volume_id, const VolumeRecord& record,
              std::atomic<int64_t>* redo_bytes = nullptr);

  PageStore& GetStore() { return *store_; }
  uint64_t GetLineageId() const { return lineage_id_; }
  DamagedPages& GetDamagedPages() { return damaged_pages_; }

  // The log thread's calls. They never park, and wait for no long critical section.

  // The end of the log that it has been given.
  Lsn GetEndLsn() const { return end_lsn_; }
  void AddCommittedLog(std::vector<SharedBytes> frames);
  // For slice frames, whose sizes do not give their end.
  void AddCommittedLog(std::vector<SharedBytes> frames, Lsn end_lsn);
  // Continues from `lsn`, which the store has reached through StorePeerImages.
  void SkipTo(Lsn lsn);
  // The epoch of the writer that may read pages: the attached one, while this copy is trusted.
  void SetReaderEpoch(std::optional<Epoch> epoch);
  // Returns true if the writer has read a page since the last call.
  bool TakeReadFlag() { return was_read_.exchange(false); }
  // Makes every call below fail or end early.
  void Cancel() { is_cancelled_ = true; }
  // Like Cancel, for a volume whose slices have taken over. It goes on tracking the end of the log.
  void DisablePages();
  bool HasPages() const { return has_pages_; }
  int64_t GetMemoryBytes() const { return index_.GetBytes() + damaged_pages_.GetMemoryBytes(); }

  // The calls of page threads and background threads. They park.

  // The page with all redo through `lsn`, at most GetEndLsn, and possibly committed redo after it. Fails with
  // kDataLoss if the page is damaged.
  absl::StatusOr<BlockPointer> BuildPage(page::PageId page_id, Lsn lsn, CachePolicy policy);
  // The same for several pages, with concurrent reads.
  std::vector<absl::StatusOr<BlockPointer>> BuildPages(const std::vector<page::PageId>& page_ids, Lsn lsn,
                                                       CachePolicy policy);
  // Answers the writer. `tail` is the log from `tail_lsn`, at most GetEndLsn, to the requested LSN: the part
  // that only the writer knows to be committed.
  absl::StatusOr<BlockPointer> ServePage(const GetPageRequest& request, Lsn tail_lsn,
                                         std::span<const SharedBytes> tail);
  // The same for ascending `page_ids`, in page_batch.cc. Returns an image piece for each, which is empty if
  // the page is damaged. It neither uses nor fills the cache of pages.
  absl::StatusOr<std::vector<std::string>> ServePageBatch(const Epoch& epoch,
                                                          std::span<const page::PageId> page_ids,
                                                          Lsn tail_lsn, std::span<const SharedBytes> tail,
                                                          DiskReadScheduler schedule_read);
  // Ascending ids, from `first_page_id` on, of up to `max_count` pages that may have changed after `lsn`.
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count);

  // These also need the store's writer role.

  // Returns the LSN through which StoreFrozenRedo will store the log.
  Lsn FreezeRedo();
  // Also stores the replacements of damaged pages. Fails with kDataLoss if a page with redo is still damaged.
  absl::Status StoreFrozenRedo(const CheckpointPacer& pacer);
  // Stores committed images from a peer, all in one leaf of the map and as new as `min_lsn`.
  absl::Status StorePeerImages(std::span<const PageImage> images, Lsn min_lsn);
  // Stores the first replacements of damaged pages, without any redo.
  absl::Status StoreReplacements();
  // Frees the index of a deleted volume.
  void DropRedo() { index_.Reset(end_lsn_); }

  // Adds the page to the damaged ones, and has it fetched from a peer. Returns the error for its reader.
  absl::Status ReportDamage(page::PageId page_id);
  // Fails with kCancelled after Cancel, and when the node stops.
  absl::Status CheckRunning() const;

 private:
  void HandleDamagedPage(page::PageId page_id) override;
  void HandleCompaction() override;
  std::unique_ptr<PageStore> MakeStore(const StoreRoot& root);
  absl::Status MakeDamageError(page::PageId page_id) const;
  bool IsReader(const Epoch& epoch);
  // Fails unless `epoch` may read pages.
  absl::Status StartServing(const Epoch& epoch, size_t page_count);
  // The records in `tail` of each of the ascending `page_ids`.
  static std::vector<std::vector<LoggedRecord>> FindTailRecords(std::span<const page::PageId> page_ids,
                                                                Lsn tail_lsn,
                                                                std::span<const SharedBytes> tail);
  // Returns nothing while the page is damaged.
  std::optional<PageUpdate> MakeFrozenUpdate(page::PageId page_id) const;
  absl::Status StoreRedoAsRun(std::vector<page::PageId> page_ids, const CheckpointPacer& pacer);
  absl::Status StoreUpdates(std::span<const PageUpdate> updates, CachePolicy policy,
                            WriteCallback on_written);

  NodeContext& context_;
  const VolumeId volume_id_;
  const uint64_t lineage_id_;
  const std::unique_ptr<PageStore> store_;
  RedoIndex index_;
  DamagedPages damaged_pages_;
  std::atomic<Lsn> end_lsn_;
  std::atomic<bool> was_read_{false};
  std::atomic<bool> is_indexing_{false};
  std::atomic<bool> is_repair_requested_{false};
  std::atomic<bool> is_cancelled_{false};
  std::atomic<bool> has_pages_{true};
  std::mutex reader_mutex_;
  std::optional<Epoch> reader_epoch_;  // Guarded by `reader_mutex_`.
};

absl::Status MakeCannotServeError();

}  // namespace tusker::storage
