#include "transaction/session_state.h"

#include "common/error.h"

namespace tusker::transaction {

void SessionState::ClearInterruption() {
  Interruption current = GetInterruption();
  while (current != Interruption::kNone && current != Interruption::kTerminate &&
         !interruption_.compare_exchange_weak(current, Interruption::kNone)) {
  }
}

void SessionState::ThrowInterruption() const { throw MakeInterruptionError(GetInterruption()); }

Error MakeInterruptionError(Interruption interruption) {
  switch (interruption) {
    case Interruption::kTerminate:
      return {sqlstate::kAdminShutdown, "terminating connection due to administrator command"};
    case Interruption::kStatementTimeout:
      return {sqlstate::kQueryCanceled, "canceling statement due to statement timeout"};
    default:
      return {sqlstate::kQueryCanceled, "canceling statement due to user request"};
  }
}

}  // namespace tusker::transaction
