// Keeps memory that is allocated without a reservation under the cap, so that no function has to remember
// one. tusker-compute calls it from operator new (compute/allocation_hooks.cc).
#pragma once

#include <cstddef>
#include <cstdint>

#include "memory/accountant.h"

namespace tusker::resizing {

// Starts the checks. `accountant` needs a MemoryMonitor, and both must live until this is called with null.
void SetGuardedAccountant(memory::Accountant* accountant);

// True if `size_bytes` may be the array of an Abseil hash table, which does not survive an exception from its
// allocator.
bool IsHashTableSize(size_t size_bytes);

namespace internal {

inline constexpr int64_t kCheckIntervalBytes = 128 << 10;
inline constinit thread_local int64_t unchecked_bytes = 0;

void CheckAllocations(size_t size_bytes);

}  // namespace internal

// Counts the allocation toward the next measurement of the process. If a large one of an interruptible
// statement that holds no lock does not fit, this first reserves it, and so parks or throws like
// Reservation::Grow. Any allocation outside a lock or a NonReentrantScope may post a task.
inline void GuardAllocation(size_t size_bytes) {
  internal::unchecked_bytes += static_cast<int64_t>(size_bytes);
  if (internal::unchecked_bytes >= internal::kCheckIntervalBytes) [[unlikely]]
    internal::CheckAllocations(size_bytes);
}

}  // namespace tusker::resizing
