// Rollback, purge, reuse of pages, and restarts.
#include "btree/cursor.h"
#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

class RecoveryTest : public EngineFixture {
 protected:
  // Deleted entries included.
  int64_t CountStoredEntries() {
    btree::Cursor cursor(btree::Tree(test_engine_.GetPool(), tree_));
    int64_t entry_count = 0;
    for (bool has_entry = cursor.SeekToFirst(); has_entry; has_entry = cursor.Next()) ++entry_count;
    return entry_count;
  }
  page::PageId GetPageCount() { return buffer::GetAllocatedPageCount(test_engine_.GetPool()); }

  static void LoadRows(TestSession& session, TreeId tree, int row_count) {
    const std::string row = MakeTestRow({std::string(100, 'x')});
    std::vector<std::string> keys;
    for (int index = 0; index < row_count; ++index) keys.push_back("k" + MakeNumberKey(index));
    std::vector<Entry> entries;
    for (const std::string& key : keys) entries.push_back({key, RowView(row)});
    session.Run(
        [&](Transaction& transaction) { EXPECT_EQ(transaction.InsertSorted(tree, entries), row_count); });
  }
  // Restarts from a log that has all of the open transaction's writes.
  void CrashDuring(std::unique_ptr<TestSession> session) {
    GetVolume().RequestFlush(GetVolume().GetAppendedLsn());
    auto successor = GetVolume().ReopenAfterCrash();
    session.reset();
    test_engine_.Restart(std::move(successor));
  }
};

TEST_F(RecoveryTest, UnfinishedTransactionIsInvisibleAndRolledBack) {
  auto session = std::make_unique<TestSession>(GetEngine());
  session->Update(tree_, "a", std::string(100000, 'x'));
  session->Delete(tree_, "b");
  LoadRows(*session, tree_, 5000);
  session->Update(tree_, "k" + MakeNumberKey(7), "updated after a covered insert");
  const TransactionId aborted_id = session->GetTransaction().GetOrAssignId();
  CommitValue("c", "30");
  CrashDuring(std::move(session));

  const TestSession::Rows expected_rows{{"a", "1"}, {"b", "2"}, {"c", "30"}};
  EXPECT_EQ(ReadAll(), expected_rows);
  GetEngine().WaitForPurge();
  EXPECT_EQ(ReadAll(), expected_rows);
  EXPECT_EQ(CountStoredEntries(), 3);
  EXPECT_EQ(GetEngine().GetTransactionStatus(aborted_id), TransactionStatus::kAborted);
  EXPECT_EQ(GetEngine().GetTransactionStatus(aborted_id + 1), TransactionStatus::kCommitted);
  const TransactionId new_id = TestSession(GetEngine()).GetTransaction().GetOrAssignId();
  EXPECT_GT(new_id, aborted_id + 1);
  EXPECT_EQ(GetEngine().GetTransactionStatus(new_id + 1), TransactionStatus::kFuture);
}

TEST_F(RecoveryTest, PurgeWaitsForOldSnapshotAndThenWakesByItself) {
  TestSession reader(GetEngine());
  reader.Get(tree_, "a");
  CommitDelete("b");
  GetEngine().WaitForPurge();
  EXPECT_EQ(CountStoredEntries(), 3);
  reader.Commit();
  while (CountStoredEntries() != 2) std::this_thread::yield();
}

TEST_F(RecoveryTest, RollbackOverPurgedDeleteLeavesNoEntry) {
  TestSession reader(GetEngine());
  reader.Get(tree_, "a");
  CommitDelete("b");
  TestSession inserter(GetEngine());
  inserter.Insert(tree_, "b", "again");
  reader.Commit();
  GetEngine().WaitForPurge();
  inserter.Abort();
  GetEngine().WaitForPurge();
  EXPECT_EQ(CountStoredEntries(), 2);
}

TEST_F(RecoveryTest, MemoryIsBoundedUnderOldSnapshot) {
  TestSession reader(GetEngine());
  reader.Get(tree_, "a");
  const auto get_used_bytes = [&] {
    return test_engine_.GetAccountant().GetUsedBytes(memory::Consumer::kTransactions);
  };
  const int64_t initial_bytes = get_used_bytes();
  for (int index = 0; index < 70000; ++index) CommitValue("b", std::to_string(index));
  GetEngine().WaitForPurge();
  EXPECT_LT(get_used_bytes(), initial_bytes + (64 << 10));
  EXPECT_EQ(reader.Scan(tree_), initial_rows_);
  reader.Commit();
  GetEngine().WaitForPurge();
  EXPECT_LE(GetEngine().GetStatistics().undo_page_count, 2);
}

