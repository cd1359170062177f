#pragma once

#include <cstdint>

namespace tusker::simulation {

// Draws options, a workload and faults from `seed`. After the last fault it requires progress, a verified
// opening and six equal copies. A RunBody.
void RunRandomFaults(uint64_t seed);
// The same, on disks that fail the reads of a damaged block.
void RunRandomFaultsWithReadErrors(uint64_t seed);

}  // namespace tusker::simulation
