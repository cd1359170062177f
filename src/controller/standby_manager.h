#pragma once

#include "control/replica_messages.h"
#include "controller/fleet.h"

namespace tusker::controller {

// Ends the standby of `record`, if it has one, and places a new one on `host` unless that is empty. A read
// replica on `host` becomes the standby without a restart.
void ReplaceStandby(DatabaseRecord& record, const std::string& host, int64_t time_us);
// Replaces the replica on `source_host` with a new one on `host`.
void MoveReplica(DatabaseRecord& record, const std::string& source_host, const std::string& host,
                 int64_t time_us);
void RemoveReadReplicas(DatabaseRecord& record, int64_t time_us,
                        absl::FunctionRef<bool(const std::string& host)> should_remove);
// Whether its host is up, and has reported that it is warm and follows the writer.
bool IsReplicaReady(const NodeRegistry& nodes, const DatabaseRecord& record, const StandbyRecord& replica);
inline bool HasReadyStandby(const NodeRegistry& nodes, const DatabaseRecord& record) {
  return IsReplicaReady(nodes, record, record.standby);
}

// Keeps the replicas of each database placed, and promotes the first, its standby, after a crash of the
// writer's process. Failover and Reconciler promote it after other faults, because HostChooser prefers its
// host.
class StandbyManager {
 public:
  StandbyManager(io::Clock& clock, StateStore& store, NodeRegistry& nodes, HostChooser& hosts, Fleet& fleet)
      : clock_(clock), store_(store), nodes_(nodes), hosts_(hosts), fleet_(fleet) {}

  // Called periodically. Parks.
  void PlaceStandbys();
  // Never parks. The promotion runs on a fiber of its own.
  absl::Status StartPromotion(const control::RequestPromotion& request);

  uint64_t GetFailoverCount() const { return failover_count_; }

 private:
  bool IsResponsive(const std::string& host) const;
  bool CanKeepReplica(const DatabaseRecord& record, const std::string& host) const;
  // While a failover or a move may need the record or the standby.
  bool IsPlacementFrozen(const DatabaseRecord& record) const;
  bool CanTakeReplica(const DatabaseRecord& record, const std::string& host) const;
  // The hosts that should have the read replicas. At most one of them is new.
  std::vector<std::string> ChooseReadReplicaHosts(const DatabaseRecord& record) const;
  // The host that should have the standby, or an empty name.
  std::string ChooseStandbyHost(const DatabaseRecord& record) const;
  absl::Status CheckPromotion(const control::RequestPromotion& request) const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Fleet& fleet_;
  std::map<std::string, int64_t> retry_times_ns_;  // Of the hosts on which a standby could not run.
  uint64_t failover_count_ = 0;
};

}  // namespace tusker::controller
