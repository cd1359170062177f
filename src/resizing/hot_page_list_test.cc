#include "resizing/hot_page_list.h"

#include <gtest/gtest.h>

#include "buffer/mini_transaction.h"
#include "buffer/testing/test_pool.h"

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

}  // namespace
}  // namespace tusker::resizing
