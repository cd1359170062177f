#include "compute/connection.h"

#include <algorithm>
#include <mutex>

#include "compute/link.h"
#include "compute/link_server.h"
#include "compute/transaction_control.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

constexpr size_t kBaseWindowBytes = pgwire::kInitialInputCreditBytes;
constexpr size_t kMaxPipelineWindowBytes = 32 << 10;
constexpr size_t kCopyWindowBytes = 512 << 10;
// The window of a COPY whose share of the server's budget is spent.
constexpr size_t kMinCopyWindowBytes = 16 << 10;
// Only a client that has sent this much of a message gets a budget for all of it.
constexpr size_t kFirstWindowBytes = 128 << 10;
// The buffer and its predecessor, the statement's own copy, and the row that is made from that.
constexpr int64_t kBudgetPerInputByte = 4;
// After its lock wait, such a message can still be parsed if waiting input has filled the capacity.
constexpr size_t kMaxUnbudgetedParseBytes = 256 << 10;
// What a session without an open request can still hold: two uncredited records, and the window of a COPY.
constexpr size_t kMaxAnsweredInputBytes =
    2 * pgwire::kMaxUncreditedBytes + kMinCopyWindowBytes + kBaseWindowBytes;
// A statement that pauses keeps no larger buffer for its output.
constexpr size_t kMaxIdleOutputBytes = 8 << 10;
// A spill would free too little of a paused statement that holds no more than this.
constexpr int64_t kMaxUnspilledBytes = 32 * kKiB;

}  // namespace

static_assert(sizeof(Connection) <= 256, "sql/session charges 256 bytes for an idle connection");

Connection::Connection(Link& link, pgwire::SessionId id)
    : ProtocolSession(link.GetServer().GetDatabase(), id),
      state_(State::Attachment::kOpening),
      link_(&link) {}

void Connection::ReceiveOpenLocked(std::string_view payload) {
  GetBuffersLocked().input = payload;
  // A login that waited for memory would keep a stack that lock holders need.
  if (pgwire::IsLogin(payload) && link_->HasRoomForInput()) state_.RaiseSchedulingPriority();
  ScheduleLocked();
}

bool Connection::ReceiveLocked(uint32_t output_credit_bytes, std::string_view input) {
  if (input.size() + unsent_credit_bytes_ > input_credit_bytes_) return false;
  output_credit_bytes_ =
      static_cast<int32_t>(std::min<int64_t>(int64_t{output_credit_bytes_} + output_credit_bytes, INT32_MAX));
  if (!input.empty() && !state_.IsPeerClosed()) {
    input_credit_bytes_ -= input.size();
    has_used_all_credit_ = input_credit_bytes_ == unsent_credit_bytes_;
    TakeOverRoutedReadLocked();
    RecordArrivalLocked(input);
    if (ShouldReturnInputLocked()) {
      ReturnInputLocked(input);
    } else {
      GetBuffersLocked().arrived.append(input);
      if (buffers_->request_start_ns == 0) buffers_->request_start_ns = io::GetMonotonicNs();
      // It may wait long for admission. A scheduled job owns the other buffers, which the charge reads.
      if (!state_.IsScheduled()) link_->ChargeBuffersLocked(*buffers_);
    }
  }
  ScheduleLocked();
  return true;
}

bool Connection::ShouldReturnInputLocked() const {
  if (returned_input_bytes_ > 0) return !is_recall_unanswered_;
  return state_.GetRequest() == State::Request::kIdle && buffers_ == nullptr &&
         link_->ShouldReturnInputLocked(/*begins_transaction=*/!state_.HasTransactionSlot());
}

void Connection::RecallInputLocked() {
  state_.StartRecall();
  if (returned_input_bytes_ == 0) return SubmitLocked();
  if (!is_recall_unanswered_) link_->SendLocked({pgwire::RecordKind::kRecall, GetId()});
  is_recall_unanswered_ = true;
}

bool Connection::ReceiveRecalledLocked(std::string_view input) {
  if (returned_input_bytes_ == 0) return true;  // It was dropped.
  if (!is_recall_unanswered_ || input.size() != returned_input_bytes_) return false;
  is_recall_unanswered_ = false;
  returned_input_bytes_ = 0;
  link_->GetInputPrefixesLocked().Remove(GetId());
  GetBuffersLocked().arrived.insert(0, input);
  if (!state_.IsRunning()) link_->ChargeBuffersLocked(*buffers_);
  // It is not waiting for this input after SkipRecallLocked.
  state_.GetRequest() == State::Request::kRecalling ? SubmitLocked() : ScheduleLocked();
  return true;
}

