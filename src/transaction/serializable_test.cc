#include <atomic>

#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

class SerializableTest : public EngineFixture {
 protected:
  // One statement, so that many rows share an undo record.
  void CommitRows(TreeId tree, int first_number, int end_number) {
    TestSession session(GetEngine());
    session.Begin(IsolationLevel::kSerializable);
    const std::string row = MakeTestRow({"0"});
    session.Run([&](Transaction& transaction) {
      for (int number = first_number; number < end_number; ++number)
        transaction.Insert(tree, MakeNumberKey(number), RowView(row));
    });
    session.Commit();
  }

  // Returns the SQLSTATE of a writer that has read the numbers below 50,000, if `interfere` runs between the
  // two phases of its commit.
  std::string CommitAround(int row_count, absl::FunctionRef<void(TreeId)> interfere) {
    TestSession session(GetEngine());
    const TreeId tree = session.CreateTree();
    session.Commit();
    CommitRows(tree, 0, row_count);
    session.Begin(IsolationLevel::kSerializable);
    session.Scan(tree, {"", MakeNumberKey(50'000)});
    session.Update(tree_, "a", "9");
    session.GetTransaction().PrepareCommit();
    interfere(tree);
    return GetSqlState([&] { session.Commit(); });
  }
};

TEST_F(SerializableTest, ChecksCommitsAfterTheFirstValidation) {
  for (const int row_count : {2, 3000}) {
    for (const int write_count : {1, 300}) {
      const auto insert_from = [&](int number) {
        return CommitAround(row_count, [&](TreeId tree) { CommitRows(tree, number, number + write_count); });
      };
      EXPECT_EQ(insert_from(49'999), "40001");
      EXPECT_EQ(insert_from(50'000), "");
    }
  }
}

TEST_F(SerializableTest, ChecksManyCommitsAfterTheFirstValidation) {
  for (const int commit_count : {100, 8300}) {
    for (const int first_number : {49'999, 50'000}) {
      const auto insert_rows = [&](TreeId tree) {
        for (int number = first_number; number < first_number + commit_count; ++number)
          CommitRows(tree, number, number + 1);
      };
      EXPECT_EQ(CommitAround(3000, insert_rows), first_number < 50'000 ? "40001" : "");
    }
  }
}

TEST_F(SerializableTest, CountingAndInsertingGivesDistinctCounts) {
  constexpr size_t kRowCount = 150;
  std::atomic<int> next_number = 0;
  std::vector<std::jthread> threads;
  for (uint32_t session_id = 1; session_id <= 4; ++session_id) {
    threads.emplace_back([&, session_id] {
      TestSession session(GetEngine(), session_id);
      while (true) {
        session.Begin(IsolationLevel::kSerializable);
        const size_t row_count = session.Scan(tree_, {"", "a"}).size();
        if (row_count >= kRowCount) return;
        session.Insert(tree_, MakeNumberKey(next_number++), std::to_string(row_count));
        const std::string sqlstate = GetSqlState([&] { session.Commit(); });
        EXPECT_TRUE(sqlstate.empty() || sqlstate == "40001");
      }
    });
  }
  threads.clear();
  const TestSession::Rows rows = TestSession(GetEngine()).Scan(tree_, {"", "a"});
  ASSERT_EQ(rows.size(), kRowCount);
  for (size_t index = 0; index < rows.size(); ++index) EXPECT_EQ(rows[index].second, std::to_string(index));
}

}  // namespace
}  // namespace tusker::transaction
