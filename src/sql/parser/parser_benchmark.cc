#include <benchmark/benchmark.h>

#include "sql/parser/literal_scanner.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

constexpr std::string_view kUpdate =
    "UPDATE ticket SET status = 'sold', order_id = 1234567 WHERE id = 7654321 AND event_id = 42";

void BenchmarkScanLiterals(benchmark::State& state) {
  ScannedStatement scanned;
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(ScanLiterals(kUpdate, scanned));
}
BENCHMARK(BenchmarkScanLiterals);

void BenchmarkParseStatements(benchmark::State& state) {
  memory::Arena arena;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(ParseStatements(kUpdate, arena));
    arena.Reset();
  }
}
BENCHMARK(BenchmarkParseStatements);

}  // namespace
}  // namespace tusker::sql
