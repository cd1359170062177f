// A volume on six storage nodes, of which any four commit.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/units.h"
#include "io/environment.h"
#include "io/sync.h"
#include "memory/accountant.h"
#include "storage_protocol/types.h"
#include "volume/volume.h"

namespace tusker::volume {

struct QuorumVolumeOptions {
  storage::VolumeId volume_id = 0;
  uint64_t generation = 0;  // Of the assignment.
  // Where to start. The membership that the nodes store takes precedence, except for addresses.
  std::vector<storage::Member> members;
  std::string cluster_key;
  std::string local_zone;

  // Set it only if this process holds the assignment's file lock, so that every earlier writer of this
  // generation has exited. Opening then need not wait out such a writer's read lease.
  bool holds_assignment_lock = false;
  // Optional. Runs on a fiber of the volume's loop, and returns true only after a fresh, linearizable check
  // that `generation` is still current. It lets restarted nodes be readmitted when too few others answer.
  std::function<bool()> confirm_generation;
  // Optional. Receives what the opening is waiting for, whenever that changes.
  std::function<void(const std::string&)> on_opening_status;

  int max_rollback_nodes = 2;
  int64_t commit_timeout_ns = 10 * kSecond;
  int64_t log_buffer_limit_bytes = 4 * kMiB;
};

class QuorumVolume : public Volume {
 public:
  // Fences earlier writers and recovers the end of the log. Call it on a fiber of `environment.loop`, which
  // then does all of the volume's I/O. Retries until the deadline (kDeadlineExceeded, with what it waited
  // for), and fails with kAborted if a higher generation exists. The loop and the accountant must outlive the
  // result.
  static absl::StatusOr<std::unique_ptr<QuorumVolume>> Open(const io::Environment& environment,
                                                            memory::Accountant& accountant,
                                                            QuorumVolumeOptions options,
                                                            int64_t deadline_ns = io::kNoDeadline);

  // Fails the reads in flight and ends the volume's fibers. Call it on a fiber of the loop before
  // destruction, unless the loop has stopped for good.
  virtual void Close() = 0;
};

}  // namespace tusker::volume
