// Answers the requests of peers that are catching up. Any copy may answer, even an empty one: it passes on
// only log that matches the requester's history, and page images that are committed.
#pragma once

#include "storage/copy/stored_volume.h"

namespace tusker::storage {

class VolumeCopy;

// Builds the next pages of the request's range. Call it on a background thread. Parks.
absl::StatusOr<FetchPagesReply> CollectPages(PageService& pages, const FetchPagesRequest& request,
                                             size_t max_page_count);

// These two are called on the log thread, and park. The first also requires intact map leaves.
absl::StatusOr<FetchPagesReply> CollectIntactPages(NodeContext& context, PageService& pages,
                                                   const FetchPagesRequest& request);
// From the copy's whole pages or else from the slices. It ignores the request's credentials.
absl::StatusOr<FetchPagesReply> CollectVolumePages(VolumeCopy& volume_copy, FetchPagesRequest request);

// Verifies the log in a reply to MakeReaderCredentials, and returns the part that has committed. Never parks.
absl::StatusOr<std::string> TakeCommittedLog(Lsn start_lsn, FetchLogReply& reply);

// Both are called on the log thread, and park while a background thread does their work.
absl::StatusOr<FetchLogReply> ServeFetchLog(NodeContext& context, StoredVolume& stored,
                                            const FetchLogRequest& request);
absl::StatusOr<FetchPagesReply> ServeFetchPages(VolumeCopy& volume_copy, const FetchPagesRequest& request);

}  // namespace tusker::storage
