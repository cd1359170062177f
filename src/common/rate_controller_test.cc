#include "common/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tusker {
namespace {

// A device with one queue, which serves a foreground request every millisecond.
class RateControllerTest : public testing::Test {
 protected:
  struct Result {
    double background_mib_per_second;
    double max_latency_ms;
  };

  Result RunFor(int64_t duration_ns, bool has_background = true) {
    double background_bytes = 0;
    int64_t max_latency_ns = 0;
    for (const int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kMillisecond) {
      const double byte_count = has_background ? controller_.GetBytesPerSecond() / 1000 : 0;
      background_bytes += byte_count;
      queued_bytes_ = std::max(0.0, queued_bytes_ + byte_count - capacity_bytes_per_second_ / 1000);
      const int64_t latency_ns =
          base_latency_ns_ + static_cast<int64_t>(queued_bytes_ / capacity_bytes_per_second_ * kSecond);
      max_latency_ns = std::max(max_latency_ns, latency_ns);
      controller_.RecordBackground(now_ns_, static_cast<int64_t>(byte_count));
      controller_.RecordForeground(now_ns_, foreground_bytes_per_request_);
      if (has_backlog_) controller_.RecordBacklog();
      controller_.RecordLatency(now_ns_, latency_ns);
    }
    return {background_bytes / kMiB * kSecond / static_cast<double>(duration_ns),
            static_cast<double>(max_latency_ns) / kMillisecond};
  }

  RateController controller_{{}};
  int64_t now_ns_ = kSecond;
  double capacity_bytes_per_second_ = 200 * kMiB;
  int64_t base_latency_ns_ = kMillisecond;
  int64_t foreground_bytes_per_request_ = 500;
  bool has_backlog_ = false;
  double queued_bytes_ = 0;
};

TEST_F(RateControllerTest, FollowsTheCapacityWithAShortQueue) {
  RunFor(2 * kSecond, /*has_background=*/false);
  for (const double capacity_mib_per_second : {200, 20, 1000}) {
    capacity_bytes_per_second_ = capacity_mib_per_second * kMiB;
    RunFor(60 * kSecond);
    const Result result = RunFor(60 * kSecond);
    EXPECT_GT(result.background_mib_per_second, 0.7 * capacity_mib_per_second);
    EXPECT_LT(result.max_latency_ms, 10);
  }
}

TEST_F(RateControllerTest, RecoversWhenTheLatencyRisesForAnotherReason) {
  RunFor(2 * kSecond, /*has_background=*/false);
  RunFor(2 * kSecond);
  base_latency_ns_ = 12 * kMillisecond;
  EXPECT_LT(RunFor(500 * kMillisecond).background_mib_per_second, 50);
  RunFor(4 * kSecond);
  EXPECT_GT(RunFor(5 * kSecond).background_mib_per_second, 120);
}

TEST_F(RateControllerTest, ABacklogLowersTheRateToItsMinimumOrToThatOfTheForeground) {
  has_backlog_ = true;
  RunFor(kSecond);
  EXPECT_NEAR(RunFor(kSecond).background_mib_per_second, 8, 0.1);
  foreground_bytes_per_request_ = 30 * kMiB / 1000;
  RunFor(2 * kSecond);
  EXPECT_NEAR(RunFor(kSecond).background_mib_per_second, 30, 1);
}

TEST_F(RateControllerTest, TheForegroundIsInactiveAfterItsTimeout) {
  EXPECT_FALSE(controller_.IsForegroundActive(now_ns_));
  RunFor(kSecond);
  EXPECT_TRUE(controller_.IsForegroundActive(now_ns_ + kSecond));
  EXPECT_FALSE(controller_.IsForegroundActive(now_ns_ + 2 * kSecond));
}

}  // namespace
}  // namespace tusker
