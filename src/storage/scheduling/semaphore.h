#pragma once

#include <cstdint>

#include "io/sync.h"

namespace tusker::storage {

// Grants permits to the fibers of one loop, in order of arrival. Satisfies Lockable, for
// std::lock_guard.
class Semaphore {
 public:
  explicit Semaphore(int64_t permit_count) : permit_count_(permit_count) {}

  void lock() {
    if (--permit_count_ < 0) released_.Wait();
  }
  bool try_lock() {
    if (permit_count_ <= 0) return false;
    --permit_count_;
    return true;
  }
  void unlock() {
    if (++permit_count_ <= 0) released_.NotifyOne();
  }

 private:
  int64_t permit_count_;  // Minus the number of waiters.
  io::ConditionVariable released_;
};

}  // namespace tusker::storage
