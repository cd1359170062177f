// Faults that pass without changing a byte, on every node at once, as when the nodes share a disk.
#include <gtest/gtest.h>

#include "storage/copy/peer_service.h"
#include "storage_protocol/admin.h"
#include "storage_protocol/copy_comparison.h"
#include "tests/simulation/page_file_writer.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/script.h"
#include "tests/simulation/seed_expectations.h"

namespace tusker::simulation {
namespace {

constexpr std::string_view kAllNames = "ABCDEF";

// Starts with a volume whose pages are only in the page files. Every opening verifies all of them.
class OutageScript {
 public:
  explicit OutageScript(uint64_t seed, int64_t retained_bytes = 0)
      : cluster_(Cluster::Start(seed, MakeOptions(retained_bytes))),
        workload_(*new PageWorkload(cluster_, {.page_count = 32})),
        script_(cluster_, workload_),
        writer_(script_.OpenWriter(kAllNames)) {
    workload_.Append(writer_, 100);
    cluster_.GetScheduler().RunFor(kSecond);
  }

  // The fault then ends while the nodes cannot reach each other, so no repair hides what one has given up.
  void EnableChecksOfEachNode(bool has_page_files) {
    verifies_each_node_ = true;
    if (!has_page_files) return;
    for (Node& node : cluster_.GetNodes()) ConvertToPageFiles(cluster_, node);
  }

