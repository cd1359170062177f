// The free list, and the replacement policy: S3-FIFO with a third queue for scans.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "buffer/frame_table.h"
#include "common/spin_lock.h"

namespace tusker::buffer {

// Frames are handed out only below the boundary, a frame index. One that becomes free above it is retired
// instead. Thread-safe; the lock is held for a bounded number of steps, whatever the pool's size.
class EvictionQueues {
 public:
  EvictionQueues(FrameTable& frames, size_t expected_frame_count);

  size_t GetBoundary() const { return boundary_.load(std::memory_order_relaxed); }
  size_t GetCount(FrameQueue queue) const {
    return lists_[static_cast<size_t>(queue)].count.load(std::memory_order_relaxed);
  }
  size_t GetResidentCount() const {
    return GetCount(FrameQueue::kSmall) + GetCount(FrameQueue::kMain) + GetCount(FrameQueue::kScanRing);
  }

  // Each moves the boundary by one chunk. Calls must be serialized.
  void RaiseBoundary(bool is_new_chunk);
  void LowerBoundary();
  bool IsChunkRetired(size_t chunk_index);

  // Returns null if there is none.
  Frame* PopFreeFrame();
  void PushFreeFrame(Frame& frame);

  // The caller has latched each frame.
  void Admit(Frame& frame, AccessHint hint);
  void Remove(Frame& frame);
  void Replace(Frame& old_frame, Frame& new_frame);

  // Returns a latched frame, in no queue, whose LSN is at most `max_lsn`; or null if there seems to be none.
  Frame* PopVictim(page::Lsn max_lsn);

  // How many pages scans can have read ahead in a full pool of `frame_count` frames.
  static size_t GetMaxScanRingCount(size_t frame_count);

 private:
  // A spin lock is unfair: a thread that takes it for one chunk after another would starve every miss.
  class QueueLock {
   public:
    void lock();
    void unlock() { lock_.unlock(); }
    // Without the lock. Returns once one of its waiters has acquired it, or if it has none.
    void YieldToWaiters() const;

   private:
    SpinLock lock_;
    std::atomic<uint32_t> started_wait_count_{0};
    std::atomic<uint32_t> finished_wait_count_{0};
  };

  struct List {
    Frame* head = nullptr;
    Frame* tail = nullptr;
    std::atomic<size_t> count{0};
  };
  // The state of one PopVictim.
  struct VictimSearch {
    page::Lsn max_lsn;
    std::array<size_t, static_cast<size_t>(FrameQueue::kRetired)>
        skip_counts{};  // Unevictable frames passed.
    size_t referenced_count = 0;
    uint8_t min_frequency = UINT8_MAX;  // Of the referenced pages passed.
  };

  List& GetList(FrameQueue queue) { return lists_[static_cast<size_t>(queue)]; }
  void PushBack(FrameQueue queue, Frame& frame);
  void Unlink(Frame& frame);
  FrameQueue ChooseQueue(const VictimSearch& search) const;
  bool TryLatchVictim(Frame& frame, FrameQueue queue, page::Lsn max_lsn);
  // Takes a victim from the end of the small queue, or returns null.
  Frame* PopNewPage(page::Lsn max_lsn);
  Frame* ExamineHead(FrameQueue queue, VictimSearch& search);
  size_t GetGhostCount() const;
  page::PageId& GetGhost(page::PageId page_id);

  FrameTable& frames_;
  const size_t max_ghost_count_;
  alignas(64) std::atomic<size_t> boundary_{0};
  alignas(64) QueueLock lock_;
  std::array<List, static_cast<size_t>(FrameQueue::kRetired)> lists_;  // Guarded by lock_.
  // Pages that left the small queue unused. Direct-mapped, so newer ones overwrite older. Guarded by lock_.
  memory::MappedArray<page::PageId> ghosts_;
};

}  // namespace tusker::buffer
