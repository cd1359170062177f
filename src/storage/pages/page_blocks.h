// Reads the images and delta blocks of some pages of one leaf together, and builds pages from them.
#pragma once

#include "storage/pages/delta_block.h"
#include "storage/pages/page_map.h"

namespace tusker::storage {

// For one fiber: request the blocks, call Read, and then use them. A later round reads only what is new.
class PageBlocks {
 public:
  PageBlocks(BlockFile& file, uint32_t leaf_index) : file_(file), leaf_index_(leaf_index) {}

  // Ignores kNoSlot and kLostSlot.
  void RequestSlot(uint32_t slot);
  // Requests what BuildPage needs for the same arguments.
  void RequestPage(const PageEntry& entry, const BlockPointer& cached_image);
  // Parks.
  void Read();

  // Returns nothing if the block is damaged, or has no delta of the page.
  std::optional<PageDelta> FindDelta(page::PageId page_id, uint32_t slot);
  // The page at the entry's LSN or later, without a valid checksum, or null if it is damaged. `cached_image`
  // is any committed version of the page, or null.
  std::shared_ptr<Block> BuildPage(page::PageId page_id, const PageEntry& entry,
                                   const BlockPointer& cached_image);

 private:
  struct ReadBlock {
    BlockPointer block;  // Null if it is unreadable.
    bool is_verified_delta_block = false;
  };

  std::shared_ptr<Block> CopyImage(page::PageId page_id, Location location) const;

  BlockFile& file_;
  const uint32_t leaf_index_;
  std::vector<uint32_t> requested_slots_;
  absl::flat_hash_map<uint32_t, ReadBlock> blocks_;  // By slot.
};

}  // namespace tusker::storage
