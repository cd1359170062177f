// Gives a node page files of storage format 2, which no code of the product writes any more.
#pragma once

#include "tests/simulation/cluster.h"

namespace tusker::simulation {

// Kills the node, and replaces the run files of its volumes by page files with the same pages. Every second
// page has a delta. With `has_stale_deltas`, each of those is intact but older than the map says, as after a
// lost write. No writer may commit meanwhile.
void ConvertToPageFiles(Cluster& cluster, Node& node, bool has_stale_deltas = false);

}  // namespace tusker::simulation
