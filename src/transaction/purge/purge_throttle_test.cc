#include "transaction/purge/purge_throttle.h"

#include <gtest/gtest.h>

namespace tusker::transaction {
namespace {

constexpr int64_t kPoolPageCount = 256;

TEST(PurgeThrottleTest, WritersWaitOnlyWhileBothBacklogsGrow) {
  PurgeThrottle throttle;
  EXPECT_FALSE(throttle.Update({100'000, 1'000'000}, kPoolPageCount)) << "an old snapshot has just ended";
  EXPECT_FALSE(throttle.Update({200'000, 900'000}, kPoolPageCount)) << "a bulk change runs";
  EXPECT_FALSE(throttle.Update({90'000, 2'000'000}, kPoolPageCount)) << "a bulk change is being purged";
  EXPECT_TRUE(throttle.Update({95'000, 2'100'000}, kPoolPageCount));
  EXPECT_FALSE(throttle.Update({91'000, 2'000'000}, kPoolPageCount));
  throttle.Reset();
  EXPECT_FALSE(throttle.Update({500'000, 9'000'000}, kPoolPageCount));
}

TEST(PurgeThrottleTest, LargerPoolAllowsLargerBacklog) {
  PurgeThrottle throttle;
  EXPECT_FALSE(throttle.Update({0, 0}, kPoolPageCount));
  EXPECT_TRUE(throttle.Update({5'000, 100'000}, kPoolPageCount));
  EXPECT_FALSE(throttle.Update({5'000, 100'000}, 8 * kPoolPageCount));
}

}  // namespace
}  // namespace tusker::transaction
