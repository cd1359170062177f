#include "tests/fleet_simulation/fleet_scenarios.h"
#include "tests/simulation/campaign.h"

int main(int argument_count, char** arguments) {
  using namespace tusker::simulation;
  return RunCampaignFromFlags(argument_count, arguments, RunRandomFleetFaults, ListFleetScenarios());
}
