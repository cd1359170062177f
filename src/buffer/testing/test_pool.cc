#include "buffer/testing/test_pool.h"

#include <gtest/gtest.h>

#include <string>

#include "buffer/mini_transaction.h"

namespace tusker::buffer {

TestPool::TestPool(size_t frame_count)
    : volume_(std::make_unique<volume::MemoryVolume>()),
      pool_(MakePool(*volume_, static_cast<int64_t>(frame_count * page::kPageBytes))) {}

std::unique_ptr<BufferPool> TestPool::MakePool(volume::Volume& volume, int64_t limit_bytes) {
  return std::make_unique<BufferPool>(
      volume, accountant_,
      BufferPoolOptions{
          .limit_bytes = limit_bytes, .max_limit_bytes = 256 * kMiB, .frames_per_chunk = kFramesPerChunk});
}

ShrinkResult TestPool::Resize(size_t frame_count) {
  pool_->SetLimit(static_cast<int64_t>(frame_count * page::kPageBytes));
  return pool_->ShrinkToLimit();
}

void TestPool::Flush() { volume_->WaitForCommitPoint(volume_->GetAppendedLsn(), io::kNoDeadline); }

void TestPool::Crash(size_t surviving_tail_count) {
  const int64_t limit_bytes = pool_->GetStatistics().limit_bytes;
  pool_.reset();
  volume_ = volume_->ReopenAfterCrash(surviving_tail_count);
  pool_ = MakePool(*volume_, limit_bytes);
}

void TestPool::ExpectReplayMatchesPool() {
  Flush();
  const std::unique_ptr<volume::MemoryVolume> replayed_volume = volume_->ReopenAfterCrash();
  const std::unique_ptr<BufferPool> replayed_pool = MakePool(*replayed_volume, kMiB);
  const page::PageId end_page_id = kFirstAllocatedPage + GetAllocatedPageCount(*pool_);
  std::string cached(page::kPageBytes, '\0');
  std::string replayed(page::kPageBytes, '\0');
  for (page::PageId page_id = kAllocatorPage; page_id < end_page_id; ++page_id) {
    if (!pool_->IsCached(page_id)) continue;
    pool_->ReadBytes(page_id, 0, cached);
    replayed_pool->ReadBytes(page_id, 0, replayed);
    ASSERT_TRUE(cached == replayed) << "page_id " << page_id;
  }
}

}  // namespace tusker::buffer
