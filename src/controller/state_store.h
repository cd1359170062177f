#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "controller/etcd_client.h"
#include "controller/records.h"

namespace tusker::controller {

// The fleet's state: in etcd, with a copy in the memory of the one controller that leads. Every write is
// conditional on this controller's leadership, and one whose outcome is unknown ends the leadership, so the
// copy is never wrong. References into the maps do not survive a park.
class StateStore {
 public:
  StateStore(EtcdClient& etcd, std::string controller_name)
      : etcd_(etcd), controller_name_(std::move(controller_name)) {}

  // Runs forever on the calling fiber. `on_change` is called after leadership was gained or lost.
  void MaintainLeadership(const std::function<void()>& on_change);
  bool IsLeader() const { return leader_revision_ != 0; }
  // Differs for each period of leadership.
  int64_t GetTerm() const { return leader_revision_; }
  // Succeeds only if etcd says, after this call began, that this controller leads.
  absl::Status ConfirmLeadership();

  const std::map<control::DatabaseId, DatabaseRecord>& GetDatabases() const { return databases_; }
  const std::map<std::string, NodeRecord>& GetNodes() const { return nodes_; }
  const DatabaseRecord* FindDatabase(control::DatabaseId id) const;
  // The database of this name that is ready, or null.
  const DatabaseRecord* FindLiveDatabase(const std::string& name) const;
  const NodeRecord* FindNode(const std::string& name) const;

  // Whether this leader knows that the record is not that of an old backup. Until then it confirms no
  // generation, and neither moves nor purges the database by itself.
  bool IsAudited(control::DatabaseId id) const { return audited_ids_.contains(id); }
  void MarkAudited(control::DatabaseId id) { audited_ids_.insert(id); }

  absl::Status PutDatabase(DatabaseRecord record);
  absl::Status DeleteDatabase(control::DatabaseId id);
  absl::Status PutNode(NodeRecord record);
  absl::Status DeleteNode(const std::string& name);

 private:
  absl::Status TryToLead();
  absl::Status LoadRecords();
  absl::Status Write(EtcdClient::Change change);
  void CacheDatabase(DatabaseRecord record);
  void StepDown(const absl::Status& reason);

  EtcdClient& etcd_;
  const std::string controller_name_;
  std::function<void()> on_change_;
  int64_t leader_revision_ = 0;
  int64_t lease_id_ = 0;
  std::map<control::DatabaseId, DatabaseRecord> databases_;
  std::map<std::string, control::DatabaseId> live_database_ids_;
  std::set<control::DatabaseId> audited_ids_;
  std::map<std::string, NodeRecord> nodes_;
  std::map<std::string, int64_t> key_revisions_;
};

// The error of an operation that another controller, or this one later, can perform.
absl::Status MakeNotLeaderError();
absl::Status MakeUnauditedError();

}  // namespace tusker::controller
