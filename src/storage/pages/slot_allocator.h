// The free space of a page file. It is not stored: the page map determines it.
#pragma once

#include <cstdint>
#include <vector>

namespace tusker::storage {

class SlotAllocator {
 public:
  struct Run {
    uint32_t first_slot = 0;
    uint32_t slot_count = 0;
  };

  // Slot 0 holds the file's header.
  SlotAllocator() { MarkUsed(0); }

  void MarkUsed(uint32_t slot);
  void Free(uint32_t slot);
  // Returns 1 to `max_count` consecutive slots. Extends the file instead of scattering a write, as long as
  // less than a twelfth of it is free.
  Run Allocate(uint32_t max_count);

  uint64_t GetUsedCount() const { return used_count_; }
  uint64_t GetSlotLimit() const { return slot_limit_; }

 private:
  bool IsUsed(uint64_t slot) const { return (words_[slot / 64] >> (slot % 64) & 1) != 0; }
  // Continues from the cursor. Returns an empty run after `max_visited_count` slots. The first `min_count`
  // slots of the run are in one word.
  Run FindFreeRun(uint32_t min_count, uint32_t max_count, uint64_t max_visited_count);

  std::vector<uint64_t> words_;
  uint64_t slot_limit_ = 0;
  uint64_t used_count_ = 0;
  uint64_t cursor_ = 0;
};

}  // namespace tusker::storage
