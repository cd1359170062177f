// Copies one volume's committed log, and from time to time its pages, to the archive. It only reads the
// volume and pins nothing, so a slow archive cannot delay a commit. Log thread only.
#pragma once

#include "archive/volume_index.h"
#include "storage/archiving/committed_log_reader.h"
#include "storage/copy/volume_copy.h"
#include "storage/seeding/creation_snapshots.h"
#include "storage_protocol/archiving.h"

namespace tusker::storage {

// A controller repeats each task every second. After this long without, another node may have had it.
inline constexpr int64_t kTaskSilenceNs = 3 * kSecond;

// What the archivers of a node share.
struct ArchiveResources {
  NodeContext& context;
  CreationSnapshots& snapshots;
  TaskQueue log_tasks{context.fibers, 16};
  TaskQueue image_tasks{context.fibers, 2};
  TaskQueue first_image_tasks{context.fibers, context.options.max_concurrent_tasks};
  TaskQueue check_tasks{context.fibers, 2};  // One of them may be a scrub, which can take hours.
  bool is_scrubbing = false;
  uint64_t new_gap_count = 0;
  // The controller's wall-clock time minus this node's monotonic time.
  std::optional<int64_t> controller_clock_offset_us;
  int64_t confirmed_time_us = 0;  // Of the last AssignArchiveTasksRequest.
  // This node's wall-clock time minus its monotonic time, at its start.
  const int64_t initial_clock_offset_us =
      context.environment.GetClock().GetWallTimeUs() - context.fibers.GetNowNs() / kMicrosecond;
};

class VolumeArchiver : public std::enable_shared_from_this<VolumeArchiver> {
 public:
  VolumeArchiver(ArchiveResources& resources, std::shared_ptr<archive::Backend> backend,
                 const ArchiveTask& task);

  void SetTask(const ArchiveTask& task);
  // Starts the work that is due. `volume_copy` is null if the node has no copy. Never parks.
  void Advance(const std::shared_ptr<VolumeCopy>& volume_copy);
  // Looks for lost objects, even if the volume is idle, and reads all of them back if that is due. Never
  // parks.
  void StartCheck();
  void Cancel() {
    is_cancelled_ = true;
    image_ = nullptr;
  }
  ArchiveLag GetLag() const;
  LogHold GetHold() const { return {task_.volume_id, end_.value_or(archive::Position()).lsn}; }
  // True if the archive has all committed log.
  bool IsIdle() const { return end_.has_value() && !unarchived_since_ns_.has_value(); }
  bool HasImage() const { return last_image_.has_value(); }
  // True until the newest image and the log after it are known to be under this node's current key. Always
  // false without a key.
  bool NeedsImageWithKey() const { return needs_image_with_key_ || is_key_unverified_; }
  uint64_t GetImagePageCount() const { return image_ != nullptr ? image_->written_page_count : 0; }

 private:
  // An image that is being written. It is abandoned once `image_` no longer points to it.
  struct PendingImage {
    archive::ImageObject object;
    std::optional<archive::ImageObject> base;
    archive::Manifest manifest;
    bool has_all_pages = false;
    uint64_t written_page_count = 0;
    // It starts before the first writer. Unless it reads a snapshot, it is part of the seeding, and has the
    // rate of that.
    bool is_first = false;
    bool reads_snapshot = false;  // All pages so far are from the creation snapshot of a branch.
  };

