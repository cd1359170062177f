// `onsale --variant waves`: a presale, whose buyers arrive in waves with long pauses between them.
#include <fmt/core.h>

#include "bench/load/background_task.h"
#include "bench/onsale/disk_usage.h"
#include "bench/onsale/distributed_run.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kIdleUnits = 2;
constexpr int kWindowSeconds = 5;
constexpr double kLatencyLimitMs = 10;
constexpr double kPauseRateFraction = 0.01;
// The time within which the size should return to kIdleUnits.
constexpr int kFullScaleTailSeconds = 360;
constexpr int64_t kWarmingTimeoutNs = 3600 * kSecond;

struct Wave {
  int pause_seconds;  // Before it.
  int start_second;
  int end_second;
};

struct PresalePlan {
  LoadPlan load;
  std::vector<Wave> waves;
};

PresalePlan MakePlan(const BenchOptions& options, const SaleParameters& parameters) {
  const double rate = parameters.rate;
  const double pause_rate = rate * kPauseRateFraction;
  const int session_count = parameters.session_count;
  const int wave_seconds =
      options.peak_seconds > 0 ? options.peak_seconds : std::max(options.ScaleSeconds(40, 6), 2);
  std::vector<int> pauses_seconds = options.pauses_seconds;
  if (pauses_seconds.empty()) {
    for (const int seconds : {20, 60, 120, 240})
      pauses_seconds.push_back(options.ScaleSeconds(seconds, seconds / 10));
  }
  pauses_seconds.insert(pauses_seconds.begin(), options.ScaleSeconds(5, 1));

  PresalePlan plan{{.process_count = ChooseProcessCount(options, session_count, rate),
                    .machine_count = options.machine_count}};
  std::vector<Phase>& phases = plan.load.phases;
  for (const int pause_seconds : pauses_seconds) {
    phases.push_back({"pause", pause_seconds, pause_rate, pause_rate, session_count});
    const int start_second = plan.load.GetDurationSeconds();
    phases.push_back({"wave", 1, pause_rate, rate, session_count});
    phases.push_back({"wave", wave_seconds - 1, rate, rate, session_count});
    plan.waves.push_back({pause_seconds, start_second, start_second + wave_seconds});
  }
  phases.push_back({"after", options.ScaleSeconds(kFullScaleTailSeconds, 60), 0, 0, session_count});
  return plan;
}

// Loads the hot set, and returns the API path of the schedule. With --url there is no API, so a session runs
// the schedule's queries, and the path is empty.
std::string WarmHotSet(const Target& target, const SaleParameters& parameters, const LoadPlan& plan,
                       const std::string& prewarm_sql, Report& report) {
  const int64_t start_ns = io::GetMonotonicNs();
  std::string schedule_path;
  if (target.IsManaged()) {
    schedule_path = CreateSchedule(target, std::min(parameters.max_units, target.GetHostUnits()),
                                   plan.GetDurationSeconds() + static_cast<int>(kWarmingTimeoutNs / kSecond),
                                   prewarm_sql);
    WaitUntilPrewarmed(target, kWarmingTimeoutNs);
  } else {
    Connection(target.GetUrl()).Execute(prewarm_sql);
  }
  report.AddFigure("warming_seconds", static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond);
  return schedule_path;
}

nlohmann::ordered_json DescribeWave(const LoadResult& result, const Wave& wave) {
  const Second total = result.Merge(wave.start_second, wave.end_second);
  const ServerSecond& before = result.seconds[wave.start_second - 1].server;
  const ServerSecond& last = result.seconds[wave.end_second - 1].server;
  const int duration_seconds = wave.end_second - wave.start_second;
  const auto [worst_p99_ms, worst_second] =
      result.FindWorstWindow(kWindowSeconds, wave.start_second, wave.end_second);
  const int last_quarter_second = wave.start_second + duration_seconds * 3 / 4;
  return {{"pause_seconds", wave.pause_seconds},
          {"units_before", before.units},
          {"max_units", total.server.max_units},
          {"pool_mib_before", before.buffer_pool_bytes / kMiB},
          {"pool_mib_after", last.buffer_pool_bytes / kMiB},
          {"working_set_mib", last.working_set_bytes / kMiB},
          {"page_misses", total.server.page_miss_count},
          {"p50_ms", total.GetAllLatencies().GetQuantileMs(0.5)},
          {"worst_window_p99_ms", worst_p99_ms},
          {"last_quarter_p99_ms",
           result.FindWorstWindow(kWindowSeconds, last_quarter_second, wave.end_second).first},
          {"seconds_until_p99_stays_under_10_ms",
           MeasureRecoverySeconds(result, wave.start_second, kLatencyLimitMs, wave.end_second)},
          {"worst_window_stolen_cpu_seconds",
           RoundFigure(result.Merge(worst_second, worst_second + kWindowSeconds).server.stolen_cpu_seconds)}};
}

