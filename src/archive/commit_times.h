// Where a time cuts the archived log, and whether the writers' clocks leave any doubt about that.
#pragma once

#include <span>

#include "archive/object_store.h"
#include "archive/objects.h"

namespace tusker::archive {

// RFC 3339, in UTC.
std::string FormatTime(int64_t time_us);

struct LogCut {
  size_t log_index = 0;          // Of the object with the first later commit, or the number of objects.
  std::optional<Lsn> end_lsn;    // Where that commit starts. Absent if there is none.
  int64_t next_time_us = 0;      // Of that commit.
  int64_t previous_time_us = 0;  // The highest time before it, or zero without a commit.
  // In its object: the highest time before it, and the lowest after it.
  int64_t included_time_us = 0;
  int64_t following_time_us = INT64_MAX;
};

// Finds the first commit of the consecutive `logs` whose time is after `time_us`. Parks.
absl::StatusOr<LogCut> FindLogCut(const ObjectStore& store, std::span<const LogObject> logs, int64_t time_us);

// Fails with kFailedPrecondition if a commit may have happened on the other side of `time_us` than `cut` has
// it on. The exact time of a commit, or of the image that `logs` follow, is accepted, so that their states
// stay restorable. Parks.
absl::Status CheckLogCut(const ObjectStore& store, std::span<const LogObject> logs, const LogCut& cut,
                         int64_t time_us, int64_t image_time_us);

}  // namespace tusker::archive
