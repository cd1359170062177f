// Ascending lists of page ids.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <vector>

#include "page/page.h"

namespace tusker::storage {

// The first `max_count` ids of the union.
inline std::vector<page::PageId> MergePageIds(const std::vector<page::PageId>& left,
                                              const std::vector<page::PageId>& right,
                                              size_t max_count = SIZE_MAX) {
  std::vector<page::PageId> page_ids;
  std::ranges::set_union(left, right, std::back_inserter(page_ids));
  page_ids.resize(std::min(page_ids.size(), max_count));
  return page_ids;
}

}  // namespace tusker::storage
