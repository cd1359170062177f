// Supplies empty frames: from the free list, from new chunks, or by eviction. Also gives chunks back.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "buffer/buffer_pool.h"
#include "io/sync.h"
#include "memory/accountant.h"

namespace tusker::buffer {

// The chunks in use are always the first ones. Thread-safe.
class FrameAllocator final : public memory::Reclaimer {
 public:
  FrameAllocator(PoolState& pool, memory::Accountant& accountant, const BufferPoolOptions& options);

  void SetLimit(int64_t limit_bytes);
  int64_t GetLimitBytes() const { return GetChunkBytes() * limit_chunk_count_.load(); }
  int64_t GetAllocatedBytes() const { return GetChunkBytes() * chunk_count_.load(); }
  int64_t GetChunkBytes() const;
  // The frames that the pool has, or can have without anybody else's memory.
  size_t GetCapacity() const;
  // Half of the limit, but always leaving reads an eighth of the present capacity.
  size_t GetMaxUncommittedCount() const;

  // Keeps free frames ahead of the misses, so that those take no page faults. Never parks.
  void AddSpareChunksInBackground();

  // Each returns a frame that the caller owns: unlatched, empty and in no queue; or null.
  Frame* TryAcquireFrame();
  // Prefers an eviction to a frame that has yet to be faulted in.
  Frame* TryAcquireFrameForMiss();
  // Evicts nothing, and takes the page fault of a new chunk on the calling thread.
  Frame* TryAcquirePopulatedFrame();

  // Empties and unlatches a latched frame that is in no queue, and leaves it with the caller.
  void EmptyFrame(Frame& frame);
  // Drops the page of a latched frame that is in a queue, and frees the frame.
  void FreeFrame(Frame& frame);
  // No page with a higher LSN may be evicted.
  page::Lsn GetMaxEvictableLsn() const;

  ShrinkResult ShrinkToLimit();
  int64_t Reclaim(int64_t bytes) override;

  void SetEvictionHandler(std::function<void()> handler) { eviction_handler_ = std::move(handler); }
  int64_t GetEvictionCount() const { return eviction_count_.load(std::memory_order_relaxed); }

 private:
  friend class PoolShrinker;

  bool CanAddChunk() const;
  bool TryAddChunk();
  bool TryAddPopulatedChunk();
  // On success, `charge` has moved to reservation_.
  bool TryActivatePopulatedChunk(int64_t chunk_index, memory::Reservation& charge);
  // Requires resize_mutex_, and the chunk's charge in reservation_.
  void ActivateNextChunk();
  Frame* TryAcquireUnusedFrame();
  Frame* TryEvictFrame();
  bool NeedsSpareChunk() const;
  // Requires resize_mutex_, and that every frame of the last chunk is retired.
  void ReleaseLastChunk();
  int64_t GetChargedChunkBytes() const;

  PoolState& pool_;
  memory::Accountant& accountant_;
  io::EventLoop* const background_loop_;
  const int64_t max_chunk_count_;
  std::function<void()> eviction_handler_;
  std::atomic<int64_t> limit_chunk_count_{0};
  std::atomic<int64_t> chunk_count_{0};  // Written under resize_mutex_.
  std::atomic<bool> is_shrinking_{false};
  // The shrinker has begun to empty the frames from here on, so a miss does not reuse them.
  std::atomic<size_t> first_closed_index_{SIZE_MAX};

  alignas(64) std::atomic<int64_t> eviction_count_{0};
  std::atomic<bool> is_background_growth_pending_{false};
  std::atomic<int64_t> deferred_growth_count_{0};  // Misses that have evicted instead of adding a chunk.
  io::FiberMutex resize_mutex_;
  memory::Reservation reservation_;  // Guarded by resize_mutex_.
};

}  // namespace tusker::buffer
