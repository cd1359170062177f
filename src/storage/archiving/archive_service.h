#pragma once

#include "storage/archiving/volume_archiver.h"
#include "storage/volume_table.h"

namespace tusker::storage {

// Runs an archiver for each volume that the controller has assigned to this node. Log thread only.
class ArchiveService {
 public:
  ArchiveService(NodeContext& context, VolumeTable& volumes) : resources_{context}, volumes_(volumes) {}

  // Never parks.
  ArchiveReport AssignTasks(const AssignArchiveTasksRequest& request);

 private:
  void PollVolumes();

  ArchiveResources resources_;
  VolumeTable& volumes_;
  std::string directory_;
  absl::btree_map<VolumeId, std::shared_ptr<VolumeArchiver>> archivers_;
  bool is_polling_ = false;
};

}  // namespace tusker::storage
