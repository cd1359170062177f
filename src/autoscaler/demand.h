// Converts measurements into demands in units.
#pragma once

#include <cstdint>

#include "buffer/miss_ratio_curve.h"
#include "common/units.h"

namespace tusker::autoscaler {

// The smallest pool size that is within 8% of the cheapest size, and within 0.3 point of its miss ratio. The
// cheapest size minimizes the misses plus a price for each unit of cache. A unit must save 0.1 point of miss
// ratio or 125 misses a second, and its pages must be reused every 200 s. `activity` (0 to 1) scales the
// curve's rates down when the load has fallen faster than the curve decays.
int64_t ChooseWorkingSetBytes(const buffer::MissRatioCurve& curve, const UnitScale& scale,
                              double activity = 1, double read_latency_ns = 0);

// The size for the core of a working set: the pool that would save all of its misses if every page were as
// hot as those that save the first half. With uniform accesses that is the whole set. A load that returns can
// do without the rest until that is reloaded.
int GetCoreUnits(const buffer::MissRatioCurve& curve, const UnitScale& scale, int64_t working_set_bytes);

// The smallest size whose pool holds the working set with a margin.
int GetCacheUnits(int64_t working_set_bytes, const UnitScale& scale);

// The size whose pool would be nearly full after another second of misses. A larger one saves no miss yet.
int GetFillableUnits(int64_t cached_bytes, double misses_per_second, const UnitScale& scale);

// The size to which a returning working set may grow at once, or zero. Under light traffic the estimate rests
// on a few samples, so the measured misses must confirm that its `uncached_bytes` are reused every 200 s.
int GetReturningUnits(int64_t known_bytes, int64_t uncached_bytes, double misses_per_second,
                      const UnitScale& scale);

// How long it takes to read one unit's pool from storage.
double GetRefillSecondsPerUnit(const UnitScale& scale);

// The smallest size whose memory cap is at least `bytes`.
int GetMemoryUnits(int64_t bytes, const UnitScale& scale);

}  // namespace tusker::autoscaler
