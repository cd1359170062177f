// Random interleavings on one thread, checked against a model. However often its snapshot advanced, a
// transaction's results must be those of running it alone on one committed state, which its dependency LSN
// covers, and it must not overwrite a later commit.
#include <fmt/ranges.h>

#include <array>
#include <map>
#include <random>
#include <set>

#include "transaction/testing/engine_fixture.h"

namespace tusker::transaction {
namespace {

constexpr int kKeyCount = 14;

using Columns = std::array<int64_t, 2>;
using Table = std::map<int, Columns>;
using Results = std::vector<int64_t>;

struct Operation {
  enum class Kind : uint8_t {
    kGet,
    kScan,
    kLockRow,
    kUpdateLockFirst,
    kUpdateIfEven,
    kUpdateRangeIfEven,
    kCopyColumn,  // From the row at other_key.
    kUpsert,
    kDelete,
    kAdvisoryLock,
    kSavepoint,
    kRollbackToSavepoint,
  };

  Kind kind;
  int key;
  int other_key;  // Ends a range, if it is above `key`.
  size_t column;
  int variant;
  int64_t value;
};
using Kind = Operation::Kind;

// What `operation` returns and does when nothing else runs.
Results ApplyToModel(const Operation& operation, Table& table) {
  Results results;
  const auto row = table.find(operation.key);
  const auto update = [&](auto& entry, int64_t value) {
    results.insert(results.end(), {entry.first, std::exchange(entry.second[operation.column], value), value});
  };
  std::vector<Table::value_type*> range;
  for (auto& entry : table) {
    if (entry.first >= operation.key && entry.first < operation.other_key) range.push_back(&entry);
  }
  if (operation.kind == Kind::kScan) {
    if (operation.variant % 2 != 0) std::reverse(range.begin(), range.end());
    range.resize(std::min<size_t>(range.size(), 1 + operation.variant / 2));
    for (const auto* entry : range)
      results.insert(results.end(), {entry->first, entry->second[operation.column]});
  } else if (operation.kind == Kind::kUpdateRangeIfEven) {
    for (auto* entry : range) {
      if (entry->second[0] % 2 == 0) update(*entry, operation.value);
    }
  } else if (row == table.end()) {
    if (operation.kind == Kind::kUpsert) table[operation.key] = {operation.value, operation.value};
  } else if (operation.kind == Kind::kGet || operation.kind == Kind::kLockRow) {
    results.push_back(row->second[operation.column]);
  } else if (operation.kind == Kind::kUpdateLockFirst || operation.kind == Kind::kUpsert ||
             (operation.kind == Kind::kUpdateIfEven && row->second[0] % 2 == 0)) {
    update(*row, operation.value);
  } else if (operation.kind == Kind::kCopyColumn && table.contains(operation.other_key)) {
    update(*row, table[operation.other_key][1]);
  } else if (operation.kind == Kind::kDelete) {
    results.push_back(row->second[operation.column]);
    table.erase(row);
  }
  return results;
}

// Runs one attempt of an operation in the ways that the executor does.
class Execution {
 public:
  Execution(Transaction& transaction, TreeId tree, const Operation& operation)
      : transaction_(transaction), tree_(tree), operation_(operation), key_(MakeNumberKey(operation.key)) {}

  Results Run() {
    const ReadOptions column_read{.columns = GetColumnBit(operation_.column)};
    const ReadOptions filter_read{.columns = GetColumnBit(0)};
    const std::string other_key = MakeNumberKey(operation_.other_key);
    Cursor cursor;
    switch (operation_.kind) {
      case Kind::kGet:
        if (transaction_.Get(tree_, key_, row_, column_read)) results_.push_back(GetValue(row_.GetRow()));
        break;
      case Kind::kScan:
        cursor.Open(transaction_, tree_, {key_, other_key}, column_read,
                    static_cast<ScanDirection>(operation_.variant % 2));
        for (int count = 0; count <= operation_.variant / 2 && cursor.Next(); ++count) {
          results_.insert(results_.end(),
                          {std::stoi(std::string(cursor.GetKey())), GetValue(cursor.GetRow())});
        }
        break;
      case Kind::kLockRow:
        if (Lock(key_, {static_cast<RowLockMode>(operation_.variant % 4)}))
          results_.push_back(GetValue(row_.GetRow()));
        break;
      case Kind::kUpdateLockFirst:
        if (Lock(key_, {})) Update(key_, operation_.value);
        break;
      case Kind::kUpdateIfEven:
        if (transaction_.Get(tree_, key_, row_, filter_read) && IsEven(row_.GetRow()) &&
            Lock(key_, {.can_recheck = operation_.variant % 2 == 0}) &&
            (status_ == RowStatus::kLocked || IsEven(row_.GetRow()))) {
          Update(key_, operation_.value);
        }
        break;
      case Kind::kUpdateRangeIfEven:
        for (cursor.Open(transaction_, tree_, {key_, other_key}, filter_read); cursor.Next();) {
          if (IsEven(cursor.GetRow()) && Lock(cursor.GetKey(), {})) Update(cursor.GetKey(), operation_.value);
        }
        break;
      case Kind::kCopyColumn:
        if (transaction_.Get(tree_, other_key, row_, {.columns = GetColumnBit(1)})) {
          const int64_t value = Load<int64_t>(row_.GetRow().GetColumn(1).data());
          if (Lock(key_, {})) Update(key_, value);
        }
        break;
      case Kind::kUpsert:
        Upsert();
        break;
      case Kind::kDelete:
        if (Lock(key_, {RowLockMode::kUpdate})) {
          results_.push_back(GetValue(row_.GetRow()));
          transaction_.Delete(tree_, key_);
        }
        break;
      default:
        transaction_.LockAdvisory({.key = 1});
    }
    return results_;
  }

