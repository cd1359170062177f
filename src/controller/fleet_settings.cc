// Fleet: settings and schedules.

#include <fmt/core.h>

#include "common/status.h"
#include "controller/fleet.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxScheduleCount = 100;
constexpr size_t kMaxPrewarmBytes = 256 * kKiB;  // Of all schedules; an etcd value is at most 1.5 MiB.

}  // namespace

absl::Status Fleet::ApplyReplicaSettings(const DatabaseSettings& settings,
                                         control::Assignment& assignment) const {
  const int min_replicas = settings.min_replicas.value_or(assignment.min_replicas);
  const int max_replicas = settings.max_replicas.value_or(min_replicas);
  constexpr int kMaxReplicaCount = 8;
  if (min_replicas < 0 || min_replicas > kMaxReplicaCount || max_replicas != min_replicas) {
    return absl::InvalidArgumentError(
        fmt::format("min_replicas is {} and max_replicas is {}, but they must be equal, and between 0 and {}",
                    min_replicas, max_replicas, kMaxReplicaCount));
  }
  const auto host_count = std::ranges::count_if(
      store_.GetNodes(), [](const auto& entry) { return entry.second.supports_replicas; });
  if (min_replicas > std::exchange(assignment.min_replicas, min_replicas) && host_count <= min_replicas) {
    return absl::FailedPreconditionError(fmt::format(
        "min_replicas {} needs {} compute hosts of a release that supports replicas, and the cluster has {}",
        min_replicas, min_replicas + 1, host_count));
  }
  return absl::OkStatus();
}

absl::Status Fleet::ApplySettings(const DatabaseSettings& settings, DatabaseRecord& record) const {
  if (!options_.has_archive && settings.archive_retention_seconds > 0) {
    return absl::FailedPreconditionError(
        "the cluster has no archive, so an archive retention would keep no backups; see --archive-dir");
  }
  record.archive_retention_seconds =
      settings.archive_retention_seconds.value_or(record.archive_retention_seconds);
  if (record.archive_retention_seconds < 0)
    return absl::InvalidArgumentError("archive_retention_seconds is negative");
  control::Assignment& assignment = record.assignment;
  if (settings.min_replicas > assignment.min_replicas || settings.storage_quota_mib > 0) {
    TUSKER_RETURN_IF_ERROR(store_.GetElection().CheckStandbysAreUpgraded(
        settings.storage_quota_mib > 0 ? "storage_quota_mib" : "min_replicas"));
  }
  TUSKER_RETURN_IF_ERROR(ApplyReplicaSettings(settings, assignment));
  if (settings.storage_quota_mib) {
    if (*settings.storage_quota_mib < 0) return absl::InvalidArgumentError("storage_quota_mib is negative");
    assignment.storage_quota_bytes = *settings.storage_quota_mib * kMiB;
  }
  if (settings.isolation) {
    if (settings.isolation != "read committed" && settings.isolation != "repeatable read" &&
        settings.isolation != "serializable")
      return absl::InvalidArgumentError(
          R"(isolation must be "read committed", "repeatable read" or "serializable")");
    assignment.initial_isolation = *settings.isolation;
  }
  assignment.hold_seconds = settings.hold_seconds.value_or(assignment.hold_seconds);
  if (assignment.hold_seconds < 0 || assignment.hold_seconds > 300)
    return absl::InvalidArgumentError(
        fmt::format("hold_seconds is {}, but must be from 0 to 300", assignment.hold_seconds));
  assignment.cpu_percent = settings.cpu_percent.value_or(assignment.cpu_percent);
  if (assignment.cpu_percent < 20 || assignment.cpu_percent > 90)
    return absl::InvalidArgumentError(
        fmt::format("cpu_percent is {}, but must be from 20 to 90", assignment.cpu_percent));
  const int min_units = assignment.min_units = settings.min_units.value_or(assignment.min_units);
  const int max_units = assignment.max_units = settings.max_units.value_or(assignment.max_units);
  if (1 <= min_units && min_units <= max_units && max_units <= kMaxUnits) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("min_units is {} and max_units is {}, but 1 <= min_units <= max_units <= {} is required",
                  min_units, max_units, kMaxUnits));
}

