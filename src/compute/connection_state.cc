#include "compute/connection_state.h"

#include "common/check.h"
#include "common/fault_injection.h"

namespace tusker::compute {

ConnectionState::Action ConnectionState::Schedule(const Conditions& conditions) {
  TUSKER_CHECK(!IsScheduled());
  if (!IsRunnable(conditions)) return Action::kNone;
  request_ = Request::kQueued;
  if (should_revoke_) lane_ = Lane::kReserved;
  if (has_transaction_slot_) return Action::kContinueTransaction;
  if (!is_between_transactions_ || has_scheduling_priority_ || output_ == Output::kExpired ||
      OnlyEnds(conditions.is_link_paused)) {
    return Action::kSubmit;
  }
  has_transaction_slot_ = is_starting_transaction_ = true;
  return Action::kEnterGate;
}

bool ConnectionState::IsRunnable(const Conditions& conditions) const {
  if (attachment_ == Attachment::kDetached || request_ == Request::kWaiting) return false;
  if (output_ == Output::kHeld && !IsMutationEnabled("run_with_held_output")) return false;
  if (attachment_ != Attachment::kAttached || output_ == Output::kExpired || is_terminating_ || resumes_wait_)
    return true;
  if (should_revoke_ && !IsMutationEnabled("revocation_awaits_input")) return true;
  const bool is_paused = is_between_transactions_ && conditions.is_link_paused && !is_pause_exempt_;
  // The last statements of a client that has gone wait too: an older compute's lock holders may be on their
  // way.
  if (is_paused && (!is_peer_closed_ || conditions.has_arrived_input) &&
      !IsMutationEnabled("begin_on_paused_link"))
    return conditions.is_handing_over;
  if (is_peer_closed_ && !IsMutationEnabled("ignore_disconnect")) return true;
  // The statement must release its locks even if its client has stopped reading.
  if (request_ == Request::kPaused && (is_interrupted_ || conditions.should_spill) &&
      !IsMutationEnabled("cancel_awaits_credit"))
    return true;
  const bool has_work = has_notification_ || request_ == Request::kPaused || conditions.has_returned_input ||
                        conditions.has_arrived_input;
  return has_work && conditions.has_output_credit && !conditions.is_link_congested;
}

ConnectionState::Work ConnectionState::ChooseWork(const Conditions& conditions) const {
  if (attachment_ == Attachment::kOpening) return Work::kOpen;
  if (output_ == Output::kExpired && !IsMutationEnabled("keep_expired_output")) return Work::kReplaceOutput;
  if (attachment_ == Attachment::kClosing ||
      (is_peer_closed_ && !resumes_wait_ && !conditions.has_arrived_input))
    return Work::kDelete;
  if (should_revoke_ && !is_terminating_) return Work::kRevoke;
  const bool can_move = is_between_transactions_ || IsMutationEnabled("hand_over_open_transaction");
  if (can_move && conditions.is_handing_over && !is_terminating_ && !is_peer_closed_) return Work::kHandOver;
  return Work::kProcess;
}

ConnectionState::Turn ConnectionState::BeginTurn(const Conditions& conditions) {
  TUSKER_CHECK(IsQueued());
  const Work work = ChooseWork(conditions);
  const Turn turn{work, failure_, lane_, is_between_transactions_ || work == Work::kOpen};
  request_ = Request::kRunning;
  if (!IsMutationEnabled("keep_pending_failure")) failure_ = Failure::kNone;
  lane_ = Lane::kNormal;
  has_wait_ended_ = is_interrupted_ = has_only_begin_ = is_starting_transaction_ = is_pause_exempt_ = false;
  is_revoked_ = work == Work::kRevoke;
  if (work == Work::kOpen) attachment_ = Attachment::kAttached;
  if (work == Work::kReplaceOutput) output_ = Output::kEmpty;
  if (work == Work::kProcess) has_notification_ = false;
  return turn;
}

void ConnectionState::EndTurn(TurnResult result) {
  TUSKER_CHECK(IsRunning());
  has_scheduling_priority_ = result.has_scheduling_priority;
  is_between_transactions_ = result.is_between_transactions;
  if (is_between_transactions_) is_transaction_marked_ = false;
  if (is_revoked_ || (is_between_transactions_ && !IsMutationEnabled("revoke_later_transaction")))
    should_revoke_ = false;
  if (result.status == TurnStatus::kClosed) attachment_ = Attachment::kClosing;
  resumes_wait_ = result.status == TurnStatus::kWaitingForLock;
  if (resumes_wait_) {
    request_ =
        has_wait_ended_ && !IsMutationEnabled("lose_early_wake") ? Request::kPaused : Request::kWaiting;
  } else {
    request_ = result.status == TurnStatus::kOutputFull ? Request::kPaused : Request::kIdle;
  }
}

void ConnectionState::Interrupt(bool has_input) {
  is_interrupted_ = true;
  // A request may wait for its first turn during the whole pause of a handover.
  if ((IsBetweenRequests() || IsQueued()) && (has_input || IsMutationEnabled("cancel_later_request")))
    SetFailure(Failure::kCancel);
}

void ConnectionState::SetFailure(Failure failure) {
  if (has_only_begin_ && !IsMutationEnabled("fail_answered_begin")) return;
  if (failure > failure_) failure_ = failure;
}

void ConnectionState::EndWait() {
  has_wait_ended_ = true;
  if (request_ == Request::kWaiting) request_ = Request::kPaused;
}

void ConnectionState::Revoke() {
  if (attachment_ == Attachment::kAttached && !is_between_transactions_ && !is_revoked_)
    should_revoke_ = true;
}

void ConnectionState::ExpireOutput() {
  output_ = Output::kExpired;
  lane_ = Lane::kUrgent;
}

void ConnectionState::StartRecall() {
  request_ = Request::kRecalling;
  recall_lane_ = lane_;
}

void ConnectionState::Detach() {
  attachment_ = Attachment::kDetached;
  request_ = Request::kIdle;
  resumes_wait_ = false;
}

void ConnectionState::Attach(bool has_input, bool has_scheduling_priority) {
  attachment_ = Attachment::kAttached;
  has_scheduling_priority_ = has_scheduling_priority;
  if (has_input && !IsMutationEnabled("forget_moved_input")) request_ = Request::kPaused;
}

}  // namespace tusker::compute
