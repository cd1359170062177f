#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

// The other copies from which a shard takes pages. Log thread only.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // Sets the credentials of `request`, and returns the verified images of one reply, which covers the pages
  // below `next_page_id`. Returns nothing if no copy supplies the first page. Calls may overlap. Parks.
  virtual std::optional<std::vector<PageImage>> FetchPages(FetchPagesRequest request,
                                                           uint64_t& next_page_id) = 0;
};

}  // namespace tusker::storage
