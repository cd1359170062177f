#include "sql/executor/key_table.h"

#include <cstring>

#include "io/fiber.h"
#include "sql/table/spill_file.h"

namespace tusker::sql {
KeyTable::KeyTable(memory::Accountant& accountant, size_t value_bytes)
    : accountant_(accountant),
      value_bytes_(value_bytes),
      arena_(accountant, memory::Consumer::kOperators),
      reservation_(accountant, memory::Consumer::kOperators) {}

KeyTable::Entry* KeyTable::Insert(const EqualityKey& key, uint32_t hash, uint64_t& slot) {
  const std::span<const uint64_t> words = key.GetWords();
  auto* entry = new (arena_.Allocate(sizeof(Entry) + words.size_bytes() + value_bytes_))
      Entry{nullptr, hash, static_cast<uint32_t>(words.size())};
  std::copy(words.begin(), words.end(), entry->GetWords());
  std::memset(entry->GetValue(), 0, value_bytes_);
  slot = reinterpret_cast<uint64_t>(entry) | GetTag(hash) << kAddressBits;
  *std::exchange(last_link_, &entry->next) = entry;
  if (++entry_count_ * 2 > slot_count_) Grow();
  return entry;
}

// The entries are linked, so the old slots can be freed first.
void KeyTable::Grow() {
  const size_t slot_count = slot_count_ * (slot_count_ < 4096 ? 4 : 2);
  reservation_.Grow(static_cast<int64_t>(slot_count * sizeof(uint64_t)) - reservation_.GetBytes());
  swappable_slots_.unlink();
  allocated_slots_.reset();
  allocated_slots_ = std::make_unique<uint64_t[]>(slot_count);
  slots_ = allocated_slots_.get();
  swappable_slots_.Mark({reinterpret_cast<char*>(slots_), slot_count * sizeof(uint64_t)});
  slot_count_ = slot_count;
  for (Entry* entry = first_; entry != nullptr; entry = entry->next) {
    size_t index = GetFirstIndex(entry->hash);
    while (slots_[index] != 0) index = (index + 1) & (slot_count - 1);
    slots_[index] = reinterpret_cast<uint64_t>(entry) | GetTag(entry->hash) << kAddressBits;
    io::YieldIfNeeded();
  }
}

bool KeyTable::CheckBudget() {
  const auto arena_bytes = static_cast<int64_t>(arena_.GetAllocatedBytes());
  if (arena_bytes >= kMinOperatorBytes) {
    const int64_t held_bytes = arena_bytes + reservation_.GetBytes();
    if (held_bytes > GetOperatorLimitBytes(accountant_, held_bytes)) return true;
    // Tables that each wait for memory while holding their own would never finish. So spill unless the next
    // arena block and the next doubling of the slots would fit now.
    memory::Reservation headroom(accountant_, memory::Consumer::kOperators);
    if (!headroom.TryGrowOrReclaim(2 * kMinOperatorBytes + reservation_.GetBytes())) return true;
  }
  checked_bytes_ = arena_bytes;
  return false;
}

void KeyTable::Clear() {
  arena_.Reset();
  swappable_slots_.unlink();
  allocated_slots_.reset();
  reservation_.Shrink(reservation_.GetBytes());
  inline_slots_.fill(0);
  slots_ = inline_slots_.data();
  slot_count_ = kInlineSlotCount;
  entry_count_ = 0;
  first_ = nullptr;
  last_link_ = &first_;
}

}  // namespace tusker::sql
