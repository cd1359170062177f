#pragma once

#include <map>
#include <set>

#include "controller/membership.h"
#include "controller/usage_ledger.h"

namespace tusker::controller {

// Compares the records in etcd, which may be a restored backup or empty, with the volumes on the storage
// nodes. Whichever side has the newer record of a database updates the other.
class Auditor {
 public:
  Auditor(io::Clock& clock, StateStore& store, NodeRegistry& nodes, Fleet& fleet, Membership& membership,
          UsageLedger& usage, int64_t inventory_interval_ns)
      : clock_(clock),
        store_(store),
        nodes_(nodes),
        fleet_(fleet),
        membership_(membership),
        usage_(usage),
        inventory_interval_ns_(inventory_interval_ns) {}

  // Parks until this leader has taken an inventory that includes `storage_nodes`, which etcd need not know.
  // Nodes that do not answer are skipped.
  void WaitForInventory(const std::vector<storage::Member>& storage_nodes = {});
  // Parks. Called periodically.
  void AuditIfDue();
  // Fails with kUnavailable while a restored etcd may still lack the record of a database of this name.
  absl::Status CheckNoRecordIsMissing(const std::string& database_name) const;
  // Fails with kUnavailable while a database that etcd lacks may be about to get this name back.
  absl::Status CheckNameIsNotAwaited(const std::string& database_name) const;

 private:
  struct Copy {
    storage::Member node;
    storage::VolumeStatus status;
  };
  struct Inventory {
    bool is_complete = false;  // The nodes were asked for all volumes.
    std::set<std::string> polled_names;
    std::set<std::string> answering_names;
    std::map<control::DatabaseId, std::vector<Copy>> volumes;

    size_t CountSilentNodes(const std::vector<storage::Member>& members) const;
    // False if those of `members` that have not answered may have a newer record than all that have.
    bool HasNewestRecord(control::DatabaseId id, const std::vector<storage::Member>& members) const;
  };

  // `extra_nodes` are polled even if they are unknown or believed to be down.
  void Audit(const storage::NodeStatusRequest& request, std::vector<storage::Member> extra_nodes);
  Inventory TakeInventory(const storage::NodeStatusRequest& request, std::vector<storage::Member> nodes);
  void AdoptNewerRecords(const Inventory& inventory);
  static size_t CountUsedCopies(const std::vector<Copy>& copies, const std::vector<storage::Member>& members);
  absl::Status RegisterNodesOf(const DatabaseRecord& record);
  absl::Status AuditDatabase(control::DatabaseId id, const std::vector<Copy>& copies,
                             const std::set<std::string>& answering_names);
  void RepairCopies(control::DatabaseId id, const std::vector<Copy>& copies);
  void StartDeletingCopy(control::DatabaseId id, const storage::Member& node);
  void DeletePurgedCopies(const Inventory& inventory);
  void DeleteExpiredTombstones(const Inventory& inventory);
  // Returns true if the volume's log has other members than its record.
  bool ReissueMembership(const DatabaseRecord& record, const std::vector<Copy>& copies);
  std::set<uint64_t> ListBootIds() const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  Membership& membership_;
  UsageLedger& usage_;
  const int64_t inventory_interval_ns_;
  io::FiberMutex audit_mutex_;
  io::FiberMutex tombstone_mutex_;
  // Of the last complete inventory.
  int64_t inventory_term_ = 0;
  int64_t inventory_time_ns_ = 0;
  std::set<uint64_t> inventory_boot_ids_;
  // Of all complete inventories in inventory_term_. A node that was added to etcd since is not among them.
  std::set<std::string> polled_names_;
  // By database name: the id and version of each record in the last inventory that was newer than etcd's.
  std::multimap<std::string, std::pair<control::DatabaseId, uint64_t>> newer_versions_;
};

}  // namespace tusker::controller
