// The slices of one volume on one node, and their subscription to its committed log. Log thread only.
#pragma once

#include "storage/slices/slice_copy.h"
#include "storage_protocol/slice_recovery.h"

namespace tusker::storage {

// Each of its fibers holds a reference.
class SliceFollower : public std::enable_shared_from_this<SliceFollower> {
 public:
  SliceFollower(SliceContext& context, SlicedVolume volume);

  // Runs the stored copies, and those that the slice map assigns to this node. `on_end` is called once none
  // is left.
  void Start(const std::vector<uint32_t>& stored_indexes, std::function<void()> on_end);
  // Does nothing unless `committed` is newer than the known log. Never parks.
  void AdoptLog(LogSummary committed);
  // Has every copy delete itself.
  void StartPurge();
  void RequestReviews();

  // Parks.
  SliceCheckpoints PrepareRecovery(const History& history);
  SliceNodeReport MakeReport() const;
  bool HasSeenWriter() const { return volume_->known_log.GetLastEpoch() != Epoch(); }
  // Returns null if this node has no such copy.
  std::shared_ptr<SliceCopy> FindCopy(uint32_t slice_index) const;

 private:
  // One subscription serves the copies near the end of the log, so that those that lag do not delay them.
  enum class Subscription : uint8_t { kCurrent, kLagging };

  void StartAssignedCopies();
  void StartCopy(uint32_t slice_index);
  void FollowLog(Subscription subscription);
  FetchSliceLogRequest MakeRequest(Subscription subscription);
  // Returns false if the next request should go to another member.
  bool HandleReply(const FetchSliceLogRequest& request, FetchSliceLogReply& reply);

  SliceContext& context_;
  NodeContext& node_;
  const std::shared_ptr<SlicedVolume> volume_;
  const std::shared_ptr<RecoveryPromise> promise_;
  absl::btree_map<uint32_t, std::shared_ptr<SliceCopy>> copies_;
  uint64_t current_mask_ = 0;  // The slices in the latest request of Subscription::kCurrent.
  std::function<void()> on_end_;
  bool has_ended_ = false;
  io::ConditionVariable request_made_;  // By Subscription::kCurrent.
};

}  // namespace tusker::storage
