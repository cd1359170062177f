// Session: failed statements, discarded output and termination.
#include "sql/session/active_session.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/session.h"
#include "sql/session/session_undo.h"

namespace tusker::sql {

std::string_view Session::HandleError(Error& error) {
  data_.has_read_data = true;
  ActiveSession* session = data_.active;
  if (session == nullptr) return {};
  // 58000 would tell the client that it can send the request again.
  if (error.sqlstate == sqlstate::kSystemError && session->block.HasUnreportedCommit()) {
    error.sqlstate = sqlstate::kTransactionResolutionUnknown;
    error.detail = "The request had already committed a transaction. Its later work was not saved.";
  }
  std::string_view text;
  if (session->script) {
    text = session->script->text;
    if (error.query_offset >= 0 && session->running_portal != nullptr) {
      error.query_offset += session->running_portal->text_offset;
    }
  } else if (session->running_portal != nullptr) {
    error.query_offset = -1;  // The text of a closed portal may be freed below.
  }
  session->CloseFailedPortals();
  if (session->running_portal != nullptr) EndStatement();
  data_.engine_state.ClearInterruption();
  session->block.Fail();
  return text;
}

void Session::AbandonOutput(uint64_t commit_point) {
  if (ActiveSession* session = data_.active) {
    // The snapshot may be above `commit_point`, and the client does not know which savepoints exist.
    session->block.FailWithSavepoints();
    // A held cursor may have stored rows that are not durable.
    CloseCursor(*session, "");
  }
  const SettingsPointer discarded_settings = data_.settings;
  SessionUndo::Apply(data_);
  ReportSettings(discarded_settings.get());
  data_.engine_state.ResetDependencyLsn(commit_point);
  data_.has_read_data = data_.has_committed = false;
}

std::optional<Error> Session::GetTerminationError() const {
  switch (data_.activity.termination_reason.load(std::memory_order_relaxed)) {
    case TerminationReason::kNone:
      return std::nullopt;
    case TerminationReason::kIdleInTransactionTimeout:
      return Error(sqlstate::kIdleInTransactionSessionTimeout,
                   "terminating connection due to idle-in-transaction timeout");
    case TerminationReason::kNotificationBacklog:
      return Error(sqlstate::kProgramLimitExceeded,
                   "terminating connection because too many notifications are queued for it");
    case TerminationReason::kIdleSessionTimeout:
      return Error(sqlstate::kIdleSessionTimeout, "terminating connection due to idle-session timeout");
    default:
      return Error(sqlstate::kAdminShutdown, "terminating connection due to administrator command");
  }
}

Error Session::MakeInterruptionError(transaction::Interruption interruption) const {
  const bool has_timed_out = data_.active != nullptr && data_.engine_state.GetInterruption() ==
                                                            transaction::Interruption::kStatementTimeout;
  return transaction::MakeInterruptionError(has_timed_out ? transaction::Interruption::kStatementTimeout
                                                          : interruption);
}

}  // namespace tusker::sql
