// Quorum arithmetic over one membership, or both sets of a JOINT one.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/status.h>

#include <cstdint>
#include <string_view>

#include "storage_protocol/log_format.h"

namespace tusker::storage {

// Bit 0: in `members`. Bit 1: in `next_members`. Zero for a non-voter.
uint8_t GetSetMask(const Configuration& configuration, std::string_view node_name);

// One node's answer: an LSN that it has flushed, a token that it has echoed, or simply 1.
struct Vote {
  uint8_t set_mask = 0;
  Trust trust = Trust::kEmpty;
  uint64_t value = 0;
};
using Votes = absl::InlinedVector<Vote, 2 * kMemberCount>;

// The highest value that `quorum_size` votes of each set reach, or zero. Ignores their trust.
uint64_t FindQuorumValue(const Configuration& configuration, const Votes& votes,
                         size_t quorum_size = kWriteQuorum);

// The highest value such that, in each set, the votes that reach it are sufficient, or zero:
//
//   trusted + max(0, suspect - max_rollback_nodes) >= 3
uint64_t FindSufficientValue(const Configuration& configuration, const Votes& votes, int max_rollback_nodes);

// Requires six members with distinct names and addresses.
absl::Status ValidateMembers(const std::vector<Member>& members);

}  // namespace tusker::storage
