// Turns the counters of the CPU, the pool and the accountant into the autoscaler's inputs.
#pragma once

#include <cstdint>

#include "autoscaler/policy.h"
#include "resizing/resizer.h"

namespace tusker::resizing {

struct LoadSample {
  autoscaler::Inputs inputs;  // Without the size and its bounds.
  int64_t working_set_bytes = 0;
  int filled_units = 1;  // The size whose pool holds the pages that are cached now.
  // The pool hits far more often than the miss-ratio curve says that it can.
  bool has_unpredicted_hits = false;
};

// Not thread-safe.
class LoadSampler {
 public:
  LoadSampler(buffer::BufferPool& pool, memory::Accountant& accountant, ResizeHost& host, UnitScale scale)
      : pool_(pool), accountant_(accountant), host_(host), scale_(scale) {}

  // Forgets everything that has happened so far.
  void Reset(int64_t now_ns);
  LoadSample TakeSample(int64_t now_ns);

  // What a reclaim has just failed to drop, because sessions hold it, or zero.
  void SetPinnedPlanBytes(int64_t bytes) { pinned_plan_bytes_ = bytes; }
  // The smallest size that holds the other consumers, those that wait, and a pool of `pool_bytes`.
  int GetMemoryUnits(int64_t pool_bytes, int64_t added_bytes) const;

 private:
  void SampleCpu(double interval_seconds, autoscaler::Inputs& inputs);
  void SampleReadLatency(double interval_seconds, const buffer::PoolStatistics& pool);

  buffer::BufferPool& pool_;
  memory::Accountant& accountant_;
  ResizeHost& host_;
  const UnitScale scale_;
  int64_t pinned_plan_bytes_ = 0;
  int64_t last_sample_ns_ = 0;
  CpuCounters last_cpu_;
  buffer::PoolStatistics last_pool_;
  // Averages over about a second.
  double accesses_per_second_ = 0;
  double misses_per_second_ = 0;
  double repeated_scans_per_second_ = 0;
  double bulk_reads_per_second_ = 0;
  double read_latency_ns_ = 0;
  // The largest working set that the pool has held.
  int64_t known_working_set_bytes_ = 0;
};

}  // namespace tusker::resizing
