// How a Connection's request leaves its queues while memory is short: back to the gateway, or as an urgent
// turn that only fails the request or ends the transaction.
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/transaction_control.h"

namespace tusker::compute {
namespace {

using transaction::Interruption;

constexpr size_t kBaseWindowBytes = pgwire::kInitialInputCreditBytes;

// Of the message at the start of `input`. Zero if its header is incomplete or invalid.
size_t PeekMessageSize(std::string_view input) {
  if (input.size() < pgwire::kMessageHeaderBytes) return 0;
  const auto length = LoadBigEndian<int32_t>(input.data() + 1);
  return length < 4 || length >= kGiB ? 0 : length + 1;
}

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
  if (is_queued_) link_->ResetRequestDeadlineLocked(GetId());
  if (returned_input_bytes_ == 0) is_write_kind_known_ = false;
  if (has_only_begin_) is_canceled_ = false;  // It was not meant for the statement that arrives now.
  has_only_begin_ = input.starts_with(pgwire::kAnsweredBeginType) && !is_running_ && !HasInputLocked() &&
                    IsSingleRequest(input);
}

void Connection::ReturnInputLocked(std::string_view input) {
  if (returned_input_bytes_ == 0) {
    is_urgent_ = !is_between_transactions_ && GetControlKind(GetSession(), input) == ControlKind::kEnd;
    has_long_message_ = !is_urgent_ && EndsInLongMessage(input);
    ClassifyRequestLocked(input);
  }
  returned_input_bytes_ += input.size();
  link_->SendLocked({pgwire::RecordKind::kReturnedData, GetId(), 0, input});
}

void Connection::ReturnArrivedInputLocked() {
  if (buffers_ != nullptr && buffers_->input.empty() && !buffers_->arrived.empty() &&
      status_ == Status::kNeedsInput && !is_peer_closed_ && !is_terminating_ &&
      link_->ShouldReturnInputLocked(/*begins_transaction=*/is_between_transactions_)) {
    ReturnInputLocked(std::exchange(buffers_->arrived, {}));
  }
}

bool Connection::ReturnToGateIfFullLocked() {
  if (!is_starting_transaction_ || is_urgent_ || is_canceled_ || has_timed_out_ || OnlyEndsLocked() ||
      !link_->EnqueueAgainIfFullLocked(*this)) {
    return false;
  }
  FinishRecallLocked();
  ReturnArrivedInputLocked();
  ReleaseBuffersIfEmptyLocked();
  return true;
}

void Connection::FinishRecallLocked() {
  if (is_recalled_)
    link_->FinishRecallLocked({is_recalled_urgently_, has_scheduling_priority_, has_long_message_});
  is_recalled_ = false;
}

WriteKind Connection::GetWriteKindLocked() {
  if (is_write_kind_known_) return write_kind_;
  if (buffers_ == nullptr || is_opening_ || returned_input_bytes_ > 0) return WriteKind::kNone;
  ClassifyRequestLocked(buffers_->input.empty() ? buffers_->arrived : buffers_->input);
  return write_kind_;
}

void Connection::ClassifyRequestLocked(std::string_view input) {
  const bool starts_statement =
      !IsStatementPaused() && !IsCopyingIn() && !IsDiscardingMessage() && !IsSkippingToSync();
  write_kind_ = starts_statement ? ClassifyWrite(GetSession(), input) : WriteKind::kNone;
  is_write_kind_known_ = true;
}

void Connection::RefuseWriteLocked() { is_write_refused_ |= GetWriteKindLocked() == WriteKind::kCertain; }

bool Connection::MayWrite() {
  const std::lock_guard lock(link_->GetLock());
  return GetWriteKindLocked() != WriteKind::kNone;
}

bool Connection::IsRequestInterruptedLocked() const {
  return ((is_canceled_ || has_timed_out_) && !has_only_begin_) || is_write_refused_ || is_terminating_ ||
         (is_peer_closed_ && buffers_ == nullptr);
}

void Connection::SubmitInterruptedLocked() {
  has_long_message_ = false;  // It will be discarded.
  is_urgent_ = true;
  SubmitLocked();
}

bool Connection::TryMakeUrgent(int64_t now_ns) {
  const std::lock_guard lock(link_->GetLock());
  if (is_opening_ || is_urgent_) return is_urgent_;
  if (has_hold_expired_ || is_terminating_ || status_ == Status::kClosed ||
      (is_peer_closed_ && status_ != Status::kWaitingForLock && !HasInputLocked())) {
    is_urgent_ = true;
  } else if (IsStatementPaused() || IsCopyingIn()) {
    is_urgent_ = is_interrupted_;
  } else if (buffers_ != nullptr && HasInputLocked()) {
    const std::string_view input = buffers_->input.empty() ? buffers_->arrived : buffers_->input;
    is_urgent_ = buffers_->interruption != Interruption::kNone ||
                 (!is_between_transactions_ && GetControlKind(GetSession(), input) == ControlKind::kEnd) ||
                 link_->PollRequestInterruptionLocked(*this, now_ns);
  }
  return is_urgent_;
}

std::optional<Connection::Result> Connection::ProcessUrgentInput(std::optional<Error> error) {
  ConnectionBuffers& buffers = *buffers_;
  bool has_progress = IsStatementPaused();
  Result result = Process({}, buffers.output);
  // A BEGIN always opens its block, or later requests would autocommit. The next statement then fails that
  // block, or the BEGIN itself if no other request has arrived.
  const bool fails_begin = IsBetweenTransactions() && IsSingleRequest(buffers.input) &&
                           !buffers.input.starts_with(pgwire::kAnsweredBeginType);
  bool is_control = false;
  bool is_classified = false;
  // The next transaction has to pass the gate.
  for (; result.status == Status::kNeedsInput && !(has_progress && IsBetweenTransactions());
       has_progress = true) {
    const size_t size_bytes = PeekMessageSize(buffers.input);
    const bool is_complete = size_bytes <= buffers.input.size();
    // The rest of a short message is on its way, and may make it a BEGIN or a COMMIT.
    if (size_bytes == 0 || IsDiscardingMessage() || (!is_complete && size_bytes <= kBaseWindowBytes)) break;
    const char type = buffers.input[0];
    // An earlier turn may have processed the request's Parse and Bind.
    const bool continues_request = !is_classified && IsOneOf(type, "DE");
    if (continues_request || IsOneOf(type, "QPB")) {
      const std::string_view message = std::string_view(buffers.input).substr(0, size_bytes);
      const ControlKind kind = continues_request ? GetTargetControlKind(GetSession(), message)
                                                 : GetControlKind(GetSession(), message);
      is_classified = true;
      is_control =
          kind == ControlKind::kEnd || (kind == ControlKind::kBegin && !(fails_begin && type == 'Q'));
      if (kind == ControlKind::kEnd) error.reset();
    }
    const bool should_flush = result.should_flush;
    if (is_complete && (IsSkippingToSync() || type == pgwire::kAnsweredBeginType || IsOneOf(type, "CHSX") ||
                        (is_control && IsOneOf(type, "QPBDE")))) {
      result = ProcessMessages(size_bytes);
      if (type == 'E' && fails_begin && error && result.status == Status::kNeedsInput) {
        result = FailRequest({std::move(*error)}, buffers.output);
        error.reset();
      }
    } else if (error && IsOneOf(type, "QPBDEFd")) {
      result = RefuseFirstMessage(*error);
      error.reset();
    } else {
      break;
    }
    result.should_flush |= should_flush;
  }
  if (result.status != Status::kNeedsInput) return result;
  if (!has_progress && !result.should_flush) return std::nullopt;
  if (buffers.large_input) {
    result.status = Status::kOutputFull;  // Makes the next turn look at the input.
  } else {
    const std::lock_guard lock(link_->GetLock());
    buffers.arrived.insert(0, std::exchange(buffers.input, {}));
  }
  return result;
}

}  // namespace tusker::compute
