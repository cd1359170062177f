// Reads a volume's committed log from the node's own copy or, where that starts too late, from its peers. A
// copy that was rebuilt from pages lacks log that the others still retain. Log thread only.
#pragma once

#include <optional>

#include "storage/copy/volume_copy.h"

namespace tusker::storage {

// Both calls park.
class CommittedLogReader {
 public:
  explicit CommittedLogReader(NodeContext& context) : context_(context) {}

  // Returns false if no copy has the log at `start_lsn`. Fails with kUnavailable, for a limited time, while a
  // copy that may have it does not answer.
  absl::StatusOr<bool> CanReadFrom(VolumeCopy& volume_copy, Lsn start_lsn);
  // Whole entries from `start_lsn`, and none past `end_lsn`, which must have committed.
  absl::StatusOr<std::vector<SharedBytes>> Read(VolumeCopy& volume_copy, Lsn start_lsn, Lsn end_lsn);

 private:
  absl::StatusOr<std::string> FetchFromPeers(VolumeCopy& volume_copy, Lsn start_lsn);

  NodeContext& context_;
  size_t peer_index_ = 0;
  std::optional<int64_t> unavailable_since_ns_;
};

}  // namespace tusker::storage
