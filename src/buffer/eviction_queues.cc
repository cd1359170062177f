#include "buffer/eviction_queues.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <utility>

#include "common/checksum.h"

namespace tusker::buffer {
namespace {

constexpr size_t kSmallQueueDivisor = 10;
// Scans keep this many frames when the pool is full.
constexpr size_t kMaxScanRingCount = 256;
constexpr size_t kScanRingDivisor = 16;
// The same while the oldest of those has been read ahead, and its scan has not reached it yet.
constexpr size_t kMaxReadAheadRingCount = 16384;
constexpr size_t kReadAheadRingDivisor = 8;
constexpr int kMaxStepsPerLock = 32;
// Plain S3-FIFO may pass every page three times for one miss, at a cache miss each. After the first of these
// numbers of referenced pages, a search takes a recently loaded page that has not been reused. After the
// second it takes the next that is used as rarely as the rarest of them, and after the third it takes any.
constexpr size_t kNewPageReferencedCount = 64;
constexpr size_t kSampledReferencedCount = 128;
constexpr size_t kMaxReferencedCount = 256;
constexpr int kMaxNewPageStepCount = 64;

}  // namespace

void EvictionQueues::QueueLock::lock() {
  if (lock_.try_lock()) return;
  ++started_wait_count_;
  lock_.lock();
  ++finished_wait_count_;
}

void EvictionQueues::QueueLock::YieldToWaiters() const {
  const uint32_t finished_count = finished_wait_count_;
  if (started_wait_count_ == finished_count) return;
  for (SpinBackoff backoff; finished_wait_count_ == finished_count;) backoff.Pause();
}

EvictionQueues::EvictionQueues(FrameTable& frames, size_t expected_frame_count)
    : frames_(frames), max_ghost_count_(std::bit_ceil(expected_frame_count)), ghosts_(max_ghost_count_) {}

void EvictionQueues::PushBack(FrameQueue queue, Frame& frame) {
  List& list = GetList(queue);
  frame.queue = queue;
  frame.previous = list.tail;
  frame.next = nullptr;
  (list.tail != nullptr ? list.tail->next : list.head) = &frame;
  list.tail = &frame;
  list.count.store(GetCount(queue) + 1, std::memory_order_relaxed);
}

void EvictionQueues::Unlink(Frame& frame) {
  List& list = GetList(frame.queue);
  (frame.previous != nullptr ? frame.previous->next : list.head) = frame.next;
  (frame.next != nullptr ? frame.next->previous : list.tail) = frame.previous;
  list.count.store(GetCount(frame.queue) - 1, std::memory_order_relaxed);
  frame.queue = FrameQueue::kNone;
}

void EvictionQueues::RaiseBoundary(bool is_new_chunk) {
  if (!is_new_chunk) lock_.YieldToWaiters();
  const std::lock_guard lock(lock_);
  const size_t end_index = GetBoundary() + frames_.GetFramesPerChunk();
  for (size_t index = GetBoundary(); index < end_index; ++index) {
    Frame& frame = frames_.GetFrame(index);
    if (is_new_chunk || frame.queue == FrameQueue::kRetired) PushBack(FrameQueue::kFree, frame);
  }
  boundary_.store(end_index, std::memory_order_relaxed);
}

void EvictionQueues::LowerBoundary() {
  lock_.YieldToWaiters();
  std::unique_lock lock(lock_);
  const size_t old_ghost_count = GetGhostCount();
  const size_t first_index = GetBoundary() - frames_.GetFramesPerChunk();
  for (size_t index = first_index; index < GetBoundary(); ++index) {
    Frame& frame = frames_.GetFrame(index);
    if (frame.queue != FrameQueue::kFree) continue;
    Unlink(frame);
    frame.queue = FrameQueue::kRetired;
  }
  boundary_.store(first_index, std::memory_order_relaxed);
  lock.unlock();  // The release takes a time that grows with the pool.
  ghosts_.Release(GetGhostCount(), old_ghost_count - GetGhostCount());
}

bool EvictionQueues::IsChunkRetired(size_t chunk_index) {
  const std::lock_guard lock(lock_);
  const Frame* first = &frames_.GetFrame(chunk_index * frames_.GetFramesPerChunk());
  return std::all_of(first, first + frames_.GetFramesPerChunk(),
                     [](const Frame& frame) { return frame.queue == FrameQueue::kRetired; });
}

Frame* EvictionQueues::PopFreeFrame() {
  if (GetCount(FrameQueue::kFree) == 0) return nullptr;
  const std::lock_guard lock(lock_);
  Frame* frame = GetList(FrameQueue::kFree).head;
  if (frame != nullptr) Unlink(*frame);
  return frame;
}

void EvictionQueues::PushFreeFrame(Frame& frame) {
  const std::lock_guard lock(lock_);
  if (frames_.GetIndex(frame) < GetBoundary()) {
    PushBack(FrameQueue::kFree, frame);
  } else {
    frame.queue = FrameQueue::kRetired;
  }
}

size_t EvictionQueues::GetGhostCount() const {
  return std::min(std::bit_ceil(GetBoundary()), max_ghost_count_);
}

page::PageId& EvictionQueues::GetGhost(page::PageId page_id) {
  return ghosts_[HashInteger(page_id) & (GetGhostCount() - 1)];
}

void EvictionQueues::Admit(Frame& frame, AccessHint hint) {
  const std::lock_guard lock(lock_);
  if (hint == AccessHint::kScan) return PushBack(FrameQueue::kScanRing, frame);
  const bool is_main = GetGhost(frame.GetPageId()) == frame.GetPageId();
  PushBack(is_main ? FrameQueue::kMain : FrameQueue::kSmall, frame);
}

void EvictionQueues::Remove(Frame& frame) {
  const std::lock_guard lock(lock_);
  Unlink(frame);
}

void EvictionQueues::Replace(Frame& old_frame, Frame& new_frame) {
  const std::lock_guard lock(lock_);
  List& list = GetList(old_frame.queue);
  new_frame.queue = std::exchange(old_frame.queue, FrameQueue::kNone);
  new_frame.previous = old_frame.previous;
  new_frame.next = old_frame.next;
  (new_frame.previous != nullptr ? new_frame.previous->next : list.head) = &new_frame;
  (new_frame.next != nullptr ? new_frame.next->previous : list.tail) = &new_frame;
}

size_t EvictionQueues::GetMaxScanRingCount(size_t frame_count) {
  return std::min(kMaxReadAheadRingCount, frame_count / kReadAheadRingDivisor);
}

FrameQueue EvictionQueues::ChooseQueue(const VictimSearch& search) const {
  const auto has_candidates = [&](FrameQueue queue, size_t kept_count) {
    return GetCount(queue) > std::max(kept_count, search.skip_counts[static_cast<size_t>(queue)]);
  };
  const Frame* const ring_head = lists_[static_cast<size_t>(FrameQueue::kScanRing)].head;
  const PageUsage usage =
      ring_head != nullptr ? ring_head->usage.load(std::memory_order_relaxed) : PageUsage();
  const size_t ring_count = usage.is_unused && usage.frequency == 0 && usage.scan_count == 0
                                ? GetMaxScanRingCount(GetBoundary())
                                : std::min(kMaxScanRingCount, GetBoundary() / kScanRingDivisor);
  if (has_candidates(FrameQueue::kScanRing, ring_count)) return FrameQueue::kScanRing;
  if (has_candidates(FrameQueue::kSmall, GetBoundary() / kSmallQueueDivisor)) return FrameQueue::kSmall;
  for (const FrameQueue queue : {FrameQueue::kMain, FrameQueue::kSmall, FrameQueue::kScanRing}) {
    if (has_candidates(queue, 0)) return queue;
  }
  return FrameQueue::kNone;
}

bool EvictionQueues::TryLatchVictim(Frame& frame, FrameQueue queue, page::Lsn max_lsn) {
  if (frame.lsn.load(std::memory_order_relaxed) > max_lsn || !frame.TryLatchResident()) return false;
  if (frame.lsn.load(std::memory_order_relaxed) > max_lsn) {
    frames_.Unlatch(frame, /*is_changed=*/false);
    return false;
  }
  if (queue == FrameQueue::kSmall) GetGhost(frame.GetPageId()) = frame.GetPageId();
  return true;
}

Frame* EvictionQueues::PopNewPage(page::Lsn max_lsn) {
  Frame* frame = GetList(FrameQueue::kSmall).tail;
  for (int step = 0; frame != nullptr && step < kMaxNewPageStepCount; ++step, frame = frame->previous) {
    // An unused page still has a waiter, or was read ahead.
    const PageUsage usage = frame->usage.load(std::memory_order_relaxed);
    if (usage.references == 0 && !usage.is_unused && TryLatchVictim(*frame, FrameQueue::kSmall, max_lsn)) {
      Unlink(*frame);
      return frame;
    }
  }
  return nullptr;
}

Frame* EvictionQueues::ExamineHead(FrameQueue queue, VictimSearch& search) {
  Frame& frame = *GetList(queue).head;
  Unlink(frame);
  PageUsage usage = frame.usage.load(std::memory_order_relaxed);
  const bool is_good_enough =
      search.referenced_count >= kMaxReferencedCount ||
      (search.referenced_count >= kSampledReferencedCount && usage.frequency <= search.min_frequency);
  if (usage.references > 0 && !is_good_enough) {
    ++search.referenced_count;
    search.min_frequency = std::min(search.min_frequency, usage.frequency);
    usage.references = queue == FrameQueue::kMain ? usage.references - 1 : 0;
    frame.usage.store(usage, std::memory_order_relaxed);
    PushBack(FrameQueue::kMain, frame);
    return nullptr;
  }
  if (TryLatchVictim(frame, queue, search.max_lsn)) return &frame;
  ++search.skip_counts[static_cast<size_t>(queue)];
  PushBack(queue, frame);
  return nullptr;
}

Frame* EvictionQueues::PopVictim(page::Lsn max_lsn) {
  VictimSearch search{max_lsn};
  bool has_tried_new_pages = false;
  while (true) {
    const std::lock_guard lock(lock_);
    for (int step = 0; step < kMaxStepsPerLock; ++step) {
      const FrameQueue queue = ChooseQueue(search);
      if (queue == FrameQueue::kNone) return nullptr;
      if (Frame* victim = ExamineHead(queue, search)) return victim;
    }
    if (search.referenced_count >= kNewPageReferencedCount && !std::exchange(has_tried_new_pages, true)) {
      if (Frame* victim = PopNewPage(max_lsn)) return victim;
    }
  }
}

}  // namespace tusker::buffer
