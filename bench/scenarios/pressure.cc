// Short transactions, sorts, aggregates and uploads, under a random maximum every second and on a short host.
#include <fmt/core.h>

#include <cmath>
#include <future>
#include <random>

#include "bench/load/shared_memory.h"
#include "bench/scenarios/resize_control.h"
#include "bench/scenarios/scenarios.h"

namespace tusker::bench {
namespace {

// The host keeps only this many units for the database, whatever its maximum.
constexpr int kHostUnits = 12;
constexpr int kMaxUnits = 64;
constexpr int64_t kCounterCount = 100'000;
constexpr int64_t kDocumentCount = 64;
// Large statements come in bursts, so that they compete for memory without needing more CPU than the host
// has.
constexpr double kBurstPeriodSeconds = 4.7;
constexpr double kBurstSeconds = 0.1;
constexpr double kLargeShareInBurst = 0.5;
constexpr double kLargeShareOutsideBurst = 0.002;

class PressureWorkload final : public Workload {
 public:
  NamedStatements ListStatements() const override {
    return {
        {"read", "SELECT total FROM counters WHERE id = $1"},
        {"increment", "UPDATE counters SET total = total + 1 WHERE id = $1 RETURNING total"},
        {"maximum", "SELECT max_units FROM tusker_status"},
        {"sort",
         "SELECT sum(n) FROM (SELECT n, repeat(md5(n::text), 20) AS key FROM generate_series(1, $1::int) n "
         "ORDER BY key OFFSET 0) sorted"},
        {"aggregate",
         "SELECT length(text || pg_sleep(0.02)::text) FROM (SELECT string_agg(repeat('x', 1000), '') AS text "
         "FROM generate_series(1, $1::int)) aggregated"},
        {"upload", "UPDATE documents SET body = $2 WHERE id = $1 RETURNING length(body)"}};
  }

  void RunTransaction(TransactionContext& context) override {
    context.is_write = true;
    Connection& connection = context.connection;
    const std::string id = std::to_string(context.DrawUniform(1, kCounterCount));
    const bool is_burst = std::fmod(context.time_seconds, kBurstPeriodSeconds) < kBurstSeconds;
    // At this level no conflict can fail a transaction, so every error counts.
    connection.Execute("BEGIN ISOLATION LEVEL READ COMMITTED");
    const int64_t total = connection.ExecutePrepared("increment", {id}).GetInteger();
    if (context.DrawChance(is_burst ? kLargeShareInBurst : kLargeShareOutsideBurst)) {
      RunLargeStatement(context);
      ++counts_[kLargeStatements];
    }
    ExpectAnswer("read", connection.ExecutePrepared("read", {id}).GetInteger(), total);
    connection.Execute("COMMIT");
    ++counts_[kCommits];
  }

  void CheckResults(const std::string& url, Report& report) const {
    report.AddFigure("large_statements", counts_[kLargeStatements].load());
    const int64_t stored_count = Connection(url).Execute("SELECT sum(total) FROM counters").GetInteger();
    report.AddCheck("the stored increments are the acknowledged ones", stored_count == counts_[kCommits],
                    fmt::format("{} stored, {} acknowledged", stored_count, counts_[kCommits].load()));
  }
  int64_t GetCommitCount() const { return counts_[kCommits]; }

 private:
  enum CountIndex : uint8_t { kCommits, kLargeStatements, kCountIndexCount };

  static void ExpectAnswer(const char* statement_name, int64_t answer, int64_t expected_answer) {
    if (answer != expected_answer)
      throw WrongAnswer(fmt::format("{} returned {}, not {}", statement_name, answer, expected_answer));
  }

