#include "archive/restore_point.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>

namespace tusker::archive {
namespace {

absl::Status MakeRangeError(const VolumeIndex& index) {
  std::string ranges;
  for (const VolumeIndex::TimeRange& range : index.ListTimeRanges()) {
    ranges += fmt::format("{} {} to {}", ranges.empty() ? "" : ", and after a gap",
                          FormatTime(range.start_time_us), FormatTime(range.end_time_us));
  }
  return absl::OutOfRangeError("the archive lacks the objects for that time; it can restore" +
                               (ranges.empty() ? " nothing" : ranges));
}

// The first commit whose recorded time is after the requested one.
struct LaterCommit {
  Lsn start_lsn = 0;
  int64_t time_us = 0;
  int64_t previous_time_us = 0;           // The highest time before it in the log.
  int64_t following_time_us = INT64_MAX;  // The lowest time after it.
};

// `logs[log_index]` must have a commit after `time_us`, and its predecessors none.
absl::StatusOr<LaterCommit> FindLaterCommit(const ObjectStore& store, const std::vector<LogObject>& logs,
                                            size_t log_index, int64_t time_us) {
  const std::string name = logs[log_index].FormatName();
  TUSKER_ASSIGN_OR_RETURN(const std::string frame, store.ReadObject(name));
  LaterCommit commit;
  const auto add_time = [&](bool is_previous, int64_t other_time_us) {
    if (is_previous) {
      commit.previous_time_us = std::max(commit.previous_time_us, other_time_us);
    } else if (other_time_us != 0) {
      commit.following_time_us = std::min(commit.following_time_us, other_time_us);
    }
  };
  storage::FrameReader reader(logs[log_index].start.lsn, frame);
  for (storage::LogEntry entry; reader.ReadEntry(entry);) {
    const int64_t entry_time_us = ParseCommitTimeUs(entry).value_or(0);
    if (commit.time_us == 0 && entry_time_us > time_us) {
      commit.start_lsn = entry.start_lsn;
      commit.time_us = entry_time_us;
    } else {
      add_time(commit.time_us == 0, entry_time_us);
    }
  }
  if (commit.time_us == 0) return store.MakeDamageError(name);
  for (size_t index = 0; index < logs.size(); ++index) {
    if (index != log_index) add_time(index < log_index, logs[index].GetEndTimeUs());
  }
  return commit;
}

// Fails if `commit`, which is in `log`, may have happened by `time_us` despite its recorded time. The exact
// time of the previous commit is accepted, so that every state stays restorable.
absl::Status CheckCommitIsLater(const LaterCommit& commit, const LogObject& log, int64_t time_us) {
  if (time_us == commit.previous_time_us) return absl::OkStatus();
  if (log.marker_time_us.has_value()) {
    return absl::FailedPreconditionError(
        fmt::format("that time is ambiguous, because the writer's clock was ahead at the next commit; the "
                    "nearest times that can be restored are {} and {}",
                    FormatTime(commit.previous_time_us), FormatTime(*log.marker_time_us)));
  }
  if (commit.following_time_us >= commit.time_us - kMaxClockSkewUs) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "that time is ambiguous, because the writer's clock was set back after it had shown {}; the "
      "nearest earlier time that can be restored is {}",
      FormatTime(commit.time_us), FormatTime(commit.previous_time_us)));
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
    const int64_t image_time_us = std::max(image->time_us, index.FindCommitTimeUsBefore(image->start));
    if (image_time_us > time_us) continue;
    const std::vector<LogObject> logs = index.ListLogFrom(image->start);
    const auto later =
        std::ranges::find_if(logs, [&](const LogObject& log) { return log.GetEndTimeUs() > time_us; });
    const Position end = index.FindLogEnd(image->start);
    RestorePoint point{*image, end.lsn, time_us, gap_start.has_value(), end};
    point.precedes_first_commit =
        image->start.generation == 0 &&
        std::all_of(logs.begin(), later, [](const LogObject& log) { return log.GetEndTimeUs() == 0; });
    if (time_us == kLatestTimeUs) {
      point.is_abandoned = end.lsn > 0 && end <= index.GetAbandonedEnd();
      const std::optional<Position> purge_end = index.FindPurgeEnd(0);
      point.reaches_purge_end = purge_end.has_value() && end >= *purge_end;
      point.time_us = image->time_us;
      for (const LogObject& log : logs) point.time_us = std::max(point.time_us, log.GetEndTimeUs());
    }
    if (later != logs.end()) {
      TUSKER_ASSIGN_OR_RETURN(LaterCommit commit,
                              FindLaterCommit(store, logs, later - logs.begin(), time_us));
      if (commit.start_lsn < image->min_end_lsn) continue;
      if (commit.previous_time_us != 0) point.precedes_first_commit = false;
      commit.previous_time_us = std::max(commit.previous_time_us, image_time_us);
      TUSKER_RETURN_IF_ERROR(CheckCommitIsLater(commit, *later, time_us));
      point.end_lsn = commit.start_lsn;
    } else {
      const bool is_range_end =
          image->time_us == time_us || std::ranges::count(logs, time_us, &LogObject::GetEndTimeUs) > 0;
      if (!is_range_end && (!volume_end.has_value() || end < *volume_end)) continue;
    }
    if (point.end_lsn >= image->min_end_lsn && point.end_lsn > 0) return point;
  }
  return MakeRangeError(index);
}

}  // namespace tusker::archive
