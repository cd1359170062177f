// Chooses the next merge of a volume. See journal/storage-run-files.md and
// journal/storage-read-driven-compaction.md.
#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "storage/runs/run_set.h"

namespace tusker::storage {

struct MergeConstraints {
  std::list<MergePlan> running_plans;
  // Of merges that have failed. They are left out, so that the others go on.
  absl::btree_set<uint64_t> failed_file_numbers;
  absl::btree_set<uint32_t> failed_partition_indexes;
  // Set during a dense pass, which folds the partitions from this one on with Compression::kDense, one at a
  // time, and then drops the garbage from the runs.
  std::optional<uint64_t> dense_partition_index;
  // Merges then run one at a time, and as soon as they free a little space.
  bool is_space_low = false;
};

// The factor, from 1 on, by which a volume's merges may exceed RunOptions::merge_bytes_per_second.
double ComputeMergeSpeedup(const RunOptions& options, const MergePlan& plan, size_t run_count);

// False if a dense pass would gain too little to read the directories for. Never parks.
bool IsWorthDensePass(const RunOptions& options, const RunLayout& layout);

// What merges would free while space is low, apart from replaced versions of live pages. Parks like
// PlanMerge.
uint64_t EstimateGarbageBytes(const RunVolume& volume, const RunLayout& layout);

// Parks to read the directories of the runs.
std::optional<MergePlan> PlanMerge(const RunVolume& volume, const RunLayout& layout,
                                   const MergeConstraints& constraints);

}  // namespace tusker::storage
