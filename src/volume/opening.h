// The first steps of opening a volume: fence, read, choose, and wait out the predecessor's read lease.
#pragma once

#include <absl/status/statusor.h>

#include "io/environment.h"
#include "storage_protocol/messages.h"
#include "volume/options.h"

namespace tusker::volume {

enum class OpeningMode : uint8_t {
  kNormal,
  kRebuild,  // See RebuildVolume.
};

struct Opening {
  storage::Epoch epoch;
  storage::VolumeIdentity identity;
  storage::LogSummary log;  // The chosen one.
  storage::Member log_holder;
  // If not empty, the membership that replaces the log's without a quorum of the latter.
  std::vector<storage::Member> forced_members;
  int max_rollback_nodes = 0;             // Until the marker has committed.
  std::vector<std::string> absent_names;  // Of a volume that has had no writer. See storage::Configuration.
  uint32_t redo_version = 0;              // For the marker. It is never below that of an earlier marker.
};

// Parks. The errors are those of QuorumVolume::Open.
absl::StatusOr<Opening> FenceAndChooseLog(const io::Environment& environment,
                                          const QuorumVolumeOptions& options, OpeningMode mode,
                                          int64_t deadline_ns);

// `member`, at the address that `options` gives for its name, if any.
storage::Member ResolveAddress(const QuorumVolumeOptions& options, const storage::Member& member);

// True if the opening tolerates fewer rollbacks than the volume does, so that it may abandon commits.
bool IsForcedOpening(const QuorumVolumeOptions& options);

// The chosen log's history, and then the marker that the opening appends.
storage::History MakeOpenedHistory(const QuorumVolumeOptions& options, const Opening& opening);

}  // namespace tusker::volume
