// A ready-made engine on a MemoryVolume, with a background thread of its own. Call it from plain test threads
// or from fibers.
#pragma once

#include <memory>

#include "memory/accountant.h"
#include "transaction/engine.h"
#include "volume/testing/memory_volume.h"

namespace tusker::io {
class LoopThread;
}

namespace tusker::transaction {

class TestEngine {
 public:
  explicit TestEngine(const EngineOptions& options = {}, int64_t pool_limit_bytes = int64_t{32} << 20);
  ~TestEngine();

  Engine& GetEngine() { return *engine_; }
  buffer::BufferPool& GetPool() { return *pool_; }
  volume::MemoryVolume& GetVolume() { return *volume_; }
  memory::Accountant& GetAccountant() { return accountant_; }

  // Replaces the engine, pool and volume with those of a successor that finds the durable log. No Transaction
  // object may exist.
  void CrashAndRestart() { Restart(volume_->ReopenAfterCrash()); }
  // Likewise, from the result of an earlier GetVolume().ReopenAfterCrash().
  void Restart(std::unique_ptr<volume::MemoryVolume> volume);

 private:
  void Stop();

  const EngineOptions options_;
  const int64_t pool_limit_bytes_;
  memory::Accountant accountant_;
  std::unique_ptr<io::LoopThread> background_thread_;
  std::unique_ptr<volume::MemoryVolume> volume_;
  std::unique_ptr<buffer::BufferPool> pool_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace tusker::transaction
