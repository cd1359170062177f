#include "resizing/load_sampler.h"

#include <algorithm>
#include <cmath>

#include "autoscaler/demand.h"

namespace tusker::resizing {
namespace {

using memory::Accountant;
using memory::Consumer;

constexpr double kSaturatedBacklogFraction = 0.5;
constexpr double kIdleCpuCores = 0.03;
constexpr double kIdleMissesPerSecond = 20;
constexpr double kMinScanPagesPerSecond = 256;
constexpr double kMaxUnpredictedHitRatio = 0.003;
constexpr int64_t kMaxReadLatencyNs = 10 * kMillisecond;
constexpr double kLatencyRiseSeconds = 15;
// Cached plans beyond this are dropped in a shrink, so they are no reason to stay large, unless they are
// pinned.
constexpr int64_t kNeededPlanBytes = 2 * kMiB;

}  // namespace

void LoadSampler::Reset(int64_t now_ns) {
  last_sample_ns_ = now_ns;
  last_cpu_ = host_.GetCpuCounters();
  last_pool_ = pool_.GetStatistics();
  accesses_per_second_ = misses_per_second_ = repeated_scans_per_second_ = bulk_reads_per_second_ = 0;
}

int LoadSampler::GetMemoryUnits(int64_t pool_bytes, int64_t added_bytes) const {
  const int64_t droppable_bytes =
      accountant_.GetUsedBytes(Consumer::kBufferPool) +
      std::max<int64_t>(
          accountant_.GetUsedBytes(Consumer::kPlans) - std::max(kNeededPlanBytes, pinned_plan_bytes_), 0);
  const int64_t frame_bytes = std::max(pool_bytes, Accountant::kMinBufferPoolBytes);
  const int64_t descriptor_bytes = frame_bytes / page::kPageBytes * sizeof(buffer::Frame);
  return autoscaler::GetMemoryUnits(accountant_.GetUsedBytes() - droppable_bytes + added_bytes +
                                        Accountant::kFixedReserveBytes + frame_bytes + descriptor_bytes,
                                    scale_);
}

void LoadSampler::SampleCpu(double interval_seconds, autoscaler::Inputs& inputs) {
  const CpuCounters cpu = host_.GetCpuCounters();
  const auto get_rate = [&](int64_t CpuCounters::*counter) {
    return static_cast<double>(cpu.*counter - last_cpu_.*counter) / kSecond / interval_seconds;
  };
  inputs.cpu_cores = get_rate(&CpuCounters::cpu_time_ns);
  inputs.is_cpu_saturated = cpu.is_burst_draining || get_rate(&CpuCounters::throttled_ns) > 0 ||
                            get_rate(&CpuCounters::backlog_ns) >= kSaturatedBacklogFraction;
  last_cpu_ = cpu;
}

// It rises slowly and falls quickly, so that it follows the distance to storage and not a queue or a stall.
void LoadSampler::SampleReadLatency(double interval_seconds, const buffer::PoolStatistics& pool) {
  const int64_t read_count =
      pool.read_count - pool.reads_in_flight - last_pool_.read_count + last_pool_.reads_in_flight;
  if (read_count <= 0) return;
  const auto latency_ns = static_cast<double>(
      std::min((pool.read_time_ns - last_pool_.read_time_ns) / read_count, kMaxReadLatencyNs));
  const double averaging_seconds = latency_ns > read_latency_ns_ ? kLatencyRiseSeconds : 1;
  read_latency_ns_ += (latency_ns - read_latency_ns_) * (1 - std::exp(-interval_seconds / averaging_seconds));
}

LoadSample LoadSampler::TakeSample(int64_t now_ns) {
  LoadSample sample{{.now_ns = now_ns}};
  autoscaler::Inputs& inputs = sample.inputs;
  const double interval_seconds =
      static_cast<double>(std::max(now_ns - last_sample_ns_, kMillisecond)) / kSecond;
  last_sample_ns_ = now_ns;
  SampleCpu(interval_seconds, inputs);

  const buffer::PoolStatistics pool = pool_.GetStatistics();
  const auto update_average = [&](double& average, int64_t count) {
    average += (static_cast<double>(count) / interval_seconds - average) * (1 - std::exp(-interval_seconds));
  };
  update_average(accesses_per_second_,
                 pool.hit_count + pool.miss_count - last_pool_.hit_count - last_pool_.miss_count);
  update_average(misses_per_second_,
                 pool.miss_count - pool.scan_miss_count - last_pool_.miss_count + last_pool_.scan_miss_count);
  update_average(bulk_reads_per_second_, pool.bulk_read_count - last_pool_.bulk_read_count);
  update_average(repeated_scans_per_second_, pool.repeated_scan_count - last_pool_.repeated_scan_count);
  SampleReadLatency(interval_seconds, pool);
  last_pool_ = pool;
  inputs.is_idle =
      inputs.cpu_cores < kIdleCpuCores && misses_per_second_ + bulk_reads_per_second_ < kIdleMissesPerSecond;
  inputs.is_scanning = bulk_reads_per_second_ >= kMinScanPagesPerSecond;

  const buffer::MissRatioCurve curve = pool_.GetMissRatioCurve();
  const double activity =
      std::clamp(2 * accesses_per_second_ / std::max(curve.accesses_per_second, 1.0), 0.0, 1.0);
  sample.working_set_bytes = autoscaler::ChooseWorkingSetBytes(curve, scale_, activity, read_latency_ns_);
  inputs.cache_units = autoscaler::GetCacheUnits(sample.working_set_bytes, scale_);
  inputs.has_working_set = sample.working_set_bytes > 0;
  sample.filled_units = autoscaler::GetCacheUnits(pool.resident_bytes, scale_);
  inputs.core_units =
      std::min(sample.filled_units, autoscaler::GetCoreUnits(curve, scale_, sample.working_set_bytes));
  inputs.is_cache_used = curve.GetMissesPerSecond(curve.step_bytes) >= kIdleMissesPerSecond;
  known_working_set_bytes_ =
      std::max(known_working_set_bytes_, std::min(sample.working_set_bytes, pool.resident_bytes));
  // The margin in `cache_units` absorbs the estimate's noise, so it is no reason to grow. When the hot set
  // moves, the estimate overshoots for seconds, and growth in step with the misses does not follow it.
  if (sample.working_set_bytes > pool.limit_bytes) {
    // Repeated scans fill the pool through its scan ring, and mostly by reading ahead, which is no miss.
    const int64_t unused_bytes = repeated_scans_per_second_ < kIdleMissesPerSecond ? pool.scan_ring_bytes : 0;
    // A working set that returns does not wait for misses, because the hot page list reloads it.
    inputs.max_cache_growth_units = std::max(
        autoscaler::GetFillableUnits(pool.resident_bytes - unused_bytes,
                                     misses_per_second_ + repeated_scans_per_second_, scale_),
        autoscaler::GetReturningUnits(known_working_set_bytes_, sample.working_set_bytes - pool.limit_bytes,
                                      misses_per_second_, scale_));
  }
  if (misses_per_second_ >= kIdleMissesPerSecond) {
    inputs.excess_miss_ratio =
        misses_per_second_ / accesses_per_second_ - curve.GetMissRatio(pool.limit_bytes);
  }
  const double predicted_misses_per_second = curve.GetMissRatio(pool.limit_bytes) * accesses_per_second_;
  sample.has_unpredicted_hits =
      predicted_misses_per_second - 2 * misses_per_second_ >
      std::max(kIdleMissesPerSecond, kMaxUnpredictedHitRatio * accesses_per_second_);
  // Other consumers may take from the pool only what the working set does not need.
  inputs.memory_units =
      GetMemoryUnits(std::min(sample.working_set_bytes, pool.limit_bytes), accountant_.GetDemandBytes());
  return sample;
}

}  // namespace tusker::resizing
