#include "compute/scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <set>

#include "common/units.h"
#include "io/fiber.h"
#include "io/sync.h"

namespace tusker::compute {
namespace {

class FunctionJob final : public Job {
 public:
  explicit FunctionJob(std::function<void()> body) : body_(std::move(body)) {}
  void Run() override { body_(); }

 private:
  std::function<void()> body_;
};

class SchedulerTest : public testing::Test {
 protected:
  void SubmitJobs(int job_count, bool is_lock_holder, const std::function<void()>& body) {
    io::RunOnFiber(scheduler_.GetFirstLoop(), [&] {
      for (int index = 0; index < job_count; ++index) {
        Worker::GetCurrent()->Submit(jobs_.emplace_back([this, body] {
          body();
          ++finished_count_;
        }),
                                     is_lock_holder);
      }
    });
  }

  static void WaitUntil(const std::function<bool()>& condition) {
    while (!condition()) io::SleepFor(kMillisecond);
  }

  void WaitForJobs() {
    WaitUntil([&] { return finished_count_ == jobs_.size(); });
    scheduler_.WaitUntilIdle();
  }

  // Returns the most jobs of lock holders that ran between two of ten other jobs, which take 1 ms each.
  int MeasureMaxHolderStreak(int holder_job_count, int64_t holder_duration_ns) {
    int streak = 0;
    int max_streak = 0;
    io::RunOnFiber(scheduler_.GetFirstLoop(), [&] {
      for (int index = 0; index < 10 + holder_job_count; ++index) {
        const bool is_lock_holder = index >= 10;
        FunctionJob& job = jobs_.emplace_back([&, is_lock_holder] {
          const int64_t end_ns = io::GetMonotonicNs() + (is_lock_holder ? holder_duration_ns : kMillisecond);
          while (io::GetMonotonicNs() < end_ns) continue;
          if (!is_lock_holder) max_streak = std::max(max_streak, streak);
          streak = is_lock_holder ? streak + 1 : 0;
          ++finished_count_;
        });
        Worker::GetCurrent()->Submit(job, is_lock_holder);
      }
    });
    WaitForJobs();
    return max_streak;
  }

