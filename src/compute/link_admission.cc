// What a link does while memory is short: the queues in which its requests wait, and its paused statements.
#include <algorithm>
#include <mutex>

#include "compute/link.h"
#include "compute/link_server.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// Below this, returning input to the gateway is not worth its round trip.
constexpr int64_t kMinReturnableBufferBytes = 64 << 10;
// With a base window each, about as much again.
constexpr int kMaxRecalledCount = 64;
// Enough to keep the arbiter's queue from running empty.
constexpr int kMaxLongRecalledCount = 16;
constexpr int64_t kGateRetryIntervalNs = 2 * kMillisecond;
// The precision of a cancel request and of statement_timeout for a queued request.
constexpr int64_t kInterruptionCheckIntervalNs = 100 * kMillisecond;
// A spill may need memory for its next row, and a few may free enough. So statements spill one after another,
// unless a result takes longer than this.
constexpr int64_t kExclusiveSpillNs = 5 * kSecond;
// A client that reads promptly returns credit well within the maximum. But each statement in the queue may
// stall in turn, so all of them share kTotalStallTimeoutNs.
constexpr int64_t kMaxStallTimeoutNs = 500 * kMillisecond;
constexpr int64_t kMinStallTimeoutNs = 10 * kMillisecond;
constexpr int64_t kTotalStallTimeoutNs = 5 * kSecond;

}  // namespace

// Input that waits takes only a third of the capacity. Its bookkeeping needs as much again, and is measured
// only later. The rest is for the statements that consume it.
bool Link::HasRoomForInput() const {
  const memory::Accountant& accountant = server_.GetAccountant();
  return accountant.HasRoomForNewWork(2 * accountant.GetUsedBytes(memory::Consumer::kLinks),
                                      /*yields_to_waiter=*/false);
}

void Link::SubmitNewTransactionLocked(Connection& connection) {
  const bool was_waiting = transaction_queue_->HasWaitingJobs();
  if (transaction_queue_->AcquireOrEnqueue(connection)) return connection.SubmitLocked();
  if (!was_waiting) ScheduleServiceLocked();
}

bool Link::EnqueueAgainIfFullLocked(Connection& connection) {
  const bool was_waiting = transaction_queue_->HasWaitingJobs();
  if (!transaction_queue_->EnqueueAgainIfFull(connection)) return false;
  if (!was_waiting) ScheduleServiceLocked();
  return true;
}

bool Link::ShouldReturnInputLocked(bool begins_transaction) const {
  if (buffered_bytes_ < kMinReturnableBufferBytes || !can_return_input_) return false;
  return (begins_transaction && transaction_queue_->HasWaitingJobs()) || !HasRoomForInput();
}

void Link::EnqueueRecallLocked(Connection& connection, RecallClass recall_class) {
  const bool had_queued_requests = HasQueuedRequestsLocked();
  GetRecallQueueLocked(recall_class).connections.Push(connection);
  RecallInputLocked();
  if (!had_queued_requests && HasQueuedRequestsLocked()) ScheduleServiceLocked();
}

void Link::FinishRecallLocked(RecallClass recall_class) {
  --GetRecallQueueLocked(recall_class).recalled_count;
  RecallInputLocked();
}

void Link::CountAdmissionWaitLocked(bool is_lock_holder, int change_count) {
  GetRecallQueueLocked({.is_lock_holder = is_lock_holder, .has_long_message = true}).admission_wait_count +=
      change_count;
  if (change_count < 0) RecallInputLocked();
}

void Link::RecallInputLocked() {
  const auto recall_first = [](RecallQueue& queue) {
    ++queue.recalled_count;
    static_cast<Connection&>(queue.connections.Pop()).RecallInputLocked();
  };
  for (RecallQueue* queue :
       {&reserved_recall_queue_, &urgent_recall_queue_, &recall_queues_.front(), &recall_queues_.back()}) {
    while (!queue->connections.IsEmpty() && queue->recalled_count < kMaxRecalledCount) recall_first(*queue);
  }
  // A long message keeps its start in the compute until it has a budget, so a turn does not free its memory.
  for (RecallQueue& queue : long_recall_queues_) {
    while (!queue.connections.IsEmpty() && queue.recalled_count < kMaxLongRecalledCount &&
           (queue.admission_wait_count < kMaxLongRecalledCount || is_closed_ || HasRoomForInput())) {
      recall_first(queue);
    }
  }
}

