#pragma once

#include "bench/report.h"

namespace tusker::bench {

int64_t ReadDatabaseBytes(const std::string& url);

// Adds the disk space of all storage nodes of the local cluster, and its ratio to the pages of the target.
// That ratio has a meaning only if the cluster has no other database.
void AddDiskFigures(const Target& target, Report& report);

}  // namespace tusker::bench
