#include "control/assignment.h"

#include "control/state_file.h"

namespace tusker::control {

int64_t GetGrowthTimeUs(const Assignment& assignment, const Schedule& schedule,
                        int64_t warming_bytes_per_second) {
  const int64_t pool_bytes = UnitScale{assignment.pool_bytes_per_unit}.GetPoolLimitBytes(schedule.units);
  return schedule.start_time_us -
         std::max(kMinScheduleLeadUs, pool_bytes / warming_bytes_per_second * (kSecond / kMicrosecond));
}

int64_t GetReservationTimeUs(const Assignment& assignment, const Schedule& schedule) {
  constexpr int64_t kShrinkAllowanceUs = 105 * kSecond / kMicrosecond;
  return GetGrowthTimeUs(assignment, schedule) - kShrinkAllowanceUs;
}

int GetScheduledUnits(const Assignment& assignment, int64_t first_time_us, int64_t last_time_us) {
  int units = 0;
  for (const Schedule& schedule : assignment.schedules) {
    if (GetReservationTimeUs(assignment, schedule) <= last_time_us && first_time_us < schedule.end_time_us) {
      units = std::max(units, schedule.units);
    }
  }
  return std::min(units, assignment.max_units);
}

int GetReservedUnits(const Assignment& assignment, int64_t first_time_us, int64_t last_time_us) {
  return std::max(std::min(assignment.min_units, assignment.max_units),
                  GetScheduledUnits(assignment, first_time_us, last_time_us));
}

absl::StatusOr<ComputeConfig> LoadComputeConfig(const std::string& path) {
  return LoadState<ComputeConfig>(path);
}

std::string GetAssignmentLockPath(const std::string& directory) { return directory + "/assignment.lock"; }

absl::Status LockAssignment(const std::string& directory) {
  return LockFile(GetAssignmentLockPath(directory));
}

int EstimateRequiredUnits(const ComputeStatus& status) {
  constexpr int64_t kMinCacheAndReserveBytes = 10 * kMiB;
  if (status.memory_cap_bytes == 0) return 0;
  const int64_t bytes = status.memory_used_bytes - status.buffer_pool_bytes + kMinCacheAndReserveBytes;
  const int64_t units = (bytes * status.units + status.memory_cap_bytes - 1) / status.memory_cap_bytes;
  return static_cast<int>(std::min<int64_t>(units, status.units));
}

}  // namespace tusker::control
