#pragma once

#include <nlohmann/json_fwd.hpp>

#include "controller/archive_catalog.h"
#include "controller/seeder.h"
#include "service/metrics.h"
#include "storage_protocol/archiving.h"

namespace tusker::controller {

// Chooses the storage node that archives each database, watches its lag, and plans restores.
class ArchiveManager {
 public:
  // With an empty `directory`, nothing is archived.
  ArchiveManager(const io::Environment& environment, StateStore& store, NodeRegistry& nodes,
                 const std::string& directory)
      : environment_(environment),
        store_(store),
        nodes_(nodes),
        directory_(directory),
        catalog_(environment, store, directory) {}

  bool IsEnabled() const { return !directory_.empty(); }
  void AddSamples(std::vector<service::Sample>& samples) const;

  // These park.
  void AssignTasks();
  void SaveCatalog();
  absl::StatusOr<nlohmann::json> DescribeArchive(const std::string& name) const;
  // True if the archive can restore the last commit that the volume has now.
  bool HasWholeLog(const DatabaseRecord& record) const;
  // `time_us` may be archive::kLatestTimeUs.
  absl::StatusOr<SeedPlan> PlanRestore(const std::string& name, int64_t time_us) const;

 private:
  struct Archiver {
    std::string node_name;
    int64_t current_time_ns = 0;  // When its copy last was current.
  };

  Archiver ChooseArchiver(const control::Assignment& assignment);
  absl::StatusOr<control::Assignment> FindDatabase(const std::string& name, int64_t time_us) const;

  const io::Environment environment_;
  StateStore& store_;
  NodeRegistry& nodes_;
  const std::string directory_;
  ArchiveCatalog catalog_;
  absl::Status catalog_status_;
  std::map<control::DatabaseId, Archiver> archivers_;
  std::map<control::DatabaseId, storage::ArchiveLag> lags_;
  uint64_t gap_count_ = 0;
};

}  // namespace tusker::controller
