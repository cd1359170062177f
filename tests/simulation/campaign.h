#pragma once

#include "tests/simulation/scenarios.h"

namespace tusker::simulation {

// The main function of a simulator: runs seeds, and prints the failures and the counters. See
// docs/testing.md.
int RunCampaignFromFlags(int argument_count, char** arguments, const RunBody& random_body,
                         const std::vector<Scenario>& scenarios);

}  // namespace tusker::simulation
