// A node at the limits of its memory, its journal and its disk.
#include <gtest/gtest.h>

#include "compute/output_gate.h"
#include "page/redo.h"
#include "storage/format/data_directory.h"
#include "tests/simulation/report.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

std::vector<Writer*> OpenManyVolumes(Cluster& cluster, size_t volume_count) {
  std::vector<Writer*> writers;
  for (storage::VolumeId volume_id = kVolumeId; writers.size() < volume_count; ++volume_id) {
    if (volume_id != kVolumeId) cluster.CreateVolume(volume_id);
    volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(1);
    options.volume_id = volume_id;
    writers.push_back(&OpenPlainWriter(cluster, options));
  }
  return writers;
}

void RequireBoundedJournal(const Cluster& cluster, const Node& node) {
  const storage::JournalOptions& journal = cluster.GetOptions().node.journal;
  // Half as much again, the batches in flight, a partly used segment at each end, and four spare ones.
  const uint64_t max_bytes =
      journal.target_bytes * 3 / 2 + 4 * journal.max_batch_bytes + 6 * journal.segment_bytes;
  const uint64_t journal_bytes = node.server->GetStatus({}).journal_bytes;
  if (journal_bytes > max_bytes) FailRun("the journal has {} bytes, above {}", journal_bytes, max_bytes);
}

TEST(NodeLimitsTest, TheJournalStaysBoundedWhileACheckpointIsSlow) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.redo_memory_bytes = 16 * kMiB;
    options.node.checkpoint_bytes = 4 * kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    // Each page has its own leaf of the map, so a checkpoint takes far longer than its log did.
    for (page::PageId index = 1; index <= 600; ++index) AppendPages(writer, index * 512, 1, 'a', 2000);
    cluster.RequireProgress("the load commits", [&] {
      RequireBoundedJournal(cluster, cluster.GetNode('A'));
      return writer.volume->GetCommitPoint() == writer.volume->GetAppendedLsn();
    });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// A scrub holds the store until first the page copy and then a checkpoint wait for it.
