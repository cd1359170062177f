// Directed schedules for run files and their merges.
#include <gtest/gtest.h>

#include "io/parallel.h"
#include "page/redo.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/report.h"
#include "tests/simulation/script.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

constexpr std::string_view kAllNames = "ABCDEF";
constexpr uint64_t kStepCount = 540;

class RunFileScript {
 public:
  explicit RunFileScript(uint64_t seed, const ClusterOptions& options = MakeOptions())
      : cluster_(Cluster::Start(seed, options)),
        node_(cluster_.GetNode('A')),
        workload_(*new PageWorkload(cluster_, {.page_count = 32})),
        script_(cluster_, workload_),
        writer_(script_.OpenWriter(kAllNames)) {
    for (int round = 0; round < 3; ++round) {
      workload_.Append(writer_, 40);
      WaitUntilIdle();
    }
  }

  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.runs.runs_per_tier = options.node.runs.runs_in_first_tier = 2;
    options.node.runs.min_run_count_for_tiers = 0;
    options.node.max_delta_bytes = 500;
    return options;
  }

  // The steps are those of an idle checkpoint, and of the merges, folds, dense pass, publications and
  // removals that follow it.
  void CrashAtStep(int64_t step, CrashKind kind) {
    workload_.Append(writer_, 40);
    cluster_.GetScheduler().RunFor(100 * kMillisecond);
    script_.Attempt(
        [&, end_count = node_.disk.GetStepCount() + step] { return node_.disk.GetStepCount() > end_count; });
    CrashNodes(cluster_, kAllNames, kind);
    StartNodes(cluster_, kAllNames);
    for (const Node& node : cluster_.GetNodes()) {
      if (Cluster::GetStatus(node)->trust == storage::Trust::kEmpty)
        ReportViolation("node {} lacks a file of its durable root", node.member.name);
    }
    script_.Finish();
    if (GetRarePathCount("page_found_damaged") > 0) ReportViolation("a crash damaged a page");
  }

  void CheckThatStepsCoverMerges() {
    workload_.Append(writer_, 40);
    cluster_.GetScheduler().RunFor(100 * kMillisecond);
    const int64_t first_step = node_.disk.GetStepCount();
    WaitUntilIdle();
    if (const int64_t count = node_.disk.GetStepCount() - first_step; std::cmp_greater(count, kStepCount))
      FailRun("the checkpoint and its merges take {} steps", count);
    if (GetRarePathCount("runs_merged") == 0 || GetRarePathCount("partition_folded") == 0)
      FailRun("the load causes no merge or no fold");
    if (GetRarePathCount("idle_volume_unloaded") == 0) FailRun("the idle volume stays loaded");
    CrashNodes(cluster_, kAllNames, CrashKind::kProcess);
    StartNodes(cluster_, kAllNames);
    if (GetRarePathCount("orphaned_page_file_removed") > 0) FailRun("an idle node kept an unreferenced file");
  }

  // Damages every file of one node at the same fraction of its size.
  void DamageFiles(uint64_t percent) {
    CrashNodes(cluster_, "A");
    for (const auto& [path, content] : node_.disk.TakeSnapshot()) {
      if (path.ends_with(".run")) node_.disk.FlipBit(path, content.size_bytes * percent / 100);
    }
    StartNodes(cluster_, "A");
    for (int round = 0; round < 4; ++round) {
      workload_.Append(writer_, 40);
      WaitUntilIdle();
    }
    cluster_.VerifyCopies(writer_, cluster_.GetMembers(kAllNames));
    WaitUntilIdle();
    const int64_t failure_count = GetRarePathCount("run_merge_failed");
    workload_.Append(writer_, 100);
    WaitUntilIdle();
    if (GetRarePathCount("run_merge_failed") > failure_count) FailRun("merges still fail after the repair");
    script_.Finish();
  }

 private:
  void WaitUntilIdle() { cluster_.GetScheduler().RunFor(1500 * kMillisecond); }

  Cluster& cluster_;
  Node& node_;
  PageWorkload& workload_;
  Script script_;
  Writer& writer_;
};

