#pragma once

#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

struct SliceCheckpoints {
  std::string node_name;
  std::vector<SlicePosition> positions;
  TUSKER_FIELDS(node_name, positions)
};

// From a forced opening, before it appends its marker. The node answers with the checkpoints that hold no
// commit which `history` abandons. It checkpoints no such commit until that epoch or a later one has
// committed.
struct PrepareSliceRecoveryRequest {
  static constexpr uint16_t kType = 47;
  using Reply = SliceCheckpoints;
  VolumeId volume_id = 0;
  History history;  // It ends with the opening's marker.
  TUSKER_FIELDS(volume_id, history)
};

}  // namespace tusker::storage
