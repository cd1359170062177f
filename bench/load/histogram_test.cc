#include "bench/load/histogram.h"

#include <gtest/gtest.h>

namespace tusker::bench {
namespace {

TEST(HistogramTest, NeverUnderstatesAQuantile) {
  for (int64_t latency_ns = 40'000; latency_ns < 4'000'000'000'000; latency_ns = latency_ns * 9 / 7) {
    Histogram histogram;
    for (int index = 0; index < 98; ++index) histogram.Add(1000);
    histogram.Add(latency_ns);
    histogram.Add(2 * latency_ns);
    EXPECT_GE(histogram.GetQuantileMs(0.99), latency_ns / 1e6);
    EXPECT_LE(histogram.GetQuantileMs(0.99), latency_ns / 1e6 * 1.032);
  }
}

}  // namespace
}  // namespace tusker::bench
