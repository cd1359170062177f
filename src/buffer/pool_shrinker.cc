#include "buffer/pool_shrinker.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "buffer/pool_state.h"
#include "common/fault_injection.h"
#include "io/fiber.h"

namespace tusker::buffer {
namespace {

constexpr int kMaxPassCount = 8;
constexpr int64_t kPassIntervalNs = kMillisecond;
// A smaller shrink leaves the choice of victims to S3-FIFO, which saves two passes over the descriptors.
constexpr int64_t kRankedShrinkDivisor = 32;
constexpr size_t kFramesPerYield = 16;

}  // namespace

void PoolShrinker::YieldIfAllowed() const {
  if (may_park_) io::YieldIfNeeded();
}

bool PoolShrinker::TryEvict(Frame& frame) {
  if (!frame.TryLatchResident()) return false;
  if (frame.lsn.load(std::memory_order_relaxed) > pool_.allocator.GetMaxEvictableLsn()) {
    pool_.frames.Unlatch(frame, /*is_changed=*/false);
    return false;
  }
  pool_.allocator.FreeFrame(frame);
  return true;
}

void PoolShrinker::EvictByFrequency(size_t kept_page_count, absl::FunctionRef<bool()> is_cancelled) {
  const size_t frame_count = pool_.queues.GetBoundary();
  const auto get_frequency = [&](const Frame& frame) {
    return pool_.accesses.GetFrequency(frame.usage.load(std::memory_order_relaxed));
  };
  std::array<size_t, 256> evictable_counts{};
  for (size_t index = 0; index < frame_count; ++index) {
    const Frame& frame = pool_.frames.GetFrame(index);
    if (frame.GetPageId() != page::kNoPage && frame.lsn.load() <= pool_.volume->GetCommitPoint()) {
      ++evictable_counts[get_frequency(frame)];
    }
    if (index % kFramesPerYield == 0) YieldIfAllowed();
  }

  // Every page below the cutoff goes, and `remaining_count` of those at it.
  const size_t resident_count = pool_.queues.GetResidentCount();
  size_t remaining_count = resident_count - std::min(resident_count, kept_page_count);
  size_t cutoff = 0;
  while (cutoff + 1 < evictable_counts.size() && evictable_counts[cutoff] < remaining_count) {
    remaining_count -= evictable_counts[cutoff++];
  }
  // From the end, so that ties are decided in favor of pages that need not move.
  for (size_t index = frame_count; index-- > 0 && pool_.queues.GetResidentCount() > kept_page_count;) {
    Frame& frame = pool_.frames.GetFrame(index);
    const size_t frequency = get_frequency(frame);
    if (frequency < cutoff) {
      TryEvict(frame);
    } else if (frequency == cutoff && remaining_count > 0 && TryEvict(frame)) {
      --remaining_count;
    }
    if (index % kFramesPerYield == 0) {
      YieldIfAllowed();
      if (is_cancelled()) return;
    }
  }
}

Frame* PoolShrinker::TryAcquireSurvivingFrame() {
  while (true) {
    Frame* frame = pool_.allocator.TryAcquireFrame();
    if (frame == nullptr || pool_.frames.GetIndex(*frame) < pool_.queues.GetBoundary()) return frame;
    pool_.queues.PushFreeFrame(*frame);
    YieldIfAllowed();
  }
}

void PoolShrinker::TryMove(Frame& frame) {
  Frame* destination = TryAcquireSurvivingFrame();
  if (destination == nullptr) return;
  if (!frame.TryLatchResident()) return pool_.queues.PushFreeFrame(*destination);
  LatchEmptyFrame(*destination);
  std::memcpy(pool_.frames.GetData(*destination), pool_.frames.GetData(frame), page::kPageBytes);
  destination->lsn.store(frame.lsn.load(std::memory_order_relaxed), std::memory_order_relaxed);
  destination->usage.store(frame.usage.load(std::memory_order_relaxed), std::memory_order_relaxed);
  pool_.queues.Replace(frame, *destination);
  pool_.page_table.Replace(frame, *destination);
  pool_.frames.Unlatch(*destination, /*is_changed=*/true);
  pool_.frames.Unlatch(frame, /*is_changed=*/true);
  pool_.queues.PushFreeFrame(frame);
  pool_.moved_page_count.fetch_add(1, std::memory_order_relaxed);
}

void PoolShrinker::EmptyChunk(int64_t chunk_index) {
  const size_t frames_per_chunk = pool_.frames.GetFramesPerChunk();
  std::atomic<size_t>& first_closed_index = pool_.allocator.first_closed_index_;
  first_closed_index = std::min(first_closed_index.load(), chunk_index * frames_per_chunk);
  for (size_t offset = 0; offset < frames_per_chunk; ++offset) {
    Frame& frame = pool_.frames.GetFrame(chunk_index * frames_per_chunk + offset);
    if (frame.GetPageId() == page::kNoPage) continue;
    TryMove(frame);
    YieldIfAllowed();
  }
}

ShrinkResult PoolShrinker::Shrink(absl::FunctionRef<int64_t()> get_target_chunk_count) {
  FrameAllocator& allocator = pool_.allocator;
  const auto frames_per_chunk = static_cast<int64_t>(pool_.frames.GetFramesPerChunk());
  const auto get_boundary_chunk_count = [&] {
    return static_cast<int64_t>(pool_.queues.GetBoundary()) / frames_per_chunk;
  };
  if (allocator.chunk_count_ <= get_target_chunk_count()) return {};

  // Pages above the commit point can move but not leave, and reads need room beside them.
  const int64_t uncommitted_count = pool_.uncommitted_pages.GetUpperBound();
  const int64_t safe_chunk_count = (uncommitted_count * 4 / 3 + frames_per_chunk - 1) / frames_per_chunk;
  const int64_t goal_chunk_count = std::max(get_target_chunk_count(), safe_chunk_count);
  const auto is_cancelled = [&] { return get_target_chunk_count() > goal_chunk_count; };

  allocator.is_shrinking_ = true;
  if ((allocator.chunk_count_ - goal_chunk_count) * kRankedShrinkDivisor > allocator.chunk_count_) {
    const auto kept_page_count = static_cast<size_t>(goal_chunk_count * frames_per_chunk);
    if (pool_.queues.GetResidentCount() > kept_page_count) EvictByFrequency(kept_page_count, is_cancelled);
  }
  while (get_boundary_chunk_count() > goal_chunk_count && !is_cancelled()) {
    pool_.queues.LowerBoundary();
    YieldIfAllowed();
  }
  for (int pass = 0; pass < kMaxPassCount && allocator.chunk_count_ > goal_chunk_count && !is_cancelled();
       ++pass) {
    if (pass > 0) CountRarePath("buffer_shrink_skipped_latched_page");
    if (pass > 0 && may_park_) io::SleepFor(kPassIntervalNs);
    for (int64_t chunk_index = allocator.chunk_count_; chunk_index-- > goal_chunk_count && !is_cancelled();) {
      EmptyChunk(chunk_index);
      if (chunk_index + 1 == allocator.chunk_count_ && pool_.queues.IsChunkRetired(chunk_index)) {
        allocator.ReleaseLastChunk();
      }
      YieldIfAllowed();
    }
  }
  while (get_boundary_chunk_count() < allocator.chunk_count_)
    pool_.queues.RaiseBoundary(/*is_new_chunk=*/false);
  allocator.first_closed_index_ = SIZE_MAX;
  allocator.is_shrinking_ = false;

  if (allocator.chunk_count_ <= get_target_chunk_count()) return {};
  if (safe_chunk_count <= get_target_chunk_count())
    return {ShrinkResult::Status::kPagesLatched, uncommitted_count};
  CountRarePath("buffer_shrink_awaits_quorum");
  pool_.volume->RequestFlush(pool_.volume->GetAppendedLsn());
  return {ShrinkResult::Status::kAwaitingQuorum, uncommitted_count};
}

}  // namespace tusker::buffer
