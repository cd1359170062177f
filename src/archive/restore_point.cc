#include "archive/restore_point.h"

#include <fmt/core.h>

#include <algorithm>

namespace tusker::archive {
namespace {

absl::Status MakeRangeError(const ObjectStore& store, const VolumeIndex& index, const absl::Status& damage) {
  TUSKER_ASSIGN_OR_RETURN(const auto time_ranges, index.ListRestorableRanges(store));
  std::string ranges;
  for (const VolumeIndex::TimeRange& range : time_ranges) {
    ranges += fmt::format("{} {} to {}", ranges.empty() ? "" : ", and after a gap",
                          FormatTime(range.start_time_us), FormatTime(range.end_time_us));
  }
  return absl::OutOfRangeError(fmt::format("the archive lacks the objects for that time{}; it can restore{}",
                                           damage.ok() ? "" : " (" + GetStatusMessage(damage) + ")",
                                           ranges.empty() ? " nothing" : ranges));
}

// Returns nothing if no image and log reach `time_us`. `damage` receives why an image was unusable.
absl::StatusOr<std::optional<RestorePoint>> SearchImages(const ObjectStore& store, const VolumeIndex& index,
                                                         int64_t time_us, std::optional<Position> volume_end,
                                                         absl::Status& damage) {
  const std::optional<Position> gap_start = time_us == kLatestTimeUs ? index.FindOpenGap() : std::nullopt;
  if (!volume_end.has_value()) volume_end = index.FindPurgeEnd(time_us);
  if (gap_start.has_value()) {
    volume_end = gap_start;
  } else if (time_us == kLatestTimeUs && !volume_end.has_value()) {
    volume_end = index.GetKnownEnd();
  }
  for (auto image = index.GetImages().rbegin(); image != index.GetImages().rend(); ++image) {
    const int64_t image_time_us = index.GetImageTimeUs(*image);
    if (image_time_us > time_us) continue;
    const std::vector<LogObject> logs = index.ListLogFrom(image->start);
    const Position end = index.FindLogEnd(image->start);
    TUSKER_ASSIGN_OR_RETURN(const LogCut cut, FindLogCut(store, logs, time_us));
    RestorePoint point{*image, cut.end_lsn.value_or(end.lsn), time_us, gap_start.has_value(), end};
    if (point.end_lsn < image->min_end_lsn || point.end_lsn == 0) continue;
    const bool is_covered = cut.end_lsn.has_value() ||
                            time_us == std::max(image_time_us, cut.previous_time_us) ||
                            (volume_end.has_value() && end >= *volume_end);
    if (!is_covered) continue;
    if (const absl::Status status = index.CheckImage(store, *image); !status.ok()) {
      if (!absl::IsDataLoss(status)) return status;
      damage.Update(status);
      continue;
    }
    point.precedes_first_commit = image->start.generation == 0 && cut.previous_time_us == 0;
    if (time_us != kLatestTimeUs) {
      TUSKER_RETURN_IF_ERROR(CheckLogCut(store, logs, cut, time_us, image_time_us));
      return point;
    }
    point.is_abandoned = end <= index.GetAbandonedEnd();
    const std::optional<Position> purge_end = index.FindPurgeEnd(0);
    point.reaches_purge_end = purge_end.has_value() && end >= *purge_end;
    point.time_us = std::max(image_time_us, cut.previous_time_us);
    return point;
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<RestorePoint> FindRestorePoint(const ObjectStore& store, const VolumeIndex& index,
                                              int64_t time_us, std::optional<Position> volume_end) {
  absl::Status damage;
  TUSKER_ASSIGN_OR_RETURN(auto point, SearchImages(store, index, time_us, volume_end, damage));
  // A read may have been wrong, or the operator may have put an object back. The restore verifies each.
  if (!point.has_value() && index.HasSuspectObjects()) {
    TUSKER_ASSIGN_OR_RETURN(point,
                            SearchImages(store, index.IncludeSuspectObjects(), time_us, volume_end, damage));
  }
  if (!point.has_value()) return MakeRangeError(store, index, damage);
  return *point;
}

absl::StatusOr<VolumeIndex> LoadIndexForRestore(const ObjectStore& store, int64_t time_us) {
  TUSKER_ASSIGN_OR_RETURN(VolumeIndex index, VolumeIndex::Load(store));
  // A listing beside an archiver can have an object, and miss the one that was written before it.
  if (index.GetKnownEnd() > index.GetEnd()) {
    TUSKER_ASSIGN_OR_RETURN(index, VolumeIndex::Load(store));
  }
  if (time_us == kLatestTimeUs || !index.MayLackClockMarkers()) return index;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, store.ListObjects(kClockMarkerPrefix));
  return index.AddNames(names);
}

absl::StatusOr<RestorePoint> FindRestorePoint(const ObjectStore& store, int64_t time_us,
                                              std::optional<Position> volume_end) {
  TUSKER_ASSIGN_OR_RETURN(const VolumeIndex index, LoadIndexForRestore(store, time_us));
  return FindRestorePoint(store, index, time_us, volume_end);
}

}  // namespace tusker::archive
