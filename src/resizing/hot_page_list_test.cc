#include "resizing/hot_page_list.h"

#include <gtest/gtest.h>

#include "buffer/mini_transaction.h"
#include "buffer/testing/test_pool.h"
#include "io/fiber.h"
#include "io/system_loop.h"
#include "resizing/prewarmer.h"

namespace tusker::resizing {
namespace {

TEST(HotPageListFormatTest, LeavesALaterFormatUntouched) {
  constexpr uint32_t kLaterVersion = 1000;
  buffer::TestPool test_pool(2048);
  buffer::BufferPool& pool = test_pool.GetPool();
  for (int round = 0; round < 4; ++round) {
    for (page::PageId page_id = 1000; page_id < 1100; ++page_id) pool.FindPage(page_id);
  }
  size_t saved_count = 0;
  SaveHotPages(pool, 100, saved_count);
  ASSERT_GT(GetHotPageCount(pool), 0);
  {
    buffer::MiniTransaction mini_transaction(pool);
    mini_transaction.WriteValue<uint32_t>(mini_transaction.Latch(buffer::kHotPageListRootPage),
                                          page::kPageHeaderBytes, kLaterVersion);
  }
  SaveHotPages(pool, 100, saved_count);
  EXPECT_EQ(GetHotPageCount(pool), 0);
  EXPECT_TRUE(LoadHotPages(pool).empty());
}

TEST(PrewarmerTest, SavesPagesThatBecomeHotLongAfterTheirMiss) {
  constexpr page::PageId kPageCount = 1500;
  buffer::TestPool test_pool(2048);
  buffer::BufferPool& pool = test_pool.GetPool();
  memory::Accountant accountant;
  io::LoopThread thread("background");
  io::RunOnFiber(thread.GetLoop(), [&] {
    io::FiberGroup fibers;
    Prewarmer prewarmer(thread.GetLoop(), fibers, pool, accountant);
    int64_t now_ns = io::GetMonotonicNs();
    prewarmer.SaveIfDue(now_ns, 2 * kPageCount);
    for (int use = 0; use < 2; ++use) {
      EXPECT_LT(GetHotPageCount(pool), kPageCount / 2);
      for (page::PageId index = 0; index < kPageCount; ++index) pool.FindPage(1000 + index);
      prewarmer.SaveIfDue(now_ns += 60 * kSecond, 2 * kPageCount);
      fibers.Join();
    }
    EXPECT_GE(GetHotPageCount(pool), kPageCount);
  });
}

}  // namespace
}  // namespace tusker::resizing
