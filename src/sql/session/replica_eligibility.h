// Decides what a replica may run: queries whose result depends only on the snapshot and the settings.
#pragma once

#include "sql/session/active_session.h"

namespace tusker::sql {

// The error never reaches a client, because the writer runs every request that fails on a replica.
[[noreturn]] void ThrowNeedsWriter();
// Calls ThrowNeedsWriter unless the plan gives the writer's result and leaves the session unchanged.
void RequireReplicaCanRun(const ActiveSession& session, const CachedPlan& plan);

}  // namespace tusker::sql
