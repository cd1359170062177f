#include <map>
#include <random>

#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

using DeadRangesTest = EngineFixture;

class DeadRangesCacheTest : public testing::Test {
 protected:
  static constexpr int64_t kCapBytes = 256 * kMiB;

  memory::Accountant accountant_{kCapBytes};
  ShardedReservation memory_{accountant_, memory::Consumer::kTransactions};
};

TEST_F(DeadRangesTest, ScansOfQueueAgreeWithModelAtEverySnapshot) {
  using Model = std::map<std::string, std::string>;
  std::mt19937_64 random(1);
  Model model(initial_rows_.begin(), initial_rows_.end());
  std::vector<std::pair<std::unique_ptr<TestSession>, Model>> readers(8);
  int64_t next_number = 0;
  for (int step = 0; step < 12000; ++step) {
    const int choice = random() % 100;
    if (choice < 45 || model.size() < 8) {
      // Now and then a key comes back into the dequeued part.
      const std::string key = MakeNumberKey(choice == 0 ? random() % (next_number + 1) : next_number++);
      CommitValue(key, model[key] = std::to_string(step));
    } else if (choice < 90) {
      const auto row = std::next(model.begin(), random() % 3);
      CommitDelete(row->first);
      model.erase(row);
    } else {
      // Reader 0 is never replaced, so purge removes nothing.
      const size_t index = step < 100 ? 0 : random() % readers.size();
      auto& [session, expected_rows] = readers[index];
      if (session == nullptr || (index != 0 && random() % index == 0)) {
        session = std::make_unique<TestSession>(GetEngine());
        expected_rows = model;
      }
      ASSERT_EQ(session->Scan(tree_), TestSession::Rows(expected_rows.begin(), expected_rows.end()));
    }
  }
}

TEST_F(DeadRangesCacheTest, InsertDuringScanLimitsTheRange) {
  DeadRanges ranges(accountant_, memory_);
  const Snapshot snapshot{10, 10};
  DeadRun run{.entry_count = 1000};
  EXPECT_EQ(ranges.Advance(1, "b", snapshot, run), std::nullopt);
  ranges.RecordInserts(1, "m", "m");
  run.oldest_reader = snapshot;
  ranges.Advance(1, "x", snapshot, run);
  DeadRun later_run;
  EXPECT_EQ(ranges.Advance(1, "c", snapshot, later_run), "m");
  EXPECT_EQ(ranges.Advance(1, "c", {9, 10}, later_run), std::nullopt);
  ranges.RecordInserts(1, "a", "z");
  EXPECT_EQ(ranges.Advance(1, "c", snapshot, later_run), std::nullopt);
}

TEST_F(DeadRangesCacheTest, KeyThatIsInsertedBetweenItsReadAndItsReportStaysOutside) {
  DeadRanges ranges(accountant_, memory_);
  const Snapshot snapshot{10, 10};
  DeadRun run{.entry_count = 1000};
  ranges.Advance(1, "b", snapshot, run);
  ranges.Advance(1, "x", snapshot, run);
  DeadRun overtaken_run;
  ranges.RecordInserts(1, "m", "m");
  ranges.Advance(1, "m", snapshot, overtaken_run);
  ranges.Advance(1, "t", snapshot, overtaken_run);
  DeadRun later_run;
  EXPECT_EQ(ranges.Advance(1, "c", snapshot, later_run), "m");
}

TEST_F(DeadRangesCacheTest, ManyRangesStayWithinTheirShareOfTheCap) {
  DeadRanges ranges(accountant_, memory_);
  const int64_t initial_bytes = accountant_.GetUsedBytes();
  for (int number = 0; number < 100'000; ++number) {
    DeadRun run{.entry_count = 1000};
    ranges.Advance(1, MakeNumberKey(2 * number), {10, 10}, run);
    ranges.Advance(1, MakeNumberKey(2 * number + 1), {10, 10}, run);
  }
  EXPECT_GT(accountant_.GetUsedBytes() - initial_bytes, kCapBytes / 256);
  EXPECT_LT(accountant_.GetUsedBytes() - initial_bytes, kCapBytes / 60);
  accountant_.SetTargetCap(kCapBytes / 8);
  accountant_.Reclaim(kCapBytes);
  EXPECT_LT(accountant_.GetUsedBytes() - initial_bytes, kCapBytes / 8 / 60);
}

// Interleaves the steps of several scans with inserts and deletes. A scan reads an entry in one step and
// reports it in the next, and an insert is written in one step and noted in the next.
TEST_F(DeadRangesCacheTest, NoInterleavingHidesALiveKey) {
  constexpr int kKeyCount = 24;
  enum class State : uint8_t { kDead, kWritten, kLive };
  struct Scan {
    int next_number = 0;
    bool has_unreported_entry = false;
    DeadRun run;
  };
  int jump_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    DeadRanges ranges(accountant_, memory_);
    std::array<State, kKeyCount> states{};
    std::array<Scan, 3> scans;
    for (int step = 0; step < 2000; ++step) {
      if (random() % 4 == 0) {
        const int number = random() % kKeyCount;
        State& state = states[number];
        if (state == State::kWritten) {
          ranges.RecordInserts(1, MakeNumberKey(number), MakeNumberKey(number));
          state = State::kLive;
        } else {
          state = state == State::kDead && random() % 8 == 0 ? State::kWritten : State::kDead;
        }
        continue;
      }
      Scan& scan = scans[random() % scans.size()];
      if (scan.next_number == kKeyCount) scan = {.next_number = static_cast<int>(random() % kKeyCount)};
      if (!std::exchange(scan.has_unreported_entry, false)) {
        scan.has_unreported_entry = states[scan.next_number] == State::kDead;
        if (!scan.has_unreported_entry) scan = {.next_number = scan.next_number + 1};
        continue;
      }
      scan.run.entry_count += DeadRanges::kReportInterval;
      const auto next_key = ranges.Advance(1, MakeNumberKey(scan.next_number++), {10, 10}, scan.run);
      for (; next_key && MakeNumberKey(scan.next_number) < *next_key; ++scan.next_number, ++jump_count)
        ASSERT_NE(states[scan.next_number], State::kLive) << "seed " << seed << ", step " << step;
    }
  }
  EXPECT_GT(jump_count, 1000);
}

}  // namespace
}  // namespace tusker::transaction
