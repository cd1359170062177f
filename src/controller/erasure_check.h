#pragma once

#include "controller/node_registry.h"

namespace tusker::controller {

// Asks the storage nodes whether the disk of `node_name` can be erased now, and returns an empty text if so.
// Otherwise it returns what to wait for, or fails if a node that is down must be started first.
//
// Each of its volumes must keep a write quorum of copies that can open it, under the current members and
// those of a pending change. If the node itself answers, all other copies must exist. Parks.
absl::StatusOr<std::string> FindErasureObstacle(const StateStore& store, NodeRegistry& nodes,
                                                const std::string& node_name);

}  // namespace tusker::controller
