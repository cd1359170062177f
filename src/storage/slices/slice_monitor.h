// A log member's view of its volume's slices: it polls their nodes, releases the log that they no longer
// need, and knows where to forward reads. Log thread only.
#pragma once

#include "absl/container/btree_map.h"
#include "storage/copy/stored_volume.h"
#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

class SliceMonitor : public std::enable_shared_from_this<SliceMonitor> {
 public:
  SliceMonitor(NodeContext& context, StoredVolume& stored) : context_(context), stored_(stored) {}

  // Each returns when the volume is deleted or the node stops. A release waits for the journal, and polls
  // must not.
  void PollPeriodically();
  void ReleasePeriodically();

  SliceStatus GetStatus();
  // True while a node that answers has a copy that is fetching pages, or is far behind the log and applies
  // some. A lower rate would not help one that is stuck.
  std::optional<Lsn> FindLaggingLsn() const;  // The lowest that such a copy has.
  // Zero until a slice map has committed.
  size_t GetSliceCount();
  // The addresses of the slice's copies, in the order in which this member should try them.
  std::vector<std::string> ListCopyAddresses(uint32_t slice_index) const;
  // Moves the node to the end of that order, until it answers a poll.
  void RecordFailure(const std::string& address);

 private:
  struct NodeState {
    std::optional<SliceNodeReport> report;  // Absent if the last call failed.
    Epoch epoch;                            // The last of the log against which the node checked its copies.
    bool is_poll_pending = false;
    bool has_lagging_copy = false;
    Lsn lagging_lsn = 0;           // The lowest of those copies.
    Lsn lagging_lsn_sum = 0;       // Of the copies that are far behind.
    int64_t progress_time_ns = 0;  // When that sum last changed.
  };

  void UpdateCommittedLog();
  void PollNodes();
  void UpdateLag(NodeState& state, const SliceNodeReport& report, Lsn committed_lsn) const;
  bool SleepForPollInterval();

  NodeContext& context_;
  StoredVolume& stored_;
  LogSummary committed_;
  absl::btree_map<std::string, NodeState> nodes_;  // By name.
};

}  // namespace tusker::storage
