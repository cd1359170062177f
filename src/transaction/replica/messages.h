// A replica's requests for snapshots, on the connection of the writer's log stream.
#pragma once

#include "transaction/replica/exported_snapshot.h"

namespace tusker::transaction {

// The writer retains the snapshot's versions until it is released, or until the connection has closed.
struct ExportSnapshot {
  static constexpr uint16_t kType = 93;
  using Reply = ExportedSnapshot;

  uint64_t number = 0;  // Rises with each request.
  uint64_t oldest_used_number = 0;
  TUSKER_FIELDS(number, oldest_used_number)
};

// Also the heartbeat of a replica that holds snapshots.
struct ReleaseSnapshots {
  static constexpr uint16_t kType = 94;

  uint64_t oldest_used_number = 0;
  TUSKER_FIELDS(oldest_used_number)
};

}  // namespace tusker::transaction
