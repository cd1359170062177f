#include "compute/cpu_availability.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

#include "common/units.h"

namespace tusker::compute {
namespace {

// The limit changes only once the free CPUs differ from it by this much, because each change moves links.
constexpr double kHysteresisCores = 0.75;
// Samples that are further apart span a time in which the compute needed no limit.
constexpr int64_t kMaxSampleAgeNs = 2 * kSecond;

cpu_set_t GetAllowedCpus() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) == 0) return cpus;
  for (int index = 0; index < CPU_SETSIZE; ++index) CPU_SET(index, &cpus);
  return cpus;
}

}  // namespace

std::optional<int64_t> ParseIdleTimeNs(std::string_view statistics, const cpu_set_t& cpus) {
  std::istringstream lines{std::string(statistics)};
  double idle_tick_count = 0;
  int cpu_count = 0;
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;  // The sum of all CPUs.
    std::istringstream fields(line.substr(3));
    size_t index = 0;
    uint64_t busy_ticks = 0;
    uint64_t idle_ticks = 0;
    uint64_t io_wait_ticks = 0;
    if (!(fields >> index >> busy_ticks >> busy_ticks >> busy_ticks >> idle_ticks >> io_wait_ticks) ||
        !CPU_ISSET(index, &cpus))
      continue;
    idle_tick_count += static_cast<double>(idle_ticks) + static_cast<double>(io_wait_ticks);
    ++cpu_count;
  }
  const double idle_ns = idle_tick_count * kSecond / static_cast<double>(sysconf(_SC_CLK_TCK));
  if (cpu_count != CPU_COUNT(&cpus) || idle_ns >= static_cast<double>(INT64_MAX)) return std::nullopt;
  return static_cast<int64_t>(idle_ns);
}

CpuAvailability::CpuAvailability() : CpuAvailability(GetAllowedCpus()) {}

void CpuAvailability::Measure(int64_t now_ns, int64_t worker_cpu_ns) {
  if (last_sample_ && now_ns - last_sample_->time_ns < kSampleIntervalNs) return;
  std::ostringstream statistics;
  statistics << std::ifstream("/proc/stat").rdbuf();
  if (const std::optional<int64_t> idle_ns = ParseIdleTimeNs(statistics.view(), cpus_))
    AddSample({now_ns, *idle_ns, worker_cpu_ns});
}

void CpuAvailability::AddSample(Sample sample) {
  const std::optional<Sample> last = std::exchange(last_sample_, sample);
  if (!last || sample.time_ns - last->time_ns > kMaxSampleAgeNs) {
    worker_limit_ = CPU_COUNT(&cpus_);
    return;
  }
  const double free_cores =
      static_cast<double>(sample.idle_ns - last->idle_ns + sample.worker_cpu_ns - last->worker_cpu_ns) /
      static_cast<double>(sample.time_ns - last->time_ns);
  if (std::abs(free_cores - worker_limit_) >= kHysteresisCores)
    worker_limit_ =
        std::clamp(static_cast<int>(std::lround(free_cores)), GetMinWorkerLimit(), CPU_COUNT(&cpus_));
}

}  // namespace tusker::compute
