// Synchronization that parks the calling fiber instead of blocking its thread. All of it is thread-safe, and
// any thread or task may notify. std::mutex and SpinLock are fine for sections that never park.
#pragma once

#include <cstdint>
#include <limits>
#include <mutex>

#include "io/event_loop.h"

namespace tusker::io {

inline constexpr int64_t kNoDeadline = std::numeric_limits<int64_t>::max();

// Waiters wake in order of arrival. Waiting allocates nothing.
class ConditionVariable {
 public:
  ConditionVariable() = default;
  ConditionVariable(const ConditionVariable&) = delete;
  ConditionVariable& operator=(const ConditionVariable&) = delete;

  // `lock` is any held lock with lock() and unlock(). Returns false at the deadline (see GetMonotonicNs).
  template <typename Lock>
  bool WaitUntil(Lock& lock, int64_t deadline_ns) {
    const bool is_notified =
        WaitAndUnlock([](void* held) { static_cast<Lock*>(held)->unlock(); }, &lock, deadline_ns);
    lock.lock();
    return is_notified;
  }
  template <typename Lock>
  void Wait(Lock& lock) {
    WaitUntil(lock, kNoDeadline);
  }
  template <typename Lock, typename Predicate>
  void Wait(Lock& lock, Predicate is_done) {
    while (!is_done()) Wait(lock);
  }

  // For state that only one loop touches, which needs no lock.
  bool WaitUntil(int64_t deadline_ns) {
    return WaitAndUnlock([](void*) {}, nullptr, deadline_ns);
  }
  void Wait() { WaitUntil(kNoDeadline); }

  void NotifyOne();
  void NotifyAll();

 private:
  struct Waiter;

  bool WaitAndUnlock(void (*unlock)(void*), void* lock, int64_t deadline_ns);
  void Notify(size_t max_waiter_count);
  void Unlink(Waiter& waiter);

  std::mutex mutex_;
  Waiter* head_ = nullptr;
  Waiter* tail_ = nullptr;
};

// A one-shot flag. The waiter may destroy it as soon as Wait returns.
class Event {
 public:
  void Set();
  bool IsSet() const;
  void Wait() { WaitUntil(kNoDeadline); }
  // Returns false at the deadline.
  bool WaitUntil(int64_t deadline_ns);

 private:
  mutable std::mutex mutex_;
  ConditionVariable condition_;
  bool is_set_ = false;
};

// A mutex that may be held while the fiber parks.
class FiberMutex {
 public:
  void lock();
  bool try_lock();
  void unlock();

 private:
  std::mutex mutex_;
  ConditionVariable condition_;
  bool is_locked_ = false;
};

// Fibers that can be awaited together. The destructor requires that all of them have ended.
class FiberGroup {
 public:
  ~FiberGroup();

  void Spawn(EventLoop& loop, Task body);
  void Join();

 private:
  std::mutex mutex_;
  ConditionVariable condition_;
  int64_t running_count_ = 0;
};

// Runs `body` on a fiber of `loop`, waits for it, and rethrows its exception.
void RunOnFiber(EventLoop& loop, Task body);

}  // namespace tusker::io
