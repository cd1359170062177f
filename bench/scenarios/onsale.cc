#include <absl/time/clock.h>
#include <fmt/core.h>

#include <future>

#include "bench/onsale/distributed_run.h"
#include "bench/onsale/disturbances.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kIdleUnits = 2;
constexpr int kWindowSeconds = 5;
constexpr int64_t kOverloadQueueDelayNs = 100 * kMillisecond;

LoadPlan MakePlan(const BenchOptions& options) {
  const bool is_full = options.is_full_scale;
  const SaleParameters parameters(options);
  const double rate = parameters.rate;
  const int session_count = parameters.session_count;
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
  plan.machine_count = options.machine_count;
  if (options.peak_seconds > 0) plan.phases[2].duration_seconds = options.peak_seconds;
  if (options.ramp_seconds > 0) plan.phases[1].duration_seconds = options.ramp_seconds;
  if (options.variant != "plain") {
    plan.phases[0].duration_seconds = 1;
    plan.phases.resize(3);
  }
  if (options.variant == "step") {
    // The sessions open while nothing runs, and then the whole load arrives at once.
    plan.phases[1].end_rate = 0;
  }
  if (options.variant == "overload") {
    // --rate is the capacity. The clients give up quickly, so that recovery is not that of their own queues.
    const int step_seconds = options.peak_seconds > 0 ? options.peak_seconds : scale(15, 3);
    plan.phases[1].end_rate = rate / 2;
    plan.phases.resize(2);
    for (const auto& [name, factor] : {std::pair("half", 0.5),
                                       {"0.8x", 0.8},
                                       {"peak", 1},
                                       {"1.2x", 1.2},
                                       {"double", 2},
                                       {"recovery", 0.5}}) {
      plan.phases.push_back({name, step_seconds, factor * rate, factor * rate, session_count});
    }
    plan.process_count = ChooseProcessCount(options, session_count, 2 * rate);
    plan.max_queue_delay_ns = kOverloadQueueDelayNs;
  }
  return plan;
}

int64_t ReadLogPosition(const std::string& url) {
  const std::string lsn = Connection(url).Execute("SELECT pg_current_wal_lsn()").GetText();
  return (std::stoll(lsn, nullptr, 16) << 32) + std::stoll(lsn.substr(lsn.find('/') + 1), nullptr, 16);
}

void WaitUntilStartTime(const BenchOptions& options) {
  if (!options.start_time) return;
  const absl::Duration delay = *options.start_time - absl::Now();
  if (delay < absl::ZeroDuration())
    throw std::runtime_error("the data was ready only " + absl::FormatDuration(-delay) + " after --start-at");
  io::SleepFor(absl::ToInt64Nanoseconds(delay));
}

// Runs a disturbance on a thread of its own. The destructor undoes it.
class DisturbanceThread {
 public:
  DisturbanceThread(Disturbance disturbance, const Target& target, Report& report)
      : result_(std::async(std::launch::async, disturbance, std::cref(target), std::cref(is_stopping_),
                           std::ref(report))) {}
  ~DisturbanceThread() { RequestStop(); }

  void RequestStop() { is_stopping_ = true; }
  // Throws what the disturbance threw.
  void Join() {
    RequestStop();
    result_.get();
  }

 private:
  std::atomic<bool> is_stopping_{false};
  std::future<void> result_;
};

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

// Offers each size more than it can serve, from a number of sessions that grows with the size.
Report MeasureThroughputBySize(const BenchOptions& options) {
  constexpr int kOfferedRatePerUnit = 6000;
  constexpr int kSessionsPerUnit = 32;
  const int step_seconds = options.peak_seconds > 0 ? options.peak_seconds : options.is_full_scale ? 6 : 2;
  const Target target(options);
  const int max_units = options.fixed_units > 0 ? options.fixed_units : target.GetAvailableUnits();
  Report report("onsale");
  nlohmann::ordered_json rows;
  for (int units = max_units; units >= 1; units /= 2) {
    const double rate =
        std::min<double>(kOfferedRatePerUnit * units, options.rate > 0 ? options.rate : 250000);
    const int session_count = kSessionsPerUnit * units;
    const LoadPlan plan{{{"warm-up", step_seconds, rate, rate, session_count},
                         {"peak", step_seconds, rate, rate, session_count}},
                        ChooseProcessCount(options, session_count, rate),
                        kOverloadQueueDelayNs};
    target.SetBounds(max_units, max_units, /*waits=*/true);
    const auto workload = PrepareSale(target.GetUrl(), options, plan.GetExpectedTransactionCount());
    target.SetBounds(units, units, /*waits=*/true);
    workload->PrepareDatabase(target.GetUrl());
    LoadResult result = RunLoad(target, plan, *workload);
    Second peak = result.Merge(step_seconds, INT32_MAX);
    rows.push_back({{"units", units},
                    {"offered_per_second", rate},
                    {"transactions_per_second", peak.completed_count / step_seconds},
                    {"hit_percent", GetHitPercent(peak.server)},
                    {"compute_cores", peak.server.cpu_cores["compute"]},
                    {"gateway_cores", peak.server.cpu_cores["gateway"]},
                    {"client_cores", peak.server.cpu_cores["client"]}});
    result.errors.erase("not_started");
    report.CheckNoFailures(result);
  }
  report.AddFigure("sizes", rows);
  return report;
}

}  // namespace

