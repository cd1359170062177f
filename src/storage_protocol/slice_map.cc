#include "storage_protocol/slice_map.h"

#include <fmt/format.h>

#include <algorithm>

namespace tusker::storage {

std::vector<std::string> SlicePlacement::ListHolderNames() const {
  std::vector<std::string> names = member_names;
  names.insert(names.end(), leaving_names.begin(), leaving_names.end());
  for (const SliceMove& move : moves) names.push_back(move.destination_name);
  return names;
}

bool SlicePlacement::HasHolder(std::string_view node_name) const {
  return std::ranges::count(ListHolderNames(), node_name) > 0;
}

std::vector<Member> SliceMap::ListHolders(uint32_t slice_index) const {
  std::vector<Member> holders;
  for (const std::string& name : slices[slice_index].ListHolderNames())
    holders.push_back(*FindMember(nodes, name));
  return holders;
}

uint64_t SliceMap::GetMemberMask(std::string_view node_name) const {
  uint64_t mask = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (std::ranges::count(slices[index].member_names, node_name) > 0) mask |= uint64_t{1} << index;
  }
  return mask;
}

absl::Status ValidateSliceMap(const SliceMap& map) {
  if (map.slices.empty() || map.slices.size() > kMaxSliceCount) {
    return absl::InvalidArgumentError(
        fmt::format("the slice map has {} slices, but must have 1 to {}", map.slices.size(), kMaxSliceCount));
  }
  for (size_t index = 0; index < map.slices.size(); ++index) {
    const SlicePlacement& slice = map.slices[index];
    std::vector<std::string> names = slice.ListHolderNames();
    std::ranges::sort(names);
    const auto is_listed = [&](const std::string& name) { return FindMember(map.nodes, name) != nullptr; };
    const auto has_own_source = [&](const SliceMove& move) {
      return std::ranges::count(slice.member_names, move.source_name) == 1 &&
             std::ranges::count(slice.moves, move.source_name, &SliceMove::source_name) == 1;
    };
    if (slice.member_names.size() != kMemberCount || std::ranges::adjacent_find(names) != names.end() ||
        !std::ranges::all_of(names, is_listed) || !std::ranges::all_of(slice.moves, has_own_source)) {
      return absl::InvalidArgumentError(
          fmt::format("slice {} must have {} members, distinct nodes that the map lists, and at most one "
                      "move from each member",
                      index, kMemberCount));
    }
  }
  return absl::OkStatus();
}

}  // namespace tusker::storage
