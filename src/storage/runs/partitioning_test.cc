#include "storage_protocol/partitioning.h"

#include <gtest/gtest.h>

#include "storage/runs/run_root.h"

namespace tusker::storage {
namespace {

TEST(PartitioningTest, PartitionsCoverEveryPageIdOnce) {
  for (const uint32_t slice_count : {1, 3, 64}) {
    const Partitioning partitioning = MakeEmptyRunRoot({}, slice_count, 0)->partitioning;
    ASSERT_TRUE(partitioning.IsValid());
    ASSERT_EQ(partitioning.GetFirstPageId(0), 0);
    for (uint32_t index = 0; partitioning.GetFirstPageId(index) <= UINT32_MAX; ++index) {
      ASSERT_EQ(partitioning.GetPartitionIndex(partitioning.GetFirstPageId(index)), index);
      ASSERT_EQ(partitioning.GetPartitionIndex(partitioning.GetEndPageId(index) - 1), index);
      ASSERT_EQ(partitioning.GetPageCapacity(index), 4096U << std::min(index / 128, 3U));
    }
  }
}

TEST(PartitioningTest, ALargeVolumeHasFewPartitions) {
  EXPECT_EQ(MakeEmptyRunRoot({})->partitioning.GetPartitionIndex(400'000'000'000 / page::kPageBytes), 1762);
}

TEST(PartitioningTest, ASliceSkipsTheStripesOfOthers) {
  const Partitioning partitioning = MakeEmptyRunRoot({}, 4, 1)->partitioning;
  EXPECT_EQ(partitioning.FindPageInSlice(0), 512);
  EXPECT_EQ(partitioning.FindPageInSlice(1023), 1023);
  EXPECT_EQ(partitioning.FindPageInSlice(1024), 5 * 512);
}

}  // namespace
}  // namespace tusker::storage
