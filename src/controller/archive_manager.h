#pragma once

#include <nlohmann/json.hpp>

#include "archive/restore_point.h"
#include "controller/archive_catalog.h"
#include "controller/archive_jobs.h"
#include "controller/clone_plan.h"
#include "controller/seeder.h"
#include "service/metrics.h"
#include "storage_protocol/archiving.h"

namespace tusker::controller {

// A request is neither done nor refused, and its client should repeat it. `reason` is for the user.
absl::Status MakeProgressError(const std::string& reason);
bool IsProgressError(const absl::Status& status);

// Chooses the storage node that archives each database, watches its lag, and reads the archive for the API.
class ArchiveManager {
 public:
  struct RestoreRequest {
    std::string name;  // It may be NAME.ID.
    TokenRecord token;
    int64_t time_us = 0;                  // It may be archive::kLatestTimeUs.
    control::DatabaseId replaced_id = 0;  // For a restore in place.
  };

  // With an empty `location`, nothing is archived.
  ArchiveManager(const io::Environment& environment, StateStore& store, NodeRegistry& nodes,
                 const storage::ArchiveLocation& location, DataKeys data_keys)
      : environment_(environment),
        store_(store),
        nodes_(nodes),
        location_(location),
        data_keys_(std::move(data_keys)),
        backend_(archive::OpenBackend(environment.disk, location)),
        catalog_(environment.GetClock(), store, location.path, backend_),
        description_jobs_(backend_, /*outage_timeout_ns=*/0),
        restore_jobs_(backend_, archive::kRestoreOutageTimeoutNs) {}

  bool IsEnabled() const { return !location_.path.empty(); }
  // `archive`, which is null without one, and `archive_error` if this controller cannot use it.
  nlohmann::json DescribeLocation() const;
  void AddSamples(std::vector<service::Sample>& samples) const;

  // These park.
  void AssignTasks();
  void SaveCatalog();
  // For a dropped volume; see Fleet::ArchiveCheck. Marks the archive if that can restore the last commit.
  absl::Status PreparePurge(const DatabaseRecord& record);
  // Records in the archive that a forced recovery is about to begin. Otherwise a restore after the loss of
  // the cluster could not tell that the archive ends in abandoned commits. Has a timeout.
  absl::Status AnnounceRecovery(const DatabaseRecord& record, const archive::RecoveryMarker& marker);
  // For a recovery that was announced and then not stored. Does not park.
  void WithdrawRecovery(control::DatabaseId id, const archive::RecoveryMarker& marker);
  // Records in the archive which forced recoveries are under way, and what the others have abandoned.
  void MarkRecoveries();
  // A `request_key` identifies the repetitions of one request. With one, both return MakeProgressError if
  // they take long, and a later call continues the work.
  absl::StatusOr<nlohmann::json> DescribeArchive(const std::string& name, const TokenRecord& token,
                                                 const std::string& request_key);
  absl::StatusOr<SeedPlan> PlanRestore(const RestoreRequest& request, const std::string& request_key);

 private:
  using TimeRanges = std::vector<archive::VolumeIndex::TimeRange>;
  struct Archiver {
    std::string node_name;
    int64_t current_time_ns = 0;                // When its copy last was current.
    uint64_t generation = 0;                    // Of the writer, at the last round.
    int64_t success_time_ns = current_time_ns;  // When it last worked, or the controller failed too.
  };

  // Returns false, and has the archiver check its objects, unless an image and the log lead to the last of
  // them.
  absl::StatusOr<bool> CheckObjects(control::DatabaseId id, const archive::ObjectStore& objects,
                                    const archive::VolumeIndex& index);
  void RequestListing(control::DatabaseId id);
  // Also true if it is no longer archived, and its objects remain.
  bool HasArchive(const DatabaseRecord& record) const;
  absl::Status MarkRecovery(control::DatabaseId id);
  absl::StatusOr<nlohmann::json> ReadDescription(const std::shared_ptr<archive::Backend>& backend,
                                                 const std::string& name, const TokenRecord& token);
  absl::StatusOr<TimeRanges> ListRestorableRanges(const std::shared_ptr<archive::Backend>& backend,
                                                  control::DatabaseId id);
  // The parts of the database's own `ranges` that a restore of `name` finds, and the same of the databases
  // that it was restored in place of.
  absl::StatusOr<TimeRanges> ListRangesOfName(const std::shared_ptr<archive::Backend>& backend,
                                              const std::string& name, control::DatabaseId id,
                                              TimeRanges ranges);
  // Since the previous round, in which the writer had `previous_generation`.
  storage::ClockSkew GetWriterSkew(const DatabaseRecord& record, uint64_t previous_generation) const;
  std::string MakeJobKey(const std::string& request_key) const;
  // The lower of this controller's wall-clock time and the median of the storage nodes', or zero without any.
  int64_t GetConfirmedTimeUs() const;
  // A new database is not archived before it has an entry, for as long as the catalog makes progress.
  bool WaitsForEntry(const DatabaseRecord& record) const;
  // Holds all log of those that are to be archived, and of which the previous round has no hold.
  void HoldUnreportedVolumes();
  std::map<std::string, std::vector<storage::LogHold>> GroupHoldsByNode(
      const std::vector<storage::LogHold>& holds) const;
  Archiver ChooseArchiver(const control::Assignment& assignment);
  // For a database that is no longer archived. Empty if none of its nodes is up.
  std::string ChooseReencryptingNode(const control::Assignment& assignment) const;

  const io::Environment environment_;
  StateStore& store_;
  NodeRegistry& nodes_;
  const storage::ArchiveLocation location_;
  const DataKeys data_keys_;
  const std::shared_ptr<archive::Backend> backend_;
  ArchiveCatalog catalog_;
  absl::Status catalog_status_;
  std::map<control::DatabaseId, Archiver> archivers_;
  std::map<control::DatabaseId, storage::ArchiveLag> lags_;
  int64_t lags_time_ns_ = 0;  // When they were requested.
  std::map<control::DatabaseId, uint64_t> listing_versions_;
  // When each database began to wait for its entry, or no time while it is being created.
  std::map<control::DatabaseId, std::optional<int64_t>> entry_wait_times_ns_;
  std::vector<storage::LogHold> holds_;
  std::vector<storage::LogHold> idle_holds_;
  int64_t holds_term_ = 0;  // In which `holds_` were reported.
  uint64_t gap_count_ = 0;
  ArchiveJobs<nlohmann::json> description_jobs_;
  ArchiveJobs<SeedPlan> restore_jobs_;
  // Of databases that have had a forced recovery: whether its outcome was known when the archive was marked.
  std::map<control::DatabaseId, bool> marked_recoveries_;
};

}  // namespace tusker::controller
