#pragma once

#include "archive/restore_point.h"
#include "controller/catalog_reader.h"
#include "controller/clone_plan.h"

namespace tusker::controller {

// Chooses the database, the image and the log that one restore reads. It changes nothing.
class RestorePlanner {
 public:
  // What the database's archiver last reported.
  struct ArchiverState {
    storage::Lsn archived_lsn = 0;  // Zero unless it has unarchived log.
    std::string error;
  };
  using ArchiverStateSource = std::function<ArchiverState(control::DatabaseId)>;

  RestorePlanner(io::Clock& clock, const StateStore& store, NodeRegistry& nodes,
                 const storage::ArchiveLocation& location, const DataKeys& data_keys,
                 const std::shared_ptr<archive::Backend>& backend, ArchiverStateSource get_archiver_state)
      : clock_(clock),
        store_(store),
        nodes_(nodes),
        location_(location),
        data_keys_(data_keys),
        backend_(backend),
        catalog_(clock, store, backend),
        get_archiver_state_(std::move(get_archiver_state)) {}

  // `name` may be NAME.ID, and `time_us` archive::kLatestTimeUs. Parks for as long as the archive makes
  // progress.
  absl::StatusOr<SeedPlan> PlanRestore(const std::string& name, const TokenRecord& token,
                                       int64_t time_us) const;

 private:
  // What the volume's storage nodes show.
  struct VolumeEnd {
    archive::Position position;      // The highest commit point, or zero if no copy answers.
    bool is_proven = false;          // It covers every commit that was acknowledged before the call.
    bool has_undecided_log = false;  // The copies have later log, which may have been acknowledged.
  };

  archive::ObjectStore OpenStore(control::DatabaseId id) const {
    return archive::OpenVolumeStore(backend_, id, data_keys_);
  }
  VolumeEnd InspectVolume(control::DatabaseId id) const;
  // Returns once the archive can restore `end`, or has stopped advancing. `index` may be an earlier listing.
  // Without `needs_image`, it suffices that the archive has that log.
  absl::StatusOr<archive::VolumeIndex> WaitForArchive(control::DatabaseId id, int64_t time_us,
                                                      const archive::Position& end,
                                                      std::optional<archive::VolumeIndex> index,
                                                      bool needs_image = true) const;
  absl::StatusOr<archive::RestorePoint> FindPointAtTime(control::DatabaseId id, int64_t time_us) const;
  // Sets `may_lack_commits` if nothing proves that the point has the source's last commit.
  absl::StatusOr<archive::RestorePoint> FindLatestPoint(control::DatabaseId id, bool& may_lack_commits) const;
  absl::Status CheckNotAbandoned(control::DatabaseId id, const archive::RestorePoint& point,
                                 bool has_recovery_marker) const;
  // A restore in place records its time before the replaced compute stops. Returns the database that `source`
  // replaced, if that still committed after `time_us`.
  absl::StatusOr<std::optional<control::DatabaseId>> FindServingPredecessor(
      const CatalogReader::Source& source, const std::string& name, int64_t time_us) const;

  io::Clock& clock_;
  const StateStore& store_;
  NodeRegistry& nodes_;
  const storage::ArchiveLocation& location_;
  const DataKeys& data_keys_;
  const std::shared_ptr<archive::Backend> backend_;
  const CatalogReader catalog_;
  const ArchiverStateSource get_archiver_state_;
};

}  // namespace tusker::controller
