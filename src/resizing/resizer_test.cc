#include "resizing/resizer.h"

#include <absl/container/flat_hash_map.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <optional>

#include "buffer/mini_transaction.h"
#include "buffer/testing/test_pool.h"
#include "common/error.h"
#include "io/fiber.h"
#include "io/system_loop.h"
#include "memory/account.h"
#include "resizing/allocation_guard.h"
#include "resizing/history_store.h"
#include "resizing/hot_page_list.h"
#include "resizing/memory_monitor.h"
#include "resizing/schedules.h"

namespace tusker::resizing {
namespace {

using testing::HasSubstr;

void ReadPages(buffer::BufferPool& pool, page::PageId first_page_id, page::PageId page_count,
               int round_count = 1) {
  for (int round = 0; round < round_count; ++round) {
    for (page::PageId index = 0; index < page_count; ++index) pool.FindPage(first_page_id + index);
  }
}

class ResizerTest : public testing::Test, public ResizeHost {
 protected:
  // The resizer calls this object, so it must stop before destruction begins.
  void TearDown() override { resizer_.reset(); }

  void StartAt(int units) {
    config_.initial_units = units;
    pool_.emplace(volume_, accountant_, MakePoolOptions(config_, loop_thread_.GetLoop()));
    resizer_.emplace(loop_thread_.GetLoop(), *pool_, accountant_, *this, config_);
    resizer_->Start();
  }
  void SetBounds(int min_units, int max_units) {
    config_.assignment.min_units = min_units;
    config_.assignment.max_units = max_units;
    resizer_->SetAssignment(config_.assignment);
  }
  template <typename Predicate>
  bool WaitUntil(Predicate is_done, int64_t timeout_ns = 20 * kSecond) {
    const int64_t deadline_ns = io::GetMonotonicNs() + timeout_ns;
    while (!is_done() && io::GetMonotonicNs() < deadline_ns) io::SleepFor(kMillisecond);
    return is_done();
  }
  bool WaitForUnits(int units) {
    return WaitUntil([&] { return resizer_->GetStatus().units == units; });
  }
  std::string WaitForDelay(const std::string& keyword) {
    WaitUntil([&] { return resizer_->GetStatus().resize_reason.find(keyword) != std::string::npos; });
    return resizer_->GetStatus().resize_state;
  }

  CpuCounters GetCpuCounters() override { return {}; }
  void SetCpuCores(double cpu_cores) override { cpu_cores_ = cpu_cores; }
  int64_t GetSessionCount() override { return 0; }
  autoscaler::SessionLoad MeasureSessionLoad(int64_t /*period_ns*/) override { return {}; }
  void ReleaseIdleMemory() override {}
  void RequestUnits(int held_units, int requested_units, int /*required_units*/) override {
    const int units = std::max(held_units, std::min(requested_units, host_units_.load()));
    resizer_->SetGrant(units, units < requested_units ? "the host is full" : "");
  }
  void ReturnMemory(int /*units*/, int64_t /*held_bytes*/) override {}
  void RunPrewarmSql(const control::Schedule& /*schedule*/, std::stop_token /*stop_token*/) override {
    ++prewarm_count_;
  }

