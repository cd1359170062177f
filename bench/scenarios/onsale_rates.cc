// `onsale --variant rates`: the highest rate that meets a p99, and then four times that rate with a timeout.
#include <fmt/core.h>

#include "bench/onsale/sale_workload.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

constexpr int kWindowSeconds = 5;
constexpr double kRateFactor = 1.2;
constexpr int kOverloadFactor = 4;
constexpr int kStatementTimeoutMs = 500;

class RateSearch {
 public:
  RateSearch(const BenchOptions& options, Report& report)
      : options_(options),
        parameters_(options),
        target_(options),
        report_(report),
        ramp_seconds_(options.ramp_seconds > 0 ? options.ramp_seconds : options.ScaleSeconds(5, 2)),
        peak_seconds_(options.peak_seconds > 0 ? options.peak_seconds : options.ScaleSeconds(15, 3)) {
    if (target_.IsManaged()) target_.SetBounds(parameters_.min_units, parameters_.max_units, /*waits=*/true);
  }

  // Raises the rate until two steps in a row miss `max_p99_ms`. If the first step misses it, lowers the rate
  // until one meets it. Returns zero if none does.
  double FindHighestRate(double max_p99_ms) {
    nlohmann::ordered_json rows;
    double highest_rate = 0;
    double rate = parameters_.rate;
    for (int step = 0, miss_count = 0; step < options_.max_step_count && miss_count < 2; ++step) {
      const LoadResult result = RunStep(MakePlan(rate, rate), rate);
      rows.push_back(DescribePeak(result, rate));
      if (result.errors.empty() &&
          result.FindWorstWindow(kWindowSeconds, ramp_seconds_).first <= max_p99_ms) {
        highest_rate = rate;
        miss_count = 0;
        if (rate < parameters_.rate) break;
      } else if (highest_rate > 0) {
        ++miss_count;
      }
      rate = std::ceil(highest_rate > 0 ? rate * kRateFactor : rate / kRateFactor);
    }
    report_.AddFigure("rates", rows);
    report_.AddFigure("max_p99_ms", max_p99_ms);
    report_.AddFigure("highest_rate", std::llround(highest_rate));
    return highest_rate;
  }

  void MeasureOverload(double highest_rate) {
    const double rate = kOverloadFactor * highest_rate;
    LoadPlan plan = MakePlan(highest_rate, rate);
    plan.max_queue_delay_ns = kOverloadQueueDelayNs;
    plan.statement_timeout_ms = kStatementTimeoutMs;
    // The capacity is near the highest rate, so seats for all that is offered would only waste disk.
    nlohmann::ordered_json figure = DescribePeak(RunStep(plan, 2 * highest_rate), rate);
    figure["statement_timeout_ms"] = kStatementTimeoutMs;
    figure["percent_of_highest_rate"] =
        RoundFigure(100 * figure.at("transactions_per_second").get<double>() / highest_rate);
    report_.AddFigure("overload", figure);
  }

 private:
  LoadPlan MakePlan(double ramp_end_rate, double peak_rate) const {
    const int session_count = parameters_.session_count;
    return {{{"ramp", ramp_seconds_, ramp_end_rate / 4, ramp_end_rate, session_count},
             {"peak", peak_seconds_, peak_rate, peak_rate, session_count}},
            ChooseProcessCount(options_, session_count, peak_rate)};
  }

  LoadResult RunStep(const LoadPlan& plan, double max_served_rate) {
    const auto workload =
        PrepareSale(target_.GetUrl(), options_, max_served_rate * plan.GetDurationSeconds());
    workload->PrepareDatabase(target_.GetUrl());
    LoadResult result = RunLoad(target_, plan, *workload);
    Report checks("onsale");
    checks.AddLoad(result);
    checks.CheckNoFailures(result, /*expected_codes=*/{"not_started", "too_late", "57014"});
    workload->CheckResults(target_.GetUrl(), checks);
    report_.MergeChecks(checks);
    return result;
  }

  nlohmann::ordered_json DescribePeak(const LoadResult& result, double rate) const {
    const Second peak = result.Merge(ramp_seconds_, INT32_MAX);
    nlohmann::ordered_json error_counts = nlohmann::ordered_json::object();
    for (const auto& [code, error] : result.errors) error_counts[code] = error.count;
    return {
        {"offered_per_second", std::llround(rate)},
        {"transactions_per_second", peak.completed_count / peak_seconds_},
        {"worst_window_p99_ms", result.FindWorstWindow(kWindowSeconds, ramp_seconds_).first},
        {"client_delay_p99_ms", peak.dispatch_delays.GetQuantileMs(0.99)},
        {"max_units", peak.server.max_units},
        {"stolen_cpu_seconds", RoundFigure(peak.server.stolen_cpu_seconds)},
        {"errors", error_counts},
        {"per_transaction", DescribeTransactionCost(result, ramp_seconds_, ramp_seconds_ + peak_seconds_)}};
  }

  const BenchOptions& options_;
  const SaleParameters parameters_;
  const Target target_;
  Report& report_;
  const int ramp_seconds_;
  const int peak_seconds_;
};

}  // namespace

Report RunRateSearch(const BenchOptions& options) {
  Report report("onsale");
  RateSearch search(options, report);
  const double highest_rate = search.FindHighestRate(options.max_p99_ms > 0           ? options.max_p99_ms
                                                     : options.style == "random-keys" ? 100
                                                                                      : 10);
  if (highest_rate > 0) search.MeasureOverload(highest_rate);
  return report;
}

}  // namespace tusker::bench
