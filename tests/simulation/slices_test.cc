#include <gtest/gtest.h>

#include "storage_protocol/slice_rules.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/report.h"
#include "tests/simulation/slice_controller.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr uint64_t kSeedCount = 4;
#else
constexpr uint64_t kSeedCount = 40;
#endif

struct SlicedVolume {
  Writer& writer;
  SliceController& controller;
};

// The slices are on the new nodes G to L.
SlicedVolume OpenSlicedVolume(Cluster& cluster, size_t slice_count = 2) {
  for (const int zone : {0, 0, 1, 1, 2, 2}) cluster.AddNode(fmt::format("zone-{}", zone));
  SliceController& controller = *new SliceController(cluster, slice_count, "GHIJKL");
  Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  CommitPages(cluster, writer, 1, 40, 'a');
  controller.AllowChanges();
  cluster.RequireProgress("the volume is sliced", [&] { return controller.IsSettled(); });
  return {writer, controller};
}

TEST(SlicesTest, RandomFaultsBreakNoPromise) {
  EXPECT_EQ(FindFailure(kSeedCount, RunRandomFaultsOnSlices), "") << "simulate --scenario random_on_slices";
}

// This seed has slow disks, and a `fetch_log_bytes` of less than one block.
TEST(SlicesTest, LogMembersCatchUpInSmallFrames) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the seed is too slow under this sanitizer";
#endif
  EXPECT_EQ(FindFailure(1, [](uint64_t) { RunRandomFaultsOnSlices(99); }), "");
}

