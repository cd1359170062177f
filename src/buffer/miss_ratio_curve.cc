#include "buffer/miss_ratio_curve.h"

namespace tusker::buffer {

double MissRatioCurve::GetMissesPerSecond(int64_t pool_bytes) const {
  if (misses_per_second.empty()) return 0;
  const auto index = static_cast<size_t>(pool_bytes / step_bytes);
  if (index + 1 >= misses_per_second.size()) return misses_per_second.back();
  const double fraction = static_cast<double>(pool_bytes % step_bytes) / static_cast<double>(step_bytes);
  return misses_per_second[index] * (1 - fraction) + misses_per_second[index + 1] * fraction;
}

double MissRatioCurve::GetMissRatio(int64_t pool_bytes) const {
  return accesses_per_second > 0 ? GetMissesPerSecond(pool_bytes) / accesses_per_second : 0;
}

}  // namespace tusker::buffer
