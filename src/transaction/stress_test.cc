// Threads move money between accounts, with every kind of write, lock and rollback, while the volume is
// cloned at random points. The total, and an index of the accounts, must be right in every snapshot and after
// each crash.
#include <atomic>
#include <random>
#include <set>

#include "btree/cursor.h"
#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

constexpr int kAccountCount = 40;
constexpr int64_t kInitialBalance = 100;

struct Bank {
  TreeId accounts;  // Account -> balance, padding.
  TreeId index;     // Balance and account -> nothing.
  TreeId scratch;
};

std::string MakeIndexKey(std::string_view balance, std::string_view account) {
  return fmt::format("{}/{}", balance, account);
}

void CheckBank(TestSession& session, const Bank& bank) {
  session.Run([&](Transaction& transaction) {
    std::set<std::string> index_keys;
    int64_t total = 0;
    Cursor cursor;
    for (cursor.Open(transaction, bank.accounts, {}); cursor.Next();) {
      total += std::stoll(std::string(cursor.GetRow().GetColumn(0)));
      index_keys.insert(MakeIndexKey(cursor.GetRow().GetColumn(0), cursor.GetKey()));
      const std::string_view padding = cursor.GetRow().GetColumn(1);
      ASSERT_TRUE(padding.empty() || padding == std::string(padding.size(), 'a' + padding.size() % 26));
    }
    ASSERT_EQ(index_keys.size(), kAccountCount);
    ASSERT_EQ(total, kAccountCount * kInitialBalance);
    for (cursor.Open(transaction, bank.index, {}); cursor.Next();) {
      ASSERT_EQ(index_keys.erase(std::string(cursor.GetKey())), 1);
    }
    ASSERT_TRUE(index_keys.empty());
  });
}

class Client {
 public:
  Client(Engine& engine, const Bank& bank, uint64_t seed) : session_(engine), bank_(bank), random_(seed) {}

  void RunTransaction() {
    session_.Begin(Draw(2) == 0 ? IsolationLevel::kSnapshot : IsolationLevel::kReadCommitted);
    const std::string sqlstate = GetSqlState([&] {
      for (int step = Draw(4); step >= 0; --step) RunStep();
      if (Draw(6) != 0) session_.Commit();
    });
    EXPECT_TRUE(sqlstate.empty() || sqlstate == "40001" || sqlstate == "40P01") << sqlstate;
    session_.Abort();
  }

 private:
  int Draw(int limit) { return random_() % limit; }
  std::string DrawAccount() { return MakeNumberKey(Draw(kAccountCount)); }

  void RunStep() {
    const int choice = Draw(40);
    if (choice < 4) {
      CheckBank(session_, bank_);
    } else if (choice < 8) {
      const Savepoint savepoint = session_.GetTransaction().CreateSavepoint();
      session_.Run([&](Transaction& transaction) { AddToBalance(transaction, DrawAccount(), 1000); });
      if (choice == 4) LoadScratchRows();
      session_.GetTransaction().RollbackToSavepoint(savepoint);
    } else if (choice < 10) {
      const auto mode = static_cast<RowLockMode>(Draw(4));
      for (int index = 0; index < 20; ++index)
        session_.LockRow(bank_.accounts, DrawAccount(), mode, WaitPolicy::kSkip);
    } else if (choice == 10) {
      session_.Run([&](Transaction& transaction) {
        const TreeId tree = transaction.CreateTree();
        transaction.Put(tree, "key", {});
        transaction.Erase(tree, "key");
        transaction.DropTree(tree);
      });
    } else {
      const std::string source = DrawAccount();
      const std::string destination = DrawAccount();
      if (source == destination) return;
      session_.Run([&](Transaction& transaction) {
        AddToBalance(transaction, source, -3);
        AddToBalance(transaction, destination, 3);
      });
    }
  }

