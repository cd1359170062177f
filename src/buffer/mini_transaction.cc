#include "buffer/mini_transaction.h"

#include <algorithm>
#include <cstring>

#include "buffer/allocator_page.h"
#include "buffer/pool_state.h"
#include "io/fiber.h"
#include "page/redo.h"

namespace tusker::buffer {

using page::PageId;

// From this length on, a page's operations are replaced by its compressed image if that is shorter. A split
// moves less.
constexpr size_t kMinBodyBytesForImage = 6000;

char* MiniTransaction::RedoBuffer::Reserve(size_t byte_count) {
  if (size_ + byte_count > capacity_) {
    // An exception from the allocation would commit the changes so far without the rest.
    const io::InterruptionScope no_interruption;
    capacity_ = std::max(size_ + byte_count, 4 * capacity_);
    auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
    std::memcpy(larger.get(), GetData(), size_);
    heap_ = std::move(larger);
  }
  return GetData() + size_;
}

MiniTransaction::MiniTransaction(BufferPool& pool, Admission admission) : pool_(pool) {
  if (admission == Admission::kWait) pool.AdmitWrite();
}

std::optional<LatchedPage> MiniTransaction::FindLatched(PageId page_id) const {
  for (uint32_t index = 0; index < pages_.size(); ++index) {
    if (pages_[index].page_id == page_id) return LatchedPage{pages_[index].data, page_id, index};
  }
  return std::nullopt;
}

LatchedPage MiniTransaction::AddPage(Frame& frame) {
  const PageEntry& entry =
      pages_.emplace_back(PageEntry{&frame, pool_.GetState().frames.GetData(frame), frame.GetPageId()});
  return {entry.data, entry.page_id, static_cast<uint32_t>(pages_.size() - 1)};
}

LatchedPage MiniTransaction::Latch(PageId page_id, AccessHint hint) {
  if (const std::optional<LatchedPage> latched = FindLatched(page_id)) return *latched;
  PoolState& state = pool_.GetState();
  while (true) {
    const OptimisticPage page = state.FindPage({.page_id = page_id,
                                                .hint = hint,
                                                .may_throw = !HasChanges(),
                                                .held_latch_count = static_cast<int64_t>(pages_.size())});
    if (const std::optional<LatchedPage> latched = TryLatch(page)) return *latched;
  }
}

std::optional<LatchedPage> MiniTransaction::TryLatch(const OptimisticPage& page) {
  if (pages_.empty()) pool_.GetState().loader.WaitForLatchRoom();
  if (!page.IsUnchanged() || !page.frame->TryLatch(page.version)) return std::nullopt;
  return AddPage(*page.frame);
}

LatchedPage MiniTransaction::LatchAndFormat(PageId page_id, page::PageType type, size_t level,
                                            AccessHint hint) {
  std::optional<LatchedPage> latched = FindLatched(page_id);
  while (!latched) {
    const OptimisticPage page =
        pool_.GetState().loader.WaitForPage({.page_id = page_id,
                                             .hint = hint,
                                             .is_overwritten = true,
                                             .may_throw = false,
                                             .held_latch_count = static_cast<int64_t>(pages_.size())});
    latched = (page.version & Frame::kLatchedBit) != 0 ? AddPage(*page.frame) : TryLatch(page);
  }
  Apply(*latched, page::Operation::Format(type, level));
  return *latched;
}

LatchedPage MiniTransaction::AllocatePage(page::PageType type, size_t level, AccessHint hint) {
  const LatchedPage allocator = Latch(kAllocatorPage);
  auto page_id = Load<PageId>(allocator.data + kFreeListHeadOffset);
  if (page_id == page::kNoPage) {
    const auto allocated_count = Load<uint32_t>(allocator.data + kAllocatedCountOffset);
    TUSKER_CHECK(allocated_count < UINT32_MAX - kFirstAllocatedPage);
    WriteValue<uint32_t>(allocator, kAllocatedCountOffset, allocated_count + 1);
    GetSpaceLimit(pool_).RecordGrowth(allocated_count + 1);
    return LatchAndFormat(kFirstAllocatedPage + allocated_count, type, level, hint);
  }
  GetSpaceLimit(pool_).AddUsedPages(1);
  const LatchedPage list = Latch(page_id);
  TUSKER_CHECK(page::GetPageType(list.data) == page::PageType::kPageList);
  if (const auto listed_count = Load<uint32_t>(list.data + kListCountOffset); listed_count > 0) {
    page_id = Load<PageId>(list.data + GetListEntryOffset(listed_count - 1));
    WriteValue<uint32_t>(list, kListCountOffset, listed_count - 1);
  } else {
    WriteValue<PageId>(allocator, kFreeListHeadOffset, Load<PageId>(list.data + kNextListOffset));
    GetSpaceLimit(pool_).RecordListRemoval();
  }
  return LatchAndFormat(page_id, type, level, hint);
}

void MiniTransaction::FreePage(PageId page_id) {
  TUSKER_CHECK(page_id >= kFirstAllocatedPage);
  const LatchedPage allocator = Latch(kAllocatorPage);
  GetSpaceLimit(pool_).AddUsedPages(-1);
  const auto head_page_id = Load<PageId>(allocator.data + kFreeListHeadOffset);
  if (head_page_id != page::kNoPage) {
    const LatchedPage list = Latch(head_page_id);
    if (const auto listed_count = Load<uint32_t>(list.data + kListCountOffset);
        listed_count < kMaxListCount) {
      WriteValue<PageId>(list, GetListEntryOffset(listed_count), page_id);
      WriteValue<uint32_t>(list, kListCountOffset, listed_count + 1);
      return;
    }
  }
  const LatchedPage list = LatchAndFormat(page_id, page::PageType::kPageList, 0, AccessHint::kNormal);
  WriteValue<PageId>(list, kNextListOffset, head_page_id);
  WriteValue<PageId>(allocator, kFreeListHeadOffset, page_id);
}

void MiniTransaction::Apply(const LatchedPage& page, const page::Operation& operation) {
  PageEntry& entry = pages_[page.index];
  const auto offset = static_cast<uint32_t>(operations_.GetSize());
  char* const begin =
      operations_.Reserve(page::kMaxOperationHeaderBytes + operation.key.size() + operation.bytes.size());
  char* const end = page::EncodeOperation(begin, operation);
  const auto byte_count = static_cast<uint32_t>(end - begin);
  operations_.SetEnd(end);
  TUSKER_CHECK(page::ApplyOperations(entry.data, {begin, byte_count}));

  if (operation.code == page::OperationCode::kFormat) {
    // A record that initializes its page must start with the format, which makes earlier operations moot.
    fragments_.erase(
        std::remove_if(fragments_.begin(), fragments_.end(),
                       [&](const Fragment& fragment) { return fragment.page_index == page.index; }),
        fragments_.end());
    entry.body_bytes = 0;
    entry.is_formatted = true;
  }
  entry.body_bytes += byte_count;
  if (!fragments_.empty() && fragments_.back().page_index == page.index) {
    fragments_.back().byte_count += byte_count;
  } else {
    fragments_.push_back({page.index, offset, byte_count});
  }
}

std::optional<OptimisticPage> MiniTransaction::PredictCommittedPage(PageId page_id) const {
  const std::optional<LatchedPage> latched = FindLatched(page_id);
  if (!latched) return std::nullopt;
  const PageEntry& entry = pages_[latched->index];
  return OptimisticPage{entry.frame, entry.data, entry.frame->GetUnlatchedVersion(entry.body_bytes > 0)};
}

bool MiniTransaction::EncodeRedo(RedoBuffer& redo, bool allows_images) {
  bool has_image = false;
  redo.SetEnd(redo.GetData());
  char* end = redo.Reserve(operations_.GetSize() + pages_.size() * page::kMaxRecordHeaderBytes);
  for (uint32_t index = 0; index < pages_.size(); ++index) {
    const PageEntry& entry = pages_[index];
    if (entry.body_bytes == 0) continue;
    if (allows_images && entry.body_bytes >= kMinBodyBytesForImage) {
      char* const image = end + page::kMaxRecordHeaderBytes;
      if (const size_t image_bytes = page::EncodeImageOperation(entry.data, {image, entry.body_bytes})) {
        end = page::StoreRecordHeader(end, entry.page_id, 0, image_bytes);
        end = static_cast<char*>(std::memmove(end, image, image_bytes)) + image_bytes;
        has_image = true;
        continue;
      }
    }
    const page::Lsn previous_lsn = entry.is_formatted ? 0 : page::GetPageLsn(entry.data);
    end = page::StoreRecordHeader(end, entry.page_id, previous_lsn, entry.body_bytes);
    for (const Fragment& fragment : fragments_) {
      if (fragment.page_index != index) continue;
      end = std::copy_n(operations_.GetData() + fragment.offset, fragment.byte_count, end);
    }
  }
  redo.SetEnd(end);
  TUSKER_CHECK(redo.GetSize() <= page::kMaxRedoBytes);
  return has_image;
}

page::Lsn MiniTransaction::AppendRedo() {
  volume::Volume& volume = *pool_.GetState().volume;
  RedoBuffer redo;
  // A compression takes about 30 us, for which the allocator's latch would stop all other growth.
  const bool allows_images =
      operations_.GetSize() >= kMinBodyBytesForImage && volume.AllowsImages() && !FindLatched(kAllocatorPage);
  if (EncodeRedo(redo, allows_images)) {
    if (const auto lsn = volume.TryAppendWithImages({redo.GetData(), redo.GetSize()})) return *lsn;
    EncodeRedo(redo, /*allows_images=*/false);
  }
  return volume.Append({redo.GetData(), redo.GetSize()});
}

page::Lsn MiniTransaction::Commit(absl::FunctionRef<void(page::Lsn)> on_appended) {
  // The log may allocate a chunk, which must neither throw nor wait for memory under the latches.
  const io::InterruptionScope no_interruption;
  PoolState& state = pool_.GetState();
  const page::Lsn lsn = HasChanges() ? AppendRedo() : 0;
  on_appended(lsn);
  for (const PageEntry& entry : pages_) {
    if (entry.body_bytes > 0) {
      state.uncommitted_pages.RecordChange(entry.frame->lsn.load(std::memory_order_relaxed));
      page::SetPageLsn(entry.data, lsn);
      entry.frame->lsn.store(lsn, std::memory_order_relaxed);
    }
    state.frames.Unlatch(*entry.frame, /*is_changed=*/entry.body_bytes > 0);
  }
  pages_.clear();
  fragments_.clear();
  operations_.SetEnd(operations_.GetData());
  return lsn;
}

PageId GetAllocatedPageCount(BufferPool& pool) {
  uint32_t allocated_count = 0;
  pool.ReadPage(kAllocatorPage,
                [&](const char* page) { allocated_count = Load<uint32_t>(page + kAllocatedCountOffset); });
  return allocated_count;
}

}  // namespace tusker::buffer
