// Explains what occupies a database's storage quota, in its status and in error 53100.
#pragma once

#include <functional>

#include "buffer/space_limit.h"
#include "control/agent_messages.h"

namespace tusker::sql {
class Database;
}

namespace tusker::compute {

// Visits every session and snapshot. Never parks.
control::SpaceUsage MeasureSpaceUsage(sql::Database& database, const buffer::SpaceLimit& limit);

// For SpaceLimit::SetErrorAnnotator. Both arguments must outlive the calls of the result.
std::function<void(Error&)> MakeSpaceErrorAnnotator(sql::Database& database, const buffer::SpaceLimit& limit);

}  // namespace tusker::compute
