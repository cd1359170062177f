// Many idle databases, each with data and an open session, beside one that goes through an on-sale.
#include "bench/scenarios/fleet.h"

#include <fmt/core.h>

#include <future>
#include <sstream>

#include "admin/files.h"
#include "admin/process_info.h"
#include "bench/onsale/onsale_workload.h"
#include "bench/scenarios/scenarios.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int64_t kMemorySampleIntervalNs = 500 * kMillisecond;

double GetSecondsSince(int64_t start_ns) {
  return static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond;
}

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
      PrepareDataset(target.GetUrl(), DatasetShape::ForScale(options.is_full_scale, options.data_bytes),
                     transaction_count),
      transaction_count);
  const size_t query_count = static_cast<size_t>(3) * phase_seconds * kNeighborQueriesPerSecond;
  std::future<Histogram> neighbors;
  const LoadResult result = RunLoad(target, plan, workload, [&](int index, const Second&) {
    if (index + 1 == plan.GetStartSecond("peak")) {
      neighbors = std::async(std::launch::async, [&] { return fleet.RunQueries(query_count); });
    }
    return true;
  });
  const Histogram latencies = neighbors.get();
  report.AddFigure("neighbor_p50_ms_during_onsale", latencies.GetQuantileMs(0.5));
  report.AddFigure("neighbor_p99_ms_during_onsale", latencies.GetQuantileMs(0.99));
  report.AddLoad(result);
  report.CheckNoFailures(result);
  workload.CheckResults(target.GetUrl(), report);
}

// The sum of each metric of the agents over its labels and over the hosts.
std::map<std::string, double> ReadAgentMetrics(const admin::LocalCluster& cluster) {
  std::map<std::string, double> sums;
  io::LoopThread thread("metrics");
  io::RunOnFiber(thread.GetLoop(), [&] {
    for (const admin::LocalNode& node : cluster.GetNodes()) {
      if (node.role != "agent") continue;
      service::HttpClient client(io::MakeSystemEnvironment(thread.GetLoop()),
                                 "http://" + node.metrics_address, {});
      std::istringstream lines(admin::ThrowOnError(client.Send({"GET", "/metrics"}, 60 * kSecond)).body);
      for (std::string line; std::getline(lines, line);) {
        if (!line.starts_with('#'))
          sums[line.substr(0, line.find_first_of("{ "))] += std::stod(line.substr(line.rfind(' ')));
      }
    }
  });
  return sums;
}

void MigrateAllAtOnce(const Target& target, IdleFleet& fleet, Report& report) {
  const admin::LocalCluster cluster = target.GetLocalCluster();
  const std::multimap<std::string, int> pids = ListAllPids(target);
  const std::map<std::string, double> idle_metrics = ReadAgentMetrics(cluster);
  const double budget_bytes = idle_metrics.at("tusker_host_budget_memory_bytes");
  fmt::print(stderr, "Migrating every database at once.\n");
  std::future<double> seconds =
      std::async(std::launch::async, [&] { return fleet.Migrate(fleet.GetDatabaseCount()); });
  std::map<std::string, double> maximums;
  const auto record_maximum = [&](const std::string& name, double value) {
    maximums[name] = std::max(maximums[name], value);
  };
  do {
    const int64_t start_ns = io::GetMonotonicNs();
    int64_t memory_bytes = 0;
    for (auto [entry, end] = pids.equal_range("compute"); entry != end; ++entry)
      memory_bytes += admin::ReadMemoryBytes(entry->second);
    record_maximum("memory_bytes", static_cast<double>(memory_bytes));
    for (const auto& [name, value] : ReadAgentMetrics(cluster)) record_maximum(name, value);
    // Asking thousands of computes is work that would slow their migration.
    seconds.wait_for(
        std::chrono::nanoseconds(std::max(kMemorySampleIntervalNs, 2 * (io::GetMonotonicNs() - start_ns))));
  } while (seconds.wait_for(std::chrono::seconds(0)) != std::future_status::ready);

  report.AddFigure("migration_seconds", seconds.get());
  report.AddFigure("budget_memory_mib", budget_bytes / kMiB);
  report.AddFigure("idle_granted_memory_mib", idle_metrics.at("tusker_host_granted_memory_bytes") / kMiB);
  report.AddFigure("max_granted_memory_mib", maximums["tusker_host_granted_memory_bytes"] / kMiB);
  report.AddFigure("max_compute_memory_mib", maximums["memory_bytes"] / kMiB);
  report.AddFigure("max_delayed_databases", maximums["tusker_compute_resize_delayed"]);
  const std::map<std::string, double> final_metrics = ReadAgentMetrics(cluster);
  const auto get_increase = [&](const char* name) { return final_metrics.at(name) - idle_metrics.at(name); };
  report.AddFigure("delayed_requests", get_increase("tusker_host_delayed_requests_total"));
  report.AddCheck(
      "the computes stayed within the hosts' memory budgets",
      std::max(maximums["memory_bytes"], maximums["tusker_host_granted_memory_bytes"]) <= budget_bytes, "");
  report.AddCheck("no compute was killed", get_increase("tusker_compute_exits_total") <= 0, "");
}

}  // namespace

Report RunFleet(const BenchOptions& options) {
  if (options.api == nullptr)
    throw std::runtime_error("this scenario creates databases, so it does not take --url");
  if (options.variant == "contention") return RunContention(options, *options.api);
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
  report.AddFigure("load_seconds", fleet.Load());
  fmt::print(stderr, "Measuring the idle fleet.\n");
  // The storage nodes checkpoint each volume within 30 s of its last write, which is not an idle cost.
  io::SleepFor((options.is_full_scale && options.variant != "migration" ? 40 : idle_seconds) * kSecond);
  MeasureIdleCost(target, idle_seconds, report);
  if (options.variant == "migration") {
    MigrateAllAtOnce(target, fleet, report);
  } else {
    const Histogram first_queries = fleet.RunQueries(database_count);
    report.AddFigure("first_query_p50_ms", first_queries.GetQuantileMs(0.5));
    report.AddFigure("first_query_p99_ms", first_queries.GetQuantileMs(0.99));
    const Histogram quiet_queries = fleet.RunQueries(database_count);
    report.AddFigure("neighbor_p50_ms_when_quiet", quiet_queries.GetQuantileMs(0.5));
    report.AddFigure("neighbor_p99_ms_when_quiet", quiet_queries.GetQuantileMs(0.99));
  }
  if (options.variant == "plain") RunOnSaleBesideFleet(options, target, fleet, report);

  if (options.variant == "cold-start") {
    // Storage nodes are slowest to restart when every volume has redo that no checkpoint covers.
    report.AddFigure("migration_seconds", fleet.Migrate(kFleetThreadCount));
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
