// The engine alone, on a volume that discards its log and confirms it every half millisecond.
#include <benchmark/benchmark.h>

#include <chrono>
#include <mutex>
#include <random>
#include <thread>

#include "buffer/buffer_pool.h"
#include "common/spin_lock.h"
#include "io/system_loop.h"
#include "memory/accountant.h"
#include "transaction/testing/test_session.h"
#include "volume/volume.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kRowCount = 200'000;
constexpr uint32_t kTableId = 1;

class DiscardingVolume final : public volume::Volume {
 public:
  DiscardingVolume()
      : flusher_([this](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) {
            const Lsn lsn = GetAppendedLsn();
            std::this_thread::sleep_for(std::chrono::microseconds(500));
            if (commit_point_.exchange(lsn) == lsn) continue;
            const std::lock_guard lock(listener_mutex_);
            for (volume::VolumeListener* listener : listeners_) listener->OnCommitPoint(lsn);
          }
        }) {}

  void WaitForLogSpace() override {}
  bool HasLogSpace() const override { return true; }
  Lsn Append(std::string_view redo) override { return appended_lsn_.fetch_add(redo.size()) + redo.size(); }
  void RequestFlush(Lsn /*lsn*/) override {}
  bool WaitForCommitPoint(Lsn lsn, int64_t /*deadline_ns*/) override {
    while (GetCommitPoint() < lsn) std::this_thread::sleep_for(std::chrono::microseconds(100));
    return true;
  }
  bool HasReadLease() override { return true; }
  void RequestReadLease() override {}
  bool WaitForReadLease(int64_t /*deadline_ns*/) override { return true; }
  // The pool holds every page, so only pages that were never written are read.
  void ReadPage(page::PageId /*page_id*/, Lsn /*min_lsn*/, ReadCallback callback) override {
    callback(std::string_view(std::string(page::kPageBytes, '\0')));
  }
  void SetLogBufferLimit(int64_t /*limit_bytes*/) override {}
  void AddListener(volume::VolumeListener* listener) override {
    const std::lock_guard lock(listener_mutex_);
    listeners_.push_back(listener);
  }
  void RemoveListener(volume::VolumeListener* listener) override {
    const std::lock_guard lock(listener_mutex_);
    std::erase(listeners_, listener);
  }

 private:
  std::mutex listener_mutex_;
  std::vector<volume::VolumeListener*> listeners_;
  std::jthread flusher_;
};

struct Key {
  explicit Key(uint64_t number) { StoreBigEndian<uint64_t>(bytes, number); }
  operator std::string_view() const { return {bytes, sizeof bytes}; }  // NOLINT(google-explicit-constructor)

  char bytes[8];
};

struct Database {
  Database() {
    TestSession session(engine);
    tree = session.CreateTree();
    session.Run([&](Transaction& transaction) {
      for (int64_t index = 0; index < kRowCount; ++index) transaction.Insert(tree, Key(index), RowView(row));
    });
    session.Commit();
    engine.WaitForPurge();
  }

  const std::string row = MakeTestRow({"00000000", std::string(84, 'x')});
  memory::Accountant accountant;
  DiscardingVolume volume;
  io::LoopThread background_thread{"background"};
  buffer::BufferPool pool{volume, accountant, {.limit_bytes = 4 * kGiB, .max_limit_bytes = 4 * kGiB}};
  Engine engine{pool, volume, accountant, background_thread.GetLoop()};
  TreeId tree = 0;
};

Database& GetDatabase() {
  static Database database;
  return database;
}

// Each iteration is an autocommit statement.
template <typename Body>
void RunAutocommit(benchmark::State& state, TableLockMode mode, Body body) {
  Database& database = GetDatabase();
  SessionState session;
  std::mt19937_64 random(state.thread_index());
  for ([[maybe_unused]] auto iteration : state) {
    Transaction transaction(database.engine, session);
    const uint64_t random_value = random();
    RunStatement(transaction, [&] {
      transaction.LockTable(kTableId, mode);
      body(transaction, database.tree, random_value);
    });
    transaction.Commit();
  }
  state.SetItemsProcessed(state.iterations());
}

