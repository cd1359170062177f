#pragma once

#include "autoscaler/policy.h"
#include "sql/session/database.h"
#include "volume/volume.h"

namespace tusker::compute {

// See ResizeHost::MeasureSessionLoad.
autoscaler::SessionLoad MeasureSessionLoad(sql::Database& database, const volume::Volume& volume,
                                           int64_t period_ns);

}  // namespace tusker::compute