  // Each fits alone at the maximum that its transaction has seen, and the largest aggregates need most of
  // that.
  static void RunLargeStatement(TransactionContext& context) {
    Connection& connection = context.connection;
    switch (context.DrawUniform(0, 2)) {
      case 0: {
        const int64_t row_count = context.DrawUniform(1000, 12'000);
        return ExpectAnswer("sort",
                            connection.ExecutePrepared("sort", {std::to_string(row_count)}).GetInteger(),
                            row_count * (row_count + 1) / 2);
      }
      case 1: {
        const int64_t units =
            std::min<int64_t>(connection.ExecutePrepared("maximum").GetInteger(), kHostUnits);
        const int64_t row_count = context.DrawUniform(100, 1800 * std::max<int64_t>(units, 2));
        return ExpectAnswer("aggregate",
                            connection.ExecutePrepared("aggregate", {std::to_string(row_count)}).GetInteger(),
                            row_count * 1000);
      }
      default: {
        const int64_t body_bytes = context.DrawUniform(16 * kKiB, 32 * kKiB) << context.DrawUniform(0, 6);
        const std::string id = std::to_string(context.DrawUniform(1, kDocumentCount));
        ExpectAnswer("upload",
                     connection.ExecutePrepared("upload", {id, std::string(body_bytes, 'x')}).GetInteger(),
                     body_bytes);
      }
    }
  }

  SharedArray<std::atomic<int64_t>> counts_{kCountIndexCount};
};

// An idle database whose minimum leaves kHostUnits of the target's host, which must be the cluster's only
// one.
class Neighbor {
 public:
  explicit Neighbor(const Target& target) : api_(target.GetApi()), name_(target.GetName() + "_neighbor") {
    // The first unit of a database does not count toward the host's budget.
    const int units = target.GetHostUnits() - (kHostUnits - 1) + 1;
    api_.CreateDatabase({{"name", name_}, {"min_units", units}, {"max_units", units}});
  }
  Neighbor(const Neighbor&) = delete;
  Neighbor& operator=(const Neighbor&) = delete;
  ~Neighbor() {
    try {
      api_.DropDatabase(name_, /*purges=*/true);
    } catch (const std::exception& error) {
      fmt::print(stderr, "cannot purge the neighbor: {}\n", error.what());
    }
  }

 private:
  admin::ApiClient& api_;
  const std::string name_;
};

}  // namespace

Report RunPressure(const BenchOptions& options) {
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 2000 : 1000;
  const int session_count = options.session_count > 0 ? options.session_count
                            : options.is_full_scale   ? 20000
                                                      : 2000;
  const int seconds = std::max(2, static_cast<int>((options.is_full_scale ? 600 : 40) * options.time_scale));
  const LoadPlan plan{{{"pressure", seconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate)};

  const Target target(options);
  RequireUnits(target, kHostUnits);
  target.SetBounds(1, kHostUnits, /*waits=*/true);
  Connection(target.GetUrl())
      .Execute(fmt::format("DROP TABLE IF EXISTS counters, documents;"
                           "CREATE TABLE counters (id int PRIMARY KEY, total int NOT NULL);"
                           "CREATE TABLE documents (id int PRIMARY KEY, body text NOT NULL);"
                           "INSERT INTO counters SELECT n, 0 FROM generate_series(1, {}) n;"
                           "INSERT INTO documents SELECT n, '' FROM generate_series(1, {}) n",
                           kCounterCount, kDocumentCount));
  const Neighbor neighbor(target);

  PressureWorkload workload;
  std::mt19937_64 random(std::random_device{}());
  std::future<void> resize;
  int64_t last_commit_count = 0;
  int stalled_second_count = 0;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    const int64_t commit_count = workload.GetCommitCount();
    stalled_second_count += index < seconds && commit_count == std::exchange(last_commit_count, commit_count);
    // Each power of two is equally likely, so a third of the seconds have a maximum below 4 units.
    const auto max_units =
        static_cast<int>(std::pow(kMaxUnits + 1, std::uniform_real_distribution<>()(random)));
    if (resize.valid()) resize.get();
    resize = std::async(std::launch::async,
                        [&target, max_units] { target.SetBounds(1, max_units, /*waits=*/false); });
    return true;
  });
  resize.get();
  target.SetBounds(1, kMaxUnits, /*waits=*/false);

  Report report("pressure");
  report.AddLoad(result);
  report.CheckNoFailures(result);
  report.AddCheck("every second had a commit", stalled_second_count == 0,
                  fmt::format("{} had none", stalled_second_count));
  report.AddCheck("the host was short", result.Merge(0, INT32_MAX).server.max_units <= kHostUnits, "");
  workload.CheckResults(target.GetUrl(), report);
  return report;
}

}  // namespace tusker::bench
