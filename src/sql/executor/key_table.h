#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "memory/arena.h"

namespace tusker::sql {

// An insert-only hash table from byte strings to fixed-size values, which start zeroed and never move. An
// insert may park for memory, so callers spill once IsOverBudget.
class KeyTable {
 public:
  // The value and then the key follow it in memory.
  struct Entry {
    Entry* next;  // In order of insertion.
    uint32_t hash;
    uint32_t key_bytes;

    char* GetValue() { return reinterpret_cast<char*>(this + 1); }
  };

  // `value_bytes` is a multiple of 8.
  KeyTable(memory::Accountant& accountant, size_t value_bytes);

  Entry* Find(std::string_view key) const { return GetEntry(slots_[FindSlot(key, Hash(key))]); }
  // Sets `is_new`.
  Entry* FindOrInsert(std::string_view key, bool& is_new);

  Entry* GetFirst() const { return first_; }
  std::string_view GetKey(Entry& entry) const { return {entry.GetValue() + value_bytes_, entry.key_bytes}; }
  // For what the values point to. Clear resets it.
  memory::Arena& GetArena() { return arena_; }
  bool IsOverBudget() const;
  void Clear();

 private:
  // A slot is zero, or an entry's address with 16 bits of its hash on top.
  static constexpr int kAddressBits = 48;
  static constexpr size_t kInlineSlotCount = 16;

  static uint32_t Hash(std::string_view key);
  static uint64_t GetTag(uint32_t hash) { return (hash * 0x9e3779b1U) >> 16; }
  static Entry* GetEntry(uint64_t slot) {
    return reinterpret_cast<Entry*>(slot & ((uint64_t{1} << kAddressBits) - 1));
  }

  size_t FindSlot(std::string_view key, uint32_t hash) const;
  void Grow();

  memory::Accountant& accountant_;
  const size_t value_bytes_;
  memory::Arena arena_;
  memory::Reservation reservation_;
  std::array<uint64_t, kInlineSlotCount> inline_slots_{};
  std::unique_ptr<uint64_t[]> allocated_slots_;
  uint64_t* slots_ = inline_slots_.data();
  size_t slot_count_ = kInlineSlotCount;
  size_t entry_count_ = 0;
  Entry* first_ = nullptr;
  Entry** last_link_ = &first_;
};

}  // namespace tusker::sql
