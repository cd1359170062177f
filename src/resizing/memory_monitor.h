// Charges the memory that no reservation covers, so that the accountant's cap bounds the real process.
#pragma once

#include <cstdint>
#include <mutex>

#include "memory/accountant.h"

namespace tusker::resizing {

// RssAnon + VmPTE of this process. Its only shared memory is its program files, if those are on tmpfs.
// Zero under a sanitizer, whose shadow memory would dominate.
int64_t MeasureProcessMemoryBytes();
// Returns the free blocks that the allocator caches for the calling thread, so that a purge can release them.
void FlushAllocatorThreadCache();

// Keeps Consumer::kRuntime at the measured memory minus all other reservations. Thread-safe; never parks.
class MemoryMonitor {
 public:
  // Installs the accountant's measure handler.
  explicit MemoryMonitor(memory::Accountant& accountant);
  ~MemoryMonitor();

  // Purges the allocator first if memory is nearly used up, or will be after a charge of `pending_bytes`.
  void Measure(int64_t pending_bytes = 0);
  // Returns the allocator's free pages to the system, and measures.
  void Purge();

 private:
  void UpdateResidual(int64_t pending_bytes);

  memory::Accountant& accountant_;
  std::mutex mutex_;
  memory::Reservation residual_;    // Guarded by mutex_.
  int64_t min_residual_bytes_ = 0;  // Guarded by mutex_.
  int64_t initial_slack_bytes_ = 0;
  int64_t purged_residual_bytes_ = 0;  // After the last purge, or the lowest since. Guarded by mutex_.
};

}  // namespace tusker::resizing
