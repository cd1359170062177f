// What the unfinished page copies of a volume have published, so that the next one fetches only the rest.
#pragma once

#include <algorithm>
#include <vector>

#include "common/codec.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

struct PageCopyProgress {
  // The store has every page below `end_page_id` as of `lsn` or later.
  struct Range {
    uint64_t end_page_id = kPageIdLimit;
    Lsn lsn = 0;
    TUSKER_FIELDS(end_page_id, lsn)
  };

  void Record(uint64_t end_page_id, Lsn lsn) {
    std::erase_if(ranges, [&](const Range& range) { return range.end_page_id <= end_page_id; });
    ranges.insert(ranges.begin(), {end_page_id, lsn});
  }

  // Returns the range that has `page_id`. Its LSN is zero if it was not copied.
  Range Find(uint64_t page_id) const {
    const auto range = std::ranges::upper_bound(ranges, page_id, {}, &Range::end_page_id);
    return range != ranges.end() ? *range : Range();
  }

  Lsn GetMaxLsn() const { return ranges.empty() ? 0 : std::ranges::max(ranges, {}, &Range::lsn).lsn; }

  std::vector<Range> ranges;  // Ascending.
  TUSKER_FIELDS(ranges)
};

}  // namespace tusker::storage
