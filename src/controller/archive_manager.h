#pragma once

#include <nlohmann/json_fwd.hpp>

#include "archive/restore_point.h"
#include "controller/archive_catalog.h"
#include "controller/clone_plan.h"
#include "controller/seeder.h"
#include "service/metrics.h"
#include "storage_protocol/archiving.h"

namespace tusker::controller {

// Chooses the storage node that archives each database, watches its lag, and plans restores.
class ArchiveManager {
 public:
  // With an empty `location`, nothing is archived.
  ArchiveManager(const io::Environment& environment, StateStore& store, NodeRegistry& nodes,
                 const storage::ArchiveLocation& location, DataKeys data_keys)
      : environment_(environment),
        store_(store),
        nodes_(nodes),
        location_(location),
        data_keys_(std::move(data_keys)),
        backend_(archive::OpenBackend(environment.disk, location)),
        catalog_(environment, store, backend_) {}

  bool IsEnabled() const { return !location_.path.empty(); }
  // `archive`, which is null without one, and `archive_error` if this controller cannot use it.
  nlohmann::json DescribeLocation() const;
  void AddSamples(std::vector<service::Sample>& samples) const;

  // These park.
  void AssignTasks();
  void SaveCatalog();
  absl::StatusOr<nlohmann::json> DescribeArchive(const std::string& name, const TokenRecord& token);
  // For a dropped volume; see Fleet::ArchiveCheck. Marks the archive if that can restore the last commit.
  absl::Status PreparePurge(const DatabaseRecord& record);
  // `time_us` may be archive::kLatestTimeUs.
  absl::StatusOr<SeedPlan> PlanRestore(const std::string& name, const TokenRecord& token,
                                       int64_t time_us) const;
  // Parks. No value if it is unknown, or the cluster has no archive.
  std::optional<int> FindRetentionSeconds(control::DatabaseId id) const {
    return IsEnabled() ? catalog_.FindRetentionSeconds(id) : std::nullopt;
  }

 private:
  struct Archiver {
    std::string node_name;
    int64_t current_time_ns = 0;  // When its copy last was current.
  };

  // Returns false, and has the archiver check its objects, unless an image and the log lead to the last of
  // them.
  bool CheckObjects(control::DatabaseId id, const archive::VolumeIndex& index);
  void RequestListing(control::DatabaseId id);
  // Waits, for a limited time, until the archive has what the volume has committed. Returns the end of that,
  // if the volume's nodes can tell.
  std::optional<archive::Position> WaitForArchive(control::DatabaseId id) const;
  // A restore in place records its time before the replaced compute stops. Returns the database that `source`
  // replaced, if that still committed after `time_us`. Parks.
  absl::StatusOr<std::optional<control::DatabaseId>> FindServingPredecessor(
      const ArchiveCatalog::Source& source, const std::string& name, int64_t time_us) const;
  Abandonment FindAbandonment(control::DatabaseId id, const archive::RestorePoint& latest_point) const;
  // The lower of this controller's wall-clock time and the median of the storage nodes', or zero without any.
  int64_t GetConfirmedTimeUs() const;
  // A new database is not archived before it has an entry, for as long as the catalog makes progress.
  bool WaitsForEntry(const DatabaseRecord& record) const;
  std::map<std::string, std::vector<storage::LogHold>> GroupHoldsByNode() const;
  Archiver ChooseArchiver(const control::Assignment& assignment);
  absl::StatusOr<ArchiveCatalog::Source> FindDatabase(const std::string& name, const TokenRecord& token,
                                                      int64_t time_us) const;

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
  std::map<control::DatabaseId, uint64_t> listing_versions_;
  // When each database began to wait for its entry, or no time while it is being created.
  std::map<control::DatabaseId, std::optional<int64_t>> entry_wait_times_ns_;
  std::vector<storage::LogHold> holds_;
  int64_t holds_term_ = 0;  // In which `holds_` were reported.
  uint64_t gap_count_ = 0;
};

}  // namespace tusker::controller