TEST_F(RecoveryTest, PagesAreReused) {
  page::PageId steady_page_count = 0;
  for (int round = 0; round < 12; ++round) {
    auto session = std::make_unique<TestSession>(GetEngine());
    const TreeId tree = session->CreateTree();
    LoadRows(*session, tree, 10000);
    session->Update(tree_, "a", std::string(500000, 'a' + round));
    session->Update(tree_, "a", std::string(400000, 'b' + round));
    if (round % 3 == 0) {
      session->Commit();
      session->Run([&](Transaction& transaction) { transaction.DropTree(tree); });
      session->Commit();
    } else if (round % 3 == 1) {
      session->Abort();
    } else {
      CrashDuring(std::move(session));
    }
    GetEngine().WaitForPurge();
    if (round == 2) steady_page_count = GetPageCount();
  }
  EXPECT_LE(GetPageCount(), steady_page_count + 16);
}

TEST_F(RecoveryTest, UpdateOfLargeRowKeepsItsUnchangedEnd) {
  const std::string tail(200000, 'x');
  CommitValue("a", "1" + tail);
  TestSession reader(GetEngine());
  reader.Get(tree_, "b");
  const Lsn initial_lsn = GetVolume().GetAppendedLsn();
  CommitValue("a", "22" + tail);
  TestSession(GetEngine()).Update(tree_, "a", "333" + tail);
  GetEngine().WaitForPurge();
  EXPECT_LT(GetVolume().GetAppendedLsn() - initial_lsn, 4000);
  EXPECT_EQ(reader.Get(tree_, "a"), "1" + tail);
  reader.Commit();
  GetEngine().WaitForPurge();
  CommitValue("b", std::string(200000, 'y'));
  EXPECT_EQ(reader.Get(tree_, "a"), "22" + tail);
}

TEST_F(RecoveryTest, DroppedTreeStaysReadableForOldSnapshot) {
  TestSession reader(GetEngine());
  reader.Get(tree_, "a");
  TestSession dropper(GetEngine());
  dropper.Run([&](Transaction& transaction) { transaction.DropTree(tree_); });
  dropper.Commit();
  GetEngine().WaitForPurge();
  EXPECT_EQ(reader.Scan(tree_), initial_rows_);
}

TEST_F(RecoveryTest, BulkLoadWritesAlmostNoUndo) {
  TestSession session(GetEngine());
  LoadRows(session, tree_, 50000);
  const Savepoint savepoint = session.GetTransaction().CreateSavepoint();
  session.Run([&](Transaction& transaction) {
    for (int index = 0; index < 20000; ++index)
      transaction.Insert(tree_, "z" + MakeNumberKey(index * 7919 % 20000), {});
  });
  EXPECT_LE(GetEngine().GetStatistics().undo_page_count, 200);
  session.GetTransaction().RollbackToSavepoint(savepoint);
  EXPECT_EQ(CountStoredEntries(), 50003);
}

TEST_F(RecoveryTest, SequenceValuesAreNeverReused) {
  SessionState session;
  for (int64_t expected_value = 1; expected_value <= 100; ++expected_value) {
    ASSERT_EQ(GetEngine().GetNextSequenceValue(session, 1), expected_value);
  }
  test_engine_.CrashAndRestart();
  const int64_t value = *GetEngine().GetNextSequenceValue(session, 1);
  EXPECT_GT(value, 100);
  GetEngine().ReturnUnusedSequenceValues();
  test_engine_.CrashAndRestart();
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 1), value + 1);
}

TEST_F(RecoveryTest, CrashSkipsAThousandthOfTheRemainingSequenceValuesAtMost) {
  SessionState session;
  SequenceId id = 0;
  for (const int64_t increment : {1, -3}) {
    for (const auto& [used_count, remaining_count] : {std::pair(1, 1), {10, 20}, {17000, 13000}}) {
      const int64_t limit = increment * (used_count + remaining_count);
      const SequenceOptions options{.start = increment,
                                    .increment = increment,
                                    .minimum = std::min(increment, limit),
                                    .maximum = std::max(increment, limit)};
      ++id;
      for (int index = 0; index < used_count; ++index) GetEngine().GetNextSequenceValue(session, id, options);
      test_engine_.CrashAndRestart();
      const std::optional<int64_t> value = GetEngine().GetNextSequenceValue(session, id, options);
      ASSERT_TRUE(value.has_value());
      EXPECT_GT(*value / increment, used_count);
      EXPECT_LE(*value / increment - used_count - 1, remaining_count / 1000);
    }
  }
}

TEST_F(RecoveryTest, SequenceHonorsLimits) {
  SessionState session;
  SequenceOptions options{.start = 5, .increment = -2, .minimum = 2, .maximum = 9};
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 1, options), 5);
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 1, options), 3);
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 1, options), std::nullopt);
  options.is_cyclic = true;
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 1, options), 9);
  GetEngine().SetSequenceState(session, 2, {INT64_MAX - 1, true});
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 2), INT64_MAX);
  EXPECT_EQ(GetEngine().GetNextSequenceValue(session, 2), std::nullopt);
}

}  // namespace
}  // namespace tusker::transaction
