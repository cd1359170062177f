// Where the time of a volume's recent slow commits went. `tusker_slow_commits` shows it.
#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/units.h"

namespace tusker::volume {

// One batch of log, from the first request to flush it until a quorum had acknowledged it.
struct SlowCommit {
  // The rest of total_ns: the network, queues of earlier log, and the node's log thread.
  int64_t GetTransferNs() const {
    return total_ns - send_wait_ns - compute_pause_ns - node_wait_ns - journal_write_ns;
  }

  int64_t end_time_us = 0;  // On the wall clock.
  int64_t total_ns = 0;
  int64_t send_wait_ns = 0;      // For the volume's thread, or for earlier batches to commit.
  int64_t compute_pause_ns = 0;  // After sending, the volume's thread did not run for this long.
  // These describe the node whose acknowledgement completed the quorum.
  std::string node_name;
  int64_t node_wait_ns = 0;  // Before it accepted the log.
  std::string_view node_wait_reason;
  int64_t journal_write_ns = 0;
  // The uncommitted log when the batch committed, and the bulk writers' estimate of their part.
  int64_t log_bytes = 0;
  int64_t bulk_bytes = 0;
};

// Keeps the slowest commit of each of the latest kMaxEntryCount seconds that had a slow one. Thread-safe.
class SlowCommitLog {
 public:
  static constexpr int64_t kMinDurationNs = 20 * kMillisecond;
  static constexpr size_t kMaxEntryCount = 256;

  // The parts of `commit` were measured separately and may overlap, so it cuts them to sum to at most
  // total_ns.
  void Add(SlowCommit commit);
  // Oldest first.
  std::vector<SlowCommit> ListCommits() const;

 private:
  mutable std::mutex mutex_;
  std::vector<SlowCommit> commits_;  // Guarded by mutex_.
};

}  // namespace tusker::volume
