// Reads a volume's page file of format 1 or 2, and returns the space of its converted pages.
//
// The file consists of slots of one block each. Its map has one layer for images and one for deltas: leaves
// of kMapFanout entries, under directories of kMapFanout leaf locations, under the root. A location includes
// its block's checksum.
#pragma once

#include <absl/container/btree_set.h>

#include <array>

#include "storage/runs/run_file.h"

namespace tusker::storage {

// Thread-safe. The methods that do I/O park. They fail with kDataLoss after a read error or a wrong checksum,
// either of which may pass.
class PageFile final : public BottomLayer {
 public:
  // `root` must have a page file.
  PageFile(RunResources& resources, VolumeId volume_id, uint64_t lineage_id, const StoreRoot& root);
  ~PageFile() override { Close(); }

  // A converted page counts as never written.
  absl::StatusOr<BlockPointer> ReadPage(page::PageId page_id, const BlockPointer& cached_image) override;
  // Returns the ascending ids of the pages in a range that have an image in the run files.
  using HiddenPageLister = absl::FunctionRef<absl::StatusOr<std::vector<page::PageId>>(uint64_t first_page_id,
                                                                                       uint64_t end_page_id)>;
  // As in PageStore, without converted pages, and without hidden pages whose locations are lost.
  absl::StatusOr<std::vector<page::PageId>> ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count,
                                                           HiddenPageLister list_hidden_pages);
  absl::Status CheckLeafIntact(uint32_t leaf_index);
  void Close() { resources_.open_files.CloseFile(namespace_id_); }

  // The run files have an image of each stored page below this id.
  uint64_t GetConvertedLimit() const { return converted_limit_; }
  void SetConvertedLimit(uint64_t page_id) { converted_limit_ = std::min(page_id, GetPageIdLimit()); }
  uint64_t GetPageIdLimit() const { return progress_.page_id_limit; }
  uint64_t GetBlockCount() const { return progress_.block_count; }
  // Sets the fields of `root` that describe the file, or clears them once all pages are converted.
  void UpdateRoot(StoreRoot& root) const;

  // These ignore errors, which only delay the return of space until the file is removed.
  // Punches the slots of a range of converted pages. No durable root may need them.
  void PunchPages(uint64_t first_page_id, uint64_t end_page_id);
  // Punches the slots that were free already.
  void PunchFreeSlots();
  void Remove();

 private:
  enum MapLayer : uint8_t { kImageLayer, kDeltaLayer };
  using Leaves = std::array<BlockPointer, 2>;  // By layer.

  std::string GetPath() const;
  absl::StatusOr<std::shared_ptr<io::File>> Open();
  absl::Status MakeDamageError(uint32_t slot) const;
  uint32_t ComputeBlockChecksum(uint8_t kind, uint32_t index, std::string_view bytes) const;
  absl::StatusOr<BlockPointer> ReadSlot(uint32_t slot);
  absl::StatusOr<BlockPointer> ReadMapBlock(uint8_t kind, uint32_t index, Location location,
                                            CachePolicy policy);
  absl::StatusOr<Location> LocateLeaf(MapLayer layer, uint32_t leaf_index, CachePolicy policy);
  absl::StatusOr<Leaves> ReadLeaves(uint32_t leaf_index, CachePolicy policy = CachePolicy::kFill);
  bool IsLeafDamaged(uint32_t leaf_index);
  absl::StatusOr<BlockPointer> ReadImage(page::PageId page_id, Location location);
  absl::Status ApplyStoredDelta(page::PageId page_id, uint32_t slot, Block& image);
  void PunchSlots(std::vector<uint32_t> slots);

  RunResources& resources_;
  const VolumeId volume_id_;
  const uint64_t lineage_id_;
  const uint64_t namespace_id_;                             // In the caches of blocks and of open files.
  const std::array<std::vector<Location>, 2> directories_;  // By layer.
  const std::vector<Location> bitmap_blocks_;
  const MigrationProgress progress_;  // As of the construction.
  std::atomic<uint64_t> converted_limit_;

  std::mutex mutex_;  // Guards the members below.
  // The map block whose read failed last. Up to 262,144 pages are under it, and each would read it again.
  uint32_t failed_slot_ = Location::kNoSlot;
  int64_t retry_time_ns_ = 0;
  absl::btree_set<uint32_t> damaged_leaf_indexes_;  // Whose latest read has failed.
};

}  // namespace tusker::storage
