#pragma once

#include "tests/simulation/scenarios.h"

namespace tusker::simulation {

// Overlapping random faults beside an operator's commands. Afterwards every database must serve from exactly
// one compute, and each command must have taken effect once.
void RunRandomFleetFaults(uint64_t seed);

std::vector<Scenario> ListFleetScenarios();

}  // namespace tusker::simulation