TEST(NodeLimitsTest, TheJournalStaysBoundedWhileACheckpointWaitsForAPageCopy) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.repair_bytes_per_second = 64 * kKiB;
    options.node.idle_timeout_ns = kSecond;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 2);
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, *writers[0], 1, 300, 'a');
    cluster.GetScheduler().RunFor(5 * kSecond);
    CommitPages(cluster, *writers[0], 1, 8, 'a');
    cluster.RequireCatchUp(*writers[0], node);
    cluster.GetNetwork().SetBlocked(writers[0]->host, node.host, true);
    cluster.GetNetwork().ResetConnections(writers[0]->host, node.host);
    CommitPages(cluster, *writers[0], 1, 300, 'b');
    node.disk.SetMaxLatency(kSecond);
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      if (!channels.Call(node.member.address, storage::ScrubRequest{kVolumeId}, kSecond).ok())
        FailRun("the scrub did not start");
    });
    cluster.GetNetwork().Heal();
    CommitPages(cluster, *writers[0], 1, 1, 'b');
    cluster.GetScheduler().RunFor(3 * options.node.idle_timeout_ns);
    if (GetRarePathCount("pages_fetched_from_peer") > 0) FailRun("the page copy did not wait");
    node.disk.SetMaxLatency(options.max_disk_latency_ns);
    cluster.RequireProgress("the page copy starts",
                            [] { return GetRarePathCount("pages_fetched_from_peer") > 0; });
    for (int count = 0; count < 400; ++count) {
      CommitPages(cluster, *writers[1], 1, 4, 'c');
      cluster.GetScheduler().RunFor(10 * kMillisecond);
      RequireBoundedJournal(cluster, node);
    }
    if (!Cluster::GetStatus(node)->is_catching_up) FailRun("the page copy has ended");
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, UncommittedLogOfManyVolumesStaysWithinTheRedoMemory) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.SetRedoMemory(512 * kKiB);
    options.writer.send_window_bytes = 256 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 12);
    CrashNodes(cluster, "DEF");
    for (Writer* writer : writers) AppendPages(*writer, 1, 200, 'a');
    cluster.GetScheduler().RunFor(2 * kSecond);
    const uint64_t redo_bytes = GetNodeCounter(cluster.GetNode('A'), "redo_memory_bytes");
    if (std::cmp_greater(redo_bytes, options.node.redo_memory_bytes * 5 / 4))
      FailRun("the node holds {} bytes of redo", redo_bytes);
    StartNodes(cluster, "DEF");
    for (Writer* writer : writers) CommitPages(cluster, *writer, 1, 1, 'b');
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ConcurrentLoadsWaitForMemoryWithoutLosingTheirQuorum) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.SetRedoMemory(512 * kKiB);
    options.writer.send_window_bytes = 256 * kKiB;
    options.max_disk_latency_ns = 100 * kMicrosecond;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 24);
    CrashNodes(cluster, "EF");
    for (Writer* writer : writers) AppendPages(*writer, 1, 40, 'a', 4000);
    for (Writer* writer : writers) CommitPages(cluster, *writer, 1, 1, 'b');
    if (GetRarePathCount("early_frame_dropped") == 0) FailRun("no node was short of memory");
    if (GetRarePathCount("quorum_lost") != 0) FailRun("a writer lost its quorum");
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ManyVolumesCatchUpOnABoundedNumberOfFibers) {
  const auto body = [](uint64_t seed) {
    constexpr size_t kVolumeCount = 24;
    constexpr size_t kMaxFiberCount = 40;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.max_concurrent_tasks = 2;
    options.node.retention.max_bytes = 0;
    options.node.repair_bytes_per_second = 512 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, kVolumeCount);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    if (seed % 2 == 0) node.disk.Wipe();
    for (Writer* writer : writers) CommitPages(cluster, *writer, 1, 2, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    StartNodes(cluster, "A");
    // Until then, each writer's request to attach has a fiber too.
    cluster.RequireProgress("the writers attach", [&] {
      return std::ranges::all_of(writers, [&](const Writer* writer) {
        const auto status = Cluster::GetStatus(node, writer->options.volume_id);
        return status.has_value() && (status->is_catching_up || !status->is_lagging);
      });
    });
    cluster.RequireProgress("the copies catch up", [&] {
      if (node.process->GetFiberCount() > kMaxFiberCount)
        FailRun("the node has {} fibers", node.process->GetFiberCount());
      return std::ranges::all_of(
          writers, [&](const Writer* writer) { return Cluster::IsTrusted(node, writer->options.volume_id); });
    });
    if (GetNodeCounter(node, "fetched_pages_total") < 2 * kVolumeCount) FailRun("some pages were not copied");
    for (Writer* writer : writers) cluster.RequireCatchUp(*writer, node);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ACommitWaitsBeyondItsTimeoutWhileTheLogAdvances) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.shared_log_bytes_per_second = 128 * kKiB;
    options.node.shared_log_latency_slack_ns =
        -kSecond;  // No latency meets the target, so that rate applies.
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 2);
    Writer& writer = *writers[0];
    compute::OutputGate gate;
    const int64_t start_ns = cluster.GetScheduler().GetNowNs();
    gate.AddRequirements(AppendPages(writer, 1, 400, 'a'), /*needs_read_lease=*/false, /*has_commit=*/true);
    auto decision = compute::OutputGate::Decision::kHold;
    cluster.RequireProgress("the output leaves", [&] {
      CommitPages(cluster, *writers[1], 1, 1, 'b', 10);  // So the nodes limit the first volume's rate.
      cluster.GetScheduler().RunOnFiber(
          writer.process, [&] { decision = gate.Decide(*writer.volume, options.writer.commit_timeout_ns); });
      return decision != compute::OutputGate::Decision::kHold;
    });
    if (decision != compute::OutputGate::Decision::kRelease) FailRun("the commit timed out");
    if (cluster.GetScheduler().GetNowNs() - start_ns < 3 * options.writer.commit_timeout_ns)
      FailRun("the commit did not wait");
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(NodeLimitsTest, TheTailOfACopyWithoutAWriterLeavesMemory) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.writer.send_window_bytes = kMiB;
    options.node.checkpoint_bytes = kMiB;
    options.node.journal.target_bytes = 4 * kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 2);
    // Node A takes the log, and is cut off from the writer before that commits.
    for (const char name : std::string_view("BCDEF")) cluster.GetNode(name).process->SetPaused(true);
    const page::Lsn lsn = AppendPages(*writers[0], 1, 300, 'a');
    Node& node = cluster.GetNode('A');
    cluster.RequireProgress("node A has the tail",
                            [&] { return Cluster::GetStatus(node)->flushed_lsn >= lsn; });
    cluster.GetNetwork().SetBlocked(writers[0]->host, node.host, true);
    for (const char name : std::string_view("BCDEF")) cluster.GetNode(name).process->SetPaused(false);
    CommitPages(cluster, *writers[0], 1, 1, 'b');
    cluster.GetScheduler().RunFor(50 * kMillisecond);  // The other nodes learn the commit point.
    cluster.CrashWriter(*writers[0]);
    cluster.GetNetwork().Heal();
    cluster.GetNetwork().ResetConnections(writers[0]->host, node.host);
    cluster.RequireProgress("the tail leaves memory", [&] {
      CommitPages(cluster, *writers[1], 1, 1, 'c');
      return GetNodeCounter(node, "redo_memory_bytes") < 64 * kKiB;
    });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ExpiredLogIsFreedInSmallSteps) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention = {
        .max_bytes = 16 * kMiB, .max_age_ns = kSecond, .file_bytes = 128 * kKiB, .waits_for_holds = false};
    options.node.reclaim_step_bytes = 16 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, 150, 'a', 4000);
    Node& node = cluster.GetNode('A');
    cluster.GetScheduler().RunFor(options.node.retention.max_age_ns);
    const auto retained_bytes = static_cast<int64_t>(GetNodeCounter(node, "retained_log_bytes"));
    const int64_t step_count = node.disk.GetStepCount();
    cluster.RequireProgress("the log expires",
                            [&] { return GetNodeCounter(node, "retained_log_bytes") == 0; });
    cluster.GetScheduler().RunFor(kSecond);
    // Each change of the disk is two steps.
    const int64_t change_count = (node.disk.GetStepCount() - step_count) / 2;
    if (retained_bytes < 512 * kKiB || change_count < retained_bytes / options.node.reclaim_step_bytes - 4)
      FailRun("{} bytes were freed in {} changes", retained_bytes, change_count);
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(NodeLimitsTest, FreedPagesReturnTheirSpaceAfterARestart) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, 200, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(kSecond);
    CommitPages(cluster, writer, 1, 200, '\0', 1);
    cluster.RequireProgress("the checkpoint frees the pages",
                            [&] { return Cluster::GetStatus(node)->stored_bytes < 256 * kKiB; });
    cluster.GetScheduler().RunFor(10 * kMillisecond);
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    cluster.RequireProgress("the space returns",
                            [&] { return node.disk.MeasureUsedBytes("/pages/") < 512 * kKiB; });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ABusyVolumeReturnsTheSpaceOfADropThatSpansCheckpoints) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.idle_timeout_ns = 60 * kSecond;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const auto require_size_after_checkpoints = [&](int64_t max_bytes) {
      for (int count = 0; count < 30; ++count) CommitPages(cluster, writer, 5000, 4, 'b', 4000);
      cluster.GetScheduler().RunFor(kSecond);
      const int64_t used_bytes = cluster.GetNode('A').disk.MeasureUsedBytes("/pages/");
      if (used_bytes > max_bytes) FailRun("the run files take {} bytes, above {}", used_bytes, max_bytes);
    };
    CommitPages(cluster, writer, 1, 600, kIncompressible, 8000);
    CommitPages(cluster, writer, 5000, 60, 'b', 4000);
    CommitPages(cluster, writer, 1, 400, '\0', 1);
    require_size_after_checkpoints(3 * kMiB);
    CommitPages(cluster, writer, 401, 200, '\0', 1);
    require_size_after_checkpoints(kMiB);
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(NodeLimitsTest, TheStoredSizeOfAVolumeThatIsNeverIdleFollowsItsPages) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.SetRedoMemory(64 * kMiB);
    options.node.journal.target_bytes = 64 * kMiB;
    options.node.checkpoint_age_ns = kSecond;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const auto require_page_count = [&](uint64_t min_count, uint64_t max_count) {
      for (int count = 0; count < 40; ++count) {
        CommitPages(cluster, writer, 1, 1, 'b');
        cluster.GetScheduler().RunFor(options.node.idle_timeout_ns / 4);
      }
      const uint64_t page_count = Cluster::GetStatus(cluster.GetNode('A'))->stored_bytes / page::kPageBytes;
      if (page_count < min_count || page_count > max_count)
        FailRun("{} pages are counted, expected {} to {}", page_count, min_count, max_count);
    };
    CommitPages(cluster, writer, 2, 200, 'a', 100);
    require_page_count(200, 250);
    CommitPages(cluster, writer, 2, 200, '\0', 1);
    require_page_count(1, 32);
  };
  EXPECT_EQ(FindFailure(1, body), "");
}

