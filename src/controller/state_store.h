#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/election.h"
#include "controller/records.h"

namespace tusker::controller {

// The fleet's state: in etcd, with a copy in the memory of the one controller that leads. Every write is
// conditional on this controller's leadership, and one whose outcome is unknown ends the leadership, so the
// copy is never wrong. References into the maps do not survive a park.
class StateStore {
 public:
  StateStore(EtcdClient& etcd, Election& election) : etcd_(etcd), election_(election) {}

  // Replaces the copy, before a term begins.
  absl::Status LoadRecords();
  // A standby has no copy, and reads etcd.
  absl::StatusOr<std::vector<NodeRecord>> ReadNodes();
  Election& GetElection() const { return election_; }
  bool IsLeader() const { return GetTerm() != 0; }
  int64_t GetTerm() const { return election_.GetTerm(); }

  const std::map<control::DatabaseId, DatabaseRecord>& GetDatabases() const { return databases_; }
  const std::map<std::string, NodeRecord>& GetNodes() const { return nodes_; }
  // The last records of databases whose purge has finished. They prove that a copy of such a volume may be
  // deleted.
  const std::map<control::DatabaseId, DatabaseRecord>& GetTombstones() const { return tombstones_; }
  const DatabaseRecord* FindDatabase(control::DatabaseId id) const;
  const DatabaseRecord* FindDatabaseOrTombstone(control::DatabaseId id) const;
  // The database of this name that is ready, or null.
  const DatabaseRecord* FindLiveDatabase(const std::string& name) const;
  const NodeRecord* FindNode(const std::string& name) const;
  // The databases in any state that have this name, or have it in their history.
  std::vector<control::DatabaseId> ListNameHolders(const std::string& name) const;

  // Inserts into `changed_ids` each database whose record or granted units change from now on.
  void WatchChanges(std::set<control::DatabaseId>& changed_ids) { change_watchers_.push_back(&changed_ids); }
  void MarkChanged(control::DatabaseId id);

  // Whether this leader knows that the record is not that of an old backup. Until then it confirms no
  // generation, and neither moves nor purges the database by itself.
  bool IsAudited(control::DatabaseId id) const { return audited_ids_.contains(id); }
  void MarkAudited(control::DatabaseId id) {
    audited_ids_.insert(id);
    audit_errors_.erase(id);
  }
  struct AuditError {
    std::string message;
    bool is_record_current = false;  // The nodes that have answered rule out a newer one.
    bool counts_rebuilt_copy =
        false;  // That rests on a copy without a record, which may have lost a newer one.
  };
  // Of the last audit of an unaudited database, or an empty one.
  AuditError GetAuditError(control::DatabaseId id) const {
    return audit_errors_.contains(id) ? audit_errors_.at(id) : AuditError();
  }
  // Weaker than IsAudited: also true for a volume with too few copies to be opened.
  bool IsRecordCurrent(control::DatabaseId id) const {
    return IsAudited(id) || GetAuditError(id).is_record_current;
  }
  // Between the two. Required to destroy a database by its name, or to pass its password on.
  bool IsIdentityCurrent(control::DatabaseId id) const {
    return IsRecordCurrent(id) && !GetAuditError(id).counts_rebuilt_copy;
  }
  void SetAuditError(control::DatabaseId id, AuditError error) {
    if (!IsAudited(id)) audit_errors_[id] = std::move(error);
  }
  void ForgetAudit(control::DatabaseId id) { audited_ids_.erase(id); }

  // Fails if the record starts to use a node that is removed, or is being removed.
  absl::Status PutDatabase(DatabaseRecord record, Receipt receipt = {});
  // The same for several, in one transaction. A record that releases a name must precede the one that takes
  // it.
  absl::Status PutDatabases(std::vector<DatabaseRecord> records, const Receipt& receipt = {});
  // Stores `change` beside the current record. It is undecided until it is applied or discarded, or until the
  // database's next PutDatabase, which also removes it from etcd.
  absl::Status PutTentativeDatabase(const TentativeChange& change);
  // The undecided ones, including those of earlier leaders.
  const std::map<control::DatabaseId, TentativeChange>& GetTentativeChanges() const {
    return tentative_changes_;
  }
  const TentativeChange* FindTentativeChange(control::DatabaseId id) const;
  void ApplyTentativeChange(control::DatabaseId id) { CacheDatabase(tentative_changes_.at(id).record); }
  void DiscardTentativeChange(control::DatabaseId id) { tentative_changes_.erase(id); }
  // Fails if etcd would refuse a change now. Changes no record.
  absl::Status CheckWritable();
  // Replaces the record with a tombstone.
  absl::Status DeleteDatabase(control::DatabaseId id);
  absl::Status DeleteTombstone(control::DatabaseId id);
  // Hold it from the reading of any node's record to PutNode or DeleteNode. Two writes of one key at a time
  // would end the leadership.
  io::FiberMutex& GetNodeMutex() { return node_mutex_; }
  absl::Status PutNode(NodeRecord record, const Receipt& receipt = {});
  // Fails if a database uses the node, or is about to.
  absl::Status DeleteNode(const std::string& name, const Receipt& receipt);
  // Reads etcd, which keeps a receipt for at least an hour.
  absl::StatusOr<std::optional<Receipt>> FindReceipt(const std::string& key_hash);
  // Changes a key that has no copy here, in one transaction with `receipt`. `revision` is the key's, or zero
  // if it is absent. The caller excludes concurrent changes of the key, since a conflict ends the leadership.
  absl::Status WriteUncachedKey(const EtcdClient::Change& change, int64_t revision, const Receipt& receipt);
  // Whether the archive at `path` is known to have existed. Both go to etcd, and neither needs or ends the
  // leadership, since such a record never changes.
  absl::StatusOr<bool> HasArchiveRecord(const std::string& path);
  absl::Status PutArchiveRecord(const std::string& path);
  // A lease that lasts for at least another hour.
  absl::StatusOr<int64_t> GetReceiptLease();
  // For a request that changes no record here.
  absl::Status PutReceipt(const Receipt& receipt) {
    return receipt.key_hash.empty() ? absl::OkStatus() : Write({}, receipt);
  }

 private:
  absl::Status Write(const std::vector<EtcdClient::Change>& record_changes, const Receipt& receipt = {});
  absl::Status CheckNodesExist(const DatabaseRecord& record) const;
  void CacheDatabase(DatabaseRecord record);
  // Call it before `record` is replaced or erased.
  void UnindexDatabase(const DatabaseRecord& record);

  EtcdClient& etcd_;
  Election& election_;
  io::FiberMutex node_mutex_;
  uint64_t write_probe_count_ = 0;
  int64_t receipt_lease_id_ = 0;
  int64_t receipt_lease_time_ns_ = 0;
  std::map<control::DatabaseId, DatabaseRecord> databases_;
  std::map<control::DatabaseId, DatabaseRecord> tombstones_;
  std::map<control::DatabaseId, TentativeChange> tentative_changes_;
  // The writes that etcd has not answered yet.
  std::multiset<const DatabaseRecord*> pending_records_;
  std::multiset<std::string> removing_node_names_;
  std::map<std::string, control::DatabaseId> live_database_ids_;
  std::set<std::pair<std::string, control::DatabaseId>> name_holders_;
  std::vector<std::set<control::DatabaseId>*> change_watchers_;
  std::set<control::DatabaseId> audited_ids_;
  std::map<control::DatabaseId, AuditError> audit_errors_;
  std::map<std::string, NodeRecord> nodes_;
  std::map<std::string, int64_t> key_revisions_;
};

absl::Status MakeUnauditedError();

}  // namespace tusker::controller
