// Runs a portal: starts its statement, sends its rows, and reruns it when the engine asks for that.
#pragma once

#include <memory>
#include <span>

#include "sql/session/active_session.h"

namespace tusker::sql {

// Starts or continues session.running_portal. After Progress::kDone its state is still kRunning if it was
// suspended at session.row_limit. Otherwise its command_tag and row_count are set.
Progress RunPortal(ActiveSession& session);

// The rest is for utility statements. Everything that starts a statement may be called again for a rerun.

// Does nothing if the portal's statement is open. Sets the lock timeout in `options`.
void BeginEngineStatement(ActiveSession& session, Portal& portal, transaction::StatementOptions options = {});
// Throws 25006 if the plan writes in a read-only transaction.
void RequirePlanAllowed(ActiveSession& session, const CachedPlan& plan);
// Makes the plan the portal's source of rows. `parameters` must outlive the execution.
void StartExecution(ActiveSession& session, Portal& portal, std::shared_ptr<const CachedPlan> plan,
                    std::span<const Value> parameters);
// How to bind the query inside the portal's utility statement.
BindOptions GetInnerBindOptions(const Portal& portal);

}  // namespace tusker::sql
