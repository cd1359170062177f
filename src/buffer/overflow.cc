#include "buffer/overflow.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "buffer/allocator_page.h"
#include "buffer/pool_state.h"
#include "buffer/space_limit.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "volume/pacing/bulk_pacer.h"

namespace tusker::buffer {
namespace {

using page::PageId;

constexpr size_t kDataPageBytes = page::kPageBytes - page::kPageHeaderBytes;
constexpr size_t kDataPagesPerMiniTransaction = 4;
// A value with at most this many data pages is freed page by page, which also returns its directory's disk
// space.
constexpr size_t kMaxSeparatelyFreedPageCount = 64;
// Larger values go through the scan ring.
constexpr size_t kMaxCachedValueBytes = 256 * kKiB;

static_assert(kPendingOverflowOffset + kPendingOverflowSlotCount * sizeof(OverflowReference) <=
              page::kPageBytes);

// A directory lists as few data pages as hold the rest of the value together with its own free space, which
// comes first.
struct DirectoryLayout {
  explicit DirectoryLayout(size_t remaining_bytes) {
    constexpr size_t kEmptyBytes = page::kPageBytes - kListEntriesOffset;
    constexpr size_t kGainBytes = kDataPageBytes - sizeof(PageId);
    if (remaining_bytes > kEmptyBytes) {
      data_page_count =
          std::min((remaining_bytes - kEmptyBytes + kGainBytes - 1) / kGainBytes, kMaxListCount);
    }
    inline_offset = GetListEntryOffset(data_page_count);
    inline_bytes = std::min(remaining_bytes, page::kPageBytes - inline_offset);
  }

