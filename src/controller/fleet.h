#pragma once

#include <functional>
#include <optional>
#include <string>

#include "controller/database_names.h"
#include "controller/host_chooser.h"
#include "controller/keyed_mutex.h"
#include "controller/storage_loads.h"

namespace tusker::controller {

struct FleetOptions {
  // Supplies the cluster-wide settings of new databases.
  control::Assignment defaults;
  int64_t drop_grace_period_ns = 24 * 3600 * kSecond;
  bool has_archive = false;
};

// A field without a value keeps its current one, or its default.
struct DatabaseSettings {
  std::optional<int> min_units;
  std::optional<int> max_units;
  std::optional<int> storage_quota_mib;
  std::optional<int> hold_seconds;
  std::optional<int> cpu_percent;
  std::optional<int> archive_retention_seconds;
  std::optional<int> min_replicas;
  std::optional<int> max_replicas;
  std::optional<std::string> isolation;  // Only for a new database.
};

absl::Status ValidateDatabaseName(const std::string& name);
absl::Status MakeNotFoundError(const std::string& name);

// The operations on databases. Each parks the calling fiber. Those on one name run one at a time. An
// operation stores its receipt with the write that makes it take effect.
class Fleet {
 public:
  using Mutation = std::function<absl::Status(DatabaseRecord&)>;
  // What goes with the change of a record. A mutation may still fill it in.
  struct Update {
    Receipt receipt;
    control::Handover handover;
    absl::Status* agent_refusal = nullptr;  // Receives the result of NodeRegistry::PublishDatabase.
    // With kSilentHostHandoverId: finishes or calls off the tentative change, once it is stored.
    std::function<absl::Status()> decide_failover;
  };
  // Succeeds if the archive has every commit of a dropped database. Fails with kFailedPrecondition if opening
  // its volume again may help, because that tells the storage nodes the last commit.
  using ArchiveCheck = absl::FunctionRef<absl::Status(const DatabaseRecord&)>;
  struct Creation {
    control::DatabaseId id = 0;
    std::string name;
    DatabaseSettings settings;
    std::string password;
    // If not zero, the database that has the name. The new one replaces it, and takes its settings and
    // password.
    control::DatabaseId replaced_id = 0;
    std::optional<SeedingState> seeding;
    control::DatabaseId branch_root_id = 0;  // If not zero, it has the members of its source.
  };

  Fleet(const io::Environment& environment, StateStore& store, NodeRegistry& nodes, HostChooser& hosts,
        StorageLoads& storage_loads, FleetOptions options)
      : environment_(environment),
        store_(store),
        nodes_(nodes),
        hosts_(hosts),
        storage_loads_(storage_loads),
        options_(std::move(options)) {}

  absl::Status CreateDatabase(const std::string& name, const DatabaseSettings& settings,
                              const std::string& password, const Receipt& receipt);
  // Stores a record in kCreating that inherits the owner and the limits of `source`. Until EndSeededDatabase,
  // its name is taken, and only DropDatabase purges it.
  absl::StatusOr<control::Assignment> BeginSeededDatabase(const Creation& creation,
                                                          const control::Assignment& source,
                                                          const Receipt& receipt);
  // The same for the record of an earlier leader. Returns false if another seeding has its name. Never parks.
  bool ResumeSeededDatabase(const control::Assignment& assignment);
  absl::Status SaveSeedingState(control::DatabaseId id, const SeedingState& state);
  // Makes the database ready if `seeding_status` is OK. Otherwise no leader resumes it, unless `term` has
  // ended.
  absl::Status EndSeededDatabase(const Creation& creation, const control::Assignment& assignment,
                                 const absl::Status& seeding_status, int64_t term);
  absl::Status SetPassword(const std::string& name, const std::string& password, const Receipt& receipt);
  // Both return the id of the database that they have changed.
  absl::StatusOr<control::DatabaseId> DropDatabase(const DatabaseReference& reference, bool purges,
                                                   const Receipt& receipt);
  absl::StatusOr<control::DatabaseId> UndropDatabase(const DatabaseReference& reference,
                                                     const Receipt& receipt);
  // Purges a dropped database without waiting for the archive. `reference` must have the id.
  absl::StatusOr<control::DatabaseId> ForcePurge(const DatabaseReference& reference, const Receipt& receipt);
  // Parks, for a limited time, while a compute of the dropped database may still commit. Returns false if one
  // still may.
  bool WaitUntilFenced(control::DatabaseId id) const;
  // Parks. Whether the database's compute or agent answers, and so knows its present password.
  bool IsPasswordDelivered(const DatabaseRecord& record);
  absl::Status ChangeSettings(const std::string& name, const DatabaseSettings& settings,
                              const Receipt& receipt);
  // Returns its id. Refuses a schedule that the database's host could not honor, or whose statements are
  // wrong.
  absl::StatusOr<uint64_t> AddSchedule(const std::string& name, control::Schedule schedule,
                                       const Receipt& receipt);
  absl::Status RemoveSchedule(const std::string& name, uint64_t schedule_id, const Receipt& receipt);