Report RunOnSale(const BenchOptions& options) {
  if (options.style == "random-keys" &&
      (options.machine_count > 1 || options.declares_counter || options.variant == "long-report"))
    throw std::runtime_error("--style random-keys excludes --machines, --counter and --variant long-report");
  if (options.variant == "sizes") return MeasureThroughputBySize(options);
  const LoadPlan plan = MakePlan(options);
  const Target target(options);
  if (options.variant.starts_with("kill-") || options.variant == "slow-node") target.GetLocalCluster();
  if (target.IsManaged()) target.SetBounds(1, 64, /*waits=*/false);
  const auto workload = PrepareSale(target.GetUrl(), options, plan.GetExpectedTransactionCount());
  Report report("onsale");
  report.AddFigure(
      "database_mib",
      Connection(target.GetUrl()).Execute("SELECT pg_database_size(current_database())").GetInteger() / kMiB);
  if (options.variant == "load") return report;
  if (target.IsManaged()) {
    // The sale starts from a database that has long been idle, not from what the load left in its cache.
    target.SetBounds(1, kIdleUnits, /*waits=*/true);
    const SaleParameters parameters(options);
    target.SetBounds(parameters.min_units, parameters.max_units,
                     /*waits=*/true);
  }

  const int peak_seconds = plan.phases[2].duration_seconds;
  const int fault_second = plan.GetStartSecond("peak") + peak_seconds / 3;
  const Disturbance disturbance = FindDisturbance(options.variant);
  std::optional<DisturbanceThread> fault;
  const auto observe_second = [&](int index, const Second& second) {
    if (disturbance != nullptr && index + 1 == fault_second) fault.emplace(disturbance, target, report);
    if (fault && index + 1 == fault_second + peak_seconds / 3) fault->RequestStop();
    // The small run ends as soon as there is nothing left to watch.
    const bool is_settled = second.server.units <= std::max(kIdleUnits, options.fixed_units);
    return options.is_full_scale || plan.machine_count > 1 || index < plan.GetStartSecond("after") + 2 ||
           !is_settled;
  };
  workload->PrepareDatabase(target.GetUrl());
  WaitUntilStartTime(options);
  const int64_t start_log_position = ReadLogPosition(target.GetUrl());
  LoadResult result = plan.machine_count > 1
                          ? LeadOnSale(target, plan, dynamic_cast<OnSaleWorkload&>(*workload), observe_second)
                          : RunLoad(target, plan, *workload, observe_second);
  if (fault) fault->Join();

  report.AddLoad(result);
  workload->AddLatencyFigures(result, report);
  const int peak_start_second = plan.GetStartSecond("peak");
  nlohmann::ordered_json cost =
      DescribeTransactionCost(result, peak_start_second, peak_start_second + peak_seconds);
  cost["log_bytes"] = (ReadLogPosition(target.GetUrl()) - start_log_position) /
                      std::max<uint64_t>(result.Merge(0, INT32_MAX).completed_count, 1);
  report.AddFigure("per_transaction", cost);
  AddSizeFigures(plan, result, report);
  if (disturbance != nullptr) {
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
  const auto first_full_second =
      std::find_if(result.seconds.begin(), result.seconds.end(),
                   [&](const Second& second) { return second.session_count >= session_count; });
  report.AddFigure("seconds_to_open_all_sessions",
                   first_full_second - result.seconds.begin() + 1 - plan.GetStartSecond("ramp"));
  if (options.variant == "overload") {
    report.AddFigure("seconds_until_p99_stays_under_10_ms",
                     MeasureRecoverySeconds(result, plan.GetStartSecond("recovery")));
    result.errors.erase("not_started");
  }
  if (options.variant != "kill-compute") report.CheckNoFailures(result);
  workload->CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
