#pragma once

#include "rpc/server.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

struct SliceSurvey {
  Member member;  // The one to which a ChangeSliceMapRequest should go.
  SliceStatus status;
};

// Asks the log members, and returns the best informed answer, or nothing if none has the volume. Parks.
std::optional<SliceSurvey> SurveySlices(rpc::ChannelPool& channels, const std::vector<Member>& members,
                                        VolumeId volume_id, int64_t timeout_ns);

}  // namespace tusker::storage
