#include "io/sync.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/system_loop.h"

namespace tusker::io {
namespace {

TEST(SyncTest, FiberMutexExcludesFibersThatParkOnSeveralThreads) {
  LoopThread threads[] = {LoopThread("first"), LoopThread("second"), LoopThread("third")};
  FiberMutex mutex;
  int counter = 0;
  FiberGroup fibers;
  for (int index = 0; index < 30; ++index) {
    fibers.Spawn(threads[index % 3].GetLoop(), [&] {
      for (int round = 0; round < 50; ++round) {
        const std::lock_guard lock(mutex);
        const int value = counter;
        Yield();
        counter = value + 1;
      }
    });
  }
  fibers.Join();
  EXPECT_EQ(counter, 30 * 50);
}

TEST(SyncTest, TimeoutThatRacesWithANotificationWakesOnce) {
  LoopThread thread("waiter");
  int wake_count = 0;
  for (int round = 0; round < 2000; ++round) {
    Event event;
    FiberGroup fibers;
    fibers.Spawn(thread.GetLoop(), [&] {
      event.WaitUntil(GetMonotonicNs() + round % 20 * kMicrosecond);
      ++wake_count;
    });
    SleepFor(round % 7 * kMicrosecond);
    event.Set();
    fibers.Join();
  }
  EXPECT_EQ(wake_count, 2000);
}

TEST(SyncTest, FibersKeepTheirOwnExceptionsWhileParkedInHandlers) {
  LoopThread thread("test");
  FiberGroup fibers;
  for (int index = 0; index < 4; ++index) {
    fibers.Spawn(thread.GetLoop(), [index] {
      try {
        try {
          throw std::runtime_error(std::to_string(index));
        } catch (...) {
          SleepFor((index + 1) * kMillisecond);
          throw;
        }
      } catch (const std::runtime_error& error) {
        EXPECT_EQ(error.what(), std::to_string(index));
      }
    });
  }
  fibers.Join();
}

int Recurse(int remaining_depth) {
  CheckStackDepth();
  volatile char frame[4096] = {1};
  return remaining_depth == 0 ? 0 : Recurse(remaining_depth - 1) + frame[0];
}

TEST(SyncTest, DeepRecursionThrowsBeforeTheStackOverflows) {
  LoopThread thread("test");
  EXPECT_THROW(RunOnFiber(thread.GetLoop(), [] { Recurse(1000000); }), Error);
  RunOnFiber(thread.GetLoop(), [] { EXPECT_EQ(Recurse(1000), 1000); });
}

}  // namespace
}  // namespace tusker::io