void Connection::DropReturnedInputLocked() {
  if (returned_input_bytes_ == 0) return;
  is_recall_unanswered_ = false;
  returned_input_bytes_ = 0;
  if (link_ != nullptr) link_->GetInputPrefixesLocked().Remove(GetId());
  if (buffers_ != nullptr) buffers_->arrived.clear();
  if (state_.GetRequest() == State::Request::kRecalling) SubmitLocked();
}

bool Connection::ExtendCreditLocked(size_t input_bytes) {
  if (input_bytes > pgwire::kMaxUncreditedBytes) return false;
  if (has_uncredited_input_) {
    // The previous request may have been answered while the data of its failed COPY has yet to be skipped.
    size_t held_bytes = returned_input_bytes_;
    if (buffers_ != nullptr)
      held_bytes += buffers_->arrived.size() +
                    (state_.IsRunning() ? buffers_->turn_input_bytes : buffers_->input.size());
    if (held_bytes > kMaxAnsweredInputBytes + extra_window_bytes_) return false;
  } else {
    // The gateway forgets a closed session before the compute does, so the limit here is higher than its own.
    if (link_->GetUncreditedCountLocked() >= 8 * pgwire::kMaxUncreditedSessionCount) return false;
    has_uncredited_input_ = true;
    ++link_->GetUncreditedCountLocked();
  }
  input_credit_bytes_ += input_bytes;
  return true;
}

void Connection::SettleUncreditedInputLocked() {
  if (has_uncredited_input_) --link_->GetUncreditedCountLocked();
  has_uncredited_input_ = false;
}

void Connection::ReceiveCloseLocked(bool has_client_left) {
  if (has_client_left) {
    state_.MarkClientLeft();
    RecordAbandonmentLocked();
    DropInputUnlessItMayCommitLocked();
  }
  state_.Disconnect();
  DropReturnedInputLocked();
  ScheduleLocked();
}

void Connection::ReceiveStateRequestLocked() {
  is_state_requested_ = true;
  state_.Notify();
  ScheduleLocked();
}

bool Connection::RetryHeldOutputLocked() {
  LinkServer& server = link_->GetServer();
  if (state_.IsTerminating()) buffers_->gate.SetDiscardEndsSession(false);  // It ends in either case.
  const OutputGate::Decision decision =
      state_.IsPeerClosed() ? OutputGate::Decision::kRelease
                            : buffers_->gate.Decide(server.GetVolume(), server.GetCommitTimeoutNs());
  if (decision == OutputGate::Decision::kHold) {
    state_.HoldOutput();
    if (buffers_->hold_start_ns == 0) buffers_->hold_start_ns = io::GetMonotonicNs();
    return false;
  }
  if (state_.GetOutput() == State::Output::kHeld) GetSession().RestartIdleTimeout();
  if (decision == OutputGate::Decision::kRelease) {
    state_.ReleaseOutput();
    SendOutputLocked();
  } else {
    state_.ExpireOutput();
    buffers_->should_end_admission_wait = true;
  }
  ScheduleLocked();
  return true;
}

ConnectionState::Conditions Connection::GetConditionsLocked() const {
  return {.has_arrived_input = buffers_ != nullptr && !buffers_->arrived.empty(),
          .has_returned_input = returned_input_bytes_ > 0,
          .has_output_credit = output_credit_bytes_ > 0,
          .should_spill = buffers_ != nullptr && buffers_->should_spill,
          .is_link_congested = link_->IsCongestedLocked(),
          .is_link_paused = link_->IsPausedLocked(),
          .is_handing_over = link_->IsHandingOverLocked()};
}

void Connection::ScheduleLocked() {
  if (state_.IsScheduled()) return;
  const State::Action action = state_.Schedule(GetConditionsLocked());
  if (action == State::Action::kNone) return ReleaseBuffersIfEmptyLocked();
  if (GetSession().GetStatementTimeoutNs() > 0 && HasInputLocked() && IsBeforeStatement())
    StartDeadlineLocked(io::GetMonotonicNs());
  if (action == State::Action::kEnterGate) return link_->SubmitNewTransactionLocked(*this);
  if (action == State::Action::kContinueTransaction) link_->GetTransactionQueueLocked().CountTurn();
  SubmitLocked();
}

