#pragma once

#include <map>
#include <set>

#include "archive/object_store.h"
#include "archive/objects.h"

namespace tusker::archive {

// What follows from the names of a volume's objects. Suspect objects count as missing: those that are marked
// as damaged, and log objects that lack one of their markers.
class VolumeIndex {
 public:
  struct TimeRange {
    int64_t start_time_us = 0;
    int64_t end_time_us = 0;  // Of the last commit, or the start time without a later one.
  };

  explicit VolumeIndex(std::vector<std::string> names, bool includes_suspect_objects = false);
  // Parks.
  static absl::StatusOr<VolumeIndex> Load(const ObjectStore& store);

  // Both park.
  VolumeIndex AddNames(const std::vector<std::string>& names) const;
  VolumeIndex IncludeSuspectObjects() const;

  bool HasSuspectObjects() const { return lacks_markers_ || !damaged_names_.empty(); }
  // Whether a second listing might find a marker of one of the log objects.
  bool MayLackClockMarkers() const { return lacks_markers_ || has_log_without_flags_; }
  // In ascending order, with the suspect ones.
  const std::vector<std::string>& GetNames() const { return names_; }
  bool IsMarkedAsDamaged(const std::string& name) const { return damaged_names_.contains(name); }
  bool HasRecoveryMarker() const { return has_recovery_marker_; }
  // An image has the time of a storage node, whose clock may be behind the writer's. This is the later one.
  int64_t GetImageTimeUs(const ImageObject& image) const {
    return std::max(image.time_us, FindCommitTimeUsBefore(image.start));
  }
  // In log order.
  const std::vector<ImageObject>& GetImages() const { return images_; }
  // The highest position of any log object or image.
  Position GetEnd() const { return end_; }
  // The same with the end markers. It is higher if the last log objects are lost, or were never written.
  Position GetKnownEnd() const;
  // Where the restorable log ends, if a gap follows it and no image has ended that gap.
  std::optional<Position> FindOpenGap() const;
  // The highest position that an abandonment marker names, or zero.
  Position GetAbandonedEnd() const { return abandoned_end_; }
  // Covers every commit through `time_us`, if a purge marker shows that.
  std::optional<Position> FindPurgeEnd(int64_t time_us) const;
  // The newest from which the log reaches GetEnd.
  std::optional<ImageObject> FindBaseImage() const;
  // False if the volume's first writer has left no trace, as in a clone that never became ready.
  bool HasWriterLog() const { return GetKnownEnd().generation != 0; }
  const std::vector<EndMarker>& GetEndMarkers() const { return end_markers_; }
  size_t GetObjectCount() const { return names_.size(); }
  size_t GetPagesObjectCount() const { return pages_object_count_; }
  uint64_t EstimateBytes() const { return estimated_bytes_; }
  // Fails with kDataLoss if the image or one of its pages objects is missing or damaged. Both park.
  absl::Status CheckImage(const ObjectStore& store, const ImageObject& image) const;
  absl::StatusOr<bool> HasWholeImage(const ObjectStore& store, const ImageObject& image) const;
  // The consecutive objects from `start` on that reach furthest.
  std::vector<LogObject> ListLogFrom(Position start) const;
  Position FindLogEnd(Position start) const;
  // Of the last log object with a commit that ends by `position`, or zero.
  int64_t FindCommitTimeUsBefore(Position position) const;
  // True if the last commit of a log object is strictly between the two times.
  bool HasCommitBetween(int64_t start_time_us, int64_t end_time_us) const;
  // The times that can be restored. There are gaps between them. Parks.
  absl::StatusOr<std::vector<TimeRange>> ListRestorableRanges(const ObjectStore& store) const;
  // The lowest time after `time_us` from which on RemoveObjectsBefore may remove further objects.
  std::optional<int64_t> FindNextExpiryTimeUs(int64_t time_us) const;
  // Removes the objects that no restore to `time_us` or later needs. Parks.
  absl::Status RemoveObjectsBefore(const ObjectStore& store, int64_t time_us) const;

 private:
  struct LogRun {
    LogObject first_object;
    Position end;
    int64_t max_commit_time_us = 0;
  };

  bool HasImageAfter(Position position) const { return !images_.empty() && images_.back().start > position; }

  std::vector<std::string> names_;
  std::set<std::string> damaged_names_;
  size_t pages_object_count_ = 0;
  uint64_t estimated_bytes_ = 0;
  bool lacks_markers_ = false;
  bool has_log_without_flags_ = false;
  bool has_recovery_marker_ = false;
  std::vector<ImageObject> images_;
  std::vector<EndMarker> end_markers_;
  std::optional<Position> last_gap_start_;
  std::optional<PurgeMarker> last_purge_marker_;
  std::map<Position, LogRun> runs_;              // By start.
  std::map<Position, int64_t> commit_times_us_;  // By the end of their log objects.
  std::optional<Position> start_;                // The lowest of any log or pages object.
  Position end_;
  Position abandoned_end_;
};

}  // namespace tusker::archive
