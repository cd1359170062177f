// Directed schedules for the creation, reuse and removal of a node's files. The simulated disk and its
// RemovalChecker end a run that removes a live file.
#include <gtest/gtest.h>

#include "storage_protocol/messages.h"
#include "tests/simulation/seed_expectations.h"

namespace tusker::simulation {
namespace {

constexpr std::string_view kAllNames = "ABCDEF";

// Reopens the volume after a power loss of every node.
void VerifyRestart(Cluster& cluster, Writer& writer, page::Lsn committed_lsn) {
  cluster.CrashWriter(writer);
  CrashNodes(cluster, kAllNames);
  StartNodes(cluster, kAllNames);
  for (const Node& node : cluster.GetNodes()) {
    const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(node);
    if (!status.has_value() || status->trust == storage::Trust::kEmpty || status->flushed_lsn < committed_lsn)
      ReportViolation("node {} has lost log through LSN {}\n{}", node.member.name, committed_lsn,
                      cluster.DescribeProcesses());
  }
  cluster.VerifyCopies(OpenPlainWriter(cluster, cluster.MakeWriterOptions(2)), cluster.GetMembers(kAllNames));
}

// The seed varies which segments are free at the start, and how long their removal is pending.
TEST(FileLifetimeTest, AKeyChangeGivesNoSegmentTheNameOfOneThatIsBeingRemoved) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.journal.prewrite_after_batch_count = INT64_MAX;
    options.data_keys_by_boot = {DataKeys(), DataKeys::Parse(std::string(64, 'a')).value()};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    for (uint64_t round = 0; round < 2 + seed % 8; ++round) {
      CommitPages(cluster, writer, 1, 8, 'a');
      cluster.GetScheduler().RunFor(kSecond);
    }
    CrashNodes(cluster, kAllNames, CrashKind::kProcess);
    for (Node& node : cluster.GetNodes())
      node.disk.SetRemovalDelay(static_cast<int64_t>(seed % 3) * kMillisecond);
    StartNodes(cluster, kAllNames);
    cluster.CrashWriter(writer);
    Writer& next_writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(2));
    const page::Lsn lsn = CommitPages(cluster, next_writer, 1, 1, 'b');
    cluster.VerifyCopies(next_writer, cluster.GetMembers(kAllNames));
    VerifyRestart(cluster, next_writer, lsn);
  };
  ExpectPasses(body, 24);
}

// Some steps leave a record in one batch only. The start saves it again, and its checkpoint is due.
TEST(FileLifetimeTest, AStartWithASlowListingKeepsTheFilesOfItsFirstCheckpoint) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.checkpoint_bytes = 16 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    page::Lsn lsn = 0;
    for (int round = 0; round < 6; ++round) lsn = CommitPages(cluster, writer, 1, 12, 'a');
    const int64_t end_step = node.disk.GetStepCount() + static_cast<int64_t>(seed);
    cluster.GetScheduler().RunUntil([&] { return node.disk.GetStepCount() > end_step; }, kSecond);
    CrashNodes(cluster, kAllNames);
    for (Node& other : cluster.GetNodes()) other.disk.SetListingDelay(50 * kMillisecond);
    StartNodes(cluster, kAllNames);
    cluster.CrashWriter(writer);
    Writer& next_writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(2));
    cluster.VerifyCopies(next_writer, cluster.GetMembers(kAllNames));
    if (GetRarePathCount("page_found_damaged") > 0) ReportViolation("a start has damaged a page");
    VerifyRestart(cluster, next_writer, lsn);
  };
  ExpectPasses(body, 40);
}

TEST(FileLifetimeTest, AJournalThatAnotherProgramHasRemovedIsRestoredBeforeTheNextAcknowledgement) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    for (uint64_t round = 0; round <= seed; ++round) CommitPages(cluster, writer, 1, 4, 'a');
    cluster.GetScheduler().RunFor(20 * kMillisecond);
    for (Node& node : cluster.GetNodes()) node.disk.RemoveExternally("/data/journal");
    const page::Lsn lsn = CommitPages(cluster, writer, 1, 1, 'b');
    cluster.VerifyCopies(writer, cluster.GetMembers(kAllNames));
    VerifyRestart(cluster, writer, lsn);
  };
  ExpectPasses(body, 16);
}

