#pragma once

#include <memory>

#include "buffer/buffer_pool.h"
#include "memory/accountant.h"
#include "volume/testing/memory_volume.h"

namespace tusker::buffer {

// A pool with small chunks on a volume in memory.
class TestPool {
 public:
  static constexpr size_t kFramesPerChunk = 16;

  explicit TestPool(size_t frame_count);

  volume::MemoryVolume& GetVolume() { return *volume_; }
  memory::Accountant& GetAccountant() { return accountant_; }
  BufferPool& GetPool() { return *pool_; }

  ShrinkResult Resize(size_t frame_count);
  void Flush();
  // Replaces the pool by an empty one, on what is durable and `surviving_tail_count` mini-transactions more.
  void Crash(size_t surviving_tail_count = 0);
  // Flushes, and expects that replaying the redo gives every page exactly as the pool has it.
  void ExpectReplayMatchesPool();

 private:
  std::unique_ptr<BufferPool> MakePool(volume::Volume& volume, int64_t limit_bytes);

  memory::Accountant accountant_;
  std::unique_ptr<volume::MemoryVolume> volume_;
  std::unique_ptr<BufferPool> pool_;
};

}  // namespace tusker::buffer