  // Lets a database that does not serve open once while assuming fewer nodes with old copies. `announce`
  // may park, and must succeed first.
  absl::Status StartRecovery(const std::string& name, int max_rollback_nodes, const Receipt& receipt,
                             absl::FunctionRef<absl::Status(const DatabaseRecord&)> announce);
  // Removes the settings that are for one opening from the databases that now serve.
  void ClearOpeningSettings();
  // Fills in `recovery_history` for the recoveries that have ended.
  void SaveRecoveryOutcomes();
  // Starts the databases that were restored in place, once no dropped database of their names can commit.
  void ReleaseWithheldAssignments();

  // Fails with kUnavailable if `record` may be from a snapshot of etcd. Its name may then be another
  // database's, its password may have been replaced, and the newer record would undo a change.
  absl::Status CheckRecordIsCurrent(const DatabaseRecord& record) const;
  absl::Status CheckNameIsFree(const std::string& name) const;
  absl::StatusOr<DatabaseRecord> GetReadyDatabase(const std::string& name) const;
  control::ComputeDescription DescribeCompute(const DatabaseRecord& record, bool includes_history);

  // Applies `mutate` to a copy of the current record, stores it and publishes it.
  absl::Status UpdateDatabase(control::DatabaseId id, const Mutation& mutate,
                              const control::Handover& handover = {});
  // Runs `work` under the lock of the database's name.
  absl::Status RunLocked(control::DatabaseId id, absl::FunctionRef<absl::Status()> work);
  // Like UpdateDatabase, for a caller that holds the lock of the database's name.
  absl::Status UpdateLocked(control::DatabaseId id, const Update& update, const Mutation& mutate);
  StorageLoads& GetStorageLoads() const { return storage_loads_; }
  KeyedMutex::Lock LockName(std::string name) { return {name_mutex_, std::move(name)}; }
  // Does nothing if the record has changed since `planned` was read.
  void StartMembershipChange(const DatabaseRecord& planned, std::vector<storage::Member> next_members);
  // Stores and publishes `record`, unless GetStoredVersion is at least its version. If two ready databases
  // then have one name, the one with the lower version gets its id appended.
  absl::Status AdoptRecord(DatabaseRecord record);
  // Like AdoptRecord, but as if the record were a snapshot's: it is published only once it is audited. Does
  // nothing if another database has its name.
  absl::Status StoreUnconfirmedRecord(DatabaseRecord record);
  // Frees the name of a record whose version is below `newer_version`, and which a newer one may replace.
  // Nothing is published, and neither its version nor its generation changes.
  absl::Status ReleaseOutdatedName(control::DatabaseId id, uint64_t newer_version);
  // A copy's record must have a higher version to replace what etcd has.
  uint64_t GetStoredVersion(control::DatabaseId id) const;
  // The next generation of the database. It is at least the wall-clock time in milliseconds, so one that
  // was assigned after a backup of etcd, even if no writer used it, is not assigned again after a restore.
  uint64_t MakeGeneration(const DatabaseRecord& record) const;
  // Purges the database if its creation was interrupted, its grace period is over, or a purge is unfinished.
  absl::Status PurgeIfDue(control::DatabaseId id, ArchiveCheck check_archive);
  // True if PurgeIfDue may call `check_archive`.
  bool NeedsArchiveCheck(const DatabaseRecord& record) const {
    return record.state == DatabaseState::kDropped && IsArchived(record);
  }
  // For a dropped database, whose grace period runs only while this is called every second. PurgeIfDue calls
  // it too. Never parks.
  void AdvanceGraceTimer(const DatabaseRecord& record);
  // Returns why the purge of a dropped database is overdue, or an empty text.
  std::string DescribePurgeDelay(const DatabaseRecord& record) const;
  // True while the database has recently left `move_source_host`, and does not serve yet.
  bool IsMoveUnsettled(const DatabaseRecord& record) const;
  // Whether the compute serves, but commits wait for storage nodes. Returns the reason, or an empty text.
  std::string DescribeStall(const DatabaseRecord& record) const;
  std::string DescribeScheduleRisk(const DatabaseRecord& record) const {
    return hosts_.DescribeScheduleRisk(record);
  }

