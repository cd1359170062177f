// Waiting for critical sections of a few dozen nanoseconds. A fiber must not park inside one.
#pragma once

#include <atomic>

namespace tusker {

// Paces one wait for another thread. It spins first. A wait that outlasts the spin means that the other
// thread has been preempted, so it then sleeps, which frees this CPU for that thread. sched_yield would not:
// it keeps the CPU busy, or else gives away a whole time slice.
class SpinBackoff {
 public:
  void Pause();

 private:
  int attempt_count_ = 0;
};

class SpinLock {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]]
      LockContended();
  }
  bool try_lock() {
    return !is_locked_.load(std::memory_order_relaxed) &&
           !is_locked_.exchange(true, std::memory_order_acquire);
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  void LockContended();

  std::atomic<bool> is_locked_{false};
};

}  // namespace tusker
