#include <fmt/core.h>

#include <csignal>
#include <future>

#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kIdleUnits = 2;
constexpr int kWindowSeconds = 5;

LoadPlan MakePlan(const BenchOptions& options) {
  const bool is_full = options.is_full_scale;
  const double rate = options.rate > 0 ? options.rate : is_full ? 40000 : 4000;
  const int session_count = options.session_count > 0 ? options.session_count : is_full ? 20000 : 1000;
  const int idle_session_count = std::min(session_count, 20);
  const auto scale = [&](int full_seconds, int small_seconds) {
    return std::max(1, static_cast<int>((is_full ? full_seconds : small_seconds) * options.time_scale));
  };
  LoadPlan plan{{{"idle", scale(60, 3), 0, 0, idle_session_count},
                 {"ramp", scale(60, 10), 0, rate, session_count},
                 {"peak", scale(180, 12), rate, rate, session_count},
                 {"decay", scale(30, 5), rate, 0, session_count},
                 {"after", is_full ? 150 : 120, 0, 0, session_count}},
                ChooseProcessCount(options, session_count, rate)};
  if (options.peak_seconds > 0) plan.phases[2].duration_seconds = options.peak_seconds;
  if (options.variant != "plain") {
    plan.phases[0].duration_seconds = 1;
    plan.phases.resize(3);
  }
  return plan;
}

// Stops the nodes of a zone other than the compute's, or starts them again.
void SetZoneRunning(admin::LocalCluster cluster, bool is_running) {
  for (const admin::LocalNode& node : cluster.GetNodes()) {
    if (node.zone != "c" || (node.role != "storage" && node.role != "etcd")) continue;
    is_running ? cluster.StartNode(node) : cluster.StopNode(node);
  }
}

void AddSizeFigures(const LoadPlan& plan, const LoadResult& result, Report& report) {
  const int load_end_second = plan.GetStartSecond("after");
  for (int second = load_end_second; second < static_cast<int>(result.seconds.size()); ++second) {
    const int units = result.seconds[second].server.units;
    if (units == 0 || units > kIdleUnits) continue;
    report.AddFigure("seconds_to_shrink_to_2_units", second + 1 - load_end_second);
    break;
  }
}

// For how many seconds after `fault_second` the p99 of a second was last above 10 ms.
int MeasureRecoverySeconds(const LoadResult& result, int fault_second) {
  int last_slow_second = fault_second - 1;
  for (int second = fault_second; second < static_cast<int>(result.seconds.size()); ++second) {
    if (result.seconds[second].GetAllLatencies().GetQuantileMs(0.99) > 10) last_slow_second = second;
  }
  return last_slow_second + 1 - fault_second;
}

}  // namespace

Report RunOnSale(const BenchOptions& options) {
  const LoadPlan plan = MakePlan(options);
  const Target target(options);
  if (options.variant.starts_with("kill-")) target.GetLocalCluster();
  if (target.IsManaged()) target.SetBounds(1, 64, /*waits=*/false);
  const Dataset dataset =
      PrepareDataset(target.GetUrl(), DatasetShape::ForScale(options.is_full_scale, options.data_bytes),
                     plan.GetExpectedTransactionCount());
  Report report("onsale");
  report.AddFigure(
      "database_mib",
      Connection(target.GetUrl()).Execute("SELECT pg_database_size(current_database())").GetInteger() / kMiB);
  if (target.IsManaged()) {
    // The sale starts from a database that has long been idle, not from what the load left in its cache.
    target.SetBounds(1, kIdleUnits, /*waits=*/true);
    target.SetBounds(std::max(1, options.fixed_units), options.fixed_units > 0 ? options.fixed_units : 64,
                     /*waits=*/true);
  }

  const int peak_seconds = plan.phases[2].duration_seconds;
  const int fault_second = plan.GetStartSecond("peak") + peak_seconds / 3;
  std::future<void> fault;
  const auto observe_second = [&](int index, const Second& second) {
    if (options.variant == "kill-compute" && index + 1 == fault_second) {
      if (const int pid = target.GetComputePid(); pid != 0) kill(pid, SIGKILL);
    }
    if (options.variant == "kill-zone" &&
        (index + 1 == fault_second || index + 1 == fault_second + peak_seconds / 3)) {
      if (fault.valid()) fault.get();
      fault =
          std::async(std::launch::async, SetZoneRunning, target.GetLocalCluster(), index + 1 > fault_second);
    }
    // The small run ends as soon as there is nothing left to watch.
    const bool is_settled = second.server.units <= std::max(kIdleUnits, options.fixed_units);
    return options.is_full_scale || index < plan.GetStartSecond("after") + 2 || !is_settled;
  };
  OnSaleWorkload workload(dataset, plan.GetExpectedTransactionCount());
  const LoadResult result = RunLoad(target, plan, workload, observe_second);
  if (fault.valid()) fault.get();

  report.AddLoad(result);
  AddSizeFigures(plan, result, report);
  if (options.variant.starts_with("kill-")) {
    report.AddFigure("worst_window_p99_ms_before_fault",
                     result.FindWorstWindow(kWindowSeconds, 0, fault_second).first);
    report.AddFigure("worst_window_p99_ms_after_fault",
                     result.FindWorstWindow(kWindowSeconds, fault_second).first);
    report.AddFigure("seconds_until_p99_stays_under_10_ms", MeasureRecoverySeconds(result, fault_second));
  }
  const int session_count = plan.phases[2].end_session_count;
  const int opened_count = result.Merge(0, INT32_MAX).session_count;
  report.AddCheck("every session opened", opened_count >= session_count,
                  fmt::format("{} of {}", opened_count, session_count));
  if (options.variant != "kill-compute") report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
