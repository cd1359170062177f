#include "sql/session/session_data.h"

#include <mutex>

#include "io/clock.h"
#include "io/fiber.h"
#include "sql/session/database.h"
#include "sql/session/session_undo.h"
#include "sql/session/spilled_statements.h"
#include "transaction/engine.h"

namespace tusker::sql {

SessionData::SessionData(Database& own_database, SessionClient& own_client, uint32_t process_id)
    : database(own_database), client(own_client), engine_state(process_id) {
  activity.backend_start_us = activity.state_change_us = io::GetSystemClock().GetWallTimeUs();
}

SessionData::~SessionData() {
  if (activity.next_check_ns != 0) {
    database.GetTimeoutService().MoveCheck(engine_state.GetSessionId(), activity.next_check_ns, 0);
  }
  statements.Clear(database.GetPlanCache());
  database.GetLostBeginNames().RemoveAll(*this);
  database.ChargeSessions(-static_cast<int64_t>(charged_bytes), /*can_wait=*/false);
}

void SessionData::ReplaceSettings(SettingsPointer new_settings) {
  const std::lock_guard lock(activity.lock);
  settings.swap(new_settings);
}

void SessionData::RestartIdleTimeout() {
  if (activity.state == ActivityState::kActive) return;
  int64_t deadline_ns = activity.deadline_ns.load(std::memory_order_relaxed);
  if (deadline_ns == 0) return;
  const int64_t timeout_ns = activity.state == ActivityState::kIdle
                                 ? settings->idle_session_timeout_ns
                                 : settings->idle_in_transaction_timeout_ns;
  activity.deadline_ns.compare_exchange_strong(deadline_ns, io::GetMonotonicNs() + timeout_ns);
}

void SessionData::AddStatement(std::string_view name, std::shared_ptr<PreparedStatement> statement,
                               bool is_from_sql) {
  // A shared name, and the session's entry for it.
  constexpr int64_t kMaxNameStateBytes = 256;
  database.GetAccountant().WaitForSessionState(kMaxNameStateBytes);
  SessionUndo::AppendToReplySegment(*this, PreparedStatementsChange(*this, name));
  statements.Add(database.GetPlanCache(), name, std::move(statement), is_from_sql);
}

void SessionData::RemoveStatement(std::string_view name) {
  SessionUndo::AppendToReplySegment(*this, PreparedStatementsChange(*this, name));
  statements.Remove(database.GetPlanCache(), name);
  database.GetLostBeginNames().Remove(*this, name.substr(0, StatementTable::kMaxNameBytes));
}

void SessionData::RecordLastingChange() {
  has_unmarked_change = true;
  SessionUndo::AppendToReplySegment(*this, LastingChange{});
}

void SessionData::RemoveUnnamedStatement() {
  if (IsUnnamedSpilled()) database.GetSpilledStatements().Remove(*this);
  unnamed_statement.reset();
  unnamed_copy = UnnamedCopy::kRestored;
}

void SessionData::RemoveAllStatements() {
  if (!statements.GetAll().empty()) RecordLastingChange();
  // The gateway may have discarded its copy because of their size.
  is_copy_outdated |= !statements.GetAll().empty();
  for (const NamedStatement* named : statements.GetAll())
    SessionUndo::AppendToReplySegment(*this, PreparedStatementsChange(*this, named->name));
  statements.Clear(database.GetPlanCache());
  database.GetLostBeginNames().RemoveAll(*this);
}

void SessionData::Terminate(TerminationReason reason) {
  TerminationReason expected = TerminationReason::kNone;
  if (!activity.termination_reason.compare_exchange_strong(expected, reason)) return;
  database.GetEngine().Interrupt(engine_state, transaction::Interruption::kTerminate);
  client.WakeForTermination();
}

void SessionData::SetDeadline(int64_t timeout_ns) {
  activity.deadline_ns = timeout_ns == 0 ? 0 : io::GetMonotonicNs() + timeout_ns;
  if (timeout_ns == 0 || (activity.next_check_ns != 0 && activity.next_check_ns <= activity.deadline_ns))
    return;
  database.GetTimeoutService().MoveCheck(engine_state.GetSessionId(), activity.next_check_ns,
                                         activity.deadline_ns);
  activity.next_check_ns = activity.deadline_ns;
}

}  // namespace tusker::sql
