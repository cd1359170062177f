// A log member without whole pages answers for them by asking the slices, so its clients need no slice map.
#pragma once

#include "storage/slices/slice_monitor.h"

namespace tusker::storage {

class VolumeCopy;
class VolumeTable;

// Returns well within the writer's timeout, at which it would close its commit connection. Thread-safe.
// Parks.
absl::StatusOr<BlockPointer> ForwardPageRead(NodeContext& context, const VolumeTable& volumes,
                                             const GetPageRequest& request);

// The reply has pages of one stripe at most. See FetchSlicePagesRequest for `reads_snapshot`. Log thread
// only. Parks.
absl::StatusOr<FetchPagesReply> ForwardFetchPages(VolumeCopy& volume_copy, const FetchPagesRequest& request,
                                                  bool reads_snapshot = false);

}  // namespace tusker::storage
