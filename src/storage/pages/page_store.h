// The stored pages of one volume: a file of copy-on-write slots, and a page map in the same file. The map has
// leaves of 512 page locations and directories of 512 leaf locations, under a root that the journal holds. A
// location includes its block's checksum, which exposes lost and misdirected writes.
//
// Every call may park. Reads run concurrently with each other and with one writer. Loop thread only.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "io/disk.h"
#include "storage/journal/records.h"
#include "storage/pages/block_cache.h"
#include "storage/pages/slot_allocator.h"

namespace tusker::storage {

struct PageImage {
  page::PageId page_id = 0;
  BlockPointer block;  // With its checksum set, unless it is at LSN 0.
};

enum class CachePolicy : uint8_t {
  kFill,    // Use the cache, and add what is read.
  kNoFill,  // For scans.
  kBypass,  // Read the disk, for scrubbing.
};

// What the stores of a node share.
struct StoreResources {
  io::Disk& disk;
  FiberScope& fibers;
  BlockCache& cache;
  std::string directory;
  int64_t max_dirty_map_blocks = 0;
  std::vector<io::AlignedBuffer> read_buffers;
  uint64_t read_block_count = 0;
  uint64_t written_block_count = 0;
};

// True for a damaged page, a full disk or a lack of descriptors. After any other error the node must stop.
inline bool IsRecoverableStoreError(const absl::Status& error) {
  return absl::IsDataLoss(error) || absl::IsResourceExhausted(error) || absl::IsCancelled(error);
}

class PageStore {
 public:
  PageStore(StoreResources& resources, VolumeId volume_id, uint64_t lineage_id, StoreRoot root);

  // Returns the version that is current when the call returns. Fails with kDataLoss if it is damaged.
  absl::StatusOr<BlockPointer> Read(page::PageId page_id, CachePolicy policy);
  // Up to `max_count` ids from `first_page_id` on, ascending, of pages newer than `lsn` or of unknown age.
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count);

  // The same for pages whose locations were in a damaged map block.
  absl::StatusOr<std::vector<page::PageId>> ListLostPages(uint64_t first_page_id, size_t max_count) {
    return ListPagesAfter(~Lsn{0} - 1, first_page_id, max_count);
  }

  // The writer's calls. Write makes `images` current, without parking between that and its return. Flush
  // makes them durable. Once the journal holds its result, FreeSupersededSlots lets the old versions be
  // overwritten. After kResourceExhausted each can be retried.
  absl::Status Write(std::span<const PageImage> images, CachePolicy policy);
  absl::StatusOr<StoreRoot> Flush();
  void FreeSupersededSlots();
  // Reads the map from the disk, and arranges for its damaged blocks to be rewritten.
  absl::Status VerifyMap();

  bool HasUnflushedChanges() const { return is_sync_needed_ || !dirty_directories_.empty(); }
  bool IsLoaded() const { return file_ != nullptr; }
  // Closes the file and forgets the map, unless they are in use or hold unpublished changes. Never parks.
  void Unload();
  // Waits for the calls in progress, and makes later ones fail. A file that survives a crash is removed at
  // the next start.
  void DeleteFile();

 private:
  static constexpr size_t kFanout = page::kPageBytes / sizeof(Location);
  enum class Level : uint8_t { kPage, kLeaf, kDirectory };

  // Keeps the store loaded.
  class UseGuard {
   public:
    explicit UseGuard(PageStore& store) : store_(store) { ++store_.user_count_; }
    ~UseGuard() { --store_.user_count_; }

   private:
    PageStore& store_;
  };

  absl::Status Load();
  absl::Status PrepareForWriting();
  absl::Status WriteFileHeader();

  BlockCache::Key GetCacheKey(Level level, uint32_t index) const;
  uint32_t ComputeBlockChecksum(Level level, uint32_t index, const char* bytes) const;
  // Returns null if the block is unreadable or does not match `location`.
  std::shared_ptr<Block> ReadBlock(Level level, uint32_t index, Location location);
  // Returns the slot of each block.
  absl::StatusOr<std::vector<uint32_t>> WriteBlocks(std::span<const Block* const> blocks);
  void Preallocate();
  std::shared_ptr<Block> MakeLostMapBlock(Level level, uint32_t index) const;

  Location GetLeafLocation(uint32_t leaf_index) const;
  void SetLeafLocation(uint32_t leaf_index, Location location);
  uint32_t GetLeafLimit() const { return (root_.page_id_limit + kFanout - 1) / kFanout; }
  // Returns the version that is current when the call returns.
  BlockPointer GetLeaf(uint32_t leaf_index);
  Block& GetDirtyLeaf(uint32_t leaf_index);
  absl::Status WriteDirtyLeaves();
  absl::Status WriteDirtyDirectories();
  void Supersede(Location location);

  StoreResources& resources_;
  const VolumeId volume_id_;
  const uint64_t lineage_id_;
  const uint64_t store_id_;
  StoreRoot root_;

  Semaphore load_mutex_{1};
  int user_count_ = 0;
  bool is_deleted_ = false;
  std::unique_ptr<io::File> file_;
  std::vector<std::shared_ptr<Block>> directories_;  // Null where nothing was written.
  absl::btree_set<uint32_t> dirty_directories_;
  absl::btree_map<uint32_t, std::shared_ptr<Block>> dirty_leaves_;
  std::optional<SlotAllocator> allocator_;  // Built before the first write.
  std::vector<uint32_t> superseded_slots_;
  io::AlignedBuffer write_buffer_;
  bool is_sync_needed_ = false;
};

}  // namespace tusker::storage
