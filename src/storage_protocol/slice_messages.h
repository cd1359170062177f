// Messages about sliced volumes. docs/slices.md has the protocol.
#pragma once

#include "storage_protocol/admin.h"
#include "storage_protocol/messages.h"
#include "storage_protocol/slice_map.h"

namespace tusker::storage {

struct SliceCopyReport {
  uint32_t slice_index = 0;
  Lsn checkpoint_lsn = 0;  // Its durable pages include all redo through here. Zero if it is incomplete.
  Lsn applied_lsn = 0;
  Lsn held_lsn = 0;  // If not zero, it is fetching pages, and will need the log from here on.
  uint64_t stored_bytes = 0;
  uint64_t fetched_bytes = 0;  // Of the pages that it is fetching.
  TUSKER_FIELDS(slice_index, checkpoint_lsn, applied_lsn, held_lsn, stored_bytes, fetched_bytes)
};

struct SliceNodeReport {
  std::string node_name;
  Lsn slice_map_lsn = 0;  // The report counts only under this map.
  std::vector<SliceCopyReport> copies;
  uint64_t boot_id = 0;
  TUSKER_FIELDS(node_name, slice_map_lsn, copies, boot_id)
};

// From each log member to each node of its committed slice map, periodically. The node starts to follow the
// volume's log, and builds the copies that it lacks.
struct PollSlicesRequest {
  static constexpr uint16_t kType = 40;
  using Reply = SliceNodeReport;
  VolumeId volume_id = 0;
  uint64_t lineage_id = 0;
  LogSummary committed;
  TUSKER_FIELDS(volume_id, lineage_id, committed)
};

struct SlicePosition {
  uint32_t slice_index = 0;
  Lsn lsn = 0;
  TUSKER_FIELDS(slice_index, lsn)
};

struct FetchSliceLogReply {
  LogSummary committed;  // Without its slice map if the requester has that.
  Lsn first_lsn = 0;     // The member has released its log before this.
  Lsn end_lsn = 0;       // Of the frames.
  // None, or a slice frame (see slice_frame.h) for each requested position.
  std::vector<std::string> frames;
  History markers;  // From the lowest position to `end_lsn`.
  uint32_t checksum = 0;
  TUSKER_FIELDS(committed, first_lsn, end_lsn, frames, markers, checksum)
};

// Asks a log member for committed redo. It delays its reply for a while if it has nothing new.
struct FetchSliceLogRequest {
  static constexpr uint16_t kType = 41;
  using Reply = FetchSliceLogReply;
  VolumeId volume_id = 0;
  uint32_t slice_count = 0;
  std::vector<SlicePosition> positions;
  // Of the newest committed log that the requester knows.
  Epoch known_epoch;
  Lsn known_end_lsn = 0;
  Lsn known_slice_map_lsn = 0;
  TUSKER_FIELDS(volume_id, slice_count, positions, known_epoch, known_end_lsn, known_slice_map_lsn)
};

// These two are answered only by a slice's copy, and never forwarded.
struct FetchSlicePagesRequest {
  static constexpr uint16_t kType = 42;
  using Reply = FetchPagesReply;  // It describes only that slice.
  uint32_t slice_index = 0;
  FetchPagesRequest pages;
  bool reads_snapshot = false;  // The pages are those of a branch at its creation. See CreationSnapshots.
  TUSKER_FIELDS(slice_index, pages, reads_snapshot)
};

struct SlicePage {
  std::string image;
  TUSKER_FIELDS(image)
};

struct GetSlicePageRequest : GetPageRequest {
  static constexpr uint16_t kType = 43;
  using Reply = SlicePage;
};

// What one log member knows.
struct SliceStatus {
  std::optional<SliceMap> map;  // The last committed one.
  Lsn slice_map_lsn = 0;
  Lsn commit_point = 0;
  Lsn required_lsn = 0;  // It keeps all log from here on.
  bool has_whole_pages = true;
  std::vector<SliceNodeReport> reports;  // Of the nodes that answer, and have that map.
  Epoch writer_epoch;                    // Zero unless a writer is attached.
  uint64_t stored_bytes = 0;
  TUSKER_FIELDS(map, slice_map_lsn, commit_point, required_lsn, has_whole_pages, reports, writer_epoch,
                stored_bytes)
};

struct SliceStatusRequest {
  static constexpr uint16_t kType = 44;
  using Reply = SliceStatus;
  VolumeId volume_id = 0;
  TUSKER_FIELDS(volume_id)
};

// Sent to a log member, which checks it with CheckSliceMapChange and passes it on to the writer. The writer
// ignores it unless its last map ends at `replaced_lsn`, so the sender must watch SliceStatus for the result.
struct ChangeSliceMapRequest {
  static constexpr uint16_t kType = 45;
  using Reply = EmptyReply;
  VolumeId volume_id = 0;
  Lsn replaced_lsn = 0;  // Zero for the first map.
  SliceMap map;
  TUSKER_FIELDS(volume_id, replaced_lsn, map)
};

// Deletes the node's copies of the slices of a volume that has been purged. Idempotent.
struct DeleteSlicesRequest {
  static constexpr uint16_t kType = 46;
  using Reply = EmptyReply;
  VolumeId volume_id = 0;
  // It deletes only those of a branch that the node has seen no writer of. Requires kBranchingPeerVersion.
  bool keeps_used_copies = false;
  TUSKER_FIELDS(volume_id, keeps_used_copies)
};

}  // namespace tusker::storage
