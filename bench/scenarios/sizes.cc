// A constant load at descending fixed sizes: the reference for the autoscaler's cost and its estimate.
#include <fmt/core.h>

#include "bench/accounts/account_workload.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/oscillation.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kFixedUnits[] = {64, 48, 40, 32, 28, 24, 22, 20, 18, 16, 14, 13,
                               12, 11, 10, 9,  8,  7,  6,  5,  4,  3,  2};
constexpr double kLatencyLimitMs = 10;
constexpr double kHitRateTolerancePercent = 1;
// Smaller sizes are not tried once the hit rate has fallen by this much, or transactions queue.
constexpr double kFinalHitRateLossPercent = 3;
constexpr double kFinalMedianLatencyMs = 50;

std::string GetPhaseName(int units) { return fmt::format("{} units", units); }

LoadPlan MakePlan(const BenchOptions& options, double rate, int session_count) {
  const auto scale = [&](int seconds) { return std::max(1, static_cast<int>(seconds * options.time_scale)); };
  LoadPlan plan{{{"warm", scale(30), rate, rate, session_count}},
                ChooseProcessCount(options, session_count, rate)};
  for (const int units : kFixedUnits) {
    plan.phases.push_back({"settle", scale(3), rate, rate, session_count});
    plan.phases.push_back({GetPhaseName(units), scale(5), rate, rate, session_count});
  }
  return plan;
}

Report RunAtFixedSizes(const Target& target, const LoadPlan& plan, Workload& workload) {
  const int settle_seconds = plan.phases[1].duration_seconds;
  const int measured_seconds = plan.phases[2].duration_seconds;
  const int first_second = plan.GetStartSecond(GetPhaseName(kFixedUnits[0]));
  target.SetBounds(kFixedUnits[0], kFixedUnits[0], /*waits=*/true);
  double reference_hit_percent = 0;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second& second) {
    if (index == first_second) reference_hit_percent = GetHitPercent(second.server);
    for (const int units : kFixedUnits) {
      if (index + 1 != plan.GetStartSecond(GetPhaseName(units)) - settle_seconds) continue;
      if (GetHitPercent(second.server) < reference_hit_percent - kFinalHitRateLossPercent ||
          second.GetAllLatencies().GetQuantileMs(0.5) > kFinalMedianLatencyMs) {
        return false;
      }
      target.SetBounds(units, units, /*waits=*/false);
    }
    return true;
  });
  target.SetBounds(1, kFixedUnits[0], /*waits=*/false);

  Report report("sizes");
  report.AddLoad(result);
  const double best_hit_percent =
      GetHitPercent(result.Merge(first_second, first_second + measured_seconds).server);
  for (const int units : kFixedUnits) {
    const int start_second = plan.GetStartSecond(GetPhaseName(units));
    if (start_second + measured_seconds > std::ssize(result.seconds)) break;
    const Second measured = result.Merge(start_second, start_second + measured_seconds);
    if (GetHitPercent(measured.server) < best_hit_percent - kHitRateTolerancePercent) break;
    report.AddFigure("smallest_units_within_1_point", units);
    if (measured.GetAllLatencies().GetQuantileMs(0.99) <= kLatencyLimitMs)
      report.AddFigure("smallest_units_that_also_meet_p99", units);
  }
  report.AddFigure("estimate_mib",
                   GetMeanWorkingSetMib(result, first_second, first_second + measured_seconds));
  report.CheckNoFailures(result);
  return report;
}

Report RunOnSalePeak(const BenchOptions& options, const Target& target) {
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 40000 : 4000;
  const int default_session_count = options.is_full_scale ? 20000 : 1000;
  const LoadPlan plan =
      MakePlan(options, rate, options.session_count > 0 ? options.session_count : default_session_count);
  const Dataset dataset =
      PrepareDataset(target.GetUrl(), DatasetShape::ForScale(options.is_full_scale, options.data_bytes),
                     plan.GetExpectedTransactionCount());
  OnSaleWorkload workload(dataset, plan.GetExpectedTransactionCount());
  Report report = RunAtFixedSizes(target, plan, workload);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

Report RunOscillationLevel(const BenchOptions& options, const Target& target) {
  const OscillationLoad load = OscillationLoad::ForOptions(options);
  const double rate = options.variant == "bursts" ? load.GetBurstRate() : load.base_rate;
  AccountWorkload workload(target.GetUrl(), PrepareAccounts(target.GetUrl(), load.table_bytes),
                           [&](double) { return load.pattern; });
  Report report = RunAtFixedSizes(target, MakePlan(options, rate, load.session_count), workload);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace

Report RunSizes(const BenchOptions& options) {
  const Target target(options);
  RequireUnits(target, kFixedUnits[0]);
  target.SetBounds(1, kFixedUnits[0], /*waits=*/false);
  return options.variant == "onsale" ? RunOnSalePeak(options, target) : RunOscillationLevel(options, target);
}

}  // namespace tusker::bench
