#include "compute/transaction_gate.h"

#include <algorithm>
#include <array>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// The room that is kept for each open transaction to grow into, by the number of stalls. The first amount
// holds the session's state, a read set and a dozen locks. A client may open many transactions before it
// continues any, and 20,000 may wait for one lock, so a stall trades this guarantee for more transactions.
constexpr std::array<int64_t, 3> kAllowanceBytes = {4 * kKiB, kKiB, 0};
// After the last stall, transactions also get this much of the room that is kept for small statements.
constexpr int64_t kLastResortBytes = 2 * kMiB;
// Each further stall admits one batch, up to this much more. The rest is for the open transactions to finish.
constexpr int64_t kTrickleBytes = 512 * kKiB;
constexpr int64_t kStallNs = kSecond;
constexpr int64_t kProgressDivisor = 16;
// While the gate is closed to make room for a large statement, one batch still passes this often.
constexpr int64_t kOverdueIntervalNs = 20 * kMillisecond;
// Bounds what a queue admits before that memory has been charged.
constexpr size_t kMaxJobsPerRetry = 256;

}  // namespace

int64_t TransactionGate::GetAllowanceBytes() const {
  const int64_t bytes = kAllowanceBytes[stall_count_];
  return bytes > 0 ? (slot_count_ + kBatchSlotCount) * bytes : -kLastResortBytes;
}

bool TransactionGate::TryAcquireBatch() {
  if (stall_count_ > 0 && accountant_.HasRoomForNewWork((slot_count_ + kBatchSlotCount) * kAllowanceBytes[0]))
    stall_count_ = 0;
  // Each queue may count two batches that it does not use, so only more than that proves open transactions.
  if (slot_count_ >= queue_count_ * 2 * kBatchSlotCount &&
      !accountant_.HasRoomForNewWork(GetAllowanceBytes())) {
    accountant_.ReportNewWork((slot_count_ + waiting_count_ + kBatchSlotCount) * kAllowanceBytes[0]);
    return false;
  }
  slot_count_ += kBatchSlotCount;
  return true;
}

bool TransactionGate::TryAcquireOverdueBatch(int64_t turn_count) {
  const std::lock_guard lock(mutex_);
  const int64_t now_ns = io::GetMonotonicNs();
  const bool is_new_wait = now_ns - std::exchange(last_retry_ns_, now_ns) >= kStallNs;
  // One session that polls while thousands wait for its lock is no progress.
  turn_count_ += turn_count;
  if (turn_count_ * kProgressDivisor >= slot_count_ || is_new_wait) {
    last_progress_ns_ = now_ns;
    turn_count_ = 0;
  }
  if (now_ns - last_progress_ns_ >= kStallNs) {
    last_progress_ns_ = now_ns;
    // More transactions would not help those that wait for memory.
    if (!accountant_.HasWaitingStatements())
      stall_count_ = std::min<int>(stall_count_ + 1, kAllowanceBytes.size() - 1);
    if (!accountant_.HasRoomForNewWork(-kLastResortBytes - kTrickleBytes, /*yields_to_waiter=*/false))
      return false;
  } else if (now_ns - last_overdue_ns_ < kOverdueIntervalNs ||
             !accountant_.HasRoomForNewWork(GetAllowanceBytes(), /*yields_to_waiter=*/false)) {
    return false;
  }
  last_overdue_ns_ = now_ns;
  slot_count_ += kBatchSlotCount;
  return true;
}

TransactionQueue::~TransactionQueue() {
  gate_.slot_count_ -= free_slot_count_ + released_slot_count_;
  --gate_.queue_count_;
}

bool TransactionQueue::MayAcquireBatch() const {
  // After a stall, the allowance does not cover a transaction's state, which only its first turn charges.
  return gate_.stall_count_ == 0 ||
         unstarted_count_ - static_cast<int>(waiting_jobs_.GetSize()) <= 2 * TransactionGate::kBatchSlotCount;
}

bool TransactionQueue::AcquireOrEnqueue(Job& job) {
  ++unstarted_count_;
  if (free_slot_count_ == 0 && !HasWaitingJobs() && MayAcquireBatch() && gate_.TryAcquireBatch())
    free_slot_count_ = TransactionGate::kBatchSlotCount;
  if (free_slot_count_ > 0) {
    --free_slot_count_;
    return true;
  }
  waiting_jobs_.GetTail().Push(job);
  ++gate_.waiting_count_;
  return false;
}

bool TransactionQueue::EnqueueAgainIfFull(Job& job) {
  const int64_t lent_bytes = kAllowanceBytes[gate_.stall_count_] > 0 ? 0 : kLastResortBytes + kTrickleBytes;
  const int64_t open_count = gate_.slot_count_ - free_slot_count_ - released_slot_count_ -
                             (unstarted_count_ - static_cast<int64_t>(waiting_jobs_.GetSize()));
  if (open_count < gate_.queue_count_ * 2 * TransactionGate::kBatchSlotCount ||
      gate_.accountant_.HasRoomForNewWork(-lent_bytes, /*yields_to_waiter=*/false)) {
    return false;
  }
  --gate_.slot_count_;
  waiting_jobs_.GetTail().Push(job);
  ++gate_.waiting_count_;
  return true;
}

void TransactionQueue::Release() {
  CountTurn();
  if (++released_slot_count_ == TransactionGate::kBatchSlotCount)
    gate_.slot_count_ -= std::exchange(released_slot_count_, 0);
}

JobQueue TransactionQueue::AdmitWaitingJobs(bool ignores_gate) {
  gate_.slot_count_ -= std::exchange(released_slot_count_, 0);
  const int64_t now_ns = io::GetMonotonicNs();
  JobQueue admitted_jobs;
  if (ignores_gate) {
    JobQueue jobs = waiting_jobs_.ExtractIf([](Job&) { return true; });
    admitted_jobs.Append(jobs);
    gate_.slot_count_ += static_cast<int64_t>(admitted_jobs.GetSize());
  }
  while (HasWaitingJobs() && admitted_jobs.GetSize() < kMaxJobsPerRetry && MayAcquireBatch() &&
         (gate_.TryAcquireBatch() || gate_.TryAcquireOverdueBatch(std::exchange(turn_count_, 0)))) {
    for (free_slot_count_ = TransactionGate::kBatchSlotCount; free_slot_count_ > 0 && HasWaitingJobs();
         --free_slot_count_) {
      admitted_jobs.Push(waiting_jobs_.Pop(now_ns));
    }
  }
  gate_.waiting_count_ -= static_cast<int64_t>(admitted_jobs.GetSize());
  return admitted_jobs;
}

JobQueue TransactionQueue::AdmitPromotedJobs(absl::FunctionRef<bool(Job&)> is_promoted) {
  JobQueue admitted_jobs = waiting_jobs_.ExtractIf(is_promoted);
  gate_.slot_count_ += static_cast<int64_t>(admitted_jobs.GetSize());
  gate_.waiting_count_ -= static_cast<int64_t>(admitted_jobs.GetSize());
  return admitted_jobs;
}

}  // namespace tusker::compute