  std::atomic<double> cpu_cores_ = 0;
  std::atomic<int> host_units_ = 1000;
  std::atomic<int> prewarm_count_ = 0;
  control::ComputeConfig config_;
  io::LoopThread loop_thread_{"background"};
  volume::MemoryVolume volume_;
  memory::Accountant accountant_;
  std::optional<buffer::BufferPool> pool_;
  std::optional<Resizer> resizer_;
};

TEST_F(ResizerTest, ShrinkReturnsMemoryToTheSystem) {
  StartAt(1);
  SetBounds(8, 8);
  ASSERT_TRUE(WaitForUnits(8));
  ReadPages(*pool_, 1000, 20000);
  EXPECT_GT(pool_->GetStatistics().resident_bytes, 100 * kMiB);
  SetBounds(1, 2);
  ASSERT_TRUE(WaitForUnits(2));
  EXPECT_LE(MeasureProcessMemoryBytes(), 56 * kMiB);
  EXPECT_TRUE(WaitUntil([&] { return cpu_cores_ == 0.5; }));
  EXPECT_THAT(resizer_->GetHistory().back().reason, HasSubstr("maximum"));
}

TEST_F(ResizerTest, LargeReservationGrowsAndDelaysShrink) {
  StartAt(1);
  io::LoopThread worker("worker");
  io::RunOnFiber(worker.GetLoop(), [&] {
    memory::Account account;
    const memory::AccountScope transaction(accountant_, account, io::GetMonotonicNs());
    memory::Reservation parser(accountant_, memory::Consumer::kParser);
    parser.Grow(200 * kMiB);
    EXPECT_THAT(resizer_->GetHistory().back().reason, HasSubstr("memory"));
    SetBounds(1, 2);
    EXPECT_EQ(WaitForDelay("parser"), "delayed");
    parser.Grow(100 * kMiB);  // The transaction keeps the old maximum, even once the shrink is done.
    parser.Shrink(parser.GetBytes());
    memory::AccountScope::EndStatement();
    EXPECT_TRUE(WaitForUnits(2));
    parser.Grow(200 * kMiB);
    parser.Shrink(parser.GetBytes());
    memory::AccountScope::EndStatement();
    memory::AccountScope::EndTransaction();
    EXPECT_THROW(parser.Grow(200 * kMiB), Error);
  });
  EXPECT_TRUE(WaitForUnits(2));
}

TEST_F(ResizerTest, StalledQuorumDelaysShrink) {
  config_.assignment.min_units = 8;
  StartAt(8);
  ReadPages(*pool_, 1000, 16000);
  volume_.SetStalled(true);
  for (page::PageId page_id = 1000; page_id < 4300; ++page_id) {
    buffer::MiniTransaction mini_transaction(*pool_);
    mini_transaction.Write(mini_transaction.Latch(page_id), 100, "x");
  }
  SetBounds(2, 2);
  EXPECT_EQ(WaitForDelay("quorum"), "delayed");
  volume_.SetStalled(false);
  EXPECT_TRUE(WaitForUnits(2));
}

TEST_F(ResizerTest, PartialGrantIsReportedAsDelay) {
  StartAt(1);
  host_units_ = 4;
  SetBounds(16, 16);
  EXPECT_EQ(WaitForDelay("the host is full"), "delayed");
  EXPECT_EQ(resizer_->GetStatus().units, 4);
  resizer_->SetGrant(16, "");
  EXPECT_TRUE(WaitForUnits(16));
}

TEST_F(ResizerTest, ScheduleRaisesMinimumAndPrewarms) {
  StartAt(1);
  const int64_t start_us = io::GetSystemClock().GetWallTimeUs() + control::kMinScheduleLeadUs + 100'000;
  config_.assignment.schedules = {{1, start_us, start_us + 60'000'000, 24, "SELECT 1"}};
  resizer_->SetAssignment(config_.assignment);
  EXPECT_TRUE(WaitForUnits(24));
  EXPECT_TRUE(WaitUntil([&] { return prewarm_count_ == 1; }));
  EXPECT_THAT(resizer_->GetHistory().back().reason, HasSubstr("schedule"));
}

TEST_F(ResizerTest, PrewarmsFromStoredListAtStart) {
  {
    buffer::BufferPool previous_pool(volume_, accountant_);
    ReadPages(previous_pool, 1000, 2000, 4);
    size_t saved_count = 0;
    SaveHotPages(previous_pool, 10000, saved_count);
    volume_.WaitForCommitPoint(volume_.GetAppendedLsn(), io::kNoDeadline);
  }
  StartAt(2);
  EXPECT_TRUE(WaitUntil([&] { return pool_->IsCached(1000) && pool_->IsCached(2999); }));
}

TEST_F(ResizerTest, RestartKeepsHotSetWhoseReuseIsSlowerThanTheHold) {
  constexpr page::PageId kPageCount = 12'000;
  {
    buffer::BufferPool previous_pool(volume_, accountant_, {.limit_bytes = 128 * kMiB});
    ReadPages(previous_pool, 1000, kPageCount, 4);
    size_t saved_count = 0;
    SaveHotPages(previous_pool, kPageCount, saved_count);
    volume_.WaitForCommitPoint(volume_.GetAppendedLsn(), io::kNoDeadline);
  }
  config_.assignment.hold_seconds = 2;
  StartAt(8);
  ASSERT_TRUE(WaitUntil([&] { return pool_->GetStatistics().resident_bytes >= 90 * kMiB; }));
  for (page::PageId index = 0; index < kPageCount; index += 30) {
    ReadPages(*pool_, 1000 + index, 30);
    resizer_->NotifyActivity();
    io::SleepFor(10 * kMillisecond);
  }
  EXPECT_EQ(resizer_->GetStatus().target_units, 8);
  EXPECT_TRUE(WaitUntil([&] { return resizer_->GetStatus().units < 8; }));
}

TEST_F(ResizerTest, ReturningWorkingSetGetsItsSizeWithoutFillingThePool) {
  config_.assignment.min_units = 12;
  StartAt(12);
  ASSERT_TRUE(WaitUntil([&] {
    ReadPages(*pool_, 1000, 16'000);
    resizer_->NotifyActivity();
    return resizer_->GetStatus().working_set_bytes >= 100 * kMiB;
  }));
  SetBounds(1, 2);
  ASSERT_TRUE(WaitForUnits(2));
  host_units_ = 2;  // The pool stays small, so a request that follows its misses would too.
  ASSERT_TRUE(WaitUntil([&] { return resizer_->GetStatus().working_set_bytes == 0; }, 120 * kSecond));
  SetBounds(1, 64);
  // At most 2,000 misses a second, which fill one unit.
  page::PageId index = 0;
  EXPECT_TRUE(WaitUntil([&] {
    ReadPages(*pool_, 1000 + index, 2);
    index = (index + 2) % 16'000;
    resizer_->NotifyActivity();
    return resizer_->GetStatus().target_units >= 7;
  }));
}

TEST_F(ResizerTest, HistoryAndUnitSecondsSurviveRestart) {
  StartAt(1);
  SetBounds(8, 8);
  ASSERT_TRUE(WaitForUnits(8));
  const double unit_seconds = resizer_->GetStatus().unit_seconds;
  resizer_.reset();
  volume_.WaitForCommitPoint(volume_.GetAppendedLsn(), io::kNoDeadline);
  StartAt(8);
  EXPECT_GE(resizer_->GetStatus().unit_seconds, unit_seconds);
  SetBounds(4, 4);
  ASSERT_TRUE(WaitUntil([&] { return resizer_->GetHistory().size() == 2; }));
  EXPECT_EQ(resizer_->GetHistory().front().new_units, 8);
  EXPECT_EQ(resizer_->GetHistory().back().new_units, 4);
}

TEST(HistoryStoreTest, KeepsLatestEventsAndTruncatesReasons) {
  buffer::TestPool test_pool(128);
  EXPECT_FALSE(LoadUsageTotals(test_pool.GetPool(), {}));
  for (int number = 0; number < 1300; ++number) {
    const control::ResizeEvent event{number, number, number + 1, std::string(number % 300, 'r')};
    SaveHistory(test_pool.GetPool(), {}, {.page_hits = number}, &event);
  }
  test_pool.Flush();
  test_pool.Crash();
  EXPECT_EQ(LoadUsageTotals(test_pool.GetPool(), {}).value_or(UsageTotals{}).page_hits, 1299);
  const std::vector<control::ResizeEvent> events = LoadHistory(test_pool.GetPool(), {});
  ASSERT_EQ(events.size(), kMaxHistoryEventCount);
  for (int number = 1300 - kMaxHistoryEventCount; const control::ResizeEvent& event : events) {
    EXPECT_EQ(event.old_units, number);
    EXPECT_EQ(event.reason, std::string(std::min(number++ % 300, 239), 'r'));
  }
}

TEST(HotPageListTest, KeepsEvictedPagesBelowCurrentOnes) {
  buffer::TestPool test_pool(2048);
  size_t saved_count = 0;
  ReadPages(test_pool.GetPool(), 10000, 1000, 5);
  SaveHotPages(test_pool.GetPool(), 1500, saved_count);
  test_pool.Flush();
  test_pool.Crash();
  ReadPages(test_pool.GetPool(), 20000, 1000, 5);
  ReadPages(test_pool.GetPool(), 30000, 500);
  SaveHotPages(test_pool.GetPool(), 1500, saved_count);
  const auto count_loaded_pages = [&](size_t frame_count, page::PageId first_page_id) {
    return std::ranges::count(LoadHotPages(test_pool.GetPool(), frame_count), first_page_id / 10000,
                              [](buffer::RankedPage page) { return page.page_id / 10000; });
  };
  ASSERT_EQ(GetHotPageCount(test_pool.GetPool()), 1500);
  EXPECT_EQ(count_loaded_pages(1000, 20000), 1000);
  EXPECT_EQ(count_loaded_pages(2000, 10000), 500);
}

TEST(HotPageListTest, LightTrafficDoesNotAgeOutPeak) {
  buffer::TestPool test_pool(2048);
  size_t saved_count = 0;
  ReadPages(test_pool.GetPool(), 10000, 1000, 5);
  SaveHotPages(test_pool.GetPool(), 1500, saved_count);
  test_pool.Flush();
  test_pool.Crash();
  for (int round = 0; round < 50; ++round) {
    ReadPages(test_pool.GetPool(), 20000, 20, 50);
    SaveHotPages(test_pool.GetPool(), 1500, saved_count);
  }
  EXPECT_GE(GetHotPageCount(test_pool.GetPool()), 1020);
}

template <typename T>
struct CheckingAllocator : std::allocator<T> {
  CheckingAllocator() = default;
  template <typename Other>
  CheckingAllocator(const CheckingAllocator<Other>& /*other*/) {}  // NOLINT(google-explicit-constructor)

  T* allocate(size_t count) {  // NOLINT(readability-identifier-naming)
    EXPECT_TRUE(count * sizeof(T) < 64 * kKiB || IsHashTableSize(count * sizeof(T))) << count * sizeof(T);
    return std::allocator<T>::allocate(count);
  }
};

template <typename Value>
void FillHashTable() {
  absl::flat_hash_map<int, Value, std::hash<int>, std::equal_to<>,
                      CheckingAllocator<std::pair<const int, Value>>>
      table;
  for (size_t count = 1; count < 100'000; count *= 2) table.reserve(count);
}

TEST(AllocationGuardTest, RecognizesTheArraysOfHashTables) {
  FillHashTable<int>();
  FillHashTable<std::array<int, 2>>();
  FillHashTable<std::string>();
  FillHashTable<std::array<int64_t, 30>>();
  for (const size_t size_bytes : {size_t{1} << 20, (size_t{1} << 20) + 1, size_t{40'000'001}})
    EXPECT_FALSE(IsHashTableSize(size_bytes));
}

}  // namespace
}  // namespace tusker::resizing