  void FailPageReads(bool is_map_loaded) {
    CrashNodes(cluster_, kAllNames);
    StartNodes(cluster_, kAllNames);
    cluster_.GetScheduler().RunFor(100 * kMillisecond);
    if (is_map_loaded) ReadPage(1);
    SetUnreadablePaths("/pages/");
    for (const page::PageId page_id : {1, 1001, 3001}) ReadPage(page_id);
    workload_.Append(writer_, 20);
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const Node& node : cluster_.GetNodes())
        channels.Call(node.member.address, storage::ScrubRequest{kVolumeId}, kSecond).IgnoreError();
    });
    cluster_.GetScheduler().RunFor(2 * kSecond);
    if (GetRarePathCount("simulator.read_failed") == 0) FailRun("no read failed");
    if (verifies_each_node_) VerifyEachNodeAlone();
    SetUnreadablePaths("");
    cluster_.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster_, kAllNames);
    StartNodes(cluster_, kAllNames);
    script_.Finish();
  }

  // Peers build newly formatted pages from redo in memory, without their map.
  void FormatPagesWhileReadsFail(bool is_map_loaded) {
    CrashNodes(cluster_, kAllNames);
    StartNodes(cluster_, kAllNames);
    cluster_.GetScheduler().RunFor(100 * kMillisecond);
    if (is_map_loaded) ReadPage(3001);
    SetUnreadablePaths("/pages/");
    for (int round = 0; round < 8; ++round) {
      CommitPages(cluster_, writer_, 2, 24, 'x');
      cluster_.GetScheduler().RunFor(500 * kMillisecond);
    }
    if (GetRarePathCount("simulator.read_failed") == 0) FailRun("no read failed");
    if (verifies_each_node_) VerifyEachNodeAlone();
    SetUnreadablePaths("");
    cluster_.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster_, kAllNames);
    StartNodes(cluster_, kAllNames);
    script_.Finish();
  }

  // The nodes supply pages to each other while some reads succeed, and store them when none does.
  void AlternateIntermittentAndTotalReadErrors() {
    Generator& generator = cluster_.GetGenerator();
    for (int round = 0; round < 6; ++round) {
      CrashNodes(cluster_, kAllNames);
      StartNodes(cluster_, kAllNames);
      cluster_.GetScheduler().RunFor(100 * kMillisecond);
      SetUnreadablePaths("/pages/");
      for (const page::PageId page_id : {1, 1001, 3001}) ReadPage(page_id);
      workload_.Append(writer_, 20);
      SetUnreadablePaths("/pages/", generator.DrawFrom({0, 10, 30, 60}));
      cluster_.GetScheduler().RunFor(generator.DrawLogarithmic(kMillisecond, 500 * kMillisecond));
      SetUnreadablePaths("/pages/");
      cluster_.GetScheduler().RunFor(kSecond);
      if (verifies_each_node_) VerifyEachNodeAlone();
      SetUnreadablePaths("");
      cluster_.GetScheduler().RunFor(kSecond);
    }
    script_.Finish();
  }

  void MisreadPageFiles(MisreadKind kind) {
    Generator& generator = cluster_.GetGenerator();
    for (int round = 0; round < 3; ++round) {
      CrashNodes(cluster_, kAllNames);
      StartNodes(cluster_, kAllNames);
      cluster_.GetScheduler().RunFor(100 * kMillisecond);
      if (generator.DrawOneIn(2)) ReadPage(1);  // It loads the directories.
      SetMisreads("/pages/", 100, kind);
      for (const page::PageId page_id : {1, 1001, 3001}) ReadPage(page_id);
      workload_.Append(writer_, 20);
      SetMisreads("/pages/", generator.DrawFrom({10, 30, 60, 100}), kind);
      cluster_.GetScheduler().RunFor(generator.DrawLogarithmic(kMillisecond, 500 * kMillisecond));
      SetMisreads("/pages/", 100, kind);
      cluster_.GetScheduler().RunFor(kSecond);
      if (verifies_each_node_) VerifyEachNodeAlone();
      SetMisreads("/", 0, kind);
      cluster_.GetScheduler().RunFor(kSecond);
    }
    if (GetRarePathCount("simulator.misread") == 0) FailRun("no read was wrong");
    script_.Finish();
  }

  // The last commits are only in the final batches, whose loss would look like a torn write.
  void StartWithMisreadJournals(MisreadKind kind) {
    Generator& generator = cluster_.GetGenerator();
    const page::Lsn lsn = workload_.Append(writer_, 5);
    cluster_.RequireProgress("the log commits", [&] { return writer_.volume->GetCommitPoint() >= lsn; });
    cluster_.CrashWriter(writer_);
    CrashNodes(cluster_, kAllNames);
    for (Node& node : cluster_.GetNodes()) cluster_.StartNode(node);
    // The fault can also begin or end during a replay.
    for (int phase = 0; phase < 8; ++phase) {
      SetMisreads(generator.DrawFrom<std::string_view>({"/", "/journal/"}),
                  phase == 0 ? generator.DrawFrom({20, 50, 100}) : generator.DrawFrom({0, 20, 50, 100}),
                  kind);
      cluster_.GetScheduler().RunFor(generator.DrawLogarithmic(5 * kMillisecond, 300 * kMillisecond));
    }
    SetMisreads("/", 0, kind);
    CrashNodes(cluster_, kAllNames, CrashKind::kProcess);
    StartNodes(cluster_, kAllNames);
    if (GetRarePathCount("simulator.misread") == 0) FailRun("no read was wrong");
    for (const Node& node : cluster_.GetNodes()) {
      const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(node);
      if (!status.has_value() || status->trust == storage::Trust::kEmpty)
        FailRun("node {} has given up its copy", node.member.name);
    }
    script_.Finish();
  }

  // The archive, which may be behind, has no other source for this log.
  void ReadRetainedLogDuringFault(bool is_indexed, bool is_misread) {
    if (!is_indexed) {
      cluster_.CrashWriter(writer_);
      CrashNodes(cluster_, kAllNames);
      StartNodes(cluster_, kAllNames);
    }
    const auto count_nodes_with_first_log = [&] {
      size_t node_count = 0;
      cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
        const storage::FetchLogRequest request{storage::MakeReaderCredentials(kVolumeId, {}), 0, kKiB};
        for (const Node& node : cluster_.GetNodes()) {
          const auto reply = channels.Call(node.member.address, request, 200 * kMillisecond);
          if (reply.ok() && !reply->frame.empty()) ++node_count;
        }
      });
      return node_count;
    };
    is_misread ? SetMisreads("/", 100, MisreadKind::kZeros) : SetUnreadablePaths("/");
    if (count_nodes_with_first_log() != 0) FailRun("a node had the log in memory");
    SetMisreads("/", 0, MisreadKind::kZeros);
    SetUnreadablePaths("");
    if (const size_t node_count = count_nodes_with_first_log(); node_count != kAllNames.size())
      FailRun("only {} nodes still retain the log", node_count);
    script_.Finish();
  }

  void StartWithUnreadableJournals() {
    CrashNodes(cluster_, kAllNames);
    SetUnreadablePaths("/journal/");
    AttemptStarts();
    SetUnreadablePaths("");
    StartNodes(cluster_, kAllNames);
    script_.Finish();
  }

  // As if the directory were not mounted yet.
  void StartWithoutDirectory(std::string_view directory, bool keeps_writer = false) {
    if (!keeps_writer) cluster_.CrashWriter(writer_);
    CrashNodes(cluster_, kAllNames);
    std::map<std::string, SimulatedDisk::Snapshot> hidden_files;
    for (Node& node : cluster_.GetNodes()) hidden_files[node.member.name] = TakeFiles(node, directory);
    Writer& writer = keeps_writer ? writer_ : script_.StartWriter(kAllNames);
    if (keeps_writer) workload_.Append(writer_);  // An idle writer would not notice the power loss.
    AttemptStarts();
    for (Node& node : cluster_.GetNodes()) {
      TakeFiles(node, directory);
      SimulatedDisk::Snapshot files = node.disk.TakeSnapshot();
      files.merge(hidden_files[node.member.name]);
      node.disk.Restore(files);
    }
    StartNodes(cluster_, kAllNames);
    cluster_.RequireProgress("the writer that has waited opens",
                             [&] { return workload_.GetHistory().HasOpened(writer); });
    script_.Finish();
  }

  void LosePageFiles() {
    CrashNodes(cluster_, "ABC");
    for (const char name : {'A', 'B', 'C'}) TakeFiles(cluster_.GetNode(name), "/pages/");
    StartNodes(cluster_, "ABC");
    for (const char name : {'A', 'B', 'C'}) cluster_.RequireCatchUp(writer_, cluster_.GetNode(name));
    script_.RestoreDisks("DEF");
    script_.Finish();
  }

 private:
  static ClusterOptions MakeOptions(int64_t retained_bytes) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = retained_bytes;
    // A page file is converted during the faults.
    options.node.migration_step_page_count = 2;
    options.node.migration_bytes_per_second = 64 * kKiB;
    return options;
  }

  static SimulatedDisk::Snapshot TakeFiles(Node& node, std::string_view directory) {
    SimulatedDisk::Snapshot files = node.disk.TakeSnapshot();
    SimulatedDisk::Snapshot taken_files = files;
    std::erase_if(files, [&](const auto& file) { return file.first.find(directory) != std::string::npos; });
    std::erase_if(taken_files, [&](const auto& file) { return files.contains(file.first); });
    node.disk.Restore(files);
    return taken_files;
  }

  void SetUnreadablePaths(std::string_view path_part, int error_percent = 100) {
    for (Node& node : cluster_.GetNodes()) node.disk.SetUnreadablePaths(path_part, error_percent);
  }

  void SetMisreads(std::string_view path_part, int percent, MisreadKind kind) {
    for (Node& node : cluster_.GetNodes()) node.disk.SetMisreads(path_part, percent, kind);
  }

  void VerifyEachNodeAlone() {
    const auto set_blocked = [&](bool is_blocked) {
      for (const Node& node : cluster_.GetNodes()) {
        for (const Node& peer : cluster_.GetNodes())
          cluster_.GetNetwork().SetBlocked(node.host, peer.host, is_blocked);
      }
    };
    CrashNodes(cluster_, kAllNames, CrashKind::kProcess);
    set_blocked(true);
    SetUnreadablePaths("");
    SetMisreads("/", 0, MisreadKind::kZeros);
    const int64_t damaged_count = GetRarePathCount("page_found_damaged");
    StartNodes(cluster_, kAllNames);
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const auto comparison = storage::CompareCopies(channels, cluster_.GetMembers(kAllNames), kVolumeId);
      if (!comparison.ok() || comparison->differing_page_count != 0 ||
          GetRarePathCount("page_found_damaged") > damaged_count)
        ReportViolation("a node has given up a page, although no sector is bad");
    });
    set_blocked(false);
  }

  void AttemptStarts() {
    for (Node& node : cluster_.GetNodes()) cluster_.StartNode(node);
    cluster_.GetScheduler().RunFor(2 * kSecond);
    CrashNodes(cluster_, kAllNames, CrashKind::kProcess);  // A power loss could undo a removal.
  }

  void ReadPage(page::PageId page_id) {
    writer_.volume->ReadPage(page_id, writer_.volume->GetCommitPoint(),
                             [](absl::StatusOr<std::string_view>) {});
    cluster_.GetScheduler().RunFor(20 * kMillisecond);
  }

  Cluster& cluster_;
  PageWorkload& workload_;
  Script script_;
  Writer& writer_;
  bool verifies_each_node_ = false;
};

