// One volume's durable state on a node: its record and log in the journal, and its pages. It knows nothing of
// writers or peers, and hands its long work to the background threads. Log thread only.
#pragma once

#include <functional>

#include "storage/log/frame_log.h"
#include "storage/shard/page_shard.h"

namespace tusker::storage {

// Must stay alive until Delete returns or the node stops, because the journal holds callbacks into it.
class StoredVolume {
 public:
  // Keeps the longest run of `replayed.frames` that continues the checkpoint. For a new volume, call
  // SaveRecord. `on_flushed` runs when a frame or a change of metadata has become durable.
  StoredVolume(NodeContext& context, VolumeId volume_id, ReplayedVolume replayed,
               std::function<void()> on_flushed);

  VolumeId GetId() const { return volume_id_; }
  const VolumeRecord& GetRecord() const { return record_; }
  const FrameLog& GetLog() const { return log_; }
  RetainedLog& GetRetainedLog() { return retained_log_; }
  PageShard& GetShard() { return shard_; }
  PageService& GetPages() const { return *pages_; }
  Lsn GetCommitPoint() const { return std::min(known_commit_point_, log_.GetEndLsn()); }
  Lsn GetKnownCommitPoint() const { return known_commit_point_; }
  // The end of the part of the log that is also part of the log of `history`.
  Lsn FindMatchingEnd(const History& history) const;
  bool HasDivergedFrom(const History& history) const {
    return HasDiverged(log_.GetHistory(), GetCommitPoint(), history);
  }
  // False once the volume's slices have taken over its pages.
  bool HasWholePages() const {
    return !record_.required_log.has_value() || record_.required_log->has_whole_pages;
  }
  uint64_t GetStoredBytes() const {
    return HasWholePages() ? record_.root.block_count * page::kPageBytes : record_.required_log->sliced_bytes;
  }
  // Of the files that the record lists.
  uint64_t ComputeRunFileBytes() const;
  Lsn GetRequiredLsn() const {
    return record_.required_log.has_value() ? record_.required_log->start.end_lsn : 0;
  }
  bool IsDeleted() const { return is_deleted_; }

  // The reader's view of the log, on the disk and in memory. Both park. The log through GetCommitPoint never
  // changes.

  // The log is readable from here to its end.
  Lsn FindFirstReadableLsn();
  // Pages, spooled log and the known commit point can all be ahead of the log. Returns the highest of them.
  Lsn FindHighestCommittedLsn();
  // Whole entries from `start_lsn`: about `max_bytes`, and none past `end_lsn`. Both must be entry
  // boundaries. Fails with kOutOfRange if `start_lsn` is no longer retained.
  absl::StatusOr<std::vector<SharedBytes>> ReadLog(Lsn start_lsn, Lsn end_lsn, size_t max_bytes);

  // True if a read of the required log has failed since the last call.
  bool TakeUnreadableLogFlag() { return std::exchange(has_unreadable_log_, false); }

  // These take effect in memory at once. The first six are durable when IsMetadataDurable is true.
  void SaveRecord();
  void Promise(const Epoch& epoch);
  void MarkRebuilt();
  void RaiseCheckedEpoch(const Epoch& epoch);
  void SaveCatalogEntry(const CatalogEntry& entry);
  void Truncate(Lsn end_lsn);
  // `frame` must be well formed, and continue the log.
  void AppendFrame(SharedBytes frame);
  // `lsn` may be past the end only if the log is a prefix of the log in which `lsn` committed.
  void RaiseCommitPoint(Lsn lsn);
  // The next record stores it.
  void SetSlicedBytes(uint64_t sliced_bytes);

  bool IsMetadataDurable() const { return saved_change_count_ == change_count_; }
  // Parks until the changes made so far are durable. Returns false at the deadline or when the node stops.
  bool WaitForMetadata(int64_t deadline_ns = io::kNoDeadline);
  // Parks until the page service has the log through `lsn`, the deadline has passed or the node stops.
  void WaitForCommittedLog(Lsn lsn, int64_t deadline_ns);
  // Wakes the waiters of a node that is stopping.
  void Interrupt() {
    metadata_saved_.NotifyAll();
    log_committed_.NotifyAll();
  }

