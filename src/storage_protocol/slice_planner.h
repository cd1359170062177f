// Chooses the nodes of a volume's slices, for the controller and the simulator. Pure functions of their
// arguments.
#pragma once

#include "absl/status/statusor.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

struct SliceCandidate {
  Member node;  // All nodes of a zone must spell it alike.
  bool can_take_copies = false;
  bool must_leave = false;
};

// The first map. Member i of each slice is in `zones[i]`, and the nodes of a zone get equal numbers of
// copies.
absl::StatusOr<SliceMap> PlanFirstSliceMap(VolumeId volume_id, size_t slice_count,
                                           const std::vector<std::string>& zones,
                                           const std::vector<SliceCandidate>& candidates);

// The next step from `status.map`, which it equals if there is none: it completes moves, starts those off
// nodes that must leave or are not candidates, and otherwise evens out the nodes of each zone. Given the
// `zones` of the log's members, a copy that must leave a node of another zone moves to one of them.
SliceMap PlanNextSliceMap(VolumeId volume_id, const SliceStatus& status,
                          const std::vector<SliceCandidate>& candidates,
                          const std::vector<std::string>& zones = {});

}  // namespace tusker::storage
