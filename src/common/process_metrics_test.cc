#include "common/process_metrics.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/units.h"

namespace tusker {
namespace {

TEST(ProcessMetricsTest, HistogramSumsThreadsAndIncludesUpperBounds) {
  {
    std::vector<std::jthread> threads;
    for (const int64_t duration_ns : {int64_t{-5}, kMillisecond, kMillisecond + 1, 100 * kSecond})
      threads.emplace_back([duration_ns] { RecordLatency(Latency::kCommit, duration_ns); });
  }
  std::vector<uint64_t> expected(LatencyHistogram::kBucketCount);
  expected[0] = expected[4] = expected[5] = expected.back() = 1;
  const LatencyHistogram histogram = GetLatencyHistogram(Latency::kCommit);
  EXPECT_EQ(histogram.bucket_counts, expected);
  EXPECT_EQ(histogram.sum_us, 100'002'000U);
  EXPECT_DOUBLE_EQ(histogram.EstimateQuantileSeconds(0.625).value_or(0), 0.0015);
  EXPECT_DOUBLE_EQ(histogram.EstimateQuantileSeconds(0.99).value_or(0), 8.192);
  EXPECT_EQ(GetLatencyHistogram(Latency::kPageRead).EstimateQuantileSeconds(0.99), std::nullopt);
}

TEST(ProcessMetricsTest, ErrorsAreCountedByClass) {
  for (const char* sqlstate : {"23505", "23503", "ZZ999", "2", "x1000"}) CountClientError(sqlstate);
  const std::vector<std::pair<std::string, uint64_t>> expected = {{"23", 2}, {"ZZ", 1}};
  EXPECT_EQ(ListClientErrorCounts(), expected);
}

}  // namespace
}  // namespace tusker
