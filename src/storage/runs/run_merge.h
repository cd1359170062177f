// Merges run files into one. There are two kinds of merge:
//
// - Adjacent runs become one run. A page's pieces are concatenated, unless its deltas have become long.
// - A fold turns a partition's base files and its entries in all runs into a new base file.
#pragma once

#include "storage/runs/run_writer.h"

namespace tusker::storage {

struct MergePlan {
  bool is_fold = false;
  std::vector<RunFilePointer> inputs;            // Newest first.
  std::vector<uint32_t> partition_indexes;       // Ascending. A fold has one.
  uint64_t sequence = 0;                         // The output includes the runs through this one.
  Compression compression = Compression::kFast;  // A fold with kDense rewrites every other image.
  double urgency = 1;       // Of a fold: how many times its threshold the partition has reached.
  bool runs_alone = false;  // See MergeConstraints::is_space_low.

  // Such a fold does not yield to misses, whose cost would otherwise rise without a bound in overload.
  bool IsOverdue() const { return urgency >= 2; }
};

struct MergeEnvironment {
  const RunVolume& volume;
  const PageCache& cache;
  // The current files of a partition, newest first.
  absl::FunctionRef<std::vector<RunFilePointer>(uint32_t partition_index)> list_files;
  absl::FunctionRef<bool()> is_cancelled;
  absl::FunctionRef<void(page::PageId)> report_damage;
};

// Adds the merged entries to `writer`. A read error may pass, so it never drops what it cannot read: it fails
// with kDataLoss until a newer run has an image of the page. Parks.
absl::Status MergeRuns(const MergeEnvironment& environment, const MergePlan& plan, RunWriter& writer);

}  // namespace tusker::storage
