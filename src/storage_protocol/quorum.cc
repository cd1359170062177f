#include "storage_protocol/quorum.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <algorithm>

namespace tusker::storage {
namespace {

// The highest value at which the votes of every set satisfy `is_enough(counts by trust)`.
uint64_t FindValue(const Configuration& configuration, Votes votes,
                   absl::FunctionRef<bool(int trusted, int suspect, int empty)> is_enough) {
  std::sort(votes.begin(), votes.end(),
            [](const Vote& left, const Vote& right) { return left.value > right.value; });
  const auto find_in_set = [&](uint8_t set_bit) -> uint64_t {
    int counts[3] = {};
    for (const Vote& vote : votes) {
      if ((vote.set_mask & set_bit) == 0) continue;
      ++counts[vote.trust == Trust::kTrusted ? 0 : vote.trust == Trust::kSuspect ? 1 : 2];
      if (is_enough(counts[0], counts[1], counts[2])) return vote.value;
    }
    return 0;
  };
  return configuration.IsJoint() ? std::min(find_in_set(1), find_in_set(2)) : find_in_set(1);
}

}  // namespace

uint8_t GetSetMask(const Configuration& configuration, std::string_view node_name) {
  return (FindMember(configuration.members, node_name) != nullptr ? 1 : 0) |
         (FindMember(configuration.next_members, node_name) != nullptr ? 2 : 0);
}

uint64_t FindQuorumValue(const Configuration& configuration, const Votes& votes, size_t quorum_size) {
  return FindValue(configuration, votes, [&](int trusted, int suspect, int empty) {
    return trusted + suspect + empty >= static_cast<int>(quorum_size);
  });
}

uint64_t FindSufficientValue(const Configuration& configuration, const Votes& votes, int max_rollback_nodes) {
  return FindValue(configuration, votes, [&](int trusted, int suspect, int /*empty*/) {
    return trusted + std::max(0, suspect - max_rollback_nodes) >= static_cast<int>(kReadQuorum);
  });
}

absl::Status ValidateMembers(const std::vector<Member>& members) {
  if (members.size() != kMemberCount) {
    return absl::InvalidArgumentError(
        fmt::format("a volume needs {} members, but {} were given", kMemberCount, members.size()));
  }
  for (auto member = members.begin(); member != members.end(); ++member) {
    for (auto earlier = members.begin(); earlier != member; ++earlier) {
      if (earlier->name == member->name || earlier->address == member->address) {
        return absl::InvalidArgumentError(
            fmt::format("members \"{}\" and \"{}\" share a name or an address", earlier->name, member->name));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace tusker::storage
