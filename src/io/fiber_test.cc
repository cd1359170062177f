#include "io/fiber.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::io {
namespace {

TEST(FiberTest, SlowStepsYieldWithoutWaitingForDozensOfThem) {
  constexpr int kStepCount = 200;
  LoopThread thread("test");
  int yield_count = 0;
  FiberGroup fibers;
  fibers.Spawn(thread.GetLoop(), [&] {
    // Each task is posted after the previous one has run, which it can only while the fiber yields.
    bool is_task_pending = false;
    for (int step = 0; step < kStepCount; ++step) {
      if (!std::exchange(is_task_pending, true)) {
        thread.GetLoop().Post([&] {
          is_task_pending = false;
          ++yield_count;
        });
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      YieldIfNeeded();
    }
    while (is_task_pending) Yield();
  });
  fibers.Join();
  EXPECT_GT(yield_count, kStepCount / 8);
}

}  // namespace
}  // namespace tusker::io
