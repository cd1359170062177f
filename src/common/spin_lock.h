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

// The spin locks that the calling thread holds, and in tusker-compute also its mutexes. While it is positive,
// an allocation must not wait for memory.
extern constinit thread_local int held_lock_count asm("tusker_held_lock_count");

// Addresses the variable through the thread register each time. A compiler may keep the address of a
// thread_local across a call in which the fiber moves to another thread.
inline void CountHeldLocks(int change) {
  asm volatile("addl %0, %%fs:tusker_held_lock_count@tpoff" : : "ir"(change) : "memory", "cc");
}

// Counts as a held lock, for a change of one thread's own state that an allocation must not enter again. In
// tusker-compute, an allocation outside a lock may wake a fiber, park or throw.
class NonReentrantScope {
 public:
  NonReentrantScope() { CountHeldLocks(1); }
  NonReentrantScope(const NonReentrantScope&) = delete;
  NonReentrantScope& operator=(const NonReentrantScope&) = delete;
  ~NonReentrantScope() { CountHeldLocks(-1); }
};

class SpinLock {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]]
      LockContended();
  }
  bool try_lock() {
    if (is_locked_.load(std::memory_order_relaxed) || is_locked_.exchange(true, std::memory_order_acquire))
      return false;
    CountHeldLocks(1);
    return true;
  }
  void unlock() {
    CountHeldLocks(-1);
    is_locked_.store(false, std::memory_order_release);
  }

 private:
  void LockContended();

  std::atomic<bool> is_locked_{false};
};

}  // namespace tusker