 private:
  static bool IsEven(RowView row) { return Load<int64_t>(row.GetColumn(0).data()) % 2 == 0; }
  int64_t GetValue(RowView row) const { return Load<int64_t>(row.GetColumn(operation_.column).data()); }

  bool Lock(std::string_view key, const RowLockOptions& options) {
    status_ = transaction_.LockRow(tree_, key, options, &row_);
    return status_ == RowStatus::kLocked || status_ == RowStatus::kChanged;
  }

  RowView MakeRow(const Columns& columns) {
    builder_.Reset();
    for (const int64_t& column : columns)
      builder_.AddColumn({reinterpret_cast<const char*>(&column), sizeof column});
    return builder_.Finish();
  }

  void Update(std::string_view key, int64_t value) {
    Columns columns{Load<int64_t>(row_.GetRow().GetColumn(0).data()),
                    Load<int64_t>(row_.GetRow().GetColumn(1).data())};
    results_.insert(results_.end(),
                    {std::stoi(std::string(key)), std::exchange(columns[operation_.column], value), value});
    transaction_.Update(tree_, key, MakeRow(columns));
  }

  void Upsert() {
    while (true) {
      if (!transaction_.FindDuplicate(tree_, key_)) {
        if (transaction_.Insert(tree_, key_, MakeRow({operation_.value, operation_.value}))) return;
      } else if (Lock(key_, {.view = ReadView::kCurrent})) {
        return Update(key_, operation_.value);
      }
    }
  }

  Transaction& transaction_;
  const TreeId tree_;
  const Operation& operation_;
  const std::string key_;
  RowBuffer row_;
  RowBuilder builder_;
  RowStatus status_{};
  Results results_;
};

class ModelTest : public testing::TestWithParam<int> {
 protected:
  struct CommittedState {
    Lsn lsn;
    Table table;
    std::set<int> written_keys;
  };
  struct Client {
    SessionState session;
    std::optional<Transaction> transaction;
    Statement statement;
    std::optional<Savepoint> savepoint;
    std::vector<std::pair<Operation, Results>> steps;
    Operation pending_operation{};
    size_t first_state_index = 0;  // Its snapshot must be at least this state.
    bool has_advisory_lock = false;
  };

  int Draw(int limit) { return random_() % limit; }

  void TakeStep(Client& client) {
    if (client.session.IsWaitingForLock()) {
      if (Draw(30) == 0) engine_.Interrupt(client.session, Interruption::kCancel);
    } else if (client.statement.IsOpen()) {
      RunPendingOperation(client, /*has_waited=*/true);
    } else if (!client.transaction) {
      client.transaction.emplace(engine_, client.session);
      const Lsn lsn = std::max(test_engine_.GetVolume().GetCommitPoint(), client.session.GetDependencyLsn());
      for (client.first_state_index = states_.size() - 1; states_[client.first_state_index].lsn > lsn;) {
        --client.first_state_index;
      }
    } else if (Draw(4) == 0) {
      EndTransaction(client, /*should_commit=*/Draw(8) != 0);
    } else {
      StartOperation(client);
    }
  }

  void StartOperation(Client& client) {
    const Operation operation{static_cast<Kind>(Draw(12)),  Draw(kKeyCount), Draw(kKeyCount + 1),
                              static_cast<size_t>(Draw(2)), Draw(8),         Draw(1'000'000)};
    if (operation.kind == Kind::kSavepoint) {
      client.savepoint = client.transaction->CreateSavepoint();
      client.steps.emplace_back(operation, Results{});
    } else if (operation.kind == Kind::kRollbackToSavepoint) {
      if (!client.savepoint || client.has_advisory_lock) return;
      client.transaction->RollbackToSavepoint(*client.savepoint);
      client.steps.emplace_back(operation, Results{});
    } else {
      client.pending_operation = operation;
      client.session.ClearInterruption();
      client.transaction->BeginStatement(client.statement);
      RunPendingOperation(client, /*has_waited=*/false);
    }
  }

