// The read-only statements of a schedule. Call both functions on a fiber.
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
// Plans the queries without running them. Fails with kInvalidArgument, which names the line.
absl::Status CheckPrewarmScript(sql::Database& database, const std::string& user_name,
                                const std::string& script);

}  // namespace tusker::compute
