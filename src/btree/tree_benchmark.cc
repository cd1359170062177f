#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "buffer/testing/null_volume.h"
#include "common/checksum.h"
#include "memory/accountant.h"

namespace tusker::btree {
namespace {

constexpr uint64_t kKeyCount = 3'000'000;

struct Key {
  explicit Key(uint64_t number) { StoreBigEndian<uint64_t>(bytes, number); }
  std::string_view GetView() const { return {bytes, sizeof bytes}; }

  char bytes[8];
};

// 300 MB of 100-byte entries.
struct Database {
  Database() {
    buffer::MiniTransaction mini_transaction(pool);
    Tree::CreateAt(mini_transaction, tree.GetRootPage());
    mini_transaction.Commit();
    const std::string value(86, 'v');
    for (uint64_t number = 0; number < kKeyCount; ++number) tree.Put(Key(number).GetView(), value);
  }

  buffer::NullVolume volume;
  memory::Accountant accountant;
  buffer::BufferPool pool{volume, accountant, {.limit_bytes = kGiB}};
  Tree tree{pool, buffer::kFirstTransactionPage};
};

const Tree& GetTree() {
  static const Database database;
  return database.tree;
}

// The argument is the number of keys that are accessed.
template <typename Operation>
void RunOnRandomKeys(benchmark::State& state, Operation operation) {
  const Tree& tree = GetTree();
  uint64_t seed = static_cast<uint64_t>(state.thread_index()) << 40;
  for ([[maybe_unused]] auto iteration : state)
    operation(tree, Key(HashInteger(++seed) % state.range(0)).GetView());
  state.SetItemsProcessed(state.iterations());
}

void BenchmarkGet(benchmark::State& state) {
  std::string value;
  RunOnRandomKeys(state, [&](const Tree& tree, std::string_view key) { tree.Get(key, value); });
}

void BenchmarkRangeOf50(benchmark::State& state) {
  RunOnRandomKeys(state, [](const Tree& tree, std::string_view key) {
    Cursor cursor(tree);
    bool is_valid = cursor.SeekAtOrAfter(key);
    for (int step = 1; step < 50 && is_valid; ++step) {
      benchmark::DoNotOptimize(cursor.GetEntry().value.data());
      is_valid = cursor.Next();
    }
  });
}

void BenchmarkUpdate(benchmark::State& state) {
  std::string value;
  RunOnRandomKeys(state, [&](const Tree& tree, std::string_view key) {
    EntryEditor editor(tree, key);
    value = editor.GetEntry().value;
    ++value[3];
    ++value[60];
    editor.Put(value);
  });
}

// What `UPDATE ... WHERE key = $1` does: find the row, lock it, change it.
void BenchmarkFindLockUpdate(benchmark::State& state) {
  std::string value;
  RunOnRandomKeys(state, [&](const Tree& tree, std::string_view key) {
    tree.Get(key, value);
    tree.Get(key, value);
    ++value[3];
    tree.Put(key, value);
  });
}

void ConfigureBenchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(10'000)->Arg(kKeyCount)->Threads(1)->Threads(16)->UseRealTime();
}

BENCHMARK(BenchmarkGet)->Apply(ConfigureBenchmark);
BENCHMARK(BenchmarkRangeOf50)->Apply(ConfigureBenchmark);
BENCHMARK(BenchmarkFindLockUpdate)->Apply(ConfigureBenchmark);
BENCHMARK(BenchmarkUpdate)->Apply(ConfigureBenchmark);

}  // namespace
}  // namespace tusker::btree
