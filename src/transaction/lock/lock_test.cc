#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <deque>

#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

// The parameter is max_parked_lock_waiters: with zero, every wait is stackless.
class LockTest : public EngineFixture, public testing::WithParamInterface<int> {
 protected:
  LockTest() : EngineFixture(GetOptions()) {}

  static EngineOptions GetOptions() {
    EngineOptions options = kOptions;
    options.max_parked_lock_waiters = GetParam();
    return options;
  }
  static bool LockAdvisory(TestSession& session, const AdvisoryLock& lock,
                           WaitPolicy policy = WaitPolicy::kWait) {
    bool is_locked = false;
    session.Run([&](Transaction& transaction) { is_locked = transaction.LockAdvisory(lock, policy); });
    return is_locked;
  }
  static bool LockTable(TestSession& session, uint32_t table_id, TableLockMode mode,
                        WaitPolicy policy = WaitPolicy::kWait) {
    bool is_locked = false;
    session.Run(
        [&](Transaction& transaction) { is_locked = transaction.LockTable(table_id, mode, policy, true); });
    return is_locked;
  }
  // Leaves far more stamps than the buckets have slots.
  static void LockAndReleaseAdvisoryKeys(TestSession& session, uint64_t first_key) {
    for (uint64_t key = first_key; key < first_key + 20000; ++key) {
      LockAdvisory(session, {.key = key});
      session.Abort();
    }
  }
  void InsertNumberedRows(int row_count) {
    for (int index = 0; index < row_count; ++index) first_.Insert(tree_, MakeNumberKey(index), "0");
    first_.Commit();
  }

  TestSession first_{GetEngine(), 1};
  TestSession second_{GetEngine(), 2};
  TestSession third_{GetEngine(), 3};
};

INSTANTIATE_TEST_SUITE_P(ParkedAndStackless, LockTest, testing::Values(32, 0));

TEST_P(LockTest, RowModesConflictAsInPostgreSql) {
  constexpr const char* kConflicts[] = {"...X", "..XX", ".XXX", "XXXX"};
  for (int held = 0; held < 4; ++held) {
    for (int requested = 0; requested < 4; ++requested) {
      first_.LockRow(tree_, "a", static_cast<RowLockMode>(held));
      EXPECT_EQ(second_.LockRow(tree_, "a", static_cast<RowLockMode>(requested), WaitPolicy::kSkip),
                kConflicts[held][requested] == 'X' ? RowStatus::kBusy : RowStatus::kLocked);
      first_.Abort();
      second_.Abort();
    }
  }
}

TEST_P(LockTest, TableModesConflictAsInPostgreSql) {
  constexpr const char* kConflicts[] = {".......X", "......XX", "....XXXX", "...XXXXX",
                                        "..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX"};
  for (int held = 0; held < 8; ++held) {
    for (int requested = 0; requested < 8; ++requested) {
      LockTable(first_, 7, static_cast<TableLockMode>(held));
      EXPECT_EQ(LockTable(second_, 7, static_cast<TableLockMode>(requested), WaitPolicy::kSkip),
                kConflicts[held][requested] != 'X');
      first_.Abort();
      second_.Abort();
    }
  }
  EXPECT_TRUE(GetEngine().ListLocks().empty());
}

TEST_P(LockTest, KeyShareIgnoresNonKeyUpdates) {
  second_.Get(tree_, "a");
  CommitValue("a", "10");
  first_.Update(tree_, "a", "11");
  EXPECT_EQ(second_.LockRow(tree_, "a", RowLockMode::kKeyShare), RowStatus::kLocked);
  EXPECT_EQ(GetEngine().GetStatistics().snapshot_advance_count, 0);
  auto deletion = StartBlocked(first_, [&] { first_.Delete(tree_, "a"); });
  second_.Commit();
  EXPECT_EQ(deletion.get(), "");
}

TEST_P(LockTest, QueueIsFair) {
  first_.LockRow(tree_, "a", RowLockMode::kShare);
  auto update = StartBlocked(second_, [&] { second_.Update(tree_, "a", "10"); });
  auto share = StartBlocked(third_, [&] { third_.LockRow(tree_, "a", RowLockMode::kShare); });
  EXPECT_EQ(GetEngine().GetBlockingSessionIds(3), std::vector<uint32_t>{2});
  first_.Update(tree_, "a", "a holder goes ahead of the waiters");
  first_.Commit();
  EXPECT_EQ(update.get(), "");
  EXPECT_TRUE(third_.GetState().IsWaitingForLock());
  second_.Commit();
  EXPECT_EQ(share.get(), "");
  EXPECT_EQ(third_.Get(tree_, "a"), "10");
}

