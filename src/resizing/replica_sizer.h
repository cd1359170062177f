// Gives a replica the size of its writer, as far as the replica's own host grants it.
#pragma once

#include "control/replica_messages.h"
#include "resizing/grant_trimmer.h"
#include "resizing/load_sampler.h"

namespace tusker::resizing {

// Unlike a Resizer, it stores nothing in the volume. Used on one loop. Construct and destroy it while no
// other thread reserves memory.
class ReplicaSizer {
 public:
  ReplicaSizer(buffer::BufferPool& pool, memory::Accountant& accountant, ResizeHost& host,
               const control::ComputeConfig& config);

  // Call it periodically. Parks during a shrink, and briefly for a grant.
  void FollowWriter(int writer_units);
  // Call it periodically. The writer counts the result toward its size.
  control::CacheDemand EstimateCacheDemand();
  // Withdraws the request for a larger size, and returns the present one. Later grants are ignored.
  int Stop();

  int GetUnits() const { return units_; }

  // As those of Resizer.
  void SetAssignment(const control::Assignment& assignment) { min_units_ = assignment.min_units; }
  void SetGrant(int units);
  void RequestShrink(int max_units, int64_t max_memory_bytes);
  control::ComputeStatus GetStatus() const;

 private:
  void TryShrink(int units);
  void ApplySize(int units);

  buffer::BufferPool& pool_;
  memory::Accountant& accountant_;
  ResizeHost& host_;
  const UnitScale scale_;
  MemoryMonitor memory_monitor_;
  GrantTrimmer grant_trimmer_;
  LoadSampler sampler_;
  int64_t last_sample_ns_;
  control::CacheDemand cache_demand_;
  int min_units_;
  int units_ = 0;
  int requested_units_;
  io::ConditionVariable grant_received_;
  // The share of a host that is short. It lapses unless the agent repeats it.
  int host_max_units_ = 0;
  int64_t host_max_expiry_ns_ = 0;
};

}  // namespace tusker::resizing