TEST(NodeLimitsTest, RetriesOfACheckpointTakeNoFurtherSpace) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    const page::Lsn page_lsn = CommitPages(cluster, writer, 1, 1, kIncompressible);
    cluster.GetScheduler().RunFor(kSecond);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    for (const auto& [path, content] : node.disk.TakeSnapshot()) {
      if (path.ends_with(".run")) node.disk.FlipBit(path, 500);
    }
    StartNodes(cluster, "A");
    cluster.RequireCatchUp(writer, node);
    for (const char name : std::string_view("BCDEF"))
      cluster.GetNetwork().SetBlocked(node.host, cluster.GetNode(name).host, true);
    // A checkpoint reads no page, so it does not find the damage itself.
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      if (channels.Call(node.member.address, storage::PageHashesRequest{kVolumeId}, kProgressTimeoutNs).ok())
        FailRun("the page is not damaged");
    });
    std::string redo;
    page::AppendWriteRecord(redo, 1, page_lsn, page::kPageHeaderBytes, "b", /*initializes_page=*/false);
    writer.volume->Append(redo);
    CommitPages(cluster, writer, 1000, 20, 'c');
    cluster.RequireProgress("the checkpoint fails",
                            [] { return GetRarePathCount("checkpoint_postponed") >= 2; });
    const uint64_t block_count = GetNodeCounter(node, "written_blocks_total");
    cluster.RequireProgress("it fails again", [] { return GetRarePathCount("checkpoint_postponed") >= 6; });
    if (GetNodeCounter(node, "written_blocks_total") != block_count) FailRun("the retries wrote blocks");
    cluster.GetNetwork().Heal();
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ACopyOnAFullDiskIsLagging) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    // Either the journal is refused, or it has its segments and the checkpoint is.
    options.node.journal.prewrite_after_batch_count = seed % 2 == 0 ? INT64_MAX : 1;
    options.node.journal.segment_bytes = kMiB;
    options.node.journal.target_bytes = 4 * kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    cluster.GetScheduler().RunFor(kSecond);
    for (const char name : {'A', 'B', 'C'}) cluster.GetNode(name).disk.SetFull(true);
    AppendPages(writer, 1, 600, 'a');
    cluster.RequireProgress("commits stop", [] { return GetRarePathCount("quorum_lost") > 0; });
    if (!Cluster::GetStatus(cluster.GetNode('A'))->is_lagging ||
        !cluster.GetNode('A').server->GetStatus({}).is_disk_full)
      FailRun("the full disk is not reported");
    for (const char name : {'A', 'B', 'C'}) cluster.GetNode(name).disk.SetFull(false);
    CommitPages(cluster, writer, 1, 1, 'b');
    cluster.RequireCatchUp(writer, cluster.GetNode('A'));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ACopyOnAHungDiskIsLagging) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed, MakeSmallClusterOptions());
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, 1, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    for (const char name : {'A', 'B', 'C'}) cluster.GetNode(name).disk.SetMaxLatency(1'000'000 * kSecond);
    for (int second = 0; second < 20; ++second) {
      AppendPages(writer, 1, 1, 'b');
      cluster.GetScheduler().RunFor(kSecond);
    }
    for (const char name : {'A', 'B', 'C', 'D', 'E', 'F'}) {
      if (Cluster::GetStatus(cluster.GetNode(name))->is_lagging != (name <= 'C'))
        FailRun("node {} reports a wrong state", name);
    }
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(NodeLimitsTest, ANodeThatOneTableHasFilledRecoversAfterItsDrop) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.reserve_bytes = 256 * kKiB;
    options.node.retention.max_bytes = seed % 2 == 0 ? 16 * kKiB : 16 * kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    node.disk.SetCapacity(3 * kMiB + static_cast<int64_t>(seed) * 20 * kKiB);
    for (page::PageId page_id = 1; page_id < 600; page_id += 20)
      CommitPages(cluster, writer, page_id, 20, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(kSecond);
    if (!Cluster::GetStatus(node)->is_lagging) FailRun("the disk did not fill");
    CommitPages(cluster, writer, 1, 600, '\0', 1);
    cluster.RequireCatchUp(writer, node);
    cluster.RequireProgress("the space returns",
                            [&] { return node.disk.MeasureUsedBytes("/pages/") < kMiB; });
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(8, body), "");
}

