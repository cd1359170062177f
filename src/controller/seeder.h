#pragma once

#include "controller/fleet.h"
#include "controller/rollback_detector.h"
#include "storage_protocol/seeding.h"

namespace tusker::controller {

// The contents of a new database.
struct SeedPlan {
  control::Assignment settings;  // Of the source.
  storage::SeedOrigin origin;
  uint64_t estimated_bytes = 0;
  std::optional<RestoredMoment> moment;
  std::optional<int> retention_seconds;    // Of the source, if it is known.
  control::DatabaseId replaced_id = 0;     // For a restore in place: the database that served at its request.
  control::DatabaseId branch_root_id = 0;  // See DatabaseRecord.
  std::string branch_obstacle;             // Why a clone that was to be a branch is a full copy.
};

// Creates databases whose storage nodes build their volumes from the contents of another. Such a database
// stays in kCreating until four copies of the log and of each slice are complete, and unless it is a branch,
// the archive's first image. It is purged if its seeding fails.
class Seeder {
 public:
  // Of the slowest copy, in its current stage.
  struct Progress {
    storage::SeedStage stage = storage::SeedStage::kCopyingPages;
    uint64_t done_bytes = 0;
    uint64_t total_bytes = 0;
    bool is_archiving = false;  // The copies are complete, and the bytes are those of the first image.
  };

  // `archive` is empty if the cluster has no archive.
  Seeder(StateStore& store, NodeRegistry& nodes, Fleet& fleet, RollbackDetector& rollbacks,
         storage::ArchiveLocation archive)
      : store_(store), nodes_(nodes), fleet_(fleet), rollbacks_(rollbacks), archive_(std::move(archive)) {}

  // Returns once the record and the receipt are stored. The work goes on in the background.
  absl::Status StartSeeding(Fleet::Creation creation, const SeedPlan& plan, const Receipt& receipt);
  // Takes over the seedings of earlier leaders.
  void ResumeSeedings();
  // Fails if the seeding has.
  absl::StatusOr<Progress> GetProgress(control::DatabaseId id) const;

 private:
  struct Copy;

  // True if those of `copies` that pass `is_counted` include four log members, and four members of each
  // slice.
  static bool HasQuorums(const storage::SeedVolumeRequest& request, const std::vector<Copy>& copies,
                         absl::FunctionRef<bool(const Copy&)> is_counted);
  bool IsArchived(const DatabaseRecord& record) const {
    return !archive_.path.empty() && record.archive_retention_seconds != 0;
  }

  // `is_resumed` is true for the seeding of an earlier leader.
  void StartFiber(const Fleet::Creation& creation, const control::Assignment& assignment, bool is_resumed);
  absl::Status RunSeeding(const control::Assignment& assignment, SeedingState state, bool is_resumed,
                          int64_t term);
  // Whether the record may be from an etcd snapshot that predates the end of the creation.
  bool MayHaveEnded(control::DatabaseId id, int64_t term);
  // Returns once none of the members is at its limit of seedings. A clone that has waited is planned again.
  absl::Status WaitForTurn(const control::Assignment& assignment, SeedingState& state, bool is_resumed,
                           int64_t term);
  // Without a source in the origin of `state`, the nodes start nothing, and only continue what they have.
  absl::Status SeedVolume(const control::Assignment& assignment, SeedingState state, int64_t term);
  bool IsInterrupted(control::DatabaseId id, int64_t term) const;
  absl::Status ArchiveFirstImage(storage::SeedVolumeRequest request, std::vector<Copy> copies,
                                 uint64_t estimated_bytes, int64_t term);
  void PollCopy(const storage::SeedVolumeRequest& request, Copy& copy);
  // If too few `copies` of a restore are left, starts those again that their nodes have lost, once each.
  // Those of a clone would get pages from after the end LSN.
  void RestartLostCopies(storage::SeedVolumeRequest request, std::vector<Copy>& copies, int64_t term);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  RollbackDetector& rollbacks_;
  const storage::ArchiveLocation archive_;
  std::map<control::DatabaseId, absl::StatusOr<Progress>> seedings_;  // Running, or recently failed.
  std::map<std::string, int> seeding_counts_;                         // By storage node.
};

}  // namespace tusker::controller