TEST(FileLifetimeTest, ACrashAtAnyStepOfAnIdleJournalsRestorationLosesNothingSilently) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    page::Lsn lsn = 0;
    for (int round = 0; round < 6; ++round) lsn = CommitPages(cluster, writer, 1, 4, 'a');
    cluster.GetScheduler().RunFor(20 * kMillisecond);
    cluster.CrashWriter(writer);
    Node& node = cluster.GetNode('A');
    node.disk.RemoveExternally("/data/journal");
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      node.disk.SetMaxLatency(10 * kMillisecond);  // The reply overtakes the restoration.
      channels.Call(node.member.address, storage::NodeStatusRequest(), kSecond).IgnoreError();
    });
    if (!cluster.GetScheduler().RunUntil(
            [&] { return !node.disk.ListDurableFiles("/data/journal/").empty(); }, kSecond))
      ReportViolation("an idle node does not notice the removal");
    const int64_t end_step = node.disk.GetStepCount() + static_cast<int64_t>(seed);
    const bool is_interrupted =
        cluster.GetScheduler().RunUntil([&] { return node.disk.GetStepCount() >= end_step; }, kSecond);
    CrashNodes(cluster, "A");
    cluster.StartNode(node);
    cluster.RequireProgress("the start ends", [&] { return node.server != nullptr || node.has_failed; });
    if (node.has_failed && is_interrupted) return;
    const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(node);
    if (!status.has_value() || status->flushed_lsn < lsn)
      ReportViolation("node A lacks log through LSN {}", lsn);
  };
  ExpectPasses(body, 48);
}

TEST(FileLifetimeTest, RetainedLogThatIsRemovedBeforeItsSyncIsRestored) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, 4, 'a');
    cluster.GetScheduler().RunUntil([&] { return node.disk.MeasureUsedBytes("/retained/") > 0; }, kSecond);
    const int64_t written_bytes = node.disk.MeasureUsedBytes("/retained/");
    node.disk.RemoveExternally("/data/retained");
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "A");
    if (written_bytes == 0 || node.disk.MeasureUsedBytes("/retained/") < written_bytes)
      ReportViolation("the {} bytes of retained log are gone", written_bytes);
  };
  ExpectPasses(body, 4);
}

TEST(FileLifetimeTest, ABatchThatStaysInThePageCacheAfterAFailedSyncIsWrittenAgain) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    node.disk.SetDirectIo(false);
    StartNodes(cluster, "A");
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, 1, 'a');
    cluster.GetScheduler().RunFor(50 * kMillisecond);
    node.disk.SetSyncFailure(true);
    const page::Lsn lsn = CommitPages(cluster, writer, 1, 1, 'b');
    cluster.RequireProgress("node A stops", [&] { return node.has_failed; });
    cluster.CrashWriter(writer);
    for (const CrashKind kind : {CrashKind::kProcess, CrashKind::kPowerLoss}) {
      CrashNodes(cluster, "A", kind);
      StartNodes(cluster, "A");
      if (Cluster::GetStatus(node)->flushed_lsn >= lsn) continue;
      if (kind == CrashKind::kProcess) FailRun("the failed sync was not that of the batch with LSN {}", lsn);
      ReportViolation("node A has reported LSN {} as flushed, and has lost it", lsn);
    }
  };
  ExpectPasses(body, 8);
}

// Node A loses power at each step of a checkpoint, repeats it, and must then supply all of its log.
TEST(FileLifetimeTest, RetainedLogIsCompleteAfterAPowerLossInACheckpoint) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = kMiB;
    options.node.retention.file_bytes = 16 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, 16, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    const int64_t retained_bytes = node.disk.MeasureUsedBytes("/retained/");
    for (int round = 0; round < 4; ++round) CommitPages(cluster, writer, 1, 9, 'b');
    cluster.GetScheduler().RunUntil([&] { return node.disk.MeasureUsedBytes("/retained/") > retained_bytes; },
                                    kSecond);
    const int64_t end_step = node.disk.GetStepCount() + static_cast<int64_t>(seed % 24);
    cluster.GetScheduler().RunUntil([&] { return node.disk.GetStepCount() >= end_step; }, kSecond);
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    const page::Lsn end_lsn = CommitPages(cluster, writer, 1, 1, 'c');
    cluster.GetScheduler().RunFor(2 * kSecond);

    storage::FetchLogRequest request{.max_bytes = 8 * kKiB};
    request.credentials = {kVolumeId, Cluster::GetStatus(node)->promised_epoch};
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      while (request.start_lsn < end_lsn) {
        const auto reply = channels.Call(node.member.address, request, kSecond);
        if (!reply.ok() || reply->frame.empty())
          ReportViolation("node A lacks the log at LSN {}: {}", request.start_lsn, reply.status().ToString());
        request.start_lsn += reply->frame.size();
      }
    });
  };
  ExpectPasses(body, 96);
}

}  // namespace
}  // namespace tusker::simulation
