#include "volume/read/slice_routing.h"

#include <algorithm>

namespace tusker::volume {

SliceRouting MakeSliceRouting(const storage::SliceMap& map) {
  SliceRouting routing{static_cast<uint32_t>(map.slices.size())};
  for (const storage::Member& node : map.nodes) {
    if (const uint64_t mask = map.GetMemberMask(node.name); mask != 0)
      routing.member_masks.emplace_back(node, mask);
  }
  return routing;
}

ReadTargets MakeSliceTargets(const SliceRouting& routing, const ReadTargets& previous_targets) {
  ReadTargets targets;
  if (routing.slice_count == 0 || routing.slice_count > storage::kMaxSliceCount) return targets;
  for (const auto& [node, slice_mask] : routing.member_masks) {
    if (const auto previous = std::ranges::find(previous_targets, node, &ReadTarget::member);
        previous != previous_targets.end()) {
      targets.push_back(*previous);
    } else {
      ReadTarget& target = *targets.emplace_back(std::make_shared<ReadTarget>(node));
      target.slice_count = routing.slice_count;
      target.is_trusted = true;
      target.received_lsn = UINT64_MAX;  // A copy that is behind waits for the log, or refuses the read.
    }
    targets.back()->slice_mask = slice_mask;
  }
  return targets;
}

}  // namespace tusker::volume
