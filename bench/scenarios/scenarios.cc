#include "bench/scenarios/scenarios.h"

#include "bench/onsale/distributed_run.h"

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
       {"plain", "peak-only", "step", "login-storm", "kill-zone", "kill-compute", "lose-host", "move",
        "slow-node", "long-report", "bulk", "rates", "overload", "sizes", "load", "waves"}},
      {"join", "A share of the on-sale that another machine runs with --machines", JoinOnSale, {}},
      {"write-scaling", "Updates of independent rows at three sizes, each saturated", RunWriteScaling, {}},
      {"read-scaling", "96% searches at a fixed size, saturated, with 0 and 3 replicas", RunReadScaling, {}},
      {"fleet",
       "Many idle databases beside an on-sale",
       RunFleet,
       {"plain", "idle", "cold-start", "migration", "contention"}},
      {"shrink",
       "From 64 to 8 units under writes, with a hot set that fits in 8 units or exceeds them",
       RunShrink,
       {"fits", "exceeds", "stalled"}},
      {"growth",
       "A step from an idle, cold database to the peak",
       RunGrowth,
       {"step", "return", "scheduled", "cpu", "misses", "warming"}},
      {"oscillation", "Noise, bursts, a moving hot set and a full scan", RunOscillation, {"plain", "job"}},
      {"pressure",
       "Large and short statements, under a random maximum every second and on a short host",
       RunPressure,
       {}},
      {"sizes",
       "The peak of onsale, or the base or burst load of oscillation, at descending fixed sizes",
       RunSizes,
       {"onsale", "base", "bursts"}},
  };
}

}  // namespace tusker::bench
