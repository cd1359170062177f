#pragma once

#include <map>

#include "archive/object_store.h"
#include "archive/objects.h"

namespace tusker::archive {

// What follows from the names of a volume's objects.
class VolumeIndex {
 public:
  struct TimeRange {
    int64_t start_time_us = 0;
    int64_t end_time_us = 0;  // Of the last commit, or of a later image.
  };

  explicit VolumeIndex(std::vector<std::string> names);
  // Parks.
  static absl::StatusOr<VolumeIndex> Load(const ObjectStore& store);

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
  // True if the image and all of its pages objects exist. Parks.
  absl::StatusOr<bool> HasWholeImage(const ObjectStore& store, const ImageObject& image) const;
  // The consecutive objects from `start` on that reach furthest.
  std::vector<LogObject> ListLogFrom(Position start) const;
  Position FindLogEnd(Position start) const;
  // Of the last log object with a commit that ends by `position`, or zero.
  int64_t FindCommitTimeUsBefore(Position position) const;
  // True if the last commit of a log object is strictly between the two times.
  bool HasCommitBetween(int64_t start_time_us, int64_t end_time_us) const;
  // The times that can be restored. There are gaps between them.
  std::vector<TimeRange> ListTimeRanges() const;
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
  std::vector<ImageObject> images_;
  std::vector<EndMarker> end_markers_;
  std::optional<Position> last_gap_start_;
  std::optional<PurgeMarker> last_purge_marker_;
  std::map<Position, LogRun> runs_;              // By start.
  std::map<Position, int64_t> commit_times_us_;  // By the end of their log objects.
  Position end_;
  Position abandoned_end_;
};

}  // namespace tusker::archive
