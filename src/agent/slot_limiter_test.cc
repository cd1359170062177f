#include "agent/slot_limiter.h"

#include <gtest/gtest.h>

#include "io/fiber.h"
#include "io/system_loop.h"

namespace tusker::agent {
namespace {

using Ids = std::vector<control::DatabaseId>;

TEST(SlotLimiterTest, ServesAwaitedDatabasesFirstAndSkipsRemovedOnes) {
  io::LoopThread thread("test");
  io::EventLoop& loop = thread.GetLoop();
  io::RunOnFiber(loop, [&] {
    SlotLimiter limiter(loop, 1, 3600 * kSecond);
    ASSERT_TRUE(limiter.Acquire(1));
    Ids started_ids;
    io::FiberGroup fibers;
    for (const control::DatabaseId id : {2, 3, 4}) {
      fibers.Spawn(loop, [&, id] {
        if (!limiter.Acquire(id)) return;
        started_ids.push_back(id);
        limiter.Release(id);
      });
    }
    while (limiter.GetWaitingCount() < 3) io::Yield();
    limiter.Prioritize(4);
    limiter.Release(3);
    limiter.Release(1);
    fibers.Join();
    EXPECT_EQ(started_ids, (Ids{4, 2}));
  });
}

TEST(SlotLimiterTest, SlotExpires) {
  io::LoopThread thread("test");
  io::RunOnFiber(thread.GetLoop(), [&] {
    SlotLimiter limiter(thread.GetLoop(), 1, kMillisecond);
    EXPECT_TRUE(limiter.Acquire(1));
    EXPECT_TRUE(limiter.Acquire(2));
    limiter.Release(2);
  });
}

}  // namespace
}  // namespace tusker::agent
