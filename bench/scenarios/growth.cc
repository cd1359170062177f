// Growth from an idle, cold database: unannounced, scheduled, limited by CPU, and limited by storage.
#include <fmt/core.h>

#include <optional>

#include "bench/accounts/account_workload.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kMaxUnits = 64;
constexpr double kLatencyLimitMs = 10;
constexpr int kRecoveryTargetSeconds = 3;

// One statement that costs CPU and reads no page.
class SummingWorkload final : public Workload {
 public:
  static constexpr char kSql[] = "SELECT sum(n % 7) FROM generate_series(1, 21000) n";

  std::vector<std::pair<std::string, std::string>> ListStatements() const override { return {{"sum", kSql}}; }
  void RunTransaction(TransactionContext& context) override {
    const int64_t sum = context.connection.ExecutePrepared("sum").GetInteger();
    if (sum != 63000) throw WrongAnswer(fmt::format("the sum is {}, not 63000", sum));
  }
};

LoadPlan MakeStepPlan(const BenchOptions& options, int idle_seconds, double rate, int default_session_count) {
  const int session_count = options.session_count > 0 ? options.session_count : default_session_count;
  const int peak_seconds =
      std::max(2, static_cast<int>((options.is_full_scale ? 20 : 10) * options.time_scale));
  return {{{"idle", idle_seconds, 0, 0, session_count}, {"peak", peak_seconds, rate, rate, session_count}},
          ChooseProcessCount(options, session_count, rate)};
}

// The seconds after `first_second` until the pool has nearly the size that it has at `end_second`.
int MeasurePrewarmSeconds(const LoadResult& result, int first_second, int end_second) {
  const int64_t final_bytes = result.seconds[end_second - 1].server.buffer_pool_bytes;
  int index = first_second;
  while (result.seconds[index].server.buffer_pool_bytes < final_bytes * 99 / 100) ++index;
  return index + 1 - first_second;
}

void AddStepFigures(const LoadResult& result, int peak_second, Report& report) {
  report.AddFigure("units_before_load", result.seconds[peak_second - 1].server.units);
  report.AddFigure("first_second_hit_percent", GetHitPercent(result.seconds[peak_second].server));
  report.AddFigure("first_second_p99_ms", result.seconds[peak_second].GetAllLatencies().GetQuantileMs(0.99));
  const int recovery_seconds = MeasureRecoverySeconds(result, peak_second, kLatencyLimitMs);
  report.AddFigure("seconds_until_p99_under_10_ms", recovery_seconds);
  report.AddFigure("meets_target", recovery_seconds <= kRecoveryTargetSeconds);
  const Second start = result.Merge(peak_second, peak_second + kRecoveryTargetSeconds);
  report.AddFigure("first_3_seconds_misses", start.server.page_miss_count);
  report.AddFigure("first_3_seconds_p90_ms", start.GetAllLatencies().GetQuantileMs(0.9));
  report.AddFigure("first_3_seconds_p99_ms", start.GetAllLatencies().GetQuantileMs(0.99));
}

Report RunOnSaleStep(const BenchOptions& options, const Target& target) {
  const bool is_scheduled = options.variant == "scheduled";
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 40000 : 4000;
  const LoadPlan plan = MakeStepPlan(options, 1 + (is_scheduled ? kPrewarmAllowanceSeconds : 1), rate,
                                     options.is_full_scale ? 20000 : 1000);
  const Dataset dataset =
      PrepareDataset(target.GetUrl(), DatasetShape::ForScale(options.is_full_scale, options.data_bytes),
                     plan.GetExpectedTransactionCount());
  // The size stays low while the sessions connect, and is released just before the step.
  CoolDown(target, 1, 2);

  std::string schedule_path;
  OnSaleWorkload workload(dataset, plan.GetExpectedTransactionCount());
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index == 0) target.SetBounds(1, kMaxUnits, /*waits=*/false);
    if (index == 0 && is_scheduled)
      schedule_path = CreateSchedule(target, kMaxUnits, plan.GetDurationSeconds(), MakePrewarmSql(dataset));
    return true;
  });
  if (is_scheduled) target.GetApi().Call("DELETE", schedule_path);

  Report report("growth");
  report.AddLoad(result);
  const int peak_second = plan.GetStartSecond("peak");
  AddStepFigures(result, peak_second, report);
  if (is_scheduled) {
    report.AddFigure("seconds_to_grow_and_prewarm", MeasurePrewarmSeconds(result, 1, peak_second));
    report.AddFigure("meets_target", result.seconds[peak_second - 1].server.units == kMaxUnits &&
                                         GetHitPercent(result.seconds[peak_second].server) >= 98);
  }
  report.CheckNoFailures(result);
  workload.AddLatencyFigures(result, report);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

