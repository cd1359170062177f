// One thread of the scheduler, with its queue of runnable jobs.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "common/overload_queue.h"
#include "compute/job.h"
#include "io/system_loop.h"

namespace tusker::compute {

class Scheduler;

// Except where noted, used only on its own thread.
class Worker {
 public:
  Worker(Scheduler& scheduler, int index);

  // The worker of the calling thread, or null.
  static Worker* GetCurrent();

  // Thread-safe.
  io::SystemLoop& GetLoop() { return thread_.GetLoop(); }
  int GetIndex() const { return index_; }

  // Queues a job, which starts later in this iteration of the loop unless the worker is saturated. Jobs of
  // lock holders start first: finishing them frees the locks that others wait for.
  // Those of the other lanes start before all of Lane::kNormal.
  void Submit(Job& job, bool is_lock_holder, Lane lane = Lane::kNormal);

 private:
  friend class Scheduler;

  struct Placement {
    Resident* resident;
    int ordinal;  // Unique among the residents of all workers.
  };

  void FinishIteration(bool has_ready_tasks);
  JobQueue& GetQueue(Lane lane, bool is_lock_holder);
  void ScheduleDrain();
  void Drain();
  bool StartJob(Job& job, Lane lane = Lane::kNormal);
  void OffloadJobs();
  // On the fiber of a long statement, which it moves if another worker would run it sooner.
  static void MigrateLongJob();
  void WaitForAdmission();
  void StartAwaitedJobs();
  // Moves the queued jobs to the lanes that they choose.
  void PromoteJobs(bool lacks_memory);
  bool IsComputing(int64_t now_ns) const;
  size_t GetQueuedCount() const {
    return reserved_jobs_.GetSize() + urgent_jobs_.GetSize() + holder_jobs_.GetSize() + other_jobs_.GetSize();
  }

  Scheduler& scheduler_;
  const int index_;
  JobQueue reserved_jobs_;
  JobQueue urgent_jobs_;
  JobQueue holder_jobs_;
  OverloadQueue<JobQueue> other_jobs_;
  bool is_drain_scheduled_ = false;
  bool is_admission_timer_set_ = false;
  uint32_t holder_streak_ = 0;
  // Since when fibers have been runnable at the end of every iteration, or zero.
  int64_t computing_since_ns_ = 0;
  int64_t backlog_since_ns_ = 0;
  int64_t overloaded_since_ns_ = 0;  // Zero if the queues have been empty since the last backlog.
  int64_t last_migration_check_ns_ = 0;
  int64_t next_awaited_search_ns_ = 0;
  int64_t next_promotion_ns_ = 0;
  std::vector<Placement> residents_;

  // Read by other threads.
  alignas(64) std::atomic<int64_t> load_{0};  // Queued jobs, plus the fibers if some are in a long loop.
  std::atomic<int64_t> last_job_ns_;
  std::atomic<int64_t> job_time_ns_{0};  // Spent in Drain since the scheduler last looked.
  // Handoffs in flight towards this worker, which keep it from stopping. Raised under the scheduler's mutex.
  std::atomic<int> incoming_count_{0};

  io::LoopThread thread_;  // Last, so that it is joined first.
};

}  // namespace tusker::compute
