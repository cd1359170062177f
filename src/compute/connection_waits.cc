// Connection: its wait event and latencies.
#include <mutex>

#include "common/process_metrics.h"
#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "compute/request_text.h"
#include "compute/transaction_control.h"

namespace tusker::compute {

using io::WaitEvent;

namespace {

// Of the first statement in `input` whose client waits for it. That is not a BEGIN that the gateway has
// answered, unless nothing follows.
std::string_view FindQueuedText(const sql::Session& session, std::string_view input) {
  std::string_view text;
  for (bool is_answered = false; !input.empty() && (text.empty() || is_answered);) {
    const std::string_view message = ConsumeMessage(input);
    const char type = message[0];
    if (type == 'Q' || type == 'P' || (type == 'B' && text.empty()))
      text = GetStatementText(session, message);
    if (type == pgwire::kAnsweredBeginType) is_answered = true;
    if (is_answered && (type == 'Q' || type == 'S') && !input.empty()) {
      is_answered = false;
      text = {};
    }
  }
  return text;
}

}  // namespace

std::optional<sql::SessionClient::Wait> Connection::FindWait() {
  const std::lock_guard change_lock(link_change_lock_);
  if (link_ == nullptr) return std::nullopt;
  const std::lock_guard lock(link_->GetLock());
  if (const RoutedReads::Read* read = link_->GetRoutedReadsLocked().Find(GetId()))
    return Wait{.routed_start_time_us = read->start_time_us, .routed_text = read->text};
  WaitEvent event = GetWaitEventLocked();
  if (event == WaitEvent::kWorkerQueue &&
      link_->GetServer().GetScheduler().GetCpuLimiter().GetLevel() <= BurstLevel::kReserve)
    event = WaitEvent::kCpuLimit;
  return Wait{event, state_.GetOutput() != State::Output::kHeld &&
                         (state_.IsQueued() || event == WaitEvent::kHandover)};
}

std::string Connection::PeekQueuedText(size_t max_bytes) {
  const std::lock_guard change_lock(link_change_lock_);
  if (link_ == nullptr) return {};
  const std::lock_guard lock(link_->GetLock());
  const bool is_awaiting_admission =
      IsWaitingForLockLocked() && buffers_ != nullptr && buffers_->is_awaiting_admission;
  if (!(state_.IsQueued() || is_awaiting_admission) || !IsBeforeStatement()) return {};
  std::string_view input = buffers_ != nullptr ? buffers_->arrived : std::string_view();
  if (buffers_ != nullptr && !buffers_->input.empty()) {
    input = buffers_->input;
  } else if (returned_input_bytes_ > 0) {
    InputPrefixes& prefixes = link_->GetInputPrefixesLocked();
    if (link_->CanRequestInputPrefix() && prefixes.TryAdd(GetId()))
      link_->SendLocked({pgwire::RecordKind::kInputPrefix, GetId()});
    input = prefixes.Find(GetId());
  }
  return std::string(FindQueuedText(GetSession(), input).substr(0, max_bytes));
}

WaitEvent Connection::GetWaitEventLocked() const {
  if (state_.IsRunning())
    return buffers_ != nullptr ? buffers_->wait_event.load(std::memory_order_relaxed) : WaitEvent::kNone;
  if (state_.GetOutput() == State::Output::kHeld) {
    const bool is_durable =
        link_->GetServer().GetVolume().GetCommitPoint() >= buffers_->gate.GetDependencyLsn();
    return is_durable && !buffers_->gate.HasCommit() ? WaitEvent::kReadLease : WaitEvent::kQuorum;
  }
  if (state_.IsQueued()) {
    const bool is_at_gate =
        state_.IsStartingTransaction() && link_->GetTransactionQueueLocked().HasWaitingJobs();
    return is_at_gate || returned_input_bytes_ > 0 ? WaitEvent::kAdmission : WaitEvent::kWorkerQueue;
  }
  if (IsWaitingForLockLocked()) {
    const WaitEvent event =
        buffers_ != nullptr ? buffers_->wait_event.load(std::memory_order_relaxed) : WaitEvent::kNone;
    if (event != WaitEvent::kNone) return event;
    // A connection releases its buffers, and their event, if it waits without input or output.
    return buffers_ == nullptr && !link_->GetServer().GetVolume().HasLogSpace() ? WaitEvent::kLogSpace
                                                                                : WaitEvent::kMemory;
  }
  const State::Conditions conditions = GetConditionsLocked();
  if (!conditions.has_arrived_input && !conditions.has_returned_input &&
      state_.GetRequest() != State::Request::kPaused)
    return WaitEvent::kClientRead;
  return conditions.is_link_paused ? WaitEvent::kHandover : WaitEvent::kClientWrite;
}

void Connection::RecordLatenciesLocked() {
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t hold_start_ns = std::exchange(buffers_->hold_start_ns, 0);
  if (buffers_->gate.HasCommit())
    RecordLatency(Latency::kCommit, hold_start_ns == 0 ? 0 : now_ns - hold_start_ns);
  if (buffers_->request_start_ns == 0 || state_.GetRequest() == State::Request::kPaused ||
      IsWaitingForLockLocked())
    return;
  RecordLatency(Latency::kStatement, now_ns - std::exchange(buffers_->request_start_ns, 0));
}

}  // namespace tusker::compute
