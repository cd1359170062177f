// One volume on one node, as its writer sees it: promises, the stream of frames and admission. It
// also starts the volume's background work. Log thread only.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/token_bucket.h"
#include "rpc/channel.h"
#include "storage/copy/log_spool.h"
#include "storage/copy/log_wait_timer.h"
#include "storage/copy/stored_volume.h"

namespace tusker::storage {

class SliceMonitor;

// Each background fiber holds a reference.
class VolumeCopy : public std::enable_shared_from_this<VolumeCopy> {
 public:
  // `is_admitted` is true only for a volume that has just been created.
  VolumeCopy(NodeContext& context, VolumeId volume_id, ReplayedVolume replayed, bool is_admitted);

  NodeContext& GetContext() { return context_; }
  StoredVolume& GetStored() { return stored_; }
  // Null unless the volume is sliced.
  SliceMonitor* FindSliceMonitor() { return slice_monitor_.get(); }
  // Does nothing unless a slice map has committed.
  void StartSliceMonitor();
  Trust GetTrust() const;
  const Epoch& GetPromisedEpoch() const { return stored_.GetRecord().promised_epoch; }
  // Fills in the fields that describe the volume.
  void DescribeState(CopyState& state) const;
  VolumeStatus GetStatus() const;
  // See VolumeStatus.
  uint64_t GetLagBytes() const;
  bool IsLagging() const;
  // True if appends wait for a checkpoint that the full disk refuses.
  bool IsWaitingForDiskSpace() const { return is_out_of_space_ && !HasRoomForFrames(); }
  bool IsOutOfSpace() const { return is_out_of_space_; }
  // While space is low, frees the earlier versions of the pages that a page copy has stored. Parks.
  void FoldReplacedPages();
  // True if a checkpoint has failed for a damaged page since the last call.
  bool TakeDamagedCheckpointFlag() { return std::exchange(has_checkpoint_found_damage_, false); }
  // True if it has pages, such as freed ones, that are ahead of its log. Their earlier redo would fill the
  // disk again.
  bool NeedsPageCopy() const { return page_copy_lsn_ > stored_.GetLog().GetEndLsn(); }
  void SetPageCopyLsn(Lsn lsn) { page_copy_lsn_ = lsn; }
  // One of these follows each checkpoint or page copy that has succeeded, or that the disk has refused. The
  // first parks.
  void HandlePublication();
  void HandleFullDisk();
  bool IsShuttingDown() const { return stored_.IsDeleted() || context_.fibers.IsStopping(); }
  // The channel of the writer that holds the current promise, or null.
  std::shared_ptr<rpc::Channel> GetWriterChannel() const;

  // Such a copy counts as empty, and the next writer has it rebuilt. Until then nothing records the loss,
  // because the file may return.
  void SetLacksPageFile() { lacks_page_file_ = true; }
  bool LacksPageFile() const { return lacks_page_file_; }
  // True if the copy holds commits that the writer's log has abandoned, and so must be rebuilt. Parks.
  bool HoldsAbandonedCommits(const AttachRequest& request);

  // The writer's messages. None of them parks.
  void Fence(const Epoch& epoch);
  absl::Status Attach(const AttachRequest& request, rpc::Channel& channel);
  // `frame` has been verified.
  void Append(const AppendMessage& message, const SharedBytes& frame, rpc::Channel& channel);
  void Admit(const AdmitMessage& message);
  // For a read whose LSN the page service has not reached: the log from the service's end to that LSN.
  struct LogTail {
    Lsn start_lsn = 0;
    std::vector<SharedBytes> frames;
  };
  absl::StatusOr<LogTail> GetLogTail(const GetPageRequest& request) const;

  // For catching up. The log needs its peers if it ends before GetGapEnd.
  Lsn GetGapEnd() const;
  bool NeedsLog() const { return !IsShuttingDown() && GetGapEnd() > stored_.GetLog().GetEndLsn(); }
  bool IsAttached() const { return attached_epoch_ == GetPromisedEpoch() && !writer_history_.empty(); }
  std::vector<Member> GetPeers() const;
  PeerCredentials MakePeerCredentials() const;
  bool HasRoomForFrames() const;
  LogSpool& GetSpool() { return spool_; }
  // `frame` must be well formed, and continue the log of the attached writer.
  void AppendFrame(SharedBytes frame);
  // Holds off appends and checkpoints while page images replace the log.
  void SetCopyingPages(bool is_copying) { is_copying_pages_ = is_copying; }

