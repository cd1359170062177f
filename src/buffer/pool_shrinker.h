// One attempt to shrink the pool: evict the least used pages, compact the rest, release the last chunks.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "buffer/buffer_pool.h"

namespace tusker::buffer {

// The caller holds FrameAllocator's resize mutex. Never waits for a latch, and holds at most two.
class PoolShrinker {
 public:
  PoolShrinker(PoolState& pool, bool may_park) : pool_(pool), may_park_(may_park) {}

  // The target is read again after each chunk, so raising it cancels the rest of the work.
  ShrinkResult Shrink(absl::FunctionRef<int64_t()> get_target_chunk_count);

 private:
  void EvictByFrequency(size_t kept_page_count, absl::FunctionRef<bool()> is_cancelled);
  bool TryEvict(Frame& frame);
  // Returns an empty frame below the boundary, or null.
  Frame* TryAcquireSurvivingFrame();
  void TryMove(Frame& frame);
  void EmptyChunk(int64_t chunk_index);
  void YieldIfAllowed() const;

  PoolState& pool_;
  const bool may_park_;
};

}  // namespace tusker::buffer
