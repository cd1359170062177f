// Whether a restore can evaluate a database's constraints, indexes and generated columns again.
#pragma once

#include <optional>
#include <string>

#include "bench/load/connection.h"

namespace tusker::cli {

// A CHECK constraint can depend on the session's time zone or other settings, and so can a routine that
// claims to be immutable. Describes one constraint without a routine that a row violates under the settings
// of `session`, or one index or generated column whose routine gives other values, fails or writes.
// `reader_role`, unless it is empty, reads the rows that row-level security hides from the owner. Throws
// std::runtime_error if the connection fails.
std::optional<std::string> FindIrreproducibleObject(bench::Connection& session,
                                                    const std::string& reader_role);

}  // namespace tusker::cli