  size_t data_page_count = 0;
  size_t inline_offset;
  size_t inline_bytes;
};

AccessHint GetHint(size_t value_bytes) {
  return value_bytes > kMaxCachedValueBytes ? AccessHint::kScan : AccessHint::kNormal;
}

size_t GetSlotOffset(size_t slot) { return kPendingOverflowOffset + slot * sizeof(OverflowReference); }

// Takes the first free slot from `first_slot` on.
std::optional<size_t> TryAcquireSlot(PoolState& state, size_t first_slot = 0) {
  const std::lock_guard lock(state.overflow_slot_lock);
  for (size_t slot = first_slot; slot < kPendingOverflowSlotCount; ++slot) {
    if (state.used_overflow_slots[slot]) continue;
    state.used_overflow_slots[slot] = true;
    return slot;
  }
  return std::nullopt;
}

size_t AcquireSlot(PoolState& state) {
  while (true) {
    if (const std::optional<size_t> slot = TryAcquireSlot(state)) return *slot;
    io::SleepFor(kMillisecond);
  }
}

// The caller must overwrite the slot in the same mini-transaction.
void FreeAbandonedValue(MiniTransaction& mini_transaction, size_t slot) {
  const auto abandoned =
      Load<OverflowReference>(mini_transaction.Latch(kAllocatorPage).data + GetSlotOffset(slot));
  if (abandoned.IsEmpty()) return;
  CountRarePath("buffer_free_abandoned_overflow");
  FreeOverflow(mini_transaction, abandoned);
  GetSpaceLimit(mini_transaction.GetPool()).ForgetUsedPages();  // The value may have been incomplete.
}

void ReleaseSlot(PoolState& state, size_t slot, bool may_hold_value) {
  {
    const std::lock_guard lock(state.overflow_slot_lock);
    state.used_overflow_slots[slot] = false;
  }
  if (may_hold_value) state.space_limit.RecordAbandonedValue();
}

// The caller holds the slot, and no latch.
void FreeValueInSlot(BufferPool& pool, size_t slot, bool is_complete) {
  char bytes[sizeof(OverflowReference)];
  pool.ReadBytes(kAllocatorPage, GetSlotOffset(slot), bytes);
  const auto reference = Load<OverflowReference>(bytes);
  if (reference.IsEmpty()) return;
  ZeroOverflow(pool, reference);
  MiniTransaction mini_transaction(pool);
  mini_transaction.Latch(reference.last_directory_page, AccessHint::kScan);
  is_complete ? FreeOverflow(mini_transaction, reference) : FreeAbandonedValue(mini_transaction, slot);
  mini_transaction.WriteValue<OverflowReference>(mini_transaction.Latch(kAllocatorPage), GetSlotOffset(slot),
                                                 {});
}

// Fills `data_pages` with the first entries of a directory, and returns the next directory.
PageId ReadDirectory(BufferPool& pool, PageId page_id, std::span<PageId> data_pages, AccessHint hint) {
  PageId next_page_id = page::kNoPage;
  pool.ReadPage(
      page_id,
      [&](const char* page) {
        next_page_id = Load<PageId>(page + kNextListOffset);
        std::memcpy(data_pages.data(), page + kListEntriesOffset, data_pages.size_bytes());
      },
      hint);
  return next_page_id;
}

std::string_view TakePrefix(std::string_view& bytes, size_t max_bytes) {
  const std::string_view prefix = bytes.substr(0, max_bytes);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

PendingOverflow::PendingOverflow(BufferPool& pool, std::string_view bytes)
    : pool_(pool), slot_(AcquireSlot(pool.GetState())) {
  TUSKER_CHECK(!bytes.empty() && bytes.size() <= UINT32_MAX);
  try {
    WritePages(bytes);
  } catch (...) {
    ReleaseSlot(pool_.GetState(), slot_, true);
    throw;
  }
}

PendingOverflow::~PendingOverflow() { ReleaseSlot(pool_.GetState(), slot_, !is_attached_); }

void PendingOverflow::WritePages(std::string_view bytes) {
  const AccessHint hint = GetHint(bytes.size());
  reference_.byte_count = static_cast<uint32_t>(bytes.size());
  uint32_t listed_count = 0;
  size_t data_page_count = 0;  // Of the last directory.
  volume::BulkPacer* pacer = pool_.GetVolume().GetBulkPacer();
  int64_t paced_bytes = volume::BulkPacer::kMinBulkBytes;  // The caller accounts for these.
  while (!bytes.empty()) {
    io::YieldIfNeeded();
    io::InterruptionScope::CheckInterruption();
    const int64_t unpaced_bytes = reference_.byte_count - std::ssize(bytes) - paced_bytes;
    if (pacer != nullptr && unpaced_bytes >= volume::BulkPacer::kQuantumBytes) {
      // This layer cannot tell whether others wait for the writer's locks.
      pacer->Pace(unpaced_bytes, [] { return volume::BulkPacer::Priority::kBlocksOthers; });
      paced_bytes += unpaced_bytes;
    }
    MiniTransaction mini_transaction(pool_);
    LatchedPage directory;
    if (!reference_.IsEmpty()) directory = mini_transaction.Latch(reference_.last_directory_page);
    const LatchedPage allocator = mini_transaction.Latch(kAllocatorPage);
    if (reference_.IsEmpty()) FreeAbandonedValue(mini_transaction, slot_);

    if (listed_count == data_page_count) {
      const DirectoryLayout layout(bytes.size());
      const LatchedPage next_directory = mini_transaction.AllocatePage(page::PageType::kPageList, 0, hint);
      mini_transaction.Write(next_directory, layout.inline_offset, TakePrefix(bytes, layout.inline_bytes));
      if (reference_.IsEmpty()) {
        reference_.first_page = next_directory.page_id;
      } else {
        mini_transaction.WriteValue<PageId>(directory, kNextListOffset, next_directory.page_id);
      }
      reference_.last_directory_page = next_directory.page_id;
      mini_transaction.WriteValue<OverflowReference>(allocator, GetSlotOffset(slot_), reference_);
      directory = next_directory;
      listed_count = 0;
      data_page_count = layout.data_page_count;
    }
    for (size_t step = 0; step < kDataPagesPerMiniTransaction && listed_count < data_page_count; ++step) {
      const LatchedPage data_page = mini_transaction.AllocatePage(page::PageType::kRaw, 0, hint);
      mini_transaction.Write(data_page, page::kPageHeaderBytes, TakePrefix(bytes, kDataPageBytes));
      mini_transaction.WriteValue<PageId>(directory, GetListEntryOffset(listed_count++), data_page.page_id);
    }
    mini_transaction.WriteValue<uint32_t>(directory, kListCountOffset, listed_count);
  }
}

OverflowReference PendingOverflow::Attach(MiniTransaction& mini_transaction) {
  mini_transaction.WriteValue<OverflowReference>(mini_transaction.Latch(kAllocatorPage), GetSlotOffset(slot_),
                                                 {});
  is_attached_ = true;
  return reference_;
}

void ReadOverflow(BufferPool& pool, const OverflowReference& reference, std::span<char> destination,
                  size_t first_byte) {
  const size_t end_byte = first_byte + destination.size();
  TUSKER_CHECK(end_byte <= reference.byte_count);
  const AccessHint hint = GetHint(reference.byte_count);
  size_t position = 0;
  const auto read_piece = [&](PageId page_id, size_t offset, size_t max_bytes) {
    const size_t begin = std::max(position, first_byte);
    const size_t end = std::min(position + max_bytes, end_byte);
    if (page_id != page::kNoPage && begin < end) {
      pool.ReadBytes(page_id, offset + begin - position, destination.subspan(begin - first_byte, end - begin),
                     hint);
    }
    position = end;
  };

  std::vector<PageId> data_pages;
  PageId directory_page = reference.first_page;
  while (position < end_byte && directory_page != page::kNoPage) {
    const DirectoryLayout layout(reference.byte_count - position);
    read_piece(directory_page, layout.inline_offset, layout.inline_bytes);
    data_pages.resize(
        std::min(layout.data_page_count, (end_byte - position + kDataPageBytes - 1) / kDataPageBytes));
    if (data_pages.empty()) return;
    directory_page = ReadDirectory(pool, directory_page, data_pages, hint);
    const size_t skipped_count = (std::max(first_byte, position) - position) / kDataPageBytes;
    position += std::min(skipped_count, data_pages.size()) * kDataPageBytes;
    for (size_t index = skipped_count, prefetched_count = 0; index < data_pages.size(); ++index) {
      if (const size_t distance = pool.GetMaxReadAheadCount(); prefetched_count <= index + distance / 2) {
        prefetched_count = std::max(prefetched_count, index);
        const size_t count = std::min(data_pages.size(), index + distance) - prefetched_count;
        prefetched_count += pool.ReadAhead(std::span(data_pages).subspan(prefetched_count, count), hint);
      }
      read_piece(data_pages[index], page::kPageHeaderBytes, kDataPageBytes);
    }
  }
}

size_t CountOverflowPages(const OverflowReference& reference) {
  size_t page_count = 0;
  for (size_t remaining_bytes = reference.byte_count; remaining_bytes > 0;) {
    const DirectoryLayout layout(remaining_bytes);
    page_count += 1 + layout.data_page_count;
    remaining_bytes -=
        std::min(remaining_bytes, layout.inline_bytes + layout.data_page_count * kDataPageBytes);
  }
  return page_count;
}

// It follows the directories, because an abandoned value may be shorter than its reference says.
void ZeroOverflow(BufferPool& pool, const OverflowReference& reference) {
  for (PageId directory_page = reference.first_page;;) {
    char count_bytes[sizeof(uint32_t)];
    pool.ReadBytes(directory_page, kListCountOffset, count_bytes, AccessHint::kScan);
    std::vector<PageId> data_pages(Load<uint32_t>(count_bytes));
    TUSKER_CHECK(data_pages.size() <= kMaxListCount);
    const PageId next_page = data_pages.empty()
                                 ? page::kNoPage
                                 : ReadDirectory(pool, directory_page, data_pages, AccessHint::kScan);
    for (const PageId page_id : data_pages) {
      io::YieldIfNeeded();
      MiniTransaction(pool).ZeroPage(page_id);
    }
    if (std::exchange(directory_page, next_page) == reference.last_directory_page) return;
  }
}

void FreeOverflow(MiniTransaction& mini_transaction, const OverflowReference& reference) {
  const LatchedPage directory = mini_transaction.Latch(reference.last_directory_page);
  TUSKER_CHECK(page::GetPageType(directory.data) == page::PageType::kPageList);
  const LatchedPage allocator = mini_transaction.Latch(kAllocatorPage);
  const auto listed_count = Load<uint32_t>(directory.data + kListCountOffset);
  if (reference.first_page == directory.page_id && listed_count <= kMaxSeparatelyFreedPageCount) {
    for (size_t index = 0; index < listed_count; ++index)
      mini_transaction.FreePage(Load<PageId>(directory.data + GetListEntryOffset(index)));
    mini_transaction.ZeroPage(directory.page_id);
    return mini_transaction.FreePage(directory.page_id);
  }
  mini_transaction.WriteValue<PageId>(directory, kNextListOffset,
                                      Load<PageId>(allocator.data + kFreeListHeadOffset));
  mini_transaction.WriteValue<PageId>(allocator, kFreeListHeadOffset, reference.first_page);
  for (size_t remaining_bytes = reference.byte_count; remaining_bytes > 0;) {
    const DirectoryLayout layout(remaining_bytes);
    GetSpaceLimit(mini_transaction.GetPool()).AddUsedPages(-1 - static_cast<int64_t>(layout.data_page_count));
    remaining_bytes -=
        std::min(remaining_bytes, layout.inline_bytes + layout.data_page_count * kDataPageBytes);
  }
}

void FreeAbandonedOverflow(BufferPool& pool) {
  PoolState& state = pool.GetState();
  if (!state.space_limit.TakeAbandonedValueFlag()) return;
  for (std::optional<size_t> slot = TryAcquireSlot(state); slot.has_value();
       slot = TryAcquireSlot(state, *slot + 1)) {
    bool is_empty = false;
    const absl::Cleanup release = [&] { ReleaseSlot(state, *slot, !is_empty); };
    FreeValueInSlot(pool, *slot, /*is_complete=*/false);
    is_empty = true;
  }
}

OverflowDisposal::~OverflowDisposal() {
  if (slot_.has_value()) ReleaseSlot(pool_.GetState(), *slot_, true);
}

void OverflowDisposal::Detach(MiniTransaction& mini_transaction, const OverflowReference& reference) {
  TUSKER_CHECK(!slot_.has_value());
  // Waiting for a slot could deadlock: its holder may need a page that the caller has latched.
  if (DirectoryLayout(reference.byte_count).data_page_count > 0) slot_ = TryAcquireSlot(pool_.GetState());
  if (!slot_.has_value()) return FreeOverflow(mini_transaction, reference);
  FreeAbandonedValue(mini_transaction, *slot_);
  mini_transaction.WriteValue<OverflowReference>(mini_transaction.Latch(kAllocatorPage),
                                                 GetSlotOffset(*slot_), reference);
}

void OverflowDisposal::FreePages() {
  if (!slot_.has_value()) return;
  FreeValueInSlot(pool_, *slot_, /*is_complete=*/true);
  ReleaseSlot(pool_.GetState(), *std::exchange(slot_, std::nullopt), false);
}

}  // namespace tusker::buffer
