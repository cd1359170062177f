#pragma once

#include <cstdint>

#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

// Paces background I/O that several fibers share. Thread-safe.
class RateLimiter {
 public:
  RateLimiter(FiberScope& fibers, int64_t bytes_per_second)
      : fibers_(fibers), bytes_per_second_(bytes_per_second) {}

  // Accounts for `byte_count` bytes that were just transferred, and parks until the rate allows more.
  void Pace(int64_t byte_count);

 private:
  FiberScope& fibers_;
  const int64_t bytes_per_second_;
  std::mutex mutex_;
  int64_t next_start_ns_ = 0;  // Guarded by `mutex_`.
};

}  // namespace tusker::storage
