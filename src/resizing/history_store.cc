#include "resizing/history_store.h"

#include <algorithm>
#include <array>
#include <cstddef>

#include "buffer/mini_transaction.h"
#include "volume/volume.h"

namespace tusker::resizing {
namespace {

constexpr uint32_t kFormatVersion = 1;

// An event. A longer reason is truncated.
struct Slot {
  int64_t time_us;
  int32_t old_units;
  int32_t new_units;
  uint8_t reason_bytes;
  char reason[239];
};
static_assert(sizeof(Slot) == 256);

constexpr size_t kSlotsPerPage = (page::kPageBytes - page::kPageHeaderBytes) / sizeof(Slot);

// The slots form a ring, whose pages are allocated as it fills.
struct Root {
  uint32_t format_version = 0;
  std::array<page::PageId, (kMaxHistoryEventCount + kSlotsPerPage - 1) / kSlotsPerPage> slot_pages{};
  uint64_t event_count = 0;
  UsageTotals totals;
  HistoryOwner owner;
};
static_assert(sizeof(Root) == 144);

bool IsForeign(const Root& root, const HistoryOwner& owner) {
  return root.owner.database_id != 0 && root.owner.database_id != owner.database_id &&
         root.owner.name_hash != owner.name_hash;
}

size_t GetPageIndex(uint64_t event_number) { return event_number % kMaxHistoryEventCount / kSlotsPerPage; }

size_t GetSlotOffset(uint64_t event_number) {
  return page::kPageHeaderBytes + event_number % kMaxHistoryEventCount % kSlotsPerPage * sizeof(Slot);
}

template <typename T>
T ReadValue(buffer::BufferPool& pool, page::PageId page_id, size_t offset) {
  T value{};
  pool.ReadBytes(page_id, offset, {reinterpret_cast<char*>(&value), sizeof value}, buffer::AccessHint::kScan);
  return value;
}

Root ReadRoot(buffer::BufferPool& pool) {
  const auto root = ReadValue<Root>(pool, buffer::kResizeHistoryRootPage, page::kPageHeaderBytes);
  return root.format_version == kFormatVersion ? root : Root{};
}

void AppendEvent(buffer::MiniTransaction& mini_transaction, Root& root, const control::ResizeEvent& event) {
  page::PageId& page_id = root.slot_pages[GetPageIndex(root.event_count)];
  const buffer::LatchedPage slot_page =
      page_id == page::kNoPage ? mini_transaction.AllocatePage() : mini_transaction.Latch(page_id);
  page_id = slot_page.page_id;
  Slot slot{.time_us = event.time_us, .old_units = event.old_units, .new_units = event.new_units};
  slot.reason_bytes = static_cast<uint8_t>(event.reason.copy(slot.reason, sizeof slot.reason));
  mini_transaction.Write(slot_page, GetSlotOffset(root.event_count++),
                         {reinterpret_cast<const char*>(&slot), offsetof(Slot, reason) + slot.reason_bytes});
}

}  // namespace

HistoryOwner LoadHistoryOwner(buffer::BufferPool& pool) { return ReadRoot(pool).owner; }

std::optional<UsageTotals> LoadUsageTotals(buffer::BufferPool& pool, const HistoryOwner& owner) {
  const Root root = ReadRoot(pool);
  // The copied catalog may need the source's size.
  if (IsForeign(root, owner))
    return UsageTotals{.resumable_units = std::max(root.totals.units, root.totals.resumable_units)};
  return root.format_version == kFormatVersion ? std::optional(root.totals) : std::nullopt;
}

std::vector<control::ResizeEvent> LoadHistory(buffer::BufferPool& pool, const HistoryOwner& owner) {
  const Root root = ReadRoot(pool);
  if (IsForeign(root, owner)) return {};
  std::vector<control::ResizeEvent> events;
  for (uint64_t number = root.event_count - std::min(root.event_count, kMaxHistoryEventCount);
       number < root.event_count; ++number) {
    const auto slot = ReadValue<Slot>(pool, root.slot_pages[GetPageIndex(number)], GetSlotOffset(number));
    events.push_back({slot.time_us, slot.old_units, slot.new_units, {slot.reason, slot.reason_bytes}});
  }
  return events;
}

void SaveHistory(buffer::BufferPool& pool, const HistoryOwner& owner, const UsageTotals& totals,
                 const control::ResizeEvent* event) {
  auto root = ReadValue<Root>(pool, buffer::kResizeHistoryRootPage, page::kPageHeaderBytes);
  if (root.format_version > kFormatVersion)
    return;  // A later release wrote it, and may own pages through it.
  root.format_version = kFormatVersion;
  if (IsForeign(root, owner)) root.event_count = 0;
  root.owner = owner;
  root.totals = totals;
  buffer::MiniTransaction mini_transaction(pool);
  const buffer::LatchedPage root_page = mini_transaction.Latch(buffer::kResizeHistoryRootPage);
  if (event != nullptr) AppendEvent(mini_transaction, root, *event);
  mini_transaction.WriteValue<Root>(root_page, page::kPageHeaderBytes, root);
  pool.GetVolume().RequestFlush(mini_transaction.Commit());
}

}  // namespace tusker::resizing
