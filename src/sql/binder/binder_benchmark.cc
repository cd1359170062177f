// What a statement with literals costs before it is planned or run, with and without a cached template.
#include <benchmark/benchmark.h>

#include "sql/binder/binder.h"
#include "sql/binder/testing/sample_catalog.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

constexpr std::string_view kUpdate =
    "UPDATE a SET name = 'sold', price = price + 12.50 WHERE id = 7654321 AND name = 'free'";
constexpr Oid kSearchPath[] = {kPublicSchemaOid};

const ast::Query& ParseUpdate(memory::Arena& arena) {
  return *ParseStatements(kUpdate, arena)[0]->As<ast::QueryStatement>().query;
}

void BenchmarkParseAndBind(benchmark::State& state) {
  FunctionContext functions;
  const BindContext context{MakeSampleCatalog(), kSearchPath, functions};
  memory::Arena arena;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(BindQuery(ParseUpdate(arena), context));
    arena.Reset();
  }
}
BENCHMARK(BenchmarkParseAndBind);

void BenchmarkScanAndMatch(benchmark::State& state) {
  FunctionContext functions;
  memory::Arena arena;
  ScannedStatement scanned;
  TUSKER_CHECK(ScanLiterals(kUpdate, scanned));
  const auto statement = BindQuery(ParseUpdate(arena), {MakeSampleCatalog(), kSearchPath, functions},
                                   {.literals = scanned.literals});
  for ([[maybe_unused]] auto iteration : state) {
    TUSKER_CHECK(ScanLiterals(kUpdate, scanned) && statement->literal_template.Matches(scanned.literals));
    benchmark::DoNotOptimize(statement->literal_template.MakeParameters(scanned.literals, functions, arena));
    arena.Reset();
  }
}
BENCHMARK(BenchmarkScanAndMatch);

}  // namespace
}  // namespace tusker::sql