  // Does whatever a change of state has made possible: appends early frames, acknowledges, starts fibers.
  void Advance();
  // Does nothing if one is running or unnecessary.
  void StartCheckpoint();
  // Called periodically. The age of the redo counts from the first call that finds some.
  void StartCheckpointIfRedoIsOld();
  bool IsCheckpointing() const { return is_checkpointing_; }
  // True if a checkpoint would fail, or wait for as long as a page copy takes.
  bool IsCheckpointBlocked() const { return is_copying_pages_ || lacks_page_file_ || HasDamagedPages(); }
  void StartRepair();
  void StartPublication();
  // For a full disk. Does nothing if the copy is smaller than the disk reserve.
  void StartFreeingPages();
  // Does nothing unless the copy has no writer, and a large tail that it does not know to be committed.
  void StartSettlingTail();
  // Parks until the scrub and its repairs have ended.
  void Scrub();
  void StartScrub();
  // For an archiver that is working. While it is far behind, the log is limited as for a copy that lags.
  void RecordArchiveProgress(Lsn archived_lsn);

  // Returns true if the volume has been used since the last call.
  bool TakeActivityFlag() {
    const bool was_read = stored_.GetPages().TakeReadFlag();
    return std::exchange(was_active_, false) || was_read;
  }
  void RecordActivity();
  bool IsWaitingForMemory() const {
    const Lsn end_lsn = stored_.GetLog().GetEndLsn();
    return GetGapEnd() <= end_lsn ? !early_frames_.IsEmpty() : has_dropped_frames_;
  }
  // Call it after Journal::Release. Appends that have waited for the journal resume only then.
  void HandleJournalRelease();

 private:
  // Runs `body` in `queue` unless `is_running` says that it already runs or waits there.
  void StartBackgroundTask(TaskQueue& queue, bool& is_running, void (*body)(VolumeCopy&),
                           std::function<bool()> is_urgent = {});
  void DropExcessEarlyFrames();
  bool IsNextFrameRequired() const;
  // True if the volume needs journal batches so old that its appends wait for a checkpoint.
  bool IsPinningJournal() const;
  bool NeedsResend() const;
  bool IsArchiveBehind() const;
  void AppendEarlyFrames();
  // Returns true if the rate limit holds the next frame back. Advance then runs when it allows more.
  bool ThrottleNextFrame();
  // How far the archive or a slice has the log, if it lags.
  std::optional<Lsn> FindLaggingFollowerLsn() const;
  void CompleteAdmission();
  void UpdateReaderEpoch();
  bool HasDamagedPages() const { return stored_.GetPages().GetDamagedPages().GetDamagedCount() > 0; }
  void ScheduleAcknowledgement();
  void SendAcknowledgement();
  // Returns kNone once no frame is left.
  LogWaitReason AppendFramesUntilBlocked();
  NodeLoad DescribeLoad() const;
  int64_t GetRedoLimitBytes() const;
  bool IsCheckpointDue() const;
  bool IsCheckpointSmall() const;
  bool IsCheckpointUrgent() const;
  void RunCheckpoint();
  void ChooseCheckpointThreshold();

  NodeContext& context_;
  StoredVolume stored_;
  bool is_admitted_;
  // The journal may have lost the root that described the page file, so admission waits for a scrub.
  bool needs_scrub_;
  bool lacks_page_file_ = false;

  // The attached writer. These are valid while `attached_epoch_` is the promise.
  Epoch attached_epoch_;
  std::weak_ptr<rpc::Channel> writer_channel_;
  History writer_history_;
  std::string writer_address_;
  std::vector<Member> peers_;
  Lsn stream_end_lsn_ = 0;
  uint64_t token_ = 0;
  int64_t catch_up_bytes_per_second_ = INT64_MAX;  // Of the log, while a member is catching up.
  std::optional<Lsn> admission_lsn_;
  EarlyFrames early_frames_;
  bool has_dropped_frames_ = false;  // See AcknowledgementMessage.
  LogSpool spool_{context_, stored_, early_frames_};

  LogWaitTimer log_wait_;
  std::shared_ptr<SliceMonitor> slice_monitor_;
  TokenBucket log_rate_;
  SharedLogLimiter::VolumeUsage log_usage_ = SharedLogLimiter::MakeVolumeUsage();
  bool is_throttled_ = false;
  bool is_waiting_for_journal_ = false;
  Lsn archived_lsn_ = 0;
  int64_t archive_deadline_ns_ = 0;  // For its next progress.
  Lsn acknowledged_lsn_ = 0;
  bool is_acknowledgement_scheduled_ = false;
  int64_t checkpoint_threshold_bytes_ = 0;
  int64_t checkpoint_deadline_ns_ = io::kNoDeadline;
  bool was_active_ = false;
  Lsn page_copy_lsn_ = 0;
  bool has_checkpoint_found_damage_ = false;
  bool is_out_of_space_ = false;  // The disk refused the latest checkpoint or page copy.
  bool is_copying_pages_ = false;
  bool is_catching_up_ = false;
  bool is_spooling_ = false;
  bool is_checkpointing_ = false;
  bool is_publishing_ = false;
  bool is_repairing_ = false;
  bool is_fetching_commit_point_ = false;
  bool is_fetching_freed_pages_ = false;
  bool is_scrub_queued_ = false;
  bool is_scrubbing_ = false;
};

}  // namespace tusker::storage
