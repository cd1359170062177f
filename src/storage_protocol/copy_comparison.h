// Compares the pages of a volume's copies, also while it takes writes.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "rpc/server.h"
#include "storage_protocol/admin.h"

namespace tusker::storage {

struct CopyComparison {
  uint64_t page_count = 0;
  uint64_t differing_page_count = 0;
  std::string first_difference;
  // Pages that the members found damaged and replaced, during the comparison or at any time since they
  // started.
  uint64_t repaired_page_count = 0;
};

// Reads every page on each of `members`. Two copies differ if they hold different bytes for a page at one
// LSN, or if one lacks a committed change that its log should include. Fails if a member is unreachable or
// lacks the volume, or if a damaged page is not repaired in time. Parks.
absl::StatusOr<CopyComparison> CompareCopies(rpc::ChannelPool& channels, const std::vector<Member>& members,
                                             VolumeId volume_id);

// The comparison of one range of pages, from one reply for each member. Returns the end of the range.
uint64_t ComparePageHashes(const std::vector<Member>& members, const std::vector<PageHashes>& replies,
                           CopyComparison& comparison);

}  // namespace tusker::storage
