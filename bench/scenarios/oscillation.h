// The load of `tusker bench oscillation`, which `tusker bench sizes` also runs at fixed sizes.
#pragma once

#include <cstdint>

#include "bench/accounts/account_workload.h"
#include "bench/target.h"

namespace tusker::bench {

struct OscillationLoad {
  static OscillationLoad ForOptions(const BenchOptions& options);
  double GetBurstRate() const { return 4 * base_rate; }

  double base_rate = 0;
  int session_count = 0;
  int64_t table_bytes = 0;
  AccessPattern pattern;  // Before the hot set moves.
};

}  // namespace tusker::bench