TEST_P(LockTest, UpdatesAfterForeignKeyChecksQueueInOrder) {
  for (TestSession* session : {&first_, &second_, &third_})
    session->LockRow(tree_, "a", RowLockMode::kKeyShare);
  first_.Update(tree_, "a", "first");
  auto second_update = StartBlocked(second_, [&] { second_.Update(tree_, "a", "second"); });
  auto third_update = StartBlocked(third_, [&] { third_.Update(tree_, "a", "third"); });
  first_.Commit();
  EXPECT_TRUE(third_.GetState().IsWaitingForLock());
  EXPECT_EQ(second_update.get(), "");
  second_.Commit();
  EXPECT_EQ(third_update.get(), "");
}

TEST_P(LockTest, DeadlockFailsTheLastWaiter) {
  first_.Update(tree_, "a", "first");
  second_.Insert(tree_, "d", "second");
  LockAdvisory(third_, {.key = 1});
  auto insert = StartBlocked(first_, [&] { first_.Insert(tree_, "d", "first"); });
  auto lock = StartBlocked(second_, [&] { LockAdvisory(second_, {.key = 1}); });
  EXPECT_EQ(GetSqlState([&] { third_.Update(tree_, "a", "third"); }), "40P01");
  third_.Abort();
  EXPECT_EQ(lock.get(), "");
  second_.Abort();
  EXPECT_EQ(insert.get(), "");
}

TEST_P(LockTest, DeadlockOnSpilledLocksFailsAfterFewAttempts) {
  InsertNumberedRows(80);
  for (int index = 0; index < 80; ++index)
    (index < 40 ? first_ : second_).LockRow(tree_, MakeNumberKey(index), RowLockMode::kUpdate);
  std::atomic<int> attempt_count = 0;
  const auto lock_and_abort = [&](TestSession& session, int index) {
    const absl::Cleanup abort = [&] { session.Abort(); };
    bool is_rerun = false;
    session.Run([&](Transaction& transaction) {
      ASSERT_LT(++attempt_count, 20);
      if (!std::exchange(is_rerun, true)) transaction.TryRerun(RerunReason::kConflict, /*max_frame=*/0);
      transaction.LockRow(tree_, MakeNumberKey(index), {});
    });
  };
  auto first_lock = StartBlocked(first_, [&] { lock_and_abort(first_, 60); });
  const std::string second_sqlstate = GetSqlState([&] { lock_and_abort(second_, 20); });
  EXPECT_EQ(first_lock.get() + second_sqlstate, "40P01");
}

TEST_P(LockTest, CycleThroughQueueOrderNeedsNoVictim) {
  LockTable(first_, 1, TableLockMode::kAccessShare);
  LockTable(third_, 2, TableLockMode::kAccessExclusive);
  auto exclusive = StartBlocked(second_, [&] { LockTable(second_, 1, TableLockMode::kAccessExclusive); });
  auto queued = StartBlocked(third_, [&] {
    LockTable(third_, 1, TableLockMode::kAccessShare);
    third_.Commit();
  });
  LockTable(first_, 2, TableLockMode::kAccessShare);
  first_.Commit();
  EXPECT_EQ(queued.get(), "");
  EXPECT_EQ(exclusive.get(), "");
}

TEST_P(LockTest, TimeoutAndInterruptionEndTheWait) {
  first_.Update(tree_, "a", "10");
  const auto lock_row = [&](Transaction& transaction) { transaction.LockRow(tree_, "a", {}); };
  EXPECT_EQ(GetSqlState([&] { second_.Run(lock_row, {.lock_timeout_ns = 5'000'000}); }), "55P03");
  auto update = StartBlocked(third_, [&] { third_.Run(lock_row); });
  GetEngine().Interrupt(third_.GetState(), Interruption::kCancel);
  EXPECT_EQ(update.get(), "57014");
}

TEST_P(LockTest, StampOutlivesAnAbortedHolder) {
  // The first session sells the last ticket, the second sees that and rolls back, and the third must see it
  // too.
  third_.Run([](Transaction&) {});
  LockAdvisory(first_, {.key = 1});
  first_.Insert(tree_, "ticket", "sold");
  first_.Commit();
  LockAdvisory(second_, {.key = 1});
  second_.Abort();
  LockAndReleaseAdvisoryKeys(second_, 2);
  LockAdvisory(third_, {.key = 1});
  EXPECT_EQ(third_.Get(tree_, "ticket"), "sold");
}

