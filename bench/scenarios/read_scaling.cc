// Searches and a few sales on the ordinary URL, without and with replicas. Each gets more than it can serve.
#include <fmt/core.h>

#include <thread>

#include "bench/load/shared_memory.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"
#include "io/clock.h"

namespace tusker::bench {
namespace {

constexpr int kReplicaCount = 3;
constexpr int kSectionCount = 1000;
constexpr int kRowsPerSection = 200;
constexpr double kSaleShare = 0.04;
constexpr int kOfferedRatePerUnit = 9000;  // For each compute.
constexpr int kSessionsPerUnit = 500;
constexpr int64_t kWarmingTimeoutNs = 120 * kSecond;

// A search reads every offer of a section. Its total of sales must include each sale that any session had
// seen or been acknowledged before, and none that had not started.
class SearchWorkload final : public Workload {
 public:
  explicit SearchWorkload(const std::string& url) {
    Connection connection(url);
    connection.Execute("DROP TABLE IF EXISTS offers");
    connection.Execute(fmt::format(R"(
CREATE TABLE offers (section int, number int, price int NOT NULL, sold int NOT NULL, label text NOT NULL,
                     PRIMARY KEY (section, number));
INSERT INTO offers SELECT section, number, 1000 + (section + 7 * number) % {1}, 0, md5(section || ' ' || number)
  FROM generate_series(0, {0} - 1) section, generate_series(0, {1} - 1) number;
ANALYZE offers)",
                                   kSectionCount, kRowsPerSection));
  }

  NamedStatements ListStatements() const override {
    return {{"search",
             "SELECT sum(sold), count(*), min(price) FILTER (WHERE price >= $2), "
             "count(*) FILTER (WHERE price >= $2) FROM offers WHERE section = $1"},
            {"sell", "UPDATE offers SET sold = sold + 1 WHERE section = $1 AND number = $2"}};
  }

  void RunTransaction(TransactionContext& context) override {
    context.is_write = context.DrawChance(kSaleShare);
    const int section = section_distribution_(context.random);
    const int64_t offset = context.DrawUniform(0, kRowsPerSection - 1);
    SaleCounts& sales = sales_[section];
    if (context.is_write) {
      ++sales.started_count;
      context.connection.ExecutePrepared("sell", {std::to_string(section), std::to_string(offset)});
      RaiseToAtLeast(sales.known_count, ++sales.acknowledged_count);
      return;
    }
    const int min_sold_count = sales.known_count;
    const QueryResult result = context.connection.ExecutePrepared(
        "search", {std::to_string(section), std::to_string(1000 + offset)});
    const auto sold_count = static_cast<int>(result.GetInteger(0, 0));
    if (const int max_sold_count = sales.started_count;
        sold_count < min_sold_count || sold_count > max_sold_count) {
      throw WrongAnswer(fmt::format("section {} has {} sales instead of {} to {}", section, sold_count,
                                    min_sold_count, max_sold_count));
    }
    if (result.GetInteger(0, 1) != kRowsPerSection || result.GetInteger(0, 2) != 1000 + offset ||
        result.GetInteger(0, 3) != kRowsPerSection - offset)
      throw WrongAnswer(fmt::format("section {} has wrong offers from price {} on", section, 1000 + offset));
    RaiseToAtLeast(sales.known_count, sold_count);
  }

  void CheckResults(const std::string& url, Report& report) const {
    int64_t acknowledged_count = 0;
    for (size_t section = 0; section < sales_.size(); ++section)
      acknowledged_count += sales_[section].acknowledged_count;
    const int64_t stored_count = Connection(url).Execute("SELECT sum(sold) FROM offers").GetInteger();
    report.AddCheck("the stored sales are the acknowledged ones", stored_count == acknowledged_count,
                    fmt::format("{} stored, {} acknowledged", stored_count, acknowledged_count));
  }

 private:
  struct SaleCounts {
    std::atomic<int> started_count;
    std::atomic<int> acknowledged_count;
    std::atomic<int> known_count;  // The most that have been acknowledged or read.
  };

