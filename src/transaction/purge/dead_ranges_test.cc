#include <map>
#include <random>

#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

using DeadRangesTest = EngineFixture;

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

TEST(DeadRangesCacheTest, InsertDuringScanLimitsTheRange) {
  DeadRanges ranges;
  const Snapshot snapshot{10, 10};
  DeadRun run{.entry_count = 1000};
  EXPECT_EQ(ranges.Advance(1, "b", snapshot, run), std::nullopt);
  ranges.NoteInserts(1, "m", "m");
  run.oldest_reader = snapshot;
  ranges.Advance(1, "x", snapshot, run);
  DeadRun later_run;
  EXPECT_EQ(ranges.Advance(1, "c", snapshot, later_run), "m");
  EXPECT_EQ(ranges.Advance(1, "c", {9, 10}, later_run), std::nullopt);
  ranges.NoteInserts(1, "a", "z");
  EXPECT_EQ(ranges.Advance(1, "c", snapshot, later_run), std::nullopt);
}

}  // namespace
}  // namespace tusker::transaction
