// A log member's side of the slices' subscriptions.
#pragma once

#include "storage/copy/stored_volume.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

// About how much of the volume's log one reply covers.
inline int64_t GetSliceLogReplyBytes(const StorageNodeOptions& options) {
  return 8 * options.fetch_log_bytes;
}

// Call it on the log thread. Parks until more log has committed, or for half of the peer timeout.
absl::StatusOr<FetchSliceLogReply> ServeSliceLog(NodeContext& context, StoredVolume& stored,
                                                 const FetchSliceLogRequest& request);

}  // namespace tusker::storage
