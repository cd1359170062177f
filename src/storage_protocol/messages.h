// Messages between a writer and a storage node, and between storage nodes. docs/storage.md has the protocol.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "page/page.h"
#include "storage_protocol/admin.h"
#include "storage_protocol/log_format.h"

namespace tusker::storage {

struct VolumeIdentity {
  std::string database_name;
  uint64_t lineage_id = 0;            // Seeds the page checksums. A clone of the volume would keep it.
  std::vector<Member> first_members;  // The membership at LSN 0.
  TUSKER_FIELDS(database_name, lineage_id, first_members)
};

// A node's durable state of one volume.
struct CopyState {
  std::string node_name;
  uint64_t boot_id = 0;
  bool exists = false;
  Trust trust = Trust::kEmpty;
  Epoch promised_epoch;
  LogSummary log;  // Through the flushed LSN.
  Lsn commit_point = 0;
  VolumeIdentity identity;
  std::string
      writer_address;  // From the AttachRequest of the writer that holds the promise, while it is connected.
  TUSKER_FIELDS(node_name, boot_id, exists, trust, promised_epoch, log, commit_point, identity,
                writer_address)
};

struct InspectRequest {
  static constexpr uint16_t kType = 10;
  using Reply = CopyState;

  VolumeId volume_id = 0;
  // If not zero, the reply has a `writer_address` only if that writer answers a ping within this time.
  int64_t writer_ping_timeout_ns = 0;
  TUSKER_FIELDS(volume_id, writer_ping_timeout_ns)
};

// Raises the promise durably. The reply shows a higher promise if there is one.
struct FenceRequest {
  static constexpr uint16_t kType = 11;
  using Reply = CopyState;

  VolumeId volume_id = 0;
  Epoch epoch;
  uint64_t boot_id = 0;
  // If set, a node that does not know the volume creates an empty copy, which may promise but not vote.
  std::optional<VolumeIdentity> empty_copy;
  TUSKER_FIELDS(volume_id, epoch, boot_id, empty_copy)
};

// Fences, durably cuts the suffix that conflicts with `history`, and opens the stream of AppendMessages.
// Repeating it cuts nothing more.
struct AttachRequest {
  static constexpr uint16_t kType = 12;
  using Reply = CopyState;

  FenceRequest fence;
  History history;  // Ends with the writer's own epoch.
  std::vector<Member> peers;
  Lsn commit_point = 0;        // Zero until the writer's marker has committed.
  std::string writer_address;  // Where it serves gateways. Empty until it does.
  TUSKER_FIELDS(fence, history, peers, commit_point, writer_address)
};

// A frame, which may be empty. The node fetches from its peers whatever it lacks before `start_lsn`.
struct AppendMessage {
  static constexpr uint16_t kType = 13;

  VolumeId volume_id = 0;
  Epoch epoch;
  Lsn start_lsn = 0;
  Lsn commit_point = 0;
  uint64_t token = 0;  // The writer's clock. Acknowledgements echo it, which proves that they are fresh.
  bool needs_reply = false;            // Acknowledge at once, not only after the next flush.
  uint32_t checksum = 0;               // Of the frame, seeded with `start_lsn`.
  bool is_member_catching_up = false;  // The node then limits the volume's rate, so that the member can gain.
  bool halves_catch_up_rate = false;   // That limit has not been low enough.
  bool is_compressed = false;          // See frame_codec.h. `checksum` then covers the compressed bytes.
  int64_t catch_up_bytes_per_second =
      0;  // The member gains at this rate, so the node's limit may rise to it.
  TUSKER_FIELDS(volume_id, epoch, start_lsn, commit_point, token, needs_reply, checksum,
                is_member_catching_up, halves_catch_up_rate, is_compressed, catch_up_bytes_per_second)
  // The frame follows the encoded struct.
};

// Why a node does not yet append log that it has received.
enum class LogWaitReason : uint8_t { kNone, kGap, kJournalQueue, kJournalSpace, kRedoMemory, kRateLimit };

// For the writer's pacing, and its record of slow commits.
struct NodeLoad {
  uint32_t redo_memory_percent = 0;  // At 100, the volume's log waits.
  bool is_shared = false;            // Other volumes write too.
  // The latest wait and its main reason, if it delayed any log that is acknowledged now.
  LogWaitReason wait_reason = LogWaitReason::kNone;
  int64_t wait_ns = 0;
  int64_t journal_write_ns = 0;  // See Journal::GetRecentWriteNs.
  TUSKER_FIELDS(redo_memory_percent, is_shared, wait_reason, wait_ns, journal_write_ns)
};

// Sent only while the node's promise is the writer's epoch.
struct AcknowledgementMessage {
  static constexpr uint16_t kType = 14;

