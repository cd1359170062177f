// Bounds the number of open transactions by the memory that their state will need. Those that would not fit
// wait before they begin, with their input in the gateway.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <mutex>

#include "common/overload_queue.h"
#include "compute/job.h"
#include "memory/accountant.h"

namespace tusker::compute {

// One for the process. Thread-safe. It hands out slots in batches, so that most transactions touch only their
// link's TransactionQueue.
class TransactionGate {
 public:
  static constexpr int kBatchSlotCount = 16;

  explicit TransactionGate(memory::Accountant& accountant) : accountant_(accountant) {}

 private:
  friend class TransactionQueue;

  bool TryAcquireBatch();
  // For a queue that has waited. Its open transactions have run `turn_count` turns since its last call.
  bool TryAcquireOverdueBatch(int64_t turn_count);
  int64_t GetAllowanceBytes() const;

  memory::Accountant& accountant_;
  std::atomic<int64_t> slot_count_{0};
  std::atomic<int64_t> queue_count_{0};
  std::atomic<int64_t> waiting_count_{0};
  std::atomic<int> stall_count_{0};

  std::mutex mutex_;
  int64_t last_progress_ns_ = 0;  // Guarded by mutex_.
  int64_t turn_count_ = 0;        // Since last_progress_ns_. Guarded by mutex_.
  int64_t last_retry_ns_ = 0;     // Guarded by mutex_.
  int64_t last_overdue_ns_ = 0;   // Guarded by mutex_.
};

// The slots of one link, and its jobs that wait for one. Not thread-safe.
class TransactionQueue {
 public:
  TransactionQueue(TransactionGate& gate, TimeoutEstimator& timeout_estimator)
      : gate_(gate), waiting_jobs_(timeout_estimator) {
    ++gate_.queue_count_;
  }
  TransactionQueue(const TransactionQueue&) = delete;
  TransactionQueue& operator=(const TransactionQueue&) = delete;
  ~TransactionQueue();

  // Takes a slot for `job`, or queues it and returns false.
  bool AcquireOrEnqueue(Job& job);
  void Release();
  // For a job that has a slot and has not started. If the transactions that started since have filled the
  // memory, this takes the slot back, queues the job and returns true.
  bool EnqueueAgainIfFull(Job& job);
  // The first turn of a job that has a slot begins.
  void RecordStart() { --unstarted_count_; }
  // A transaction that was already open has run a turn.
  void CountTurn() { ++turn_count_; }

  bool HasWaitingJobs() const { return !waiting_jobs_.IsEmpty(); }
  // Returns the waiting jobs that now have a slot. Call it every few milliseconds while some wait.
  JobQueue AdmitWaitingJobs(bool ignores_gate);
  // Gives a slot to each waiting job for which `is_promoted` holds, and returns those.
  JobQueue AdmitPromotedJobs(absl::FunctionRef<bool(Job&)> is_promoted);

 private:
  bool MayAcquireBatch() const;

  TransactionGate& gate_;
  OverloadQueue<JobQueue> waiting_jobs_;
  int free_slot_count_ = 0;
  int unstarted_count_ = 0;  // Including the waiting jobs.
  // Released slots are not reused, so that the number of open transactions falls when memory gets short.
  int released_slot_count_ = 0;
  int64_t turn_count_ = 0;
};

}  // namespace tusker::compute
