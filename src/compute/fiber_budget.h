// Bounds the number of jobs that hold a stack while they wait, and charges those stacks to the accountant.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "compute/job.h"
#include "memory/accountant.h"

namespace tusker::compute {

// Thread-safe. The limit follows the size, which keeps a storm of page misses from using memory for stacks.
// It is extended, against the accountant, only when the waiting jobs make no progress (pg_sleep, long lock
// waits).
class FiberBudget {
 public:
  // The touched part of a statement's stack, with its page tables.
  static constexpr int64_t kStackChargeBytes = 48 * 1024;

  explicit FiberBudget(memory::Accountant& accountant);

  void SetBaseLimit(int64_t job_count) { base_limit_.store(job_count, std::memory_order_relaxed); }

  // Jobs of sessions that hold locks draw on a reserve above the limit.
  bool CanAdmit(bool is_lock_holder) const {
    const int64_t parked_count = parked_count_.load(std::memory_order_relaxed);
    if (parked_count >= (is_lock_holder ? 2 : 1) * kMinStackCount &&
        headroom_.load(std::memory_order_relaxed) <
            (is_lock_holder ? Headroom::kForHolders : Headroom::kForAll)) {
      return false;
    }
    return parked_count <
           std::min(base_limit_.load(std::memory_order_relaxed) + extension_.load(std::memory_order_relaxed),
                    max_stack_count_) +
               (is_lock_holder ? kHolderReserveCount : 0);
  }
  // Each lane but the normal one has a few stacks whatever the headroom. Races add one for each worker.
  bool CanAdmit(Lane lane) const {
    return (lane == Lane::kUrgent ? urgent_count_ : reserved_count_).load(std::memory_order_relaxed) <
               kMinStackCount ||
           CanAdmit(/*is_lock_holder=*/true);
  }
  void CountParkedJobs(Lane lane, int change_count) {
    if (lane != Lane::kNormal) (lane == Lane::kUrgent ? urgent_count_ : reserved_count_) += change_count;
  }
  // A job has waited for the first time, or such a job has ended.
  void AddParkedJob();
  void RemoveParkedJob();

  int64_t GetParkedCount() const { return parked_count_.load(std::memory_order_relaxed); }
  // Cumulative count of RemoveParkedJob calls.
  int64_t GetProgressCount() const { return progress_count_.load(std::memory_order_relaxed); }

  // Raises the limit by one step if the accountant has room for it, and otherwise asks for a larger size. May
  // park. Does nothing if another call is in progress.
  void Extend();
  // Whether one more job of a lock holder may start beyond the limit. Tells the accountant if not.
  bool CanOverdraw();
  // Likewise for a job that holds a lock for which others wait. It may use most of the last headroom.
  bool CanStartAwaitedJob() const;

 private:
  // For whom more stacks than the minimum would still leave memory to the statements that run on them.
  enum class Headroom : uint8_t { kForNone, kForHolders, kForAll };

  static constexpr int64_t kMinStackCount = 4;
  static constexpr int64_t kHolderReserveCount = 16;
  static constexpr int64_t kStepCount = 16;

  void UpdateHeadroom();

  memory::Accountant& accountant_;
  const int64_t max_stack_count_;
  std::atomic<int64_t> base_limit_{kStepCount};
  std::atomic<int64_t> extension_{0};
  std::atomic<int64_t> parked_count_{0};
  std::atomic<int> urgent_count_{0};  // Of the parked jobs.
  std::atomic<int> reserved_count_{0};
  // Cached, because most jobs never park, and need not touch the accountant's counters.
  std::atomic<Headroom> headroom_{Headroom::kForAll};
  std::atomic<int64_t> progress_count_{0};
  std::atomic<int64_t> seen_progress_count_{0};  // By Extend.
  std::atomic<int64_t> seen_progress_ns_{0};
  std::atomic<bool> is_extending_{false};

  std::mutex mutex_;
  memory::Reservation reservation_;  // Guarded by mutex_.
};

}  // namespace tusker::compute
