// The read-only statements of a schedule. Call both functions on a fiber.
#pragma once

#include <absl/status/status.h>

#include <string>

namespace tusker::sql {
class Database;
}

namespace tusker::compute {

// Throws Error.
void RunPrewarmScript(sql::Database& database, const std::string& user_name, const std::string& script);
// Plans the queries without running them. Fails with kInvalidArgument, which names the line.
absl::Status CheckPrewarmScript(sql::Database& database, const std::string& user_name,
                                const std::string& script);

}  // namespace tusker::compute
