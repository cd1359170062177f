#pragma once

#include "archive/commit_times.h"
#include "archive/volume_index.h"

namespace tusker::archive {

// As a time: the end of the last restorable range, whatever the volume committed after it. It fails if the
// archive shows that objects are missing.
inline constexpr int64_t kLatestTimeUs = INT64_MAX;

struct RestorePoint {
  ImageObject image;
  Lsn end_lsn = 0;
  int64_t time_us = 0;        // The requested one, or for kLatestTimeUs that of the last commit or image.
  bool precedes_gap = false;  // For kLatestTimeUs: the archive has later log, which no image reaches.
  // These are for kLatestTimeUs too.
  Position end;
  bool is_abandoned = false;       // A marker shows that a forced recovery discarded the log before `end`.
  bool reaches_purge_end = false;  // A marker shows that the volume ended here.

  bool precedes_first_commit = false;  // The volume is still as it was created, cloned or restored.
};

// Finds the longest prefix of the log without a commit after `time_us`. `volume_end`, if it is known, covers
// every commit of the volume through that time. Fails with kOutOfRange if the archive cannot show that it has
// all of those. Parks.
absl::StatusOr<RestorePoint> FindRestorePoint(const ObjectStore& store, int64_t time_us,
                                              std::optional<Position> volume_end);

// The same in two steps. The index has every marker that precedes one of its log objects.
absl::StatusOr<VolumeIndex> LoadIndexForRestore(const ObjectStore& store, int64_t time_us);
absl::StatusOr<RestorePoint> FindRestorePoint(const ObjectStore& store, const VolumeIndex& index,
                                              int64_t time_us, std::optional<Position> volume_end);

}  // namespace tusker::archive
