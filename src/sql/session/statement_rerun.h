// The loop in which every statement runs, and its connection to the accountant.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "memory/account.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// Unless a statement has completed, it has been undone to wait without a stack, and the caller starts that
// wait.
enum class RunOutcome : uint8_t { kCompleted, kAwaitsLock, kAwaitsMemory };

// For RunWithReruns. Returns nothing if the next attempt can start at once.
std::optional<RunOutcome> UndoAttempt(ActiveSession& session, const UndoFrame& frame,
                                      transaction::RerunReason reason);

// Calls `attempt` until it returns. Before a rerun of the transaction's innermost statement, discards the
// attempt's output, calls `reset` to destroy its execution, and undoes its effects. The rerun of an enclosing
// statement passes through. `attempt` may assign `frame` when it begins the statement.
template <typename Attempt>
RunOutcome RunWithReruns(
    ActiveSession& session, const UndoFrame& frame, Attempt attempt,
    absl::FunctionRef<void()> reset = [] {}) {
  const size_t output_mark = session.data.client.GetOutputMark();
  while (true) {
    transaction::RerunReason reason{};
    try {
      attempt();
      return RunOutcome::kCompleted;
    } catch (const transaction::RerunStatement& rerun) {
      if (rerun.frame < session.block.GetScope().transaction.GetInnermostFrame()) throw;
      reason = rerun.reason;  // A fiber must not park inside a catch block.
    }
    session.data.client.DiscardOutput(output_mark);
    reset();
    if (const std::optional<RunOutcome> outcome = UndoAttempt(session, frame, reason)) return *outcome;
  }
}

memory::WaitCallbacks MakeWaitCallbacks(SessionData& session);

// Lets the accountant undo a running statement, to give its memory to an older one.
class StatementRerunScope final : public memory::RerunScope {
 public:
  explicit StatementRerunScope(const Portal& portal) : portal_(portal) {}

 private:
  bool CanRerun() const override { return HasRerunFrame(transaction::RerunReason::kMemoryWait); }
  bool CanRerunAfterOutput() const override {
    return HasRerunFrame(transaction::RerunReason::kMemoryDeadlock);
  }
  void ThrowRerun() const override;
  bool HasRerunFrame(transaction::RerunReason reason) const;

  const Portal& portal_;
};

}  // namespace tusker::sql
