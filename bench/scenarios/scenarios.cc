#include "bench/scenarios/scenarios.h"

namespace tusker::bench {

std::vector<Scenario> ListScenarios() {
  return {
      {"onsale",
       "A ticket on-sale: idle, ramp, peak, decay, idle",
       RunOnSale,
       {"plain", "peak-only", "kill-zone", "kill-compute"}},
  };
}

}  // namespace tusker::bench