  Lsn flushed_lsn = 0;
  Lsn received_lsn = 0;  // Gap-free.
  uint64_t token = 0;
  Trust trust = Trust::kEmpty;
  bool is_catching_up = false;
  bool needs_commit_point = false;  // The node takes no further frame until the commit point has advanced.
  bool needs_resend = false;        // It has room, and lacks the frame at `received_lsn`.
  bool has_dropped_frames = false;  // Since it last set `needs_resend`, so resent frames may be lost too.
  NodeLoad load;
  std::optional<Lsn> lagging_follower_lsn;  // Of the archive or a slice, if that causes `is_catching_up`.
  TUSKER_FIELDS(flushed_lsn, received_lsn, token, trust, is_catching_up, needs_commit_point, needs_resend,
                has_dropped_frames, load, lagging_follower_lsn)
};

// Tells a writer that the node has promised a higher epoch.
struct FencedMessage {
  static constexpr uint16_t kType = 15;

  Epoch promised_epoch;
  TUSKER_FIELDS(promised_epoch)
};

// The node becomes trusted once it has flushed `required_lsn`, if its promise is still `epoch`.
struct AdmitMessage {
  static constexpr uint16_t kType = 16;

  VolumeId volume_id = 0;
  Epoch epoch;
  uint64_t boot_id = 0;
  Lsn required_lsn = 0;
  TUSKER_FIELDS(volume_id, epoch, boot_id, required_lsn)
};

// The reply is the page with its checksum set, or nothing for a page that was never written.
struct GetPageRequest {
  static constexpr uint16_t kType = 17;

  VolumeId volume_id = 0;
  Epoch epoch;
  page::PageId page_id = 0;
  Lsn min_lsn = 0;
  TUSKER_FIELDS(volume_id, epoch, page_id, min_lsn)
};

// Deletes a copy that a committed configuration no longer includes, if the node's promise is still `epoch`.
struct RetireMessage {
  static constexpr uint16_t kType = 18;

  VolumeId volume_id = 0;
  Epoch epoch;
  TUSKER_FIELDS(volume_id, epoch)
};

// From a restarted node to its peers, which pass it on to the writers that are attached to them.
struct NodeRestartedMessage {
  static constexpr uint16_t kType = 19;

  std::string node_name;
  TUSKER_FIELDS(node_name)
};

// What a node tells the peer that it copies from. The peer refuses if it has promised a higher epoch.
struct PeerCredentials {
  VolumeId volume_id = 0;
  Epoch epoch;
  History history;       // Of the log that the requester follows.
  Lsn commit_point = 0;  // Of that log.
  TUSKER_FIELDS(volume_id, epoch, history, commit_point)
};

// For a reader that is not a copy which catches up, and so follows no writer.
inline PeerCredentials MakeReaderCredentials(VolumeId volume_id, History history) {
  return {volume_id, Epoch{UINT64_MAX}, std::move(history)};  // No promise exceeds this epoch.
}

struct FetchLogReply {
  Lsn first_lsn = 0;  // The peer has recycled its log before this.
  Lsn end_lsn = 0;    // The end of the part that matches the requester's history.
  LogSummary committed;
  std::string frame;  // Starts at the requested LSN. Empty if that is outside the range.
  uint32_t checksum = 0;
  std::optional<uint64_t> stored_bytes;  // Of the peer's pages.
  // Set if the requested LSN is before this point of the log, through which the volume's slices are durable.
  std::optional<LogSummary> released;
  std::optional<Lsn> archived_lsn;         // The peer keeps the log after it for the archive.
  std::optional<bool> has_room_for_holds;  // Otherwise that log expires like any other.
  TUSKER_FIELDS(first_lsn, end_lsn, committed, frame, checksum, stored_bytes, released, archived_lsn,
                has_room_for_holds)
};

struct FetchLogRequest {
  static constexpr uint16_t kType = 20;
  using Reply = FetchLogReply;

  PeerCredentials credentials;
  Lsn start_lsn = 0;
  uint32_t max_bytes = 0;  // Zero asks only for the range.
  TUSKER_FIELDS(credentials, start_lsn, max_bytes)
};

struct FetchPagesReply {
  std::vector<page::PageId> page_ids;
  std::string images;
  uint64_t next_page_id = 0;  // No other page before this one has changed. It may be past `end_page_id`.
  TUSKER_FIELDS(page_ids, images, next_page_id)
};

// Committed images of the next pages of a range that changed after `changed_after_lsn`. The answer covers the
// log through `min_lsn`, which the peer must know to be committed.
struct FetchPagesRequest {
  static constexpr uint16_t kType = 21;
  using Reply = FetchPagesReply;

  PeerCredentials credentials;
  Lsn min_lsn = 0;
  page::PageId first_page_id = 0;
  Lsn changed_after_lsn = 0;
  uint64_t end_page_id = kPageIdLimit;
  TUSKER_FIELDS(credentials, min_lsn, first_page_id, changed_after_lsn, end_page_id)
};

}  // namespace tusker::storage