TEST_P(LockTest, StampsOfOtherLocksDoNotFailAnOldTransaction) {
  third_.Get(tree_, "a");
  CommitValue("a", "10");
  LockAndReleaseAdvisoryKeys(first_, 100);
  for (uint64_t key = 0; key < 100; ++key) LockAdvisory(third_, {.key = key});
  EXPECT_EQ(GetSqlState([&] { LockAdvisory(third_, {.key = 100}); }), "40001");
}

TEST_P(LockTest, StampSurvivesTheReclaimOfItsMemory) {
  third_.Run([](Transaction&) {});
  CommitValue("a", "10");
  LockAndReleaseAdvisoryKeys(first_, 1);
  memory::Accountant& accountant = test_engine_.GetAccountant();
  const int64_t lock_bytes = accountant.GetUsedBytes(memory::Consumer::kLocks);
  EXPECT_GT(accountant.Reclaim(lock_bytes, memory::Accountant::kBufferPoolReclaimOrder), 0);
  EXPECT_LT(accountant.GetUsedBytes(memory::Consumer::kLocks), lock_bytes);
  LockAdvisory(third_, {.key = 1});
  EXPECT_EQ(third_.Get(tree_, "a"), "10");
}

TEST_P(LockTest, StampsOfOtherTablesDoNotFailAnOldTransaction) {
  const TreeId other_tree = first_.CreateTree();
  for (int index = 0; index < 20000; ++index) first_.Insert(other_tree, MakeNumberKey(index), "");
  first_.Commit();
  third_.Get(tree_, "a");
  CommitValue("a", "10");
  for (int index = 0; index < 20000; ++index) {
    first_.LockRow(other_tree, MakeNumberKey(index), RowLockMode::kUpdate);
    if (index >= 100) first_.Commit();
  }
  for (uint32_t table_id = 100; table_id < 400; ++table_id)
    LockTable(first_, table_id, TableLockMode::kAccessExclusive);
  first_.Commit();
  LockTable(third_, 7, TableLockMode::kRowExclusive);
  EXPECT_TRUE(third_.Update(tree_, "b", "20"));
}

TEST_P(LockTest, RowAndTableLocksLeaveStamps) {
  const std::function<void(TestSession&)> lock_operations[] = {
      [&](TestSession& session) { session.LockRow(tree_, "a", RowLockMode::kUpdate); },
      [&](TestSession& session) { LockTable(session, 7, TableLockMode::kExclusive); }};
  for (const auto& take_lock : lock_operations) {
    second_.Run([](Transaction&) {});
    third_.Get(tree_, "b");
    const std::string value = std::to_string(GetVolume().GetAppendedLsn());
    take_lock(first_);
    first_.Update(tree_, "b", value);
    first_.Commit();
    take_lock(second_);
    EXPECT_EQ(second_.Get(tree_, "b"), value);
    second_.Abort();
    EXPECT_EQ(GetSqlState([&] { take_lock(third_); }), "40001");
    third_.Abort();
  }
}

TEST_P(LockTest, RerunCountsSessionLockOnce) {
  const AdvisoryLock session_lock{.key = 5, .is_session_level = true};
  first_.Update(tree_, "a", "10");
  auto update = StartBlocked(second_, [&] {
    second_.Run([&](Transaction& transaction) {
      transaction.SetSessionLockHolds(session_lock, 0);  // As the session layer does before a rerun.
      transaction.LockAdvisory(session_lock);
      RowBuffer row;
      transaction.Get(tree_, "a", row);
      transaction.LockRow(tree_, "a", {});
    });
  });
  first_.Commit();
  EXPECT_EQ(update.get(), "");
  second_.Commit();
  EXPECT_FALSE(LockAdvisory(first_, {.key = 5, .is_shared = true}, WaitPolicy::kSkip));
  EXPECT_TRUE(second_.GetTransaction().UnlockAdvisory(session_lock));
  EXPECT_FALSE(second_.GetTransaction().UnlockAdvisory(session_lock));
  EXPECT_TRUE(LockAdvisory(first_, {.key = 5}, WaitPolicy::kSkip));
}

TEST_P(LockTest, WaitForHoldersDoesNotBlockNewOnes) {
  LockTable(first_, 7, TableLockMode::kRowExclusive);
  auto wait = StartBlocked(second_, [&] {
    second_.Run(
        [](Transaction& transaction) { transaction.WaitForTableLockHolders(7, TableLockMode::kShare); });
  });
  EXPECT_TRUE(LockTable(third_, 7, TableLockMode::kRowExclusive, WaitPolicy::kSkip));
  first_.Commit();
  EXPECT_EQ(wait.get(), "");
}

