#include "archive/commit_times.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>

namespace tusker::archive {
namespace {

// The archiver learns of a change of the writer's clock this much later.
constexpr int64_t kSkewReportDelayUs = 2 * kSecond / kMicrosecond;

struct Commit {
  Lsn start_lsn = 0;
  int64_t time_us = 0;
};

absl::StatusOr<std::vector<Commit>> ReadCommits(const ObjectStore& store, const LogObject& log) {
  TUSKER_ASSIGN_OR_RETURN(const std::string frame, store.ReadObject(log.FormatName()));
  std::vector<Commit> commits;
  storage::FrameReader reader(log.start.lsn, frame);
  for (storage::LogEntry entry; reader.ReadEntry(entry);) {
    if (const int64_t time_us = ParseCommitTimeUs(entry).value_or(0); time_us != 0)
      commits.push_back({entry.start_lsn, time_us});
  }
  if (commits.empty()) return store.MakeDamageError(log.FormatName());
  return commits;
}

absl::Status MakeAmbiguityError(const std::string& cause, int64_t earlier_time_us, int64_t later_time_us) {
  return absl::FailedPreconditionError(
      fmt::format("that time is ambiguous, because the writer's clock {}; the nearest times that can be "
                  "restored are {} and {}",
                  cause, FormatTime(earlier_time_us), FormatTime(later_time_us)));
}

std::string FormatDuration(int64_t duration_us) {
  return absl::FormatDuration(absl::Trunc(absl::Microseconds(duration_us), absl::Milliseconds(1)));
}

// The skew that applies to the commits of `logs[index]`.
storage::ClockSkew GetSkew(std::span<const LogObject> logs, size_t index) {
  storage::ClockSkew skew = logs[index].timing.value_or(TimingMarker()).skew;
  const auto next = std::find_if(logs.begin() + static_cast<ptrdiff_t>(index) + 1, logs.end(),
                                 [](const LogObject& log) { return log.max_commit_time_us != 0; });
  if (next != logs.end() && next->timing.has_value() &&
      next->timing->min_commit_time_us - logs[index].max_commit_time_us < kSkewReportDelayUs)
    skew.Merge(next->timing->skew);
  return skew;
}

// The lowest time of the commits after the cut's, as far as one may be out of order.
absl::StatusOr<int64_t> FindFollowingTimeUs(const ObjectStore& store, std::span<const LogObject> logs,
                                            const LogCut& cut) {
  int64_t time_us = cut.following_time_us;
  int64_t max_time_us = logs[cut.log_index].GetEndTimeUs();
  for (const LogObject& log : logs.subspan(cut.log_index + 1)) {
    if (log.timing.has_value()) time_us = std::min(time_us, log.timing->min_commit_time_us);
    if (log.max_commit_time_us == 0) continue;
    time_us = std::min(time_us, log.GetEndTimeUs());
    if (!log.GetMarkerFlags().has_value() && max_time_us < cut.next_time_us + kMaxClockSkewUs) {
      // An earlier release marks no step of the clock, and the names show only a large one.
      TUSKER_ASSIGN_OR_RETURN(const std::vector<Commit> commits, ReadCommits(store, log));
      time_us = std::min(time_us, std::ranges::min(commits, {}, &Commit::time_us).time_us);
    }
    max_time_us = std::max(max_time_us, log.GetEndTimeUs());
  }
  return time_us;
}

absl::Status CheckExcludedCommits(const ObjectStore& store, std::span<const LogObject> logs,
                                  const LogCut& cut, int64_t time_us, int64_t previous_time_us) {
  if (const std::optional<int64_t> marker_time_us = logs[cut.log_index].marker_time_us)
    return MakeAmbiguityError("was ahead at the next commit", previous_time_us, *marker_time_us);
  TUSKER_ASSIGN_OR_RETURN(const int64_t following_time_us, FindFollowingTimeUs(store, logs, cut));
  // Concurrent commits of earlier releases read the clock in another order than they reach the log.
  if (following_time_us <= time_us || following_time_us < cut.next_time_us - storage::kClockToleranceUs) {
    return absl::FailedPreconditionError(
        fmt::format("that time is ambiguous, because the writer's clock was set back after it had shown {}; "
                    "the nearest earlier time that can be restored is {}",
                    FormatTime(cut.next_time_us), FormatTime(previous_time_us)));
  }
  // The clock that was behind may be that of a later host, which then showed `time_us` after the commit.
  if (const int64_t behind_us = GetSkew(logs, cut.log_index).behind_us;
      cut.next_time_us - behind_us <= time_us) {
    return MakeAmbiguityError(fmt::format("was up to {} behind the controller's", FormatDuration(behind_us)),
                              previous_time_us, cut.next_time_us);
  }
  // The commits that follow in the log happened later still, whatever their clocks showed.
  if (const int64_t ahead_us = GetSkew(logs, cut.log_index).ahead_us;
      cut.next_time_us - ahead_us <= time_us) {
    return MakeAmbiguityError(fmt::format("was up to {} ahead of the controller's", FormatDuration(ahead_us)),
                              previous_time_us, cut.next_time_us);
  }
  return absl::OkStatus();
}

// Objects with a clock marker count by its time. That is wrong if the time was read from the writer's clock,
// which is possible if that clock has shown earlier times while it was ahead.
absl::Status CheckMarkedCommits(const ObjectStore& store, std::span<const LogObject> included_logs,
                                int64_t time_us, int64_t previous_time_us) {
  bool follows_marked_log = false;
  for (const LogObject& log : included_logs) {
    if (log.max_commit_time_us <= time_us) {
      if (log.max_commit_time_us != 0) follows_marked_log = log.marker_time_us.has_value();
      continue;
    }
    TUSKER_ASSIGN_OR_RETURN(const std::vector<Commit> commits, ReadCommits(store, log));
    const auto later =
        std::ranges::find_if(commits, [&](const Commit& each) { return each.time_us > time_us; });
    const bool was_ahead =
        later != commits.begin() ? std::prev(later)->time_us > log.GetEndTimeUs() : follows_marked_log;
    if (!was_ahead) break;
    return absl::FailedPreconditionError(
        fmt::format("that time is ambiguous, because the writer's clock was ahead and showed it too; the "
                    "nearest earlier time that can be restored is {}",
                    FormatTime(previous_time_us)));
  }
  return absl::OkStatus();
}

}  // namespace

std::string FormatTime(int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

absl::StatusOr<LogCut> FindLogCut(const ObjectStore& store, std::span<const LogObject> logs,
                                  int64_t time_us) {
  LogCut cut;
  for (; cut.log_index < logs.size() && logs[cut.log_index].GetEndTimeUs() <= time_us; ++cut.log_index)
    cut.previous_time_us = std::max(cut.previous_time_us, logs[cut.log_index].GetEndTimeUs());
  if (cut.log_index == logs.size()) return cut;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<Commit> commits, ReadCommits(store, logs[cut.log_index]));
  for (const Commit& commit : commits) {
    if (cut.end_lsn.has_value()) {
      cut.following_time_us = std::min(cut.following_time_us, commit.time_us);
    } else if (commit.time_us > time_us) {
      cut.end_lsn = commit.start_lsn;
      cut.next_time_us = commit.time_us;
    } else {
      cut.included_time_us = std::max(cut.included_time_us, commit.time_us);
    }
  }
  if (!cut.end_lsn.has_value()) return store.MakeDamageError(logs[cut.log_index].FormatName());
  cut.previous_time_us = std::max(cut.previous_time_us, cut.included_time_us);
  return cut;
}

absl::Status CheckLogCut(const ObjectStore& store, std::span<const LogObject> logs, const LogCut& cut,
                         int64_t time_us, int64_t image_time_us) {
  const int64_t previous_time_us = std::max(cut.previous_time_us, image_time_us);
  if (const auto log = std::ranges::find(logs, true, &LogObject::lacks_marker); log != logs.end())
    return absl::DataLossError(
        fmt::format("a clock marker of archive object {} is missing", log->FormatName()));
  if (time_us == previous_time_us) return absl::OkStatus();
  if (cut.end_lsn.has_value())
    TUSKER_RETURN_IF_ERROR(CheckExcludedCommits(store, logs, cut, time_us, previous_time_us));
  TUSKER_RETURN_IF_ERROR(CheckMarkedCommits(store, logs.first(cut.log_index), time_us, previous_time_us));
  // Likewise, only the last included commit matters.
  for (size_t index = std::min(cut.log_index + 1, logs.size()); index-- > 0;) {
    const int64_t commit_time_us = index == cut.log_index ? cut.included_time_us : logs[index].GetEndTimeUs();
    if (commit_time_us == 0) continue;
    const int64_t behind_us = GetSkew(logs, index).behind_us;
    if (commit_time_us + behind_us <= time_us) break;
    TUSKER_ASSIGN_OR_RETURN(const LogCut earlier_cut, FindLogCut(store, logs, time_us - behind_us));
    return MakeAmbiguityError(fmt::format("was up to {} behind the controller's", FormatDuration(behind_us)),
                              std::max(earlier_cut.previous_time_us, image_time_us), previous_time_us);
  }
  return absl::OkStatus();
}

}  // namespace tusker::archive
