#pragma once

#include <cstdint>

namespace tusker::simulation {

// Draws options, a workload and faults from `seed`. After the last fault it requires progress, a verified
// opening and six equal copies. A RunBody.
void RunRandomFaults(uint64_t seed);
// The same, on disks that fail the reads of a damaged block.
void RunRandomFaultsWithReadErrors(uint64_t seed);
// Either of them, in storage format 3.
void RunRandomFaultsOnRunFiles(uint64_t seed);
// Each node changes from format 2 to format 3 at its first restart.
void RunRandomFaultsInUpgrade(uint64_t seed);

}  // namespace tusker::simulation
