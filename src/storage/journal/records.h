// The payloads of journal records, and their replay.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "storage/journal/journal.h"
#include "storage_protocol/messages.h"

namespace tusker::storage {

// Where a block (a page or a part of the page map) is in a volume's page file.
struct Location {
  static constexpr uint32_t kNoSlot = 0;      // The block was never written.
  static constexpr uint32_t kLostSlot = ~0U;  // The map block that held this location was damaged.

  Lsn lsn = 0;  // Of the page, or of the newest page under the map block.
  uint32_t slot = kNoSlot;
  uint32_t checksum = 0;
  TUSKER_FIELDS(lsn, slot, checksum)

  bool HasSlot() const { return slot != kNoSlot && slot != kLostSlot; }
  bool IsSameBlock(const Location& other) const { return slot == other.slot && checksum == other.checksum; }
};

struct StoreRoot {
  std::vector<Location> directories;
  uint64_t page_id_limit = 0;  // Above every stored page.
  uint64_t block_count = 0;    // Slots in use.
  TUSKER_FIELDS(directories, page_id_limit, block_count)
};

// Everything durable about a volume except its pages and the frames after its checkpoint.
struct VolumeRecord {
  VolumeIdentity identity;
  Epoch promised_epoch;
  bool is_empty = false;
  LogSummary checkpoint;  // The pages under `root` include all redo through here.
  StoreRoot root;
  CatalogEntry catalog_entry;
  TUSKER_FIELDS(identity, promised_epoch, is_empty, checkpoint, root, catalog_entry)
};

struct FrameRecord {
  Lsn start_lsn = 0;
  Epoch previous_epoch;
  Lsn commit_point = 0;  // At most the frame's end.
  TUSKER_FIELDS(start_lsn, previous_epoch, commit_point)
};

struct ReplayedFrame {
  FrameRecord record;
  std::string bytes;
  uint64_t batch_number = 0;
};

struct ReplayedVolume {
  std::optional<VolumeRecord> record;  // Absent if the volume was deleted, or its record was damaged.
  uint64_t record_batch_number = 0;
  absl::btree_map<Lsn, ReplayedFrame> frames;  // By start LSN. After damage there may be gaps.
};

using ReplayedVolumes = absl::btree_map<VolumeId, ReplayedVolume>;

// Applies the records of `batch` to `volumes`. Returns false if one is malformed or of an
// unknown format.
bool ReplayBatch(const Batch& batch, ReplayedVolumes& volumes);

}  // namespace tusker::storage
