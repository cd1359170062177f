// Reads of several run files together. Each `files` lists those of one partition, newest first. All park.
#pragma once

#include "storage/runs/run_file.h"

namespace tusker::storage {

// See PageStore::Read. It reads the page's entries concurrently, from its newest image on, and
// sets `delta_read_count`, unless that is null, to the number of reads that a fold would have saved.
absl::StatusOr<BlockPointer> ReadPageFromRuns(std::span<const RunFilePointer> files, const RunVolume& volume,
                                              page::PageId page_id, const BlockPointer& cached_image,
                                              size_t* delta_read_count = nullptr);

// Gets the cursors that are at the entries of one page, newest first. Only the last is not of kind kDeltas,
// if any. Returns false to end the scan.
using PageVisitor = absl::FunctionRef<bool(std::span<RunCursor* const> cursors)>;

// Visits the pages from `first_page_id` to before `end_page_id` that have entries, ascending. `cursors` are
// newest first.
absl::Status ScanPages(std::span<RunCursor* const> cursors, uint64_t first_page_id, uint64_t end_page_id,
                       PageVisitor visit);

struct ScanRange {
  uint64_t first_page_id = 0;
  uint64_t end_page_id = kPageIdLimit;
  CachePolicy policy = CachePolicy::kNoFill;
  Lsn min_lsn = 0;  // See RunCursor.
};
absl::Status ScanPages(std::span<const RunFilePointer> files, const ScanRange& range, PageVisitor visit);

}  // namespace tusker::storage
