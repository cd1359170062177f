#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "memory/arena.h"
#include "memory/swappable_buffer.h"
#include "sql/executor/equality_key.h"

namespace tusker::sql {

// An insert-only hash table whose values have a fixed size, start zeroed and never move. An insert may park
// for memory, so callers spill once IsOverBudget.
class KeyTable {
 public:
  // The key and then the value follow it in memory.
  struct Entry {
    Entry* next;  // In order of insertion.
    uint32_t hash;
    uint32_t word_count;

    uint64_t* GetWords() { return reinterpret_cast<uint64_t*>(this + 1); }
    std::string_view GetKeyBytes() {
      return {reinterpret_cast<char*>(this + 1), word_count * sizeof(uint64_t)};
    }
    char* GetValue() { return reinterpret_cast<char*>(GetWords() + word_count); }
  };

  // `value_bytes` is a multiple of 8.
  KeyTable(memory::Accountant& accountant, size_t value_bytes);

  Entry* Find(const EqualityKey& key) const { return GetEntry(*FindSlot(key, GetHash(key))); }
  // Sets `is_new`.
  Entry* FindOrInsert(const EqualityKey& key, bool& is_new) {
    const uint32_t hash = GetHash(key);
    uint64_t* slot = FindSlot(key, hash);
    is_new = *slot == 0;
    return is_new ? Insert(key, hash, *slot) : GetEntry(*slot);
  }

  Entry* GetFirst() const { return first_; }
  // For what the values point to. Clear resets it.
  memory::Arena& GetArena() { return arena_; }
  // Whether the table has reached the operator budget, or has grown and finds memory short. May park.
  bool IsOverBudget() { return arena_.GetAllocatedBytes() != checked_bytes_ && CheckBudget(); }
  void Clear();

 private:
  // A slot is zero, or an entry's address with 16 bits of its hash on top.
  static constexpr int kAddressBits = 48;
  static constexpr size_t kInlineSlotCount = 16;

  static uint32_t GetHash(const EqualityKey& key) { return key.GetHash() >> 32; }
  static uint64_t GetTag(uint32_t hash) { return hash & 0xffff; }
  static Entry* GetEntry(uint64_t slot) {
    return reinterpret_cast<Entry*>(slot & ((uint64_t{1} << kAddressBits) - 1));
  }
  size_t GetFirstIndex(uint32_t hash) const { return (uint64_t{hash} * slot_count_) >> 32; }

  uint64_t* FindSlot(const EqualityKey& key, uint32_t hash) const {
    for (size_t index = GetFirstIndex(hash);; index = (index + 1) & (slot_count_ - 1)) {
      const uint64_t slot = slots_[index];
      if (slot == 0) return &slots_[index];
      Entry* entry = GetEntry(slot);
      if (slot >> kAddressBits == GetTag(hash) && key.IsEqualTo({entry->GetWords(), entry->word_count}))
        return &slots_[index];
    }
  }
  Entry* Insert(const EqualityKey& key, uint32_t hash, uint64_t& slot);
  void Grow();
  bool CheckBudget();

  memory::Accountant& accountant_;
  const size_t value_bytes_;
  memory::Arena arena_;
  memory::Reservation reservation_;
  std::array<uint64_t, kInlineSlotCount> inline_slots_{};
  std::unique_ptr<uint64_t[]> allocated_slots_;
  memory::SwappableBuffer swappable_slots_;
  uint64_t* slots_ = inline_slots_.data();
  size_t slot_count_ = kInlineSlotCount;
  size_t entry_count_ = 0;
  size_t checked_bytes_ = 0;  // The arena's size when it was last found within the budget.
  Entry* first_ = nullptr;
  Entry** last_link_ = &first_;
};

}  // namespace tusker::sql