void Link::RecallAwaitedSessions(const absl::flat_hash_set<pgwire::SessionId>& ids) {
  const std::lock_guard lock(lock_);
  for (RecallQueue& queue : {std::ref(urgent_recall_queue_), std::ref(recall_queues_.back()),
                             std::ref(long_recall_queues_.back())}) {
    JobQueue jobs = queue.connections.ExtractIf([&](Job& job) { return ids.contains(job.GetSessionId()); });
    // A shared lock may have thousands of holders.
    for (; !jobs.IsEmpty() && queue.recalled_count < 2 * kMaxRecalledCount; ++queue.recalled_count)
      static_cast<Connection&>(jobs.Pop()).RecallInputLocked();
    jobs.Append(queue.connections);
    queue.connections.Append(jobs);
  }
}

bool Link::HasQueuedRequestsLocked() const {
  const auto has_connections = [](const RecallQueue& queue) { return !queue.connections.IsEmpty(); };
  return transaction_queue_->HasWaitingJobs() || has_connections(urgent_recall_queue_) ||
         std::ranges::any_of(recall_queues_, has_connections) ||
         std::ranges::any_of(long_recall_queues_, has_connections);
}

void Link::AdmitWaitingTransactionsLocked() {
  // The sessions of a closed link only end.
  for (JobQueue jobs = transaction_queue_->AdmitWaitingJobs(/*ignores_gate=*/is_closed_); !jobs.IsEmpty();) {
    static_cast<Connection&>(jobs.Pop()).SubmitLocked();
  }
  RecallInputLocked();
  if (is_closed_) return;
  PromoteRequestsLocked();
  if (!HasQueuedRequestsLocked()) return;
  gate_timer_ = loop_->RunAfter(kGateRetryIntervalNs, [this] {
    const std::lock_guard lock(lock_);
    gate_timer_ = {};
    AdmitWaitingTransactionsLocked();
  });
}

void Link::PromoteRequestsLocked() {
  const int64_t now_ns = io::GetMonotonicNs();
  if (now_ns - last_interruption_check_ns_ < kInterruptionCheckIntervalNs) return;
  last_interruption_check_ns_ = now_ns;
  const auto leaves_lane = [now_ns](Lane lane) {
    return [=](Job& job) {
      return static_cast<Connection&>(job).ChooseLaneLocked(now_ns, /*lacks_memory=*/true) != lane;
    };
  };
  JobQueue jobs = transaction_queue_->AdmitPromotedJobs(leaves_lane(Lane::kNormal));
  const auto extract_from = [&](RecallQueue& queue, Lane lane) {
    JobQueue promoted_jobs = queue.connections.ExtractIf(leaves_lane(lane));
    jobs.Append(promoted_jobs);
  };
  extract_from(urgent_recall_queue_, Lane::kUrgent);
  for (RecallQueue& queue : recall_queues_) extract_from(queue, Lane::kNormal);
  for (RecallQueue& queue : long_recall_queues_) extract_from(queue, Lane::kNormal);
  while (!jobs.IsEmpty()) static_cast<Connection&>(jobs.Pop()).SubmitLocked();
}

void Link::SpillPausedStatementLocked() {
  if (!server_.GetAccountant().IsShort()) return;
  const int64_t now_ns = io::GetMonotonicNs();
  std::atomic<int64_t>& spill_start_ns = server_.GetSpillStartNs();
  int64_t start_ns = spill_start_ns;
  if ((start_ns != 0 && now_ns - start_ns < kExclusiveSpillNs) ||
      !spill_start_ns.compare_exchange_strong(start_ns, now_ns))
    return;
  Connection* largest = nullptr;
  int64_t largest_bytes = 0;
  const int64_t timeout_ns =
      std::clamp(kTotalStallTimeoutNs / std::max(server_.GetAccountant().CountWaitingStatements(), 1),
                 kMinStallTimeoutNs, kMaxStallTimeoutNs);
  absl::erase_if(spill_candidate_ids_, [&](pgwire::SessionId id) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) return true;
    const std::optional<int64_t> bytes = entry->second->GetStalledBytesLocked(now_ns - timeout_ns);
    if (bytes.value_or(0) > largest_bytes) {
      largest = entry->second;
      largest_bytes = *bytes;
    }
    return !bytes;
  });
  if (largest != nullptr) return largest->ScheduleSpillLocked();
  spill_start_ns = 0;
}

}  // namespace tusker::compute
