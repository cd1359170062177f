#include "control/assignment.h"

#include "control/state_file.h"

namespace tusker::control {
namespace {

std::string GetLockPath(const std::string& directory) { return directory + "/assignment.lock"; }

}  // namespace

absl::StatusOr<ComputeConfig> LoadComputeConfig(const std::string& path) {
  return LoadState<ComputeConfig>(path);
}

absl::Status LockAssignment(const std::string& directory) { return LockFile(GetLockPath(directory)); }

int FindAssignmentHolder(const std::string& directory) { return FindLockHolder(GetLockPath(directory)); }

}  // namespace tusker::control
