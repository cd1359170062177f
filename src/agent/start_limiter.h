#pragma once

#include <map>

#include "control/assignment.h"
#include "io/sync.h"

namespace tusker::agent {

// Bounds how many computes open their volumes at once. Thousands that start together overload the storage
// nodes until every attempt times out (journal/fleet.md). Belongs to one loop.
class StartLimiter {
 public:
  // Parks until a slot is free. Slots are given in order of arrival.
  void Acquire(control::DatabaseId id);
  // The compute serves. A slot also expires by itself, so that volumes which cannot open do not block the
  // others.
  void Release(control::DatabaseId id);

 private:
  io::FiberMutex queue_;  // Only its holder waits for a slot.
  io::ConditionVariable slot_released_;
  std::map<control::DatabaseId, int64_t> expiry_times_ns_;
};

}  // namespace tusker::agent
