#include "archive/restore_point.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/units.h"

namespace tusker::archive {
namespace {

// Concurrent commits read the clock in another order than they reach the log, and the hosts' clocks differ.
constexpr int64_t kMaxClockSkewUs = 5 * kSecond / kMicrosecond;

absl::Status MakeRangeError(const VolumeIndex& index) {
  std::string ranges;
  for (const VolumeIndex::TimeRange& range : index.ListTimeRanges()) {
    ranges += fmt::format("{} {} to {}", ranges.empty() ? "" : ", and after a gap",
                          FormatTime(range.start_time_us), FormatTime(range.end_time_us));
  }
  return absl::OutOfRangeError("the archive lacks the objects for that time; it can restore" +
                               (ranges.empty() ? " nothing" : ranges));
}

// The start of the first commit after `time_us`, which `log` must have.
absl::StatusOr<Lsn> FindLaterCommit(const ObjectStore& store, const LogObject& log, int64_t time_us) {
  TUSKER_ASSIGN_OR_RETURN(const std::string frame, store.ReadObject(log.FormatName()));
  storage::FrameReader reader(log.start.lsn, frame);
  for (storage::LogEntry entry; reader.ReadEntry(entry);) {
    if (ParseCommitTimeUs(entry) > time_us) return entry.start_lsn;
  }
  return store.MakeDamageError(log.FormatName());
}

}  // namespace

std::string FormatTime(int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

absl::StatusOr<RestorePoint> FindRestorePoint(const ObjectStore& store, int64_t time_us,
                                              std::optional<Position> volume_end) {
  TUSKER_ASSIGN_OR_RETURN(VolumeIndex index, VolumeIndex::Load(store));
  const std::optional<Position> gap_start = time_us == kLatestTimeUs ? index.FindOpenGap() : std::nullopt;
  if (!volume_end.has_value()) volume_end = index.FindPurgeEnd(time_us);
  if (gap_start.has_value()) {
    volume_end = gap_start;
  } else if (time_us == kLatestTimeUs && !volume_end.has_value()) {
    volume_end = index.GetKnownEnd();
    // A listing beside an archiver can have a marker and miss the log object that preceded it.
    if (*volume_end > index.GetEnd()) {
      TUSKER_ASSIGN_OR_RETURN(index, VolumeIndex::Load(store));
    }
  }
  for (auto image = index.GetImages().rbegin(); image != index.GetImages().rend(); ++image) {
    // An image has the time of a storage node, whose clock may be behind the writer's.
    if (std::max(image->time_us, index.FindCommitTimeUsBefore(image->start)) > time_us) continue;
    const std::vector<LogObject> logs = index.ListLogFrom(image->start);
    const auto later =
        std::ranges::find_if(logs, [&](const LogObject& log) { return log.max_commit_time_us > time_us; });
    const Position end = index.FindLogEnd(image->start);
    RestorePoint point{*image, end.lsn, time_us, gap_start.has_value(), end};
    if (time_us == kLatestTimeUs) {
      point.is_abandoned = end.lsn > 0 && end <= index.GetAbandonedEnd();
      const std::optional<Position> purge_end = index.FindPurgeEnd(0);
      point.reaches_purge_end = purge_end.has_value() && end >= *purge_end;
      point.time_us = image->time_us;
      for (const LogObject& log : logs) point.time_us = std::max(point.time_us, log.max_commit_time_us);
    }
    if (later != logs.end()) {
      if (std::any_of(later, logs.end(), [&](const LogObject& log) {
            return log.max_commit_time_us != 0 && log.max_commit_time_us < time_us - kMaxClockSkewUs;
          })) {
        return absl::FailedPreconditionError(
            "that time is ambiguous, because the writer's clock was set back across it");
      }
      TUSKER_ASSIGN_OR_RETURN(point.end_lsn, FindLaterCommit(store, *later, time_us));
    } else {
      const bool is_range_end =
          image->time_us == time_us || std::ranges::count(logs, time_us, &LogObject::max_commit_time_us) > 0;
      if (!is_range_end && (!volume_end.has_value() || end < *volume_end)) continue;
    }
    if (point.end_lsn >= image->min_end_lsn && point.end_lsn > 0) return point;
  }
  return MakeRangeError(index);
}

}  // namespace tusker::archive
