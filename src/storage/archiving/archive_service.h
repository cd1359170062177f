#pragma once

#include "storage/archiving/archive_reencrypter.h"
#include "storage/archiving/volume_archiver.h"
#include "storage/volume_table.h"
#include "storage_protocol/seeding.h"

namespace tusker::storage {

// Runs an archiver for each volume that the controller has assigned to this node. Log thread only.
class ArchiveService {
 public:
  ArchiveService(NodeContext& context, VolumeTable& volumes)
      : resources_{context, volumes.GetSnapshots()}, volumes_(volumes) {}

  // Never parks.
  ArchiveReport AssignTasks(const AssignArchiveTasksRequest& request);
  // Retains all of its log until a controller that knows the volume replaces the holds. Never parks.
  void HoldNewVolume(VolumeId volume_id);
  // Archives a seeded volume for as long as the calls repeat. Returns nothing once that is complete. Never
  // parks.
  std::optional<FirstImageProgress> PollFirstImage(const FirstImageTask& task);
  // With a key, it is at least 1 until a controller has called, and just after an unfinished task has left.
  uint64_t CountArchivesWithOldKey() const;
  // The log beyond the node's limit that is kept for the archive, and removed once the disk is short of
  // space.
  uint64_t MeasureReleasableBytes() const;

 private:
  struct FirstImage {
    std::shared_ptr<VolumeArchiver> archiver;
    int64_t poll_time_ns = 0;
  };

  // The archivers share the backend of the latest location, with its connections.
  std::shared_ptr<archive::Backend> GetBackend(const ArchiveLocation& location);
  void AssignStoppedVolumes(const std::vector<VolumeId>& volume_ids, ArchiveReport& report);
  // Also without a controller, this node retains the log that its own archivers need.
  void UpdateOwnHolds();
  void StartPolling();
  void PollVolumes();
  // The volumes take turns, so that the requests of a node do not grow with the number of idle ones.
  void StartNextCheck();

  ArchiveResources resources_;
  VolumeTable& volumes_;
  ArchiveLocation task_location_;
  ArchiveLocation backend_location_;
  std::shared_ptr<archive::Backend> backend_;
  absl::btree_map<VolumeId, std::shared_ptr<VolumeArchiver>> archivers_;
  absl::btree_map<VolumeId, std::shared_ptr<ArchiveReencrypter>> reencrypters_;
  absl::btree_map<VolumeId, FirstImage> first_images_;
  absl::btree_set<VolumeId> new_volume_ids_;  // Held since the last list of holds.
  VolumeId checked_volume_id_ = 0;
  int64_t next_check_ns_ = 0;
  bool is_polling_ = false;
  bool has_tasks_ = false;  // Even an empty list counts.
  int64_t handover_deadline_ns_ = 0;
};

}  // namespace tusker::storage
