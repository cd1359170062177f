// Lets the accountant undo a running statement, to give its memory to an older one.
#pragma once

#include "memory/account.h"
#include "sql/session/portal.h"
#include "sql/session/session_data.h"

namespace tusker::sql {

inline memory::WaitCallbacks MakeWaitCallbacks(SessionData& session) {
  return {
      .is_interrupted =
          [&session] { return session.engine_state.GetInterruption() != transaction::Interruption::kNone; },
      .wake = [&session] { session.client.WakeAfterLockWait(); }};
}

class StatementRerunScope final : public memory::RerunScope {
 public:
  explicit StatementRerunScope(const Portal& portal) : portal_(portal) {}

  // After the statement has been undone. Its client treats the wait as one for a lock.
  Progress StartWait(SessionData& session) {
    WaitForMemory(MakeWaitCallbacks(session));
    return Progress::kWaitingForLock;
  }

 private:
  bool CanRerun() const override {
    return portal_.statement.IsOpen() && portal_.transaction->CanPreempt(portal_.statement);
  }
  bool CanRerunAfterOutput() const override {
    return portal_.statement.IsOpen() && portal_.transaction->CanReplay(portal_.statement);
  }
  void ThrowRerun() const override { portal_.transaction->Preempt(); }

  const Portal& portal_;
};

}  // namespace tusker::sql
