// Directed schedules, for interleavings that random faults reach too rarely. The seed varies only the timing.
#pragma once

#include <string>
#include <vector>

#include "tests/simulation/runner.h"

namespace tusker::simulation {

// Passes on the product, and reports a violation when `mutation` (if not empty) is enabled.
struct Scenario {
  std::string name;
  std::string mutation;
  RunBody body;
};

std::vector<Scenario> ListQuorumScenarios();
std::vector<Scenario> ListEngineScenarios();
std::vector<Scenario> ListMemoryScenarios();
std::vector<Scenario> ListSwapScenarios();
std::vector<Scenario> ListExhaustionScenarios();
std::vector<Scenario> ListConnectionScenarios();
std::vector<Scenario> ListSliceScenarios();
std::vector<Scenario> ListBulkReadScenarios();
std::vector<Scenario> ListBranchScenarios();

// Cuts the power of one node after `step_count` disk steps of a branch's seeding.
void LosePowerDuringBranch(uint64_t seed, bool is_sliced, int64_t step_count, bool expects_completion);
void RunRandomBranch(uint64_t seed);

inline std::vector<Scenario> ListScenarios() {
  std::vector<Scenario> scenarios = ListQuorumScenarios();
  for (Scenario& scenario : ListEngineScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListMemoryScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListSwapScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListExhaustionScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListConnectionScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListSliceScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListBulkReadScenarios()) scenarios.push_back(std::move(scenario));
  for (Scenario& scenario : ListBranchScenarios()) scenarios.push_back(std::move(scenario));
  return scenarios;
}

}  // namespace tusker::simulation
