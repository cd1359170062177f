#pragma once

#include "controller/fleet.h"
#include "storage_protocol/seeding.h"

namespace tusker::controller {

// The contents of a new database.
struct SeedPlan {
  control::Assignment settings;  // Of the source.
  storage::SeedOrigin origin;
  uint64_t estimated_bytes = 0;
};

// Creates databases whose storage nodes build their volumes from the contents of another. Such a database
// stays in kCreating until four copies are complete, so one whose seeding is interrupted is purged.
class Seeder {
 public:
  // Of the slowest copy, in its current stage.
  struct Progress {
    storage::SeedStage stage = storage::SeedStage::kCopyingPages;
    uint64_t done_bytes = 0;
    uint64_t total_bytes = 0;
  };

  Seeder(StateStore& store, NodeRegistry& nodes, Fleet& fleet)
      : store_(store), nodes_(nodes), fleet_(fleet) {}

  // Returns once the record and the receipt are stored. The work goes on in the background.
  absl::Status StartSeeding(const Fleet::Creation& creation, const SeedPlan& plan, const Receipt& receipt);
  // Fails if the seeding has.
  absl::StatusOr<Progress> GetProgress(control::DatabaseId id) const;

 private:
  struct Copy;

  absl::Status SeedVolume(const control::Assignment& assignment, const SeedPlan& plan, int64_t term);
  void PollCopy(const storage::SeedVolumeRequest& request, Copy& copy);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  std::map<control::DatabaseId, absl::StatusOr<Progress>> seedings_;  // Running, or recently failed.
};

}  // namespace tusker::controller
