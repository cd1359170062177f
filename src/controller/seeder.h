#pragma once

#include "controller/fleet.h"
#include "storage_protocol/seeding.h"

namespace tusker::controller {

// The contents of a new database.
struct SeedPlan {
  control::Assignment settings;  // Of the source.
  storage::SeedOrigin origin;
  uint64_t estimated_bytes = 0;
  std::optional<RestoredMoment> moment;
};

// Creates databases whose storage nodes build their volumes from the contents of another. Such a database
// stays in kCreating until four copies and the archive's first image are complete. Its record has all that
// a later leader needs to continue.
class Seeder {
 public:
  // Of the slowest copy, in its current stage.
  struct Progress {
    storage::SeedStage stage = storage::SeedStage::kCopyingPages;
    uint64_t done_bytes = 0;
    uint64_t total_bytes = 0;
    bool is_archiving = false;      // The copies are complete, and the bytes are those of the first image.
    uint64_t bytes_per_second = 0;  // Zero while it is unknown.
  };

  // `archive` is empty if the cluster has no archive.
  Seeder(StateStore& store, NodeRegistry& nodes, Fleet& fleet, storage::ArchiveLocation archive)
      : store_(store), nodes_(nodes), fleet_(fleet), archive_(std::move(archive)) {}

  // Returns once the record and the receipt are stored. The work goes on in the background.
  absl::Status StartSeeding(const Fleet::Creation& creation, const SeedPlan& plan, const Receipt& receipt);
  // Continues the seedings that an earlier leader, or a failed write to etcd, has left unfinished.
  void ResumeSeedings();
  // Fails if the seeding has.
  absl::StatusOr<Progress> GetProgress(control::DatabaseId id) const;

 private:
  struct Copy;
  struct RunningSeeding {
    Progress progress;
    // Of the first report of the current stage.
    int64_t start_time_ns = 0;
    uint64_t start_bytes = 0;
  };

  void SpawnSeeding(const DatabaseRecord& record, bool is_resumed);
  absl::Status SeedVolume(const DatabaseRecord& record, bool is_resumed, int64_t term);
  // Returns the stored end LSN, which is `end_lsn` unless there already is one.
  absl::StatusOr<storage::Lsn> SaveEndLsn(control::DatabaseId id, storage::Lsn end_lsn);
  void RecordProgress(control::DatabaseId id, Progress progress);
  bool IsInterrupted(control::DatabaseId id, int64_t term) const;
  absl::Status ArchiveFirstImage(storage::SeedVolumeRequest request, std::vector<Copy> copies,
                                 uint64_t estimated_bytes, int64_t term);
  void PollCopy(const storage::SeedVolumeRequest& request, Copy& copy);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  const storage::ArchiveLocation archive_;
  std::map<control::DatabaseId, RunningSeeding> seedings_;
  std::map<control::DatabaseId, absl::Status> recent_errors_;
};

}  // namespace tusker::controller