enum class DropFault : uint8_t { kNone, kRestartInLoan, kRestartAndRefill, kNewWriter };

void DropATableOnAFullNode(size_t volume_count, DropFault fault, uint64_t seed) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.reserve_bytes = 256 * kKiB;
  options.node.retention.max_bytes = seed % 2 == 0 ? 16 * kKiB : 16 * kMiB;
  // Such a journal only grows, so each record needs free space.
  if (fault == DropFault::kNewWriter) {
    options.node.journal.segment_bytes = options.node.journal.target_bytes = 64 * kMiB;
    options.node.journal.prewrite_after_batch_count = INT64_MAX;
  }
  Cluster& cluster = Cluster::Start(seed, options);
  std::vector<Writer*> writers = OpenManyVolumes(cluster, volume_count);
  Node& node = cluster.GetNode('A');
  node.disk.SetCapacity(6 * kMiB + static_cast<int64_t>(seed % 16) * 20 * kKiB);
  // The table spans several leaves of the page map.
  constexpr page::PageId kLeafCount = 12;
  for (page::PageId leaf = 0; leaf < kLeafCount; ++leaf) {
    for (page::PageId offset = 1; offset < 80; offset += 20)
      CommitPages(cluster, *writers[0], leaf * 512 + offset, 20, kIncompressible, 8000);
  }
  for (size_t index = 1; index < writers.size(); ++index)
    CommitPages(cluster, *writers[index], 1, 60, kIncompressible, 8000);
  cluster.GetScheduler().RunFor(kSecond);
  if (!Cluster::GetStatus(node)->is_lagging) FailRun("the disk did not fill");
  const auto fill_disk = [&] { node.disk.SetCapacity(node.disk.MeasureUsedBytes()); };
  if (fault == DropFault::kNewWriter) {
    fill_disk();
    cluster.CrashWriter(*writers[0]);
    writers[0] = &OpenPlainWriter(cluster, cluster.MakeWriterOptions(2));
  }
  for (page::PageId leaf = 0; leaf < kLeafCount; ++leaf)
    CommitPages(cluster, *writers[0], leaf * 512 + 1, 80, '\0', 1);
  if (fault == DropFault::kRestartInLoan || fault == DropFault::kRestartAndRefill) {
    cluster.RequireProgress("the reserve is lent",
                            [] { return GetRarePathCount("freed_pages_fetched") > 0; });
    cluster.GetScheduler().RunFor(static_cast<int64_t>(1 + seed % 16 * 6) * kMillisecond);
    CrashNodes(cluster, "A", seed % 3 == 0 ? CrashKind::kPowerLoss : CrashKind::kProcess);
    StartNodes(cluster, "A");
    if (fault == DropFault::kRestartAndRefill) fill_disk();
  }
  cluster.RequireCatchUp(*writers[0], node);
  cluster.RequireProgress("the space returns",
                          [&] { return node.disk.MeasureUsedBytes("/pages/") < 3 * kMiB; });
  cluster.VerifyCopies(*writers[0], cluster.GetMembers("ABCDEF"));
}

