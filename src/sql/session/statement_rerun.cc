#include "sql/session/statement_rerun.h"

#include "io/fiber.h"

namespace tusker::sql {

using transaction::RerunReason;

std::optional<RunOutcome> UndoAttempt(ActiveSession& session, const UndoFrame& frame, RerunReason reason) {
  transaction::Transaction& transaction = session.block.GetScope().transaction;
  {
    const io::InterruptionScope no_interruption;  // This runs outside the handler of RerunStatement.
    if (!session.block.Undo(frame, UndoCause::kRerun)) {
      // An enclosing statement may have taken the lock, and then waits for it again.
      transaction.TryRerun(RerunReason::kEnclosingConflict);
      transaction.ThrowSerializationFailure(
          "An advisory lock that the statement released has been taken again.");
    }
  }
  if (!transaction.PrepareRerun()) return RunOutcome::kAwaitsLock;
  if (reason == RerunReason::kMemoryWait || reason == RerunReason::kMemoryDeadlock)
    return RunOutcome::kAwaitsMemory;
  session.context.CheckInterrupts();
  return std::nullopt;
}

memory::WaitCallbacks MakeWaitCallbacks(SessionData& session) {
  return {
      .is_interrupted =
          [&session] { return session.engine_state.GetInterruption() != transaction::Interruption::kNone; },
      .wake = [&session] { session.client.WakeAfterLockWait(); }};
}

bool StatementRerunScope::HasRerunFrame(RerunReason reason) const {
  return portal_.statement.IsOpen() && portal_.transaction->IsCurrentStatement(portal_.statement) &&
         portal_.transaction->FindRerunFrame(reason);
}

void StatementRerunScope::ThrowRerun() const {
  portal_.transaction->TryRerun(CanRerun() ? RerunReason::kMemoryWait : RerunReason::kMemoryDeadlock);
}

}  // namespace tusker::sql
