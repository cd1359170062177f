#include <fmt/core.h>

#include "bench/load/background_task.h"
#include "bench/onsale/bulk_work.h"
#include "bench/onsale/disk_usage.h"
#include "bench/onsale/distributed_run.h"
#include "bench/onsale/disturbances.h"
#include "bench/onsale/login_role.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kIdleUnits = 2;
constexpr int kWindowSeconds = 5;
constexpr double kLatencyLimitMs = 10;

LoadPlan MakePlan(const BenchOptions& options) {
  const bool is_full = options.is_full_scale;
  const SaleParameters parameters(options);
  const double rate = parameters.rate;
  const int session_count = parameters.session_count;
  const int idle_session_count = std::min(session_count, 20);
  LoadPlan plan{{{"idle", options.ScaleSeconds(60, 3), 0, 0, idle_session_count},
                 {"ramp", options.ScaleSeconds(60, 10), 0, rate, session_count},
                 {"peak", options.ScaleSeconds(180, 12), rate, rate, session_count},
                 {"decay", options.ScaleSeconds(30, 5), rate, 0, session_count},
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
  if (options.variant == "login-storm") {
    // From 1% of the rate and of the sessions to all of both, within a second.
    plan.phases[0] = {"idle", options.ScaleSeconds(10, 3), rate / 100, rate / 100,
                      std::min(session_count, std::max(session_count / 100, plan.process_count))};
    plan.phases[1] = {"ramp", 1, rate / 100, rate, session_count};
  }
  // Only a bound: the peak ends with the last step.
  if (options.variant == "bulk" && options.peak_seconds == 0)
    plan.phases[2].duration_seconds = is_full ? 300 : 120;
  if (options.variant == "overload") {
    // --rate is the capacity. The clients give up quickly, so that recovery is not that of their own queues.
    const int step_seconds = options.peak_seconds > 0 ? options.peak_seconds : options.ScaleSeconds(15, 3);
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
    const LoadResult result = RunLoad(target, plan, *workload);
    Second peak = result.Merge(step_seconds, INT32_MAX);
    rows.push_back({{"units", units},
                    {"offered_per_second", rate},
                    {"transactions_per_second", peak.completed_count / step_seconds},
                    {"hit_percent", GetHitPercent(peak.server)},
                    {"compute_cores", peak.server.cpu_cores["compute"]},
                    {"gateway_cores", peak.server.cpu_cores["gateway"]},
                    {"client_cores", peak.server.cpu_cores["client"]}});
    report.CheckNoFailures(result, /*expected_codes=*/{"not_started"});
  }
  report.AddFigure("sizes", rows);
  return report;
}

void ValidateOptions(const BenchOptions& options) {
  if (options.style == "random-keys" && (options.machine_count > 1 || options.declares_counter ||
                                         options.variant == "long-report" || options.variant == "bulk")) {
    throw std::runtime_error(
        "--style random-keys excludes --machines, --counter, and the variants long-report and bulk");
  }
  if (options.machine_count > 1 &&
      (options.variant == "bulk" || options.variant == "rates" || options.variant == "login-storm"))
    throw std::runtime_error("--variant " + options.variant + " excludes --machines");
  if (options.is_scheduled && (options.variant == "rates" || options.variant == "sizes"))
    throw std::runtime_error("--variant " + options.variant + " excludes --scheduled");
  if (options.variant != "waves" && (options.skips_schedule || !options.pauses_seconds.empty()))
    throw std::runtime_error("--no-schedule and --pauses need --variant waves");
  if (options.hot_bytes > 0 && (options.style == "random-keys" || options.style.starts_with("orm-")))
    throw std::runtime_error("--style " + options.style + " excludes --hot-mib");
}

void AddFaultFigures(const LoadResult& result, int fault_second, Report& report) {
  report.AddFigure("worst_window_p99_ms_before_fault",
                   result.FindWorstWindow(kWindowSeconds, 0, fault_second).first);
  report.AddFigure("worst_window_p99_ms_after_fault",
                   result.FindWorstWindow(kWindowSeconds, fault_second).first);
  report.AddFigure("seconds_until_p99_stays_under_10_ms",
                   MeasureRecoverySeconds(result, fault_second, kLatencyLimitMs));
  report.AddFigure("longest_commit_gap_ms", result.FindLongestCommitGapMs(fault_second));
  report.AddFigure("idle_disconnects", result.idle_disconnect_count);
}

void AddSessionFigures(const LoadPlan& plan, const LoadResult& result, Report& report) {
  const int session_count = plan.phases[2].end_session_count;
  const int opened_count = result.Merge(0, INT32_MAX).session_count;
  report.AddCheck("every session opened", opened_count >= session_count,
                  fmt::format("{} of {}", opened_count, session_count));
  const auto first_full_second =
      std::find_if(result.seconds.begin(), result.seconds.end(),
                   [&](const Second& second) { return second.session_count >= session_count; });
  report.AddFigure("seconds_to_open_all_sessions",
                   first_full_second - result.seconds.begin() + 1 - plan.GetStartSecond("ramp"));
}

// The sessions log in as a role of their own.
LoadResult RunLoginStorm(const Target& target, LoadPlan plan, SaleWorkload& workload, Report& report) {
  const LoginRole role(target.GetUrl());
  plan.session_url = role.GetUrl();
  LoadResult result = RunLoad(target, plan, workload);
  report.AddFigure("login_seconds",
                   static_cast<double>(result.last_connect_delay_ns) / kSecond - plan.GetStartSecond("ramp"));
  report.AddFigure("tls_sessions", result.tls_session_count);
  return result;
}

// The peak ends with the last step.
LoadResult RunBesideBulkWork(const Target& target, const BenchOptions& options, const LoadPlan& plan,
                             SaleWorkload& workload, const std::vector<BulkStepResult>& idle_steps,
                             Report& report) {
  const int peak_second = plan.GetStartSecond("peak");
  const int first_step_second =
      peak_second + std::clamp(static_cast<int>(5 * options.time_scale), 1, plan.phases[2].duration_seconds);
  std::vector<BulkStepResult> peak_steps;
  const auto run_steps = [&](const std::atomic<bool>& /*is_stopping*/) {
    peak_steps = RunBulkSteps(target, options, /*gap_ns=*/std::llround(2 * options.time_scale * kSecond));
  };
  std::optional<BackgroundTask> task;
  LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index + 1 == first_step_second) task.emplace(run_steps);
    return !task || !task->HasFinished();
  });
  task->Join();
  report.AddFigure("worst_second_p99_ms_before_steps",
                   result.FindWorstWindow(1, peak_second, first_step_second).first);
  AddBulkFigures(idle_steps, peak_steps, result, report);
  return result;
}

