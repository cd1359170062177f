#include "agent/host_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>

namespace tusker::agent {
namespace {

std::pair<double, int64_t> ReadLimits(const std::map<std::string, std::string>& files) {
  const std::filesystem::path root = testing::TempDir() + "cgroup-" + std::to_string(getpid());
  for (const auto& [path, contents] : files) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << contents << '\n';
  }
  const HostLimits limits = ApplyCgroupLimits({32, 9000}, root);
  std::filesystem::remove_all(root);
  return {limits.cpu_cores, limits.memory_bytes};
}

TEST(HostLimitsTest, TakesTheLowestLimitOfAllAncestors) {
  EXPECT_EQ(ReadLimits({{"proc/self/cgroup", "0::/system.slice/agent.service"},
                        {"sys/fs/cgroup/system.slice/memory.max", "4000"},
                        {"sys/fs/cgroup/system.slice/cpu.max", "max 100000"},
                        {"sys/fs/cgroup/system.slice/agent.service/memory.max", "max"},
                        {"sys/fs/cgroup/system.slice/agent.service/cpu.max", "250000 100000"}}),
            std::pair(2.5, int64_t{4000}));
}

TEST(HostLimitsTest, ReadsVersionOneInsideAContainer) {
  EXPECT_EQ(ReadLimits({{"proc/self/cgroup", "4:memory:/docker/1\n3:cpu,cpuacct:/docker/1"},
                        {"sys/fs/cgroup/memory/memory.limit_in_bytes", "2000"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1"},
                        {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}}),
            std::pair(32.0, int64_t{2000}));
}

}  // namespace
}  // namespace tusker::agent
