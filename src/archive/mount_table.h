// Whether the directory of an archive is on the file system that it is meant for. These read only the tables
// of mounts, so a network file system that hangs does not block them.
#pragma once

#include <optional>
#include <string>

namespace tusker::archive {

// False for a mount that has the same source as the enclosing one.
bool IsMountPoint(const std::string& path, const char* mounts_path = "/proc/self/mounts");
// The mount point at or above `path` that is configured, and has nothing mounted.
std::optional<std::string> FindMissingMount(const std::string& path, const char* fstab_path = "/etc/fstab",
                                            const char* mounts_path = "/proc/self/mounts");

}  // namespace tusker::archive
