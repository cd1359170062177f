#pragma once

#include "controller/seeder.h"

namespace tusker::controller {

// Finds a committed LSN of `source` that covers every commit acknowledged before the call. Parks.
absl::StatusOr<SeedPlan> PlanClone(NodeRegistry& nodes, const DatabaseRecord& source);

}  // namespace tusker::controller
