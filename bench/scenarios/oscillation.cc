// Noise, bursts, a moving hot set and a full scan, none of which should make the size swing.
#include "bench/scenarios/oscillation.h"

#include <future>
#include <random>

#include "bench/accounts/account_workload.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

// Enough for the misses of 1% of the accesses to average out.
constexpr int kHitRateWindowSeconds = 3;

// Ten minutes at full scale.
LoadPlan MakePlan(const BenchOptions& options, const OscillationLoad& load) {
  const auto scale = [&](int seconds) {
    return std::max(4, static_cast<int>(seconds * (options.is_full_scale ? 1 : 0.2) * options.time_scale));
  };
  LoadPlan plan{{}, ChooseProcessCount(options, load.session_count, load.GetBurstRate())};
  const auto add_phase = [&](const char* name, int seconds, double rate) {
    plan.phases.push_back({name, seconds, rate, rate, load.session_count});
  };
  std::mt19937_64 random(1);
  for (int second = 0; second < scale(80); ++second) {
    add_phase("noise", 1, load.base_rate * std::uniform_real_distribution<double>(0.5, 1.5)(random));
  }
  for (const auto& [period_seconds, total_seconds] :
       {std::pair{5, 30}, {10, 30}, {20, 60}, {40, 80}, {60, 180}}) {
    const int burst_seconds = std::max(period_seconds / 6, 2);
    for (int second = 0; second < scale(total_seconds); ++second) {
      add_phase("bursts", 1,
                second % period_seconds < burst_seconds ? load.GetBurstRate() : load.base_rate / 2);
    }
  }
  add_phase("moving", scale(60), load.base_rate);
  add_phase("settle", scale(30), load.base_rate);
  add_phase("scan", scale(50), load.base_rate);
  return plan;
}

int CountDirectionChanges(const std::vector<Resize>& resizes) {
  const auto is_growth = [&](size_t index) { return resizes[index].new_units > resizes[index].old_units; };
  int change_count = 0;
  for (size_t index = 1; index < resizes.size(); ++index)
    change_count += is_growth(index) != is_growth(index - 1);
  return change_count;
}

}  // namespace

OscillationLoad OscillationLoad::ForOptions(const BenchOptions& options) {
  const double default_rate = options.is_full_scale ? 20000 : 10000;
  return {.base_rate = options.rate > 0 ? options.rate : default_rate,
          .session_count = options.session_count > 0 ? options.session_count : 256,
          .table_bytes = GetTableBytes(options, 256 * kMiB),
          .pattern = {.hot_bytes = (options.is_full_scale ? 160 : 64) * kMiB, .write_share = 0.2}};
}

Report RunOscillation(const BenchOptions& options) {
  if (options.variant == "job") return RunPeriodicJob(options);
  const OscillationLoad load = OscillationLoad::ForOptions(options);
  const LoadPlan plan = MakePlan(options, load);
  const Target target(options);
  target.SetBounds(1, 64, /*waits=*/false);
  const int64_t page_count = PrepareAccounts(target.GetUrl(), load.table_bytes);
  const int64_t hot_bytes = load.pattern.hot_bytes;
  const int moving_second = plan.GetStartSecond("moving");
  const int settle_second = plan.GetStartSecond("settle");
  const int scan_second = plan.GetStartSecond("scan");
  AccountWorkload workload(target.GetUrl(), page_count, [&](double time_seconds) {
    // Four jumps, each by a quarter of the hot set, and each of which also changes the ranks.
    const double progress =
        std::clamp((time_seconds - moving_second) / (settle_second - moving_second), 0.0, 1.0);
    AccessPattern pattern = load.pattern;
    pattern.hot_offset_bytes = static_cast<int64_t>(std::ceil(4 * progress)) * hot_bytes / 4;
    return pattern;
  });

  CoolDown(target, std::max(1, options.fixed_units), options.fixed_units > 0 ? options.fixed_units : 64);

  ResizeLog resize_log(target);
  Connection scanner(target.GetUrl());
  std::future<void> scan;
  int scan_end_second = 0;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index % 10 == 0) resize_log.Update();
    if (index + 1 == scan_second) {
      scan = std::async(std::launch::async, [&] { scanner.Execute("SELECT max(padding) FROM accounts"); });
    } else if (scan_end_second == 0 && scan.valid() &&
               scan.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      scan_end_second = index + 1;
    }
    return true;
  });
  scan.get();

  Report report("oscillation");
  report.AddLoad(result);
  const auto get_hit_percent = [&](int first_second) {
    return GetHitPercent(result.Merge(first_second, first_second + kHitRateWindowSeconds).server);
  };
  const int burst_second = plan.GetStartSecond("bursts");
  report.AddFigure("direction_changes", CountDirectionChanges(resize_log.Update()));
  report.AddFigure("mean_units", result.Merge(0, INT32_MAX).server.unit_seconds / plan.GetDurationSeconds());
  report.AddFigure("hot_set_mib", hot_bytes / kMiB);
  report.AddFigure("estimate_mib_under_noise", GetMeanWorkingSetMib(result, burst_second / 2, burst_second));
  report.AddFigure("hit_percent_before_scan", get_hit_percent(scan_second - kHitRateWindowSeconds));
  if (scan_end_second > 0 && scan_end_second < plan.GetDurationSeconds()) {
    report.AddFigure("hit_percent_after_scan", get_hit_percent(scan_end_second));
  }
  report.CheckNoFailures(result);
  target.SetBounds(1, 64, /*waits=*/false);
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
