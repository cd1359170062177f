// A slice frame covers a range of the log, and has only the redo records of one slice. A kSkip entry stands
// for the omitted bytes, so that FrameReader yields each record with the end LSN of its original entry.
#pragma once

#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

// Requires a slice count within the limit, and positions of distinct slices.
bool IsValidSliceLogRequest(const FetchSliceLogRequest& request);

// The lowest of the request's positions, or without any, the end of the log that it knows.
Lsn GetStartLsn(const FetchSliceLogRequest& request);

// Sets `end_lsn`, `frames`, `markers` and `checksum`. `log` is well formed, and starts at GetStartLsn.
void BuildSliceFrames(const FetchSliceLogRequest& request, const std::vector<std::string_view>& log,
                      FetchSliceLogReply& reply);

// True if each frame is intact, spans the log from its position to `end_lsn`, and has only its slice's pages.
bool VerifySliceFrames(const FetchSliceLogRequest& request, const FetchSliceLogReply& reply);

}  // namespace tusker::storage
