#include "compute/worker.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/units.h"
#include "compute/scheduler.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// After this long the worker sends its output, polls its links, and offers half of its queue to another
// worker. It is a few times the cost of waking a thread, so shorter batches never pay for one.
constexpr int64_t kDrainSliceNs = 300 * kMicrosecond;
// A job that has not ended after this much uninterrupted work has yielded in a long loop.
constexpr int64_t kLongJobNs = 180 * kMicrosecond;
// A migration costs a wake-up and the contents of a core's cache, so a job must have run for much longer.
constexpr int64_t kMigrationIntervalNs = 4 * kMillisecond;
constexpr int64_t kAdmissionRetryNs = kMillisecond;
// The searches for awaited lock holders and for urgent jobs visit every lock or job, so they take only a
// small part of the time.
constexpr int64_t kAwaitedSearchPauseFactor = 20;
constexpr int64_t kMaxAwaitedSearchPauseNs = 200 * kMillisecond;
constexpr int64_t kMinPromotionPauseNs = 20 * kMillisecond;
constexpr int64_t kMinOverloadPromotionPauseNs = 100 * kMillisecond;
// A queue that has not been empty for this long is searched for requests that must fail. While the quorum is
// lost, writes then pass, and reads get this long between two batches of their errors.
constexpr int64_t kOverloadTimeoutNs = 200 * kMillisecond;
// One job in this many is not a lock holder's, so that a stream of transactions cannot starve other sessions.
constexpr uint32_t kMaxHolderStreak = 8;

thread_local Worker* current_worker = nullptr;

}  // namespace

Worker::Worker(Scheduler& scheduler, int index)
    : scheduler_(scheduler),
      index_(index),
      other_jobs_(scheduler.GetTimeoutEstimator()),
      last_job_ns_(io::GetMonotonicNs()),
      thread_(fmt::format("worker-{}", index)) {
  GetLoop().Post([this] {
    current_worker = this;
    GetLoop().SetLongComputationHook(&MigrateLongJob);
    GetLoop().SetIterationHook([this](bool has_ready_tasks) { FinishIteration(has_ready_tasks); });
  });
}

TUSKER_THREAD_LOCAL_ACCESSOR Worker* Worker::GetCurrent() { return current_worker; }

JobQueue& Worker::GetQueue(Lane lane, bool is_lock_holder) {
  if (lane == Lane::kNormal) return is_lock_holder ? holder_jobs_ : other_jobs_.GetTail();
  return lane == Lane::kUrgent ? urgent_jobs_ : reserved_jobs_;
}

void Worker::Submit(Job& job, bool is_lock_holder, Lane lane) {
  GetQueue(lane, is_lock_holder).Push(job);
  ScheduleDrain();
}

void Worker::FinishIteration(bool has_ready_tasks) {
  const int64_t now_ns = io::GetMonotonicNs();
  const auto fiber_count = static_cast<int64_t>(GetLoop().GetFiberCount());
  if (!has_ready_tasks || fiber_count == 0) {
    computing_since_ns_ = 0;
  } else if (computing_since_ns_ == 0 && !is_drain_scheduled_) {
    computing_since_ns_ = now_ns;
  }
  load_.store(static_cast<int64_t>(GetQueuedCount()) + (IsComputing(now_ns) ? fiber_count : 0),
              std::memory_order_relaxed);
  scheduler_.FinishIteration(*this, now_ns);
}

bool Worker::IsComputing(int64_t now_ns) const {
  return computing_since_ns_ != 0 && now_ns - computing_since_ns_ >= kLongJobNs;
}

void Worker::ScheduleDrain() {
  if (std::exchange(is_drain_scheduled_, true)) return;
  GetLoop().Post([this] { Drain(); });
}