// The variant's disturbance, if it has one, lasts for the middle third of the peak.
LoadResult RunWithDisturbance(const Target& target, const BenchOptions& options, const LoadPlan& plan,
                              SaleWorkload& workload, Report& report) {
  const int peak_seconds = plan.phases[2].duration_seconds;
  const int fault_second = plan.GetStartSecond("peak") + peak_seconds / 3;
  const Disturbance disturbance = FindDisturbance(options.variant);
  std::optional<BackgroundTask> fault;
  const auto observe_second = [&](int index, const Second& second) {
    if (disturbance != nullptr && index + 1 == fault_second)
      fault.emplace([&](const std::atomic<bool>& is_stopping) { disturbance(target, is_stopping, report); });
    if (fault && index + 1 == fault_second + peak_seconds / 3) fault->RequestStop();
    // The small run ends as soon as there is nothing left to watch.
    const bool is_settled = second.server.units <= std::max(kIdleUnits, options.fixed_units);
    return options.is_full_scale || plan.machine_count > 1 || index < plan.GetStartSecond("after") + 2 ||
           !is_settled;
  };
  LoadResult result = RunSale(target, plan, workload, observe_second);
  if (fault) {
    fault->Join();
    AddFaultFigures(result, fault_second, report);
  }
  return result;
}

}  // namespace

