// The map from page ids to frames, and the LSNs of pages that have left it.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "buffer/frame_table.h"
#include "common/spin_lock.h"

namespace tusker::buffer {

// A chained hash table whose links are in the descriptors. It never rehashes. Page ids are dense, so they are
// their own hash, and a small database touches few buckets. Thread-safe.
class PageTable {
 public:
  PageTable(FrameTable& frames, size_t expected_frame_count);

  // Takes no lock. The result is a hint: it may be stale, or null while a chain is changing.
  Frame* Find(page::PageId page_id) const {
    uint32_t link = buckets_[page_id & bucket_mask_].load(std::memory_order_acquire);
    for (int step = 0; link != 0 && step < kMaxUnlockedSteps; ++step) {
      Frame& frame = frames_.GetFrame(link - 1);
      // The start of the page is needed next, and its cache misses can overlap the descriptor's.
      for (size_t offset = 0; offset < 256; offset += 64) __builtin_prefetch(frames_.GetData(frame) + offset);
      if (frame.GetPageId() == page_id) return &frame;
      link = frame.hash_next.load(std::memory_order_acquire);
    }
    return nullptr;
  }
  // Exact at the moment of the call.
  Frame* FindLocked(page::PageId page_id);

  // The caller has latched each frame. Insert returns false if the page has a frame already.
  bool Insert(page::PageId page_id, Frame& frame);
  void Remove(Frame& frame);
  void Replace(Frame& old_frame, Frame& new_frame);

  // Calls `visit`, without a lock, for each page that stays in the table meanwhile. Unlike a walk over the
  // frames, it cannot miss a page that the shrinker moves.
  void ForEachPage(absl::FunctionRef<void(page::PageId)> visit);

  // For a log that does not continue the earlier one. Requires that no page of that one is in the table.
  void ClearLastWrittenLsns();
  // At least the LSN of the page when it was last removed.
  page::Lsn GetLastWrittenLsn(page::PageId page_id) const {
    return last_written_lsns_[page_id % kLastWrittenCount].load(std::memory_order_acquire);
  }

 private:
  static constexpr int kMaxUnlockedSteps = 64;
  static constexpr size_t kLastWrittenCount = 16384;

  struct alignas(64) Stripe {
    SpinLock lock;
  };

  SpinLock& GetLock(page::PageId page_id) { return stripes_[page_id % stripes_.size()].lock; }
  // Returns the link that leads to the page's frame, or the null link at the end of its chain.
  std::atomic<uint32_t>& FindLink(page::PageId page_id);
  uint32_t MakeLink(const Frame& frame) const { return static_cast<uint32_t>(frames_.GetIndex(frame) + 1); }

  FrameTable& frames_;
  const size_t bucket_mask_;
  memory::MappedArray<std::atomic<uint32_t>> buckets_;  // A link is a frame index plus one.
  memory::MappedArray<std::atomic<page::Lsn>> last_written_lsns_;
  std::array<Stripe, 64> stripes_;
};

}  // namespace tusker::buffer