void Connection::SubmitLocked() {
  if (returned_input_bytes_ > 0 && !state_.ShouldRevoke())
    return link_->EnqueueRecallLocked(*this,
                                      {state_.GetLane(), state_.HasSchedulingPriority(), has_long_message_});
  link_->SubmitLocked(*this, state_.HasSchedulingPriority() || state_.ResumesWait(), state_.GetLane());
}

std::optional<int64_t> Connection::GetStalledBytesLocked(int64_t time_ns) const {
  if (state_.IsScheduled() || buffers_ == nullptr || buffers_->large_pause_start_ns == 0) return std::nullopt;
  const bool is_stalled = state_.GetOutput() != State::Output::kHeld && output_credit_bytes_ <= 0 &&
                          buffers_->large_pause_start_ns <= time_ns;
  return is_stalled ? buffers_->paused_bytes : 0;
}

void Connection::ScheduleSpillLocked() {
  buffers_->large_pause_start_ns = 0;
  buffers_->should_spill = true;
  ScheduleLocked();
}

bool Connection::IsAwaited() {
  const std::lock_guard change_lock(link_change_lock_);
  if (link_ == nullptr) return false;
  const std::lock_guard lock(link_->GetLock());
  if (state_.IsScheduled() || state_.GetOutput() == State::Output::kHeld || state_.ResumesWait())
    return false;
  const bool has_input = returned_input_bytes_ > 0 || (buffers_ != nullptr && !buffers_->arrived.empty());
  // Without credit, it waits for the client to read.
  return !has_input || output_credit_bytes_ <= 0;
}

void Connection::WakeAfterLockWait() {
  const std::lock_guard lock(link_->GetLock());
  state_.EndWait();
  ScheduleLocked();
}

void Connection::Wake(absl::FunctionRef<void()> set_flag) {
  const std::lock_guard change_lock(link_change_lock_);
  if (link_ == nullptr) return set_flag();
  const std::lock_guard lock(link_->GetLock());
  set_flag();
  ScheduleLocked();
}

void Connection::WakeForNotification() {
  Wake([this] { state_.Notify(); });
}

void Connection::WakeForTermination() {
  Wake([this] {
    state_.Terminate();
    // The FATAL error may be behind held output, and storage may take no mark.
    if (link_ != nullptr && !state_.IsPeerClosed()) SendStateChangesLocked({});
    DropReturnedInputLocked();
  });
}

void Connection::WakeForInterruption() {
  Wake([this] {
    CancelRoutedReadLocked();
    state_.Interrupt(!state_.IsRunning() && !IsStatementPaused() && HasInputLocked());
    if (buffers_ != nullptr && buffers_->is_awaiting_admission) buffers_->failure = State::Failure::kCancel;
  });
}

void Connection::SetPauseExemptionLocked(bool is_exempt) {
  state_.SetPauseExemption(is_exempt);
  ScheduleLocked();
}

