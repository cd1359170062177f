// Moves a busy thread to another CPU when it waits for its own (journal/lost-cpus.md).
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <ctime>

namespace tusker::io {

// The kernel picks an idle CPU for a thread that wakes, but leaves a preempted one in its queue for up to
// tens of milliseconds. While some thread of the process is busy, a monitor thread therefore looks for
// registered threads that are awake and get no CPU time. An idle process has no monitor thread.
//
// An object registers the thread that constructs it, and only that thread may use and destroy it.
class MonitoredThread {
 public:
  MonitoredThread();
  MonitoredThread(const MonitoredThread&) = delete;
  MonitoredThread& operator=(const MonitoredThread&) = delete;
  ~MonitoredThread();

  void MarkAwake() { cpu_.store(sched_getcpu(), std::memory_order_relaxed); }
  void MarkAsleep() { cpu_.store(kAsleep, std::memory_order_relaxed); }
  // Call it for each unit of work. A high rate of calls keeps the monitor running.
  void CountIteration() {
    if (++iteration_count_ % kIterationsPerCheck == 0) RenewMonitorIfBusy();
  }

  // Thread-safe. How often the monitor has moved this thread.
  int64_t GetMigrationCount() const { return migration_count_.load(std::memory_order_relaxed); }

 private:
  class Monitor;

  static constexpr int kAsleep = -1;
  static constexpr uint32_t kIterationsPerCheck = 256;

  void RenewMonitorIfBusy();

  const pid_t thread_id_;
  clockid_t cpu_clock_{};
  std::atomic<int> cpu_{kAsleep};
  std::atomic<int64_t> migration_count_{0};
  uint32_t iteration_count_ = 0;
  int64_t last_check_ns_ = 0;
  int64_t sampled_cpu_time_ns_ = -1;  // The monitor's. Negative if the thread was asleep.
};

}  // namespace tusker::io
