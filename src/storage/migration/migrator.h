// Converts the page files of a node to run files in the background, one volume at a time. It has a fiber only
// while some volume has a page file. Log thread only.
#pragma once

#include "storage/maintenance.h"
#include "storage/migration/migrating_store.h"

namespace tusker::storage {

class Migrator {
 public:
  Migrator(NodeContext& context, const VolumeCopies& volume_copies)
      : context_(context), volume_copies_(volume_copies) {}

  // Follows the recovery.
  void Start();

 private:
  // Returns false if some volume must be retried.
  bool MigrateVolumes();
  absl::Status MigrateVolume(VolumeCopy& volume_copy, MigratingStore& store);
  // Waits at most `peer_timeout_ns` for a checkpoint that stores them.
  void StoreRepairedPages(VolumeCopy& volume_copy);
  // Converts up to `page_count` pages, and publishes them.
  absl::Status ConvertPages(VolumeCopy& volume_copy, MigratingStore& store, size_t page_count);

  NodeContext& context_;
  const VolumeCopies& volume_copies_;
  RateLimiter rate_{context_.fibers, context_.options.migration_bytes_per_second};
  std::vector<VolumeId> pending_ids_;
  bool has_progressed_ = false;
};

// An estimate of the bytes of its page file that await their conversion.
uint64_t EstimateUnconvertedBytes(const StoreRoot& root);

}  // namespace tusker::storage
