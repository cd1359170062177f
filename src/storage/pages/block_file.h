// The open page file of one volume: copy-on-write slots of one block each, and their free space.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "io/disk.h"
#include "storage/journal/records.h"
#include "storage/pages/block_cache.h"
#include "storage/pages/slot_allocator.h"

namespace tusker::storage {

// What the page stores of a node share.
struct StoreResources {
  void CountRead(uint64_t byte_count) {
    ++read_count;
    read_bytes += byte_count;
  }
  void CountWrite(uint64_t byte_count) {
    ++write_count;
    written_bytes += byte_count;
  }
  uint64_t GetReadBlockCount() const { return read_bytes / sizeof(Block); }
  uint64_t GetWrittenBlockCount() const { return written_bytes / sizeof(Block); }

  io::Disk& disk;
  FiberScope& fibers;
  BlockCache& cache;
  const StorageNodeOptions& options;
  std::string directory;
  std::atomic<uint64_t> read_bytes{0};
  std::atomic<uint64_t> read_count{0};
  std::atomic<uint64_t> written_bytes{0};
  std::atomic<uint64_t> write_count{0};
};

// True for a damaged page, a full disk or a lack of descriptors. After any other error the node must stop.
inline bool IsRecoverableStoreError(const absl::Status& error) {
  return absl::IsDataLoss(error) || absl::IsResourceExhausted(error) || absl::IsCancelled(error);
}

// Seeds the checksum of every block that is not a page. The values are part of the format.
enum class BlockKind : uint8_t {
  kImageLeaf = 1,
  kImageDirectory = 2,
  kDeltaLeaf = 3,
  kDeltaDirectory = 4,
  kDeltas = 5,
  kBitmap = 6,
};

// Thread-safe. The methods that do I/O park.
class BlockFile {
 public:
  BlockFile(StoreResources& resources, std::unique_ptr<io::File> file, uint64_t lineage_id,
            const StoreRoot& root);

  StoreResources& GetResources() const { return resources_; }
  uint64_t GetLineageId() const { return lineage_id_; }
  uint32_t ComputeBlockChecksum(BlockKind kind, uint32_t index, std::string_view bytes) const;

  // One block for each slot, unverified, or null if it is unreadable. Consecutive slots take one read, and
  // share their memory.
  std::vector<BlockPointer> ReadBlocks(std::span<const uint32_t> slots);
  // Returns null if the read fails, or does not match `location`. Either may pass.
  BlockPointer ReadVerifiedBlock(BlockKind kind, uint32_t index, Location location);
  absl::Status WriteHeader(VolumeId volume_id);
  // True if a read returns what WriteHeader writes.
  bool IsHeaderIntact(VolumeId volume_id);

  // Makes the free space known, which all methods below need, unless the stored bitmap is absent or damaged.
  bool LoadFreeSpace();
  // The same from `map_slots`, the slots that the page map refers to. It also repairs the stored bitmap.
  // Unless they are complete, it frees no slot.
  absl::Status RebuildFreeSpace(SlotAllocator map_slots, bool is_complete);

  // Returns the slot of each block.
  absl::StatusOr<std::vector<uint32_t>> WriteBlocks(std::span<const BlockPointer> blocks);
  // See SlotAllocator.
  void FreeSlots(std::span<const uint32_t> slots);
  void SupersedeSlots(std::span<const uint32_t> slots);
  void FreeSupersededSlots();

  // These two must not run beside a write.
  // Writes the bitmap, syncs the file, and fills in the fields of `root` that describe the free space.
  absl::Status Flush(StoreRoot& root);
  // Returns a run of free slots from `first_slot` on to the file system. The result is the slot to continue
  // from, or nothing after the last run.
  std::optional<uint64_t> PunchNextHole(uint64_t first_slot);

  // These are valid at any time.
  bool HasUnflushedChanges();
  bool HasSupersededSlots();
  uint64_t GetReclaimableSlotCount();

 private:
  io::AlignedBuffer EncodeHeader(VolumeId volume_id) const;
  void Preallocate(uint64_t needed_bytes);
  absl::Status WriteSlots(std::span<const uint32_t> slots, std::span<const BlockPointer> blocks);
  // Moves each changed block of the bitmap to a new slot, and returns the slots and their content.
  std::pair<std::vector<uint32_t>, std::vector<BlockPointer>> RelocateBitmapBlocks();

  StoreResources& resources_;
  const std::unique_ptr<io::File> file_;
  const uint64_t lineage_id_;

  std::mutex mutex_;  // Guards the members below.
  std::optional<SlotAllocator> allocator_;
  std::vector<Location> bitmap_blocks_;
  uint64_t reclaimable_slot_count_;
};

}  // namespace tusker::storage
