// What the variants of the on-sale do to the system during the peak.
#pragma once

#include <atomic>
#include <string>

#include "bench/report.h"
#include "bench/target.h"

namespace tusker::bench {

// Starts the disturbance, keeps it up until `is_stopping`, undoes it, and adds its figures to `report`.
// Blocks.
using Disturbance = void (*)(const Target& target, const std::atomic<bool>& is_stopping, Report& report);

// Scans all seats and orders, and returns whether their revenues agree. Call it within one snapshot.
bool RunRevenueReport(Connection& connection);

// Throws if the variant cannot run on the target's cluster.
void RequireDisturbanceSupport(const Target& target, const std::string& variant);
// Null if the variant has none.
Disturbance FindDisturbance(const std::string& variant);

}  // namespace tusker::bench
