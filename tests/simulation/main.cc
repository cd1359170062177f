#include "tests/simulation/campaign.h"
#include "tests/simulation/random_run.h"

int main(int argument_count, char** arguments) {
  using namespace tusker::simulation;
  std::vector<Scenario> scenarios = ListScenarios();
  scenarios.push_back({"random_with_read_errors", "", RunRandomFaultsWithReadErrors});
  scenarios.push_back({"random_on_slices", "", RunRandomFaultsOnSlices});
  scenarios.push_back({"random_with_key_rotation", "", RunRandomFaultsWithKeyRotation});
  scenarios.push_back({"random_in_upgrade", "", RunRandomFaultsInUpgrade});
  scenarios.push_back({"random_branches", "", RunRandomBranch});
  return RunCampaignFromFlags(argument_count, arguments, RunRandomFaults, scenarios);
}
