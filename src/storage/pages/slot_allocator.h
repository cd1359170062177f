// The free space of a page file. Not thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "storage/pages/block.h"

namespace tusker::storage {

// A slot is referenced while the newest map refers to it. It is reserved for longer: until no durable root
// refers to it either. The bitmap of the referenced slots is stored with each root.
class SlotAllocator {
 public:
  struct Run {
    uint32_t first_slot = 0;
    uint32_t slot_count = 0;
  };

  // Slot 0 holds the file's header.
  SlotAllocator() { MarkReferenced(0); }

  // Returns 1 to `max_count` consecutive slots, now referenced. Extends the file instead of scattering a
  // write, as long as less than a twelfth of it is free.
  Run Allocate(uint32_t max_count);
  void MarkReferenced(uint32_t slot);
  // For a slot that no root has referred to.
  void Free(uint32_t slot);
  // Keeps the slot reserved until FreeSupersededSlots, which returns their number.
  void Supersede(uint32_t slot);
  size_t FreeSupersededSlots();
  size_t GetSupersededCount() const { return superseded_slots_.size(); }
  bool HasSupersededSlots() const { return !superseded_slots_.empty(); }
  // Makes the referenced slots those of `other`. Returns how many differed.
  uint64_t Reconcile(const SlotAllocator& other);

  // The first run of `min_count` to `max_count` free slots from `first_slot` on, or an empty one.
  Run FindFreeRunFrom(uint64_t first_slot, uint32_t min_count, uint32_t max_count) const;
  uint64_t GetReferencedCount() const { return reserved_count_ - superseded_slots_.size(); }
  uint64_t GetSlotLimit() const { return slot_limit_; }

  // The stored bitmap, in blocks.
  static constexpr size_t kSlotsPerBitmapBlock = sizeof(Block) * 8;
  void LoadBitmapBlock(uint32_t index, const Block& block);
  BlockPointer EncodeBitmapBlock(uint32_t index) const;
  // Indexes of the blocks that have changed. The caller clears them.
  absl::btree_set<uint32_t>& GetDirtyBitmapBlocks() { return dirty_blocks_; }

 private:
  void RaiseSlotLimit(uint64_t slot_limit);
  // Continues from the cursor. Returns an empty run after `max_visited_count` slots. The first `min_count`
  // slots of the run are in one word.
  Run FindFreeRun(uint32_t min_count, uint32_t max_count, uint64_t max_visited_count);
  Run FindFreeRunInWord(uint64_t first_slot, uint32_t min_count, uint32_t max_count) const;

  std::vector<uint64_t> reserved_words_;
  std::vector<uint64_t> referenced_words_;
  std::vector<uint32_t> superseded_slots_;
  absl::btree_set<uint32_t> dirty_blocks_;
  uint64_t slot_limit_ = 0;
  uint64_t reserved_count_ = 0;
  uint64_t cursor_ = 0;
};

}  // namespace tusker::storage
