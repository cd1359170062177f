// Divides the page ids of a volume, or of one slice of it, into partitions. Each has its own base files.
//
// Partitions double in size as page ids rise. So a small volume folds in small steps, and a large one keeps a
// small root and few open files: with the defaults, 400 GB are 1,763 partitions.
#pragma once

#include "common/codec.h"

namespace tusker::storage {

// Of every copy outside tests.
inline constexpr uint32_t kDefaultPagesPerPartition = 4096;
inline constexpr uint32_t kDefaultPartitionsPerDoubling = 128;

// Part of the root, and constant for the life of a copy.
struct Partitioning {
  uint32_t pages_per_partition = 0;  // Of the first partitions, without the pages of other slices.
  uint32_t partitions_per_doubling = 0;
  uint32_t max_doubling_count = 3;
  // The copy holds the pages with `page_id / pages_per_stripe % slice_count == slice_index`.
  uint32_t pages_per_stripe = 512;
  uint32_t slice_count = 1;
  uint32_t slice_index = 0;
  TUSKER_FIELDS(pages_per_partition, partitions_per_doubling, max_doubling_count, pages_per_stripe,
                slice_count, slice_index)

  // The other methods require it.
  bool IsValid() const;

  uint32_t GetPartitionIndex(uint64_t page_id) const;
  uint64_t GetFirstPageId(uint64_t partition_index) const;
  uint64_t GetEndPageId(uint64_t partition_index) const { return GetFirstPageId(partition_index + 1); }
  // The number of pages that the copy can hold in the partition.
  uint64_t GetPageCapacity(uint64_t partition_index) const {
    return (GetEndPageId(partition_index) - GetFirstPageId(partition_index)) / slice_count;
  }
  // The first page id from `page_id` on that belongs to the slice.
  uint64_t FindPageInSlice(uint64_t page_id) const;
};

}  // namespace tusker::storage
