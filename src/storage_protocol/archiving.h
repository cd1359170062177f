// How the controller has storage nodes archive volumes.
#pragma once

#include "storage_protocol/types.h"

namespace tusker::storage {

struct ArchiveTask {
  VolumeId volume_id = 0;
  int64_t create_time_us = 0;
  int64_t retention_seconds = 0;
  uint64_t listing_version = 0;  // A change says that objects may be lost, and has the node list them again.
  TUSKER_FIELDS(volume_id, create_time_us, retention_seconds, listing_version)
};

struct ArchiveLag {
  VolumeId volume_id = 0;
  int64_t lag_ns = 0;  // The age of the oldest commit that cannot be restored yet.
  std::string error;
  TUSKER_FIELDS(volume_id, lag_ns, error)
};

struct ArchiveReport {
  std::vector<ArchiveLag> lags;  // Only of volumes that have one.
  uint64_t new_gap_count = 0;    // Since the last report.
  TUSKER_FIELDS(lags, new_gap_count)
};

// Replaces the node's tasks. It works on them until the next request, or until it restarts.
struct AssignArchiveTasksRequest {
  static constexpr uint16_t kType = 9;
  using Reply = ArchiveReport;

  std::string directory;
  std::vector<ArchiveTask> tasks;
  int64_t wall_time_us = 0;  // The controller's. Zero from an earlier release.
  TUSKER_FIELDS(directory, tasks, wall_time_us)
};

}  // namespace tusker::storage
