// The payloads of journal records, and their replay.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "storage/copy/page_copy_progress.h"
#include "storage/journal/journal.h"
#include "storage/runs/run_root.h"
#include "storage_protocol/messages.h"

namespace tusker::storage {

// Where a block (a page or a part of the page map) is in a volume's page file.
struct Location {
  // The block is all zeros, except for a page's LSN: it was never written, or it has been freed.
  static constexpr uint32_t kNoSlot = 0;
  static constexpr uint32_t kLostSlot = ~0U;  // The map block that held this location was damaged.

  Lsn lsn = 0;  // Of the page, or of the newest page under the map block.
  uint32_t slot = kNoSlot;
  uint32_t checksum = 0;
  TUSKER_FIELDS(lsn, slot, checksum)

  bool HasSlot() const { return slot != kNoSlot && slot != kLostSlot; }
  bool operator==(const Location&) const = default;
};

// Of the conversion of a page file to run files.
struct MigrationProgress {
  // These two are those of the file's last root in format 1 or 2.
  uint64_t page_id_limit = 0;
  uint64_t block_count = 0;
  uint64_t converted_limit = 0;  // The file has nothing current below this page id.
  TUSKER_FIELDS(page_id_limit, block_count, converted_limit)
};

// The locations are in a page file, which a volume has from format 1 or 2 until its conversion ends.
struct StoreRoot {
  std::vector<Location> image_directories;
  uint64_t page_id_limit = 0;  // Above every stored page.
  uint64_t block_count = 0;    // Slots in use, or in format 3 the pages that are not blank.
  // Format 1 ends here: it has no deltas, and its free space is derived from the map.
  std::vector<Location> delta_directories;
  std::vector<Location> bitmap_blocks;
  uint64_t reclaimable_slot_count = 0;
  // Format 2 ends here.
  std::optional<MigrationProgress> migration;
  TUSKER_FIELDS(image_directories, page_id_limit, block_count, delta_directories, bitmap_blocks,
                reclaimable_slot_count, migration)

  bool HasPageFile() const { return !image_directories.empty(); }
  // Requires a page file.
  MigrationProgress GetMigrationProgress() const {
    return migration.value_or(MigrationProgress{page_id_limit, block_count});
  }

  std::shared_ptr<const RunRoot> runs;  // Only in format 3. See EncodeVolumeRecord.
};

using RootsByStore = absl::btree_map<VolumeId, StoreRoot>;

// The part of a sliced volume's retained log on which its durability depends.
struct RequiredLog {
  LogSummary start;                // An earlier checkpoint.
  bool is_start_released = false;  // Four members of every slice have checkpointed it.
  bool has_whole_pages = true;     // Otherwise the root is empty, and `is_start_released` is set.
  uint64_t sliced_bytes = 0;       // The size of the slices' pages, as they last reported it.
  TUSKER_FIELDS(start, is_start_released, has_whole_pages, sliced_bytes)
};

// Everything durable about a volume except its pages and the frames after its checkpoint.
struct VolumeRecord {
  VolumeIdentity identity;
  Epoch promised_epoch;
  bool is_empty = false;
  LogSummary checkpoint;  // The pages under `root` include all redo through here.
  StoreRoot root;
  CatalogEntry catalog_entry;
  // False if damage to the journal may have lost a later root, which can have overwritten the slots of this
  // one. It matters only while `is_empty`. Format 1 does not record it.
  bool is_root_current = false;
  // Of the last forced opening that is known to have abandoned nothing of this copy.
  Epoch checked_epoch;
  std::optional<RequiredLog> required_log;  // Of a sliced volume.
  PageCopyProgress page_copy_progress;      // It describes `root`. A release that skips it also drops it.
  TUSKER_FIELDS(identity, promised_epoch, is_empty, checkpoint, root, catalog_entry, is_root_current,
                checked_epoch, required_log, page_copy_progress)
};

// The record, and then `root.runs` if it is set. A reader of format 2 refuses those bytes, whereas it would
// skip a field.
std::string EncodeVolumeRecord(const VolumeRecord& record);

struct FrameRecord {
  Lsn start_lsn = 0;
  Epoch previous_epoch;
  Lsn commit_point = 0;        // At most the frame's end.
  bool is_compressed = false;  // See frame_codec.h. From format 4 on.
  TUSKER_FIELDS(start_lsn, previous_epoch, commit_point, is_compressed)
};

struct ReplayedFrame {
  FrameRecord record;
  std::string bytes;
  uint64_t batch_number = 0;
};

struct ReplayedVolume {
  std::optional<VolumeRecord> record;  // Absent if the volume was deleted, or its record was damaged.
  uint64_t record_batch_number = 0;
  uint64_t earlier_copy_batch_number = 0;      // Of the same record, or zero.
  absl::btree_map<Lsn, ReplayedFrame> frames;  // By start LSN. After damage there may be gaps.
};

using ReplayedVolumes = absl::btree_map<VolumeId, ReplayedVolume>;

// Applies the records of `batch` to `volumes`. Returns false if one is malformed or of an
// unknown format.
bool ReplayBatch(const Batch& batch, ReplayedVolumes& volumes);

}  // namespace tusker::storage
