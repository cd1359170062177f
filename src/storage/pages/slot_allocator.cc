#include "storage/pages/slot_allocator.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"

namespace tusker::storage {
namespace {

constexpr uint32_t kPreferredRunSlots = 8;
constexpr uint64_t kMaxSearchSlots = 16384;
constexpr uint64_t kMaxFreeFractionDivisor = 12;
constexpr size_t kWordsPerBlock = sizeof(Block) / sizeof(uint64_t);

uint64_t GetMask(uint64_t slot) { return uint64_t{1} << (slot % 64); }
bool IsSet(const std::vector<uint64_t>& words, uint64_t slot) {
  return slot / 64 < words.size() && (words[slot / 64] & GetMask(slot)) != 0;
}

}  // namespace

void SlotAllocator::RaiseSlotLimit(uint64_t slot_limit) {
  slot_limit_ = std::max(slot_limit_, slot_limit);
  reserved_words_.resize((slot_limit_ + 63) / 64);
  referenced_words_.resize(reserved_words_.size());
}

void SlotAllocator::MarkReferenced(uint32_t slot) {
  if (IsSet(referenced_words_, slot)) return;
  RaiseSlotLimit(uint64_t{slot} + 1);
  TUSKER_CHECK(!IsSet(reserved_words_, slot));
  reserved_words_[slot / 64] |= GetMask(slot);
  referenced_words_[slot / 64] |= GetMask(slot);
  ++reserved_count_;
  dirty_blocks_.insert(slot / kSlotsPerBitmapBlock);
}

void SlotAllocator::Supersede(uint32_t slot) {
  TUSKER_CHECK(slot != 0 && IsSet(referenced_words_, slot));
  referenced_words_[slot / 64] &= ~GetMask(slot);
  dirty_blocks_.insert(slot / kSlotsPerBitmapBlock);
  superseded_slots_.push_back(slot);
}

void SlotAllocator::Free(uint32_t slot) {
  Supersede(slot);
  superseded_slots_.pop_back();
  reserved_words_[slot / 64] &= ~GetMask(slot);
  --reserved_count_;
}

size_t SlotAllocator::FreeSupersededSlots() {
  for (const uint32_t slot : superseded_slots_) reserved_words_[slot / 64] &= ~GetMask(slot);
  reserved_count_ -= superseded_slots_.size();
  return std::exchange(superseded_slots_, std::vector<uint32_t>()).size();
}

uint64_t SlotAllocator::Reconcile(const SlotAllocator& other) {
  uint64_t difference_count = 0;
  for (uint64_t slot = 0; slot < std::max(slot_limit_, other.slot_limit_); ++slot) {
    const bool is_referenced = IsSet(other.referenced_words_, slot);
    if (is_referenced == IsSet(referenced_words_, slot)) continue;
    ++difference_count;
    is_referenced ? MarkReferenced(slot) : Supersede(slot);
  }
  return difference_count;
}

void SlotAllocator::LoadBitmapBlock(uint32_t index, const Block& block) {
  for (size_t offset = 0; offset < kWordsPerBlock; ++offset) {
    const auto word = Load<uint64_t>(block.bytes + offset * sizeof(uint64_t));
    if (word == 0) continue;
    const size_t word_index = index * kWordsPerBlock + offset;
    RaiseSlotLimit(word_index * 64 + std::bit_width(word));
    reserved_count_ += std::popcount(word & ~reserved_words_[word_index]);
    referenced_words_[word_index] = reserved_words_[word_index] |= word;
  }
  dirty_blocks_.erase(index);
}

BlockPointer SlotAllocator::EncodeBitmapBlock(uint32_t index) const {
  std::shared_ptr<Block> block = CopyBlock(GetZeroBlock()->bytes);
  const size_t first_word = std::min(index * kWordsPerBlock, referenced_words_.size());
  const size_t word_count = std::min(kWordsPerBlock, referenced_words_.size() - first_word);
  std::memcpy(block->bytes, referenced_words_.data() + first_word, word_count * sizeof(uint64_t));
  return block;
}

SlotAllocator::Run SlotAllocator::Allocate(uint32_t max_count) {
  const uint64_t free_count = slot_limit_ - reserved_count_;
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
  for (uint32_t index = 0; index < run.slot_count; ++index) MarkReferenced(run.first_slot + index);
  return run;
}

SlotAllocator::Run SlotAllocator::FindFreeRun(uint32_t min_count, uint32_t max_count,
                                              uint64_t max_visited_count) {
  for (uint64_t visited_count = 0; visited_count < max_visited_count + 64; visited_count += 64) {
    if (cursor_ >= slot_limit_) cursor_ = 0;
    if (const Run run = FindFreeRunInWord(cursor_, min_count, max_count); run.slot_count > 0) {
      cursor_ = uint64_t{run.first_slot} + run.slot_count;
      return run;
    }
    cursor_ = cursor_ / 64 * 64 + 64;
  }
  return {};
}

SlotAllocator::Run SlotAllocator::FindFreeRunFrom(uint64_t first_slot, uint32_t min_count,
                                                  uint32_t max_count) const {
  for (uint64_t slot = first_slot; slot < slot_limit_; slot = slot / 64 * 64 + 64) {
    if (const Run run = FindFreeRunInWord(slot, min_count, max_count); run.slot_count > 0) return run;
  }
  return {};
}

SlotAllocator::Run SlotAllocator::FindFreeRunInWord(uint64_t first_slot, uint32_t min_count,
                                                    uint32_t max_count) const {
  const uint64_t word_start = first_slot / 64 * 64;
  uint64_t free_bits = ~reserved_words_[first_slot / 64] & ~uint64_t{0} << (first_slot % 64);
  if (slot_limit_ - word_start < 64) free_bits &= (uint64_t{1} << (slot_limit_ - word_start)) - 1;
  // Leaves the bits at which `min_count` free slots start.
  for (uint32_t count = 1; count < min_count; ++count) free_bits &= free_bits >> 1;
  if (free_bits == 0) return {};
  const uint64_t start_slot = word_start + std::countr_zero(free_bits);
  uint64_t end_slot = start_slot;
  while (end_slot < slot_limit_ && end_slot - start_slot < max_count && !IsSet(reserved_words_, end_slot))
    ++end_slot;
  return {static_cast<uint32_t>(start_slot), static_cast<uint32_t>(end_slot - start_slot)};
}

}  // namespace tusker::storage
