#include "io/system_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <list>

#include "common/units.h"

namespace tusker::io {
namespace {

// A descriptor that is always readable, and appends its letter to a log whenever it is dispatched.
class ReadyDescriptor final : private SystemLoop::Watcher {
 public:
  ReadyDescriptor(SystemLoop& loop, std::string& log, char letter, bool is_low_priority)
      : loop_(loop), log_(log), letter_(letter) {
    loop_.Watch(descriptor_, EPOLLIN, this);
    loop_.SetLowPriority(descriptor_, EPOLLIN, is_low_priority);
  }
  ~ReadyDescriptor() {
    loop_.Unwatch(descriptor_);
    close(descriptor_);
  }

 private:
  void OnReady(uint32_t /*epoll_events*/) override { log_ += letter_; }

  SystemLoop& loop_;
  std::string& log_;
  const char letter_;
  const int descriptor_ = eventfd(1, EFD_CLOEXEC);
};

TEST(SystemLoopTest, LowPriorityDescriptorsFollowTheOthersAndTakeTurns) {
  SystemLoop loop;
  std::string log;
  std::list<ReadyDescriptor> descriptors;
  for (const char letter : {'a', 'b', 'c'}) descriptors.emplace_back(loop, log, letter, true);
  descriptors.emplace_back(loop, log, 'H', false);
  int iteration_count = 0;
  loop.SetIterationHook([&](bool /*has_ready_tasks*/) {
    if (++iteration_count == 3) loop.Stop();
  });
  loop.Run();
  EXPECT_TRUE(log.starts_with("HaH")) << log;
  EXPECT_EQ(std::erase(log, 'H'), iteration_count);
  EXPECT_TRUE(log.starts_with("abca")) << log;
}

TEST(SystemLoopTest, EachIterationRunsOneTimeSliceAfterItsOtherTasks) {
  SystemLoop loop;
  std::string log;
  loop.PostTimeSlice([&] {
    log += 'a';
    loop.Post([&] { log += 'P'; });
  });
  loop.PostTimeSlice([&] {
    log += 'b';
    loop.Stop();
  });
  loop.Defer([&] { log += 'D'; });
  loop.Run();
  EXPECT_EQ(log, "DaPb");
}

class PollPolicyTest : public testing::Test {
 protected:
  static constexpr int64_t kLimitNs = 100 * kMicrosecond;

  PollPolicyTest() { policy_.SetMaxMeanIdleNs(kLimitNs); }

  void RecordIdlePeriods(int period_count, int64_t duration_ns) {
    for (int index = 0; index < period_count; ++index) policy_.RecordIdlePeriod(duration_ns);
  }

  PollPolicy policy_;
};

TEST_F(PollPolicyTest, PollsOnlyWhileIdlePeriodsAreShort) {
  RecordIdlePeriods(5, kLimitNs / 10);
  EXPECT_EQ(policy_.GetPollDurationNs(0), 0);
  RecordIdlePeriods(50, kLimitNs / 10);
  RecordIdlePeriods(1, kSecond);
  EXPECT_GT(policy_.GetPollDurationNs(0), kLimitNs);
  RecordIdlePeriods(10, kMillisecond);
  EXPECT_EQ(policy_.GetPollDurationNs(0), 0);
}

TEST_F(PollPolicyTest, PreemptionSuspendsPollingForLongerWhenItRepeats) {
  RecordIdlePeriods(50, kLimitNs / 10);
  policy_.RecordPreemption(1000 * kMillisecond, kMillisecond);
  EXPECT_EQ(policy_.GetPollDurationNs(1099 * kMillisecond), 0);
  EXPECT_GT(policy_.GetPollDurationNs(1100 * kMillisecond), 0);
  policy_.RecordPreemption(1105 * kMillisecond, kMillisecond);
  EXPECT_EQ(policy_.GetPollDurationNs(1500 * kMillisecond), 0);
  policy_.RecordPreemption(2000 * kMillisecond, kMillisecond);
  EXPECT_GT(policy_.GetPollDurationNs(2100 * kMillisecond), 0);
}

// The compute's allocator may post a task whenever no lock is held.
TEST(SystemLoopTest, TaskQueuesGrowAsIfUnderALock) {
  struct MoveObserver {
    explicit MoveObserver(int& count) : lock_count(count) {}
    MoveObserver(MoveObserver&& other) noexcept : lock_count(other.lock_count) {
      lock_count = held_lock_count;
    }
    void operator()() const {}
    int& lock_count;
  };
  for (const auto enqueue : {&SystemLoop::Post, &SystemLoop::Defer}) {
    SystemLoop loop;
    int lock_count = 0;
    loop.Post([&] {
      (loop.*enqueue)(MoveObserver(lock_count));
      lock_count = -1;
      for (int index = 0; index < 1000; ++index) (loop.*enqueue)([] {});
      EXPECT_EQ(lock_count, 1);
      loop.Stop();
    });
    loop.Run();
  }
}

}  // namespace
}  // namespace tusker::io
