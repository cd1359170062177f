#include "buffer/frame_allocator.h"

#include <algorithm>
#include <mutex>

#include "buffer/pool_shrinker.h"
#include "buffer/pool_state.h"
#include "common/fault_injection.h"

namespace tusker::buffer {
namespace {

// Other consumers cannot push the pool below this many chunks, while they can spill or do without.
constexpr int64_t kMinChunkCount = memory::Accountant::kMinBufferPoolBytes / (2 * kMiB);
// The minimum while they wait for memory or have overdrawn it. The input of thousands of sessions can fill
// the cap, and is freed only by statements that first need a little more.
constexpr int64_t kLastResortChunkCount = kMinChunkCount / 2;
constexpr int64_t kEvictionsPerHandlerCall = 256;
constexpr int64_t kMaxDeferredGrowthCount = 128;
constexpr int kMaxGrowthAttempts = 1000;
// While the pool fills, an eighth of its size is faulted in ahead of the misses, within these bounds.
constexpr int64_t kSpareChunkDivisor = 8;
constexpr int64_t kMinSpareChunkCount = 2;
constexpr int64_t kMaxSpareChunkCount = 16;

}  // namespace

FrameAllocator::FrameAllocator(PoolState& pool, memory::Accountant& accountant,
                               const BufferPoolOptions& options)
    : pool_(pool),
      accountant_(accountant),
      background_loop_(options.background_loop),
      max_chunk_count_(options.max_limit_bytes / GetChunkBytes()),
      reservation_(accountant, memory::Consumer::kBufferPool) {
  SetLimit(options.limit_bytes);
}

int64_t FrameAllocator::GetChunkBytes() const {
  return static_cast<int64_t>(pool_.frames.GetFramesPerChunk() * page::kPageBytes);
}

int64_t FrameAllocator::GetChargedChunkBytes() const {
  return GetChunkBytes() + static_cast<int64_t>(pool_.frames.GetFramesPerChunk() * sizeof(Frame));
}

void FrameAllocator::SetLimit(int64_t limit_bytes) {
  limit_chunk_count_ = std::clamp<int64_t>(limit_bytes / GetChunkBytes(), 1, max_chunk_count_);
}

size_t FrameAllocator::GetCapacity() const {
  const auto min_chunk_count = std::min(kMinChunkCount, limit_chunk_count_.load(std::memory_order_relaxed));
  return std::max(pool_.queues.GetBoundary(), min_chunk_count * pool_.frames.GetFramesPerChunk());
}

size_t FrameAllocator::GetMaxUncommittedCount() const {
  const size_t capacity = GetCapacity();
  const size_t limit_frame_count =
      limit_chunk_count_.load(std::memory_order_relaxed) * pool_.frames.GetFramesPerChunk();
  return std::clamp(limit_frame_count / 2, capacity / 2, capacity - capacity / 8);
}

bool FrameAllocator::CanAddChunk() const {
  const int64_t chunk_count = chunk_count_.load(std::memory_order_relaxed);
  if (chunk_count >= limit_chunk_count_.load(std::memory_order_relaxed)) return false;
  if (chunk_count > 0 && !accountant_.CheckGrant(GetChargedChunkBytes())) return false;
  // Half a chunk stays free, so that a small reservation does not take this chunk back at once.
  return chunk_count < kLastResortChunkCount ||
         (accountant_.GetWaitingBytes() == 0 && accountant_.GetFreeBytes() >= GetChargedChunkBytes() * 3 / 2);
}

bool FrameAllocator::TryAddChunk() {
  if (!CanAddChunk()) return false;
  const std::unique_lock lock(resize_mutex_, std::try_to_lock);
  if (!lock || !CanAddChunk()) return false;
  // Unlike a forced charge, TryGrow measures first: memory that a statement has just freed may still be
  // resident.
  if (!reservation_.TryGrow(GetChargedChunkBytes())) {
    if (chunk_count_ >= kLastResortChunkCount) return false;
    reservation_.ForceGrow(GetChargedChunkBytes());
  }
  ActivateNextChunk();
  return true;
}

void FrameAllocator::ActivateNextChunk() {
  pool_.frames.ActivateChunk(chunk_count_);
  pool_.queues.RaiseBoundary(/*is_new_chunk=*/true);
  ++chunk_count_;
  pool_.accesses.SetFrameCount(pool_.queues.GetBoundary());
}

bool FrameAllocator::TryAddPopulatedChunk() {
  // The fault can take milliseconds in a virtual machine, so it runs under no lock, and before a miss can get
  // one of the frames.
  const int64_t chunk_index = chunk_count_;
  memory::Reservation populated(accountant_, memory::Consumer::kBufferPool);
  if (chunk_index >= max_chunk_count_ || !CanAddChunk() || !populated.TryGrow(GetChargedChunkBytes()))
    return false;
  // The charge may have succeeded only because of a release during or after its measurement.
  if (accountant_.GetMeasuredBytes() + GetChunkBytes() >
      accountant_.GetCapBytes() - memory::Accountant::kFixedReserveBytes) {
    return false;
  }
  accountant_.AddFaultingBytes(GetChunkBytes());
  pool_.frames.PopulateChunk(chunk_index);
  accountant_.AddFaultingBytes(-GetChunkBytes());
  const bool is_added = TryActivatePopulatedChunk(chunk_index, populated) || chunk_count_ > chunk_index;
  pool_.frames.ReleaseChunkIfInactive(chunk_index);
  return is_added;
}

bool FrameAllocator::TryActivatePopulatedChunk(int64_t chunk_index, memory::Reservation& charge) {
  std::unique_lock lock(resize_mutex_, std::defer_lock);
  // Another thread may be activating the same chunk, whose memory must then not be released.
  for (int attempt = 0; !lock.try_lock(); ++attempt) {
    if (attempt == kMaxGrowthAttempts || is_shrinking_) return false;
    _mm_pause();
  }
  if (chunk_count_ != chunk_index || chunk_index >= limit_chunk_count_ || accountant_.GetWaitingBytes() > 0)
    return false;
  reservation_.TakeBytesFrom(charge);
  ActivateNextChunk();
  return true;
}

bool FrameAllocator::NeedsSpareChunk() const {
  const int64_t chunk_count = chunk_count_.load(std::memory_order_relaxed);
  const auto spare_count = static_cast<size_t>(
      std::clamp(chunk_count / kSpareChunkDivisor, kMinSpareChunkCount, kMaxSpareChunkCount));
  return chunk_count > kMinChunkCount &&
         pool_.queues.GetCount(FrameQueue::kFree) < spare_count * pool_.frames.GetFramesPerChunk();
}

void FrameAllocator::AddSpareChunksInBackground() {
  if (background_loop_ == nullptr || is_background_growth_pending_.load(std::memory_order_relaxed) ||
      !NeedsSpareChunk() || !CanAddChunk() || is_background_growth_pending_.exchange(true)) {
    return;
  }
  // One chunk for each task, so that the loop's other work runs in between.
  background_loop_->Post([this, lifetime = pool_.lifetime] {
    lifetime->RunIfAlive([&] {
      const bool is_added = NeedsSpareChunk() && TryAddPopulatedChunk();
      deferred_growth_count_ = 0;
      is_background_growth_pending_ = false;
      if (is_added) AddSpareChunksInBackground();
    });
  });
}

void FrameAllocator::ReleaseLastChunk() {
  pool_.frames.ReleaseChunk(--chunk_count_);
  reservation_.Shrink(GetChargedChunkBytes());
  pool_.accesses.SetFrameCount(pool_.queues.GetBoundary());
}

Frame* FrameAllocator::TryAcquirePopulatedFrame() {
  if (pool_.queues.GetCount(FrameQueue::kFree) == 0 && chunk_count_ > kMinChunkCount && !is_shrinking_)
    TryAddPopulatedChunk();
  return TryAcquireUnusedFrame();
}

Frame* FrameAllocator::TryAcquireFrameForMiss() {
  // A page fault would stall the volume's thread, and with it every commit. While the background thread is
  // about to add a chunk, evicting a few pages costs less.
  if (pool_.queues.GetCount(FrameQueue::kFree) == 0 &&
      is_background_growth_pending_.load(std::memory_order_relaxed) &&
      deferred_growth_count_.fetch_add(1, std::memory_order_relaxed) < kMaxDeferredGrowthCount) {
    if (Frame* frame = TryEvictFrame()) return frame;
  }
  return TryAcquireFrame();
}

Frame* FrameAllocator::TryAcquireUnusedFrame() {
  Frame* frame = pool_.queues.PopFreeFrame();
  // An attempt fails while another thread adds a chunk, which takes microseconds.
  for (int attempt = 0; frame == nullptr && attempt < kMaxGrowthAttempts && CanAddChunk() && !is_shrinking_;
       ++attempt) {
    if (!(pool_.frames.IsInSmallPageRange(chunk_count_) ? TryAddChunk() : TryAddPopulatedChunk()))
      _mm_pause();
    frame = pool_.queues.PopFreeFrame();
  }
  if (frame != nullptr) AddSpareChunksInBackground();
  return frame;
}

page::Lsn FrameAllocator::GetMaxEvictableLsn() const {
  return IsMutationEnabled("evict_above_commit_point") ? pool_.volume->GetAppendedLsn()
                                                       : pool_.volume->GetCommitPoint();
}

Frame* FrameAllocator::TryAcquireFrame() {
  Frame* frame = TryAcquireUnusedFrame();
  return frame != nullptr ? frame : TryEvictFrame();
}

Frame* FrameAllocator::TryEvictFrame() {
  while (true) {
    Frame* victim = pool_.queues.PopVictim(GetMaxEvictableLsn());
    if (victim == nullptr) return nullptr;
    EmptyFrame(*victim);
    const int64_t eviction_count = eviction_count_.fetch_add(1, std::memory_order_relaxed) + 1;
    if (eviction_count % kEvictionsPerHandlerCall == 0 && eviction_handler_ &&
        !is_shrinking_.load(std::memory_order_relaxed)) {
      eviction_handler_();
    }
    // During a shrink, most victims lie above the boundary. A miss that rejected them all would evict a
    // number of pages that grows with the pool.
    if (pool_.frames.GetIndex(*victim) < first_closed_index_.load(std::memory_order_relaxed)) return victim;
    pool_.queues.PushFreeFrame(*victim);
    if (Frame* frame = pool_.queues.PopFreeFrame()) return frame;
  }
}

void FrameAllocator::EmptyFrame(Frame& frame) {
  pool_.page_table.Remove(frame);
  pool_.frames.Unlatch(frame, /*is_changed=*/true);
}

void FrameAllocator::FreeFrame(Frame& frame) {
  pool_.queues.Remove(frame);
  EmptyFrame(frame);
  pool_.queues.PushFreeFrame(frame);
}

ShrinkResult FrameAllocator::ShrinkToLimit() {
  const std::lock_guard lock(resize_mutex_);
  return PoolShrinker(pool_, /*may_park=*/true).Shrink([this] { return limit_chunk_count_.load(); });
}

int64_t FrameAllocator::Reclaim(int64_t bytes) {
  const std::unique_lock lock(resize_mutex_, std::try_to_lock);
  if (!lock) return 0;
  const int64_t old_bytes = reservation_.GetBytes();
  const bool is_exhausted = accountant_.GetWaitingBytes() > 0 || accountant_.GetFreeBytes() < 0;
  int64_t min_chunk_count = is_exhausted ? kLastResortChunkCount : kMinChunkCount;
  // A host cannot keep the usual minimum for each of thousands of idle databases.
  if (accountant_.GetGrantBytes() != memory::Accountant::kUnlimited) min_chunk_count = 1;
  const int64_t target_chunk_count =
      std::max(chunk_count_ - (bytes + GetChargedChunkBytes() - 1) / GetChargedChunkBytes(), min_chunk_count);
  PoolShrinker(pool_, /*may_park=*/false).Shrink([&] { return target_chunk_count; });
  return old_bytes - reservation_.GetBytes();
}

}  // namespace tusker::buffer
