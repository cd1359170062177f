// Brings the objects of a volume that is no longer archived under the node's current key. No new image
// replaces them, so they would need an old key, or stay unencrypted, until the purge. Log thread only.
#pragma once

#include "storage/archiving/volume_archiver.h"

namespace tusker::storage {

class ArchiveReencrypter : public std::enable_shared_from_this<ArchiveReencrypter> {
 public:
  ArchiveReencrypter(ArchiveResources& resources, std::shared_ptr<archive::Backend> backend,
                     VolumeId volume_id)
      : resources_(resources),
        store_(archive::OpenVolumeStore(std::move(backend), volume_id, resources.context.options.data_keys)) {
  }

  // Called for each request that assigns the volume to this node. The work stops without these calls. Never
  // parks.
  void Advance();
  bool IsComplete() const { return is_complete_; }
  const absl::Status& GetStatus() const { return status_; }

 private:
  bool IsAssigned() const { return resources_.context.fibers.GetNowNs() - task_time_ns_ <= kTaskSilenceNs; }
  absl::Status RewriteObjects();

  ArchiveResources& resources_;
  const archive::ObjectStore store_;
  int64_t task_time_ns_ = 0;
  int64_t next_attempt_ns_ = 0;
  bool is_complete_ = false;
  absl::Status status_;
};

}  // namespace tusker::storage
