// Calls from the controller and the command line to one storage node, for rpc::Channel::Call.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "storage_protocol/slice_map.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

struct EmptyReply {
  uint32_t unused = 0;
  TUSKER_FIELDS(unused)
};

// Creates a new volume with an empty log. Idempotent. Send it to the members before the first writer starts,
// and NEVER afterwards: it makes a wiped node claim an intact copy. Four members must succeed; the first
// writer adds the others.
struct CreateVolumeRequest {
  static constexpr uint16_t kType = 1;
  using Reply = EmptyReply;

  VolumeId volume_id = 0;
  std::string database_name;
  std::vector<Member> members;  // Six, two in each zone.
  bool holds_log = false;       // For the archive, until the controller sends the volume's own LogHold.
  TUSKER_FIELDS(volume_id, database_name, members, holds_log)
};

// Deletes the node's copy and frees its space. Idempotent. Stop the writer first.
struct DeleteVolumeRequest {
  static constexpr uint16_t kType = 2;
  using Reply = EmptyReply;

  VolumeId volume_id = 0;
  TUSKER_FIELDS(volume_id)
};

// The controller's record of the volume's database, which is opaque to the node. It lets the controller
// rebuild its state after etcd was lost or restored from a backup.
struct CatalogEntry {
  uint64_t version = 0;  // Zero if the node has no entry.
  std::string contents;
  TUSKER_FIELDS(version, contents)
};

// Stores `entry` durably, unless the node has that version or a higher one.
struct SaveCatalogEntryRequest {
  static constexpr uint16_t kType = 7;
  using Reply = EmptyReply;

  VolumeId volume_id = 0;
  CatalogEntry entry;
  TUSKER_FIELDS(volume_id, entry)
};

struct VolumeStatus {
  VolumeId volume_id = 0;
  std::string database_name;
  Trust trust = Trust::kEmpty;
  Epoch promised_epoch;
  Lsn flushed_lsn = 0;
  Lsn commit_point = 0;  // As far as this node knows.
  uint64_t stored_bytes = 0;
  bool is_catching_up = false;
  std::vector<Member> members;
  bool is_membership_committed = false;  // `members` is final: no change is in progress in this node's log.
  uint64_t damaged_page_count = 0;       // Found and not yet repaired.
  bool is_scrubbing = false;
  CatalogEntry catalog_entry;  // Only its version, if the request has `includes_all_volumes`.
  // The log that the writer has reported as committed, and that this copy has not flushed.
  uint64_t lag_bytes = 0;
  // The copy could not acknowledge the next commit promptly: it is not trusted, or it is far behind.
  bool is_lagging = false;
  bool has_writer = true;  // The writer that holds the promise is connected.
  bool has_slice_map = false;
  bool has_whole_pages = true;  // Otherwise `stored_bytes` is that of the slices, on other disks.
  TUSKER_FIELDS(volume_id, database_name, trust, promised_epoch, flushed_lsn, commit_point, stored_bytes,
                is_catching_up, members, is_membership_committed, damaged_page_count, is_scrubbing,
                catalog_entry, lag_bytes, is_lagging, has_writer, has_slice_map, has_whole_pages)
};

// A copy that lags, or that cannot know whether it does because no writer is connected to it.
struct LaggingCopy {
  VolumeId volume_id = 0;
  uint64_t lag_bytes = 0;
  bool is_lagging = false;  // See VolumeStatus.
  bool has_writer = false;
  TUSKER_FIELDS(volume_id, lag_bytes, is_lagging, has_writer)
};

struct NodeStatus {
  std::string name;
  uint64_t boot_id = 0;
  uint64_t volume_count = 0;
  uint64_t trusted_volume_count = 0;
  uint64_t empty_volume_count = 0;
  uint64_t max_promised_generation = 0;
  uint64_t journal_bytes = 0;  // Of all segment files.
  uint64_t stored_bytes = 0;   // Of all pages.
  bool is_disk_full = false;
  std::vector<std::pair<std::string, uint64_t>> counters;  // Since this boot, by metric name.
  std::vector<VolumeStatus> volumes;
  // Of the data directory's file system. Zero if unknown.
  uint64_t disk_free_bytes = 0;
  uint64_t disk_total_bytes = 0;
  std::vector<LaggingCopy> lagging_copies;  // Sorted by volume id. Empty if the request names volumes.
  int64_t wall_time_us = 0;
  bool supports_slices = false;
  std::vector<VolumeId> sliced_volume_ids;  // Of which the node holds slices.
  TUSKER_FIELDS(name, boot_id, volume_count, trusted_volume_count, empty_volume_count,
                max_promised_generation, journal_bytes, stored_bytes, is_disk_full, counters, volumes,
                disk_free_bytes, disk_total_bytes, lagging_copies, wall_time_us, supports_slices,
                sliced_volume_ids)
};

struct NodeStatusRequest {
  static constexpr uint16_t kType = 3;
  using Reply = NodeStatus;

  bool includes_all_volumes = false;
  std::vector<VolumeId> volume_ids;  // Otherwise these. Unknown ones are omitted.
  TUSKER_FIELDS(includes_all_volumes, volume_ids)
};

// Asks the volume's writer, through any node that it is attached to, to move the volume to `members`. The
// writer copies the volume to the new members, changes the membership and deletes the retired copies. It
// forgets the request when it restarts, so repeat it until three trusted members of the new set report
// `members` with `is_membership_committed`. Fails with kUnavailable if no writer is attached to this node.
struct ChangeMembersRequest {
  static constexpr uint16_t kType = 4;
  using Reply = EmptyReply;

  VolumeId volume_id = 0;
  std::vector<Member> members;
  TUSKER_FIELDS(volume_id, members)
};

// Starts verifying every stored page of the volume, and repairing the bad ones from peers.
struct ScrubRequest {
  static constexpr uint16_t kType = 5;
  using Reply = EmptyReply;

  VolumeId volume_id = 0;
  TUSKER_FIELDS(volume_id)
};

struct PageHash {
  uint32_t page_id = 0;
  Lsn lsn = 0;
  uint64_t hash = 0;
  TUSKER_FIELDS(page_id, lsn, hash)
};

struct PageHashes {
  Lsn lsn = 0;                        // Each page includes all redo through here, and only committed redo.
  std::vector<PageHash> pages;        // Every page of the range that has been written.
  uint64_t next_page_id = 0;          // The end of the range: kPageIdLimit after the last page.
  uint64_t repaired_page_count = 0;   // In the whole copy, since the node started.
  std::optional<SliceMap> slice_map;  // Instead of the above, from a log member whose slices serve.
  TUSKER_FIELDS(lsn, pages, next_page_id, repaired_page_count, slice_map)
};

// Builds and hashes the next pages from `first_page_id` on. See copy_comparison.h.
struct PageHashesRequest {
  static constexpr uint16_t kType = 6;
  using Reply = PageHashes;

  VolumeId volume_id = 0;
  uint32_t first_page_id = 0;
  std::optional<uint32_t> slice_index;
  TUSKER_FIELDS(volume_id, first_page_id, slice_index)
};

}  // namespace tusker::storage
