// Snapshots, statements, savepoints, snapshot advance and early lock release.
#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

using VisibilityTest = EngineFixture;
using Rows = TestSession::Rows;

TEST_F(VisibilityTest, SnapshotIgnoresLaterCommitsAndUncommittedWrites) {
  TestSession reader(GetEngine());
  TestSession writer(GetEngine());
  writer.Update(tree_, "a", "running when the snapshot was taken");
  EXPECT_EQ(reader.Scan(tree_), initial_rows_);
  writer.Commit();
  CommitDelete("b");
  for (int index = 0; index < 200; ++index) CommitValue(index % 2 == 0 ? "c" : "d", std::string(index, 'x'));
  GetEngine().WaitForPurge();
  EXPECT_EQ(reader.Scan(tree_), initial_rows_);
  EXPECT_EQ(reader.Scan(tree_, {}, {.view = ReadView::kLatest}), ReadAll());
}

TEST_F(VisibilityTest, ReadCommittedTakesSnapshotForEachStatement) {
  TestSession reader(GetEngine());
  reader.Begin(IsolationLevel::kReadCommitted);
  EXPECT_EQ(reader.Get(tree_, "a"), "1");
  CommitValue("a", "10");
  EXPECT_EQ(reader.Get(tree_, "a"), "10");
}

TEST_F(VisibilityTest, StatementDoesNotSeeItsOwnWrites) {
  TestSession session(GetEngine());
  session.Update(tree_, "a", "earlier");
  session.Run([&](Transaction& transaction) {
    const std::string row = MakeTestRow({"new"});
    transaction.Insert(tree_, "d", RowView(row));
    transaction.LockRow(tree_, "a", {});
    transaction.Update(tree_, "a", RowView(row));
    RowBuffer buffer;
    EXPECT_FALSE(transaction.Get(tree_, "d", buffer));
    EXPECT_TRUE(transaction.Get(tree_, "d", buffer, {.view = ReadView::kCurrent}));
    ASSERT_TRUE(transaction.Get(tree_, "a", buffer));
    EXPECT_EQ(buffer.GetRow().GetColumn(0), "earlier");
    EXPECT_EQ(transaction.LockRow(tree_, "a", {}), RowStatus::kSelfModified);
    EXPECT_TRUE(transaction.IsWrittenByCurrentStatement(tree_, "d"));
    EXPECT_FALSE(transaction.IsWrittenByCurrentStatement(tree_, "b"));
    transaction.AdvanceCommand();
    EXPECT_TRUE(transaction.Get(tree_, "d", buffer));
  });
}

TEST_F(VisibilityTest, BackwardCursorHonorsBounds) {
  TestSession(GetEngine()).Run([&](Transaction& transaction) {
    Cursor cursor;
    cursor.Open(transaction, tree_, {"b", "c"}, {}, ScanDirection::kBackward);
    ASSERT_TRUE(cursor.Next());
    EXPECT_EQ(cursor.GetKey(), "b");
    EXPECT_FALSE(cursor.Next());
  });
}

TEST_F(VisibilityTest, SavepointRollbackUndoesWritesAndReleasesLocks) {
  TestSession session(GetEngine());
  TestSession other(GetEngine());
  session.Update(tree_, "a", "kept");
  const Savepoint savepoint = session.GetTransaction().CreateSavepoint();
  session.Update(tree_, "a", std::string(50000, 'x'));
  session.Delete(tree_, "b");
  session.Insert(tree_, "d", "4");
  auto insert = StartBlocked(other, [&] { EXPECT_TRUE(other.Insert(tree_, "d", "other")); });
  session.GetTransaction().RollbackToSavepoint(savepoint);
  EXPECT_EQ(insert.get(), "");
  EXPECT_EQ(other.LockRow(tree_, "b", RowLockMode::kUpdate, WaitPolicy::kSkip), RowStatus::kLocked);
  EXPECT_EQ(other.LockRow(tree_, "a", RowLockMode::kUpdate, WaitPolicy::kSkip), RowStatus::kBusy);
  session.Commit();
  EXPECT_EQ(ReadAll(), (Rows{{"a", "kept"}, {"b", "2"}, {"c", "3"}}));
}

