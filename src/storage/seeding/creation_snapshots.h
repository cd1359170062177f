// The pages of new branches as of their creation. A branch serves before it has an image, and one that is
// read beside a writer restores nothing before its end. So the first image is read from here.
//
// A snapshot ends when it is unused for a while, the disk is low on space, or the node restarts. The image
// then continues with the current pages. Log thread only.
#pragma once

#include "absl/container/btree_map.h"
#include "storage/shard/page_shard.h"

namespace tusker::storage {

class CreationSnapshots {
 public:
  explicit CreationSnapshots(NodeContext& context) : context_(context) {}

  // Pins the roots of the volume's `shards` on this node, which are checkpointed at `lsn`. Parks.
  void AddSnapshot(VolumeId volume_id, Lsn lsn, const std::vector<std::unique_ptr<PageShard>>& shards);
  // Never parks.
  std::optional<Lsn> FindSnapshotLsn(VolumeId volume_id) const;
  size_t GetSnapshotCount() const { return snapshots_.size(); }
  // Fails with kNotFound unless a snapshot has that slice. Parks.
  absl::StatusOr<FetchPagesReply> FetchPages(VolumeId volume_id, uint32_t slice_index,
                                             const FetchPagesRequest& request);
  // Returns once its files are gone. Parks.
  void RemoveSnapshot(VolumeId volume_id);

 private:
  struct Snapshot {
    Lsn lsn = 0;
    int64_t use_time_ns = 0;
    absl::btree_map<uint32_t, std::shared_ptr<PageService>> pages_by_slice;
  };

  void ExpireSnapshots();

  NodeContext& context_;
  absl::btree_map<VolumeId, Snapshot> snapshots_;
  bool is_expiring_ = false;
};

}  // namespace tusker::storage
