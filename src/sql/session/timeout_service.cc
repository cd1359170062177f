#include "sql/session/timeout_service.h"

#include "io/fiber.h"
#include "io/sync.h"
#include "sql/session/database.h"
#include "sql/session/session_data.h"
#include "transaction/engine.h"

namespace tusker::sql {

TimeoutService::~TimeoutService() {
  io::RunOnFiber(loop_, [this] { loop_.CancelTimer(timer_); });
}

void TimeoutService::MoveCheck(uint32_t process_id, int64_t old_check_ns, int64_t new_check_ns) {
  const std::lock_guard lock(mutex_);
  checks_.erase({old_check_ns, process_id});
  if (new_check_ns == 0) return;
  const auto position = checks_.insert({new_check_ns, process_id}).first;
  if (position == checks_.begin()) loop_.Post([this] { RunChecks(); });
}

void TimeoutService::RunChecks() {
  loop_.CancelTimer(timer_);
  const int64_t now_ns = io::GetMonotonicNs();
  std::unique_lock lock(mutex_);
  while (!checks_.empty() && checks_.begin()->first <= now_ns) {
    const uint32_t process_id = checks_.begin()->second;
    checks_.erase(checks_.begin());
    lock.unlock();
    database_.VisitSession(process_id, [&](SessionData& session) { CheckSession(session, now_ns); });
    lock.lock();
  }
  if (!checks_.empty()) timer_ = loop_.RunAt(checks_.begin()->first, [this] { RunChecks(); });
}

void TimeoutService::CheckSession(SessionData& session, int64_t now_ns) {
  Activity& activity = session.activity;
  const std::lock_guard lock(activity.lock);
  if (activity.deadline_ns != 0 && activity.deadline_ns <= now_ns &&
      activity.state != ActivityState::kActive && !session.client.IsAwaited()) {
    session.RestartIdleTimeout();
  }
  const bool has_expired = activity.deadline_ns != 0 && activity.deadline_ns <= now_ns;
  if (has_expired) activity.deadline_ns = 0;
  const int64_t deadline_ns = activity.deadline_ns;
  MoveCheck(session.engine_state.GetSessionId(), std::exchange(activity.next_check_ns, deadline_ns),
            deadline_ns);
  if (!has_expired) return;
  if (activity.state == ActivityState::kActive) {
    database_.GetEngine().Interrupt(session.engine_state, transaction::Interruption::kStatementTimeout);
    session.client.WakeForInterruption();
  } else {
    session.Terminate(activity.state == ActivityState::kIdle ? TerminationReason::kIdleSessionTimeout
                                                             : TerminationReason::kIdleInTransactionTimeout);
  }
}

}  // namespace tusker::sql
