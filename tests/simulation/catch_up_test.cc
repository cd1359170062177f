// A zone returns while the load continues, and the load is faster than the limit on repairs.
#include <gtest/gtest.h>

#include "storage/copy/peer_service.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/runner.h"
#include "tests/simulation/script.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

constexpr std::string_view kReturningNames = "AB";

void ReturnUnderLoad(uint64_t seed, int64_t retained_bytes, int64_t expected_page_copy_count) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.retention = {.max_bytes = retained_bytes, .file_bytes = 64 * kKiB, .waits_for_holds = false};
  options.node.early_frame_bytes = 64 * kKiB;
  options.node.repair_bytes_per_second = 256 * kKiB;
  Cluster& cluster = Cluster::Start(seed, options);
  auto& workload = *new PageWorkload(
      cluster, {.page_count = 32, .max_write_bytes = 1000, .max_think_time_ns = 10 * kMillisecond});
  Script script(cluster, workload);
  cluster.CrashWriter(script.OpenWriter("ABCDEF"));
  Writer& writer = workload.StartWriter(cluster.GetNetwork().AddHost(), cluster.MakeWriterOptions(1));
  script.AttemptOpening(writer);

  for (const char name : kReturningNames) cluster.CrashNode(cluster.GetNode(name), CrashKind::kProcess);
  cluster.GetScheduler().RunFor(kSecond);
  for (const char name : kReturningNames) cluster.StartNode(cluster.GetNode(name));
  cluster.RequireProgress("node A reports its lag", [&] {
    const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(cluster.GetNode('A'));
    return status.has_value() && status->is_lagging && status->lag_bytes > 256 * kKiB;
  });
  for (const char name : kReturningNames) cluster.RequireCatchUp(writer, cluster.GetNode(name));
  if (const int64_t count = GetRarePathCount("pages_fetched_from_peer"); count != expected_page_copy_count)
    FailRun("the pages were copied {} times instead of {}", count, expected_page_copy_count);

  for (const char name : {'C', 'D'}) cluster.CrashNode(cluster.GetNode(name), CrashKind::kProcess);
  const page::Lsn lsn = workload.Append(writer);
  cluster.GetScheduler().RunFor(options.writer.stall_threshold_ns);
  if (writer.volume->GetCommitPoint() < lsn) FailRun("commits stalled without the second zone");
  for (const char name : {'C', 'D'}) cluster.StartNode(cluster.GetNode(name));
  script.Finish();
}

void RunCatchUpSeeds(int64_t retained_bytes, int64_t expected_page_copy_count) {
  RunSeeds(
      {.seed_count = 4, .job_count = 4},
      [&](uint64_t seed) { ReturnUnderLoad(seed, retained_bytes, expected_page_copy_count); },
      [](const RunResult& result) {
        EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed) << "seed " << result.seed << "\n"
                                                               << result.output;
        return true;
      });
}

TEST(CatchUpTest, AZoneCatchesUpFromTheRetainedLog) { RunCatchUpSeeds(16 * kMiB, 0); }

// The node trims the spool while it replays it, and its checkpoints retain log meanwhile.
TEST(CatchUpTest, AZoneCopiesItsPagesOnceIfLittleLogIsRetained) {
  RunCatchUpSeeds(16 * kKiB, std::ssize(kReturningNames));
}

TEST(CatchUpTest, AZoneCopiesItsPagesOnceIfNoLogIsRetained) {
  RunCatchUpSeeds(0, std::ssize(kReturningNames));
}

TEST(CatchUpTest, AFetchDoesNotWaitForChangesOfTheRetainedLog) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {
        .max_bytes = kMiB, .max_age_ns = 2 * kSecond, .file_bytes = 8 * kKiB, .waits_for_holds = false};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const page::Lsn lsn = CommitPages(cluster, writer, 1, 20, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    CommitPages(cluster, writer, 1, 20, 'b');
    cluster.GetScheduler().RunFor(kSecond);
    // The first file expires, and its removal does not end.
    Node& node = cluster.GetNode('A');
    node.disk.SetRemovalDelay(1000 * kSecond);
    cluster.GetScheduler().RunFor(2 * kSecond);
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const storage::FetchLogRequest request{storage::MakeReaderCredentials(kVolumeId, {}), lsn, kKiB};
      const auto reply = channels.Call(node.member.address, request, kSecond);
      if (!reply.ok() || reply->frame.empty())
        FailRun("the fetch gives no log: {}", reply.status().ToString());
    });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// The limit is a little above the rate that node A's disk can take.
