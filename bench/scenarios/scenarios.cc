#include "bench/scenarios/scenarios.h"

namespace tusker::bench {

std::vector<Scenario> ListScenarios() {
  return {
      {"compare",
       "Tusker beside PostgreSQL with four of six copies",
       RunCompare,
       {"all", "write", "read", "hot-row", "bulk", "sysbench", "onsale"}},
      {"onsale",
       "A ticket on-sale: idle, ramp, peak, decay, idle",
       RunOnSale,
       {"plain", "peak-only", "kill-zone", "kill-compute"}},
  };
}

}  // namespace tusker::bench