void Connection::Run() {
  const int64_t now_ns = io::GetMonotonicNs();
  const std::optional<State::Turn> turn = BeginTurn(now_ns);
  if (!turn) return;
  const Work work = turn->work;
  if (work == Work::kHandOver) return Detach();
  ConnectionBuffers& buffers = *buffers_;
  // It ends before the link's lock is taken, because a release of memory in it may wake other connections.
  std::optional<memory::AccountScope> account_scope;
  if (work != Work::kDelete) {
    const int64_t now_ms = now_ns / kMillisecond;
    const uint32_t age_ms =
        turn->begins_transaction ? 0 : static_cast<uint32_t>(now_ms) - transaction_start_ms_;
    account_scope.emplace(link_->GetServer().GetAccountant(), buffers.account,
                          (now_ms - age_ms) * kMillisecond);
  }
  const auto get_large_output_bytes = [&] {
    return buffers.large_output ? buffers.large_output->GetBytes() : 0;
  };
  const int64_t earlier_output_bytes = get_large_output_bytes();
  if (UsesReserve()) memory::AccountScope::SetUrgent(true);
  io::SetWaitEventSlot(work == Work::kProcess ? &buffers.wait_event : nullptr);
  Result result;
  switch (work) {
    case Work::kHandOver:
    case Work::kDelete:
      GetSession().ReleaseMark(GetMarkDelayNs());
      buffers.account.DiscardPausedImage();
      GetSession().Close();
      buffers.undo = nullptr;
      buffers.account.Clear();  // The accountant may be destroyed once the link has no connection.
      ReleaseLinkResources();
      link_->RemoveConnection(*this, std::move(buffers_), extra_window_bytes_);
      delete this;
      return;
    case Work::kOpen: {
      Connection* detached = nullptr;
      result = OpenOrRestore(detached);
      if (detached == nullptr) break;
      account_scope.reset();
      return ReplaceWith(*detached);
    }
    case Work::kReplaceOutput:
      buffers.state_changes.reset();
      if (buffers.gate.IsLogin()) {
        buffers.output.clear();
        result = Terminate(std::exchange(buffers.gate, {}).MakeTimeoutError(), buffers.output);
        break;
      }
      result = FailRequest({.error = buffers.gate.MakeTimeoutError(),
                            .commit_point = link_->GetServer().GetVolume().GetCommitPoint(),
                            .has_commit = buffers.gate.HasCommit(),
                            .has_read_data = buffers.gate.NeedsReadLease()},
                           buffers.output);
      buffers.gate = {};
      // Makes the next turn look at input that is already buffered.
      if (result.status == Status::kNeedsInput) result.status = Status::kOutputFull;
      break;
    case Work::kRevoke:
      result = RevokeTransaction(buffers.output);
      if (result.status == Status::kNeedsInput) result.status = Status::kOutputFull;  // Likewise.
      break;
    case Work::kProcess:
      if (buffers.should_spill) account_scope->SetSpilling(true);
      if (buffers.are_replies_confirmed) GetSession().ConfirmReplies();
      result = ProcessInput();
      EndCompletedReplies();
      if (buffers.should_spill) account_scope->SetSpilling(false);
      break;
  }
  // The link releases this once it is sent. Left in the statement's count, it would add up over all rows.
  if (const int64_t output_bytes = get_large_output_bytes() - earlier_output_bytes; output_bytes > 0)
    account_scope->Subtract(output_bytes);
  if (result.status == Status::kWaitingForLock) {
    account_scope->RecordLockWait();
    // A waiting Parse keeps only its message. What else it has reserved is in the plan cache, and must not
    // count toward the small share of the statements that cannot be undone.
    if (buffers.large_input && buffers.input.starts_with('P') &&
        buffers.input.size() <= kMaxUnbudgetedParseBytes && link_->HasRoomForInput()) {
      memory::AccountScope::EndStatement();
    }
    // An undone statement has discarded its rows.
    if (buffers.output.capacity() > buffers.output.size() + kMaxIdleOutputBytes)
      buffers.output.shrink_to_fit();
  }
  if (buffers.should_spill && result.status == Status::kOutputFull) {
    account_scope->ReturnUnusedBudget();
  } else if (result.status != Status::kOutputFull || GetSession().IsIdle()) {
    buffers.large_pause_start_ns = 0;
  } else if (buffers.large_pause_start_ns != 0 || account_scope->EstimateHeldBytes() > kMaxUnspilledBytes) {
    buffers.paused_bytes = std::max(buffers.large_pause_start_ns != 0 ? buffers.paused_bytes : 0,
                                    account_scope->EstimateHeldBytes());
    buffers.large_pause_start_ns = io::GetMonotonicNs();
  }
  const size_t input_window_bytes =
      result.status == Status::kNeedsInput ? AdmitNextMessage(*account_scope, result) : 0;
  transaction_start_ms_ = static_cast<uint32_t>(account_scope->GetStartNs() / kMillisecond);
  account_scope.reset();
  if (std::exchange(buffers.should_send_state, false)) {
    GetSession().MarkCopyOutdated();
    result.should_flush |= IsBetweenTransactions();
    if (IsBetweenTransactions() && buffers.output.empty()) CaptureStateChanges();
  }
  if (result.should_flush && !buffers.output.empty()) CaptureStateChanges();
  const sql::OutputRequirements requirements = GetSession().TakeOutputRequirements();
  if (work != Work::kReplaceOutput) {
    buffers.gate.AddRequirements(requirements.dependency_lsn, requirements.needs_read_lease,
                                 requirements.has_commit);
    if (result.should_flush && !buffers.gate.IsLogin()) {
      buffers.gate.SetDiscardEndsSession(!IsClosed() &&
                                         !GetSession().CanAbandonOutput(buffers.gate.HasCommit()));
    }
  }
  if (result.should_flush) buffers.gate.RequestRelease(link_->GetServer().GetVolume());
  io::SetWaitEventSlot(nullptr);
  EndTurn(result, input_window_bytes);
}