TEST(NodeLimitsTest, ADropFreesAFullNodeWithOneVolume) {
  EXPECT_EQ(FindFailure(4, std::bind_front(DropATableOnAFullNode, 1, DropFault::kNone)), "");
}

// The parameter is the first of 16 seeds. As one test, the 64 would take half of a shard's timeout under
// TSan.
class FullNodeDropTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FullNodeDropTest, ADropFreesAFullNodeAlthoughOtherVolumesWaitForSpace) {
  const auto body = [](uint64_t index) { DropATableOnAFullNode(4, DropFault::kNone, GetParam() + index); };
  EXPECT_EQ(FindFailure(16, body), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullNodeDropTest, testing::Values(0, 16, 32, 48));

TEST(NodeLimitsTest, ADropFreesAFullNodeThatRestartsWhileItsReserveIsLent) {
  EXPECT_EQ(FindFailure(16, std::bind_front(DropATableOnAFullNode, 4, DropFault::kRestartInLoan)), "");
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
  // Each of these has left the node full. See journal/bugs/storage/restart-in-loan-keeps-node-full.md.
  static constexpr uint64_t kSeeds[] = {57,  82,  111, 114, 170, 172, 186, 249, 253,
                                        255, 271, 296, 297, 299, 329, 364, 393};
  const auto body = [](uint64_t index) {
    DropATableOnAFullNode(4, DropFault::kRestartInLoan, kSeeds[index]);
  };
  EXPECT_EQ(FindFailure(std::size(kSeeds), body), "");
#endif
}

TEST(NodeLimitsTest, ADropFreesANodeThatRestartsAndLosesTheSpaceThatItHasFreed) {
  EXPECT_EQ(FindFailure(16, std::bind_front(DropATableOnAFullNode, 4, DropFault::kRestartAndRefill)), "");
}

TEST(NodeLimitsTest, ADropFreesANodeThatHasNoRoomForThePromiseToANewWriter) {
  EXPECT_EQ(FindFailure(8, std::bind_front(DropATableOnAFullNode, 1, DropFault::kNewWriter)), "");
}

// With interleaved pages this is a known issue (see the README), so that case is expected to fail.
TEST(NodeLimitsTest, ADropFreesAFullNodeOnlyIfItEmptiesHalfOfAPartition) {
  const auto body = [](bool is_interleaved, uint64_t seed) {
    constexpr page::PageId kPageCount = 640;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.reserve_bytes = 256 * kKiB;
    options.node.runs.pages_per_partition = 64;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 0, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes());
    CommitPages(cluster, writer, kPageCount, 80, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(kSecond);
    if (!Cluster::GetStatus(node)->is_lagging) FailRun("the disk did not fill");
    for (page::PageId page_id = 0; page_id < kPageCount; ++page_id) {
      if (is_interleaved ? page_id % 5 < 2 : page_id < kPageCount * 2 / 5)
        CommitPages(cluster, writer, page_id, 1, '\0', 1);
    }
    cluster.RequireCatchUp(writer, node);
  };
  EXPECT_EQ(FindFailure(1, std::bind_front(body, /*is_interleaved=*/false)), "");
  const std::string failure = FindFailure(1, std::bind_front(body, /*is_interleaved=*/true));
  EXPECT_NE(failure.find("expected that node A catches up"), std::string::npos) << failure;
}

// Without room for a new reserve this is a known issue (see the README), so that case is expected to fail.
TEST(NodeLimitsTest, ADropFreesAFullNodeOnlyIfItCouldReplaceItsMissingReserve) {
  const auto body = [](bool has_room_at_start, uint64_t seed) {
    constexpr page::PageId kPageCount = 320;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.reserve_bytes = 256 * kKiB;
    options.node.retention.max_bytes = 0;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 0, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    CrashNodes(cluster, "A");
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
      if (!node.disk.Remove("/data/reserve").ok()) FailRun("the node had no reserve");
    });
    if (!has_room_at_start) node.disk.SetCapacity(node.disk.MeasureUsedBytes() + 64 * kKiB);
    StartNodes(cluster, "A");
    cluster.GetScheduler().RunFor(kSecond);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes());
    CommitPages(cluster, writer, kPageCount, 80, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(kSecond);
    if (!Cluster::GetStatus(node)->is_lagging) FailRun("the disk did not fill");
    CommitPages(cluster, writer, 0, kPageCount, '\0', 1);
    cluster.RequireCatchUp(writer, node);
  };
  EXPECT_EQ(FindFailure(1, std::bind_front(body, /*has_room_at_start=*/true)), "");
  const std::string failure = FindFailure(1, std::bind_front(body, /*has_room_at_start=*/false));
  EXPECT_NE(failure.find("expected that node A catches up"), std::string::npos) << failure;
}

