// Many idle databases, each with data and an open session, beside one that goes through an on-sale.
#include <fmt/core.h>
#include <unistd.h>

#include <future>

#include "admin/process_info.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kThreadCount = 32;
constexpr int kRowCount = 1000;
constexpr int kNeighborQueriesPerSecond = 100;

double GetSecondsSince(int64_t start_ns) {
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

// The databases exist from Create until destruction.
class IdleFleet {
 public:
  IdleFleet(admin::ApiClient& api, size_t database_count)
      : api_(api), urls_(database_count), sessions_(database_count) {}

  ~IdleFleet() {
    try {
      ForEachDatabase([&](size_t index) {
        if (!urls_[index].empty()) api_.DropDatabase(GetName(index), /*purges=*/true);
      });
    } catch (const std::exception& error) {
      fmt::print(stderr, "cannot purge the fleet's databases: {}\n", error.what());
    }
  }

  // Each returns the seconds that it took.
  double Create() {
    return ForEachDatabase([&](size_t index) {
      urls_[index] = api_.CreateDatabase({{"name", GetName(index)}});
      sessions_[index] = std::make_unique<Connection>(urls_[index]);
    });
  }
  double Reconnect() {
    return ForEachDatabase(
        [&](size_t index) { sessions_[index] = std::make_unique<Connection>(urls_[index]); });
  }
  double ExecuteEverywhere(const std::function<std::string(size_t)>& make_sql) {
    return ForEachDatabase([&](size_t index) { sessions_[index]->Execute(make_sql(index)); });
  }

  // Queries the databases in turn, open-loop.
  Histogram RunQueries(size_t query_count) {
    Histogram latencies;
    const int64_t start_ns = io::GetMonotonicNs();
    for (size_t count = 0; count < query_count; ++count) {
      const int64_t due_ns = start_ns + static_cast<int64_t>(count) * kSecond / kNeighborQueriesPerSecond;
      io::SleepFor(due_ns - io::GetMonotonicNs());
      CheckAnswer(next_index_++ % sessions_.size());
      latencies.Add(io::GetMonotonicNs() - due_ns);
    }
    return latencies;
  }
  void CheckAllAnswers() {
    ForEachDatabase([&](size_t index) { CheckAnswer(index); });
  }
  int GetWrongAnswerCount() const { return wrong_answer_count_; }

 private:
  static std::string GetName(size_t index) { return fmt::format("fleet_{}_{}", getpid(), index); }

  // Each database has its own values, so an answer from another one is wrong.
  void CheckAnswer(size_t index) {
    const size_t id = index * 7 % kRowCount + 1;
    const QueryResult result =
        sessions_[index]->Execute(fmt::format("SELECT quantity FROM stock WHERE id = {}", id));
    wrong_answer_count_ +=
        result.GetRowCount() != 1 || result.GetInteger() != static_cast<int64_t>(index * kRowCount + id);
  }

  double ForEachDatabase(const std::function<void(size_t)>& body) {
    const int64_t start_ns = io::GetMonotonicNs();
    std::atomic<size_t> next_index = 0;
    std::vector<std::future<void>> threads;
    for (int thread = 0; thread < kThreadCount; ++thread) {
      threads.push_back(std::async(std::launch::async, [&] {
        for (size_t index; (index = next_index++) < urls_.size();) body(index);
      }));
    }
    for (std::future<void>& thread : threads) thread.get();
    return GetSecondsSince(start_ns);
  }

  admin::ApiClient& api_;
  std::vector<std::string> urls_;
  std::vector<std::unique_ptr<Connection>> sessions_;
  size_t next_index_ = 0;
  std::atomic<int> wrong_answer_count_ = 0;
};

std::multimap<std::string, int> ListAllPids(const Target& target) {
  std::multimap<std::string, int> pids = target.ListNodePids();
  const admin::LocalCluster cluster = target.GetLocalCluster();
  for (const admin::LocalNode& node : cluster.GetNodes()) {
    if (node.role != "agent") continue;
    for (const int pid : cluster.ListComputePids(node)) pids.emplace("compute", pid);
  }
  return pids;
}

void MeasureIdleCost(const Target& target, int duration_seconds, Report& report) {
  const std::multimap<std::string, int> pids = ListAllPids(target);
  std::map<std::string, double> cpu_seconds;
  const auto add_cpu_seconds = [&](double sign) {
    for (const auto& [role, pid] : pids)
      cpu_seconds[role] += sign * admin::ReadProcessInfo(pid).value_or(admin::ProcessInfo()).cpu_seconds;
  };
  const int64_t start_ns = io::GetMonotonicNs();
  add_cpu_seconds(-1);
  io::SleepFor(duration_seconds * kSecond);
  const double elapsed_seconds = GetSecondsSince(start_ns);
  add_cpu_seconds(1);
  double total_cores = 0;
  for (const auto& [role, seconds] : cpu_seconds) {
    report.AddFigure("idle_cores_" + role, seconds / elapsed_seconds);
    total_cores += seconds / elapsed_seconds;
  }
  report.AddFigure("idle_cores", total_cores);

  int64_t total_bytes = 0;
  int64_t max_bytes = 0;
  for (auto [entry, end] = pids.equal_range("compute"); entry != end; ++entry) {
    const int64_t bytes = admin::ReadProportionalSetBytes(entry->second);
    total_bytes += bytes;
    max_bytes = std::max(max_bytes, bytes);
  }
  report.AddFigure("mean_compute_pss_mib",
                   static_cast<double>(total_bytes) / kMiB / static_cast<double>(pids.count("compute")));
  report.AddFigure("max_compute_pss_mib", static_cast<double>(max_bytes) / kMiB);
}

void RunOnSaleBesideFleet(const BenchOptions& options, const Target& target, IdleFleet& fleet,
                          Report& report) {
  const double rate = options.rate > 0 ? options.rate : options.is_full_scale ? 40000 : 4000;
  const int session_count = options.session_count > 0 ? options.session_count
                            : options.is_full_scale   ? 20000
                                                      : 1000;
  const int phase_seconds =
      std::max(1, static_cast<int>((options.is_full_scale ? 60 : 5) * options.time_scale));
  const LoadPlan plan{{{"idle", 1, 0, 0, 2},
                       {"ramp", phase_seconds, 0, rate, session_count},
                       {"peak", 3 * phase_seconds, rate, rate, session_count}},
                      ChooseProcessCount(options, session_count, rate)};
  const double transaction_count = plan.GetExpectedTransactionCount();
  OnSaleWorkload workload(
      PrepareDataset(target.GetUrl(), DatasetShape::ForScale(options.is_full_scale), transaction_count),
      transaction_count);
  const size_t query_count = static_cast<size_t>(3) * phase_seconds * kNeighborQueriesPerSecond;
  std::future<Histogram> neighbors;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index + 1 == plan.GetStartSecond("peak")) {
      neighbors = std::async(std::launch::async, [&] { return fleet.RunQueries(query_count); });
    }
    return true;
  });
  report.AddFigure("neighbor_p99_ms_during_onsale", neighbors.get().GetQuantileMs(0.99));
  report.AddLoad(result);
  report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
}

}  // namespace

