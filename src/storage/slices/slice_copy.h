// One slice of a volume on one node. It holds only committed redo, and has no journal and no vote: after a
// restart or a rollback of its disk it merely lags. Log thread only.
#pragma once

#include <deque>

#include "storage/scheduling/memory_charge.h"
#include "storage/shard/page_repair.h"
#include "storage/slices/recovery_promise.h"
#include "storage/slices/slice_context.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

class SliceCopy {
 public:
  SliceCopy(SliceContext& context, std::shared_ptr<const SlicedVolume> volume,
            std::shared_ptr<RecoveryPromise> promise, uint32_t slice_index);

  // Loads or builds the copy, checkpoints it and repairs it. Returns when the node stops, or once the copy
  // has deleted itself because the slice map no longer has it.
  void Run();
  // Has Run look for work now.
  void RequestReview() { review_requested_.NotifyAll(); }

  // These never park.
  SlicePosition GetPosition() const { return {id_.slice_index, pages_ != nullptr ? pages_->GetEndLsn() : 0}; }
  SliceCopyReport MakeReport() const;
  // Nothing if the copy has no checkpoint, or may have checkpointed a commit that `history` abandons.
  std::optional<Lsn> FindCheckpointWithin(const History& history) const;
  bool CanTakeLog() const;
  // `frame` is this copy's in a verified `reply`. Does nothing unless it continues the copy's log.
  void ApplyFrame(Lsn start_lsn, std::string frame, const FetchSliceLogReply& reply);
  // A log member has released the log that the copy needs next.
  void HandleReleasedLog();

  // These park.
  absl::StatusOr<FetchPagesReply> ServeFetchPages(const FetchPagesRequest& request);
  absl::StatusOr<PageHashes> ServePageHashes(page::PageId first_page_id);
  void Scrub();
  // See PageShard. `min_lsn` is committed in the log of `history`.
  absl::StatusOr<PublishedPages> PinRoot(VolumeId owner_id, Lsn min_lsn, const History& history);
  VolumeId GetStoreId() const { return id_.GetStoreId(); }

 private:
  bool IsAssigned() const;
  bool IsComplete() const { return pages_ != nullptr && record_.checkpoint_lsn != 0; }
  const Epoch& GetAppliedEpoch() const { return history_.back().epoch; }
  // True if `history` has abandoned commits that this copy may hold.
  bool HasDivergedFrom(const History& history) const;
  // Fails if `shard` has been replaced, or its pages are of another recovery than the log of `history`.
  absl::Status CheckHistory(const PageShard& shard, const History& history) const;
  // The shard of a copy that is complete and has not diverged. Otherwise fails with kDataLoss.
  absl::StatusOr<std::shared_ptr<PageShard>> GetUsableShard() const;
  int64_t GetRedoBytes() const { return frame_charge_.GetBytes() + pages_->GetMemoryBytes(); }
  // True if the node's slices have at least `total_bytes` of redo, and this copy at least the mean.
  bool HasLargeShareOf(int64_t total_bytes) const;
  bool IsCheckpointDue() const;
  std::string GetRecordPath() const;
  // `images` are from a peer, whose log may be ahead of this copy's.
  void RaiseMaxFetchedLsn(const std::vector<PageImage>& images);

  // The steps of Run, which alone changes the page store. They park.
  // Returns false if there was nothing to do.
  absl::StatusOr<bool> RunStep();
  absl::StatusOr<SliceRecord> ReadRecord() const;
  absl::Status OpenPages();
  void ClosePages();
  absl::Status RemoveFiles();
  // Those that `root` does not list, or all if it is null.
  void RemovePageFiles(const StoreRoot* root);
  // Returns false unless it has replaced a page.
  bool RepairPages();
  absl::Status WriteFirstJournalBatches();
  absl::Status FetchPages();
  absl::Status Checkpoint();
  absl::Status Publish(Lsn checkpoint_lsn, const Epoch& checkpoint_epoch);
  absl::Status PublishPages() { return Publish(record_.checkpoint_lsn, record_.checkpoint_epoch); }
  absl::Status WriteRecord(const PublishedPages& pages, const Epoch& checkpoint_epoch);

  SliceContext& context_;
  NodeContext& node_;
  const std::shared_ptr<const SlicedVolume> volume_;
  const std::shared_ptr<RecoveryPromise> promise_;
  const SliceId id_;
  const size_t slice_count_;
  std::atomic<int64_t>& total_redo_bytes_;

  SliceRecord record_;                  // As last published.
  std::shared_ptr<PageShard> shard_;    // Null until OpenPages has succeeded.
  std::shared_ptr<PageService> pages_;  // Of `shard_`.
  std::optional<PageRepair> repair_;    // Of `shard_`, while one is in progress.
  History history_;  // The checkpoint's epoch, and the markers that have been applied since.
  Lsn max_fetched_lsn_ = 0;
  MemoryCharge frame_charge_;
  std::optional<int64_t> frozen_frame_bytes_;  // Of a checkpoint that has not stored its redo yet.

  bool needs_pages_ = false;
  bool is_record_uncertain_ = false;  // The file may have a later checkpoint than `record_`.
  bool is_fetching_pages_ = false;
  bool is_checkpoint_requested_ = false;
  Lsn held_lsn_ = 0;
  int64_t progress_time_ns_ = 0;  // When it last fetched pages or log.
  uint64_t fetched_bytes_ = 0;
  int64_t oldest_redo_time_ns_ = 0;
  io::ConditionVariable review_requested_;
};

// Parks until `pages` has the log through `lsn`, but for only a fraction of the peer timeout. Thread-safe.
absl::Status WaitForAppliedLsn(NodeContext& context, const PageService& pages, Lsn lsn);

}  // namespace tusker::storage
