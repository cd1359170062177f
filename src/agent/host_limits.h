#pragma once

#include <cstdint>
#include <string>

namespace tusker::agent {

struct HostLimits {
  double cpu_cores = 0;
  int64_t memory_bytes = 0;
};

// The CPUs of this process's affinity mask, and the machine's memory.
HostLimits GetMachineLimits();
// Lowers `limits` to those of this process's cgroup (version 1 or 2) and its ancestors. `root` is the
// directory that has proc/ and sys/.
HostLimits ApplyCgroupLimits(HostLimits limits, const std::string& root = "/");

}  // namespace tusker::agent
