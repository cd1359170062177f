#include "storage_protocol/seeding.h"

#include <algorithm>

namespace tusker::storage {

std::vector<Member> ListSeedingNodes(std::vector<Member> members, const SeedOrigin& origin) {
  if (!origin.slice_map.has_value()) return members;
  for (const Member& node : origin.slice_map->nodes) {
    if (FindMember(members, node.name) == nullptr) members.push_back(node);
  }
  return members;
}

bool HasSeedingQuorums(const std::vector<Member>& members, const SeedOrigin& origin,
                       const std::vector<std::pair<std::string, uint64_t>>& slice_masks) {
  size_t member_count = 0;
  std::vector<size_t> copy_counts(origin.slice_map.has_value() ? origin.slice_map->slices.size() : 0);
  for (const auto& [name, slice_mask] : slice_masks) {
    member_count += FindMember(members, name) != nullptr ? 1 : 0;
    const uint64_t mask = copy_counts.empty() ? 0 : slice_mask & origin.slice_map->GetMemberMask(name);
    for (size_t index = 0; index < copy_counts.size(); ++index) copy_counts[index] += mask >> index & 1;
  }
  const auto is_quorum = [](size_t count) { return count >= kWriteQuorum; };
  return is_quorum(member_count) && std::ranges::all_of(copy_counts, is_quorum);
}

}  // namespace tusker::storage