// Every volume is below twice the reserve's size. With tables below that size itself this is a known issue
// (see the README), so that case is expected to fail.
TEST(NodeLimitsTest, DropsFreeAFullNodeWithSmallVolumesOnlyIfEachExceedsTheReserve) {
  const auto body = [](size_t page_count, uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.reserve_bytes = 256 * kKiB;
    options.node.retention.max_bytes = 0;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 6);
    Node& node = cluster.GetNode('A');
    for (Writer* writer : writers) CommitPages(cluster, *writer, 0, page_count, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes());
    for (int round = 0; round < 40; ++round) {
      for (Writer* writer : writers) CommitPages(cluster, *writer, 100, 1, kIncompressible, 4000);
    }
    cluster.GetScheduler().RunFor(kSecond);
    if (!Cluster::GetStatus(node)->is_lagging) FailRun("the disk did not fill");
    for (Writer* writer : writers) CommitPages(cluster, *writer, 0, page_count, '\0', 1);
    for (Writer* writer : writers) cluster.RequireCatchUp(*writer, node);
  };
  EXPECT_EQ(FindFailure(4, std::bind_front(body, /*page_count=*/48)), "");
  const std::string failure = FindFailure(1, std::bind_front(body, /*page_count=*/16));
  EXPECT_NE(failure.find("expected that node A catches up"), std::string::npos) << failure;
}