  template <typename Body>
  auto CallWorker(Body body) {
    return context_.background_workers.Call(body);
  }
  uint32_t GetKeyId() const { return context_.options.data_keys.GetCurrentId(); }
  absl::StatusOr<archive::Manifest> ReadManifest(const archive::ImageObject& image);
  absl::Status ArchiveLog(const std::shared_ptr<VolumeCopy>& volume_copy);
  bool IsListingDue();
  // True if a restore to the end of `index` may need another key than the current one.
  absl::StatusOr<bool> NeedsOtherKey(const archive::VolumeIndex& index);
  absl::Status CheckArchive();
  void ScheduleListing(const archive::VolumeIndex& index);
  // Finds the archive's end and the image before it, unless the archive still has all that led to `end_`.
  absl::Status ListArchive();
  absl::StatusOr<bool> HasWholeImage(const archive::VolumeIndex& index, const archive::ImageObject& image);
  void ReportGap(const std::string& description);
  // The later of this node's and the controller's wall-clock times, or INT64_MAX if the second is unknown.
  int64_t GetMaxWallTimeUs() const;
  absl::Status WriteLogObject(VolumeCopy& volume_copy, Lsn max_end_lsn);
  // Sets the time and the nonce of `object`, and writes the markers that must precede it. Runs on a worker.
  absl::Status WriteClockMarkers(archive::LogObject& object, std::string_view contents,
                                 int64_t max_wall_time_us, archive::TimingMarker timing,
                                 int64_t& commit_time_us) const;
  absl::Status WriteAbandonmentMarker();
  absl::Status WriteGapMarker();
  absl::Status WriteEndMarker();
  bool IsImageDue(const StoredVolume& stored) const;
  void StartImage(const std::shared_ptr<VolumeCopy>& volume_copy);
  absl::StatusOr<FetchPagesReply> ReadPages(VolumeCopy& volume_copy, PendingImage& image,
                                            FetchPagesRequest request);
  absl::Status WritePages(VolumeCopy& volume_copy, PendingImage& image);
  // Waits out an outage of the archive, which would otherwise restart a large image.
  absl::Status WritePagesObject(const PendingImage& image, const std::string& name,
                                const FetchPagesReply& leaf);
  void RemovePages(const PendingImage& image);
  absl::Status PublishImage();
  // No restore to an earlier time is promised. `last_commit_time_us` is that of the archived log.
  int64_t GetRetentionStartUs(int64_t last_commit_time_us) const;
  void StartExpiryIfDue();

  ArchiveResources& resources_;
  NodeContext& context_;
  const archive::ObjectStore store_;
  ArchiveTask task_;
  CommittedLogReader log_reader_;
  // An idle volume gets no other image, so its restore would need an old key for ever.
  bool needs_image_with_key_;
  bool is_key_unverified_ = false;  // Until the next listing, which may find objects of another archiver.
  int64_t task_time_ns_ = 0;        // Of the last SetTask.
  std::optional<archive::Position> end_;            // Of the archive. Absent until it has been listed.
  std::optional<archive::ImageObject> last_image_;  // The newest from which the log reaches `end_`.
  std::shared_ptr<PendingImage> image_;
  std::string last_object_name_;  // Of the log object that this archiver wrote through `end_`, if any.
  std::vector<archive::EndMarker> end_markers_;
  std::optional<archive::Position> unmarked_gap_start_;
  std::optional<archive::Position> unmarked_abandoned_end_;
  std::weak_ptr<VolumeCopy> volume_copy_;  // The copy that `image_` was read from.
  bool needs_listing_ = true;
  int64_t next_listing_ns_ = 0;
  std::optional<int64_t> next_scrub_ns_;
  // Objects expire only when a task arrives, because a node that is cut off from the controllers may have an
  // old retention. They do so after a new image, and once the retention starts at `next_expiry_time_us_`.
  bool needs_expiry_ = false;
  std::optional<int64_t> next_expiry_time_us_;
  int64_t expired_time_us_ = INT64_MIN;  // Where the retention started at the last expiry.
  int64_t next_expiry_attempt_ns_ = 0;
  // Of the previous archiver, until this one has tried.
  std::string inherited_error_;
  bool is_checking_ = false;
  int64_t last_commit_time_us_ = 0;  // Of the log before `end_`.
  ClockSkew writer_skew_;            // Covers the log after `end_`.
  int64_t skew_report_time_ns_ = 0;
  std::optional<int64_t> unarchived_since_ns_;
  std::optional<int64_t> unrestorable_since_ns_;  // Set while the archived log has no image before it.
  bool is_cancelled_ = false;
  bool is_running_ = false;
  absl::Status log_status_;
  absl::Status image_status_;
};

}  // namespace tusker::storage