void CrashAtStep(uint64_t seed) {
  RunFileScript(seed).CrashAtStep(static_cast<int64_t>(seed % kStepCount),
                                  seed < kStepCount ? CrashKind::kPowerLoss : CrashKind::kProcess);
}

TEST(RunFilesTest, CrashAtEveryStepOfACheckpointAndItsMerges) {
  EXPECT_EQ(FindFailure(kIsSanitized ? 8 : 2 * kStepCount, CrashAtStep), "");
}

TEST(RunFilesTest, MergesEndAndLeaveNoUnreferencedFile) {
  EXPECT_EQ(FindFailure(4, [](uint64_t seed) { RunFileScript(seed).CheckThatStepsCoverMerges(); }), "");
}

TEST(RunFilesTest, CrashesCatchEachMutationOfThePublication) {
  if (kIsSanitized) GTEST_SKIP() << "the search takes too long under a sanitizer";
  for (const char* mutation :
       {"publish_unsynced_run", "publish_before_directory_sync", "remove_run_before_publication"}) {
    bool is_caught = false;
    RunSeeds({.first_seed = 0, .seed_count = kStepCount, .job_count = 4, .mutation = mutation}, CrashAtStep,
             [&](const RunResult& result) {
               is_caught = is_caught || result.outcome == RunResult::Outcome::kViolation;
               return !is_caught;
             });
    EXPECT_TRUE(is_caught) << mutation;
  }
}

// The first run's index block stands for 65,536 page ids. The cache holds fewer blocks than there are newer
// runs.
TEST(RunFilesTest, ARunWithADamagedIndexOfSparsePagesIsReplacedInTime) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.page_cache_bytes = 32 * kKiB;
    options.node.runs = {.pages_per_partition = 256,
                         .partitions_per_doubling = 2,
                         .runs_per_tier = 32,
                         .folded_bytes_per_delta_read = 0,
                         .min_run_count_for_filters = 32};
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    SimulatedDisk& disk = cluster.GetNode('A').disk;
    const auto write_run = [&] {
      for (page::PageId index = 0; index < 32; ++index) AppendPages(writer, 1 + index * 40'000, 1, 'a');
      cluster.GetScheduler().RunFor(kSecond);
    };
    write_run();
    const std::string path(disk.ListDurableFiles("/data/pages/").begin()->first);
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    disk.SetUnreadablePaths(path);
    write_run();
    // This finds the damage and has it repaired. Only the comparison below has the file rewritten.
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      channels.Call(cluster.GetNode('A').member.address, storage::PageHashesRequest{kVolumeId, 1}, kSecond)
          .IgnoreError();
    });
    for (int round = 0; round < 7; ++round) write_run();
    if (GetRarePathCount("page_found_damaged") < 50'000) FailRun("few pages were lost");
    cluster.VerifyCopies(writer, cluster.GetMembers(kAllNames));
    cluster.RequireProgress("the damaged run is removed", [&] { return disk.MeasureUsedBytes(path) == 0; });
  };
  EXPECT_EQ(FindFailure(kIsSanitized ? 1 : 2, body), "");
}

