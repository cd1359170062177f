#include "storage/scheduling/shared_log_limiter.h"

#include <gtest/gtest.h>

namespace tusker::storage {
namespace {

// A journal whose latency rises steeply near the disk's rate, with a volume that commits and one that loads.
class SharedLogLimiterTest : public testing::Test {
 protected:
  // Returns the load's mean rate over the last half of the time.
  int64_t RunFor(int64_t duration_ns, int64_t disk_bytes_per_second, bool has_load,
                 bool has_backlog = false) {
    const int64_t step_count = duration_ns / kMillisecond;
    int64_t byte_count = 0;
    for (int64_t step = 0; step < step_count; ++step, now_ns_ += kMillisecond) {
      const int64_t rate = has_load ? limiter_.GetBytesPerSecond() : 0;
      const double idle_fraction =
          std::max(0.01, 1 - static_cast<double>(rate) / static_cast<double>(disk_bytes_per_second));
      const SharedLogLimiter::NodeState node{has_load, has_backlog,
                                             static_cast<int64_t>(500e3 / idle_fraction)};
      limiter_.RecordFrame(now_ns_, light_usage_, 500, node);
      if (has_load) limiter_.RecordFrame(now_ns_, heavy_usage_, rate / 1000, node);
      if (step >= step_count / 2) byte_count += rate / 1000;
    }
    return byte_count * 1000 / (step_count / 2);
  }

  const StorageNodeOptions options_;
  SharedLogLimiter limiter_{options_};
  SharedLogLimiter::VolumeUsage light_usage_ = SharedLogLimiter::MakeVolumeUsage();
  SharedLogLimiter::VolumeUsage heavy_usage_ = SharedLogLimiter::MakeVolumeUsage();
  int64_t now_ns_ = 0;
};

TEST_F(SharedLogLimiterTest, TheLimitFollowsTheDiskAndNeverFallsBelowTheGuaranteedRate) {
  RunFor(2 * kSecond, kGiB, /*has_load=*/false);
  for (const int64_t disk_rate : {800 * kMiB, 150 * kMiB, 400 * kMiB}) {
    const int64_t rate = RunFor(6 * kSecond, disk_rate, /*has_load=*/true);
    EXPECT_GT(rate, disk_rate / 2);
    EXPECT_LT(rate, disk_rate * 9 / 10);
  }
  EXPECT_NEAR(RunFor(2 * kSecond, 20 * kMiB, /*has_load=*/true), options_.shared_log_bytes_per_second, kKiB);
}

TEST_F(SharedLogLimiterTest, ABacklogOfCheckpointsLowersTheLimitWhileTheJournalIsStillFast) {
  RunFor(2 * kSecond, kGiB, /*has_load=*/false);
  EXPECT_GT(RunFor(6 * kSecond, kGiB, /*has_load=*/true), 512 * kMiB);
  EXPECT_NEAR(RunFor(kSecond, kGiB, /*has_load=*/true, /*has_backlog=*/true),
              options_.shared_log_bytes_per_second, kKiB);
}

}  // namespace
}  // namespace tusker::storage