// The same hot set as in an earlier peak, which is what the hot page list can help with.
Report RunReturningLoad(const BenchOptions& options, const Target& target) {
  // Long enough for the list to be saved twice.
  constexpr int kEarlierPeakSeconds = 22;
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 40000 : 10000;
  const LoadPlan plan = MakeStepPlan(options, 2, rate, 1000);
  const int64_t page_count = PrepareAccounts(target.GetUrl(), GetTableBytes(options, 768 * kMiB));
  const AccessPattern pattern{.hot_bytes = (options.is_full_scale ? 300 : 96) * kMiB, .write_share = 0.2};
  AccountWorkload workload(target.GetUrl(), page_count, [&](double) { return pattern; });
  LoadPlan earlier_plan{{plan.phases[1]}, plan.process_count};
  earlier_plan.phases[0].name = "earlier";
  earlier_plan.phases[0].duration_seconds = kEarlierPeakSeconds;
  RunLoad(target, earlier_plan, workload);
  CoolDown(target, 1, 2);
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index == 0) target.SetBounds(1, kMaxUnits, /*waits=*/false);
    return true;
  });

  Report report("growth");
  report.AddLoad(result);
  AddStepFigures(result, plan.GetStartSecond("peak"), report);
  report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

// The rate at which SummingWorkload keeps `cpu_cores` busy.
double CalibrateRate(const Target& target, double cpu_cores) {
  constexpr int kRunCount = 200;
  target.SetBounds(8, 8, /*waits=*/true);
  Connection connection(target.GetUrl());
  int64_t fastest_ns = INT64_MAX;
  for (int run = 0; run < kRunCount; ++run) {
    const int64_t start_ns = io::GetMonotonicNs();
    connection.Execute(SummingWorkload::kSql);
    fastest_ns = std::min(fastest_ns, io::GetMonotonicNs() - start_ns);
  }
  return cpu_cores * kSecond / static_cast<double>(fastest_ns);
}

Report RunCpuStep(const BenchOptions& options, const Target& target) {
  const double rate =
      options.rate > 0 ? options.rate : CalibrateRate(target, 0.75 * UnitScale::GetCpuCores(kMaxUnits));
  const LoadPlan plan = MakeStepPlan(options, 1, rate, 256);
  CoolDown(target, 1, kMaxUnits);
  ResizeLog resize_log(target);
  double load_start_seconds = 0;
  SummingWorkload workload;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index == 0) load_start_seconds = resize_log.GetTimeSeconds();
    return true;
  });

  Report report("growth");
  report.AddLoad(result);
  report.AddFigure("meets_target", false);
  for (const Resize& resize : resize_log.Update()) {
    if (resize.new_units != kMaxUnits) continue;
    report.AddFigure("seconds_to_64_units", resize.time_seconds - load_start_seconds);
    report.AddFigure("meets_target", resize.time_seconds - load_start_seconds <= 5);
    break;
  }
  report.CheckNoFailures(result);
  return report;
}

Report RunMissStorm(const BenchOptions& options, const Target& target) {
  const double write_rate = options.is_full_scale ? 10000 : 2000;
  const double read_rate = options.rate > 0 ? options.rate : options.is_full_scale ? 57000 : 10000;
  LoadPlan plan = MakeStepPlan(options, 1, write_rate + read_rate, 1000);
  plan.phases[0] = {"writes", plan.phases[1].duration_seconds, write_rate, write_rate,
                    plan.phases[1].end_session_count};
  const int storm_second = plan.GetStartSecond("peak");
  const int64_t page_count = PrepareAccounts(target.GetUrl(), GetTableBytes(options, 768 * kMiB));
  AccountWorkload workload(target.GetUrl(), page_count, [&](double time_seconds) {
    // The cold writes leave redo pending for the pages that the reads miss.
    return AccessPattern{
        .hot_bytes = 32 * kMiB,
        .write_share = time_seconds < storm_second ? 1 : write_rate / (write_rate + read_rate),
        .cold_read_share = 1,
        .cold_write_share = 0.1};
  });
  const int units = options.fixed_units > 0 ? options.fixed_units : options.is_full_scale ? 32 : 8;
  target.SetBounds(units, units, /*waits=*/true);
  const LoadResult result = RunLoad(target, plan, workload);

  Report report("growth");
  report.AddLoad(result);
  const Second storm = result.Merge(storm_second, INT32_MAX);
  const int64_t misses_per_second = storm.server.page_miss_count / plan.phases[1].duration_seconds;
  const double quiet_write_p99_ms = result.Merge(storm_second / 2, storm_second).writes.GetQuantileMs(0.99);
  report.AddFigure("misses_per_second", misses_per_second);
  report.AddFigure("missing_read_p50_ms", storm.reads.GetQuantileMs(0.5));
  report.AddFigure("missing_read_p99_ms", storm.reads.GetQuantileMs(0.99));
  report.AddFigure("write_p99_ms_without_misses", quiet_write_p99_ms);
  report.AddFigure("write_p99_ms_with_misses", storm.writes.GetQuantileMs(0.99));
  report.AddFigure("meets_target", misses_per_second >= 50'000 && storm.reads.GetQuantileMs(0.99) <= 2 &&
                                       storm.writes.GetQuantileMs(0.99) <= 2 * quiet_write_p99_ms);
  report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace

Report RunGrowth(const BenchOptions& options) {
  if (options.variant == "warming") return RunWarming(options);
  const Target target(options);
  if (options.variant == "scheduled" || options.variant == "cpu") RequireUnits(target, kMaxUnits);
  target.SetBounds(1, kMaxUnits, /*waits=*/false);
  if (options.variant.starts_with("return")) return RunReturningLoad(options, target);
  if (options.variant == "cpu") return RunCpuStep(options, target);
  if (options.variant == "misses") return RunMissStorm(options, target);
  return RunOnSaleStep(options, target);
}

}  // namespace tusker::bench