// Several slow reads of each page fail, so the later ones report it again after its repair. A checkpoint
// skips such pages, whose replacements take more than a quarter of the redo memory.
TEST(RunFilesTest, ARepairDoesNotWaitForACheckpointThatNeedsIt) {
  const auto body = [](uint64_t seed) {
    constexpr int64_t kPageCount = 8;
    constexpr size_t kReaderCount = 16;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.SetRedoMemory(96 * kKiB);
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, kPageCount, 'a', 100);
    cluster.GetScheduler().RunFor(kSecond);
    node.disk.SetUnreadablePaths("/data/pages/");
    node.disk.SetMaxLatency(100 * kMillisecond);
    node.disk.SetFull(true);  // So that no checkpoint stores a replacement before the next report.
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      io::ForEachConcurrently(kReaderCount, kReaderCount, [&](size_t) {
        channels.Call(node.member.address, storage::PageHashesRequest{kVolumeId, 1}, kProgressTimeoutNs)
            .IgnoreError();
      });
    });
    if (GetRarePathCount("page_found_damaged") <= kPageCount ||
        GetRarePathCount("repair_waits_for_checkpoint") == 0)
      FailRun("no repaired page was reported again, or the repair did not reach its limit");
    node.disk.SetUnreadablePaths("");
    node.disk.SetMaxLatency(options.max_disk_latency_ns);
    node.disk.SetFull(false);
    cluster.RequireProgress("every page is repaired",
                            [&] { return Cluster::GetStatus(node)->damaged_page_count == 0; });
    cluster.VerifyCopies(writer, cluster.GetMembers(kAllNames));
  };
  EXPECT_EQ(FindFailure(kIsSanitized ? 1 : 4, body), "");
}

// These seeds first showed that wait.
TEST(RunFilesTest, RepairsEndUnderRandomReadErrors) {
  const auto body = [](uint64_t index) { RunRandomFaultsWithReadErrors(index == 0 ? 8000132 : 8002584); };
  EXPECT_EQ(FindFailure(2, body), "");
}

// The frozen redo formats all pages but the last, so a checkpoint does not free their newer replacements. It
// fails until the last page is repaired, and the others take more than a quarter of the redo memory.
TEST(RunFilesTest, ARepairContinuesWhileReplacementsAreNewerThanTheFrozenRedo) {
  const auto body = [](uint64_t seed) {
    constexpr page::PageId kLastPageId = 32;
    Cluster& cluster = Cluster::Start(seed, MakeSmallClusterOptions());
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    Node& node = cluster.GetNode('A');
    CommitPages(cluster, writer, 1, kLastPageId, 'a', 100);
    cluster.GetScheduler().RunFor(kSecond);
    CrashNodes(cluster, "A");
    StartNodes(cluster, "A");
    cluster.GetScheduler().RunFor(kSecond);
    for (const char name : kAllNames.substr(1))
      cluster.GetNetwork().SetBlocked(node.host, cluster.GetNode(name).host, true);
    node.disk.SetUnreadablePaths("/data/pages/");
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (page::PageId page_id = 1; page_id <= kLastPageId; ++page_id)
        channels.Call(node.member.address, storage::PageHashesRequest{kVolumeId, page_id}, kSecond)
            .IgnoreError();
    });
    if (const auto count = Cluster::GetStatus(node)->damaged_page_count; count < kLastPageId)
      FailRun("only {} pages are damaged", count);

    std::string redo;
    page::AppendWriteRecord(redo, kLastPageId, 0, page::kPageHeaderBytes, "b", /*initializes_page=*/false);
    writer.volume->Append(redo);
    CommitPages(cluster, writer, 1, kLastPageId - 1, 'b', 100);
    cluster.RequireProgress("a checkpoint fails",
                            [] { return GetRarePathCount("checkpoint_postponed") > 0; });
    CommitPages(cluster, writer, 1, kLastPageId - 1, 'c', 100);
    cluster.GetScheduler().RunFor(100 * kMillisecond);
    cluster.GetNetwork().Heal();
    cluster.RequireProgress("every page is repaired",
                            [&] { return Cluster::GetStatus(node)->damaged_page_count == 0; });
    cluster.VerifyCopies(writer, cluster.GetMembers(kAllNames));
  };
  EXPECT_EQ(FindFailure(kIsSanitized ? 1 : 4, body), "");
}

TEST(RunFilesTest, MergesResumeAfterDamageIsRepaired) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = RunFileScript::MakeOptions();
    options.has_read_errors = seed % 2 == 0;
    RunFileScript(seed, options).DamageFiles(seed * 5 / 2);
  };
  EXPECT_EQ(FindFailure(kIsSanitized ? 4 : 40, body), "");
}

}  // namespace
}  // namespace tusker::simulation
