#include "tests/simulation/campaign.h"
#include "tests/simulation/random_run.h"

int main(int argument_count, char** arguments) {
  using namespace tusker::simulation;
  return RunCampaignFromFlags(argument_count, arguments, RunRandomFaults, ListScenarios());
}
