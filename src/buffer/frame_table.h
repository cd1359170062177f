// The pool's memory: frames, their descriptors, and waiting for their latches.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>

#include "buffer/frame.h"
#include "io/sync.h"
#include "memory/mapped_region.h"

namespace tusker::buffer {

// The address range is reserved once and never unmapped, so a stale pointer to a frame or a descriptor is
// always readable. Thread-safe, except that the chunk functions must be serialized.
class FrameTable {
 public:
  FrameTable(size_t max_chunk_count, size_t frames_per_chunk);

  size_t GetFramesPerChunk() const { return frames_per_chunk_; }
  Frame& GetFrame(size_t index) const { return descriptors_[index]; }
  size_t GetIndex(const Frame& frame) const { return &frame - &descriptors_[0]; }
  char* GetData(const Frame& frame) const { return pages_.GetData() + GetIndex(frame) * page::kPageBytes; }

  // Initializes the descriptors of the chunk after the last active one.
  void ActivateChunk(size_t chunk_index);
  // Faults in a chunk that has huge pages, active or not. ReleaseChunkIfInactive must follow. Neither needs
  // serialization.
  void PopulateChunk(size_t chunk_index);
  // Such a chunk becomes resident frame by frame, and PopulateChunk skips it.
  bool IsInSmallPageRange(size_t chunk_index) const;
  void ReleaseChunkIfInactive(size_t chunk_index);
  // Requires that no frame of the chunk holds a page or is in use.
  void ReleaseChunk(size_t chunk_index);

  void Unlatch(Frame& frame, bool is_changed) {
    const uint64_t old_version =
        frame.version.exchange(frame.GetUnlatchedVersion(is_changed), std::memory_order_release);
    if (old_version & Frame::kWaiterBit) WakeWaiters(frame);
  }
  // Both return after the latch seen in `latched_version` was released. Spinning gives up after microseconds.
  static bool SpinOnLatch(const Frame& frame, uint64_t latched_version);
  void ParkOnLatch(Frame& frame, uint64_t latched_version);

 private:
  struct Waiter {
    const Frame* frame;
    Waiter* next = nullptr;
    io::ConditionVariable unlatched;
  };
  // Shared by many frames, in order of arrival. Unlatching wakes only the waiters of that frame.
  struct WaitQueue {
    std::mutex mutex;
    Waiter* head = nullptr;
    Waiter** end = &head;
  };

  WaitQueue& GetWaitQueue(const Frame& frame) { return wait_queues_[GetIndex(frame) % wait_queues_.size()]; }
  void WakeWaiters(const Frame& frame);

  const size_t frames_per_chunk_;
  memory::MappedRegion pages_;
  memory::MappedArray<Frame> descriptors_;
  uint64_t first_unused_version_ = Frame::kVersionStep;  // Above every version in a released chunk.
  std::mutex activation_mutex_;
  size_t active_chunk_count_ = 0;  // Guarded by activation_mutex_.
  std::array<WaitQueue, 128> wait_queues_;
};

}  // namespace tusker::buffer
