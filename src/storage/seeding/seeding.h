// Builds the pages of a new volume: copied or shared pages of different ages, and then the log that brings
// all of them to one LSN. The node has no record of the volume until that is durable, so no writer or peer
// can see a part of it, and a restart removes the files as orphans. Log thread only.
#pragma once

#include "storage/pages/published_pages.h"
#include "storage/seeding/seed_source.h"
#include "storage/slices/slice_record.h"

namespace tusker::storage {

struct SeededRecords {
  std::optional<VolumeRecord> volume;                    // If the node is a log member.
  std::vector<std::pair<uint32_t, SliceRecord>> slices;  // With their indexes.
};

class Seeding {
 public:
  // Describes the node's copy of the source, or of one of its slices, and has it checkpoint the start LSN.
  using SourcePagesRequest = std::function<absl::StatusOr<PublishedPages>(uint32_t slice_index)>;

  Seeding(NodeContext& context, const SeedVolumeRequest& request, SourcePagesRequest request_source_pages,
          std::unique_ptr<SeedSource> source);

  // Returns the records of the finished volume. After a failure, its files are gone. Parks.
  absl::StatusOr<SeededRecords> BuildVolume();
  // Keeps the seeding alive, and adopts the first `end_lsn` that it is given.
  absl::StatusOr<SeedProgress> PollProgress(std::optional<Lsn> end_lsn);
  void Cancel();
  void RecordError(const absl::Status& error) { status_.Update(error); }
  // True until the error has been polled, or nobody will poll it.
  bool HasUnreportedError() const;

 private:
  // The pages of the whole volume, or of one slice.
  struct Part {
    uint32_t slice_index = 0;
    std::shared_ptr<PageService> pages;
    StoreRoot root;
  };

  VolumeId GetStoreId(uint32_t slice_index) const;
  void AddPart(uint32_t slice_index, const StoreRoot& root);
  void ForEachPart(absl::FunctionRef<void(Part&)> visit);
  absl::Status ShareFiles();
  bool IsAbandoned() const;
  absl::Status CheckRunning() const;
  absl::Status CheckDiskSpace();
  absl::Status StoreImages(std::span<const PageImage> images);
  absl::Status SpoolLog();
  absl::Status ApplyLog();
  void AddCommittedLog(Lsn start_lsn, std::string frame);
  absl::Status FlushPages(Part& part);
  SeededRecords MakeRecords() const;

  NodeContext& context_;
  const std::unique_ptr<SeedSource> source_;
  const Lsn start_lsn_;
  const SeedVolumeRequest request_;
  const SourcePagesRequest request_source_pages_;
  std::vector<Part> parts_;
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
