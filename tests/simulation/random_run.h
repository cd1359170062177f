#pragma once

#include <cstdint>

namespace tusker::simulation {

// Draws options, a workload and faults from `seed`. After the last fault it requires progress, a verified
// opening and six equal copies. A RunBody.
void RunRandomFaults(uint64_t seed);
// The same, on disks that fail the reads of a damaged block.
void RunRandomFaultsWithReadErrors(uint64_t seed);
// Either of them, on 9 to 12 nodes, with a volume that is sliced before or during the faults.
void RunRandomFaultsOnSlices(uint64_t seed);
// Any of them, with nodes that enable encryption or replace its key at each restart.
void RunRandomFaultsWithKeyRotation(uint64_t seed);
// Either of the first two, on nodes that start with page files of storage format 2.
void RunRandomFaultsInUpgrade(uint64_t seed);

}  // namespace tusker::simulation
