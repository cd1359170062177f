// Answers the requests of peers that are catching up. Any copy may answer, even an empty one: it passes on
// only log that matches the requester's history, and page images that are committed.
#pragma once

#include "storage/replica/stored_volume.h"

namespace tusker::storage {

absl::StatusOr<FetchLogReply> ServeFetchLog(StoredVolume& stored, const FetchLogRequest& request);

// Parks.
absl::StatusOr<FetchPagesReply> ServeFetchPages(StoredVolume& stored, const FetchPagesRequest& request,
                                                size_t max_page_count);

}  // namespace tusker::storage
