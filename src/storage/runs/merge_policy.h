// Chooses the next merge of a volume. See journal/storage-run-files.md.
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
};

// Parks to read the directories of the runs.
std::optional<MergePlan> PlanMerge(const RunVolume& volume, const RunLayout& layout,
                                   const MergeConstraints& constraints);

}  // namespace tusker::storage