Report RunOnSale(const BenchOptions& options) {
  ValidateOptions(options);
  if (options.variant == "sizes") return MeasureThroughputBySize(options);
  if (options.variant == "waves") return RunPresale(options);
  if (options.variant == "rates") return RunRateSearch(options);
  const SaleParameters parameters(options);
  const LoadPlan plan = MakePlan(options);
  const Target target(options);
  RequireDisturbanceSupport(target, options.variant);
  if (target.IsManaged()) target.SetBounds(1, 64, /*waits=*/false);
  const auto workload = PrepareSale(target.GetUrl(), options, plan.GetExpectedTransactionCount());
  Report report("onsale");
  report.AddFigure("database_mib", ReadDatabaseBytes(target.GetUrl()) / kMiB);
  if (options.variant == "load") return report;
  const auto get_largest_units = [&] { return std::min(parameters.max_units, target.GetHostUnits()); };
  std::vector<BulkStepResult> idle_steps;
  if (options.variant == "bulk") {
    // Growing during the steps would lengthen the times that those of the peak are compared with.
    if (target.IsManaged()) target.SetBounds(get_largest_units(), parameters.max_units, /*waits=*/true);
    idle_steps = RunBulkSteps(target, options, /*gap_ns=*/std::llround(options.time_scale * kSecond));
  }
  if (target.IsManaged()) {
    // The sale starts from a database that has long been idle, not from what the load left in its cache.
    target.SetBounds(1, kIdleUnits, /*waits=*/true);
    target.SetBounds(parameters.min_units, parameters.max_units, /*waits=*/true);
  }
  std::string schedule_path;
  if (options.is_scheduled) {
    schedule_path =
        CreateSchedule(target, get_largest_units(), plan.GetDurationSeconds(), workload->GetPrewarmSql());
    io::SleepFor(std::llround(kPrewarmAllowanceSeconds * options.time_scale * kSecond));
  }

  workload->PrepareDatabase(target.GetUrl());
  WaitUntilStartTime(options);
  const int64_t start_log_position = ReadLogPosition(target.GetUrl());
  const LoadResult result =
      options.variant == "bulk" ? RunBesideBulkWork(target, options, plan, *workload, idle_steps, report)
      : options.variant == "login-storm" ? RunLoginStorm(target, plan, *workload, report)
                                         : RunWithDisturbance(target, options, plan, *workload, report);
  if (options.is_scheduled) target.GetApi().Call("DELETE", schedule_path);

  report.AddLoad(result);
  workload->AddLatencyFigures(result, report);
  const int peak_second = plan.GetStartSecond("peak");
  nlohmann::ordered_json cost = DescribeTransactionCost(
      result, peak_second,
      std::min<int>(peak_second + plan.phases[2].duration_seconds, std::ssize(result.seconds)));
  cost["log_bytes"] = (ReadLogPosition(target.GetUrl()) - start_log_position) /
                      std::max<uint64_t>(result.Merge(0, INT32_MAX).completed_count, 1);
  report.AddFigure("per_transaction", cost);
  if (options.local_cluster) AddDiskFigures(target, report);
  if (const std::optional<int> seconds =
          MeasureShrinkSeconds(result, plan.GetStartSecond("after"), kIdleUnits))
    report.AddFigure("seconds_to_shrink_to_2_units", *seconds);
  AddSessionFigures(plan, result, report);
  if (options.variant == "overload") {
    report.AddFigure("seconds_until_p99_stays_under_10_ms",
                     MeasureRecoverySeconds(result, plan.GetStartSecond("recovery"), kLatencyLimitMs));
    report.CheckNoFailures(result, /*expected_codes=*/{"not_started"});
  } else if (options.variant == "kill-compute" || options.variant == "lose-host") {
    report.CheckNoFailures(result, /*expected_codes=*/{"crash_rollback", "08007", "not_started"});
  } else {
    report.CheckNoFailures(result);
  }
  workload->CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
