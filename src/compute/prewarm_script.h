// The statements of a schedule, which run in a sandbox (sql/session/sandbox.h). Call both functions on a
// fiber.
#pragma once

#include <absl/status/status.h>

#include <stop_token>
#include <string>

namespace tusker::sql {
class Database;
}

namespace tusker::compute {

// Runs every statement, and then throws the first Error, if any. A stop request terminates the session.
void RunPrewarmScript(sql::Database& database, const std::string& user_name, const std::string& script,
                      std::stop_token stop_token);
// Loads the whole tables that the statements name, with their indexes, and neither plans nor runs those. So
// no choice of statements makes the outcome, the duration or the pages read depend on a row's value.
void PrewarmNamedRelations(sql::Database& database, const std::string& user_name, const std::string& script,
                           std::stop_token stop_token);
// Plans the statements without evaluating anything, or only binds them if `is_restricted`. Fails with
// kInvalidArgument, which names the line. What it has not reached within a few seconds is accepted.
absl::Status CheckPrewarmScript(sql::Database& database, const std::string& user_name,
                                const std::string& script, bool is_restricted);

}  // namespace tusker::compute