void Worker::Drain() {
  const int64_t start_ns = io::GetMonotonicNs();
  last_job_ns_.store(start_ns, std::memory_order_relaxed);
  if (backlog_since_ns_ != 0) scheduler_.AddBacklogTime(start_ns - std::exchange(backlog_since_ns_, 0));
  if (IsComputing(start_ns)) OffloadJobs();
  const FiberBudget& budget = scheduler_.fiber_budget_;
  int64_t now_ns = start_ns;
  bool has_backlog = false;
  while (GetQueuedCount() > 0 && !has_backlog) {
    const bool can_start_other = !other_jobs_.IsEmpty() && budget.CanAdmit(/*is_lock_holder=*/false);
    const bool can_start_holder = !holder_jobs_.IsEmpty() && budget.CanAdmit(/*is_lock_holder=*/true);
    const Lane lane = !reserved_jobs_.IsEmpty() && budget.CanAdmit(Lane::kReserved) ? Lane::kReserved
                      : !urgent_jobs_.IsEmpty() && budget.CanAdmit(Lane::kUrgent)   ? Lane::kUrgent
                                                                                    : Lane::kNormal;
    if (!can_start_other && !can_start_holder && lane == Lane::kNormal) {
      WaitForAdmission();
      break;
    }
    const bool is_holder_next = can_start_holder && !(can_start_other && holder_streak_ >= kMaxHolderStreak);
    holder_streak_ = is_holder_next ? holder_streak_ + 1 : 0;
    const bool is_other_next = lane == Lane::kNormal && !is_holder_next;
    const bool has_ended =
        StartJob(is_other_next ? other_jobs_.Pop(now_ns) : GetQueue(lane, is_holder_next).Pop(), lane);
    const int64_t job_start_ns = std::exchange(now_ns, io::GetMonotonicNs());
    const bool is_long = !has_ended && now_ns - job_start_ns >= kLongJobNs;
    if (is_long && computing_since_ns_ == 0) computing_since_ns_ = job_start_ns;
    has_backlog = GetQueuedCount() > 0 && (is_long || now_ns - start_ns >= kDrainSliceNs);
  }
  job_time_ns_.fetch_add(now_ns - start_ns, std::memory_order_relaxed);
  is_drain_scheduled_ = false;
  if (GetQueuedCount() == 0) overloaded_since_ns_ = 0;
  if (!has_backlog) return;
  if (overloaded_since_ns_ == 0) overloaded_since_ns_ = start_ns;
  if (now_ns - overloaded_since_ns_ >= kOverloadTimeoutNs) PromoteJobs(/*lacks_memory=*/false);
  OffloadJobs();
  backlog_since_ns_ = start_ns;
  ScheduleDrain();
}

bool Worker::StartJob(Job& job, Lane lane) {
  // The fiber's frame holds the flag that tells it whether this call returned before the job ended.
  bool* is_parked_flag = nullptr;
  GetLoop().StartFiber([&job, &is_parked_flag, lane] {
    bool is_parked = false;
    bool** const flag_slot = &is_parked_flag;
    *flag_slot = &is_parked;
    job.Run();
    if (!is_parked) {
      *flag_slot = nullptr;
      return;
    }
    Worker& worker = *GetCurrent();  // The job may have migrated.
    worker.scheduler_.fiber_budget_.RemoveParkedJob();
    worker.scheduler_.fiber_budget_.CountParkedJobs(lane, -1);
    if (worker.GetQueuedCount() > 0) worker.ScheduleDrain();
  });
  if (is_parked_flag == nullptr) return true;
  *is_parked_flag = true;
  scheduler_.fiber_budget_.AddParkedJob();
  scheduler_.fiber_budget_.CountParkedJobs(lane, 1);
  return false;
}

void Worker::OffloadJobs() {
  const auto queued_count = static_cast<int64_t>(holder_jobs_.GetSize() + other_jobs_.GetSize());
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t running_count = IsComputing(now_ns) ? static_cast<int64_t>(GetLoop().GetFiberCount()) : 0;
  const int64_t load = queued_count + running_count;
  if (queued_count == 0 || load < 2) return;
  Worker* target = scheduler_.AcquireLeastLoadedWorker(*this, /*max_load=*/(load - 1) / 2);
  if (target == nullptr) return;
  const int64_t moved_count = std::clamp<int64_t>((load - target->load_) / 2, 1, queued_count);
  JobQueue holder_jobs;
  JobQueue other_jobs;
  for (int64_t index = 0; index < moved_count; ++index) {
    if (other_jobs_.IsEmpty()) {
      holder_jobs.Push(holder_jobs_.Pop());
    } else {
      other_jobs.Push(other_jobs_.Pop(now_ns));
    }
  }
  target->load_ += moved_count;
  target->GetLoop().Post(
      [target, holder_jobs = std::move(holder_jobs), other_jobs = std::move(other_jobs)]() mutable {
        target->holder_jobs_.Append(holder_jobs);
        target->other_jobs_.GetTail().Append(other_jobs);
        --target->incoming_count_;
        target->ScheduleDrain();
      });
}

