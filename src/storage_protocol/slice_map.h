// Which storage nodes hold the pages of a sliced volume. docs/slices.md has the protocol.
#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

inline constexpr uint64_t kPagesPerStripe = 512;
inline constexpr size_t kMaxSliceCount = 64;
// The first rpc::Channel::GetPeerVersion whose nodes and writers accept a log with a slice map.
inline constexpr uint16_t kSlicingPeerVersion = 4;

inline uint32_t GetSliceIndex(uint64_t page_id, size_t slice_count) {
  return page_id / kPagesPerStripe % slice_count;
}

inline uint64_t GetStripeEnd(uint64_t page_id) { return (page_id | (kPagesPerStripe - 1)) + 1; }

struct SliceMove {
  std::string source_name;       // A member.
  std::string destination_name;  // The joining node that will replace it.
  TUSKER_FIELDS(source_name, destination_name)

  bool operator==(const SliceMove&) const = default;
};

// Only the members count for the release point.
struct SlicePlacement {
  std::vector<std::string> member_names;  // Six, in the zone order of the volume's log members.
  std::vector<SliceMove> moves;
  // Former members. Log may have been released on their checkpoints, so they keep their copies for now.
  std::vector<std::string> leaving_names;
  TUSKER_FIELDS(member_names, moves, leaving_names)

  bool operator==(const SlicePlacement&) const = default;
  // The members, and then the leaving and the joining nodes.
  std::vector<std::string> ListHolderNames() const;
  bool HasHolder(std::string_view node_name) const;
};

struct SliceMap {
  std::vector<Member> nodes;  // Every node that `slices` names.
  std::vector<SlicePlacement> slices;
  // Every slice has had six complete copies, so the log members may delete their whole pages.
  bool is_serving = false;
  TUSKER_FIELDS(nodes, slices, is_serving)

  bool operator==(const SliceMap&) const = default;
  // These require ValidateSliceMap. The first has the order of ListHolderNames.
  std::vector<Member> ListHolders(uint32_t slice_index) const;
  // Bit i is set if the node is a member of slice i.
  uint64_t GetMemberMask(std::string_view node_name) const;
};

absl::Status ValidateSliceMap(const SliceMap& map);

}  // namespace tusker::storage
