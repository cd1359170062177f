// What the unfinished page copies of a volume have published, so that the next one fetches only the rest.
#pragma once

#include <map>

#include "storage_protocol/types.h"

namespace tusker::storage {

class PageCopyProgress {
 public:
  // The store has every page below `end_page_id` as of `lsn` or later.
  void Record(uint64_t end_page_id, Lsn lsn) {
    lsns_by_end_.erase(lsns_by_end_.begin(), lsns_by_end_.upper_bound(end_page_id));
    lsns_by_end_[end_page_id] = lsn;
  }

  // Returns the end of a range of pages from `page_id` on, and their LSN, which is zero if they were not
  // copied.
  std::pair<uint64_t, Lsn> Find(uint64_t page_id) const {
    const auto position = lsns_by_end_.upper_bound(page_id);
    if (position == lsns_by_end_.end()) return {kPageIdLimit, 0};
    return *position;
  }

 private:
  std::map<uint64_t, Lsn> lsns_by_end_;
};

}  // namespace tusker::storage