TEST_P(LockTest, SpilledLocksStillConflictAndRollBack) {
  constexpr int kRowCount = 2000;
  InsertNumberedRows(kRowCount);
  Savepoint savepoint;
  for (int index = 0; index < kRowCount; ++index) {
    if (index == kRowCount / 2) savepoint = first_.GetTransaction().CreateSavepoint();
    const std::string key = MakeNumberKey(index);
    index % 2 == 0 ? void(first_.LockRow(tree_, key, RowLockMode::kShare))
                   : void(first_.Update(tree_, key, "1"));
  }
  EXPECT_LT(GetEngine().ListLocks().size(), 20);
  first_.GetTransaction().RollbackToSavepoint(savepoint);
  for (int index = 0; index < kRowCount; ++index) {
    const std::string key = MakeNumberKey(index);
    const bool is_held = index < kRowCount / 2;
    ASSERT_EQ(second_.LockRow(tree_, key, RowLockMode::kKeyShare, WaitPolicy::kSkip), RowStatus::kLocked);
    ASSERT_EQ(second_.LockRow(tree_, key, RowLockMode::kShare, WaitPolicy::kSkip) == RowStatus::kBusy,
              is_held && index % 2 != 0);
    ASSERT_EQ(second_.LockRow(tree_, key, RowLockMode::kUpdate, WaitPolicy::kSkip) == RowStatus::kBusy,
              is_held);
  }
  second_.Abort();
  auto update = StartBlocked(second_, [&] { second_.Update(tree_, MakeNumberKey(500), "2"); });
  first_.Update(tree_, MakeNumberKey(500), "the holder is not blocked by its waiter");
  first_.Commit();
  EXPECT_EQ(update.get(), "");
}

TEST_P(LockTest, HotRowLosesNoIncrement) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 1500;
  {
    std::vector<std::jthread> threads;
    for (int index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&] {
        TestSession session(GetEngine());
        for (int count = 0; count < kIncrementCount; ++count) {
          session.Run([&](Transaction& transaction) {
            if (count % 3 == 0) transaction.LockRow(tree_, "a", {RowLockMode::kKeyShare});
            RowBuffer row;
            transaction.LockRow(tree_, "a", {}, &row);
            const int value = std::stoi(std::string(row.GetRow().GetColumn(0)));
            transaction.Update(tree_, "a", RowView(MakeTestRow({std::to_string(value + 1)})));
          });
          session.Commit();
        }
      });
    }
  }
  EXPECT_EQ(first_.Get(tree_, "a"), std::to_string(1 + kThreadCount * kIncrementCount));
}

TEST_P(LockTest, ThousandsWaitWithoutStacks) {
  if (GetParam() != 0) GTEST_SKIP();
  struct Waiter {
    explicit Waiter(Engine& engine) : transaction(engine, session) {}
    SessionState session;
    Transaction transaction;
    Statement statement;
  };
  constexpr size_t kWaiterCount = 20000;
  static_assert(sizeof(Waiter) <= 704);
  first_.Update(tree_, "a", "0");
  std::deque<Waiter> waiters;
  std::vector<size_t> granted_indexes;
  for (size_t index = 0; index < kWaiterCount; ++index) {
    Waiter& waiter = waiters.emplace_back(GetEngine());
    waiter.transaction.BeginStatement(waiter.statement);
    EXPECT_THROW(waiter.transaction.LockRow(tree_, "a", {}), RerunStatement);
    ASSERT_FALSE(waiter.transaction.PrepareRerun());
    waiter.transaction.NotifyWhenLockWaitEnds(
        [&granted_indexes, index] { granted_indexes.push_back(index); });
  }
  first_.Commit();
  for (size_t index = 0; index < kWaiterCount; ++index) {
    ASSERT_EQ(granted_indexes.size(), index + 1);
    ASSERT_EQ(granted_indexes.back(), index);
    Transaction& transaction = waiters[index].transaction;
    transaction.FinishLockWait();
    RowBuffer row;
    ASSERT_EQ(transaction.LockRow(tree_, "a", {}, &row), RowStatus::kLocked);
    ASSERT_EQ(row.GetRow().GetColumn(0), std::to_string(index));
    transaction.Update(tree_, "a", RowView(MakeTestRow({std::to_string(index + 1)})));
    transaction.Commit();
  }
}

}  // namespace
}  // namespace tusker::transaction