TEST_F(VisibilityTest, InsertWaitsForUnfinishedWriterOfKey) {
  for (const bool commits : {false, true}) {
    TestSession first(GetEngine());
    TestSession second(GetEngine());
    first.Insert(tree_, "d", "first");
    auto insert = StartBlocked(second, [&] { EXPECT_EQ(second.Insert(tree_, "d", "second"), !commits); });
    commits ? void(first.Commit()) : first.Abort();
    EXPECT_EQ(insert.get(), "");
  }
}

TEST_F(VisibilityTest, SnapshotAdvancesIfReadsAreUnchanged) {
  TestSession session(GetEngine());
  EXPECT_EQ(session.Get(tree_, "a"), "1");
  CommitValue("b", "20");
  CommitValue("c", "30");
  EXPECT_TRUE(session.Update(tree_, "b", "21"));
  EXPECT_EQ(session.Get(tree_, "c"), "30");
}

TEST_F(VisibilityTest, ChangedReadFailsTheAdvance) {
  TestSession point_reader(GetEngine());
  TestSession absence_reader(GetEngine());
  TestSession range_reader(GetEngine());
  point_reader.Get(tree_, "a");
  absence_reader.Get(tree_, "x");
  range_reader.Scan(tree_, {"w", "y"});
  for (const char* key : {"a", "b", "x"}) CommitValue(key, "new");
  for (TestSession* session : {&point_reader, &absence_reader, &range_reader}) {
    EXPECT_EQ(GetSqlState([&] { session->Update(tree_, "b", "lost"); }), "40001");
    session->Abort();
  }
}

TEST_F(VisibilityTest, OnlyColumnsAndRowsThatWereReadCount) {
  TestSession session(GetEngine());
  session.Run([&](Transaction& transaction) {
    RowBuffer row;
    transaction.Get(tree_, "b", row, {.columns = 0});
    Cursor cursor;
    cursor.Open(transaction, tree_, {});
    EXPECT_TRUE(cursor.Next());
    cursor.Open(transaction, tree_, {}, {.is_skip_locked = true});
    while (cursor.Next()) {
    }
  });
  CommitValue("b", "20");
  CommitValue("c", "30");
  EXPECT_TRUE(session.Update(tree_, "c", "31"));
}

TEST_F(VisibilityTest, CoarsenedReadsFailTheAdvanceOnlyIfTheyCoverAChange) {
  constexpr int kKeyCount = 3000;
  // The last index is outside the keys that are read.
  for (const int changed_index : {0, 1, 1234, kKeyCount - 1, kKeyCount}) {
    TestSession session(GetEngine());
    for (int index = 0; index < kKeyCount; ++index) session.Get(tree_, MakeNumberKey(index * 7 % kKeyCount));
    CommitValue(MakeNumberKey(changed_index), "1");
    CommitValue("a", std::to_string(changed_index));
    EXPECT_EQ(GetSqlState([&] { session.Update(tree_, "a", "11"); }),
              changed_index < kKeyCount ? "40001" : "");
  }
}

TEST_F(VisibilityTest, RerunUndoesTheStatement) {
  for (const bool is_rerunnable : {true, false}) {
    TestSession session(GetEngine());
    session.Get(tree_, "absent");
    CommitValue("c", "30");
    const auto append_to_all_rows = [&](Transaction& transaction) {
      Cursor cursor;
      for (cursor.Open(transaction, tree_, {}); cursor.Next();) {
        ASSERT_EQ(transaction.LockRow(tree_, cursor.GetKey(), {}), RowStatus::kLocked);
        const std::string value = std::string(cursor.GetRow().GetColumn(0)) + "!";
        transaction.Update(tree_, cursor.GetKey(), RowView(MakeTestRow({value})));
      }
    };
    EXPECT_EQ(GetSqlState([&] { session.Run(append_to_all_rows, {.is_rerunnable = is_rerunnable}); }),
              is_rerunnable ? "" : "40001");
    if (!is_rerunnable) break;
    EXPECT_EQ(session.Scan(tree_), (Rows{{"a", "1!"}, {"b", "2!"}, {"c", "30!"}}));
  }
}

TEST_F(VisibilityTest, RecheckReplacesTheRerunOfPointUpdate) {
  for (const IsolationLevel level : {IsolationLevel::kSnapshot, IsolationLevel::kReadCommitted}) {
    TestSession session(GetEngine());
    session.Begin(level);
    session.Run([&](Transaction& transaction) {
      RowBuffer row;
      transaction.Get(tree_, "a", row);
      CommitValue("a", "newer");
      EXPECT_EQ(transaction.LockRow(tree_, "a", {.can_recheck = true}, &row), RowStatus::kChanged);
      EXPECT_EQ(row.GetRow().GetColumn(0), "newer");
    });
  }
}

