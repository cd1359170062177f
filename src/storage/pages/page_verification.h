// Finds the damaged pages of a volume. Each function parks, and belongs on a background thread.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

// Reads every stored page in the range, and reports the damaged ones. It does not verify the map.
absl::Status ScrubPages(NodeContext& context, PageService& pages, uint64_t first_page_id = 0,
                        uint64_t end_page_id = kPageIdLimit);

absl::StatusOr<PageHashes> HashPages(NodeContext& context, PageService& pages, page::PageId first_page_id);

// Reports the next pages whose locations were in a damaged map block. Returns the id to continue from, or
// kPageIdLimit.
uint64_t ReportLostPages(PageService& pages, uint64_t first_page_id);

}  // namespace tusker::storage
