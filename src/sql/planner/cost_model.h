// Costs, in nanoseconds on cached data. Only their ratios matter.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "sql/planner/plan_node.h"

namespace tusker::sql::cost {

inline constexpr double kRow = 10;          // Passing one row through a simple node.
inline constexpr double kCondition = 10;    // Evaluating one operator or function.
inline constexpr double kSubquery = 1000;   // Evaluating one correlated subquery.
inline constexpr double kScanRow = 50;      // One step of a cursor.
inline constexpr double kSeek = 700;        // Opening a cursor.
inline constexpr double kLookup = 600;      // Reading one row by its key.
inline constexpr double kHashSetup = 500;   // Allocating a hash table or a sorter.
inline constexpr double kHashInsert = 100;  // Copying one row into a hash table.
inline constexpr double kHashProbe = 40;
inline constexpr double kNearbySeek = 150;  // A seek or a lookup in the same leaf as the previous one.
inline constexpr double kRowsPerLeaf = 60;

// A smaller table is planned as if it had this many rows. It may be about to grow, and reading it through an
// index keeps a transaction's read set narrow.
inline constexpr double kMinTableRowCount = 100;
// A smaller table has too few pages for a descent to say much.
inline constexpr double kMinMeasuredRowCount = 1000;
// Assumed for a LIMIT whose value is unknown.
inline constexpr double kDefaultLimit = 10;
// Assumed for an array whose value is unknown.
inline constexpr double kDefaultArrayLength = 10;
inline constexpr double kNoRowLimit = std::numeric_limits<double>::infinity();

inline double GetSortCost(double row_count, double row_limit = kNoRowLimit) {
  return kHashSetup + row_count * (40 + 10 * std::log2(1 + std::min(row_count, row_limit)));
}

// The extra cost of each insert and probe of a hash table that is larger than the processor's cache.
inline double GetHashMissCost(double row_count) {
  constexpr double kCachedRowCount = 100'000;
  return 200 * std::max(0.0, 1 - kCachedRowCount / std::max(row_count, 1.0));
}

// The cost of reading `fraction` of the rows.
inline double GetPartialCost(const Estimate& estimate, double fraction) {
  return estimate.startup_cost + std::min(fraction, 1.0) * (estimate.total_cost - estimate.startup_cost);
}

// The rows that a filter rejects are rarely spread evenly: the seats of other events, or those that are sold,
// all come first. So a plan that stops early is charged a share of them, and as many as an execution has
// shown.
inline void AddRejectionRisk(Estimate& estimate, double rejected_fraction, double observed_cost) {
  constexpr double kLeadingFraction = 0.005;
  if (rejected_fraction <= 0) return;
  const double run_cost = estimate.total_cost - estimate.startup_cost;
  estimate.startup_cost +=
      std::min(run_cost, std::max(run_cost * rejected_fraction * kLeadingFraction, observed_cost));
}

// Keeps products of estimates finite.
inline double ClampRowCount(double row_count) { return std::clamp(row_count, 1.0, 1e30); }

}  // namespace tusker::sql::cost
