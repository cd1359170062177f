#pragma once

#include <cstddef>
#include <cstdint>

#include "common/units.h"
#include "storage_protocol/partitioning.h"

namespace tusker::storage {

// journal/storage-run-files.md and journal/storage-read-driven-compaction.md have the measurements behind
// these values.
struct RunOptions {
  // Of a new volume. See Partitioning.
  uint32_t pages_per_partition = kDefaultPagesPerPartition;
  uint32_t partitions_per_doubling = kDefaultPartitionsPerDoubling;
  // This many runs of similar size are merged. At least 2. More save writes, and cost reads for each miss.
  size_t runs_per_tier = 4;
  // The first tier is this wide instead, unless its runs are tiny.
  size_t runs_in_first_tier = 12;
  // With fewer runs, a tier is merged only if its runs are tiny, or in order to keep max_entries_per_page.
  size_t min_run_count_for_tiers = 112;
  // A volume's log is slowed from half of this on, and its checkpoints wait at this.
  size_t max_run_count = 512;
  // A partition is folded once the deltas that its misses have read cost as much as the fold, at this price
  // for each read.
  uint64_t folded_bytes_per_delta_read = 12 * kKiB;
  // Bounds the mean number of disk reads for a page of a partition that has had no misses on this node.
  size_t max_entries_per_page = 16;
  // With fewer runs, a volume builds no PageFilter.
  size_t min_run_count_for_filters = 8;
  // Up to this much redo is copied behind its page's image in a merge, which saves compressing that again.
  int64_t max_inline_delta_bytes = kKiB;
  int64_t write_bytes = 512 * kKiB;
  // The merges of a node write at this rate, and faster as a backlog grows. All copies of a volume merge at
  // the same time, so a burst would delay a whole quorum.
  int64_t merge_bytes_per_second = 48 * kMiB;
  // Replaced files are freed at this rate. See SpaceReclaimer.
  int64_t reclaim_bytes_per_second = 256 * kMiB;
  int64_t reclaim_step_bytes = 2 * kMiB;
  // Partitions with several base files are folded while a volume has more than this many beyond one for each.
  size_t max_extra_base_count = 512;
  int64_t image_buffer_bytes = 4 * kMiB;  // Sorts the pages that come from peers, for all volumes together.
  int max_concurrent_merges = 4;
  size_t max_open_file_count = 4096;
};

}  // namespace tusker::storage
