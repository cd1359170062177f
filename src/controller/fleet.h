#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "controller/node_registry.h"
#include "controller/placement.h"
#include "controller/state_store.h"

namespace tusker::controller {

struct FleetOptions {
  // Supplies the cluster-wide settings of new databases.
  control::Assignment defaults;
  int64_t drop_grace_period_ns = 24 * 3600 * kSecond;
};

// The operations on databases. Each parks the calling fiber. Those on one name run one at a time.
class Fleet {
 public:
  using Mutation = std::function<absl::Status(DatabaseRecord&)>;

  Fleet(const io::Environment& environment, StateStore& store, NodeRegistry& nodes, FleetOptions options)
      : environment_(environment), store_(store), nodes_(nodes), options_(std::move(options)) {}

  // Both return the owner's new password.
  absl::StatusOr<std::string> CreateDatabase(const std::string& name, int min_units, int max_units);
  absl::StatusOr<std::string> RotatePassword(const std::string& name);

  absl::Status DropDatabase(const std::string& name, bool purges);
  absl::Status UndropDatabase(const std::string& name);
  absl::Status ResizeDatabase(const std::string& name, std::optional<int> min_units,
                              std::optional<int> max_units);
  // Returns the schedule with its id. Refuses one that the database's host could not honor.
  absl::StatusOr<control::Schedule> AddSchedule(const std::string& name, control::Schedule schedule);
  absl::Status RemoveSchedule(const std::string& name, uint64_t schedule_id);

  // Moves the database with its sessions, to `host` or, if that is empty, the best other one. Fails with
  // kAborted, having changed nothing, while a transaction stays open.
  absl::Status MoveDatabase(const std::string& name, const std::string& host);

  // Lets a database that does not serve open once while assuming fewer nodes with old copies.
  absl::Status StartRecovery(const std::string& name, int max_rollback_nodes);
  void EndFinishedRecoveries();

  absl::StatusOr<DatabaseRecord> GetReadyDatabase(const std::string& name) const;
  control::ComputeDescription DescribeCompute(const DatabaseRecord& record, bool includes_history);

  // Applies `mutate` to a copy of the current record, stores it and publishes it.
  absl::Status UpdateDatabase(control::DatabaseId id, const Mutation& mutate,
                              const control::Handover& handover = {});
  // Stores and publishes `record`, unless etcd has that version or a higher one. If two ready databases then
  // have one name, the one with the lower version gets its id appended.
  absl::Status AdoptRecord(DatabaseRecord record);
  // The next generation of the database. It is at least the wall-clock time in milliseconds, so one that
  // was assigned after a backup of etcd, even if no writer used it, is not assigned again after a restore.
  uint64_t MakeGeneration(const DatabaseRecord& record) const;
  // Purges the database if its creation was interrupted, its grace period is over, or a purge is unfinished.
  absl::Status PurgeIfDue(control::DatabaseId id);

  std::vector<Candidate> ListCandidates(control::NodeRole role) const;
  // The host that is up, has room for the assignment's reservations, and is least loaded.
  absl::StatusOr<std::string> ChooseHost(const control::Assignment& assignment) const;
  absl::Status CheckHostHasRoom(const std::string& host, const control::Assignment& assignment) const;

 private:
  // Excludes other operations on a name while it exists.
  class NameLock {
   public:
    NameLock(Fleet& fleet, std::string name);
    NameLock(const NameLock&) = delete;
    NameLock& operator=(const NameLock&) = delete;
    ~NameLock();

   private:
    Fleet& fleet_;
    const std::string name_;
  };

  absl::Status UpdateReadyDatabase(const std::string& name, const Mutation& mutate);
  // `mutate` may fill in `handover`, which is read afterwards.
  absl::Status UpdateLocked(control::DatabaseId id, const Mutation& mutate,
                            const control::Handover& handover = {});
  absl::Status StoreAndPublish(const DatabaseRecord& record, const control::Handover& handover = {});
  absl::Status CreateVolume(const control::Assignment& assignment);
  absl::Status PurgeLocked(control::DatabaseId id);
  // The most recently dropped database of this name, or null.
  const DatabaseRecord* FindDroppedDatabase(const std::string& name) const;
  std::string SetNewPassword(DatabaseRecord& record);
  int64_t GetWallTimeUs() const { return environment_.GetClock().GetWallTimeUs(); }

  const io::Environment environment_;
  StateStore& store_;
  NodeRegistry& nodes_;
  const FleetOptions options_;
  std::set<std::string> locked_names_;
  io::ConditionVariable name_unlocked_;
  io::FiberMutex schedule_mutex_;  // Makes checking and storing a reservation atomic.
  // Placements that are not stored yet, so that concurrent ones spread out.
  std::map<std::string, int64_t> pending_loads_;
};

}  // namespace tusker::controller
