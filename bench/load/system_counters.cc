#include "bench/load/system_counters.h"

#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>

namespace tusker::bench {

double ReadStolenCpuSeconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<double, 8> ticks{};
  for (double& value : ticks) file >> value;
  return ticks.back() / static_cast<double>(sysconf(_SC_CLK_TCK));
}

SystemCounters ReadDiskCounters() {
  constexpr int kSectorBytes = 512;
  SystemCounters counters;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", error)) {
    // Virtual devices, such as loop devices, would count the same traffic again.
    if (!std::filesystem::exists(entry.path() / "device", error)) continue;
    std::ifstream file(entry.path() / "stat");
    std::array<double, 7> fields{};
    for (double& value : fields) file >> value;
    counters["disk_reads"] += fields[0];
    counters["disk_read_bytes"] += fields[2] * kSectorBytes;
    counters["disk_writes"] += fields[4];
    counters["disk_written_bytes"] += fields[6] * kSectorBytes;
  }
  return counters;
}

SystemCounters ReadStorageCounters(int pid) {
  SystemCounters counters;
  std::ifstream file("/proc/" + std::to_string(pid) + "/io");
  std::string label;
  for (double value = 0; file >> label >> value;) {
    if (label == "read_bytes:") counters["storage_read_bytes"] = value;
    if (label == "write_bytes:") counters["storage_written_bytes"] = value;
  }
  return counters;
}

}  // namespace tusker::bench
