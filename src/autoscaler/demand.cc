#include "autoscaler/demand.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "page/page.h"

namespace tusker::autoscaler {
namespace {

// The price of a unit is the waiting time that it must save, expressed in misses of this latency. A faster
// miss counts the same, because it still costs CPU time here and in storage.
constexpr double kReferenceReadLatencyNs = 1.0 * kMillisecond;
constexpr double kMissRatioPerUnit = 0.001;
// Most accesses of a transaction are to inner nodes and other very hot pages, so the ratio alone would leave
// out pages that a tenth of the transactions wait for. These misses wait for half of the CPU time of a unit.
constexpr double kMaxMissesPerSecondPerUnit = 125;
// A page that is reused less often is not worth its frame, however few the other accesses are.
constexpr double kMaxReuseSeconds = 200;
// The curve is nearly flat around the cheapest size, so that size is noisy and its last units gain little.
constexpr double kMissRatioTolerance = 0.003;
// On a long, flat curve, the tolerance would otherwise leave out a large part of the hot set.
constexpr double kMinFractionOfCheapestSize = 0.92;
// The rate at which storage is expected to refill a pool.
constexpr double kRefillBytesPerSecond = 400.0 * kMiB;
constexpr double kWorkingSetMargin = 1.1;
constexpr double kFullPoolFraction = 0.9;

int GetPoolUnits(double pool_bytes, const UnitScale& scale) {
  if (pool_bytes <= static_cast<double>(scale.GetPoolLimitBytes(1))) return 1;
  return static_cast<int>(std::ceil(pool_bytes / static_cast<double>(scale.pool_bytes_per_unit)));
}

}  // namespace

int64_t ChooseWorkingSetBytes(const buffer::MissRatioCurve& curve, const UnitScale& scale, double activity,
                              double read_latency_ns) {
  const double miss_weight = std::max(read_latency_ns / kReferenceReadLatencyNs, 1.0);
  const double min_unit_price =
      static_cast<double>(scale.pool_bytes_per_unit) / page::kPageBytes / kMaxReuseSeconds;
  const double unit_price =
      std::max(std::min(kMissRatioPerUnit * curve.accesses_per_second * activity, kMaxMissesPerSecondPerUnit),
               min_unit_price) /
      miss_weight;
  const double step_price =
      unit_price * static_cast<double>(curve.step_bytes) / static_cast<double>(scale.pool_bytes_per_unit);
  const auto get_cost = [&](size_t index) {
    return curve.misses_per_second[index] * activity + step_price * static_cast<double>(index);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < curve.misses_per_second.size(); ++index) {
    if (get_cost(index) < get_cost(best_index)) best_index = index;
  }
  const double max_misses_per_second =
      curve.misses_per_second[best_index] + kMissRatioTolerance * curve.accesses_per_second / miss_weight;
  const auto min_index = static_cast<size_t>(kMinFractionOfCheapestSize * static_cast<double>(best_index));
  while (best_index > min_index && curve.misses_per_second[best_index - 1] <= max_misses_per_second)
    --best_index;
  return static_cast<int64_t>(best_index) * curve.step_bytes;
}

int GetCoreUnits(const buffer::MissRatioCurve& curve, const UnitScale& scale, int64_t working_set_bytes) {
  const int64_t min_bytes = scale.GetPoolLimitBytes(1);
  const double half_misses_per_second =
      std::midpoint(curve.GetMissesPerSecond(min_bytes), curve.GetMissesPerSecond(working_set_bytes));
  int64_t half_bytes = min_bytes;
  while (half_bytes < working_set_bytes && curve.GetMissesPerSecond(half_bytes) > half_misses_per_second)
    half_bytes += curve.step_bytes;
  return std::min(GetPoolUnits(static_cast<double>(2 * half_bytes - min_bytes), scale),
                  GetCacheUnits(working_set_bytes, scale));
}

int GetCacheUnits(int64_t working_set_bytes, const UnitScale& scale) {
  return GetPoolUnits(static_cast<double>(working_set_bytes) * kWorkingSetMargin, scale);
}

int GetFillableUnits(int64_t cached_bytes, double misses_per_second, const UnitScale& scale) {
  return GetPoolUnits(
      static_cast<double>(cached_bytes) / kFullPoolFraction + misses_per_second * page::kPageBytes, scale);
}

int GetReturningUnits(int64_t known_bytes, int64_t uncached_bytes, double misses_per_second,
                      const UnitScale& scale) {
  const double missed_bytes = misses_per_second * kMaxReuseSeconds * page::kPageBytes;
  return missed_bytes >= static_cast<double>(uncached_bytes) ? GetCacheUnits(known_bytes, scale) : 0;
}

double GetRefillSecondsPerUnit(const UnitScale& scale) {
  return static_cast<double>(scale.pool_bytes_per_unit) / kRefillBytesPerSecond;
}

int GetMemoryUnits(int64_t bytes, const UnitScale& scale) {
  if (bytes <= scale.GetMemoryCapBytes(1)) return 1;
  // The cap is linear from 2 units on.
  const int64_t unit_bytes = scale.GetMemoryCapBytes(3) - scale.GetMemoryCapBytes(2);
  const int64_t excess_bytes = std::max<int64_t>(bytes - scale.GetMemoryCapBytes(2), 0);
  return static_cast<int>(std::min<int64_t>(2 + (excess_bytes + unit_bytes - 1) / unit_bytes, INT32_MAX));
}

}  // namespace tusker::autoscaler
