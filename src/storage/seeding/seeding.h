// Builds the page file of a new volume: page images of different ages, and then the log that brings all of
// them to one LSN. The node has no record of the volume until that is durable, so no writer or peer can see a
// part of it, and a restart removes the files as orphans. Log thread only.
#pragma once

#include "storage/seeding/seed_source.h"

namespace tusker::storage {

class Seeding {
 public:
  Seeding(NodeContext& context, const SeedVolumeRequest& request, std::unique_ptr<SeedSource> source);

  // Returns the record of the finished volume. After a failure, its files are gone. Parks.
  absl::StatusOr<VolumeRecord> BuildVolume();
  // Keeps the seeding alive, and adopts the first `end_lsn` that it is given.
  absl::StatusOr<SeedProgress> PollProgress(std::optional<Lsn> end_lsn);
  void Cancel();
  // True until the error has been polled, or nobody will poll it.
  bool HasUnreportedError() const;

 private:
  bool IsAbandoned() const;
  absl::Status CheckRunning() const;
  absl::Status CheckDiskSpace();
  absl::Status StoreImages(std::span<const PageImage> images);
  absl::Status SpoolLog();
  absl::Status ApplyLog();
  absl::Status FlushPages();

  NodeContext& context_;
  const std::unique_ptr<SeedSource> source_;
  const Lsn start_lsn_;
  VolumeRecord record_;
  const std::shared_ptr<PageService> pages_;
  // Apart from the node's total, so that the spool displaces no log that other volumes retain.
  RetentionResources spool_resources_;
  RetainedLog spool_;
  std::optional<Lsn> end_lsn_;
  SeedProgress progress_;
  absl::Status status_;
  bool is_error_reported_ = false;
  int64_t poll_time_ns_;
  int64_t next_space_check_ns_ = 0;
};

}  // namespace tusker::storage
