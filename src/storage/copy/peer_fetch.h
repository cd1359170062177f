// Finds the peers of a copy that can supply log or pages, and verifies their replies.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

class VolumeCopy;

// After this many failures in a row, a copy gives up until its writer or a reader prompts it again.
inline constexpr int kMaxFailureCount = 8;

struct Source {
  Member peer;
  FetchLogReply range;

  bool HasLogAt(Lsn lsn) const { return range.first_lsn <= lsn && lsn < range.end_lsn; }
};

// Returns false if the node is stopping. Parks.
bool SleepAfterFailure(NodeContext& context, int failure_count);

// Asks all peers what they have, and returns those that can supply something after `lsn`. It does not wait
// long for a peer that is paused or cut off. With `includes_higher_epochs`, also those that would refuse this
// copy's fetches until it has made their promise. Parks.
std::vector<Source> FindSources(VolumeCopy& volume_copy, Lsn lsn, bool includes_higher_epochs = false);

// True if `matches` accepts at least `min_count` of the peers that can supply something after `lsn`. Parks.
bool HasMatchingSources(VolumeCopy& volume_copy, Lsn lsn, int min_count,
                        absl::FunctionRef<bool(const Source&)> matches);

// Returns verified entries of the current writer's log, or an empty string. Parks.
std::string FetchLog(VolumeCopy& volume_copy, const Member& peer, Lsn start_lsn, int64_t max_bytes);

// Returns nothing if the peer fails, or its reply does not verify. Parks.
std::optional<std::vector<PageImage>> FetchPages(VolumeCopy& volume_copy, const Member& peer,
                                                 const FetchPagesRequest& request, uint64_t& next_page_id);

// Returns nothing if the reply is malformed, or a page fails its checksum. Never parks.
std::optional<std::vector<PageImage>> VerifyImages(const FetchPagesRequest& request,
                                                   const FetchPagesReply& reply, uint64_t lineage_id);

}  // namespace tusker::storage
