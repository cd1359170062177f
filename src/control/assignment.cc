#include "control/assignment.h"

#include "control/state_file.h"

namespace tusker::control {

int GetScheduledUnits(const Assignment& assignment, int64_t first_time_us, int64_t last_time_us) {
  int units = 0;
  for (const Schedule& schedule : assignment.schedules) {
    if (schedule.start_time_us - kScheduleReservationLeadUs <= last_time_us &&
        first_time_us < schedule.end_time_us) {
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

}  // namespace tusker::control
