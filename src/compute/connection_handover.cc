// How a Connection leaves its link, and continues on another (see detached_sessions.h).
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"

namespace tusker::compute {

SpinLock Connection::link_change_lock_;

Connection::Connection(sql::Database& database, pgwire::SessionId id)
    : ProtocolSession(database, id),
      state_(State::Attachment::kDetached),
      buffers_(std::make_unique<ConnectionBuffers>()) {}

std::optional<Error> Connection::LoadInput(buffer::RecordFileReader& file, size_t input_bytes) {
  try {
    if (input_bytes > pgwire::kInitialInputCreditBytes) {
      buffers_->large_input.emplace(GetSession().GetDatabase().GetAccountant(), memory::Consumer::kLinks)
          .Grow(static_cast<int64_t>(input_bytes));
    }
  } catch (Error& error) {
    file.Skip();
    return std::move(error);
  }
  if (input_bytes == 0) {
    file.Skip();
    buffers_.reset();
  } else {
    buffers_->input = file.Read();
  }
  return std::nullopt;
}

void Connection::DeleteDetached() {
  GetSession().Close();
  delete this;
}

void Connection::Detach() {
  Link& link = *link_;
  LinkServer& server = link.GetServer();
  const pgwire::SessionId id = GetId();
  buffers_->undo = nullptr;
  buffers_->account.Clear();
  ReleaseLinkResources();
  server.ExchangeExtraWindow(extra_window_bytes_, 0);
  extra_window_bytes_ = 0;
  bool is_abandoned = false;
  std::unique_ptr<ConnectionBuffers> empty_buffers;
  {
    const std::scoped_lock lock(link_change_lock_, link.GetLock());
    buffers_->input.append(std::exchange(buffers_->arrived, {}));
    link.RemoveDetachedConnectionLocked(id, *buffers_);
    link_ = nullptr;
    state_.Detach();
    is_abandoned = state_.IsPeerClosed();
    if (buffers_->input.empty()) empty_buffers = std::move(buffers_);
  }
  empty_buffers.reset();
  if (is_abandoned) {
    DeleteDetached();
    return link.FinishDetachment({pgwire::RecordKind::kClose, id});
  }
  // From here on, another thread may delete this object.
  pgwire::OpenSession request{
      .session_image = server.GetDetachedSessions().Add(*this, link.GetGrant(), link.GetGatewayProcess())};
  if (link.GetGrant() != nullptr) request.handover_signature = server.GetGrants().SignHandover(id, request);
  link.FinishDetachment({pgwire::RecordKind::kHandOver, id, 0, Encode(request)});
}

bool Connection::IsDetachableWithoutTurnLocked() const {
  return state_.GetAttachment() == State::Attachment::kAttached &&
         state_.GetRequest() == State::Request::kIdle && state_.IsBetweenRequests() &&
         state_.GetFailure() == State::Failure::kNone && !state_.IsTerminating() && !state_.IsPeerClosed() &&
         !state_.HasTransactionSlot() && buffers_ == nullptr && returned_input_bytes_ == 0 &&
         !has_uncredited_input_ && !is_deadline_in_link_ && !is_state_requested_ && !is_recall_unanswered_ &&
         !state_.ShouldRevoke();
}

void Connection::DetachWithoutTurnLocked() {
  TUSKER_CHECK(IsDetachableWithoutTurnLocked());
  if (extra_window_bytes_ > 0) link_->GetServer().ExchangeExtraWindow(extra_window_bytes_, 0);
  extra_window_bytes_ = 0;
  link_->GetRoutedReadsLocked().Remove(GetId());
  link_ = nullptr;
  state_.Detach();
}

Connection::Result Connection::AnswerClaim(const pgwire::ResumptionClaim& claim) {
  LinkServer& server = link_->GetServer();
  return AnswerAndClose(buffers_->output, [&] {
    const auto block = server.GetDetachedSessions().FindIdBlock(claim.session_id, claim.token);
    if (block == nullptr) throw DetachedSessions::MakeEndedSessionError();
    server.GetGrants().IssueResumptionTicket(claim.session_id, block->user_name, buffers_->output);
  });
}

void Connection::ReplaceWith(Connection& detached) {
  Link& link = *link_;
  const bool is_lock_holder = detached.GetSession().IsLockHolder();
  {
    const std::scoped_lock lock(link_change_lock_, link.GetLock());
    detached.link_ = &link;
    if (state_.IsPeerClosed()) detached.state_.Disconnect();
    detached.has_used_all_credit_ = has_used_all_credit_;
    detached.has_uncredited_input_ = has_uncredited_input_;
    detached.output_credit_bytes_ = output_credit_bytes_;
    detached.input_credit_bytes_ = input_credit_bytes_;
    detached.unsent_credit_bytes_ = 0;
    detached.GetSession().RestartIdleTimeout();
    ConnectionBuffers& buffers = detached.GetBuffersLocked();
    buffers.arrived = std::move(buffers_->arrived);
    detached.state_.Attach(!buffers.input.empty(), is_lock_holder || buffers.large_input.has_value());
    link.ReplaceConnectionLocked(detached, *buffers_);
    link.SendLocked({pgwire::RecordKind::kCredit, GetId()});
    detached.ScheduleLocked();
  }
  delete this;
}

}  // namespace tusker::compute
