#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tusker::buffer {

// The misses that recent accesses would have had at each pool size. Scans are left out.
struct MissRatioCurve {
  // Sizes past the end of the curve have the misses of its last point.
  double GetMissesPerSecond(int64_t pool_bytes) const;
  double GetMissRatio(int64_t pool_bytes) const;

  int64_t step_bytes = 1;
  double accesses_per_second = 0;
  std::vector<double> misses_per_second;  // Element i is for a pool of i * step_bytes. Never rises.
};

}  // namespace tusker::buffer
