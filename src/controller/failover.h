#pragma once

#include <map>
#include <span>

#include "controller/fleet.h"

namespace tusker::controller {

// Keeps exactly one current writer assigned to each database: moves databases off dead hosts, and confirms
// generations.
class Failover {
 public:
  Failover(StateStore& store, NodeRegistry& nodes, HostChooser& hosts, Fleet& fleet)
      : store_(store), nodes_(nodes), hosts_(hosts), fleet_(fleet) {}

  // Both park. The first is called periodically.
  void MoveDatabasesOffDeadHosts();
  absl::Status ConfirmGeneration(const control::ConfirmGeneration& request);

  uint64_t GetFailoverCount() const { return failover_count_; }

 private:
  int64_t GetSilenceNs(const std::string& host) const;
  // Moves nothing before `timeout_time_ns`, when the heartbeat timeout of their hosts ends.
  void ProbeAndMove(std::span<const control::ComputeSummary> computes, int64_t timeout_time_ns);
  absl::Status MoveOffDeadHost(const control::ComputeSummary& compute);

  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Fleet& fleet_;
  // Of the computes that answered although their agent does not.
  std::map<control::DatabaseId, int64_t> next_probe_times_ns_;
  int64_t term_ = 0;
  int64_t isolation_end_ns_ = 0;  // When no agent was last connected.
  uint64_t failover_count_ = 0;
};

}  // namespace tusker::controller
