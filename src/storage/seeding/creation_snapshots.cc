#include "storage/seeding/creation_snapshots.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/copy/peer_service.h"

namespace tusker::storage {
namespace {

// Of peer_timeout_ns.
constexpr int64_t kIdleTimeoutFactor = 15;

}  // namespace

void CreationSnapshots::AddSnapshot(VolumeId volume_id, Lsn lsn,
                                    const std::vector<std::unique_ptr<PageShard>>& shards) {
  RemoveSnapshot(volume_id);
  Snapshot snapshot{lsn};
  for (const std::unique_ptr<PageShard>& shard : shards) {
    TUSKER_CHECK(shard->GetCheckpointLsn() == lsn);
    ShardOptions options = shard->GetOptions();
    options.store_id = context_.environment.random.GenerateUint64() | 1;
    absl::StatusOr<PublishedPages> pinned = shard->PinRoot(options.store_id, lsn, [] { return false; });
    if (!pinned.ok()) {
      LogWarning("volume {}: its first image will be read beside its writer: {}", volume_id,
                 GetStatusMessage(pinned.status()));
      break;
    }
    const std::shared_ptr<PageService> pages = PageShard(context_, options, *std::move(pinned)).GetPages();
    pages->GetStore().StopMerging();
    snapshot.pages_by_slice[options.slice_index] = pages;
  }
  snapshot.use_time_ns = context_.fibers.GetNowNs();
  snapshots_[volume_id] = std::move(snapshot);
  if (!std::exchange(is_expiring_, true)) context_.fibers.Start([this] { ExpireSnapshots(); });
}

std::optional<Lsn> CreationSnapshots::FindSnapshotLsn(VolumeId volume_id) const {
  const auto position = snapshots_.find(volume_id);
  return position != snapshots_.end() ? std::optional(position->second.lsn) : std::nullopt;
}

absl::StatusOr<FetchPagesReply> CreationSnapshots::FetchPages(VolumeId volume_id, uint32_t slice_index,
                                                              const FetchPagesRequest& request) {
  const auto position = snapshots_.find(volume_id);
  if (position == snapshots_.end() || position->second.lsn != request.min_lsn ||
      !position->second.pages_by_slice.contains(slice_index))
    return absl::NotFoundError(fmt::format("this node has no snapshot of volume {}", volume_id));
  position->second.use_time_ns = context_.fibers.GetNowNs();
  const std::shared_ptr<PageService> pages = position->second.pages_by_slice.at(slice_index);
  return CollectIntactPages(context_, *pages, request);
}

void CreationSnapshots::RemoveSnapshot(VolumeId volume_id) {
  const auto entry = snapshots_.extract(volume_id);
  if (entry.empty()) return;
  for (const auto& [slice_index, pages] : entry.mapped().pages_by_slice) {
    pages->Cancel();
    pages->GetStore().DeleteFiles();
  }
}

void CreationSnapshots::ExpireSnapshots() {
  const int64_t timeout_ns = context_.options.peer_timeout_ns;
  while (!snapshots_.empty() && context_.fibers.Sleep(timeout_ns)) {
    const bool has_room = context_.disk_budget.CheckRoom(kSeedingFloor).ok();
    std::vector<VolumeId> expired_ids;
    for (const auto& [volume_id, snapshot] : snapshots_) {
      if (!has_room || context_.fibers.GetNowNs() - snapshot.use_time_ns > kIdleTimeoutFactor * timeout_ns)
        expired_ids.push_back(volume_id);
    }
    for (const VolumeId volume_id : expired_ids) {
      CountRarePath("creation_snapshot_expired");
      RemoveSnapshot(volume_id);
    }
  }
  is_expiring_ = false;
}

}  // namespace tusker::storage
