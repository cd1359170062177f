#include "transaction/purge_throttle.h"

#include <gtest/gtest.h>

namespace tusker::transaction {
namespace {

TEST(PurgeThrottleTest, WritersWaitOnlyWhileBothBacklogsGrow) {
  PurgeThrottle throttle;
  EXPECT_FALSE(throttle.Update({100'000, 1'000'000})) << "an old snapshot has just ended";
  EXPECT_FALSE(throttle.Update({200'000, 900'000})) << "a bulk change runs";
  EXPECT_FALSE(throttle.Update({90'000, 2'000'000})) << "a bulk change is being purged";
  EXPECT_TRUE(throttle.Update({95'000, 2'100'000}));
  EXPECT_FALSE(throttle.Update({91'000, 2'000'000}));
  throttle.Reset();
  EXPECT_FALSE(throttle.Update({500'000, 9'000'000}));
}

}  // namespace
}  // namespace tusker::transaction