  std::deque<FunctionJob> jobs_;
  std::atomic<size_t> finished_count_{0};
  memory::Accountant accountant_;
  Scheduler scheduler_{accountant_, 0.5};
};

TEST(TokenBucketTest, KeepsUseOverFiveSecondsWithinTenPercent) {
  TokenBucket bucket(2.0, 0, 0);
  int64_t cpu_time_ns = 0;
  for (int64_t now_ns = 0; now_ns < 5 * kSecond; now_ns += bucket.GetPauseNs()) {
    now_ns += kMillisecond;
    cpu_time_ns += 8 * kMillisecond;  // Eight threads are busy whenever they may be.
    bucket.Update(now_ns, cpu_time_ns);
  }
  EXPECT_GE(cpu_time_ns, 10 * kSecond);
  EXPECT_LE(cpu_time_ns, 11 * kSecond);
}

TEST(TokenBucketTest, AlternatingSizesStayWithinTenPercent) {
  TokenBucket bucket(0.25, 0, 0);
  int64_t now_ns = 0;
  int64_t cpu_time_ns = 0;
  int64_t allowed_ns = 0;
  for (const double cores : {0.25, 1.0, 0.25, 0.75, 0.5}) {
    bucket.SetCores(cores);
    allowed_ns += static_cast<int64_t>(cores * kSecond);
    for (const int64_t end_ns = now_ns + kSecond; now_ns < end_ns;) {
      now_ns += kMillisecond;
      if (bucket.GetPauseNs() == 0) cpu_time_ns += 2 * kMillisecond;
      bucket.Update(now_ns, cpu_time_ns);
    }
  }
  EXPECT_LE(cpu_time_ns, allowed_ns * 11 / 10);
}

TEST(TokenBucketTest, EveryWindowAcrossAGrowthStaysWithinTenPercent) {
  constexpr size_t kWindowMs = 5000;
  for (const double grown_cores : {1.0, 2.0, 16.0}) {
    TokenBucket bucket(0.25, 0, 0);
    std::vector<int64_t> used_ns{0};
    std::vector<int64_t> allowed_ns{0};
    for (size_t time_ms = 1; time_ms < 3 * kWindowMs; ++time_ms) {
      const double cores = time_ms < 5950 ? 0.25 : grown_cores;
      bucket.SetCores(cores);
      const auto limit_ns = static_cast<int64_t>(cores * kMillisecond);
      allowed_ns.push_back(allowed_ns.back() + limit_ns);
      used_ns.push_back(used_ns.back() + (time_ms > 1000 && bucket.GetPauseNs() == 0 ? 2 * limit_ns : 0));
      bucket.Update(static_cast<int64_t>(time_ms) * kMillisecond, used_ns.back());
      if (time_ms < kWindowMs) continue;
      ASSERT_LE(used_ns.back() - used_ns[time_ms - kWindowMs],
                (allowed_ns.back() - allowed_ns[time_ms - kWindowMs]) * 11 / 10)
          << grown_cores << " cores at " << time_ms << " ms";
    }
    EXPECT_GE(used_ns.back(), allowed_ns.back() * 97 / 100);
  }
}

TEST(TokenBucketTest, WarnsBeforeItPausesAndGrowthEndsThePause) {
  TokenBucket bucket(0.25, 0, 0);
  bucket.Update(kMillisecond, 60 * kMillisecond);
  EXPECT_TRUE(bucket.IsDraining());
  EXPECT_EQ(bucket.GetPauseNs(), 0);
  bucket.Update(2 * kMillisecond, 120 * kMillisecond);
  EXPECT_GT(bucket.GetPauseNs(), 0);
  bucket.SetCores(0.5);
  EXPECT_EQ(bucket.GetPauseNs(), 0);
  EXPECT_FALSE(bucket.IsDraining());
}

TEST_F(SchedulerTest, SmallSizeUsesOneWorker) {
  SubmitJobs(1000, false, [] { EXPECT_EQ(Worker::GetCurrent()->GetIndex(), 0); });
  WaitForJobs();
  EXPECT_EQ(scheduler_.GetWorkerCount(), 1);
}

TEST_F(SchedulerTest, LongJobsSpreadOverWorkersWhichStopAfterAShrink) {
  if (std::thread::hardware_concurrency() < 2) GTEST_SKIP() << "needs two CPUs";
  scheduler_.SetCpuCores(4);
  std::atomic<int> started_count{0};
  SubmitJobs(8, false, [&] {
    ++started_count;
    for (const int64_t end_ns = io::GetMonotonicNs() + kMillisecond;
         started_count < 8 || io::GetMonotonicNs() < end_ns;) {
      io::YieldIfNeeded();
    }
  });
  WaitForJobs();
  EXPECT_GT(scheduler_.GetWorkerCount(), 1);
  scheduler_.SetCpuCores(0.5);
  WaitUntil([&] { return scheduler_.GetWorkerCount() == 1; });
}

TEST_F(SchedulerTest, LockHolderRunsWhileStacksAreExhausted) {
  accountant_.SetCap(6 * kMiB, 6 * kMiB);
  io::Event lock_released;
  std::atomic<int> waiting_count{0};
  SubmitJobs(500, false, [&] {
    ++waiting_count;
    lock_released.Wait();
  });
  WaitUntil([&] { return waiting_count >= 64; });
  SubmitJobs(1, true, [&] {
    EXPECT_LT(waiting_count, 128);
    EXPECT_LE(accountant_.GetUsedBytes(), accountant_.GetCapBytes());
    lock_released.Set();
  });
  WaitForJobs();
}

TEST_F(SchedulerTest, ShortJobsOfLockHoldersGetTheirShareOfTime) {
  EXPECT_GT(MeasureMaxHolderStreak(/*holder_job_count=*/1000, /*holder_duration_ns=*/0), 8);
}

TEST_F(SchedulerTest, LongJobsOfLockHoldersDoNotStarveOthers) {
  EXPECT_EQ(MeasureMaxHolderStreak(/*holder_job_count=*/100, /*holder_duration_ns=*/kMillisecond), 8);
}

TEST_F(SchedulerTest, GrowthSpreadsJobsThatAreAlreadyRunning) {
  const int job_count = std::min(4, CountHardwareThreads());
  std::vector<std::atomic<int>> worker_indexes(job_count);
  std::atomic<int> started_count{0};
  std::atomic<bool> should_end{false};
  SubmitJobs(job_count, /*is_lock_holder=*/false, [&] {
    std::atomic<int>& worker_index = worker_indexes[started_count++];
    while (!should_end) {
      io::YieldIfNeeded();
      worker_index = Worker::GetCurrent()->GetIndex();
    }
  });
  WaitUntil([&] { return started_count == job_count; });
  EXPECT_EQ(scheduler_.GetWorkerCount(), 1);

  scheduler_.SetCpuCores(8);
  WaitUntil(
      [&] { return std::ssize(std::set<int>(worker_indexes.begin(), worker_indexes.end())) == job_count; });
  should_end = true;
  WaitForJobs();
  EXPECT_EQ(scheduler_.GetParkedJobCount(), 0);
}

TEST_F(SchedulerTest, EveryWorkerIsProbed) {
  if (CountHardwareThreads() < 2) GTEST_SKIP() << "needs two CPUs";
  scheduler_.SetCpuCores(2);
  std::atomic<bool> is_stuck{false};
  std::atomic<bool> is_released{false};
  // Long jobs spread to a second worker, whose thread one of them then blocks.
  SubmitJobs(8, false, [&] {
    while (!is_stuck && Worker::GetCurrent()->GetIndex() == 0) io::YieldIfNeeded();
    if (!is_stuck.exchange(true)) is_released.wait(false);
  });
  WaitUntil([&] { return is_stuck.load(); });
  const std::weak_ptr<void> probe = scheduler_.ProbeWorkers();
  io::RunOnFiber(scheduler_.GetFirstLoop(), [] {});
  EXPECT_FALSE(probe.expired());
  is_released = true;
  is_released.notify_all();
  WaitUntil([&] { return probe.expired(); });
  WaitForJobs();
}

}  // namespace
}  // namespace tusker::compute
