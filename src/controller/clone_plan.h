#pragma once

#include "archive/objects.h"
#include "controller/seeder.h"

namespace tusker::controller {

// Both find a committed LSN of `source` that covers every commit acknowledged before the call. They park.
absl::StatusOr<archive::Position> FindVolumeEnd(NodeRegistry& nodes, const DatabaseRecord& source);
absl::StatusOr<SeedPlan> PlanClone(NodeRegistry& nodes, const DatabaseRecord& source);

}  // namespace tusker::controller
