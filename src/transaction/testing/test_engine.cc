#include "transaction/testing/test_engine.h"

#include "buffer/buffer_pool.h"
#include "io/system_loop.h"

namespace tusker::transaction {

TestEngine::TestEngine(const EngineOptions& options, int64_t pool_limit_bytes)
    : options_(options),
      pool_limit_bytes_(pool_limit_bytes),
      background_thread_(std::make_unique<io::LoopThread>("background")) {
  Restart(std::make_unique<volume::MemoryVolume>());
}

TestEngine::~TestEngine() { Stop(); }

void TestEngine::Stop() {
  if (volume_ != nullptr) volume_->SetQuorumState(volume::QuorumState::kFenced);  // Ends waits for log space.
  engine_.reset();
  pool_.reset();
}

void TestEngine::Restart(std::unique_ptr<volume::MemoryVolume> volume) {
  Stop();
  volume_ = std::move(volume);
  const buffer::BufferPoolOptions pool_options{.limit_bytes = pool_limit_bytes_,
                                               .expected_limit_bytes = pool_limit_bytes_,
                                               .frames_per_chunk = pool_limit_bytes_ < 8 * kMiB ? 16U : 256U};
  pool_ = std::make_unique<buffer::BufferPool>(*volume_, accountant_, pool_options);
  engine_ = std::make_unique<Engine>(*pool_, *volume_, accountant_, background_thread_->GetLoop(), options_);
}

}  // namespace tusker::transaction