  // Redo memory, and the part of the log that a checkpoint could release now.
  int64_t GetRedoBytes() const { return log_.GetPendingBytes() + pages_->GetMemoryBytes(); }
  int64_t GetCheckpointableBytes() const;
  bool NeedsCheckpoint() const;
  // The oldest journal batch that recovery needs for this volume.
  uint64_t GetOldestBatchNumber() const;
  // What would stay in the journal after a checkpoint: the record, and the log that is not known to be
  // committed.
  int64_t GetPinnedJournalBytes() const;
  // Writes the record and the pending frames to the journal again, which releases their old copies.
  void CopyForward();

  bool HoldsIdleResources() const { return pages_->GetStore().IsLoaded(); }
  void ReleaseIdleResources();

  // Grants the shard's writer role, which the calls below need. They park.
  Semaphore& GetStoreMutex() { return shard_.GetStoreMutex(); }
  // Writes the committed log to the retained log and the page store, and publishes the new root.
  absl::Status Checkpoint();
  // Publishes the pages as they are, ahead of the checkpoint, which frees the files that they have
  // superseded.
  absl::Status PublishPages() { return Publish(record_.checkpoint); }
  // Publishes a page store that peers have brought up to `summary`, and continues the log from there.
  absl::Status SkipTo(const LogSummary& summary);
  // Deletes the whole pages, and continues the log from `released`, through which the slices are durable.
  absl::Status SkipToReleased(const LogSummary& released, uint64_t sliced_bytes);

  // These park, and take the writer role themselves.
  void Delete();
  // Does nothing unless the slices and the required log together cover the volume.
  void DeleteWholePagesIfReleased();

  // Advances the start of the required log to the last checkpoint at or before `release_point`. Parks.
  void ReleaseLog(Lsn release_point);

 private:
  void JournalFrame(const Frame& frame, Journal::DurableCallback on_durable);
  void JournalMetadata(RecordType type, std::string payload);
  // Follows the record in batch `first_batch_number`.
  void JournalSecondRecord(uint64_t first_batch_number);
  // Parks until the latest record is in two batches. Returns false if it never will be.
  bool WaitForSecondRecord();
  absl::Status Publish(LogSummary checkpoint);
  // These two park.
  absl::Status RetainFrames(Lsn end_lsn, const CheckpointPacer& pacer);
  void ReleaseFrames(const LogSummary& checkpoint);
  void StartRequiringLog();

  // Passes on the log that has become committed and flushed.
  void FeedPageService();

  NodeContext& context_;
  const VolumeId volume_id_;
  const std::function<void()> on_flushed_;
  VolumeRecord record_;
  FrameLog log_;
  RetainedLog retained_log_;
  PageShard shard_;
  PageService* const pages_ = shard_.GetPages().get();
  Lsn known_commit_point_;
  bool has_unreadable_log_ = false;
  bool is_deleted_ = false;
  bool are_page_files_deleted_ = false;
  io::ConditionVariable log_committed_;
  std::vector<LogSummary> unreleased_checkpoints_;  // Of this boot, oldest first.

  uint64_t change_count_ = 0;
  uint64_t saved_change_count_ = 0;
  int64_t unpaired_record_count_ = 0;  // Whose second copy is not durable yet.
  io::ConditionVariable metadata_saved_;

  uint64_t record_batch_number_;              // Zero until the first record is durable.
  uint64_t copied_forward_batch_number_ = 0;  // No pending frame needs an earlier batch.
  int64_t record_bytes_ = std::ssize(EncodeVolumeRecord(record_));
  bool is_copying_forward_ = false;
};

}  // namespace tusker::storage
