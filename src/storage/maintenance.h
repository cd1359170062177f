// Decides, for the whole node, when volumes are checkpointed, copied forward, unloaded and scrubbed. With
// every volume idle, its only timer is that of the next scrub. Log thread only.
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
  void ScrubVolumes(absl::FunctionRef<bool(VolumeId)> is_selected);

 private:
  void ReclaimRedoMemory();
  void ReclaimJournalSpace();
  // Removes the files of retained log that exceed the node's limit.
  void StartTrimmingRetainedLogs();
  // Parks.
  void ReclaimDiskSpace(bool was_write_refused);
  // Of the retained logs whose oldest file can be removed.
  int64_t ComputeRemovableLogBytes() const;
  // Among those whose oldest file can be removed. Returns null if there is none.
  std::shared_ptr<VolumeCopy> FindLargestRetainedLog(bool keeps_unarchived_log) const;
  // Returns false if no volume can spare one. Parks.
  bool RemoveRetainedLogFile(bool keeps_unarchived_log);
  void RemoveExpiredLogFiles();
  // Log that the archive lacks never takes the space that commits need. Parks.
  void UpdateRoomForHolds();
  // Returns true if a later sweep may find work.
  bool SweepIdleVolumes();
  void ScrubPeriodically();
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
