// Session: the start, resumption and end of a statement in either protocol.
#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "common/log.h"
#include "common/units.h"
#include "memory/account.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/session.h"
#include "sql/session/session_message.h"
#include "sql/session/session_roles.h"
#include "sql/session/session_undo.h"
#include "sql/types/scratch_memory.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxLoggedTextBytes = 1024;

// Such a statement does not time out in PostgreSQL, so drivers and poolers do not expect that. Its reply
// shows no data.
bool IsCleanup(const ast::Statement* syntax) {
  if (syntax == nullptr) return false;
  switch (syntax->kind) {
    case ast::StatementKind::kListen:
      return syntax->As<ast::ListenStatement>().action == ast::ListenStatement::Action::kUnlisten;
    case ast::StatementKind::kTransaction:
    case ast::StatementKind::kSet:
    case ast::StatementKind::kSetTransaction:
    case ast::StatementKind::kDiscard:
    case ast::StatementKind::kDeallocate:
    case ast::StatementKind::kCloseCursor:
      return true;
    default:
      return false;
  }
}

}  // namespace

bool IsReset(const ast::Statement* syntax) {
  if (syntax == nullptr || syntax->kind != ast::StatementKind::kSet)
    return syntax != nullptr && syntax->kind == ast::StatementKind::kDiscard;
  const auto& statement = syntax->As<ast::SetStatement>();
  return !statement.is_local && (statement.action == ast::SetStatement::Action::kReset ||
                                 statement.action == ast::SetStatement::Action::kResetAll ||
                                 (statement.name == "role" && statement.value == "none"));
}

void StartParseTimeout(SessionData& data, std::string_view text) {
  if (text.size() <= kMaxUnchargedBytes) return;
  const std::lock_guard lock(data.activity.lock);
  data.SetDeadline(data.settings->statement_timeout_ns);
}

void RecordStatistics(ActiveSession& session, const Portal& portal) {
  Database& database = session.data.database;
  if (!database.GetCatalog().HasStatementStatistics()) return;
  const int64_t duration_us = io::GetSystemClock().GetWallTimeUs() - session.statement_start_us;
  database.GetStatementStatistics().Record(portal.text, std::max<int64_t>(duration_us, 0),
                                           portal.row_count.value_or(uint64_t{session.sent_row_count}));
}

Progress Session::Resume() {
  data_.has_read_data = true;
  if (const Portal* portal = data_.active->running_portal; portal != nullptr && portal->is_used_by_parse) {
    const absl::Cleanup end_locking = [this] { EndParseLocking(); };
    portal->transaction->FinishLockWait();
    return Progress::kDone;
  }
  // A lock wait has to be finished first, and then reports the interruption itself.
  if (const Portal* portal = data_.active->running_portal; portal == nullptr || !portal->is_waiting_for_lock)
    data_.engine_state.CheckInterruption();
  return data_.active->script ? ContinueScript() : ContinueExecute();
}

void Session::WriteCopyData(std::string_view data) {
  data_.engine_state.CheckInterruption();
  const io::InterruptionScope interruption(&data_.engine_state);
  const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
  data_.active->running_portal->copy_in->Write(data);
}

Progress Session::FinishCopy() {
  data_.engine_state.CheckInterruption();
  Portal& portal = *data_.active->running_portal;
  {
    const io::InterruptionScope interruption(&data_.engine_state);
    const ScratchMemoryScope scratch_memory(data_.database.GetAccountant());
    portal.row_count = portal.copy_in->Finish();
  }
  portal.source = Portal::Source::kNone;
  return Resume();
}

void Session::StartStatement(Portal& portal, uint64_t row_limit) {
  ActiveSession& session = *data_.active;
  RequireUsableTransaction(session, portal.syntax);
  session.running_portal = &portal;
  session.row_limit = row_limit;
  session.sent_row_count = 0;
  session.last_statement_id = portal.prepared != nullptr ? portal.prepared->id : 0;
  const bool is_cleanup = IsCleanup(portal.syntax);
  data_.has_read_data |= !is_cleanup;
  if (IsReset(portal.syntax) && !session.block.IsExplicit())
    SessionUndo::AppendToReplySegment(data_, SessionReset{});
  const std::lock_guard lock(data_.activity.lock);
  if (session.is_statement_time_used) session.statement_start_us = io::GetSystemClock().GetWallTimeUs();
  session.is_statement_time_used = true;
  session.statement_text = portal.text;
  // A BEGIN or SAVEPOINT arrives with the statement that has waited.
  const int64_t timeout_ns = is_cleanup ? 0 : data_.settings->statement_timeout_ns;
  data_.SetDeadline(timeout_ns > 0 ? std::max<int64_t>(timeout_ns - data_.client.TakeQueueTimeNs(), 1) : 0);
}

void Session::EndStatement() {
  ActiveSession& session = *data_.active;
  if (const int64_t threshold_ns = data_.settings->log_min_duration_ns; threshold_ns >= 0) {
    const int64_t duration_ns =
        (io::GetSystemClock().GetWallTimeUs() - session.statement_start_us) * kMicrosecond;
    if (duration_ns >= threshold_ns) {
      LogInfo("slow statement: pid={} duration_ms={:.3f} statement={:?}", GetProcessId(),
              static_cast<double>(duration_ns) / kMillisecond,
              RedactPasswords(session).substr(0, kMaxLoggedTextBytes));
    }
  }
  session.may_have_set_password = false;
  {
    const std::lock_guard lock(data_.activity.lock);
    session.statement_text = {};
    data_.activity.statement_id = session.last_statement_id;
    data_.activity.deadline_ns = 0;
    if (data_.engine_state.GetInterruption() == transaction::Interruption::kStatementTimeout) {
      data_.engine_state.ClearInterruption();
    }
  }
  if (session.running_portal->has_terminated_session)
    data_.database.GetEngine().GetSessionMarks().WaitForTerminations();
  if (session.running_portal->transaction != nullptr) session.block.CountStatement();
  session.running_portal->may_have_moved_cursor = false;
  session.running_portal = nullptr;
  session.RemoveClosedPortals();
  for (const auto& portal : session.named_portals) portal->is_used_by_statement = false;
  if (session.named_portals.empty()) session.context.ReleaseSnapshots();
  memory::AccountScope::EndStatement();
}

}  // namespace tusker::sql
