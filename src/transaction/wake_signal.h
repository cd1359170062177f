#pragma once

#include <atomic>
#include <mutex>

#include "io/fiber.h"
#include "io/sync.h"

namespace tusker::transaction {

// Wakes one background fiber. Thread-safe.
class WakeSignal {
 public:
  // One load while an earlier notification is pending.
  void Notify() {
    if (is_pending_.load() || is_pending_.exchange(true)) return;
    const std::lock_guard lock(mutex_);
    condition_.NotifyAll();
  }
  // Ends all present and future waits.
  void Stop() {
    const std::lock_guard lock(mutex_);
    is_stopped_.store(true);
    condition_.NotifyAll();
  }
  bool IsStopped() const { return is_stopped_.load(std::memory_order_relaxed); }

  // Parks until a notification is pending, and leaves it pending.
  void Wait(int64_t deadline_ns = io::kNoDeadline) {
    std::unique_lock lock(mutex_);
    while (!is_pending_.load() && !IsStopped() && condition_.WaitUntil(lock, deadline_ns)) {
    }
  }
  // Ignores notifications.
  void SleepFor(int64_t duration_ns) {
    const int64_t deadline_ns = io::GetMonotonicNs() + duration_ns;
    std::unique_lock lock(mutex_);
    while (!IsStopped() && condition_.WaitUntil(lock, deadline_ns)) {
    }
  }
  // Call it before looking for work.
  void Clear() { is_pending_.store(false); }

 private:
  alignas(64) std::atomic<bool> is_pending_{false};
  std::atomic<bool> is_stopped_{false};
  std::mutex mutex_;
  io::ConditionVariable condition_;
};

}  // namespace tusker::transaction