TEST(SlicesTest, WithoutAJournalOnlyANodeThatHasJustSlicesStarts) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenSlicedVolume(cluster).writer;
    cluster.RequireProgress("node A deletes its whole pages",
                            [&] { return cluster.GetNode('A').disk.MeasureUsedBytes(".run") == 0; });
    CrashNodes(cluster, "GHIJKL");
    CommitPages(cluster, writer, 1, 4, 'b');
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "A");
    for (const char name : {'A', 'G'}) {
      Node& node = cluster.GetNode(name);
      node.disk.RemoveExternally("/data/journal");
      cluster.StartNode(node);
      cluster.RequireProgress("the start ends", [&] { return node.server != nullptr || node.has_failed; });
    }
    if (cluster.GetNode('A').disk.MeasureUsedBytes("/retained/") == 0)
      ReportViolation("node A has removed log that the slices need");
    if (cluster.GetNode('G').has_failed) FailRun("node G does not start");
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(SlicesTest, ACopyWhosePagesHaveAllChangedCatchesUpWithLittleFreeSpace) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.max_delta_bytes = 4000;
    Cluster& cluster = Cluster::Start(seed, options);
    const SlicedVolume volume = OpenSlicedVolume(cluster);
    const auto write_pages = [&](size_t byte_count) {
      page::Lsn lsn = 0;
      for (page::PageId page_id = 1; page_id < 500; page_id += 20)
        lsn = CommitPages(cluster, volume.writer, page_id, 20, kIncompressible, byte_count);
      cluster.GetScheduler().RunFor(3 * kSecond);
      return lsn;
    };
    write_pages(8000);
    Node& node = cluster.GetNode('G');
    CrashNodes(cluster, "G");
    const page::Lsn lsn = write_pages(7900);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 130 / 100);
    StartNodes(cluster, "G");
    cluster.RequireProgress("node G has the new pages", [&] {
      return storage::FindCopyReport(volume.controller.GetStatus(), "G", 0).checkpoint_lsn >= lsn;
    });
    cluster.VerifyCopies(volume.writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(SlicesTest, TheFetchOfASliceResumesAfterARestart) {
  const auto body = [](uint64_t seed) {
    constexpr uint64_t kStripeCount = 16;
    constexpr uint64_t kPagesPerWrite = 20;
    constexpr uint64_t kPageCount = kStripeCount * kPagesPerWrite;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.repair_bytes_per_second = kMiB;
    options.node.page_fetches_per_volume = 1;
    Cluster& cluster = Cluster::Start(seed, options);
    const SlicedVolume volume = OpenSlicedVolume(cluster);
    Node& node = cluster.GetNode('G');
    CrashNodes(cluster, "G");
    node.disk.Wipe();
    page::Lsn lsn = 0;
    for (uint64_t index = 0; index < kStripeCount; ++index)
      lsn = CommitPages(cluster, volume.writer, 1 + index * storage::kPagesPerStripe, kPagesPerWrite, 'b');
    cluster.GetScheduler().RunFor(3 * kSecond);
    const auto set_peers_blocked = [&](bool is_blocked) {
      for (const Node& peer : cluster.GetNodes()) {
        if (&peer != &node) cluster.GetNetwork().SetBlocked(node.host, peer.host, is_blocked);
      }
    };
    StartNodes(cluster, "G");
    cluster.RequireProgress("most pages are fetched",
                            [&] { return GetNodeCounter(node, "fetched_pages_total") > kPageCount * 2 / 3; });
    set_peers_blocked(true);
    cluster.GetScheduler().RunFor(10 * kSecond);
    if (GetRarePathCount("page_copy_abandoned") == 0) FailRun("the fetch was not interrupted");
    CrashNodes(cluster, "G");
    set_peers_blocked(false);
    StartNodes(cluster, "G");
    cluster.RequireProgress("node G has both slices", [&] {
      const storage::SliceStatus status = volume.controller.GetStatus();
      return storage::FindCopyReport(status, "G", 0).checkpoint_lsn >= lsn &&
             storage::FindCopyReport(status, "G", 1).checkpoint_lsn >= lsn;
    });
    if (const uint64_t count = GetNodeCounter(node, "fetched_pages_total"); count > kPageCount / 2)
      FailRun("{} of {} pages were fetched after the restart", count, kPageCount);
    cluster.VerifyCopies(volume.writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// Too few pages of each slice change for an ordinary fold, and each fetch has only one reply.
TEST(SlicesTest, ManySmallCopiesCatchUpWithLittleFreeSpace) {
  constexpr uint32_t kSliceCount = 24;
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 0;
    options.node.max_delta_bytes = 8000;
    Cluster& cluster = Cluster::Start(seed, options);
    const SlicedVolume volume = OpenSlicedVolume(cluster, kSliceCount);
    const auto write_pages = [&](size_t page_count, size_t byte_count) {
      page::Lsn lsn = 0;
      for (uint32_t index = 1; index < kSliceCount; ++index)
        lsn = CommitPages(cluster, volume.writer, index * storage::kPagesPerStripe, page_count,
                          kIncompressible, byte_count);
      cluster.GetScheduler().RunFor(kSecond);
      return lsn;
    };
    write_pages(12, 8000);
    Node& node = cluster.GetNode('G');
    CrashNodes(cluster, "G");
    const page::Lsn lsn = write_pages(4, 7900);
    node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 120 / 100);
    StartNodes(cluster, "G");
    for (uint32_t index = 0; index < kSliceCount; ++index) {
      cluster.RequireProgress("node G has the new pages", [&] {
        return storage::FindCopyReport(volume.controller.GetStatus(), "G", index).checkpoint_lsn >= lsn;
      });
    }
    cluster.VerifyCopies(volume.writer, cluster.GetMembers("ABCDEF"));
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// Node G also has a copy of another volume, which is idle. So only the slices' writes are refused.
TEST(SlicesTest, ARefusedWriteOfASliceRemovesTheRetainedLogOfAnotherVolume) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = 64 * kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const SlicedVolume volume = OpenSlicedVolume(cluster);
    volume::QuorumVolumeOptions neighbor_options = cluster.MakeWriterOptions(1, "GHIJKL");
    neighbor_options.volume_id = kVolumeId + 1;
    const storage::CreateVolumeRequest request{kVolumeId + 1, "neighbor", cluster.GetMembers("GHIJKL")};
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const storage::Member& member : request.members) {
        if (!channels.Call(member.address, request, kSecond).ok()) FailRun("the volume was not created");
      }
    });
    Writer& neighbor = OpenPlainWriter(cluster, neighbor_options);
    for (int round = 0; round < 25; ++round) CommitPages(cluster, neighbor, 1, 10, 'a', 4000);
    cluster.GetScheduler().RunFor(3 * kSecond);
    Node& node = cluster.GetNode('G');
    node.disk.SetCapacity(node.disk.MeasureUsedBytes());
    const page::Lsn lsn = CommitPages(cluster, volume.writer, 1, 20, kIncompressible, 8000);
    cluster.RequireProgress("node G has the new pages", [&] {
      return storage::FindCopyReport(volume.controller.GetStatus(), "G", 0).checkpoint_lsn >= lsn;
    });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(SlicesTest, TheLogIsLimitedWhileASliceCopyLags) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.catch_up_log_bytes_per_second = 256 * kKiB;
    options.writer.send_window_bytes = 64 * kMiB;  // No log member counts as lagging for its distance alone.
    options.max_disk_latency_ns = 50 * kMicrosecond;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenSlicedVolume(cluster).writer;
    const bool are_slices_slow = seed % 2 == 0;
    for (const char name : std::string_view(are_slices_slow ? "GHIJKL" : ""))
      cluster.GetNode(name).disk.SetMaxLatency(kSecond);
    const int64_t earlier_count = GetRarePathCount("log_throttled");
    for (int round = 0; round < 300; ++round) {
      CommitPages(cluster, writer, 1, 4, 'b');
      cluster.GetScheduler().RunFor(2 * kMillisecond);
    }
    if (const int64_t count = GetRarePathCount("log_throttled") - earlier_count;
        (count > 0) != are_slices_slow)
      FailRun("the log was throttled {} times", count);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(SlicesTest, ACopyWhoseDiskHangsDuringItsFetchDoesNotHoldTheLog) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    const SlicedVolume volume = OpenSlicedVolume(cluster);
    Node& node = cluster.GetNode('G');
    CrashNodes(cluster, "G");
    node.disk.Wipe();
    const int64_t build_count = GetRarePathCount("slice_copy_built");
    cluster.StartNode(node);
    if (!cluster.GetScheduler().RunUntil([&] { return GetRarePathCount("slice_copy_built") > build_count; },
                                         5 * kSecond))
      FailRun("node G fetches no slice");
    node.disk.SetMaxLatency(1'000'000 * kSecond);
    const page::Lsn lsn = CommitPages(cluster, volume.writer, 1, 40, 'b');
    cluster.RequireProgress("the log is released",
                            [&] { return volume.controller.GetStatus().required_lsn >= lsn; });
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(SlicesTest, ACopyThatMakesNoProgressDoesNotLimitTheLog) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.catch_up_log_bytes_per_second = 256 * kKiB;
    options.writer.send_window_bytes = 64 * kMiB;  // No log member counts as lagging for its distance alone.
    options.max_disk_latency_ns = 50 * kMicrosecond;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenSlicedVolume(cluster).writer;
    cluster.GetNode('G').disk.SetFull(true);
    const auto count_throttlings = [&] {
      const int64_t earlier_count = GetRarePathCount("log_throttled");
      for (int round = 0; round < 300; ++round) {
        CommitPages(cluster, writer, 1, 4, 'b');
        cluster.GetScheduler().RunFor(2 * kMillisecond);
      }
      return GetRarePathCount("log_throttled") - earlier_count;
    };
    if (count_throttlings() == 0) FailRun("node G never lagged");
    cluster.GetScheduler().RunFor(2 * kSecond);
    if (const int64_t count = count_throttlings(); count > 0)
      FailRun("the log was throttled {} times", count);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(SlicesTest, ANodeWithOnlySlicesCountsAsDownWhileItsDiskHangsButNotWhileItIsFull) {
  const auto body = [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    Writer& writer = OpenSlicedVolume(cluster).writer;
    Node& node = cluster.GetNode('G');
    const bool is_hung = seed % 2 == 0;
    is_hung ? node.disk.SetMaxLatency(1'000'000 * kSecond) : node.disk.SetFull(true);
    CommitPages(cluster, writer, 1, 100, 'b');
    absl::Status status;
    for (int second = 0; second < 35; ++second) {
      cluster.GetScheduler().RunFor(kSecond);
      cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
        status = channels.Call(node.member.address, storage::NodeStatusRequest(), kSecond).status();
      });
    }
    if (status.ok() == is_hung) FailRun("the poll gives {}", status.ToString());
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

// Node A has the only intact copy of the last chunk, and repairs an earlier chunk of the same file.
TEST(SlicesTest, ARepairOfRequiredLogKeepsTheRestOfItsFile) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.file_bytes = kMiB;
    Cluster& cluster = Cluster::Start(seed, options);
    const SlicedVolume volume = OpenSlicedVolume(cluster);
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "GHIJKL");
    if (seed % 2 == 0) {  // The damaged chunk is then the first of its file.
      CrashNodes(cluster, "A");
      StartNodes(cluster, "A");
    }
    page::Lsn lsn = 0;
    for (int round = 0; round < 3; ++round) {
      lsn = CommitPages(cluster, volume.writer, 1, 4, 'b');
      cluster.GetScheduler().RunFor(kSecond);
    }
    for (const char name : std::string_view("ABCDEF")) {
      SimulatedDisk& disk = cluster.GetNode(name).disk;
      const auto [path, content] = *disk.ListDurableFiles("/data/retained/").rbegin();
      // Each round has written one chunk of one block.
      disk.FlipBit(std::string(path), content->size_bytes - (name == 'A' ? 12 : 4) * kKiB + 100);
    }
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      if (!channels.Call(cluster.GetNode('A').member.address, storage::ScrubRequest{kVolumeId}, kSecond).ok())
        FailRun("the scrub did not start");
    });
    cluster.GetScheduler().RunFor(kSecond);
    if (GetRarePathCount("required_log_repaired") == 0) FailRun("no log was repaired");
    CrashNodes(cluster, "A");
    StartNodes(cluster, "AGHIJKL");
    cluster.RequireProgress("the slices get the log",
                            [&] { return volume.controller.GetStatus().required_lsn >= lsn; });
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

}  // namespace
}  // namespace tusker::simulation
