// Finds the damaged pages of a volume. Each function parks, and belongs on a background thread.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

// Reads every stored page, and reports the damaged ones. The caller has verified the map.
absl::Status ScrubPages(NodeContext& context, PageService& pages);

absl::StatusOr<PageHashes> HashPages(NodeContext& context, PageService& pages, page::PageId first_page_id);

// Reports the next pages whose locations were in a damaged map block. Returns the id to continue from, or
// kPageIdLimit.
uint64_t ReportLostPages(PageService& pages, uint64_t first_page_id);

}  // namespace tusker::storage