void IncrementRow(Transaction& transaction, TreeId tree, uint64_t key) {
  thread_local RowBuffer row;
  thread_local RowBuilder builder;
  transaction.LockRow(tree, Key(key), {}, &row);
  builder.Reset();
  Append<uint64_t>(builder.GetColumnBuffer(), Load<uint64_t>(row.GetRow().GetColumn(0).data()) + 1);
  builder.EndColumn();
  builder.CopyColumn(row.GetRow(), 1);
  transaction.Update(tree, Key(key), builder.Finish());
}

void PointRead(benchmark::State& state) {
  RowBuffer row;
  RunAutocommit(state, TableLockMode::kAccessShare,
                [&](Transaction& transaction, TreeId tree, uint64_t random) {
                  transaction.Get(tree, Key(random % kRowCount), row);
                });
}

void RangeOf50Rows(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kAccessShare,
                [](Transaction& transaction, TreeId tree, uint64_t random) {
                  Cursor cursor;
                  cursor.Open(transaction, tree, {Key(random % kRowCount), Key(random % kRowCount + 50)});
                  while (cursor.Next()) benchmark::DoNotOptimize(cursor.GetRow());
                });
}

void UpdateRandomRow(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kRowExclusive,
                [](Transaction& transaction, TreeId tree, uint64_t random) {
                  IncrementRow(transaction, tree, random % kRowCount);
                });
}

void UpdateHotRow(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kRowExclusive,
                [](Transaction& transaction, TreeId tree, uint64_t) { IncrementRow(transaction, tree, 0); });
}

void KeyShareOnHotRow(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kRowShare, [](Transaction& transaction, TreeId tree, uint64_t) {
    transaction.LockRow(tree, Key(1), {.mode = RowLockMode::kKeyShare, .view = ReadView::kCurrent});
  });
}

// A foreign key check of the parent, and then an update of its counter.
void KeyShareAndUpdateHotRow(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kRowExclusive, [](Transaction& transaction, TreeId tree, uint64_t) {
    transaction.LockRow(tree, Key(2), {.mode = RowLockMode::kKeyShare, .view = ReadView::kCurrent});
    IncrementRow(transaction, tree, 2);
  });
}

// Purge has to remove one entry for each iteration.
void InsertAndDelete(benchmark::State& state) {
  RunAutocommit(state, TableLockMode::kRowExclusive,
                [](Transaction& transaction, TreeId tree, uint64_t random) {
                  const Key key(random | uint64_t{1} << 63);
                  transaction.Put(tree, key, {});
                  transaction.Erase(tree, key);
                });
  if (state.thread_index() == 0)
    state.counters["undo_pages"] = GetDatabase().engine.GetStatistics().undo_page_count;
}

// Takes the first row of a queue of 100 and appends another. The argument keeps an old snapshot open.
void Queue(benchmark::State& state) {
  Engine& engine = GetDatabase().engine;
  TestSession old_reader(engine);
  const TreeId tree = old_reader.CreateTree();
  uint64_t next_key = 0;
  for (; next_key < 100; ++next_key) old_reader.Insert(tree, Key(next_key), "");
  old_reader.Commit();
  engine.WaitForPurge();
  if (state.range(0) != 0) old_reader.Get(tree, "");
  RunAutocommit(state, TableLockMode::kRowExclusive, [&](Transaction& transaction, TreeId, uint64_t) {
    Cursor cursor;
    cursor.Open(transaction, tree, {}, {.is_skip_locked = true});
    cursor.Next();
    transaction.LockRow(tree, cursor.GetKey(), {RowLockMode::kUpdate, WaitPolicy::kSkip});
    transaction.Delete(tree, cursor.GetKey());
    transaction.Insert(tree, Key(next_key++), {});
  });
}

BENCHMARK(PointRead)->Threads(1)->Threads(16)->UseRealTime();
BENCHMARK(RangeOf50Rows)->Threads(1)->Threads(16)->UseRealTime();
BENCHMARK(UpdateRandomRow)->Threads(1)->Threads(4)->Threads(16)->UseRealTime();
BENCHMARK(UpdateHotRow)->Threads(1)->Threads(4)->Threads(16)->UseRealTime();
BENCHMARK(KeyShareOnHotRow)->Threads(1)->Threads(16)->UseRealTime();
BENCHMARK(KeyShareAndUpdateHotRow)->Threads(16)->UseRealTime();
BENCHMARK(InsertAndDelete)->Threads(1)->Threads(16)->UseRealTime();
BENCHMARK(Queue)->Arg(0)->Arg(1)->Iterations(30000)->UseRealTime();

}  // namespace
}  // namespace tusker::transaction
