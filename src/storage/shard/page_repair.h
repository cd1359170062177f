// Fetches replacements for a shard's damaged pages. They stay in memory until its next checkpoint.
#pragma once

#include "storage/shard/page_shard.h"
#include "storage/shard/page_source.h"

namespace tusker::storage {

// One pass over the damage, in rounds. Log thread only.
class PageRepair {
 public:
  struct Round {
    size_t range_count = 0;         // Of consecutive damaged pages. Zero if no damage is left.
    page::PageId last_page_id = 0;  // The first of the last range.
    bool has_progressed = false;
  };

  explicit PageRepair(PageShard& shard) : shard_(shard), context_(shard.GetContext()) {}

  // Asks `source` once for each of the next ranges. Parks.
  Round RepairNextPages(PageSource& source);

 private:
  using Ranges = std::vector<DamagedPages::Range>;

  // These park.
  Ranges ChooseRanges();
  // Removes the ranges beyond the partition of the first one. Returns false if it has scrubbed that
  // partition, which outdates `ranges`.
  bool RestrictToPartition(Ranges& ranges);
  // Repairs the start of `range`, as much as one reply covers. Returns false if no peer has its first page.
  bool RepairRange(PageSource& source, const DamagedPages::Range& range);

  PageShard& shard_;
  NodeContext& context_;
  uint64_t next_lost_page_id_ = 0;
  // Wrapping around keeps one page that no peer has from blocking the others.
  uint64_t next_damaged_page_id_ = 0;
  absl::btree_set<uint32_t> scrubbed_partition_indexes_;
};

}  // namespace tusker::storage
