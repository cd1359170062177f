// `growth --variant warming`: prewarms a table into an empty pool, while a load misses in that table.
#include <fmt/core.h>

#include "bench/accounts/account_workload.h"
#include "bench/load/background_task.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kColdSeconds = 2;
constexpr int kMaxWarmingSeconds = 600;

int64_t ReadStatus(Connection& connection, const char* column) {
  return connection.Execute(fmt::format("SELECT {} FROM tusker_status", column)).GetInteger();
}

}  // namespace

Report RunWarming(const BenchOptions& options) {
  const Target target(options);
  const int units = options.fixed_units > 0 ? options.fixed_units : options.is_full_scale ? 64 : 8;
  RequireUnits(target, units);
  target.SetBounds(units, units, /*waits=*/true);
  Connection connection(target.GetUrl());
  const int64_t table_bytes = ReadStatus(connection, "buffer_pool_limit_bytes") * 3 / 4;
  AccountWorkload workload(target.GetUrl(), PrepareAccounts(target.GetUrl(), table_bytes), [](double) {
    return AccessPattern{.write_share = 0.1, .cold_read_share = 1, .cold_write_share = 1};
  });
  CoolDown(target, units, units);

  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 10000 : 500;
  const int session_count = options.session_count > 0 ? options.session_count
                            : options.is_full_scale   ? 1000
                                                      : 50;
  const LoadPlan plan{{{"cold", kColdSeconds, rate, rate, session_count},
                       {"warming", kMaxWarmingSeconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate)};
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  int64_t start_pool_bytes = 0;
  int64_t end_pool_bytes = 0;
  const auto prewarm_table = [&](const std::atomic<bool>& /*is_stopping*/) {
    start_pool_bytes = ReadStatus(connection, "buffer_pool_bytes");
    start_ns = io::GetMonotonicNs();
    connection.Execute("SELECT tusker_prewarm('accounts')");
    end_ns = io::GetMonotonicNs();
    end_pool_bytes = ReadStatus(connection, "buffer_pool_bytes");
  };
  std::optional<BackgroundTask> prewarming;
  int finished_second_count = 0;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index + 1 == kColdSeconds) prewarming.emplace(prewarm_table);
    // The last second is wholly after the prewarming.
    return !prewarming || !prewarming->HasFinished() || ++finished_second_count < 2;
  });
  prewarming->Join();

  Report report("growth");
  report.AddLoad(result);
  const double warmed_mib = static_cast<double>(end_pool_bytes - start_pool_bytes) / kMiB;
  const double warming_seconds = static_cast<double>(end_ns - start_ns) / kSecond;
  report.AddFigure("warmed_mib", warmed_mib);
  report.AddFigure("warming_seconds", warming_seconds);
  report.AddFigure("warming_mib_per_second", warmed_mib / warming_seconds);
  report.AddFigure("p99_ms_before_warming", result.FindWorstWindow(1, kColdSeconds - 1, kColdSeconds).first);
  report.AddFigure("worst_second_p99_ms_while_warming", result.FindWorstWindow(1, kColdSeconds).first);
  report.AddFigure("hit_percent_after_warming", GetHitPercent(result.seconds.back().server));
  report.AddCheck("the pool holds the table", end_pool_bytes >= table_bytes * 9 / 10,
                  fmt::format("{} of {} MiB", end_pool_bytes / kMiB, table_bytes / kMiB));
  report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
