#include "storage/runs/read_amplification.h"

#include <gtest/gtest.h>

namespace tusker::storage {
namespace {

class ReadAmplificationTest : public testing::Test {
 protected:
  void RecordMisses(size_t read_count) {
    for (int index = 0; index < 10'000; ++index) amplification_.RecordMiss(read_count);
  }

  const RunOptions options_{};
  ReadAmplification amplification_{options_};
};

TEST_F(ReadAmplificationTest, MissCountFollowsReadsPerMiss) {
  EXPECT_EQ(amplification_.GetMaxMissCount(32), 32);
  RecordMisses(/*read_count=*/5);
  EXPECT_EQ(amplification_.GetMaxMissCount(32), 7);
  RecordMisses(/*read_count=*/1);
  EXPECT_EQ(amplification_.GetMaxMissCount(32), 32);
}

TEST_F(ReadAmplificationTest, OnlyAvoidableReadsEarnBoundedMergeCredit) {
  RecordMisses(/*read_count=*/2);
  EXPECT_FALSE(amplification_.TrySpendMergeCredit(1));
  RecordMisses(/*read_count=*/3);
  int write_count = 0;
  while (amplification_.TrySpendMergeCredit(options_.write_bytes)) ++write_count;
  EXPECT_EQ(write_count, 8);
}

}  // namespace
}  // namespace tusker::storage