TEST(DiskOutageTest, FailedReadsOfThePageMapLoseNoPage) {
  EXPECT_EQ(FindFailure(4, [](uint64_t seed) { OutageScript(seed).FailPageReads(seed % 2 == 0); }), "");
}

TEST(DiskOutageTest, PagesFormattedDuringFailedReadsDiscardNoMapBlock) {
  const auto body = [](uint64_t seed) { OutageScript(seed).FormatPagesWhileReadsFail(seed % 2 == 0); };
  EXPECT_EQ(FindFailure(4, body), "");
  ExpectMutationIsCaught(body, "drop_unreadable_run_entries");
}

TEST(DiskOutageTest, IntermittentReadErrorsLoseNoPage) {
  EXPECT_EQ(
      FindFailure(8, [](uint64_t seed) { OutageScript(seed).AlternateIntermittentAndTotalReadErrors(); }),
      "");
}

MisreadKind GetMisreadKind(uint64_t seed) {
  return seed % 2 == 0 ? MisreadKind::kFlippedBits : MisreadKind::kZeros;
}

TEST(DiskOutageTest, MisreadsOfThePageMapLoseNoPage) {
  EXPECT_EQ(FindFailure(8, [](uint64_t seed) { OutageScript(seed).MisreadPageFiles(GetMisreadKind(seed)); }),
            "");
}

