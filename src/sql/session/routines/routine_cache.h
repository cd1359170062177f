// Compiled routines and the statements inside them. Both are entries of the plan cache, so sessions share
// them and the cache can reclaim them.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/plpgsql/compiler.h"
#include "sql/plpgsql/host.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// `key_buffer` is overwritten in both.

// The result has a `program` for the transaction's catalog version. Throws 42883 if the routine has been
// dropped. The program of a routine with settings or SECURITY DEFINER has a body only if
// `are_settings_applied`.
std::shared_ptr<PreparedStatement> AcquireProgram(ActiveSession& session, Oid routine_oid,
                                                  const plpgsql::CallProperties& call,
                                                  std::string& key_buffer, bool are_settings_applied = false);

// One entry for each statement of request.text. A CALL has kind kUtility, and a plan that computes its
// arguments.
using RoutineStatements = absl::InlinedVector<std::shared_ptr<PreparedStatement>, 1>;
RoutineStatements PrepareRoutineStatements(ActiveSession& session, const plpgsql::StatementRequest& request,
                                           std::string& key_buffer);

}  // namespace tusker::sql
