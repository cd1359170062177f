// What a database's storage nodes know of its writer. Unlike the controller's memory, that survives a change
// of leader, and needs neither an agent nor a gateway.
#pragma once

#include "controller/node_registry.h"

namespace tusker::controller {

struct VolumeWriter {
  bool is_known = false;  // A read quorum has answered, so no writer that commits has been missed.
  storage::Epoch epoch;   // The highest promise.
  std::string address;    // Empty unless the writer of `epoch` serves and is connected.
};

// Parks until a read quorum has answered. With `ping_timeout_ns`, the result has an address only if the
// writer's volume thread, which no statement blocks, answers in that time.
VolumeWriter FindVolumeWriter(NodeRegistry& nodes, const control::Assignment& assignment, int64_t timeout_ns,
                              int64_t ping_timeout_ns = 0);

// Asks the storage nodes to refuse every generation before that of `assignment`. Never parks.
void StartFencing(NodeRegistry& nodes, const control::Assignment& assignment);

}  // namespace tusker::controller
