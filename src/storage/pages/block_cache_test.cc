#include "storage/pages/block_cache.h"

#include <gtest/gtest.h>

namespace tusker::storage {
namespace {

TEST(BlockCacheTest, AStormOfReadsLeavesTheWrittenBlocks) {
  BlockCache cache(100 * page::kPageBytes);
  for (uint64_t block_id = 0; block_id < 75; ++block_id)
    cache.Insert({1, block_id}, GetZeroBlock(), BlockCache::kProtected);
  for (uint64_t block_id = 0; block_id < 1000; ++block_id)
    cache.Insert({2, block_id}, GetZeroBlock(), BlockCache::kProbationary);
  for (uint64_t block_id = 0; block_id < 75; ++block_id) EXPECT_NE(cache.Find({1, block_id}), nullptr);
  EXPECT_NE(cache.Find({2, 975}), nullptr);
  EXPECT_EQ(cache.Find({2, 974}), nullptr);
}

}  // namespace
}  // namespace tusker::storage