std::optional<ConnectionState::Turn> Connection::BeginTurn(int64_t now_ns) {
  const std::lock_guard lock(link_->GetLock());
  if (ReturnToGateIfFullLocked()) return std::nullopt;
  ConnectionBuffers& buffers = GetBuffersLocked();
  if (HasDeadlineLocked()) ApplyDeadlineLocked(now_ns);
  if (state_.HasClientLeft()) link_->StartAbandonmentTimeoutLocked(GetId());
  FinishRecallLocked();
  if (std::exchange(buffers.is_awaiting_admission, false))
    link_->CountAdmissionWaitLocked(state_.HasSchedulingPriority(), -1);
  has_long_message_ = is_reserve_kind_known_ = is_write_kind_known_ = false;
  if (state_.IsStartingTransaction()) link_->GetTransactionQueueLocked().RecordStart();
  const State::Turn turn = state_.BeginTurn(GetConditionsLocked());
  buffers.lane = turn.lane;
  buffers.wait_event.store(io::WaitEvent::kNone, std::memory_order_relaxed);
  if (turn.failure != State::Failure::kNone) buffers.failure = turn.failure;
  if (turn.work == Work::kReplaceOutput || turn.work == Work::kRevoke)
    buffers.should_end_admission_wait = false;
  if (turn.work != Work::kProcess) return turn;
  buffers.should_send_state = is_state_requested_;
  is_state_requested_ = false;
  // A gateway returns credit only for output that it has received.
  buffers.are_replies_confirmed =
      std::cmp_greater_equal(output_credit_bytes_, pgwire::kInitialOutputCreditBytes) &&
      buffers.output.empty() && buffers.undo == nullptr;
  if (buffers.input.empty() && !buffers.large_input) {
    buffers.input.swap(buffers.arrived);
  } else {
    buffers.input.append(buffers.arrived);
  }
  buffers.arrived.clear();
  if (buffers.large_input && !IsCopyingIn()) buffers.arrived.shrink_to_fit();
  buffers.turn_input_bytes = buffers.input.size();
  if (buffers.request_start_ns == 0 && !buffers.input.empty()) buffers.request_start_ns = now_ns;
  if (!ContinuesReservedRequest())
    buffers.can_use_reserve = turn.lane == Lane::kReserved && CanUseReserveLocked();
  is_reserve_kind_known_ = false;
  return turn;
}

Connection::Result Connection::OpenOrRestore(Connection*& detached) {
  ConnectionBuffers& buffers = *buffers_;
  auto request = Decode<pgwire::TrustedOpenSession>(std::exchange(buffers.input, {}));
  if (!request) return Terminate({sqlstate::kProtocolViolation, "malformed session request"}, buffers.output);
  if (request->claim) return AnswerClaim(*request->claim);
  if (request->session_image.empty()) {
    buffers.gate.AddLogin();
    return Open(*request, buffers.output, [&] {
      link_->GetServer().GetGrants().AdmitSession(link_->GetGrant(), *request, buffers.output);
    });
  }
  if (request->session_image == pgwire::kSessionTokenPrefix) return ResumeAfterCrash(request->pending_input);
  if (request->session_image.starts_with(pgwire::kSessionTokenPrefix)) {
    detached = link_->GetServer().GetDetachedSessions().Take(GetId(), request->session_image);
    if (detached != nullptr) return {};
    return Terminate(DetachedSessions::MakeEndedSessionError(), buffers.output);
  }
  Result result = Restore(
      request->session_image, [this] { return link_->GetServer().AdmitLockHolder(); }, buffers.output);
  {
    const std::lock_guard lock(link_->GetLock());
    link_->SendLocked({pgwire::RecordKind::kCredit, GetId()});
  }
  buffers.input = std::move(request->pending_input);
  // Makes the next turn look at that input.
  if (result.status == Status::kNeedsInput && !buffers.input.empty()) result.status = Status::kOutputFull;
  return result;
}

Connection::Result Connection::ProcessInput() {
  ConnectionBuffers& buffers = *buffers_;
  const bool has_failure = buffers.failure.load(std::memory_order_relaxed) != State::Failure::kNone;
  if (UsesReserve() && !IsStatementPaused() && !ContinuesReservedRequest() &&
      !GetSession().GetTerminationError()) {
    // The lane was chosen without the input, or more of that has arrived since.
    if (has_failure ? !CanFailWithoutWaiting(buffers.input) : !buffers.can_use_reserve) {
      return RequeueInput(Process({}, buffers.output));
    }
    if (!has_failure) return ProcessMessages(buffers.input.size());
  }
  if (buffers.lane != Lane::kNormal || has_failure) {
    if (const auto result = ProcessUrgentInput()) return *result;
  }
  return ProcessMessages(buffers.input.size());
}

