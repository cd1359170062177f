#include "bench/onsale/disturbances.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <csignal>

#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPollIntervalNs = 5 * kMillisecond;
constexpr int64_t kTakeoverTimeoutNs = 60 * kSecond;
// The slow storage node runs for a tenth of the time.
constexpr int64_t kSlowNodePauseNs = 180 * kMillisecond;
constexpr int64_t kSlowNodeRunNs = 20 * kMillisecond;

// Zone c is not the compute's.
void KillZone(const Target& target, const std::atomic<bool>& is_stopping, Report& /*report*/) {
  admin::LocalCluster cluster = target.GetLocalCluster();
  const auto set_running = [&](bool is_running) {
    for (const admin::LocalNode& node : cluster.GetNodes()) {
      if (node.zone != "c" || (node.role != "storage" && node.role != "etcd")) continue;
      is_running ? cluster.StartNode(node) : cluster.StopNode(node);
    }
  };
  set_running(false);
  while (!is_stopping) io::SleepFor(kPollIntervalNs);
  set_running(true);
}

std::string GetHostName(const Target& target) {
  return target.GetApi().Call("GET", admin::ApiClient::GetDatabasePath(target.GetName())).at("host");
}

std::string FindOtherHost(const Target& target) {
  const std::string host_name = GetHostName(target);
  const nlohmann::json nodes = target.GetApi().Call("GET", "/v1/nodes").at("nodes");
  for (const nlohmann::json& node : nodes) {
    if (node.at("role") == "agent" && node.at("name") != host_name) return node.at("name");
  }
  throw std::runtime_error("this variant needs two hosts; see `tusker up --compute-hosts`");
}

// Calls `interrupt`, and measures the time until a new session commits, and the hit rate of the next second.
void MeasureTakeover(const Target& target, const std::function<void()>& interrupt, Report& report) {
  constexpr char kPageCountQuery[] = "SELECT page_hits, page_misses FROM tusker_status";
  Connection(target.GetUrl()).Execute("CREATE TABLE IF NOT EXISTS onsale_probes (value int)");
  const int64_t start_ns = io::GetMonotonicNs();
  interrupt();
  for (; io::GetMonotonicNs() - start_ns < kTakeoverTimeoutNs; io::SleepFor(kPollIntervalNs)) {
    try {
      Connection connection(target.GetUrl());
      const QueryResult before = connection.Execute(kPageCountQuery);
      connection.Execute("INSERT INTO onsale_probes VALUES (1)");
      report.AddFigure("first_commit_after_fault_ms", (io::GetMonotonicNs() - start_ns) / kMillisecond);
      io::SleepFor(kSecond);
      const QueryResult after = connection.Execute(kPageCountQuery);
      return report.AddFigure(
          "first_second_hit_percent",
          GetHitPercent({.page_hit_count = after.GetInteger(0, 0) - before.GetInteger(0, 0),
                         .page_miss_count = after.GetInteger(0, 1) - before.GetInteger(0, 1)}));
    } catch (const SqlError&) {
      // The new compute is still starting.
    }
  }
  throw std::runtime_error(
      fmt::format("no commit succeeded within {} s of the fault", kTakeoverTimeoutNs / kSecond));
}

void KillCompute(const Target& target, const std::atomic<bool>& /*is_stopping*/, Report& report) {
  const int pid = target.GetComputePid();
  if (pid == 0) throw std::runtime_error("the database has no compute to kill");
  MeasureTakeover(
      target, [&] { kill(pid, SIGKILL); }, report);
}

// A lost host closes no connection, so its processes are paused. It reboots after the takeover.
void LoseHost(const Target& target, const std::atomic<bool>& is_stopping, Report& report) {
  admin::LocalCluster cluster = target.GetLocalCluster();
  const admin::LocalNode& agent = cluster.GetNode(GetHostName(target));
  std::vector<int> pids = cluster.ListComputePids(agent);
  pids.insert(pids.begin(), cluster.GetPid(agent));
  if (pids[0] == 0) throw std::runtime_error(agent.name + " is not running");
  const auto signal_host = [&](int signal_number) {
    for (const int pid : pids) kill(pid, signal_number);
  };
  {
    const absl::Cleanup kill_host = [&] { signal_host(SIGKILL); };
    MeasureTakeover(
        target, [&] { signal_host(SIGSTOP); }, report);
    while (!is_stopping) io::SleepFor(kPollIntervalNs);
  }
  cluster.StopNode(agent);
  cluster.StartNode(agent);
}

void MoveDatabase(const Target& target, const std::atomic<bool>& /*is_stopping*/, Report& report) {
  const std::string destination = FindOtherHost(target);
  MeasureTakeover(
      target, [&] { target.GetApi().MoveDatabase(target.GetName(), destination); }, report);
  report.AddCheck("the database moved", GetHostName(target) == destination, "to " + destination);
}

// The node is in the compute's zone, which serves page reads by preference.
void SlowDownStorageNode(const Target& target, const std::atomic<bool>& is_stopping, Report& /*report*/) {
  const admin::LocalCluster cluster = target.GetLocalCluster();
  const int pid = cluster.GetPid(cluster.GetNode("storage-1"));
  if (pid == 0) throw std::runtime_error("storage-1 is not running");
  for (; !is_stopping; io::SleepFor(kSlowNodeRunNs)) {
    kill(pid, SIGSTOP);
    io::SleepFor(kSlowNodePauseNs);
    kill(pid, SIGCONT);
  }
}

// Scans all seats and all orders again and again, in one snapshot.
void RunLongReport(const Target& target, const std::atomic<bool>& is_stopping, Report& report) {
  Connection connection(target.GetUrl());
  connection.Execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
  const int64_t start_ns = io::GetMonotonicNs();
  int pass_count = 0;
  int mismatch_count = 0;
  for (; !is_stopping; ++pass_count) {
    mismatch_count += !RunRevenueReport(connection);
  }
  report.AddFigure("seconds_for_each_report",
                   static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond / std::max(pass_count, 1));
  report.AddCheck("each report's sold seats matched its orders", mismatch_count == 0, "");
}

}  // namespace

bool RunRevenueReport(Connection& connection) {
  return connection.Execute("SELECT sum(price_cents) FROM seats WHERE is_sold").GetInteger() ==
         connection.Execute("SELECT sum(total_cents) FROM orders").GetInteger();
}

void RequireDisturbanceSupport(const Target& target, const std::string& variant) {
  if (variant.starts_with("kill-") || variant == "slow-node" || variant == "lose-host")
    target.GetLocalCluster();
  if (variant == "lose-host" || variant == "move") FindOtherHost(target);
}

Disturbance FindDisturbance(const std::string& variant) {
  if (variant == "kill-zone") return KillZone;
  if (variant == "kill-compute") return KillCompute;
  if (variant == "lose-host") return LoseHost;
  if (variant == "move") return MoveDatabase;
  if (variant == "slow-node") return SlowDownStorageNode;
  if (variant == "long-report") return RunLongReport;
  return nullptr;
}

}  // namespace tusker::bench
