#include "storage/seeding/source_root.h"

#include "common/fault_injection.h"
#include "storage_protocol/forced_openings.h"

namespace tusker::storage {

absl::StatusOr<PublishedPages> PinSourceRoot(const std::shared_ptr<VolumeCopy>& source,
                                             const SeedOrigin& origin, VolumeId owner_id) {
  const auto make_error = [] {
    return absl::FailedPreconditionError("this node has no complete copy of the source");
  };
  if (source == nullptr) return make_error();
  StoredVolume& stored = source->GetStored();
  if (!stored.HasWholePages())
    return absl::FailedPreconditionError("the source's pages have just moved to slices; repeat the clone");
  return stored.GetShard().PinRoot(owner_id, origin.start_lsn, [&]() -> absl::StatusOr<bool> {
    const History& history = stored.GetLog().GetHistory();
    if (source->GetTrust() == Trust::kEmpty || history.empty()) return make_error();
    // The pages of a copy that has missed a recovery can be ahead of its log, and abandoned.
    if ((stored.HasDivergedFrom(origin.history) || HasLaterForcedOpening(origin.history, history) ||
         HasLaterForcedOpening(history, origin.history)) &&
        !IsMutationEnabled("link_abandoned_pages"))
      return absl::FailedPreconditionError("this node's copy of the source is of another recovery");
    if (stored.GetShard().GetCheckpointLsn() < origin.start_lsn) source->StartCheckpoint();
    return source->IsCheckpointing() && !source->IsCheckpointBlocked() && !source->IsOutOfSpace();
  });
}

}  // namespace tusker::storage
