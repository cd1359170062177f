// The part of a slice map that readers need.
#pragma once

#include "volume/read/read_link.h"

namespace tusker::volume {

struct SliceRouting {
  uint32_t slice_count = 0;  // Zero unless slices serve the pages.
  // Each node that is a member of a slice. See SliceMap::GetMemberMask.
  std::vector<std::pair<storage::Member, uint64_t>> member_masks;
  TUSKER_FIELDS(slice_count, member_masks)
};

SliceRouting MakeSliceRouting(const storage::SliceMap& map);

// One target for each node of `routing`. Those in `previous_targets` are reused, and so keep their
// connections.
ReadTargets MakeSliceTargets(const SliceRouting& routing, const ReadTargets& previous_targets);

}  // namespace tusker::volume
