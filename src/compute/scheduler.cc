#include "compute/scheduler.h"

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ctime>
#include <thread>

#include "common/check.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/scheduler_hints.h"
#include "io/sync.h"

namespace tusker::compute {
namespace {

constexpr int64_t kMaintenanceIntervalNs = 100 * kMillisecond;
// Residents are spread so that each worker runs jobs for at most this part of its time. The rest goes to
// reading and writing links, which adapts: a busier worker gets larger batches (journal/scheduler.md).
constexpr double kJobShareOfResidentWorker = 0.55;
// A worker that is saturated by reading and writing delays all of its links, however short the jobs are.
constexpr double kMaxCoresPerResidentWorker = 0.9;
// See io::PollPolicy and journal/wake-ups.md.
constexpr int64_t kMaxMeanIdleNs = 100 * kMicrosecond;
constexpr int64_t kPollingReportNs = 200 * kMicrosecond;
// Leaves long statements a sixth of each worker, which is less than the smallest size.
constexpr int64_t kTimeSliceDelayNs = 1 * kMillisecond;
// Small beside the queueing of an overloaded process (journal/overload.md).
constexpr int64_t kCoalescingDelayNs = 1500 * kMicrosecond;
constexpr int64_t kConsolidationDelayNs = 2 * kSecond;
constexpr int64_t kWorkerIdleTimeoutNs = 3 * kSecond;
constexpr double kParkedJobsPerCore = 128;
constexpr int64_t kMinParkedJobs = 48;

int64_t GetThreadCpuTimeNs() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace

int CountHardwareThreads() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

Scheduler::Scheduler(memory::Accountant& accountant, double cpu_cores)
    : cpu_limiter_(cpu_cores), fiber_budget_(accountant), hardware_thread_count_(CountHardwareThreads()) {
  SetCpuCores(cpu_cores);
  const std::lock_guard lock(mutex_);
  workers_.resize(hardware_thread_count_);
  workers_[0] = std::make_unique<Worker>(*this, 0);
  first_worker_ = workers_[0].get();
}

Scheduler::~Scheduler() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  std::vector<std::unique_ptr<Worker>> workers = std::move(workers_);
  lock.unlock();
  while (!workers.empty()) workers.pop_back();
}

void Scheduler::SetPressureHandler(std::function<void()> handler) {
  io::RunOnFiber(GetFirstLoop(), [&] { cpu_limiter_.SetPressureHandler(std::move(handler)); });
}

void Scheduler::SetCpuCores(double cpu_cores) {
  cpu_limiter_.SetCores(cpu_cores);
  fiber_budget_.SetBaseLimit(std::max(kMinParkedJobs, static_cast<int64_t>(cpu_cores * kParkedJobsPerCore)));
  // One worker more than the cores lets a burst spend the bucket's allowance in parallel.
  const int worker_count = cpu_cores < 1 ? 1 : static_cast<int>(std::ceil(cpu_cores)) + 1;
  size_worker_count_ = std::min(worker_count, hardware_thread_count_);
}

void Scheduler::ThrottleLoop(io::SystemLoop& loop) {
  loop.Post([this, &loop] {
    loop.SetIterationHook([this](bool /*has_ready_tasks*/) { cpu_limiter_.Throttle(io::GetMonotonicNs()); });
  });
}

void Scheduler::PaceLoop(io::SystemLoop& loop, int64_t max_mean_idle_ns) {
  loop.Post([=, this, &loop] {
    io::RequestShortTimeSlice();
    loop.SetIterationHook([=, this, &loop](bool has_ready_tasks) {
      UpdatePolling(loop, max_mean_idle_ns);
      if (!has_ready_tasks && cpu_limiter_.GetLevel() == BurstLevel::kSpent)
        std::this_thread::sleep_for(std::chrono::nanoseconds(kCoalescingDelayNs));
    });
  });
}

void Scheduler::AddResident(Resident& resident) {
  Worker& worker = *Worker::GetCurrent();
  const std::lock_guard lock(mutex_);
  const auto ordinal =
      std::find(is_ordinal_used_.begin(), is_ordinal_used_.end(), false) - is_ordinal_used_.begin();
  if (ordinal == std::ssize(is_ordinal_used_)) is_ordinal_used_.emplace_back();
  is_ordinal_used_[ordinal] = true;
  worker.residents_.push_back({&resident, static_cast<int>(ordinal)});
}

void Scheduler::RemoveResident(Resident& resident) {
  auto& residents = Worker::GetCurrent()->residents_;
  const auto position = std::find_if(residents.begin(), residents.end(),
                                     [&](const auto& placement) { return placement.resident == &resident; });
  TUSKER_CHECK(position != residents.end());
  const std::lock_guard lock(mutex_);
  is_ordinal_used_[position->ordinal] = false;
  residents.erase(position);
}

void Scheduler::WaitUntilIdle() {
  while (fiber_budget_.GetParkedCount() > 0) io::SleepFor(kMillisecond);
  for (int index = 0; index < hardware_thread_count_; ++index) {
    std::unique_lock lock(mutex_);
    if (workers_[index] == nullptr) continue;
    Worker& worker = AcquireWorkerLocked(index);
    lock.unlock();
    io::RunOnFiber(worker.GetLoop(), [&worker] { --worker.incoming_count_; });
  }
}

void Scheduler::ReleaseWorkerCaches(void (*release_thread_caches)()) {
  const std::lock_guard lock(mutex_);
  for (const auto& worker : workers_) {
    if (worker == nullptr) continue;
    worker->GetLoop().Post([&loop = worker->GetLoop(), release_thread_caches] {
      loop.ReleaseCachedStacks();
      release_thread_caches();
    });
  }
}

std::weak_ptr<void> Scheduler::ProbeWorkers() {
  const std::shared_ptr<void> probe = std::make_shared<char>();
  const std::lock_guard lock(mutex_);
  for (const auto& worker : workers_) {
    if (worker != nullptr) worker->GetLoop().Post([reference = probe]() mutable { reference.reset(); });
  }
  return probe;
}

Worker* Scheduler::AcquireLeastLoadedWorker(const Worker& requester, int64_t max_load, int first_index) {
  const int max_worker_count = GetMaxWorkerCount();
  if (max_worker_count == 1 && requester.GetIndex() == 0) return nullptr;
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return nullptr;
  int best_index = -1;
  // In order of preference: an idle worker, one that is not running yet, then the shortest queue.
  int64_t best_rank = max_load + 3;
  for (int index = first_index; index < max_worker_count && best_rank > 0; ++index) {
    if (index == requester.GetIndex()) continue;
    Worker* worker = workers_[index].get();
    int64_t rank = 1;
    if (worker != nullptr) {
      const int64_t load = worker->load_.load(std::memory_order_relaxed) + worker->incoming_count_;
      rank = load == 0 && worker->GetLoop().IsIdle() ? 0 : load + 2;
    }
    if (rank < best_rank) {
      best_rank = rank;
      best_index = index;
    }
  }
  return best_index < 0 ? nullptr : &AcquireWorkerLocked(best_index);
}

Worker& Scheduler::AcquireWorkerLocked(int index) {
  if (workers_[index] == nullptr) {
    workers_[index] = std::make_unique<Worker>(*this, index);
    ++worker_count_;
  }
  ++workers_[index]->incoming_count_;
  return *workers_[index];
}

void Scheduler::FinishIteration(Worker& worker, int64_t now_ns) {
  cpu_limiter_.Throttle(now_ns);
  worker.GetLoop().SetTimeSliceDelay(cpu_limiter_.GetLevel() <= BurstLevel::kReserve ? kTimeSliceDelayNs : 0);
  UpdatePolling(worker.GetLoop(), kMaxMeanIdleNs);
  if (worker.GetIndex() != 0) return;
  if (now_ns - last_maintenance_ns_ >= kMaintenanceIntervalNs) RunMaintenance(now_ns);
  // With one worker, maintenance runs only when work wakes it.
  if (GetWorkerCount() > 1 && !std::exchange(is_maintenance_timer_set_, true)) {
    worker.GetLoop().RunAfter(kMaintenanceIntervalNs, [this] { is_maintenance_timer_set_ = false; });
  }
}

void Scheduler::UpdatePolling(io::SystemLoop& loop, int64_t max_mean_idle_ns) {
  loop.SetPolling(cpu_limiter_.GetLevel() == BurstLevel::kFull ? max_mean_idle_ns : 0);
  if (loop.GetPollingNs() < kPollingReportNs) return;
  polling_ns_.fetch_add(loop.GetPollingNs(), std::memory_order_relaxed);
  loop.ResetPollingNs();
}

void Scheduler::UpdateWorkerLimit(int64_t now_ns) {
  if (GetWorkerCount() == 1 || size_worker_count_ <= cpu_availability_.GetMinWorkerLimit()) {
    free_cpu_count_ = hardware_thread_count_;
    return;
  }
  cpu_availability_.Measure(now_ns, worker_cpu_ns_);
  free_cpu_count_ = cpu_availability_.GetWorkerLimit();
}

void Scheduler::RunMaintenance(int64_t now_ns) {
  UpdateWorkerLimit(now_ns);
  const std::lock_guard lock(mutex_);
  int64_t job_time_ns = 0;
  for (const auto& worker : workers_) job_time_ns += worker != nullptr ? worker->job_time_ns_.exchange(0) : 0;
  const auto elapsed_ns = static_cast<double>(now_ns - std::exchange(last_maintenance_ns_, now_ns));
  const int64_t cpu_time_ns = GetCpuDemandNs();
  const double used_cores =
      static_cast<double>(cpu_time_ns - std::exchange(last_cpu_time_ns_, cpu_time_ns)) / elapsed_ns;
  const double job_cores = static_cast<double>(job_time_ns) / elapsed_ns;
  const int max_worker_count = GetMaxWorkerCount();
  const int needed_count = static_cast<int>(std::ceil(
      std::max({1.0, job_cores / kJobShareOfResidentWorker, used_cores / kMaxCoresPerResidentWorker})));
  int resident_worker_count = resident_worker_count_;
  if (needed_count >= resident_worker_count || now_ns - last_high_load_ns_ > kConsolidationDelayNs) {
    resident_worker_count = needed_count;
    last_high_load_ns_ = now_ns;
  }
  resident_worker_count = std::min(resident_worker_count, max_worker_count);
  resident_worker_count_ = resident_worker_count;
  if (resident_worker_count == 1 && GetWorkerCount() == 1) return;

  for (const auto& worker : workers_) {
    if (worker == nullptr) continue;
    const bool should_stop =
        worker->GetIndex() >= max_worker_count ||
        now_ns - worker->last_job_ns_.load(std::memory_order_relaxed) > kWorkerIdleTimeoutNs;
    ++worker->incoming_count_;
    worker->GetLoop().Post([this, &worker = *worker, should_stop] {
      --worker.incoming_count_;
      const int64_t cpu_ns = GetThreadCpuTimeNs();
      worker_cpu_ns_ += cpu_ns - std::exchange(worker.reported_cpu_ns_, cpu_ns);
      // Tasks for a resident that leaves now may still be queued here, so the worker stops in a later round.
      const bool had_residents = !worker.residents_.empty();
      MoveResidents(worker);
      if (should_stop && !had_residents && worker.GetIndex() != 0) StopWorkerIfIdle(worker);
    });
  }
}

void Scheduler::MoveResidents(Worker& worker) {
  const int resident_worker_count = resident_worker_count_;
  std::erase_if(worker.residents_, [&](const Worker::Placement& placement) {
    const int target_index = placement.ordinal % resident_worker_count;
    if (target_index == worker.GetIndex() || !placement.resident->DetachFromLoop()) return false;
    const std::lock_guard lock(mutex_);
    Worker& target = AcquireWorkerLocked(target_index);
    target.GetLoop().Post([&target, placement] {
      target.residents_.push_back(placement);
      --target.incoming_count_;
      placement.resident->AttachToLoop(target.GetLoop());
    });
    return true;
  });
}

void Scheduler::StopWorkerIfIdle(Worker& worker) {
  if (!worker.residents_.empty() || worker.GetQueuedCount() > 0 || worker.GetLoop().GetFiberCount() > 0)
    return;
  const std::lock_guard lock(mutex_);
  if (is_stopping_ || worker.incoming_count_ > 0) return;
  --worker_count_;
  // A thread cannot join itself, so the first worker destroys this one.
  first_worker_->GetLoop().Post([stopped = std::move(workers_[worker.GetIndex()])] {});
}

}  // namespace tusker::compute