void AddCostFigures(const PresalePlan& plan, const LoadResult& result, Report& report) {
  const int end_second = plan.waves.back().end_second;
  const int last_second = static_cast<int>(result.seconds.size());
  const double wave_unit_seconds =
      result.Merge(plan.waves.front().start_second, end_second).server.unit_seconds;
  // A run that has reached its final size ends early, and the rest of the tail counts at that size.
  const double tail_unit_seconds =
      result.Merge(end_second, last_second).server.unit_seconds +
      (plan.load.GetDurationSeconds() - last_second) * result.seconds.back().server.units;
  report.AddFigure("unit_seconds_until_last_wave_ends", wave_unit_seconds);
  report.AddFigure("unit_seconds_with_tail", wave_unit_seconds + tail_unit_seconds);
  if (const std::optional<int> seconds = MeasureShrinkSeconds(result, end_second, kIdleUnits))
    report.AddFigure("seconds_to_shrink_to_2_units", *seconds);
}

}  // namespace

Report RunPresale(const BenchOptions& options) {
  const SaleParameters parameters(options);
  const PresalePlan plan = MakePlan(options, parameters);
  const Target target(options);
  if (target.IsManaged()) target.SetBounds(1, 64, /*waits=*/false);
  const auto workload = PrepareSale(target.GetUrl(), options, plan.load.GetExpectedTransactionCount());
  Report report("onsale");
  report.AddFigure("database_mib", ReadDatabaseBytes(target.GetUrl()) / kMiB);
  if (target.IsManaged()) {
    // The presale starts from a database that has long been idle, not from what the load left in its cache.
    target.SetBounds(1, kIdleUnits, /*waits=*/true);
    target.SetBounds(parameters.min_units, parameters.max_units, /*waits=*/true);
  }
  const std::string schedule_path =
      options.skips_schedule ? ""
                             : WarmHotSet(target, parameters, plan.load, workload->GetPrewarmSql(), report);
  workload->PrepareDatabase(target.GetUrl());
  WaitUntilStartTime(options);

  std::optional<BackgroundTask> schedule_removal;
  const auto observe_second = [&](int index, const Second& second) {
    if (!schedule_path.empty() && index + 1 == plan.waves.front().end_second)
      schedule_removal.emplace(
          [&](const std::atomic<bool>&) { target.GetApi().Call("DELETE", schedule_path); });
    // Other client machines cannot be told to end early.
    return options.machine_count > 1 || index < plan.waves.back().end_second + 2 ||
           second.server.units > std::max(kIdleUnits, options.fixed_units);
  };
  const LoadResult result = RunSale(target, plan.load, *workload, observe_second);
  if (schedule_removal) schedule_removal->Join();

  report.AddLoad(result);
  workload->AddLatencyFigures(result, report);
  nlohmann::ordered_json waves;
  for (const Wave& wave : plan.waves) waves.push_back(DescribeWave(result, wave));
  report.AddFigure("waves", waves);
  AddCostFigures(plan, result, report);
  if (options.local_cluster) AddDiskFigures(target, report);
  const int opened_count = result.Merge(0, INT32_MAX).session_count;
  report.AddCheck("every session opened", opened_count >= parameters.session_count,
                  fmt::format("{} of {}", opened_count, parameters.session_count));
  report.CheckNoFailures(result);
  const int64_t check_start_ns = io::GetMonotonicNs();
  workload->CheckResults(target.GetUrl(), report);
  report.AddFigure("check_seconds", static_cast<double>(io::GetMonotonicNs() - check_start_ns) / kSecond);
  return report;
}

}  // namespace tusker::bench
