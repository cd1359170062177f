// The cases that pgbench and sysbench drive.
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <map>
#include <memory>

#include "bench/compare/comparison.h"

namespace tusker::bench {
namespace {

using enum SystemKind;

constexpr int kReadClientCount = 64;
constexpr int kHotRowClientCount = 32;
constexpr char kBuiltInScript[] = "";  // pgbench's TPC-B, uniform over all accounts.

double FindNumberAfter(const std::string& output, const std::string& label) {
  const size_t position = output.find(label);
  if (position == std::string::npos)
    throw std::runtime_error(fmt::format("no \"{}\" in:\n{}", label, output));
  return std::stod(output.substr(position + label.size()));
}

int CountCpus() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return CPU_COUNT(&cpus);
}

// 100,000 accounts for each unit of scale: 270 is 4 GB.
int GetScale(const Comparison& comparison) { return comparison.GetOptions().is_full_scale ? 270 : 5; }

void LoadAccounts(Comparison& comparison) {
  comparison.Prepare([&](const System& system) {
    if (Connection(system.url).Execute("SELECT count(to_regclass('pgbench_accounts_pkey'))").GetInteger() > 0)
      return;
    fmt::print(stderr, "Loading pgbench's tables into {}\n", system.name);
    ChildProcess({FindPostgreSqlBinDirectory() + "/pgbench", "--initialize", "--quiet",
                  fmt::format("--scale={}", GetScale(comparison)), system.url + "?sslmode=disable"})
        .Wait();
  });
}

// 99% of the accesses are skewed over 2 million accounts.
std::string MakeAccountChoice(const Comparison& comparison) {
  const int account_count = GetScale(comparison) * 100'000;
  return fmt::format(
      "\\set aid CASE WHEN random(1, 100) = 1 THEN random(1, {}) ELSE random_exponential(1, {}, 4) END\n",
      account_count, std::min(account_count, 2'000'000));
}

Work RunPgbench(const System& system, const std::string& script, const std::string& protocol,
                int client_count, int duration_seconds) {
  const std::string output =
      ChildProcess({"sh", "-c", R"(printf %s "$0" | exec "$@")", script,
                    FindPostgreSqlBinDirectory() + "/pgbench", "--no-vacuum",
                    script == kBuiltInScript ? "--builtin=tpcb-like" : "--file=-", "--protocol=" + protocol,
                    fmt::format("--client={}", client_count),
                    fmt::format("--jobs={}", std::min(client_count, CountCpus())),
                    fmt::format("--time={}", duration_seconds), system.url + "?sslmode=disable"})
          .Wait();
  return {FindNumberAfter(output, "number of transactions actually processed: "),
          FindNumberAfter(output, "tps = ")};
}

// Each system runs with the number of clients at which a short trial was fastest.
void MeasureAtBestClientCount(Comparison& comparison, const std::string& name,
                              const std::vector<SystemKind>& kinds, const std::vector<int>& client_counts,
                              const std::function<Work(const System&, int client_count, int seconds)>& run) {
  // pgbench's duration includes connecting, which takes 768 clients up to 2 s.
  const int trial_seconds = std::clamp(comparison.GetRunSeconds(), 2, 5);
  std::map<std::string, int> best_counts;
  for (const SystemKind kind : kinds) {
    const System system = comparison.Select(kind);
    double best_rate = -1;
    for (const int client_count : client_counts) {
      const double rate = run(system, client_count, trial_seconds).count_per_second;
      if (rate > best_rate) best_counts[system.name] = client_count;
      best_rate = std::max(best_rate, rate);
    }
  }
  comparison.GetReport().AddFigure(name + "_clients", best_counts);
  comparison.Measure(name, kinds, [&](const System& system) {
    return run(system, best_counts[system.name], comparison.GetRunSeconds());
  });
}

// Checks that `query` rises by one for each transaction that a run counts.
class CountCheck {
 public:
  explicit CountCheck(std::string query) : query_(std::move(query)) {}

  Work Run(const System& system, const std::function<Work()>& run) {
    const int64_t count_before = Connection(system.url).Execute(query_).GetInteger();
    const Work work = run();
    mismatch_count_ +=
        Connection(system.url).Execute(query_).GetInteger() - count_before != std::llround(work.count);
    return work;
  }

  void AddTo(Report& report, const std::string& name) const {
    report.AddCheck(name, mismatch_count_ == 0, fmt::format("{} runs differ", mismatch_count_));
  }

 private:
  const std::string query_;
  int mismatch_count_ = 0;
};

std::string RunSysbench(const System& system, const std::vector<std::string>& extra_arguments) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(system.url.c_str(), nullptr), PQconninfoFree);
  std::vector<std::string> arguments = {"env", "PGSSLMODE=disable", "sysbench", "oltp_read_write",
                                        "--db-driver=pgsql"};
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    const std::string_view keyword = option->keyword;
    if (option->val != nullptr)
      arguments.push_back(fmt::format("--pgsql-{}={}", keyword == "dbname" ? "db" : keyword, option->val));
  }
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  return ChildProcess(arguments).Wait();
}

}  // namespace

