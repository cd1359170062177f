#include "io/preemption_monitor.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "common/units.h"
#include "io/clock.h"

namespace tusker::io {
namespace {

constexpr int64_t kSampleIntervalNs = 500 * kMicrosecond;
// A thread is busy if it has more iterations than the monitor would have samples.
constexpr int64_t kMaxBusyIterationNs = kSampleIntervalNs / 2;
constexpr int64_t kMonitorTimeoutNs = kSecond;
// When no CPU is free, migrations only cost time. This allows 200 a second.
constexpr int kSamplesPerMigration = 10;
constexpr int kMaxMigrationBurst = 16;

}  // namespace

class MonitoredThread::Monitor {
 public:
  // Never destroyed, because its thread is detached.
  static Monitor& Get() {
    static auto* const monitor = new Monitor;
    return *monitor;
  }

  void Add(MonitoredThread& thread) {
    const std::lock_guard lock(mutex_);
    threads_.push_back(&thread);
  }

  void Remove(MonitoredThread& thread) {
    const std::lock_guard lock(mutex_);
    std::erase(threads_, &thread);
  }

  // Takes no lock, because the monitor may hold it for as long as a hypervisor withholds a CPU.
  void RunUntil(int64_t deadline_ns) {
    deadline_ns_ = deadline_ns;
    if (is_running_.load() || is_running_.exchange(true)) return;
    try {
      std::thread([this] { Run(); }).detach();
    } catch (const std::system_error&) {
      is_running_ = false;  // At the limit of threads. Only latency depends on the monitor.
    }
  }

 private:
  void Run() {
    pthread_setname_np(pthread_self(), "cpu-monitor");
    while (GetSystemClock().GetMonotonicNs() < deadline_ns_) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(kSampleIntervalNs));
      const std::lock_guard lock(mutex_);
      credit_ = std::min(credit_ + 1, kMaxMigrationBurst * kSamplesPerMigration);
      for (MonitoredThread* thread : threads_) {
        if (IsStalled(*thread) && credit_ >= kSamplesPerMigration) Migrate(*thread);
      }
    }
    is_running_ = false;
  }

  static bool IsStalled(MonitoredThread& thread) {
    timespec time{};
    const bool is_awake = thread.cpu_ != kAsleep && clock_gettime(thread.cpu_clock_, &time) == 0;
    const int64_t cpu_time_ns = is_awake ? time.tv_sec * kSecond + time.tv_nsec : -1;
    return std::exchange(thread.sampled_cpu_time_ns_, cpu_time_ns) == cpu_time_ns && is_awake;
  }

  // If the chosen CPU is taken too, the next sample tries the one after it.
  void Migrate(MonitoredThread& thread) {
    credit_ -= kSamplesPerMigration;
    cpu_set_t allowed_cpus;
    if (sched_getaffinity(thread.thread_id_, sizeof allowed_cpus, &allowed_cpus) != 0) return;
    const auto uses_target = [this](const MonitoredThread* other) { return other->cpu_ == target_cpu_; };
    for (int attempt = 0; attempt < CPU_SETSIZE; ++attempt) {
      target_cpu_ = (target_cpu_ + 1) % CPU_SETSIZE;
      if (!CPU_ISSET(target_cpu_, &allowed_cpus) || std::ranges::any_of(threads_, uses_target)) continue;
      cpu_set_t target_cpus;
      CPU_ZERO(&target_cpus);
      CPU_SET(target_cpu_, &target_cpus);
      if (sched_setaffinity(thread.thread_id_, sizeof target_cpus, &target_cpus) != 0) return;
      sched_setaffinity(thread.thread_id_, sizeof allowed_cpus, &allowed_cpus);
      ++thread.migration_count_;
      return;
    }
  }

  std::atomic<int64_t> deadline_ns_{0};
  std::atomic<bool> is_running_{false};
  std::mutex mutex_;  // Guards the rest.
  std::vector<MonitoredThread*> threads_;
  int credit_ = 0;  // In samples.
  int target_cpu_ = 0;
};

MonitoredThread::MonitoredThread() : thread_id_(gettid()) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
  Monitor::Get().Add(*this);
}

MonitoredThread::~MonitoredThread() { Monitor::Get().Remove(*this); }

void MonitoredThread::RenewMonitorIfBusy() {
  const int64_t now_ns = GetSystemClock().GetMonotonicNs();
  if (now_ns - std::exchange(last_check_ns_, now_ns) < kIterationsPerCheck * kMaxBusyIterationNs)
    Monitor::Get().RunUntil(now_ns + kMonitorTimeoutNs);
}

}  // namespace tusker::io
