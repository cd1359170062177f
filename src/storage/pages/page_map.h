// Where each page's image and deltas are in the page file. The map has two layers of the same shape, one for
// images and one for deltas: leaves of 512 entries, under directories of 512 leaf locations, under the root.
// A location includes its block's checksum, which exposes lost and misdirected writes.
#pragma once

#include <array>
#include <bit>

#include "storage/pages/block_file.h"

namespace tusker::storage {

inline constexpr size_t kMapFanout = page::kPageBytes / sizeof(Location);
// Of the entries under a damaged map block. Their pages count as damaged, and are fetched from a peer.
inline constexpr Lsn kLostLsn = ~Lsn{0};

// An entry of the delta layer. The chain of LSNs from the image to `lsn` takes the place of checksums.
struct DeltaLocation {
  enum Run : uint8_t { kOlderRun, kNewerRun };

  Lsn lsn = 0;                      // Of the page's last record, or zero if it has no deltas.
  std::array<uint32_t, 2> slots{};  // Of the block in each run, or kNoSlot.
};
static_assert(sizeof(Location) == 16 && sizeof(DeltaLocation) == 16);

struct PageEntry {
  Location image;
  DeltaLocation deltas;

  Lsn GetLsn() const { return std::max(image.lsn, deltas.lsn); }
};

enum MapLayer : uint8_t { kImageLayer, kDeltaLayer };

// What becomes of a map block after a read error, which includes a wrong checksum. Either may pass, and may
// affect every copy.
enum class ReadErrorPolicy : uint8_t {
  kKeepBlock,     // Its entries look lost to this caller only, and the next one reads it again.
  kDiscardBlock,  // Its entries are lost for good. Only for a block whose pages a peer supplies.
};

// The two leaves that describe one range of page ids, as of one moment.
struct MapLeaves {
  std::array<BlockPointer, 2> blocks;
  std::array<Location, 2> locations;
  bool has_read_error = false;  // The blocks then stand in for others, and must not be written.

  PageEntry GetEntry(page::PageId page_id) const {
    const size_t offset = page_id % kMapFanout * sizeof(Location);
    return {Load<Location>(blocks[kImageLayer]->bytes + offset),
            Load<DeltaLocation>(blocks[kDeltaLayer]->bytes + offset)};
  }
  // The slots that the entries refer to: ascending, each once.
  std::vector<uint32_t> ListSlots() const;
};

// Thread-safe. Blocks are read on first use, so every method that is not a plain getter may park.
class PageMap {
 public:
  PageMap(BlockFile& file, VolumeId volume_id, uint64_t cache_namespace_id, const StoreRoot& root);

  uint64_t GetPageIdLimit() const { return page_id_limit_; }
  void RaisePageIdLimit(uint64_t page_id_limit);
  uint32_t GetLeafLimit() const { return (page_id_limit_ + kMapFanout - 1) / kMapFanout; }
  std::array<Location, 2> GetLeafLocations(uint32_t leaf_index);
  MapLeaves ReadLeaves(uint32_t leaf_index, ReadErrorPolicy policy = ReadErrorPolicy::kKeepBlock);
  // Follows a read error, once a peer has supplied a page of the leaf. Discards a block only if it keeps
  // failing while the disk reads another one. Needs the writer's role.
  absl::StatusOr<MapLeaves> RereadOrDiscardLeaves(uint32_t leaf_index);
  // True if no entry of the leaf is lost, and the disk reads its blocks and their directories now.
  bool IsLeafIntact(uint32_t leaf_index);
  bool HasUnflushedChanges();

  // Writes the blocks that are not null, and makes them current together. One fiber at a time for each leaf,
  // after a ReadLeaves without a read error.
  absl::Status WriteLeaves(uint32_t leaf_index, const std::array<BlockPointer, 2>& blocks);

  // These must not run beside a write.
  // Writes the changed directories, and fills in the fields of `root` that describe the map.
  absl::Status Flush(StoreRoot& root);
  // Reads the map from the disk, and rewrites those of its damaged blocks that are in memory.
  absl::Status RewriteDamagedBlocks();
  // Returns false if a read error hides some.
  bool CollectSlots(SlotAllocator& slots);

 private:
  struct Directory {
    Location location;
    BlockPointer block;  // Null until it is first used.
    bool is_dirty = false;
  };

  // Returns with `mutex_` held, and both directories of the leaf in memory, except after a read error.
  std::unique_lock<std::mutex> LoadDirectories(uint32_t leaf_index,
                                               ReadErrorPolicy policy = ReadErrorPolicy::kKeepBlock);
  // Fills in all of `leaves` but their blocks.
  void LocateLeaves(uint32_t leaf_index, ReadErrorPolicy policy, MapLeaves& leaves);
  // Needs that lock. Returns the previous location.
  Location SetLeafLocation(MapLayer layer, uint32_t leaf_index, Location location);
  // Returns null if the leaf has moved or was discarded. Its location has then changed.
  absl::StatusOr<BlockPointer> ReadLeaf(MapLayer layer, uint32_t leaf_index, Location location,
                                        ReadErrorPolicy policy);
  Location GetDirectoryLocation(MapLayer layer, uint32_t index);
  BlockCache::Key GetCacheKey(Location location) const;

  BlockFile& file_;
  const VolumeId volume_id_;
  const uint64_t cache_namespace_id_;
  std::mutex mutex_;
  std::atomic<uint64_t> page_id_limit_;                // Raised under `mutex_`.
  std::array<std::vector<Directory>, 2> directories_;  // Guarded by `mutex_`. Of equal size.
};

}  // namespace tusker::storage
