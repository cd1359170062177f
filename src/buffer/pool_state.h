// The parts of a BufferPool. Internal to this directory.
#pragma once

#include <bitset>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "buffer/access_tracker.h"
#include "buffer/eviction_queues.h"
#include "buffer/frame_allocator.h"
#include "buffer/frame_table.h"
#include "buffer/page_loader.h"
#include "buffer/page_table.h"
#include "buffer/space_limit.h"
#include "buffer/uncommitted_pages.h"
#include "buffer/writer_queue.h"
#include "common/check.h"

namespace tusker::buffer {

// Lets callbacks that outlive the pool do nothing.
class PoolLifetime {
 public:
  template <typename Body>
  void RunIfAlive(Body&& body) {
    const std::shared_lock lock(mutex_);
    if (is_alive_) body();
  }
  void End() {
    const std::lock_guard lock(mutex_);
    is_alive_ = false;
  }

 private:
  std::shared_mutex mutex_;
  bool is_alive_ = true;
};

inline constexpr size_t kPendingOverflowSlotCount = 256;

struct PoolState {
  PoolState(volume::Volume& page_source, memory::Accountant& budget, const BufferPoolOptions& options);

  OptimisticPage PeekPage(page::PageId page_id) {
    Frame* const frame = page_table.Find(page_id);
    if (frame == nullptr) return {};
    const uint64_t version = frame->version.load(std::memory_order_acquire);
    if ((version & Frame::kLatchedBit) != 0 || frame->GetPageId() != page_id) return {};
    return {frame, frames.GetData(*frame), version};
  }

  // The hit path of every access.
  OptimisticPage FindPage(const PageRequest& request) {
    OptimisticPage page = PeekPage(request.page_id);
    if (page.frame == nullptr) page = loader.WaitForPage(request);
    accesses.RecordAccess(*page.frame, request.page_id, request.hint);
    return page;
  }

  volume::Volume* volume;  // See BufferPool::ReplaceVolume.
  memory::Accountant& accountant;
  const std::shared_ptr<PoolLifetime> lifetime = std::make_shared<PoolLifetime>();
  FrameTable frames;
  PageTable page_table;
  EvictionQueues queues;
  AccessTracker accesses;
  UncommittedPages uncommitted_pages;
  WriterQueue writer_queue{accountant};
  FrameAllocator allocator;
  PageLoader loader;
  std::atomic<int64_t> moved_page_count{0};

  SpinLock overflow_slot_lock;
  std::bitset<kPendingOverflowSlotCount> used_overflow_slots;  // Guarded by overflow_slot_lock.
  alignas(64) SpaceLimit space_limit;
};

// Nobody else latches a frame that holds no page.
inline void LatchEmptyFrame(Frame& frame) {
  const uint64_t version = frame.version.load(std::memory_order_relaxed);
  TUSKER_CHECK((version & Frame::kLatchedBit) == 0 && frame.TryLatch(version));
}

}  // namespace tusker::buffer
