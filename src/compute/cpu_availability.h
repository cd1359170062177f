// Measures how many CPUs the other threads of the host leave to a compute's workers. A worker without a CPU
// of its own is preempted with its links and row locks (journal/overload-collapse.md).
#pragma once

#include <sched.h>

#include <cstdint>
#include <optional>
#include <string_view>

namespace tusker::compute {

// The cumulative idle time of `cpus`, from the text of /proc/stat. Nothing if one of them has no valid line.
std::optional<int64_t> ParseIdleTimeNs(std::string_view statistics, const cpu_set_t& cpus);

// Not thread-safe. It covers the CPUs on which the constructing thread may run.
class CpuAvailability {
 public:
  // /proc/stat counts in steps of 10 ms.
  static constexpr int64_t kSampleIntervalNs = 300'000'000;

  struct Sample {
    int64_t time_ns = 0;
    int64_t idle_ns = 0;        // Cumulative.
    int64_t worker_cpu_ns = 0;  // Likewise.
  };

  CpuAvailability();
  explicit CpuAvailability(const cpu_set_t& cpus) : cpus_(cpus), worker_limit_(CPU_COUNT(&cpus)) {}

  // Reads /proc/stat and calls AddSample, unless the last sample is newer than kSampleIntervalNs.
  void Measure(int64_t now_ns, int64_t worker_cpu_ns);
  void AddSample(Sample sample);

  int GetWorkerLimit() const { return worker_limit_; }
  // The kernel divides a saturated host by threads, so a compute that yielded to every other process would
  // lose the cores of its size.
  int GetMinWorkerLimit() const { return (CPU_COUNT(&cpus_) + 1) / 2; }

 private:
  const cpu_set_t cpus_;
  std::optional<Sample> last_sample_;
  int worker_limit_;
};

}  // namespace tusker::compute
