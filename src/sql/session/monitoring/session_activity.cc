#include "sql/session/monitoring/session_activity.h"

#include <algorithm>
#include <mutex>

#include "sql/session/active_session.h"

namespace tusker::sql {

ActivityRow ReadActivity(SessionData& session) {
  using io::WaitEvent;
  const std::lock_guard lock(session.activity.lock);
  const Activity& activity = session.activity;
  const bool is_active = activity.state == ActivityState::kActive;
  const SessionClient::Wait wait = session.client.FindWait().value_or(
      SessionClient::Wait{is_active ? WaitEvent::kNone : WaitEvent::kClientRead});
  ActivityRow row{.settings = session.settings,
                  .state = wait.event == WaitEvent::kClientRead ? activity.state : ActivityState::kActive,
                  .wait_event = session.engine_state.IsWaitingForLock() ? WaitEvent::kLock : wait.event,
                  .is_request_queued = wait.is_before_turn && !is_active,
                  .statement_id = activity.statement_id,
                  .backend_start_us = activity.backend_start_us,
                  .state_change_us = activity.state_change_us};
  if (wait.routed_start_time_us != 0) {
    row.state_change_us = row.transaction_start_us = row.statement_start_us = wait.routed_start_time_us;
    row.statement_text = TruncateQuery(wait.routed_text);
    row.statement_id = 0;
  } else if (session.active != nullptr) {
    row.transaction_start_us = session.active->transaction_start_us.load(std::memory_order_relaxed);
    row.statement_start_us = session.active->statement_start_us;
    row.statement_text = TruncateQuery(session.active->statement_text);
  }
  return row;
}

std::string_view GetStateName(ActivityState state) {
  constexpr std::string_view kNames[] = {"idle", "active", "idle in transaction",
                                         "idle in transaction (aborted)"};
  return kNames[static_cast<size_t>(state)];
}

std::string_view TruncateQuery(std::string_view text) {
  size_t size = std::min(text.size(), kMaxQueryTextBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;
  return text.substr(0, size);
}

}  // namespace tusker::sql