  void LoadScratchRows() {
    const std::string prefix = MakeNumberKey(Draw(1'000'000'000));
    session_.Run([&](Transaction& transaction) {
      for (int index = 0; index < 200; ++index)
        transaction.Insert(bank_.scratch, prefix + MakeNumberKey(index), {});
    });
  }

  void AddToBalance(Transaction& transaction, const std::string& account, int64_t amount) {
    RowBuffer row;
    if (Draw(2) == 0) transaction.Get(bank_.accounts, account, row);
    const bool should_reinsert = Draw(5) == 0;
    const RowLockOptions options{.mode = should_reinsert ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate,
                                 .can_recheck = Draw(2) == 0};
    if (transaction.LockRow(bank_.accounts, account, options, &row) == RowStatus::kNotFound) {
      ASSERT_EQ(transaction.GetIsolationLevel(), IsolationLevel::kReadCommitted);
      transaction.RerunAtNewSnapshot();
    }
    const std::string old_balance(row.GetRow().GetColumn(0));
    const std::string new_balance = std::to_string(std::stoll(old_balance) + amount);
    const size_t padding_bytes = Draw(10) == 0 ? Draw(20000) : Draw(300);
    const std::string new_row =
        MakeTestRow({new_balance, std::string(padding_bytes, 'a' + padding_bytes % 26)});
    if (should_reinsert) {
      transaction.Delete(bank_.accounts, account);
      ASSERT_TRUE(transaction.Insert(bank_.accounts, account, RowView(new_row)));
    } else {
      transaction.Update(bank_.accounts, account, RowView(new_row));
    }
    transaction.Erase(bank_.index, MakeIndexKey(old_balance, account));
    transaction.Put(bank_.index, MakeIndexKey(new_balance, account), {});
  }

  TestSession session_;
  const Bank bank_;
  std::mt19937_64 random_;
};

Bank CreateBank(Engine& engine) {
  TestSession session(engine);
  const Bank bank{session.CreateTree(), session.CreateTree(), session.CreateTree()};
  session.Run([&](Transaction& transaction) {
    const std::string balance = std::to_string(kInitialBalance);
    for (int index = 0; index < kAccountCount; ++index) {
      transaction.Insert(bank.accounts, MakeNumberKey(index), RowView(MakeTestRow({balance, ""})));
      transaction.Put(bank.index, MakeIndexKey(balance, MakeNumberKey(index)), {});
    }
  });
  session.Commit();
  return bank;
}

int64_t CountStoredEntries(buffer::BufferPool& pool, TreeId tree) {
  btree::Cursor cursor{btree::Tree(pool, tree)};
  int64_t entry_count = 0;
  for (bool has_entry = cursor.SeekToFirst(); has_entry; has_entry = cursor.Next()) ++entry_count;
  return entry_count;
}

class StressTest : public testing::TestWithParam<int> {};

TEST_P(StressTest, InvariantsHoldUnderConcurrencyAndCrashes) {
  constexpr int kRoundCount = 6;
  constexpr int kThreadCount = 6;
  constexpr int kTransactionCount = 120;
  std::mt19937_64 random(GetParam());
  TestEngine test_engine({.max_parked_lock_waiters = GetParam() % 3,
                          .max_memory_row_locks = 1 + GetParam() % 4 * 3,
                          .recent_transaction_count = 4 << GetParam() % 5,
                          .purge_delay_ns = 100'000,
                          .deadlock_check_delay_ns = 200'000},
                         /*pool_limit_bytes=*/2 << 20);
  const Bank bank = CreateBank(test_engine.GetEngine());
  for (int round = 0; round < kRoundCount; ++round) {
    std::atomic<int> finished_count = 0;
    std::vector<std::jthread> threads;
    for (int index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, seed = random()] {
        Client client(test_engine.GetEngine(), bank, seed);
        for (int count = 0; count < kTransactionCount; ++count, ++finished_count) client.RunTransaction();
      });
    }
    std::unique_ptr<volume::MemoryVolume> successor;
    {
      TestSession old_reader(test_engine.GetEngine());
      CheckBank(old_reader, bank);
      if (round % 2 == 0) old_reader.Commit();
      const int crash_count = random() % (kThreadCount * kTransactionCount);
      for (size_t step = GetParam(); finished_count < crash_count; ++step) {
        if (GetParam() % 2 == 1) test_engine.GetEngine().ResizeTransactionRing(size_t{1} << step * 5 % 6);
        std::this_thread::sleep_for(std::chrono::microseconds(200));
      }
      successor = test_engine.GetVolume().ReopenAfterCrash(random() % 20);
      CheckBank(old_reader, bank);
    }
    threads.clear();
    test_engine.Restart(std::move(successor));
  }
  test_engine.GetEngine().WaitForPurge();
  TestSession session(test_engine.GetEngine());
  CheckBank(session, bank);
  EXPECT_EQ(CountStoredEntries(test_engine.GetPool(), bank.accounts), kAccountCount);
  EXPECT_EQ(CountStoredEntries(test_engine.GetPool(), bank.index), kAccountCount);
  EXPECT_EQ(CountStoredEntries(test_engine.GetPool(), bank.scratch), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StressTest, testing::Range(0, 6));

}  // namespace
}  // namespace tusker::transaction