// Node B has only the drop, and node A also the redo that uses the pages again. An image hides all stored
// redo.
TEST(NodeLimitsTest, AFullNodeTakesNoFreedPagesFromAPeerThatIsBehindIt) {
  const auto body = [](uint64_t seed) {
    constexpr size_t kPageCount = 80;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.reserve_bytes = 256 * kKiB;
    options.node.retention.max_bytes = 0;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    Node& stale_peer = cluster.GetNode('B');
    CommitPages(cluster, writer, 1, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(kSecond);
    for (const char name : std::string_view("BCDEF"))
      cluster.GetNetwork().SetBlocked(node.host, cluster.GetNode(name).host, true);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes());
    CommitPages(cluster, writer, 1, kPageCount, '\0', 1);
    cluster.RequireProgress("node B shrinks",
                            [&] { return Cluster::GetStatus(stale_peer)->stored_bytes == 0; });
    cluster.GetNetwork().SetBlocked(writer.host, stale_peer.host, true);
    const page::Lsn lsn = CommitPages(cluster, writer, 1, kPageCount, 'b', 10);
    cluster.RequireProgress("node A has the log",
                            [&] { return Cluster::GetStatus(node)->commit_point >= lsn; });

    const int64_t page_bytes = node.disk.MeasureUsedBytes("/pages/");
    cluster.GetNetwork().SetBlocked(node.host, stale_peer.host, false);
    cluster.GetScheduler().RunFor(2 * kSecond);
    if (GetRarePathCount("freed_pages_fetched") == 0) FailRun("node A did not ask for freed pages");
    if (node.disk.MeasureUsedBytes("/pages/") < page_bytes) FailRun("node A took freed pages from node B");
    cluster.GetNetwork().Heal();
    node.disk.SetCapacity(64 * kMiB);
    CommitPages(cluster, writer, 1, 1, 'c');
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// Nearly every page is repaired. Each checkpoint starts several merges, which leave each other no room.
TEST(NodeLimitsTest, FoldsThatHaveFailedTogetherAreRepeatedInTurn) {
  const auto body = [](uint64_t seed) {
    constexpr size_t kPageCount = 256;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.runs.pages_per_partition = 64;
    options.node.runs.runs_in_first_tier = 4;
    options.node.max_delta_bytes = 4000;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 0, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    CrashNodes(cluster, "A");
    for (const auto& [path, content] : node.disk.TakeSnapshot()) {
      for (uint64_t offset = 8000; path.ends_with(".run") && offset + 12 * kKiB < content.size_bytes;
           offset += 4000)
        node.disk.FlipBit(path, offset);
    }
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() + (1000 + static_cast<int64_t>(seed) * 25) * kKiB);
    StartNodes(cluster, "A");
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
    if (GetRarePathCount("page_repaired") < 200)
      FailRun("only {} pages were repaired", GetRarePathCount("page_repaired"));
  };
  EXPECT_EQ(FindFailure(8, body), "");
}

// The indexes are intact, so each damaged page is known only once it is read. Reads reach all partitions.
// Without room for two partitions this is a known issue (see the README), so that case is expected to fail.
TEST(NodeLimitsTest, ARepairWithLittleFreeSpaceCompletesOnePartitionAtATime) {
  const auto body = [](int64_t free_bytes, uint64_t seed) {
    constexpr page::PageId kPagesPerPartition = 128;
    constexpr page::PageId kPageCount = 6 * kPagesPerPartition;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.runs.pages_per_partition = kPagesPerPartition;
    options.node.max_delta_bytes = 4000;
    options.node.page_fetches_per_volume = 4;
    options.node.reserve_bytes = 256 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 0, kPageCount, kIncompressible, 8000);
    cluster.GetScheduler().RunFor(5 * kSecond);
    CrashNodes(cluster, "A");
    for (const auto& [path, content] : node.disk.TakeSnapshot()) {
      // Unlike an index block, a block of incompressible bytes has few zeros.
      for (size_t index = 0; path.ends_with(".run") && index < content.blocks.size(); ++index) {
        const uint64_t offset = index * SimulatedDisk::kBlockBytes;
        if (std::ranges::count(content.ReadBytes(offset, SimulatedDisk::kBlockBytes), '\0') < 300)
          node.disk.FlipBit(path, offset + 2000);
      }
    }
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() + free_bytes);
    StartNodes(cluster, "A");
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (page::PageId page_id = 0; page_id < kPageCount; page_id += kPagesPerPartition) {
        channels.Call(node.member.address, storage::PageHashesRequest{kVolumeId, page_id}, kSecond)
            .IgnoreError();
      }
    });
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
    if (GetRarePathCount("page_repaired") < kPageCount * 9 / 10)
      FailRun("only {} pages were repaired", GetRarePathCount("page_repaired"));
  };
  EXPECT_EQ(FindFailure(2, std::bind_front(body, /*free_bytes=*/2560 * kKiB)), "");
  const std::string failure = FindFailure(1, std::bind_front(body, /*free_bytes=*/512 * kKiB));
  EXPECT_NE(failure.find("of volume 1 is damaged on this node"), std::string::npos) << failure;
}

