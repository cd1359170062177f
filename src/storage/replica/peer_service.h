// Answers the requests of peers that are catching up. Any copy may answer, even an empty one: it passes on
// only log that matches the requester's history, and page images that are committed.
#pragma once

#include "storage/replica/stored_volume.h"

namespace tusker::storage {

// Both are called on the log thread, and park while a background thread does their work.
absl::StatusOr<FetchLogReply> ServeFetchLog(NodeContext& context, StoredVolume& stored,
                                            const FetchLogRequest& request);
absl::StatusOr<FetchPagesReply> ServeFetchPages(NodeContext& context, StoredVolume& stored,
                                                const FetchPagesRequest& request);

}  // namespace tusker::storage
