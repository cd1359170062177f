// Makes room on a nearly full disk for pages from peers, which replace stored ones. Log thread only.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

// The free space below which a store of `stored_bytes` has room for the folds of only a few partitions.
uint64_t ComputeLowSpaceBytes(const RunOptions& options, uint64_t stored_bytes);

// Merges while the disk has less than `low_space_bytes` free and that frees more, and calls `publish` for
// each result. Returns false if no such merge is left. Needs the store's writer role. Parks.
absl::StatusOr<bool> ReclaimStoreSpace(NodeContext& context, PageService& pages, uint64_t low_space_bytes,
                                       absl::FunctionRef<absl::Status()> publish);

}  // namespace tusker::storage
