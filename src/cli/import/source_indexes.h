// Whether the source's indexes can be built again from its rows. Failures throw std::runtime_error.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "bench/load/connection.h"

namespace tusker::cli {

// Each is qualified with its schema.
std::set<std::string> ListIndexNames(bench::Connection& connection);

// A routine that claims to be immutable can depend on the session's time zone, or on another setting. The
// copy builds its indexes under the defaults of `url`, so those among `index_names` that call a routine must
// have the entries that these defaults give. Otherwise the application's queries would miss rows in the copy.
// One that lookups cannot compare must not depend on the time zone, unless `url` sets that. Returns the names
// of those for which the source cannot show this either.
std::vector<std::string> CompareSourceIndexes(const std::string& url,
                                              const std::set<std::string>& index_names);

// For those names: the copy's indexes must have the same entries in other time zones. `evaluation_settings`
// is from FormatEvaluationSettings.
void RequireZoneIndependentIndexes(bench::Connection& target, const std::vector<std::string>& index_names,
                                   const std::string& evaluation_settings);

}  // namespace tusker::cli
