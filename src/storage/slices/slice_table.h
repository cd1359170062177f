// The slices on a node, by volume. Log thread only, except for ReadPage.
#pragma once

#include "absl/container/btree_set.h"
#include "storage/slices/slice_follower.h"

namespace tusker::storage {

class SliceTable {
 public:
  explicit SliceTable(NodeContext& context) : context_{context} {}

  // Reads the stored copies' records and changes nothing. Returns their roots, empty if unreadable. Parks.
  absl::StatusOr<RootsByStore> ReadRecords();
  // Follows the recovery of the journal.
  void Start();
  // Wakes the waiters of a node that is stopping.
  void Interrupt();

  absl::StatusOr<SliceNodeReport> HandlePoll(const PollSlicesRequest& request);
  SliceCheckpoints PrepareRecovery(const PrepareSliceRecoveryRequest& request);
  // Fails with kDataLoss, which callers retry, if this node has no such copy yet.
  absl::StatusOr<std::shared_ptr<SliceCopy>> FindCopy(const SliceId& id) const;
  // Bit i is set if the copy of slice i is complete. Returns nothing if the node does not follow the volume.
  std::optional<uint64_t> FindCompleteMask(VolumeId volume_id) const;
  // Stores the first records of a branch's copies, and waits until those have opened. Parks.
  absl::Status AddSeededCopies(VolumeId volume_id, const SliceRecords& records);
  // Returns false if it has kept the copies. Parks.
  bool DeleteSlices(const DeleteSlicesRequest& request);
  // Parks.
  void ScrubSlices(ShardFilter is_selected);
  // Adds the slices' sizes, volume ids and counters.
  void AddStatus(NodeStatus& status) const;

  // Thread-safe. Fails unless this node has a copy of the page's slice with the requested log, or, if
  // `waits_for_log`, gets that log soon. Parks.
  absl::StatusOr<BlockPointer> ReadPage(const GetPageRequest& request, bool waits_for_log) const;
  // Thread-safe. Returns null if this node has no complete copy of the page's slice.
  std::shared_ptr<PageService> FindPageService(VolumeId volume_id, page::PageId page_id) const {
    return context_.services.FindService(volume_id, page_id);
  }

 private:
  struct StoredSlices {
    std::optional<SlicedVolume> volume;  // Absent if no record was readable. A log member's poll supplies it.
    std::vector<uint32_t> indexes;
  };

  void StartFollower(SlicedVolume volume);

  SliceContext context_;
  absl::btree_map<VolumeId, StoredSlices> unstarted_slices_;
  absl::btree_map<VolumeId, std::shared_ptr<SliceFollower>> followers_;
};

}  // namespace tusker::storage
