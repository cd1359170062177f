// The pages of a whole volume, or of one slice of it, on this node: their checkpoints, publication, free
// space and scrubs. Its owner supplies the committed log, and stores the roots. Log thread only.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

// What the owner stores durably.
struct PublishedPages {
  Lsn checkpoint_lsn = 0;  // The pages under `root` include all redo through here.
  StoreRoot root;
  PageCopyProgress copy_progress;
};

struct ShardOptions {
  VolumeId store_id = 0;  // The owner in the names of its files.
  uint64_t lineage_id = 0;
  // A whole volume is slice 0 of 1.
  uint32_t slice_count = 1;
  uint32_t slice_index = 0;
  DiskShare disk_floor = kWholePagesFloor;
  std::atomic<int64_t>* redo_bytes = nullptr;  // See PageService.
  // Calls Publish with the current checkpoint. Only the holder of the writer role causes a call.
  std::function<absl::Status()> publish_pages;
};

using ShardFilter = absl::FunctionRef<bool(VolumeId store_id)>;

class PageShard {
 public:
  // Returns once the root is durable, and no restart can find an earlier one. Parks.
  using RootWriter = absl::FunctionRef<absl::Status(const PublishedPages&)>;

  PageShard(NodeContext& context, ShardOptions options, PublishedPages published);

  NodeContext& GetContext() const { return context_; }
  const ShardOptions& GetOptions() const { return options_; }
  // Shared with the reads in progress.
  const std::shared_ptr<PageService>& GetPages() const { return pages_; }
  // These two describe the last root that is known to be durable.
  Lsn GetCheckpointLsn() const { return checkpoint_lsn_; }
  const StoreRoot& GetRoot() const { return root_; }
  // It must describe flushed pages. The next publication stores it.
  PageCopyProgress& GetCopyProgress() { return copy_progress_; }
  // True if ReclaimSpace may free something: after a start, a page copy, or a call that has left merges.
  bool MayHaveReplacedPages() const { return may_have_replaced_pages_; }
  void MarkPagesReplaced() { may_have_replaced_pages_ = true; }

  // Returns the last durable root, with its files linked under the names of `owner_id`. They then stay,
  // whatever becomes of this shard, until a shard of that owner deletes them or a start finds them without a
  // record.
  //
  // It first waits a bounded time for a checkpoint at `min_lsn`, so the result's may be lower. It repeats
  // `request_checkpoint`, which must not park, and returns whether one is in progress or a refusal. Parks.
  absl::StatusOr<PublishedPages> PinRoot(VolumeId owner_id, Lsn min_lsn,
                                         absl::FunctionRef<absl::StatusOr<bool>()> request_checkpoint);

  // These two park.
  uint64_t GetAvailableBytes() const { return context_.disk_budget.GetAvailableBytes(options_.disk_floor); }
  // True if the disk has room for the folds of only a few partitions.
  bool IsSpaceLow() const;

  // Grants the writer role, which the calls below need. They park.
  Semaphore& GetStoreMutex() { return store_mutex_; }
  // A checkpoint is FreezeRedo, StoreFrozenRedo and Publish, at an LSN no higher than the first one's result.
  Lsn FreezeRedo();
  absl::Status StoreFrozenRedo(const CheckpointPacer& pacer);
  // Frees the files that the new root has superseded.
  absl::Status Publish(Lsn checkpoint_lsn, RootWriter write_root);
  // The first step of Publish. The root is empty once the page service has been disabled.
  absl::StatusOr<StoreRoot> FlushPages();
  // See PageService::StorePeerImages.
  absl::Status StoreImages(std::span<const PageImage> images, Lsn min_lsn);
  // Follows the publication of a page copy, and continues the log from its LSN.
  void SkipToCheckpoint();
  // Merges while IsSpaceLow and that frees more, and publishes each result.
  absl::Status ReclaimSpace();

  // These park, and take the writer role themselves.
  // Reads every stored page. It calls `repair_pages` after each of its two passes has reported its damage.
  absl::Status Scrub(absl::FunctionRef<void()> repair_pages);
  absl::StatusOr<PageHashes> ComputePageHashes(page::PageId first_page_id);

 private:
  uint64_t GetLowSpaceBytes() const;
  absl::Status VerifyMap();
  // Does nothing while PinRoot links files, or the flushed root may not be durable.
  void FreeSupersededFiles();

  NodeContext& context_;
  const ShardOptions options_;
  const std::shared_ptr<PageService> pages_;
  Lsn checkpoint_lsn_;
  StoreRoot root_;
  PageCopyProgress copy_progress_;
  Semaphore store_mutex_{1};
  bool may_have_replaced_pages_ = true;
  int linker_count_ = 0;                    // Of the calls of PinRoot that are linking files.
  bool can_free_superseded_files_ = false;  // The last flush has been published, and they are not freed yet.
};

}  // namespace tusker::storage
