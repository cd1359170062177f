// Seeding builds a copy of a new volume from page images and log of another. docs/storage.md has the
// protocol.
#pragma once

#include "storage_protocol/archiving.h"
#include "storage_protocol/log_format.h"
#include "storage_protocol/messages.h"

namespace tusker::storage {

// Where the contents of a new volume come from.
struct SeedOrigin {
  VolumeId volume_id = 0;
  uint64_t lineage_id = 0;
  uint32_t redo_version = 0;
  Lsn start_lsn = 0;            // Committed. Every page image includes the log through here.
  std::vector<Member> members;  // For a clone. A restore has the other fields instead.
  std::string archive_path;
  std::string image_name;
  Lsn archive_end_lsn = 0;
  History history;  // For a clone: that of the source's log, which a copy that has diverged from it refuses.
  S3Options s3;
  bool is_branch = false;  // Each node links the run files of its own copy of the source.
  // For a branch of a sliced volume: its map, whose nodes all take part, and the size of the slices.
  std::optional<SliceMap> slice_map;
  uint64_t sliced_bytes = 0;
  TUSKER_FIELDS(volume_id, lineage_id, redo_version, start_lsn, members, archive_path, image_name,
                archive_end_lsn, history, s3, is_branch, slice_map, sliced_bytes)
};

// The first rpc::Channel::GetPeerVersion whose nodes seed branches.
inline constexpr uint16_t kBranchingPeerVersion = 6;

// The members of the new volume, and then the other nodes of its slices.
std::vector<Member> ListSeedingNodes(std::vector<Member> members, const SeedOrigin& origin);

// True if the nodes of `slice_masks` include four of `members`, and four members of each slice of the origin.
// A node counts for the slices whose bits are set in its mask.
bool HasSeedingQuorums(const std::vector<Member>& members, const SeedOrigin& origin,
                       const std::vector<std::pair<std::string, uint64_t>>& slice_masks);

enum class SeedStage : uint8_t { kCopyingPages, kApplyingLog, kComplete };

// A seeded volume has no log from LSN 0, so its archive needs an image from before its first writer.
struct FirstImageTask {
  std::string archive_path;
  ArchiveTask task;
  S3Options s3;
  TUSKER_FIELDS(archive_path, task, s3)
};

struct FirstImageProgress {
  uint64_t page_count = 0;
  std::string error;
  TUSKER_FIELDS(page_count, error)
};

struct SeedProgress {
  SeedStage stage = SeedStage::kCopyingPages;
  uint64_t copied_page_count = 0;
  Lsn min_end_lsn = 0;  // The start LSN, or that of the newest image. Final after kCopyingPages.
  Lsn applied_lsn = 0;
  std::optional<FirstImageProgress> first_image;  // While one is requested and incomplete.
  uint64_t slice_mask = 0;  // After kCopyingPages, bit i is set if the node has slice i of the new volume.
  TUSKER_FIELDS(stage, copied_page_count, min_end_lsn, applied_lsn, first_image, slice_mask)
};

// The message of kAborted from a node that gets an `end_lsn` for a seeding that it does not have.
inline constexpr char kSeedingInterruptedMessage[] = "the seeding was interrupted";

// Starts the seeding if `end_lsn` is absent, and reports its progress or its error. Repeat it: a node
// abandons a seeding that is not polled. Once the nodes have their pages, give all of them the same
// `end_lsn`, at least their highest `min_end_lsn`. Like CreateVolumeRequest, it must never follow the first
// writer's start.
struct SeedVolumeRequest {
  static constexpr uint16_t kType = 8;
  using Reply = SeedProgress;

  CreateVolumeRequest volume;
  SeedOrigin origin;
  std::optional<Lsn> end_lsn;
  std::optional<FirstImageTask> first_image;  // For one of the complete copies.
  bool keeps_snapshot = false;                // For a branch that is archived. See CreationSnapshots.
  TUSKER_FIELDS(volume, origin, end_lsn, first_image, keeps_snapshot)
};

}  // namespace tusker::storage