  void RunPendingOperation(Client& client, bool has_waited) {
    Transaction& transaction = *client.transaction;
    const Operation& operation = client.pending_operation;
    const std::string sqlstate = GetSqlState([&] {
      if (has_waited) transaction.FinishLockWait();
      do {
        try {
          client.steps.emplace_back(operation, Execution(transaction, tree_, operation).Run());
          transaction.EndStatement(client.statement);
          return;
        } catch (const RerunStatement&) {
        }
      } while (transaction.PrepareRerun());
    });
    if (!sqlstate.empty()) {
      ASSERT_TRUE(sqlstate == "40001" || sqlstate == "57014") << sqlstate;
      EndTransaction(client, /*should_commit=*/false);
    } else if (operation.kind == Kind::kAdvisoryLock && !client.statement.IsOpen()) {
      client.has_advisory_lock = true;
      client.first_state_index = std::max(client.first_state_index, advisory_release_index_);
    }
  }

  // Returns false if the client's results differ. Otherwise `table` has its writes.
  static bool Replay(const Client& client, Table& table, std::set<int>& written_keys) {
    std::pair<Table, std::set<int>> saved;
    for (const auto& [operation, results] : client.steps) {
      if (operation.kind == Kind::kSavepoint) saved = {table, written_keys};
      if (operation.kind == Kind::kRollbackToSavepoint) std::tie(table, written_keys) = saved;
      const Table previous_table = table;
      if (ApplyToModel(operation, table) != results) return false;
      for (int key = 0; key < kKeyCount; ++key) {
        if (previous_table.contains(key) != table.contains(key) ||
            (table.contains(key) && previous_table.at(key) != table.at(key))) {
          written_keys.insert(key);
        }
      }
    }
    return true;
  }

  std::string Describe(const Client& client) const {
    std::string text = "no committed state explains these steps:\n";
    for (const auto& [operation, results] : client.steps) {
      text += fmt::format("kind {} keys {} {} column {} variant {} value {}: {}\n",
                          static_cast<int>(operation.kind), operation.key, operation.other_key,
                          operation.column, operation.variant, operation.value, results);
    }
    for (size_t index = client.first_state_index; index < states_.size(); ++index) {
      text += fmt::format("LSN {} wrote {}: {}\n", states_[index].lsn, states_[index].written_keys,
                          states_[index].table);
    }
    return text;
  }

  void EndTransaction(Client& client, bool should_commit) {
    const Lsn visible_lsn =
        std::max(test_engine_.GetVolume().GetCommitPoint(), client.session.GetDependencyLsn());
    const Lsn commit_lsn = should_commit ? client.transaction->Commit() : 0;
    client.transaction.reset();
    bool is_explained = false;
    std::set<int> later_written_keys;
    for (size_t index = states_.size(); !is_explained && index-- > client.first_state_index;) {
      Table table = states_[index].table;
      std::set<int> written_keys;
      is_explained = states_[index].lsn <= visible_lsn && Replay(client, table, written_keys) &&
                     std::none_of(written_keys.begin(), written_keys.end(),
                                  [&](int key) { return later_written_keys.contains(key); });
      later_written_keys.insert(states_[index].written_keys.begin(), states_[index].written_keys.end());
      if (!is_explained || commit_lsn == 0) continue;
      states_.push_back({commit_lsn, states_.back().table, written_keys});
      for (const int key : written_keys) {
        table.contains(key) ? void(states_.back().table[key] = table[key])
                            : void(states_.back().table.erase(key));
      }
    }
    ASSERT_TRUE(is_explained) << Describe(client);
    if (std::exchange(client.has_advisory_lock, false)) {
      // The next holder must see every commit that is durable, or that this one has made or may have seen.
      advisory_release_index_ = states_.size() - 1;
      while (states_[advisory_release_index_].lsn > std::max(visible_lsn, commit_lsn))
        --advisory_release_index_;
    }
    client.steps.clear();
    client.savepoint.reset();
  }

  // Lock waits keep no stack, and an interruption replaces deadlock detection.
  TestEngine test_engine_{{.max_parked_lock_waiters = 0,
                           .max_memory_row_locks = 1 + GetParam() % 3 * 4,
                           .recent_transaction_count = 2 << GetParam() % 4 * 2,
                           .purge_delay_ns = 100'000,
                           .deadlock_check_delay_ns = int64_t{1} << 50}};
  Engine& engine_ = test_engine_.GetEngine();
  TreeId tree_ = engine_.GetCatalogTree();
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::vector<CommittedState> states_{{}};
  size_t advisory_release_index_ = 0;
};

TEST_P(ModelTest, EveryTransactionRanOnOneCommittedState) {
  std::array<Client, 5> clients;
  for (int step = 0; step < 20000 && !HasFailure(); ++step) {
    if (Draw(20) == 0) {
      test_engine_.GetVolume().SetStalled(false);
      test_engine_.GetVolume().SetStalled(Draw(2) == 0);
    }
    TakeStep(clients[Draw(clients.size())]);
  }
  test_engine_.GetVolume().SetStalled(false);
  EXPECT_GT(engine_.GetStatistics().snapshot_advance_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range(0, 24));

}  // namespace
}  // namespace tusker::transaction
