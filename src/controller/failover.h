#pragma once

#include <set>

#include "controller/fleet.h"

namespace tusker::controller {

// Keeps exactly one current writer assigned to each database: moves databases off dead hosts, and confirms
// generations.
class Failover {
 public:
  Failover(StateStore& store, NodeRegistry& nodes, Fleet& fleet)
      : store_(store), nodes_(nodes), fleet_(fleet) {}

  void HandleLeadershipChange() { audited_ids_.clear(); }

  // These park. The first three are called periodically.
  void AuditAllGenerations();
  void MoveDatabasesOffDeadHosts();
  void MoveDatabasesOffDrainingHosts();
  // See Fleet::MoveDatabase.
  absl::Status MoveDatabase(const std::string& name, const std::string& host);
  absl::Status ConfirmGeneration(const control::ConfirmGeneration& request);

  // Raises the generation above every promise that the volume's nodes report. etcd may have been restored
  // from a backup, so a generation is confirmed or assigned only after this has succeeded under the current
  // leader.
  absl::Status AuditGeneration(control::DatabaseId id);

 private:
  bool IsComputeAlive(control::DatabaseId id);
  absl::Status MoveOffDeadHost(control::DatabaseId id);
  bool IsHostDead(const std::string& host) const;

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  std::set<control::DatabaseId> audited_ids_;
};

}  // namespace tusker::controller
