#include "buffer/frame_table.h"

#include <immintrin.h>

#include <algorithm>
#include <utility>

#include "common/units.h"
#include "page/slotted_page.h"

namespace tusker::buffer {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// The start of the pool has small pages, so that a database with little data takes little memory.
constexpr size_t kSmallPageRangeBytes = 8 * kMiB;
constexpr int kSpinCount = 400;

bool IsSameLatch(uint64_t version, uint64_t latched_version) {
  return (version | Frame::kWaiterBit) == (latched_version | Frame::kWaiterBit);
}

}  // namespace

FrameTable::FrameTable(size_t max_chunk_count, size_t frames_per_chunk)
    : frames_per_chunk_(frames_per_chunk),
      pages_(max_chunk_count * frames_per_chunk * page::kPageBytes + page::SlottedPage::kMaxOverreadBytes,
             kHugePageBytes),
      descriptors_(max_chunk_count * frames_per_chunk) {
  if (frames_per_chunk * page::kPageBytes % kHugePageBytes == 0) pages_.EnableHugePages(kSmallPageRangeBytes);
}

void FrameTable::ActivateChunk(size_t chunk_index) {
  const size_t first_index = chunk_index * frames_per_chunk_;
  for (size_t index = first_index; index < first_index + frames_per_chunk_; ++index) {
    descriptors_[index].version.store(first_unused_version_, std::memory_order_release);
  }
  const std::lock_guard lock(activation_mutex_);
  active_chunk_count_ = chunk_index + 1;
}

bool FrameTable::IsInSmallPageRange(size_t chunk_index) const {
  return chunk_index * frames_per_chunk_ * page::kPageBytes < kSmallPageRangeBytes;
}

void FrameTable::PopulateChunk(size_t chunk_index) {
  const size_t chunk_bytes = frames_per_chunk_ * page::kPageBytes;
  if (!IsInSmallPageRange(chunk_index)) pages_.Populate(chunk_index * chunk_bytes, chunk_bytes);
}

void FrameTable::ReleaseChunkIfInactive(size_t chunk_index) {
  const size_t chunk_bytes = frames_per_chunk_ * page::kPageBytes;
  const std::lock_guard lock(activation_mutex_);
  if (chunk_index >= active_chunk_count_) pages_.Release(chunk_index * chunk_bytes, chunk_bytes);
}

void FrameTable::ReleaseChunk(size_t chunk_index) {
  const size_t first_index = chunk_index * frames_per_chunk_;
  for (size_t index = first_index; index < first_index + frames_per_chunk_; ++index) {
    first_unused_version_ =
        std::max(first_unused_version_, descriptors_[index].version.load() + Frame::kVersionStep);
  }
  const std::lock_guard lock(activation_mutex_);
  active_chunk_count_ = chunk_index;
  descriptors_.Release(first_index, frames_per_chunk_);
  pages_.Release(first_index * page::kPageBytes, frames_per_chunk_ * page::kPageBytes);
}

bool FrameTable::SpinOnLatch(const Frame& frame, uint64_t latched_version) {
  if (frame.is_loading.load(std::memory_order_relaxed)) return false;
  for (int attempt = 0; attempt < kSpinCount; ++attempt) {
    const uint64_t version = frame.version.load(std::memory_order_acquire);
    if (!IsSameLatch(version, latched_version)) return true;
    if (version & Frame::kWaiterBit) return false;  // Another waiter has already spun in vain.
    _mm_pause();
  }
  return false;
}

void FrameTable::ParkOnLatch(Frame& frame, uint64_t latched_version) {
  WaitQueue& queue = GetWaitQueue(frame);
  std::unique_lock lock(queue.mutex);
  uint64_t version = frame.version.load(std::memory_order_acquire);
  while (IsSameLatch(version, latched_version)) {
    if (frame.version.compare_exchange_weak(version, version | Frame::kWaiterBit)) {
      Waiter waiter{&frame};
      *std::exchange(queue.end, &waiter.next) = &waiter;
      waiter.unlatched.Wait(lock);
      version = frame.version.load(std::memory_order_acquire);
    }
  }
}

void FrameTable::WakeWaiters(const Frame& frame) {
  WaitQueue& queue = GetWaitQueue(frame);
  const std::lock_guard lock(queue.mutex);
  // A waiter returns only after it has taken the mutex, so it outlives the notification.
  for (queue.end = &queue.head; *queue.end != nullptr;) {
    Waiter& waiter = **queue.end;
    if (waiter.frame == &frame) {
      *queue.end = waiter.next;
      waiter.unlatched.NotifyOne();
    } else {
      queue.end = &waiter.next;
    }
  }
}

}  // namespace tusker::buffer
