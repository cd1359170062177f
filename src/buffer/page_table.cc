#include "buffer/page_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <mutex>

namespace tusker::buffer {

// Both array sizes are multiples of the stripe count, so one stripe guards each bucket and each LSN.
PageTable::PageTable(FrameTable& frames, size_t expected_frame_count)
    : frames_(frames),
      bucket_mask_(std::bit_ceil(std::max(expected_frame_count, std::tuple_size_v<decltype(stripes_)>)) - 1),
      buckets_(bucket_mask_ + 1),
      last_written_lsns_(kLastWrittenCount) {}

std::atomic<uint32_t>& PageTable::FindLink(page::PageId page_id) {
  std::atomic<uint32_t>* link = &buckets_[page_id & bucket_mask_];
  while (const uint32_t value = link->load(std::memory_order_relaxed)) {
    Frame& frame = frames_.GetFrame(value - 1);
    if (frame.GetPageId() == page_id) break;
    link = &frame.hash_next;
  }
  return *link;
}

Frame* PageTable::FindLocked(page::PageId page_id) {
  const std::lock_guard lock(GetLock(page_id));
  const uint32_t link = FindLink(page_id).load(std::memory_order_relaxed);
  return link == 0 ? nullptr : &frames_.GetFrame(link - 1);
}

bool PageTable::Insert(page::PageId page_id, Frame& frame) {
  const std::lock_guard lock(GetLock(page_id));
  std::atomic<uint32_t>& link = FindLink(page_id);
  if (link.load(std::memory_order_relaxed) != 0) return false;
  frame.hash_next.store(0, std::memory_order_relaxed);
  frame.page_id.store(page_id, std::memory_order_release);
  link.store(MakeLink(frame), std::memory_order_release);
  return true;
}

void PageTable::Remove(Frame& frame) {
  const page::PageId page_id = frame.GetPageId();
  const std::lock_guard lock(GetLock(page_id));
  const page::Lsn lsn = frame.lsn.load(std::memory_order_relaxed);
  if (lsn > GetLastWrittenLsn(page_id)) {
    last_written_lsns_[page_id % kLastWrittenCount].store(lsn, std::memory_order_release);
  }
  FindLink(page_id).store(frame.hash_next.load(std::memory_order_relaxed), std::memory_order_release);
  frame.page_id.store(page::kNoPage, std::memory_order_release);
}

void PageTable::Replace(Frame& old_frame, Frame& new_frame) {
  const page::PageId page_id = old_frame.GetPageId();
  const std::lock_guard lock(GetLock(page_id));
  new_frame.hash_next.store(old_frame.hash_next.load(std::memory_order_relaxed), std::memory_order_relaxed);
  new_frame.page_id.store(page_id, std::memory_order_release);
  FindLink(page_id).store(MakeLink(new_frame), std::memory_order_release);
  old_frame.page_id.store(page::kNoPage, std::memory_order_release);
}

void PageTable::ForEachPage(absl::FunctionRef<void(page::PageId)> visit) {
  for (size_t index = 0; index <= bucket_mask_; ++index) {
    if (buckets_[index].load(std::memory_order_acquire) == 0) continue;
    absl::InlinedVector<page::PageId, 16> page_ids;
    {
      const std::lock_guard lock(GetLock(static_cast<page::PageId>(index)));
      for (uint32_t link = buckets_[index].load(std::memory_order_relaxed); link != 0;) {
        const Frame& frame = frames_.GetFrame(link - 1);
        page_ids.push_back(frame.GetPageId());
        link = frame.hash_next.load(std::memory_order_relaxed);
      }
    }
    for (const page::PageId page_id : page_ids) visit(page_id);
  }
}

void PageTable::ClearLastWrittenLsns() {
  for (size_t index = 0; index < kLastWrittenCount; ++index) {
    // A store would make the array's untouched memory resident.
    if (last_written_lsns_[index].load(std::memory_order_relaxed) != 0)
      last_written_lsns_[index].store(0, std::memory_order_release);
  }
}

}  // namespace tusker::buffer
