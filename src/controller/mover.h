#pragma once

#include "controller/fleet.h"

namespace tusker::controller {

// Replaces a database's compute while its sessions stay open. Each function parks. The first three fail with
// kAborted while the sessions cannot be handed over, or the old agent has not confirmed that.
class Mover {
 public:
  Mover(StateStore& store, NodeRegistry& nodes, HostChooser& hosts, Fleet& fleet)
      : store_(store), nodes_(nodes), hosts_(hosts), fleet_(fleet) {}

  // To `host` or, if that is empty, the best one.
  // Unless `is_urgent`, it also fails with kAborted while the destination warms a large cache.
  absl::Status MoveDatabase(const std::string& name, const std::string& host, bool is_urgent = false);
  absl::Status MoveReplica(control::DatabaseId id, const std::string& source_host, const std::string& host);
  absl::Status RenameDatabase(const std::string& name, const std::string& new_name, const Receipt& receipt);
  // Replaces the compute on the same host, unless it runs the installed program already.
  absl::Status UpgradeCompute(const std::string& name);
  // Fails with kAborted if the compute is still starting after a few seconds, and with kFailedPrecondition if
  // the database has failed over to another host.
  absl::Status WaitUntilServing(const std::string& name, const std::string& host);
  // Has `host` show that it could run the database. See control::PrepareCompute for `required_units`.
  absl::Status PrepareHost(const std::string& host, const control::Assignment& assignment,
                           int required_units = 0);

  // Why the last attempt to move each database off its draining host has failed. The Rebalancer updates it.
  std::map<control::DatabaseId, std::string>& GetDrainErrors() { return drain_errors_; }

 private:
  absl::StatusOr<DatabaseRecord> GetMovableDatabase(const std::string& name) const;
  // Ends the record's compute, and gives the record the generation of its successor.
  absl::Status HandOver(DatabaseRecord& record, control::Handover& handover);
  absl::Status CheckDestination(const DatabaseRecord& record, const control::Assignment& demand,
                                int required_units, const std::string& host);
  // These three need the lock of the database's name. The first places a standby on `host`, and fails with
  // kAborted until that is warm or has had its time.
  absl::Status WarmDestination(const DatabaseRecord& current, const std::string& host, int64_t pool_bytes);
  absl::Status HandOverToHost(const DatabaseRecord& current, const std::string& new_host);
  bool CanUpgradeThroughStandby(const DatabaseRecord& record, int required_units);

  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Fleet& fleet_;
  std::map<control::DatabaseId, std::string> drain_errors_;
};

}  // namespace tusker::controller
