// Converts measurements into demands in units.
#pragma once

#include <cstdint>

#include "buffer/miss_ratio_curve.h"
#include "common/units.h"

namespace tusker::autoscaler {

// The smallest pool size whose miss ratio is within 0.3 point of that at the cheapest size, which minimizes
// the misses plus a price for each unit of cache. A unit must save 0.1 point of
// miss ratio, and at least 20 misses a second. `activity` (0 to 1) scales the curve's rates down when the
// load has fallen faster than the curve decays.
int64_t ChooseWorkingSetBytes(const buffer::MissRatioCurve& curve, const UnitScale& scale,
                              double activity = 1, double read_latency_ns = 0);

// The smallest size whose pool holds the working set with a margin.
int GetCacheUnits(int64_t working_set_bytes, const UnitScale& scale);

// The size whose pool would be nearly full after another second of misses. A larger one saves no miss yet.
int GetFillableUnits(int64_t cached_bytes, double misses_per_second, const UnitScale& scale);

// The smallest size whose memory cap is at least `bytes`.
int GetMemoryUnits(int64_t bytes, const UnitScale& scale);

}  // namespace tusker::autoscaler
