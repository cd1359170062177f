// The worker threads of a compute, their CPU limit, and the placement of links on them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "compute/cpu_limiter.h"
#include "compute/fiber_budget.h"
#include "compute/worker.h"
#include "memory/accountant.h"

namespace tusker::compute {

// The CPUs on which the calling thread may run.
int CountHardwareThreads();

// Thread-safe. The first worker always runs. Others start when a worker has more than a time slice of work,
// or when the load justifies spreading the residents, and stop when they are idle or above the size.
class Scheduler {
 public:
  Scheduler(memory::Accountant& accountant, double cpu_cores);
  // Requires that no job or resident remains.
  ~Scheduler();

  io::SystemLoop& GetFirstLoop() { return first_worker_->GetLoop(); }
  CpuLimiter& GetCpuLimiter() { return cpu_limiter_; }
  // For all queues of new transactions in the process.
  TimeoutEstimator& GetTimeoutEstimator() { return timeout_estimator_; }

  // See CpuLimiter::SetPressureHandler. Call it before the first job and before ThrottleLoop, not on a
  // worker.
  void SetPressureHandler(std::function<void()> handler);
  // `finder` runs on a worker that has no stack for a lock holder, and returns the sessions that hold a lock
  // for which others wait. Set it before the first job, and to null after the last.
  void SetAwaitedSessionFinder(std::function<absl::flat_hash_set<uint32_t>()> finder) {
    awaited_session_finder_ = std::move(finder);
  }
  // While the storage quorum is lost, jobs that may write pass the others, since their errors are due at
  // once.
  void SetQuorumLost(bool is_lost) { is_quorum_lost_.store(is_lost, std::memory_order_relaxed); }
  void SetCpuCores(double cpu_cores);
  // Subjects a loop that is not a worker's to the CPU limit.
  void ThrottleLoop(io::SystemLoop& loop);
  // For a loop that the CPU limit must not stop. With CPU to spare it polls as the workers do. With none, it
  // lets its work accumulate between iterations, which saves wake-ups and system calls (journal/overload.md).
  void PaceLoop(io::SystemLoop& loop, int64_t max_mean_idle_ns);

  // On the worker where the resident lives.
  void AddResident(Resident& resident);
  void RemoveResident(Resident& resident);

  // Parks until every job that has started has returned. Not on a worker.
  void WaitUntilIdle();

  int64_t GetParkedJobCount() const { return fiber_budget_.GetParkedCount(); }
  int GetWorkerCount() const { return worker_count_.load(std::memory_order_relaxed); }
  // Cumulative time, summed over the workers, during which jobs waited behind more than a time slice of work.
  int64_t GetBacklogNs() const { return backlog_ns_.load(std::memory_order_relaxed); }
  // The process's cumulative CPU time without the workers' polling, which only uses what the size leaves
  // over.
  int64_t GetCpuDemandNs() const {
    return GetProcessCpuTimeNs() - polling_ns_.load(std::memory_order_relaxed);
  }
  // Asks every worker to return its cached fiber stacks to the operating system, and to call the function.
  void ReleaseWorkerCaches(void (*release_thread_caches)());
  // The result expires once every worker has run a task or has stopped.
  std::weak_ptr<void> ProbeWorkers();

 private:
  friend class Worker;

  // Returns a worker from `first_index` on, other than `requester`, whose load is at most `max_load`,
  // starting one if the size allows, or null. The caller must decrement its incoming_count_ on that worker's
  // thread.
  Worker* AcquireLeastLoadedWorker(const Worker& requester, int64_t max_load, int first_index = 0);
  Worker& AcquireWorkerLocked(int index);
  void AddBacklogTime(int64_t duration_ns) { backlog_ns_.fetch_add(duration_ns, std::memory_order_relaxed); }

  void FinishIteration(Worker& worker, int64_t now_ns);
  void UpdatePolling(io::SystemLoop& loop, int64_t max_mean_idle_ns);
  void RunMaintenance(int64_t now_ns);
  void MoveResidents(Worker& worker);
  void StopWorkerIfIdle(Worker& worker);

  CpuLimiter cpu_limiter_;
  FiberBudget fiber_budget_;
  TimeoutEstimator timeout_estimator_;
  std::function<absl::flat_hash_set<uint32_t>()> awaited_session_finder_;
  const int hardware_thread_count_;
  std::atomic<int> max_worker_count_{1};
  std::atomic<int> resident_worker_count_{1};  // Residents are spread over the first this many workers.
  std::atomic<int> worker_count_{1};
  std::atomic<int64_t> backlog_ns_{0};
  std::atomic<int64_t> polling_ns_{0};
  std::atomic<bool> is_quorum_lost_{false};

  // Used only on the first worker.
  int64_t last_maintenance_ns_ = 0;
  int64_t last_cpu_time_ns_ = 0;
  int64_t last_high_load_ns_ = 0;
  bool is_maintenance_timer_set_ = false;

  std::mutex mutex_;
  bool is_stopping_ = false;                      // Guarded by mutex_.
  std::vector<bool> is_ordinal_used_;             // Guarded by mutex_.
  std::vector<std::unique_ptr<Worker>> workers_;  // Guarded by mutex_. Null where stopped.
  Worker* first_worker_ = nullptr;
};

}  // namespace tusker::compute