std::optional<Error> Connection::TakePendingError() {
  switch (buffers_->failure.exchange(State::Failure::kNone)) {
    case State::Failure::kNone:
      break;
    case State::Failure::kQuorumLost:
      return volume::MakeQuorumLostError();
    case State::Failure::kCancel:
      return GetSession().MakeInterruptionError(transaction::Interruption::kCancel);
    case State::Failure::kTimeout:
      return GetSession().MakeInterruptionError(transaction::Interruption::kStatementTimeout);
  }
  return std::nullopt;
}

Connection::Result Connection::ProcessMessages(size_t input_bytes) {
  ConnectionBuffers& buffers = *buffers_;
  const Result result = Process(std::string_view(buffers.input).substr(0, input_bytes), buffers.output);
  buffers.input.erase(0, result.consumed_bytes);
  if (result.consumed_bytes > 0) buffers.admission_deadline_ns = 0;
  if (buffers.large_input && result.consumed_bytes > 0) {
    buffers.input.shrink_to_fit();
    buffers.large_input.reset();
  }
  return result;
}

Connection::Result Connection::RefuseFirstMessage(Error& error) {
  ConnectionBuffers& buffers = *buffers_;
  const size_t arrived_bytes =
      std::min(buffers.input.size(), pgwire::GetMessageSize(buffers.input, SIZE_MAX));
  const Result result = FailRequest(
      {std::move(error), std::string_view(buffers.input).substr(0, arrived_bytes)}, buffers.output);
  buffers.input.erase(0, arrived_bytes);
  buffers.input.shrink_to_fit();
  buffers.large_input.reset();
  buffers.admission_deadline_ns = buffers.queue_time_ns = 0;
  memory::AccountScope::EndStatement();
  return result;
}

bool Connection::IsAdmissionInterrupted(ConnectionBuffers& buffers) {
  if (io::GetMonotonicNs() >= buffers.admission_deadline_ns) buffers.failure = State::Failure::kTimeout;
  return buffers.failure != State::Failure::kNone || buffers.should_end_admission_wait ||
         GetSession().GetTerminationError();
}

size_t Connection::AdmitNextMessage(memory::AccountScope& account_scope, Result& result) {
  if (IsDiscardingMessage()) return kMinCopyWindowBytes;
  std::optional<Error> failure;
  try {
    const std::optional<size_t> window_bytes = ReserveInputWindow(account_scope);
    if (!window_bytes) result.status = Status::kWaitingForLock;
    return window_bytes.value_or(0);
  } catch (Error& error) {
    failure = std::move(error);
  }
  const bool should_flush = result.should_flush;
  result = RefuseFirstMessage(*failure);
  result.should_flush |= should_flush;
  return kMinCopyWindowBytes;
}

std::optional<size_t> Connection::ReserveInputWindow(memory::AccountScope& account_scope) {
  ConnectionBuffers& buffers = *buffers_;
  const size_t message_bytes = pgwire::GetMessageSize(buffers.input, kMaxMessageBytes);
  if (message_bytes <= (IsCopyingIn() ? kMinCopyWindowBytes : kBaseWindowBytes)) return message_bytes;
  // The rest of the message stays in the gateway until its statement can probably run to its end.
  const auto admitted_bytes = static_cast<int64_t>(
      buffers.input.size() < kFirstWindowBytes ? std::min(message_bytes, kFirstWindowBytes) : message_bytes);
  const int64_t timeout_ns = GetSession().GetStatementTimeoutNs();
  if (timeout_ns == 0 || PredictControlKind(GetSession(), buffers.input) >= ControlKind::kCleanup) {
    buffers.admission_deadline_ns = io::kNoDeadline;
  } else if (buffers.admission_deadline_ns == 0) {
    buffers.admission_deadline_ns = io::GetMonotonicNs() + timeout_ns - buffers.queue_time_ns;
  } else if (IsBeforeStatement()) {
    buffers.queue_time_ns = io::GetMonotonicNs() + timeout_ns - buffers.admission_deadline_ns;
  }
  if (!account_scope.RequestBudget(
          admitted_bytes, kBudgetPerInputByte * admitted_bytes,
          {.is_interrupted = [this, &buffers] { return IsAdmissionInterrupted(buffers); },
           .wake = [this] { WakeAfterLockWait(); }})) {
    return std::nullopt;
  }
  buffers.admission_deadline_ns = 0;
  // The window doubles as the message arrives, so a client that only announces a length reserves little.
  const size_t window_bytes = std::min(message_bytes, std::max(kFirstWindowBytes, 2 * buffers.input.size()));
  if (!buffers.large_input)
    buffers.large_input.emplace(link_->GetServer().GetAccountant(), memory::Consumer::kLinks);
  if (window_bytes > buffers.input.capacity()) {
    const auto needed_bytes = static_cast<int64_t>(window_bytes + buffers.input.size());
    buffers.large_input->Grow(std::max<int64_t>(0, needed_bytes - buffers.large_input->GetBytes()));
    buffers.input.reserve(window_bytes);
  }
  return std::min(window_bytes, buffers.input.size() + kCopyWindowBytes);
}

