#include "btree/read_ahead.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "btree/cursor.h"
#include "buffer/mini_transaction.h"
#include "buffer/testing/test_pool.h"

namespace tusker::btree {
namespace {

// A cold tree of three levels, which is twice as large as the pool. Each leaf has one entry.
class ReadAheadTest : public testing::Test {
 protected:
  static constexpr int kLeafCount = 4000;
  static constexpr size_t kFrameCount = 2048;
  // The inner nodes, and the first leaves of a pass.
  static constexpr int kMaxMissCount = 20;

  static std::string MakeKey(int index) { return fmt::format("{:040}", index); }

  ReadAheadTest() {
    {
      buffer::MiniTransaction mini_transaction(test_pool_.GetPool());
      root_page_ = Tree::Create(mini_transaction);
    }
    for (int index = 0; index < kLeafCount; ++index) GetTree().Put(MakeKey(index), std::string(5000, 'v'));
    test_pool_.Flush();
    FillPoolWithOtherPages();
  }

  void FillPoolWithOtherPages() {
    test_pool_.Crash();
    for (page::PageId index = 0; index < kFrameCount; ++index) test_pool_.GetPool().FindPage(100'000 + index);
    start_ = test_pool_.GetPool().GetStatistics();
  }

  buffer::PoolStatistics CountReads() {
    const buffer::PoolStatistics now = test_pool_.GetPool().GetStatistics();
    return {.miss_count = now.miss_count - start_.miss_count,
            .read_count = now.read_count - start_.read_count,
            .bulk_read_count = now.bulk_read_count - start_.bulk_read_count};
  }

  Tree GetTree() { return {test_pool_.GetPool(), root_page_}; }

  void ExpectBulkReads(int64_t max_page_count, int64_t max_miss_count = kMaxMissCount) {
    const buffer::PoolStatistics statistics = CountReads();
    EXPECT_LE(statistics.miss_count, max_miss_count);
    EXPECT_LE(statistics.read_count + statistics.bulk_read_count, max_page_count);
    EXPECT_GT(statistics.bulk_read_count, 4 * statistics.read_count);
  }

  buffer::TestPool test_pool_{kFrameCount};
  buffer::PoolStatistics start_;
  page::PageId root_page_ = page::kNoPage;
};

TEST_F(ReadAheadTest, ScansInBothDirectionsReadEachLeafOnce) {
  for (const bool is_forward : {true, false}) {
    FillPoolWithOtherPages();
    Cursor cursor(GetTree());
    int entry_count = 0;
    for (bool is_valid = is_forward ? cursor.SeekToFirst() : cursor.SeekToLast(); is_valid;
         is_valid = is_forward ? cursor.Next() : cursor.Previous())
      ++entry_count;
    EXPECT_EQ(entry_count, kLeafCount);
    ExpectBulkReads(kLeafCount + 100);
  }
}

TEST_F(ReadAheadTest, AShortScanReadsLittleMoreThanItUses) {
  Cursor cursor(GetTree());
  ASSERT_TRUE(cursor.SeekToFirst());
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(cursor.Next());
  EXPECT_LE(CountReads().read_count + CountReads().bulk_read_count, 40);
}

TEST_F(ReadAheadTest, AscendingLookupsReadAhead) {
  std::string value;
  for (int index = 0; index < kLeafCount; ++index) ASSERT_TRUE(GetTree().Get(MakeKey(index), value));
  ExpectBulkReads(kLeafCount + 200, kLeafCount / 20);
}

TEST_F(ReadAheadTest, SamplesAreReadTogether) {
  std::vector<uint64_t> seeds;
  for (uint64_t seed = 0; seed < 500; ++seed) seeds.push_back(seed * 7919);
  const std::vector<std::string> keys = GetTree().SampleKeys(seeds);
  ExpectBulkReads(600);
  for (size_t index = 0; index < seeds.size(); ++index)
    EXPECT_EQ(keys[index], GetTree().SampleKey(seeds[index]));
}

TEST_F(ReadAheadTest, ADropReadsAhead) {
  while (!GetTree().DropSomePages(64)) test_pool_.Flush();
  ExpectBulkReads(kLeafCount + 200, kLeafCount / 20);
}

}  // namespace
}  // namespace tusker::btree