TEST(DiskOutageTest, NoNodeGivesUpAPageForAFaultThatPasses) {
  const auto body = [](uint64_t seed) {
    OutageScript script(seed);
    script.EnableChecksOfEachNode(/*has_page_files=*/seed / 8 % 2 == 1);
    switch (seed / 2 % 4) {
      case 0:
        return script.FailPageReads(seed % 2 == 0);
      case 1:
        return script.FormatPagesWhileReadsFail(seed % 2 == 0);
      case 2:
        return script.AlternateIntermittentAndTotalReadErrors();
      default:
        return script.MisreadPageFiles(GetMisreadKind(seed));
    }
  };
  EXPECT_EQ(FindFailure(16, body), "");
  ExpectMutationIsCaught(body, "drop_unreadable_run_entries");
}

TEST(DiskOutageTest, MisreadsOfTheJournalLoseNoCommit) {
  const auto body = [](uint64_t seed) { OutageScript(seed).StartWithMisreadJournals(GetMisreadKind(seed)); };
  EXPECT_EQ(FindFailure(24, body), "");
}

TEST(DiskOutageTest, AFaultOfTheDeviceDropsNoRetainedLog) {
  const auto body = [](uint64_t seed) {
    OutageScript(seed, 16 * kMiB).ReadRetainedLogDuringFault(seed % 2 == 0, seed / 2 == 0);
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

// Scattered pages, so that each takes a request of its own.
void RepairAfterReadErrors(uint64_t seed, int error_percent) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.max_disk_latency_ns = 2 * kMillisecond;
  Cluster& cluster = Cluster::Start(seed, options);
  auto& workload =
      *new PageWorkload(cluster, {.page_count = 400, .page_id_stride = 2, .max_write_bytes = 200});
  Script script(cluster, workload);
  Writer& writer = script.OpenWriter(kAllNames);
  for (int round = 0; round < 40; ++round) {
    workload.Append(writer, 50);
    cluster.GetScheduler().RunFor(50 * kMillisecond);
  }
  for (Node& node : cluster.GetNodes()) node.disk.SetUnreadablePaths("/pages/", error_percent);
  page::Lsn lsn = 0;
  for (int round = 0; round < 20; ++round) {
    lsn = workload.Append(writer, 100);
    cluster.GetScheduler().RunFor(100 * kMillisecond);
  }
  for (Node& node : cluster.GetNodes()) node.disk.SetUnreadablePaths("");
  const int64_t start_ns = cluster.GetScheduler().GetNowNs();
  // No checkpoint frees redo memory until then.
  cluster.RequireProgress("the pages are repaired", [&] {
    return writer.volume->GetCommitPoint() >= lsn &&
           std::ranges::all_of(cluster.GetNodes(), [](const Node& node) {
             return Cluster::GetStatus(node).value().damaged_page_count == 0;
           });
  });
  if (const int64_t delay_ns = cluster.GetScheduler().GetNowNs() - start_ns; delay_ns > 700 * kMillisecond)
    FailRun("the repair ended {} ms after the fault", delay_ns / kMillisecond);
  script.Finish();
}

TEST(DiskOutageTest, RepairsEndSoonAfterReadErrors) {
  EXPECT_EQ(FindFailure(4, [](uint64_t seed) { RepairAfterReadErrors(seed, seed % 2 == 0 ? 100 : 80); }), "");
}

TEST(DiskOutageTest, ARunningWriterDeletesNoCopyWhileAllPageFilesAreMissing) {
  const auto body = [](uint64_t seed) { OutageScript(seed).StartWithoutDirectory("/pages/", true); };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(DiskOutageTest, AStartWithAnUnreadableJournalChangesNothing) {
  EXPECT_EQ(FindFailure(2, [](uint64_t seed) { OutageScript(seed).StartWithUnreadableJournals(); }), "");
}

TEST(DiskOutageTest, AStartWithoutTheJournalOrThePagesLosesNothing) {
  const auto body = [](uint64_t seed) {
    OutageScript(seed).StartWithoutDirectory(seed % 2 == 0 ? "/journal/" : "/pages/");
  };
  EXPECT_EQ(FindFailure(4, body), "");
}

TEST(DiskOutageTest, ACopyWithoutItsPageFileIsRebuiltBeforeItCounts) {
  EXPECT_EQ(FindFailure(2, [](uint64_t seed) { OutageScript(seed).LosePageFiles(); }), "");
}

}  // namespace
}  // namespace tusker::simulation