void CompareWrites(Comparison& comparison) {
  LoadAccounts(comparison);
  const std::string script = MakeAccountChoice(comparison) + R"(\set delta random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :aid;
SELECT abalance FROM pgbench_accounts WHERE aid = :aid;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (1, 1, :aid, :delta, CURRENT_TIMESTAMP);
COMMIT;
)";
  CountCheck check("SELECT count(*) FROM pgbench_history");
  const auto run = [&](const System& system, int client_count, int seconds) {
    return check.Run(system, [&] { return RunPgbench(system, script, "prepared", client_count, seconds); });
  };
  MeasureAtBestClientCount(comparison, "write", {kTusker, kPeer, kSingleCopyPeer}, {128, 256, 768}, run);
  comparison.Measure("write_one_client", {kTusker, kPeer}, [&](const System& system) {
    return run(system, 1, std::max(1, comparison.GetRunSeconds() / 4));
  });
  MeasureAtBestClientCount(comparison, "pgbench_tpcb", {kTusker, kPeer}, {64, 256},
                           [&](const System& system, int client_count, int seconds) {
                             return check.Run(system, [&] {
                               return RunPgbench(system, kBuiltInScript, "prepared", client_count, seconds);
                             });
                           });
  check.AddTo(comparison.GetReport(), "every write transaction left one history row");
}

void CompareReads(Comparison& comparison) {
  LoadAccounts(comparison);
  const std::string choice = MakeAccountChoice(comparison);
  const std::string select = "SELECT abalance FROM pgbench_accounts WHERE aid = :aid;\n";
  const auto measure = [&](const std::string& name, const std::string& script, const std::string& protocol) {
    comparison.Measure(name, {kTusker, kPeer}, [&](const System& system) {
      return RunPgbench(system, script, protocol, kReadClientCount, comparison.GetRunSeconds());
    });
  };
  for (const char* protocol : {"prepared", "extended", "simple"}) {
    measure(fmt::format("point_read_{}", protocol), choice + select, protocol);
  }
  MeasureAtBestClientCount(comparison, "point_read_simple_best", {kTusker, kPeer}, {32, 128, 512},
                           [&](const System& system, int client_count, int seconds) {
                             return RunPgbench(system, choice + select, "simple", client_count, seconds);
                           });
  std::string pipeline = "\\startpipeline\n";
  for (int index = 0; index < 10; ++index) pipeline += choice + select;
  measure("ten_pipelined_reads", pipeline + "\\endpipeline\n", "prepared");
}

void CompareHotRows(Comparison& comparison) {
  comparison.Prepare([](const System& system) {
    Connection(system.url)
        .Execute(
            "DROP TABLE IF EXISTS counters; CREATE TABLE counters (id int PRIMARY KEY, sold bigint NOT NULL);"
            "INSERT INTO counters VALUES (1, 0)");
  });
  const std::string update = "UPDATE counters SET sold = sold + 1 WHERE id = 1;\n";
  const std::string transaction = "BEGIN;\n" + update + "COMMIT;\n";
  const std::pair<const char*, std::string> cases[] = {
      {"hot_row_autocommit", update},
      {"hot_row_pipelined", "\\startpipeline\n" + transaction + "\\endpipeline\n"},
      {"hot_row_interactive", transaction},
      {"hot_advisory_lock", "BEGIN;\nSELECT pg_advisory_xact_lock(1);\n" + update + "COMMIT;\n"}};
  CountCheck check("SELECT sold FROM counters");
  for (const auto& hot_case : cases) {
    comparison.Measure(hot_case.first, {kTusker, kPeer}, [&](const System& system) {
      return check.Run(system, [&] {
        return RunPgbench(system, hot_case.second, "prepared", kHotRowClientCount,
                          std::max(1, comparison.GetRunSeconds() / 2));
      });
    });
  }
  MeasureAtBestClientCount(comparison, "hot_row_autocommit_best", {kTusker, kPeer}, {4, 32, 256},
                           [&](const System& system, int client_count, int seconds) {
                             return check.Run(system, [&] {
                               return RunPgbench(system, update, "prepared", client_count,
                                                 std::max(1, seconds / 2));
                             });
                           });
  check.AddTo(comparison.GetReport(), "no update of the hot row was lost");
}

void CompareSysbench(Comparison& comparison) {
  const std::string table_size =
      fmt::format("--table-size={}", comparison.GetOptions().is_full_scale ? 250'000 : 10'000);
  comparison.Prepare([&](const System& system) {
    for (const char* command : {"cleanup", "prepare"})
      RunSysbench(system, {"--tables=8", "--threads=8", table_size, command});
    for (int table = 1; table <= 8; ++table)
      Connection(system.url).Execute(fmt::format("VACUUM ANALYZE sbtest{}", table));
  });
  MeasureAtBestClientCount(comparison, "sysbench_read_write", {kTusker, kPeer}, {64, 192},
                           [&](const System& system, int client_count, int seconds) {
                             const std::string output =
                                 RunSysbench(system, {"--tables=8", table_size, "--rand-type=uniform",
                                                      fmt::format("--threads={}", client_count),
                                                      fmt::format("--time={}", seconds), "run"});
                             const double count = FindNumberAfter(output, "transactions:");
                             return Work{count, count / FindNumberAfter(output, "total time:")};
                           });
}

}  // namespace tusker::bench
