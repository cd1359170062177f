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
  EXPECT_TRUE(LoadHotPages(pool, 100).empty());
}

std::vector<page::PageId> LoadPageIds(buffer::BufferPool& pool, size_t frame_count) {
  std::vector<page::PageId> page_ids;
  for (const buffer::RankedPage& page : LoadHotPages(pool, frame_count)) page_ids.push_back(page.page_id);
  return page_ids;
}

TEST(HotPageListTest, PagesThatWereUsedOnceRankBelowThoseThatWereHot) {
  buffer::TestPool test_pool(2048);
  size_t saved_count = 0;
  for (int round = 0; round < 4; ++round) {
    for (page::PageId page_id = 5000; page_id < 5500; ++page_id) test_pool.GetPool().FindPage(page_id);
  }
  SaveHotPages(test_pool.GetPool(), 4000, saved_count);
  test_pool.Flush();
  test_pool.Crash();
  buffer::BufferPool& pool = test_pool.GetPool();
  for (page::PageId page_id = 4500; page_id < 5500; ++page_id) pool.FindPage(page_id);
  const page::PageId prewarmed_id = 9000;
  pool.PrewarmPages({&prewarmed_id, 1});
  pool.FindPage(9001, buffer::AccessHint::kScan);
  SaveHotPages(pool, 4000, saved_count);
  const auto is_listed_page = [](page::PageId page_id) { return page_id >= 4500; };
  const auto is_formerly_hot = [](page::PageId page_id) { return page_id >= 5000; };
  EXPECT_EQ(std::ranges::count_if(LoadPageIds(pool, 4000), is_listed_page), 1000);
  EXPECT_GE(std::ranges::count_if(LoadPageIds(pool, 500), is_formerly_hot), 490);
}

// It is large enough for another thread.
TEST(HotPageListTest, ALargeListLoadsInIdOrderAfterItsHottestPages) {
  constexpr page::PageId kPageCount = 70'000;
  constexpr page::PageId kPagesPerSave = 3500;
  buffer::TestPool test_pool(4096);
  io::LoopThread thread("background");
  io::RunOnFiber(thread.GetLoop(), [&] {
    size_t saved_count = 0;
    for (page::PageId index = 0; index < kPageCount; ++index) {
      test_pool.GetPool().FindPage(100'000 + index);
      if ((index + 1) % kPagesPerSave != 0) continue;
      SaveHotPages(test_pool.GetPool(), 2 * kPageCount, saved_count);
      test_pool.Flush();
    }
    const std::vector<page::PageId> page_ids = LoadPageIds(test_pool.GetPool(), kPageCount);
    EXPECT_GT(page_ids.size(), 65536);
    EXPECT_TRUE(std::is_sorted(page_ids.begin() + kPageCount / 16, page_ids.end()));
  });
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
      const page::Lsn lsn = test_pool.GetVolume().GetAppendedLsn();
      for (page::PageId index = 0; index < kPageCount; ++index) pool.FindPage(1000 + index);
      prewarmer.SaveIfDue(now_ns += 60 * kSecond, 2 * kPageCount);
      fibers.Join();
      EXPECT_GT(test_pool.GetVolume().GetAppendedLsn(), lsn) << "nothing was saved after use " << use;
    }
    EXPECT_GE(GetHotPageCount(pool), kPageCount);
  });
}

}  // namespace
}  // namespace tusker::resizing