void Connection::ReserveLargeOutput(size_t size_bytes) {
  auto& reservation = buffers_->large_output;
  if (!reservation) reservation.emplace(link_->GetServer().GetAccountant(), memory::Consumer::kLinks);
  // Two of the connection's buffer, the link's batch and the stream's buffer hold the value at a time.
  reservation->Grow(static_cast<int64_t>(2 * size_bytes));
}

void Connection::StoreDiscardedMessages(std::unique_ptr<DiscardedMessages> messages) {
  const std::lock_guard lock(link_->GetLock());
  if (messages == nullptr) {
    link_->GetDiscardedMessagesLocked().erase(GetId());
  } else {
    link_->GetDiscardedMessagesLocked()[GetId()] = std::move(messages);
  }
}

DiscardedMessages& Connection::FindDiscardedMessages() {
  const std::lock_guard lock(link_->GetLock());
  return *link_->GetDiscardedMessagesLocked().at(GetId());
}

void Connection::DiscardOutput(size_t mark) {
  ProtocolSession::DiscardOutput(mark);
  // The reservations of the discarded values would add up over the reruns.
  if (!buffers_->large_output || mark > kOutputLimitBytes) return;
  buffers_->output.shrink_to_fit();
  buffers_->large_output.reset();
}

void Connection::EndTurn(Result result, size_t input_window_bytes) {
  // A long message and a statement that has paused hold memory that only their next turns can free.
  const bool is_lock_holder = GetSession().IsLockHolder() || buffers_->large_input.has_value() ||
                              (result.status == Status::kOutputFull && !GetSession().IsIdle());
  const bool is_between_transactions =
      IsBetweenTransactions() && (result.should_flush || buffers_->output.empty());
  const std::lock_guard lock(link_->GetLock());
  state_.EndTurn({result.status, is_between_transactions, is_lock_holder});
  if (link_->IsLeaseLapsedLocked()) state_.Revoke();
  if (is_between_transactions && buffers_->input.empty()) ReleaseTransactionSlotLocked();
  if (buffers_->input.empty() || result.should_flush) buffers_->queue_time_ns = 0;
  if (buffers_->input.empty() && buffers_->arrived.empty()) SettleUncreditedInputLocked();
  if (!buffers_->input.empty()) GetSession().RestartIdleTimeout();  // A request is arriving.
  if (result.status == Status::kWaitingForLock && buffers_->admission_deadline_ns != 0) {
    buffers_->is_awaiting_admission = true;
    link_->CountAdmissionWaitLocked(state_.HasSchedulingPriority(), 1);
    if (state_.IsInterrupted() && IsCopyingIn()) buffers_->failure = State::Failure::kCancel;
  }
  if (std::exchange(buffers_->should_spill, false)) {
    buffers_->large_pause_start_ns = 0;
    link_->GetServer().GetSpillStartNs() = 0;
    link_->SpillPausedStatementLocked();
  }
  if (buffers_->large_pause_start_ns != 0) link_->AddSpillCandidateLocked(GetId());
  if (result.status == Status::kNeedsInput) GrantInputCreditLocked(input_window_bytes);
  if (buffers_->lane != Lane::kNormal && result.status == Status::kNeedsInput) ReturnArrivedInputLocked();
  const bool has_output =
      result.should_flush && (!buffers_->output.empty() || buffers_->state_changes != nullptr);
  if (has_output && RetryHeldOutputLocked()) return;
  if (has_output) link_->HoldOutputLocked(*this);
  // Credit usually travels with output. The client must not wait for it when no output is coming.
  const bool is_credit_urgent =
      has_used_all_credit_ || (!has_output && unsent_credit_bytes_ >= kBaseWindowBytes / 4);
  if (unsent_credit_bytes_ > 0 && is_credit_urgent && !state_.IsPeerClosed()) {
    link_->SendLocked({pgwire::RecordKind::kCredit, GetId(), TakeUnsentCreditLocked()});
  }
  ScheduleLocked();
}

