// Updates of independent rows at three sizes, each of which is offered more than it can serve.
#include <fmt/core.h>

#include "bench/load/shared_memory.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

// One call updates this many rows with point statements, so that sockets do not set the limit.
constexpr int kRowsPerCall = 20;
constexpr int kGroupsPerSession = 100;
constexpr int kRowsPerSession = kRowsPerCall * kGroupsPerSession;
constexpr int kOfferedCallsPerUnit = 4000;
constexpr int kSessionsPerUnit = 8;

// Each session has its own rows, in groups whose members are kGroupsPerSession ids apart.
class IndependentUpdateWorkload final : public Workload {
 public:
  IndependentUpdateWorkload(const std::string& url, const LoadPlan& plan)
      : process_count_(plan.process_count),
        session_count_(plan.phases[0].end_session_count),
        call_counts_(session_count_ * kGroupsPerSession) {
    Connection connection(url);
    connection.Execute("DROP TABLE IF EXISTS tallies");
    connection.Execute(fmt::format(R"(
CREATE TABLE tallies (id int PRIMARY KEY, amount bigint NOT NULL, note text NOT NULL);
INSERT INTO tallies SELECT id, 0, md5(id::text) FROM generate_series(0, {0} - 1) id;
CREATE OR REPLACE FUNCTION increment_tallies(first_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := 0; new_amount bigint;
BEGIN
  FOR row_index IN 0 .. {1} - 1 LOOP
    UPDATE tallies SET amount = amount + 1 WHERE id = first_id + row_index * {2} RETURNING amount INTO new_amount;
    total := total + new_amount;
  END LOOP;
  RETURN total;
END $$;
ANALYZE tallies)",
                                   session_count_ * kRowsPerSession, kRowsPerCall, kGroupsPerSession));
  }

  NamedStatements ListStatements() const override { return {{"increment", "SELECT increment_tallies($1)"}}; }

  void RunTransaction(TransactionContext& context) override {
    context.is_write = true;
    // The remainder matters only after a reconnection, which fails the run.
    const size_t session_number =
        (context.session_index * process_count_ + context.process_index) % session_count_;
    const int64_t group = context.DrawUniform(0, kGroupsPerSession - 1);
    const size_t first_id = session_number * kRowsPerSession + group;
    const int64_t total =
        context.connection.ExecutePrepared("increment", {std::to_string(first_id)}).GetInteger();
    const int64_t expected_total = ++call_counts_[session_number * kGroupsPerSession + group] * kRowsPerCall;
    if (total != expected_total)
      throw WrongAnswer(
          fmt::format("the group of row {} sums to {} instead of {}", first_id, total, expected_total));
  }

  void CheckResults(const std::string& url, Report& report) const {
    int64_t acknowledged_count = 0;
    for (size_t index = 0; index < call_counts_.size(); ++index)
      acknowledged_count += call_counts_[index] * kRowsPerCall;
    const int64_t stored_count = Connection(url).Execute("SELECT sum(amount) FROM tallies").GetInteger();
    report.AddCheck("the stored updates are the acknowledged ones", stored_count == acknowledged_count,
                    fmt::format("{} stored, {} acknowledged", stored_count, acknowledged_count));
  }

 private:
  const size_t process_count_;
  const size_t session_count_;
  SharedArray<int64_t> call_counts_;  // By session and group.
};

// Returns the figures of one size.
nlohmann::ordered_json MeasureSize(const Target& target, const BenchOptions& options, int units,
                                   Report& report) {
  const int peak_seconds = options.peak_seconds > 0 ? options.peak_seconds : options.ScaleSeconds(20, 3);
  const int warm_up_seconds = std::max(1, peak_seconds / 4);
  const double rate = options.rate > 0 ? options.rate : kOfferedCallsPerUnit * units;
  const int session_count = options.session_count > 0 ? options.session_count : kSessionsPerUnit * units;
  const LoadPlan plan{{{"warm-up", warm_up_seconds, rate, rate, session_count},
                       {"peak", peak_seconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate),
                      kOverloadQueueDelayNs};
  if (target.IsManaged()) target.SetBounds(units, units, /*waits=*/true);
  IndependentUpdateWorkload workload(target.GetUrl(), plan);
  const LoadResult result = RunLoad(target, plan, workload);
  Report checks("write-scaling");
  checks.AddLoad(result);
  checks.CheckNoFailures(result, /*expected_codes=*/{"not_started"});
  workload.CheckResults(target.GetUrl(), checks);
  report.MergeChecks(checks);
  const Second peak = result.Merge(warm_up_seconds, INT32_MAX);
  return {{"units", peak.server.units},
          {"offered_rows_per_second", std::llround(rate * kRowsPerCall)},
          {"rows_per_second", peak.completed_count * kRowsPerCall / peak_seconds},
          {"stolen_cpu_seconds", RoundFigure(peak.server.stolen_cpu_seconds)},
          {"per_transaction", DescribeTransactionCost(result, warm_up_seconds, plan.GetDurationSeconds())}};
}

}  // namespace

Report RunWriteScaling(const BenchOptions& options) {
  const Target target(options);
  const int max_units = options.fixed_units > 0 ? options.fixed_units : options.is_full_scale ? 64 : 8;
  if (target.IsManaged()) RequireUnits(target, max_units);
  Report report("write-scaling");
  nlohmann::ordered_json rows;
  const bool has_one_size = !target.IsManaged() || options.fixed_units > 0;
  for (int units = has_one_size ? max_units : max_units / 4; units <= max_units; units *= 2) {
    nlohmann::ordered_json row = MeasureSize(target, options, units, report);
    if (!rows.empty())
      row["gain"] = RoundFigure(row.at("rows_per_second").get<double>() /
                                rows.back().at("rows_per_second").get<double>());
    rows.push_back(row);
  }
  report.AddFigure("sizes", rows);
  return report;
}

}  // namespace tusker::bench
