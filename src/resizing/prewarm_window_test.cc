#include "resizing/prewarm_window.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/units.h"

namespace tusker::resizing {
namespace {

// Returns the window after 200 round trips of 2 ms to storage that queues the reads beyond `capacity`.
int64_t RunRoundTrips(PrewarmWindow& window, buffer::PoolStatistics& pool, int64_t capacity) {
  int64_t read_count = 0;
  for (int round = 0; round < 200; ++round) {
    read_count = window.CountAllowedReads(pool);
    pool.read_count += read_count;
    pool.read_time_ns += read_count * 2 * kMillisecond * std::max(read_count, capacity) / capacity;
  }
  return read_count;
}

TEST(PrewarmWindowTest, FollowsCapacityOfStorageWithinBounds) {
  buffer::PoolStatistics pool{.allocated_bytes = kGiB};
  PrewarmWindow window(pool);
  for (const int64_t capacity : {400, 100}) {
    const int64_t read_count = RunRoundTrips(window, pool, capacity);
    EXPECT_GE(read_count, capacity);
    EXPECT_LT(read_count, 2 * capacity);
  }
  EXPECT_EQ(RunRoundTrips(window, pool, 8), PrewarmWindow::kMinReadCount);
  EXPECT_EQ(RunRoundTrips(window, pool, 10'000), PrewarmWindow::kMaxReadCount);
  pool.allocated_bytes = 8 * kMiB;
  EXPECT_EQ(RunRoundTrips(window, pool, 10'000), 128);
}

TEST(PrewarmWindowTest, MissesCountTowardWindow) {
  PrewarmWindow window(buffer::PoolStatistics{});
  buffer::PoolStatistics pool;
  pool.read_count = pool.reads_in_flight = PrewarmWindow::kMinReadCount;
  EXPECT_EQ(window.CountAllowedReads(pool), 0);
}

}  // namespace
}  // namespace tusker::resizing
