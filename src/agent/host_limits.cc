#include "agent/host_limits.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace tusker::agent {
namespace {

// A file that is absent, or has "max" or -1, sets no limit.
void ApplyDirectoryLimits(const std::filesystem::path& directory, HostLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (int64_t bytes = 0; std::ifstream(directory / name) >> bytes)
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
  }
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  if (quota_us > 0 && period_us > 0) limits.cpu_cores = std::min(limits.cpu_cores, quota_us / period_us);
}

}  // namespace

HostLimits GetMachineLimits() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return {static_cast<double>(CPU_COUNT(&cpus)), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)};
}

HostLimits ApplyCgroupLimits(HostLimits limits, const std::string& root) {
  std::ifstream memberships(root + "/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // ID:CONTROLLERS:PATH. Version 2 has no controllers, and version 1 mounts each set under its name.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    std::filesystem::path directory = root + "/sys/fs/cgroup/" + fields[1];
    ApplyDirectoryLimits(directory, limits);
    for (const auto& component : std::filesystem::path(fields[2]).relative_path())
      ApplyDirectoryLimits(directory /= component, limits);
  }
  return limits;
}

}  // namespace tusker::agent
