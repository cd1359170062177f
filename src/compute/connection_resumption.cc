// How a Connection keeps its gateway's copy of the session current, and continues from such a copy (see
// pgwire/session_state.h).
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"

namespace tusker::compute {

void Connection::CaptureStateChanges() {
  if (!link_->StoresSessionState()) return;
  std::unique_ptr<std::string>& stored_changes = buffers_->state_changes;
  std::string new_changes;
  std::string& changes = stored_changes != nullptr ? *stored_changes : new_changes;
  if (IsClosed()) {
    pgwire::AppendStateChange(changes, pgwire::StateKind::kDiscard);
  } else {
    buffers_->gate.AddRequirements(AppendStateChanges(link_->GetStateHolder(), changes),
                                   /*needs_read_lease=*/false, /*has_commit=*/false);
  }
  if (!new_changes.empty()) stored_changes = std::make_unique<std::string>(std::move(new_changes));
}

int64_t Connection::GetMarkDelayNs() {
  const std::lock_guard lock(link_->GetLock());
  if (state_.HasClientLeft()) return 0;
  // A gateway that has lost its link may be paused for any time. Another one gets the FATAL error.
  return state_.IsPeerClosed() ? io::kNoDeadline : transaction::SessionMarks::kRetentionNs;
}

void Connection::SendStateChangesLocked(std::string_view changes) {
  std::string discard;
  if (state_.IsTerminating() && link_->StoresSessionState()) {
    std::string message;
    if (const auto error = GetSession().GetTerminationError())
      pgwire::AppendErrorMessage(message, pgwire::Severity::kFatal, *error);
    pgwire::AppendStateChange(discard, pgwire::StateKind::kDiscard, message);
    changes = discard;
  }
  if (!changes.empty()) link_->SendLocked({pgwire::RecordKind::kSessionState, GetId(), 0, changes});
}

Connection::Result Connection::ResumeFromCopy(std::string_view encoded_request, Connection*& detached) {
  LinkServer& server = link_->GetServer();
  DetachedSessions& detached_sessions = server.GetDetachedSessions();
  const auto request = Decode<pgwire::ResumeSession>(encoded_request).value_or(pgwire::ResumeSession());
  // The tokens of an application gateway count only with their signature.
  const bool has_token = !request.handover_token.empty() && link_->GetGrant() == nullptr;
  const bool is_awaited = has_token && detached_sessions.IsAwaited(GetId(), request.handover_token);
  if (has_token && !is_awaited) detached = detached_sessions.Take(GetId(), request.handover_token);
  if (detached != nullptr) return {};
  memory::AccountScope::MarkSessionResumption();
  const Result result = Resume(request, link_->GetStateHolder(), buffers_->output, [&] {
    // The session's requests may still be running here.
    if (request.lost_compute_id == server.GetComputeId())
      ThrowError(sqlstate::kCrashShutdown, "its gateway has lost the link to a compute that still runs");
    // The session has not reserved that name since the crash, so another database may have it.
    if (!is_awaited && request.database_name != GetSession().GetDatabase().GetName())
      ThrowError(sqlstate::kCrashShutdown, "the database has been renamed since its login");
    if (const LinkGrant* grant = link_->GetGrant()) {
      pgwire::TrustedOpenSession login{{.user_name = grant->user_name}};
      IdentifyRole(login);
      server.GetGrants().AdmitSession(grant, login, buffers_->output);
    }
  });
  if (is_awaited) detached_sessions.RemoveAwaited(GetId(), request.handover_token);
  if (IsClosed()) return result;
  std::unique_lock lock(link_->GetLock());
  // A handover that has found every session idle takes no further input, so the transaction could not end.
  if (!link_->IsPausedLocked() || IsBetweenTransactions()) {
    // The first record makes the gateway forget the lost compute, so it must bring what those marks had.
    if (!GetSession().IsCopyOutdated() || buffers_->output.empty())
      link_->SendLocked({pgwire::RecordKind::kCredit, GetId()});
    return result;
  }
  lock.unlock();
  return Terminate(MakeResumptionError("the database is moving"), buffers_->output);
}

}  // namespace tusker::compute
