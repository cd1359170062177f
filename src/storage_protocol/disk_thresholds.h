// Every threshold of a storage node's disk. The node applies them through its DiskBudget, and the controller
// to the space that the node reports.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/units.h"

namespace tusker::storage {

// A fraction of a small disk, and a fixed size of a large one.
struct DiskShare {
  uint64_t max_bytes = 0;
  uint64_t divisor = 1;

  constexpr uint64_t ComputeBytes(uint64_t total_bytes) const {
    return std::min(max_bytes, total_bytes / divisor);
  }
};

// A floor is the free space that one use of the disk leaves to the uses with lower floors. They descend.

// For unarchived log beyond the node's bound: twice what an archive on the same disk needs to resume.
inline constexpr DiskShare kHeldLogFloor{8 * kGiB, 5};
// For the rewriting of files that a branch shares, which frees none.
inline constexpr DiskShare kUnsharingFloor{4 * kGiB, 10};
// Below it the controller gives a node no further slices.
inline constexpr DiskShare kNewSliceFloor{4 * kGiB, 10};
inline constexpr DiskShare kSlicePagesFloor{3 * kGiB, 20};
// Below it removed files return their space at once.
inline constexpr DiskShare kPacedRemovalFloor{3 * kGiB, 20};
inline constexpr DiskShare kSeedingFloor{2 * kGiB, 20};
// Databases refuse to grow into it.
inline constexpr DiskShare kDatabaseGrowthFloor{2 * kGiB, 10};
// Commits need the checkpoints of whole volumes, and so does the freeing of pages.
inline constexpr DiskShare kWholePagesFloor{0};

// This much unarchived log stays even on a full disk. It fits below every floor but the last.
inline constexpr DiskShare kGuaranteedLogShare{512 * kMiB, 20};

}  // namespace tusker::storage
