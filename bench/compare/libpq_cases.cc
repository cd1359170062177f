// The cases that this program drives itself.
#include <fmt/compile.h>
#include <fmt/format.h>

#include "bench/compare/comparison.h"
#include "bench/onsale/onsale_workload.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

using enum SystemKind;

constexpr int kGroupCount = 1000;
constexpr double kMaxP99Ms = 10;
constexpr int kPeerStartRate = 5000;

Work TimeRows(int64_t row_count, const std::function<void()>& run) {
  const int64_t start_ns = io::GetMonotonicNs();
  run();
  const auto count = static_cast<double>(row_count);
  return {count, count * kSecond / static_cast<double>(io::GetMonotonicNs() - start_ns)};
}

void AppendBulkRow(int64_t id, std::string& output) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{0}\t{1}\t{2}\tcustomer-{1}@example.com\n"), id,
                 id * 2654435761 % 1000000007, id % kGroupCount);
}

// Returns the worst 5-second p99 after a warm-up, or infinity if a transaction failed.
double RunOnSaleAtRate(const Comparison& comparison, const System& system, double rate, int session_count) {
  BenchOptions options = comparison.GetOptions();
  options.url = system.url;
  options.api = nullptr;
  options.local_cluster.reset();
  const int warm_up_seconds = std::max(1, comparison.GetRunSeconds() / 3);
  const LoadPlan plan{{{"warm-up", warm_up_seconds, rate / 4, rate, session_count},
                       {"peak", comparison.GetRunSeconds(), rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate)};
  const Dataset dataset =
      PrepareDataset(system.url, DatasetShape::ForOptions(options), plan.GetExpectedTransactionCount());
  OnSaleWorkload workload(dataset, plan.GetExpectedTransactionCount(), options.style);
  workload.PrepareDatabase(system.url);
  const LoadResult result = RunLoad(Target(options), plan, workload);
  return result.errors.empty() ? result.FindWorstWindow(5, warm_up_seconds).first : INFINITY;
}

}  // namespace

void CompareBulkWork(Comparison& comparison) {
  const int64_t row_count = comparison.GetOptions().is_full_scale ? 4'000'000 : 200'000;
  comparison.Measure("copy_rows", {kTusker, kPeer}, [&](const System& system) {
    Connection connection(system.url);
    connection.Execute("DROP TABLE IF EXISTS bulk");
    connection.Execute("CREATE TABLE bulk (id bigint PRIMARY KEY, code bigint, class int, email text)");
    return TimeRows(row_count,
                    [&] { connection.CopyRows("COPY bulk FROM STDIN", 1, row_count, AppendBulkRow); });
  });
  comparison.Prepare([](const System& system) { Connection(system.url).Execute("VACUUM ANALYZE bulk"); });
  comparison.Measure("index_rows", {kTusker, kPeer}, [&](const System& system) {
    Connection connection(system.url);
    const Work work =
        TimeRows(row_count, [&] { connection.Execute("CREATE INDEX bulk_by_code ON bulk (code)"); });
    connection.Execute("DROP INDEX bulk_by_code");
    return work;
  });
  bool are_counts_right = true;
  comparison.Measure("aggregate_rows", {kTusker, kPeer}, [&](const System& system) {
    Connection connection(system.url);
    return TimeRows(row_count, [&] {
      const QueryResult groups =
          connection.Execute("SELECT count(*), sum(code), max(email) FROM bulk GROUP BY class");
      are_counts_right &=
          groups.GetRowCount() == kGroupCount && groups.GetInteger() == row_count / kGroupCount;
    });
  });
  comparison.GetReport().AddCheck("the aggregate counted every copied row", are_counts_right, "");
  comparison.Prepare([](const System& system) { Connection(system.url).Execute("DROP TABLE bulk"); });
}

// Raises the rate in steps of a fifth until two steps in a row miss the p99. At each rate, the peer may try
// several numbers of sessions.
void CompareOnSale(Comparison& comparison) {
  const BenchOptions& options = comparison.GetOptions();
  comparison.Prepare(
      [&](const System& system) { PrepareDataset(system.url, DatasetShape::ForOptions(options), 1); });
  for (const SystemKind kind : {kTusker, kPeer}) {
    const System system = comparison.Select(kind);
    nlohmann::ordered_json figure = {{"highest_rate", 0}};
    int rate = kind == kTusker && options.rate > 0 ? static_cast<int>(options.rate) : kPeerStartRate;
    const std::vector<int> session_counts =
        kind == kPeer ? std::vector{256, 96}
                      : std::vector{options.session_count > 0 ? options.session_count : 2000};
    for (int miss_count = 0; miss_count < 2; rate += rate / 5) {
      double p99_ms = INFINITY;
      for (const int session_count : session_counts) {
        if (p99_ms > kMaxP99Ms)
          p99_ms = std::min(p99_ms, RunOnSaleAtRate(comparison, system, rate, session_count));
      }
      figure["p99_ms_by_rate"][std::to_string(rate)] = p99_ms;
      miss_count = p99_ms <= kMaxP99Ms ? 0 : miss_count + 1;
      if (miss_count == 0) figure["highest_rate"] = rate;
    }
    comparison.GetReport().AddFigure("onsale_" + system.name, figure);
  }
}

}  // namespace tusker::bench
