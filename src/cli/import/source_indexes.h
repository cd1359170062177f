// Whether the source's indexes can be built again from its rows. Failures throw std::runtime_error.
#pragma once

#include <set>
#include <string>

#include "bench/load/connection.h"

namespace tusker::cli {

// Each is qualified with its schema.
std::set<std::string> ListIndexNames(bench::Connection& connection);

// A routine that claims to be immutable can depend on the session's time zone, or on another setting. The
// copy builds its indexes under the defaults of `url`, so those among `index_names` that call a routine must
// have the entries that these defaults give. Otherwise the application's queries would miss rows in the copy.
void RequireReproducibleIndexes(const std::string& url, const std::set<std::string>& index_names);

}  // namespace tusker::cli
