#include "buffer/cache_mirror.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "buffer/testing/test_pool.h"

namespace tusker::buffer {
namespace {

constexpr page::PageId kPageCount = 2048;

TEST(CacheMirrorTest, ClearEvictsThePagesThatAShrinkMovesMeanwhile) {
  TestPool test_pool(kPageCount);
  BufferPool& pool = test_pool.GetPool();
  CacheMirror mirror(pool);
  for (int round = 0; round < 100; ++round) {
    test_pool.Resize(kPageCount);
    for (page::PageId page_id = 1; page_id <= kPageCount; ++page_id)
      pool.ReadPage(page_id, [](const char*) {});
    // The shrink starts once Clear has freed frames into which it can move pages.
    const int64_t resident_bytes = pool.GetStatistics().resident_bytes;
    std::atomic<bool> is_started = false;
    std::thread shrinker([&] {
      is_started = true;
      while (pool.GetStatistics().resident_bytes == resident_bytes) {
      }
      for (size_t frame_count = kPageCount; frame_count > kPageCount / 2;)
        test_pool.Resize(frame_count -= TestPool::kFramesPerChunk);
    });
    while (!is_started) std::this_thread::yield();
    mirror.Clear();
    shrinker.join();
    ASSERT_EQ(pool.GetStatistics().resident_bytes, 0) << "in round " << round;
  }
}

}  // namespace
}  // namespace tusker::buffer