Report RunFleet(const BenchOptions& options) {
  const size_t database_count = options.is_full_scale ? 3000 : 100;
  const int idle_seconds =
      std::max(1, static_cast<int>((options.is_full_scale ? 40 : 5) * options.time_scale));
  const Target target(options);
  admin::LocalCluster cluster = target.GetLocalCluster();
  Report report("fleet");
  report.AddFigure("databases", database_count);

  IdleFleet fleet(target.GetApi(), database_count);
  fmt::print(stderr, "Creating {} databases.\n", database_count);
  report.AddFigure("create_seconds", fleet.Create());
  report.AddFigure("load_seconds", fleet.ExecuteEverywhere([](size_t index) {
    return fmt::format(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity bigint, description text); "
        "INSERT INTO stock SELECT id, id + {}, repeat('x', 100) FROM generate_series(1, {}) AS id",
        index * kRowCount, kRowCount);
  }));
  fmt::print(stderr, "Measuring the idle fleet.\n");
  io::SleepFor(idle_seconds * kSecond);
  MeasureIdleCost(target, idle_seconds, report);
  report.AddFigure("first_query_p99_ms", fleet.RunQueries(database_count).GetQuantileMs(0.99));
  report.AddFigure("neighbor_p99_ms_when_quiet", fleet.RunQueries(database_count).GetQuantileMs(0.99));
  if (options.variant == "plain") RunOnSaleBesideFleet(options, target, fleet, report);
  report.AddFigure("migration_seconds", fleet.ExecuteEverywhere([](size_t) {
    return "ALTER TABLE stock ADD price int; UPDATE stock SET price = id";
  }));

  if (options.variant == "cold-start") {
    fmt::print(stderr, "Restarting the cluster.\n");
    cluster.StopAll();
    const int64_t start_ns = io::GetMonotonicNs();
    cluster.StartAll();
    report.AddFigure("cold_start_seconds", GetSecondsSince(start_ns));
    fleet.Reconnect();
  }
  fleet.CheckAllAnswers();
  report.AddCheck("every idle database answered correctly", fleet.GetWrongAnswerCount() == 0,
                  fmt::format("{} wrong answers", fleet.GetWrongAnswerCount()));
  return report;
}

}  // namespace tusker::bench
