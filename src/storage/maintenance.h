// Decides, for the whole node, when volumes are checkpointed, copied forward and unloaded. With
// every volume idle, it has no timer. Log thread only.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "storage/copy/volume_copy.h"

namespace tusker::storage {

using VolumeCopies = absl::btree_map<VolumeId, std::shared_ptr<VolumeCopy>>;

class Maintenance {
 public:
  Maintenance(NodeContext& context, const VolumeCopies& volume_copies)
      : context_(context), volume_copies_(volume_copies) {}

  void Start();
  // See NodeContext.
  void RequestReview();
  void RecordActivity();
  void RequestDiskSpace(DiskShortage shortage);
  void FoldReplacedPages();
  void AllocateReserve();

  // Parks.
  void ScrubVolumes(ShardFilter is_selected);

 private:
  // What a removal of retained log leaves, besides the held log.
  enum class KeptLog : uint8_t { kNothing, kGuaranteed, kUnarchived };

  void ReclaimRedoMemory();
  void ReclaimJournalSpace();
  // Removes the files of retained log that exceed the node's limit.
  void StartTrimmingRetainedLogs();
  // Parks.
  void ReclaimDiskSpace(bool was_write_refused);
  // Of the retained logs whose oldest file can be removed.
  int64_t ComputeRemovableLogBytes() const;
  // Among those whose oldest file can be removed. Returns null if there is none.
  std::shared_ptr<VolumeCopy> FindLargestRetainedLog(KeptLog kept_log) const;
  // Returns false if no volume can spare one. Parks.
  bool RemoveRetainedLogFile(KeptLog kept_log);
  void RemoveExpiredLogFiles();
  // Beyond its guaranteed share, log that the archive lacks never takes the space that commits need. Parks.
  void UpdateRoomForHolds();
  // Returns true if a later sweep may find work.
  bool SweepIdleVolumes();
  // `visit` may park.
  void VisitVolumeCopies(absl::FunctionRef<void(VolumeCopy&)> visit);

  NodeContext& context_;
  const VolumeCopies& volume_copies_;
  bool is_review_scheduled_ = true;  // Holds reviews off until Start, which follows the recovery.
  bool is_sweeping_ = false;
  bool is_trimming_ = false;
  bool is_reclaiming_disk_space_ = false;
  bool has_pending_refusal_ = false;
  int64_t last_copied_bytes_ = 0;
};

}  // namespace tusker::storage