TEST_F(VisibilityTest, SuspendedPortalKeepsItsViewAndPreventsAdvance) {
  TestSession session(GetEngine());
  Statement portal;
  session.GetTransaction().BeginStatement(portal);
  Cursor cursor;
  cursor.Open(session.GetTransaction(), tree_, {});
  ASSERT_TRUE(cursor.Next());
  session.Update(tree_, "b", "own");
  CommitValue("c", "30");
  EXPECT_EQ(GetSqlState([&] { session.Update(tree_, "c", "31"); }), "40001");
  session.GetTransaction().ResumeStatement(portal);
  ASSERT_TRUE(cursor.Next());
  EXPECT_EQ(cursor.GetRow().GetColumn(0), "2");
}

TEST_F(VisibilityTest, CommitThatIsNotDurableIsSeenOnlyWithDependency) {
  GetVolume().SetStalled(true);
  TestSession first(GetEngine());
  first.Update(tree_, "a", "10");
  const TransactionId id = first.GetTransaction().GetOrAssignId();
  const Lsn commit_lsn = first.Commit();
  EXPECT_EQ(first.Get(tree_, "a"), "10");
  EXPECT_EQ(GetEngine().GetTransactionStatus(id), TransactionStatus::kInProgress);

  TestSession reader(GetEngine());
  EXPECT_EQ(reader.Get(tree_, "a"), "1");
  EXPECT_LE(reader.GetState().GetDependencyLsn(), GetVolume().GetCommitPoint());
  TestSession duplicate_inserter(GetEngine());
  EXPECT_FALSE(duplicate_inserter.Insert(tree_, "a", "duplicate"));
  EXPECT_GE(duplicate_inserter.GetState().GetDependencyLsn(), commit_lsn);
  TestSession locker(GetEngine());
  EXPECT_EQ(locker.LockRow(tree_, "a", RowLockMode::kUpdate), RowStatus::kLocked);
  EXPECT_GE(locker.GetState().GetDependencyLsn(), commit_lsn);
  GetVolume().SetStalled(false);
  EXPECT_EQ(GetEngine().GetTransactionStatus(id), TransactionStatus::kCommitted);
}

TEST_F(VisibilityTest, AdvancePastDurableCommitAddsNoWait) {
  TestSession session(GetEngine());
  session.Get(tree_, "c");
  CommitValue("a", "10");
  GetVolume().SetStalled(true);
  CommitValue("b", "20");
  EXPECT_TRUE(session.Update(tree_, "a", "11"));
  EXPECT_LE(session.GetState().GetDependencyLsn(), GetVolume().GetCommitPoint());
}

TEST_F(VisibilityTest, SkipLockedPassesRowsOfCommitThatIsNotDurable) {
  GetVolume().SetStalled(true);
  CommitValue("a", "10");
  TestSession session(GetEngine());
  EXPECT_EQ(session.LockRow(tree_, "a", RowLockMode::kUpdate, WaitPolicy::kSkip), RowStatus::kBusy);
  EXPECT_LE(session.GetState().GetDependencyLsn(), GetVolume().GetCommitPoint());
  GetVolume().SetStalled(false);
  EXPECT_EQ(session.LockRow(tree_, "a", RowLockMode::kUpdate, WaitPolicy::kSkip), RowStatus::kLocked);
}

TEST_F(VisibilityTest, LostQuorumRefusesCommitAndAbortsWithoutLogging) {
  TestSession session(GetEngine());
  session.Update(tree_, "a", "refused");
  GetVolume().SetQuorumState(volume::QuorumState::kLost);
  EXPECT_EQ(GetSqlState([&] { session.Commit(); }), "58000");
  EXPECT_EQ(TestSession(GetEngine()).LockRow(tree_, "a", RowLockMode::kUpdate), RowStatus::kLocked);
  EXPECT_EQ(ReadAll(), initial_rows_);
  GetVolume().SetQuorumState(volume::QuorumState::kAvailable);
  CommitValue("a", "10");
}

}  // namespace
}  // namespace tusker::transaction