TEST(CatchUpTest, ACopyThatOnlyKeepsUpWithTheLimitGainsOnceItIsHalved) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {.max_bytes = 64 * kMiB, .file_bytes = kMiB, .waits_for_holds = false};
    options.node.catch_up_log_bytes_per_second = 700 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    node.disk.SetMaxLatency(20 * kMillisecond);
    CrashNodes(cluster, "A");
    for (int round = 0; round < 8; ++round) CommitPages(cluster, writer, 1, 8, 'a', 4000);
    StartNodes(cluster, "A");
    cluster.RequireProgress("node A catches up", [&] {
      if (writer.volume->HasLogSpace()) AppendPages(writer, 1, 4, 'a', 4000);
      return !Cluster::GetStatus(node).value().is_lagging;
    });
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

// The guaranteed rate is far below what node A's disk can take.
TEST(CatchUpTest, TheLimitRisesToWhatALaggingCopyCanTakeAndItStillGains) {
  const auto body = [](uint64_t seed) {
    constexpr int64_t kGuaranteedRate = 16 * kKiB;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {.max_bytes = 64 * kMiB, .file_bytes = kMiB, .waits_for_holds = false};
    options.node.catch_up_log_bytes_per_second = kGuaranteedRate;
    options.writer.node_timeout_ns = 800 * kMillisecond;  // Each sample then spans a checkpoint of node A.
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    node.disk.SetMaxLatency(10 * kMillisecond);
    CrashNodes(cluster, "A");
    for (int round = 0; round < 32; ++round) CommitPages(cluster, writer, 1, 8, 'a', 4000);
    StartNodes(cluster, "A");
    const int64_t start_ns = cluster.GetScheduler().GetNowNs();
    const page::Lsn start_lsn = writer.volume->GetCommitPoint();
    const auto has_caught_up = [&] {
      if (writer.volume->HasLogSpace()) AppendPages(writer, 1, 4, 'a', 4000);
      const storage::VolumeStatus status = Cluster::GetStatus(node).value();
      return !status.is_lagging && status.flushed_lsn >= start_lsn;
    };
    if (!cluster.GetScheduler().RunUntil(has_caught_up, 60 * kSecond)) FailRun("node A does not catch up");
    const auto rate = static_cast<int64_t>(writer.volume->GetCommitPoint() - start_lsn) * kSecond /
                      (cluster.GetScheduler().GetNowNs() - start_ns);
    if (rate < 8 * kGuaranteedRate) FailRun("the log had {} bytes a second", rate);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// Every disk is slow, and each checkpoint starts a file for nearly each chunk that a fetch reads.
TEST(CatchUpTest, ACopyGainsOnTheLimitWithSmallFilesOfRetainedLog) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {.max_bytes = kMiB, .file_bytes = 8 * kKiB, .waits_for_holds = false};
    options.node.fetch_log_bytes = kKiB;
    options.node.early_frame_bytes = 32 * kKiB;
    options.node.catch_up_log_bytes_per_second = 512 * kKiB;
    options.max_disk_latency_ns = 2 * kMillisecond;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CrashNodes(cluster, "AB");
    for (int round = 0; round < 100; ++round) CommitPages(cluster, writer, 1, 8, 'a');
    StartNodes(cluster, "AB");
    cluster.RequireProgress("the nodes catch up", [&] {
      while (writer.volume->HasLogSpace()) AppendPages(writer, 1, 4, 'a');
      return !Cluster::GetStatus(cluster.GetNode('A')).value().is_lagging &&
             !Cluster::GetStatus(cluster.GetNode('B')).value().is_lagging;
    });
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

// With the default limit this is a known issue (see the README), so that case is expected to fail.
TEST(CatchUpTest, ACopyOnASlowDiskGainsOnlyUnderALowerLimit) {
  const auto body = [](int64_t bytes_per_second, uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {.max_bytes = 64 * kMiB, .file_bytes = kMiB, .waits_for_holds = false};
    options.node.catch_up_log_bytes_per_second = bytes_per_second;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    node.disk.SetMaxLatency(40 * kMillisecond);
    bool has_lagged = false;
    for (int step = 0; step < 500; ++step) {
      if (writer.volume->HasLogSpace()) AppendPages(writer, 1, 4, 'a', 4000);
      cluster.GetScheduler().RunFor(10 * kMillisecond);
      const bool is_lagging = Cluster::GetStatus(node).value().is_lagging;
      if (has_lagged && !is_lagging && step >= 300) return;
      has_lagged = has_lagged || is_lagging;
    }
    FailRun("node A {}", has_lagged ? "lags throughout the load" : "never lagged");
  };
  EXPECT_EQ(FindFailure(1, std::bind_front(body, 64 * kKiB)), "");
  const int64_t default_rate = storage::StorageNodeOptions().catch_up_log_bytes_per_second;
  EXPECT_NE(FindFailure(1, std::bind_front(body, default_rate)).find("lags throughout"), std::string::npos);
}

}  // namespace
}  // namespace tusker::simulation