void Connection::ReleaseLinkResources() {
  const std::lock_guard lock(link_->GetLock());
  ReleaseTransactionSlotLocked();
  SettleUncreditedInputLocked();
  link_->GetRoutedReadsLocked().Remove(GetId());
}

void Connection::ReleaseTransactionSlotLocked() {
  if (state_.HasTransactionSlot()) link_->GetTransactionQueueLocked().Release();
  state_.ReleaseTransactionSlot();
}

void Connection::GrantInputCreditLocked(size_t required_window_bytes) {
  const size_t committed_bytes = buffers_->input.size() + buffers_->arrived.size() + input_credit_bytes_;
  // A client that fills its window gets a larger one. It narrows again only as the client uses its credit.
  size_t extra_bytes =
      std::min<size_t>(extra_window_bytes_, committed_bytes - std::min(committed_bytes, kBaseWindowBytes));
  if (IsCopyingIn()) {
    extra_bytes = kCopyWindowBytes;
  } else if (has_used_all_credit_) {
    extra_bytes = std::max(extra_bytes,
                           std::min(kMaxPipelineWindowBytes, 4 * (extra_window_bytes_ + kBaseWindowBytes)));
  }
  if (extra_bytes != extra_window_bytes_) {
    extra_window_bytes_ = link_->GetServer().ExchangeExtraWindow(extra_window_bytes_, extra_bytes);
  }
  const size_t window_bytes =
      std::max({kBaseWindowBytes + extra_window_bytes_, required_window_bytes + kBaseWindowBytes / 2,
                IsCopyingIn() ? kMinCopyWindowBytes : 0});
  if (window_bytes <= committed_bytes) return;
  input_credit_bytes_ += window_bytes - committed_bytes;
  unsent_credit_bytes_ += window_bytes - committed_bytes;
}

uint32_t Connection::TakeUnsentCreditLocked() {
  const uint32_t credit_bytes = unsent_credit_bytes_;
  unsent_credit_bytes_ = 0;
  return credit_bytes;
}

void Connection::SendOutputLocked() {
  ConnectionBuffers& buffers = *buffers_;
  if (!state_.IsPeerClosed()) {
    output_credit_bytes_ -= static_cast<int32_t>(buffers.output.size());
    if (buffers.state_changes != nullptr) SendStateChangesLocked(*buffers.state_changes);
    link_->SendLocked({pgwire::RecordKind::kData, GetId(), TakeUnsentCreditLocked(), buffers.output});
  }
  RecordLatenciesLocked();
  buffers.output.clear();
  buffers.state_changes.reset();
  buffers.gate = {};
  buffers.undo = nullptr;
  if (buffers.large_output || buffers.output.capacity() > kMaxIdleOutputBytes) buffers.output.shrink_to_fit();
  if (buffers.large_output) link_->KeepUntilSentLocked(*std::exchange(buffers.large_output, std::nullopt));
}

ConnectionBuffers& Connection::GetBuffersLocked() {
  if (buffers_ == nullptr) buffers_ = link_->AcquireBuffersLocked();
  return *buffers_;
}

void Connection::ReleaseBuffersIfEmptyLocked() {
  if (buffers_ == nullptr) return;
  if (buffers_->arrived.empty() && buffers_->input.empty() && buffers_->output.empty() &&
      buffers_->state_changes == nullptr && buffers_->undo == nullptr && buffers_->account.IsEmpty() &&
      buffers_->large_pause_start_ns == 0 && !ContinuesReservedRequest()) {
    if (const int64_t deadline_ns = std::exchange(buffers_->queue_deadline_ns, 0)) {
      link_->GetRequestDeadlinesLocked()[GetId()] = deadline_ns;
      is_deadline_in_link_ = true;
    }
    buffers_->request_start_ns = buffers_->hold_start_ns = 0;
    link_->ReleaseBuffersLocked(std::move(buffers_));
  } else {
    link_->ChargeBuffersLocked(*buffers_);
  }
}

}  // namespace tusker::compute