void Worker::MigrateLongJob() {
  Worker& source = *GetCurrent();
  const int64_t now_ns = io::GetMonotonicNs();
  if (now_ns - std::max(source.computing_since_ns_, source.last_migration_check_ns_) < kMigrationIntervalNs)
    return;
  source.last_migration_check_ns_ = now_ns;
  Scheduler& scheduler = source.scheduler_;
  Worker* target = nullptr;
  // The sessions of a link wait for each time slice on its worker, so a free worker without links is best.
  if (!source.residents_.empty())
    target = scheduler.AcquireLeastLoadedWorker(source, /*max_load=*/0, scheduler.resident_worker_count_);
  const auto waiting_count = static_cast<int64_t>(source.GetLoop().GetWaitingTimeSliceCount());
  if (target == nullptr && waiting_count > 0)
    target = scheduler.AcquireLeastLoadedWorker(source, waiting_count - 1);
  if (target == nullptr) return;
  ++target->load_;
  io::MoveFiberTo(target->GetLoop());
  // `source` may have stopped by now.
  if (target->computing_since_ns_ == 0) target->computing_since_ns_ = now_ns - kLongJobNs;
  --target->incoming_count_;
}

// Any other holder might only join the waiters, and keep the last stack.
void Worker::StartAwaitedJobs() {
  const int64_t start_ns = io::GetMonotonicNs();
  if (start_ns < next_awaited_search_ns_ || !scheduler_.awaited_session_finder_) return;
  const absl::flat_hash_set<uint32_t> session_ids = scheduler_.awaited_session_finder_();
  JobQueue jobs = holder_jobs_.ExtractIf([&](Job& job) { return session_ids.contains(job.GetSessionId()); });
  const int64_t end_ns = io::GetMonotonicNs();
  const int64_t pause_ns = (end_ns - start_ns) * kAwaitedSearchPauseFactor;
  next_awaited_search_ns_ = end_ns + std::min(pause_ns, kMaxAwaitedSearchPauseNs);
  while (!jobs.IsEmpty() && scheduler_.fiber_budget_.CanStartAwaitedJob()) StartJob(jobs.Pop());
  jobs.Append(holder_jobs_);
  holder_jobs_.Append(jobs);
}

void Worker::PromoteJobs(bool lacks_memory) {
  const int64_t start_ns = io::GetMonotonicNs();
  const bool is_quorum_lost = scheduler_.is_quorum_lost_.load(std::memory_order_relaxed);
  if (is_quorum_lost && !reserved_jobs_.IsEmpty()) next_promotion_ns_ = start_ns + kOverloadTimeoutNs;
  if (start_ns < next_promotion_ns_) return;
  // Those that stay keep their age.
  JobQueue promoted_jobs = other_jobs_.ExtractIf(
      [&](Job& job) { return job.ChooseLane(start_ns, lacks_memory) != Lane::kNormal; });
  for (JobQueue* queue : {&urgent_jobs_, &holder_jobs_, &promoted_jobs}) {
    for (JobQueue jobs(std::move(*queue)); !jobs.IsEmpty();) {
      Job& job = jobs.Pop();
      GetQueue(job.ChooseLane(start_ns, lacks_memory), /*is_lock_holder=*/queue != &promoted_jobs).Push(job);
    }
  }
  if (is_quorum_lost) {
    JobQueue jobs = other_jobs_.ExtractIf([](Job& job) { return job.MayWrite(); });
    holder_jobs_.Append(jobs);
  }
  const int64_t end_ns = io::GetMonotonicNs();
  next_promotion_ns_ = end_ns + std::clamp((end_ns - start_ns) * kAwaitedSearchPauseFactor,
                                           lacks_memory || is_quorum_lost ? kMinPromotionPauseNs
                                                                          : kMinOverloadPromotionPauseNs,
                                           kMaxAwaitedSearchPauseNs);
}

void Worker::WaitForAdmission() {
  if (std::exchange(is_admission_timer_set_, true)) return;
  FiberBudget& budget = scheduler_.fiber_budget_;
  GetLoop().RunAfter(kAdmissionRetryNs, [this, &budget, progress_count = budget.GetProgressCount()] {
    is_admission_timer_set_ = false;
    PromoteJobs(/*lacks_memory=*/true);
    if (budget.GetProgressCount() == progress_count && GetQueuedCount() > 0) {
      // The parked jobs, urgent ones too, may all be waiting for a lock whose holder is queued here.
      if (!budget.CanAdmit(Lane::kUrgent)) {
        urgent_jobs_.Append(holder_jobs_);
        holder_jobs_.Append(urgent_jobs_);
      }
      if (!holder_jobs_.IsEmpty()) {
        if (budget.CanOverdraw()) {
          StartJob(holder_jobs_.Pop());
        } else {
          StartAwaitedJobs();
        }
      }
      GetLoop().StartFiber([&budget] { budget.Extend(); });
    }
    ScheduleDrain();
  });
}

}  // namespace tusker::compute