absl::Status Fleet::ChangeSettings(const std::string& name, const DatabaseSettings& settings,
                                   const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    control::Assignment& assignment = record.assignment;
    const int previous_min_units = assignment.min_units;
    TUSKER_RETURN_IF_ERROR(ApplySettings(settings, record));
    if (assignment.min_units > previous_min_units)
      TUSKER_RETURN_IF_ERROR(hosts_.CheckSchedulesKeepRoom(record.host, assignment));
    for (const control::Schedule& schedule : assignment.schedules) {
      if (schedule.units > assignment.max_units && schedule.end_time_us > GetWallTimeUs()) {
        return absl::FailedPreconditionError(fmt::format("schedule {} needs {} units, more than max_units {}",
                                                         schedule.id, schedule.units, assignment.max_units));
      }
    }
    return absl::OkStatus();
  });
}

absl::Status Fleet::CheckPrewarmSql(const std::string& name, const control::Schedule& schedule) {
  const std::string& sql = schedule.GetPrewarmSql();
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, GetReadyDatabase(name));
  const bool is_old_agent = nodes_.IsUp(record.host) && !nodes_.CanReconcile(record.host);
  if (sql.empty() || sql.size() > kMaxPrewarmBytes || is_old_agent) return absl::OkStatus();
  const control::CheckPrewarmSql request{record.assignment.database_id, sql, schedule.IsPrewarmRestricted()};
  absl::Status status = nodes_.CallAgent(record.host, request, kStorageCallTimeoutNs).status();
  if (status.ok() || absl::IsUnimplemented(status)) return absl::OkStatus();
  if (absl::IsInvalidArgument(status)) return status;
  return absl::UnavailableError("the prewarm statements cannot be checked: " + GetStatusMessage(status));
}

absl::StatusOr<uint64_t> Fleet::AddSchedule(const std::string& name, control::Schedule schedule,
                                            const Receipt& receipt) {
  if (schedule.end_time_us <= std::max(schedule.start_time_us, GetWallTimeUs())) {
    return absl::InvalidArgumentError("the schedule ends before it starts, or in the past");
  }
  TUSKER_RETURN_IF_ERROR(CheckPrewarmSql(name, schedule));
  TUSKER_RETURN_IF_ERROR(UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    control::Assignment& assignment = record.assignment;
    if (schedule.units < 1 || schedule.units > assignment.max_units) {
      return absl::InvalidArgumentError(
          fmt::format("units is {}, but must be from 1 to the database's max_units, {}", schedule.units,
                      assignment.max_units));
    }
    std::erase_if(assignment.schedules,
                  [&](const control::Schedule& old) { return old.end_time_us <= GetWallTimeUs(); });
    schedule.id = ++record.last_schedule_id;
    assignment.schedules.push_back(schedule);
    size_t prewarm_bytes = 0;
    for (const control::Schedule& each : assignment.schedules) prewarm_bytes += each.GetPrewarmSql().size();
    if (assignment.schedules.size() > kMaxScheduleCount || prewarm_bytes > kMaxPrewarmBytes) {
      return absl::ResourceExhaustedError(
          fmt::format("a database has at most {} schedules, with {} bytes of prewarm statements",
                      kMaxScheduleCount, kMaxPrewarmBytes));
    }
    return hosts_.CheckHostHasRoom(record.host, assignment);
  }));
  return schedule.id;
}

absl::Status Fleet::RemoveSchedule(const std::string& name, uint64_t schedule_id, const Receipt& receipt) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    if (std::erase_if(record.assignment.schedules,
                      [&](const auto& schedule) { return schedule.id == schedule_id; }) > 0) {
      return absl::OkStatus();
    }
    return absl::NotFoundError(fmt::format("database \"{}\" has no schedule {}", name, schedule_id));
  });
}

}  // namespace tusker::controller
