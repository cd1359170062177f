// How the controller has storage nodes archive volumes.
#pragma once

#include <algorithm>

#include "storage_protocol/types.h"

namespace tusker::storage {

// Empty fields have defaults. The files are read by each node, so no secret is sent.
struct S3Options {
  std::string endpoint;
  std::string region;
  std::string credentials_path;
  std::string authority_path;
  TUSKER_FIELDS(endpoint, region, credentials_path, authority_path)

  bool operator==(const S3Options&) const = default;
};

struct ArchiveLocation {
  std::string path;  // A directory, s3://BUCKET/PREFIX, or empty without an archive.
  S3Options s3;

  bool operator==(const ArchiveLocation&) const = default;
};

// Asks every copy of a volume to retain the log after `archived_lsn`, which is zero if it is unknown.
struct LogHold {
  VolumeId volume_id = 0;
  Lsn archived_lsn = 0;
  TUSKER_FIELDS(volume_id, archived_lsn)
};

// A smaller difference between two machines' clocks is not recorded.
inline constexpr int64_t kClockToleranceUs = 100'000;

// By how much the clock of a volume's writer may have differed from the controller's.
struct ClockSkew {
  int64_t ahead_us = 0;
  int64_t behind_us = 0;
  TUSKER_FIELDS(ahead_us, behind_us)

  bool IsZero() const { return ahead_us == 0 && behind_us == 0; }
  void Merge(const ClockSkew& other) {
    ahead_us = std::max(ahead_us, other.ahead_us);
    behind_us = std::max(behind_us, other.behind_us);
  }
};

struct ArchiveTask {
  VolumeId volume_id = 0;
  int64_t create_time_us = 0;
  int64_t retention_seconds = 0;
  uint64_t listing_version = 0;  // A change says that objects may be lost, and has the node list them again.
  ClockSkew writer_skew;         // Since the previous request.
  // The last report of the volume's ArchiveLag, which a node that takes over continues.
  int64_t lag_ns = 0;
  std::string error;
  TUSKER_FIELDS(volume_id, create_time_us, retention_seconds, listing_version, writer_skew, lag_ns, error)
};

struct ArchiveLag {
  VolumeId volume_id = 0;
  int64_t lag_ns = 0;  // The age of the oldest commit that cannot be restored yet.
  std::string error;
  TUSKER_FIELDS(volume_id, lag_ns, error)
};

struct ArchiveReport {
  std::vector<ArchiveLag> lags;     // Only of volumes that have one.
  uint64_t new_gap_count = 0;       // Since the last report.
  std::vector<LogHold> holds;       // Only of volumes with log that may not be archived.
  std::vector<LogHold> idle_holds;  // Of the others, for the log that they are yet to get.
  TUSKER_FIELDS(lags, new_gap_count, holds, idle_holds)
};

// Replaces the node's tasks. It works on them until the next request, or until it restarts.
struct AssignArchiveTasksRequest {
  static constexpr uint16_t kType = 9;
  using Reply = ArchiveReport;

  std::string archive_path;  // This and `s3` are an ArchiveLocation.
  std::vector<ArchiveTask> tasks;
  int64_t wall_time_us = 0;  // The controller's. Zero from an earlier release.
  S3Options s3;
  std::vector<LogHold> holds;  // They replace the node's holds, unless `keeps_holds`.
  bool keeps_holds = false;    // Set by a new leader, which has no reports yet.
  std::vector<LogHold> idle_holds;
  // A wall-clock time that the controller and most storage nodes have passed, or zero.
  int64_t confirmed_time_us = 0;
  std::vector<VolumeId>
      stopped_volume_ids;  // No longer archived. The node keeps their objects under its key.
  TUSKER_FIELDS(archive_path, tasks, wall_time_us, s3, holds, keeps_holds, idle_holds, confirmed_time_us,
                stopped_volume_ids)
};

}  // namespace tusker::storage
