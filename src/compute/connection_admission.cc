// How a Connection's request leaves its queues while memory is short: back to the gateway, or as an urgent
// turn that only fails the request or ends the transaction.
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/request_text.h"
#include "compute/transaction_control.h"

namespace tusker::compute {
namespace {

constexpr size_t kBaseWindowBytes = pgwire::kInitialInputCreditBytes;

bool EndsInLongMessage(std::string_view input) {
  size_t size_bytes = 0;
  while ((size_bytes = PeekMessageSize(input)) > 0 && size_bytes <= input.size())
    input.remove_prefix(size_bytes);
  return size_bytes > kBaseWindowBytes;
}

// True if nothing follows the first Query or Sync message.
bool IsSingleRequest(std::string_view input) {
  for (char type = 0; type != 'Q' && type != 'S';) {
    const size_t size_bytes = PeekMessageSize(input);
    if (size_bytes == 0 || size_bytes > input.size()) return true;
    type = input[0];
    input.remove_prefix(size_bytes);
  }
  return input.empty();
}

bool IsOneOf(char type, std::string_view types) { return types.find(type) != std::string_view::npos; }

}  // namespace

void Connection::RecordArrivalLocked(std::string_view input) {
  if (state_.HasOnlyBegin() && HasDeadlineLocked()) {
    ClearDeadlineLocked();
    StartDeadlineLocked(io::GetMonotonicNs());
  }
  is_reserve_kind_known_ = returned_input_bytes_ > 0;
  if (is_reserve_kind_known_) {
    const bool is_administration =
        state_.HasOnlyBegin() && ClassifyReserveRequest(GetSession(), input) == ReserveKind::kAdministration;
    reserve_kind_ = is_administration ? ReserveKind::kAdministration : ReserveKind::kNone;
  }
  if (returned_input_bytes_ == 0) is_write_kind_known_ = false;
  state_.ReceiveInput(/*is_only_begin=*/input.starts_with(pgwire::kAnsweredBeginType) &&
                      !state_.IsRunning() && !HasInputLocked() && IsSingleRequest(input));
}

bool Connection::EndsTransactionLocked(std::string_view input) {
  return !state_.IsBetweenTransactions() && GetControlKind(GetSession(), input) == ControlKind::kEnd;
}

void Connection::ReturnInputLocked(std::string_view input) {
  if (returned_input_bytes_ == 0) {
    const bool is_urgent = EndsTransactionLocked(input);
    state_.SetLane(is_urgent ? Lane::kUrgent : Lane::kNormal);
    has_long_message_ = !is_urgent && EndsInLongMessage(input);
    ClassifyRequestLocked(input);
    ClassifyReserveLocked(input);
    if (state_.IsBetweenTransactions())
      transaction_start_ms_ = static_cast<uint32_t>(io::GetMonotonicNs() / kMillisecond);
  }
  returned_input_bytes_ += input.size();
  link_->SendLocked({pgwire::RecordKind::kReturnedData, GetId(), 0, input});
}

void Connection::ReturnArrivedInputLocked() {
  if (buffers_ != nullptr && buffers_->input.empty() && !buffers_->arrived.empty() &&
      !state_.IsPeerClosed() && !state_.IsTerminating() &&
      link_->ShouldReturnInputLocked(/*begins_transaction=*/state_.IsBetweenTransactions())) {
    ReturnInputLocked(std::exchange(buffers_->arrived, {}));
  }
}

bool Connection::ReturnToGateIfFullLocked() {
  if (!state_.IsStartingTransaction() || state_.GetLane() != Lane::kNormal ||
      state_.GetFailure() != State::Failure::kNone || state_.OnlyEnds(link_->IsPausedLocked()) ||
      !link_->EnqueueAgainIfFullLocked(*this)) {
    return false;
  }
  FinishRecallLocked();
  ReturnArrivedInputLocked();
  ReleaseBuffersIfEmptyLocked();
  return true;
}

void Connection::FinishRecallLocked() {
  if (state_.GetRequest() != State::Request::kRecalling) return;
  state_.FinishRecall();
  link_->FinishRecallLocked({state_.GetRecallLane(), state_.HasSchedulingPriority(), has_long_message_});
}

bool Connection::MayBeCleanup() {
  if (!IsBeforeStatement()) return false;
  const std::optional<ControlKind> kind = PredictControlKind(GetSession(), buffers_->input);
  // No more of a message arrives while it waits for admission, and that wait has to be interruptible.
  return kind ? *kind >= ControlKind::kCleanup : buffers_->admission_deadline_ns == 0;
}

std::optional<Connection::Result> Connection::ProcessUrgentInput() {
  ConnectionBuffers& buffers = *buffers_;
  const State::Failure failure = buffers.failure;
  std::optional<Error> error = TakePendingError();
  bool has_progress = IsStatementPaused();
  Result result = Process({}, buffers.output);
  // A BEGIN always opens its block, or later requests would autocommit. The next statement then fails.
  bool has_only_begun = false;
  bool is_control = false;
  bool is_classified = false;
  bool ends_answered_request = false;  // See ProtocolSession::Process.
  // The next transaction has to pass the gate.
  for (; result.status == Status::kNeedsInput && !ends_answered_request &&
         !(has_progress && IsBetweenTransactions());
       has_progress = true) {
    const size_t size_bytes = PeekMessageSize(buffers.input);
    if (size_bytes > 0 && !IsDiscardingMessage() && MustFlushBefore(buffers.input, buffers.output)) {
      if (error) buffers.failure = failure;  // For the next turn.
      return Result{.status = Status::kOutputFull, .should_flush = true};
    }
    const bool is_complete = size_bytes <= buffers.input.size();
    // The rest of a short message is on its way, and may make it a BEGIN or a COMMIT.
    if (size_bytes == 0 || IsDiscardingMessage() || (!is_complete && size_bytes <= kBaseWindowBytes)) break;
    if (!is_complete && MayBeCleanup()) break;
    const char type = buffers.input[0];
    // An earlier turn may have processed the request's Parse and Bind.
    const bool continues_request = !is_classified && IsOneOf(type, "DE");
    if (continues_request || IsOneOf(type, "QPB")) {
      const std::string_view message = std::string_view(buffers.input).substr(0, size_bytes);
      const ControlKind kind = continues_request ? ClassifyControlText(GetTargetText(GetSession(), message))
                                                 : GetControlKind(GetSession(), message);
      is_classified = true;
      is_control = kind != ControlKind::kNone;
      if (is_control) has_only_begun = kind == ControlKind::kBegin && !GetSession().IsInBlock();
      if (kind == ControlKind::kEnd) error.reset();
    }
    const bool should_flush = result.should_flush;
    if (is_complete && (IsSkippingToSync() || type == pgwire::kAnsweredBeginType || IsOneOf(type, "CHSX") ||
                        (is_control && IsOneOf(type, "QPBDE")))) {
      ends_answered_request = type == 'S' && buffers.output.empty() && !has_only_begun;
      result = ProcessMessages(size_bytes);
    } else if (error && IsOneOf(type, "QPBDEFd")) {
      result = RefuseFirstMessage(*error);
      error.reset();
    } else {
      break;
    }
    result.should_flush |= should_flush;
  }
  if (error && has_only_begun && result.status == Status::kNeedsInput && GetSession().IsInBlock())
    DeferBeginFailure(*std::move(error));
  if (result.status == Status::kNeedsInput && !has_progress && !result.should_flush) return std::nullopt;
  return RequeueInput(result);
}

Connection::Result Connection::RequeueInput(Result result) {
  ConnectionBuffers& buffers = *buffers_;
  if (result.status != Status::kNeedsInput) return result;
  if (buffers.large_input) {
    result.status = Status::kOutputFull;  // Makes the next turn look at the input.
  } else if (!buffers.input.empty()) {
    const std::lock_guard lock(link_->GetLock());
    buffers.arrived.insert(0, std::exchange(buffers.input, {}));
    // No part of a pipeline uses the reserve.
    is_reserve_kind_known_ = true;
    reserve_kind_ = ReserveKind::kNone;
  }
  return result;
}

}  // namespace tusker::compute
