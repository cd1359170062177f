#include "bench/onsale/disturbances.h"

#include <csignal>

#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPollIntervalNs = 5 * kMillisecond;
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

void KillCompute(const Target& target, const std::atomic<bool>& is_stopping, Report& report) {
  const int pid = target.GetComputePid();
  if (pid == 0) throw std::runtime_error("the database has no compute to kill");
  Connection(target.GetUrl()).Execute("CREATE TABLE IF NOT EXISTS onsale_probes (value int)");
  const int64_t kill_ns = io::GetMonotonicNs();
  kill(pid, SIGKILL);
  for (; !is_stopping; io::SleepFor(kPollIntervalNs)) {
    try {
      Connection(target.GetUrl()).Execute("INSERT INTO onsale_probes VALUES (1)");
      return report.AddFigure("first_commit_after_fault_ms", (io::GetMonotonicNs() - kill_ns) / kMillisecond);
    } catch (const SqlError&) {
      // The new compute is still starting.
    }
  }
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
    mismatch_count += connection.Execute("SELECT sum(price_cents) FROM seats WHERE is_sold").GetInteger() !=
                      connection.Execute("SELECT sum(total_cents) FROM orders").GetInteger();
  }
  report.AddFigure("seconds_for_each_report",
                   static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond / std::max(pass_count, 1));
  report.AddCheck("each report's sold seats matched its orders", mismatch_count == 0, "");
}

}  // namespace

Disturbance FindDisturbance(const std::string& variant) {
  if (variant == "kill-zone") return KillZone;
  if (variant == "kill-compute") return KillCompute;
  if (variant == "slow-node") return SlowDownStorageNode;
  if (variant == "long-report") return RunLongReport;
  return nullptr;
}

}  // namespace tusker::bench
