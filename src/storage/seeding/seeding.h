// Builds the pages of a new volume: copied or linked pages of different ages, and then the log that brings
// all of them to one LSN. The node has no record of the volume until that is durable, so no writer or peer
// can see a part of it, and a restart removes the files as orphans. Log thread only.
#pragma once

#include "storage/seeding/creation_snapshots.h"
#include "storage/seeding/seed_source.h"
#include "storage/slices/slice_record.h"

namespace tusker::storage {

struct SeededRecords {
  std::optional<VolumeRecord> volume;  // If the node is a log member.
  SliceRecords slices;
};

class Seeding {
 public:
  // PageShard::PinRoot on this node's copy of a branch's source, or of one of its slices.
  using RootPinner = std::function<absl::StatusOr<PublishedPages>(uint32_t slice_index, VolumeId owner_id)>;

  Seeding(NodeContext& context, const SeedVolumeRequest& request, std::unique_ptr<SeedSource> source,
          RootPinner pin_source_root);

  // Returns the records of the finished volume. After a failure, its files are gone. Parks.
  absl::StatusOr<SeededRecords> BuildVolume(CreationSnapshots& snapshots);
  // Keeps the seeding alive, and adopts the first `end_lsn` that it is given.
  absl::StatusOr<SeedProgress> PollProgress(const SeedVolumeRequest& request);
  void Cancel();
  void RecordError(const absl::Status& error) { status_.Update(error); }
  // True until the error has been polled, or nobody will poll it.
  bool HasUnreportedError() const;

 private:
  bool IsAbandoned() const;
  absl::Status CheckRunning() const;
  ShardOptions MakeShardOptions(uint32_t slice_index);
  SeededRecords MakeRecords() const;

  // These park.
  absl::Status CheckDiskSpace();
  void ForEachShard(absl::FunctionRef<void(PageShard&)> visit);
  absl::Status LinkSourceFiles();
  absl::Status StoreImages(std::span<const PageImage> images);
  absl::Status SpoolLog();
  absl::Status ApplyLog();
  void AddCommittedLog(Lsn start_lsn, std::string frame);

  NodeContext& context_;
  const SeedVolumeRequest request_;
  const std::unique_ptr<SeedSource> source_;
  const RootPinner pin_source_root_;
  std::vector<std::unique_ptr<PageShard>> shards_;  // The whole volume, or this node's slices.
  Lsn start_lsn_;                                   // The lowest of their checkpoints.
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