// Too few pages of each volume change for an ordinary fold, and each page copy has only one step.
TEST(NodeLimitsTest, ManySmallCopiesCatchUpWithLittleFreeSpace) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.max_delta_bytes = 8000;
    options.node.reserve_bytes = 128 * kKiB;
    options.writer.log_buffer_limit_bytes = 16 * kKiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const std::vector<Writer*> writers = OpenManyVolumes(cluster, 32);
    const auto write_pages = [&](size_t page_count, size_t byte_count) {
      for (Writer* writer : writers)
        CommitPages(cluster, *writer, 1, page_count, kIncompressible, byte_count);
      cluster.GetScheduler().RunFor(kSecond);
    };
    write_pages(15, 8000);
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    write_pages(4, 7900);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 115 / 100);
    StartNodes(cluster, "A");
    for (Writer* writer : writers) {
      CommitPages(cluster, *writer, 20, 1, 'b');
      cluster.RequireCatchUp(*writer, node);
    }
    for (Writer* writer : writers) cluster.VerifyCopies(*writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(8, body), "");
}

TEST(NodeLimitsTest, ANodeCountsAsDownWhileItsDiskHangsButNotWhileItIsFull) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    const bool is_hung = seed % 2 == 0;
    is_hung ? node.disk.SetMaxLatency(1'000'000 * kSecond) : node.disk.SetFull(true);
    CommitPages(cluster, writer, 1, 100, 'a');
    cluster.GetScheduler().RunFor(35 * kSecond);
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const auto status = channels.Call(node.member.address, storage::NodeStatusRequest(), kSecond);
      if (status.ok() == is_hung) FailRun("the poll gives {}", status.status().ToString());
    });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// No controller calls, so the restarted node would keep all log for good.
TEST(NodeLimitsTest, TheHoldOfARestartedNodeDoesNotKeepItsDiskFull) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.waits_for_holds = true;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      if (!channels.Call(node.member.address, storage::SaveCatalogEntryRequest{kVolumeId, {1}}, kSecond).ok())
        FailRun("the catalog entry was not saved");
    });
    for (const bool is_full : {false, true}) {
      CrashNodes(cluster, "A");
      if (is_full) node.disk.SetCapacity(node.disk.MeasureUsedBytes());
      StartNodes(cluster, "A");
      for (int round = 0; round < 100; ++round) {
        CommitPages(cluster, writer, 1, 8, 'a', 2000);
        cluster.RequireCatchUp(writer, node);
      }
      if (!is_full && node.disk.MeasureUsedBytes("/retained/") < kMiB) FailRun("the log was not held");
    }
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(NodeLimitsTest, ANodeThatStartsOnAFullDiskWaitsForSpace) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, 8, 'a');
    Node& node = cluster.GetNode('A');
    CrashNodes(cluster, "A");
    seed % 2 == 0 ? node.disk.Wipe() : node.disk.FlipBit("/data/identity", 0);
    node.disk.SetFull(true);
    cluster.StartNode(node);
    cluster.GetScheduler().RunFor(kSecond);
    if (seed % 2 != 0 && node.server == nullptr) FailRun("a node with data did not start");
    node.disk.SetFull(false);
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

}  // namespace
}  // namespace tusker::simulation