  std::discrete_distribution<int> section_distribution_ = MakeZipfDistribution(kSectionCount, 1);
  SharedArray<SaleCounts> sales_{kSectionCount};
};

nlohmann::json GetReplicas(const Target& target) {
  return target.GetApi().Call("GET", admin::ApiClient::GetDatabasePath(target.GetName())).at("replicas");
}

int64_t CountReplicaStatements(const Target& target) {
  int64_t statement_count = 0;
  for (const nlohmann::json& replica : GetReplicas(target)) {
    if (replica.at("statement_count").is_number())
      statement_count += replica.at("statement_count").get<int64_t>();
  }
  return statement_count;
}

// Returns once the replicas are ready at `units`.
void SetReplicaCount(const Target& target, int replica_count, int units) {
  target.GetApi().Call("PATCH", admin::ApiClient::GetDatabasePath(target.GetName()),
                       {{"min_replicas", replica_count}});
  const auto is_ready = [units](const nlohmann::json& replica) {
    return replica.at("state") == "ready" && replica.at("units") == units;
  };
  for (const int64_t deadline_ns = io::GetSystemClock().GetMonotonicNs() + kWarmingTimeoutNs;;) {
    const nlohmann::json replicas = GetReplicas(target);
    if (std::ssize(replicas) == replica_count && std::all_of(replicas.begin(), replicas.end(), is_ready))
      return;
    if (io::GetSystemClock().GetMonotonicNs() > deadline_ns) {
      throw std::runtime_error(fmt::format("expected {} ready replicas of {} units, but the database has {}",
                                           replica_count, units, replicas.dump()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

nlohmann::ordered_json MeasureReplicaCount(const Target& target, const BenchOptions& options, int units,
                                           int replica_count, Report& report) {
  const int peak_seconds = options.peak_seconds > 0 ? options.peak_seconds : options.ScaleSeconds(20, 8);
  const int warm_up_seconds = std::max(1, peak_seconds / 4);
  const double rate = options.rate > 0 ? options.rate : kOfferedRatePerUnit * units * (replica_count + 1);
  const int session_count = options.session_count > 0 ? options.session_count : kSessionsPerUnit * units;
  const LoadPlan plan{{{"warm-up", warm_up_seconds, rate, rate, session_count},
                       {"peak", peak_seconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate),
                      kOverloadQueueDelayNs};
  SearchWorkload workload(target.GetUrl());
  SetReplicaCount(target, replica_count, units);
  const LoadResult result = RunLoad(target, plan, workload);
  const auto replica_statement_count = static_cast<double>(CountReplicaStatements(target));
  Report checks("read-scaling");
  checks.AddLoad(result);
  checks.CheckNoFailures(result, /*expected_codes=*/{"not_started"});
  workload.CheckResults(target.GetUrl(), checks);
  report.MergeChecks(checks);
  const Second peak = result.Merge(warm_up_seconds, INT32_MAX);
  const auto completed_count = static_cast<double>(result.Merge(0, INT32_MAX).completed_count);
  return {{"replicas", replica_count},
          {"units", units},
          {"offered_per_second", std::llround(rate)},
          {"transactions_per_second", peak.completed_count / peak_seconds},
          {"percent_on_replicas", RoundFigure(100 * replica_statement_count / completed_count)},
          {"stolen_cpu_seconds", RoundFigure(peak.server.stolen_cpu_seconds)},
          {"per_transaction", DescribeTransactionCost(result, warm_up_seconds, plan.GetDurationSeconds())}};
}

}  // namespace

Report RunReadScaling(const BenchOptions& options) {
  const Target target(options);
  const int units = options.fixed_units > 0 ? options.fixed_units : options.is_full_scale ? 8 : 2;
  RequireUnits(target, units);
  target.SetBounds(units, units, /*waits=*/true);
  Report report("read-scaling");
  // Replicas come first, so that a cluster with too few hosts fails at once.
  const nlohmann::ordered_json with_replicas =
      MeasureReplicaCount(target, options, units, kReplicaCount, report);
  const nlohmann::ordered_json alone = MeasureReplicaCount(target, options, units, 0, report);
  report.AddFigure("runs", nlohmann::ordered_json::array({alone, with_replicas}));
  report.AddFigure("gain", with_replicas.at("transactions_per_second").get<double>() /
                               alone.at("transactions_per_second").get<double>());
  return report;
}

}  // namespace tusker::bench
