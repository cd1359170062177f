#include "storage/pages/slot_allocator.h"

#include <algorithm>
#include <bit>

#include "common/check.h"

namespace tusker::storage {
namespace {

constexpr uint32_t kPreferredRunSlots = 8;
constexpr uint64_t kMaxSearchSlots = 16384;
constexpr uint64_t kMaxFreeFractionDivisor = 12;

}  // namespace

void SlotAllocator::MarkUsed(uint32_t slot) {
  slot_limit_ = std::max(slot_limit_, uint64_t{slot} + 1);
  words_.resize((slot_limit_ + 63) / 64);
  if (IsUsed(slot)) return;
  words_[slot / 64] |= uint64_t{1} << (slot % 64);
  ++used_count_;
}

void SlotAllocator::Free(uint32_t slot) {
  TUSKER_CHECK(slot != 0 && slot < slot_limit_ && IsUsed(slot));
  words_[slot / 64] &= ~(uint64_t{1} << (slot % 64));
  --used_count_;
}

SlotAllocator::Run SlotAllocator::Allocate(uint32_t max_count) {
  const uint64_t free_count = slot_limit_ - used_count_;
  Run run;
  if (free_count > 0) {
    run = FindFreeRun(std::min(max_count, kPreferredRunSlots), max_count,
                      std::min(slot_limit_, kMaxSearchSlots));
  }
  if (run.slot_count == 0 && free_count * kMaxFreeFractionDivisor > slot_limit_)
    run = FindFreeRun(1, max_count, slot_limit_ + 64);
  if (run.slot_count == 0) {
    TUSKER_CHECK(slot_limit_ + max_count < UINT32_MAX);
    run = {static_cast<uint32_t>(slot_limit_), max_count};
  }
  for (uint32_t index = 0; index < run.slot_count; ++index) MarkUsed(run.first_slot + index);
  return run;
}

SlotAllocator::Run SlotAllocator::FindFreeRun(uint32_t min_count, uint32_t max_count,
                                              uint64_t max_visited_count) {
  for (uint64_t visited_count = 0; visited_count < max_visited_count + 64; visited_count += 64) {
    if (cursor_ >= slot_limit_) cursor_ = 0;
    const uint64_t word_start = cursor_ / 64 * 64;
    uint64_t free_bits = ~words_[cursor_ / 64] & ~uint64_t{0} << (cursor_ % 64);
    if (slot_limit_ - word_start < 64) free_bits &= (uint64_t{1} << (slot_limit_ - word_start)) - 1;
    // Leaves the bits at which `min_count` free slots start.
    for (uint32_t count = 1; count < min_count; ++count) free_bits &= free_bits >> 1;
    if (free_bits == 0) {
      cursor_ = word_start + 64;
      continue;
    }
    const uint64_t first_slot = cursor_ = word_start + std::countr_zero(free_bits);
    while (cursor_ < slot_limit_ && cursor_ - first_slot < max_count && !IsUsed(cursor_)) ++cursor_;
    return {static_cast<uint32_t>(first_slot), static_cast<uint32_t>(cursor_ - first_slot)};
  }
  return {};
}

}  // namespace tusker::storage
