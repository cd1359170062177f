// Messages between a writer and its replicas (types 90-99). docs/replicas.md has the protocol.
#pragma once

#include <vector>

#include "storage_protocol/log_format.h"
#include "volume/read/slice_routing.h"

namespace tusker::volume {

// Replica to writer, first on each connection.
struct SubscribeMessage {
  static constexpr uint16_t kType = 90;

  storage::VolumeId volume_id = 0;
  uint32_t redo_version = 0;  // The highest that the replica can apply.
  TUSKER_FIELDS(volume_id, redo_version)
};

// Writer to replica, first on each connection and then as the heartbeat.
struct LogPosition {
  static constexpr uint16_t kType = 91;

  uint64_t lineage_id = 0;
  storage::History history;  // Ends with the writer's epoch.
  storage::Lsn commit_point = 0;
  std::vector<storage::Member> nodes;  // Those that are trusted and current, the longest log first.
  SliceRouting slices;
  TUSKER_FIELDS(lineage_id, history, commit_point, nodes, slices)
};

// Writer to replica. A replica that reads too slowly gets gaps, which it fills from the storage nodes.
struct CommittedFrame {
  static constexpr uint16_t kType = 92;

  storage::Lsn start_lsn = 0;
  std::string_view frame;
  TUSKER_FIELDS(start_lsn, frame)
};

}  // namespace tusker::volume
