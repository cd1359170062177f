// The files in a compute's directory. Every function that takes a disk parks.
#pragma once

#include "control/assignment.h"
#include "io/disk.h"

namespace tusker::agent {

std::string GetConfigPath(const std::string& directory);
std::string GetStartConfigPath(const std::string& directory);
std::string GetLogPath(const std::string& directory);

// Stores the assignment durably, so that the compute starts without the controller.
absl::Status SaveConfig(io::Disk& disk, const control::ComputeConfig& config);
// Has the current size and the cluster key, and is not synced: it is written on the path of every restart.
absl::Status WriteStartConfig(io::Disk& disk, const control::ComputeConfig& config);
// Succeeds if the directory does not exist.
absl::Status RemoveComputeDirectory(io::Disk& disk, const std::string& directory);
// Writes and syncs as much as the files of `assignment` take, and leaves nothing behind.
absl::Status CheckDirectoryIsWritable(io::Disk& disk, const std::string& directory,
                                      const control::Assignment& assignment);
// Reads the rotated log too.
absl::StatusOr<std::string> ReadLastLogLines(io::Disk& disk, const std::string& directory,
                                             size_t max_line_count);

}  // namespace tusker::agent
