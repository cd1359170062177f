// A lock for critical sections of a few dozen nanoseconds. A fiber must not park while it holds one.
#pragma once

#include <immintrin.h>
#include <sched.h>

#include <atomic>

namespace tusker {

class SpinLock {
 public:
  void lock() {
    for (int attempt = 0; !try_lock(); ++attempt) {
      if (attempt < kSpinCount) {
        _mm_pause();
      } else {
        sched_yield();  // The holder has probably been preempted.
      }
    }
  }
  bool try_lock() {
    return !is_locked_.load(std::memory_order_relaxed) &&
           !is_locked_.exchange(true, std::memory_order_acquire);
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  static constexpr int kSpinCount = 256;
  std::atomic<bool> is_locked_{false};
};

}  // namespace tusker