 private:
  static constexpr int kMaxUnits = 1024;
  static constexpr int64_t kStorageCallTimeoutNs = 10 * kSecond;

  // Of a dropped database.
  struct PendingPurge {
    int64_t drop_time_us = 0;     // Identifies the drop.
    int64_t grace_start_ns = 0;   // The wall clock may jump, so it never ends a grace period.
    int64_t tick_time_ns = 0;     // Of the last AdvanceGraceTimer.
    std::string reason;           // Why the purge waits.
    bool was_archived = false;    // A check has succeeded since the drop.
    int64_t next_opening_ns = 0;  // Zero until a check asks for an opening.
    int64_t next_warning_ns = 0;
  };

  absl::Status ApplySettings(const DatabaseSettings& settings, DatabaseRecord& record) const;
  absl::Status ApplyReplicaSettings(const DatabaseSettings& settings, control::Assignment& assignment) const;
  // For how long the purge of a dropped database has been due under this leader. Negative before that.
  int64_t GetPurgeWaitTimeUs(const DatabaseRecord& record) const;
  void MeasureGracePeriod(const DatabaseRecord& record);
  // Opens the volume again if the checks keep asking for that.
  void RecordArchiveCheck(const DatabaseRecord& record, const absl::Status& status);
  // Parks. A node that has just died still counts as up, so the chosen ones are asked.
  absl::StatusOr<std::vector<storage::Member>> ChooseAnsweringMembers(control::DatabaseId id);
  // These four need the lock of the database's name.
  absl::StatusOr<control::Assignment> StoreNewRecord(const Creation& creation,
                                                     const control::Assignment& defaults,
                                                     const Receipt& receipt);
  absl::Status MarkReady(const control::Assignment& assignment, const Receipt& receipt);
  absl::StatusOr<control::Assignment> StoreReplacementRecord(const Creation& creation,
                                                             const Receipt& receipt);
  // Drops the replaced database and makes the seeded one ready, in one transaction.
  absl::Status ReplaceDatabase(const Creation& creation);
  absl::StatusOr<DatabaseRecord> GetReplacedDatabase(const Creation& creation) const;
  // The other host to which the database's tentative change moves it, or an empty text.
  std::string GetUndecidedHost(const DatabaseRecord& record) const;
  void RaiseVersion(DatabaseRecord& record) const;
  absl::Status UpdateReadyDatabase(const std::string& name, const Receipt& receipt, const Mutation& mutate);
  absl::Status StoreAndPublish(const DatabaseRecord& record, const Update& update);
  absl::Status CreateVolume(const control::Assignment& assignment);
  absl::Status CheckPrewarmSql(const std::string& name, const control::Schedule& schedule);
  absl::Status PurgeLocked(control::DatabaseId id, const Receipt& receipt);
  bool DeleteCopy(const DatabaseRecord& record, const storage::Member& member);
  absl::Status DropLocked(control::DatabaseId id, bool purges, const Receipt& receipt);
  bool IsArchived(const DatabaseRecord& record) const {
    return options_.has_archive && record.archive_retention_seconds != 0;
  }
  absl::Status MarkPurging(control::DatabaseId id, const Receipt& receipt, bool is_abandoned_creation);
  // Before a database takes `name`, so that a command that names it cannot mean a failed creation instead.
  absl::Status AbandonFailedCreations(const std::string& name);
  absl::StatusOr<const DatabaseRecord*> FindDatabaseToDrop(const DatabaseReference& reference,
                                                           bool purges) const;
  std::vector<const DatabaseRecord*> FindDatabases(const DatabaseReference& reference,
                                                   DatabaseState state) const;
  bool IsSeeding(const control::Assignment& assignment) const;
  pgwire::ScramVerifier MakeVerifier(const std::string& password) const;
  int64_t GetWallTimeUs() const { return environment_.GetClock().GetWallTimeUs(); }

  const io::Environment environment_;
  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  StorageLoads& storage_loads_;
  const FleetOptions options_;
  KeyedMutex name_mutex_;
  std::map<std::string, control::DatabaseId> seeding_ids_;  // By name.
  std::map<control::DatabaseId, PendingPurge> pending_purges_;
};

}  // namespace tusker::controller
