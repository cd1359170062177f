// What a node makes of the directory that it finds: one of format 1 or 2, and one with a damaged journal
// batch.
#include <gtest/gtest.h>

#include <filesystem>

#include "storage/journal/journal_format.h"
#include "tests/simulation/page_file_writer.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/report.h"
#include "tests/simulation/runner.h"
#include "tests/simulation/script.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr uint64_t kStepStride = 16;
#else
constexpr uint64_t kStepStride = 1;
#endif

void RunSteps(uint64_t step_count, const RunBody& body) {
  RunSeeds(
      {.first_seed = 0, .seed_count = (step_count + kStepStride - 1) / kStepStride, .job_count = 4},
      [&](uint64_t seed) { body(seed * kStepStride); },
      [](const RunResult& result) {
        EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed) << "seed " << result.seed << "\n"
                                                               << result.output;
        return result.outcome == RunResult::Outcome::kPassed;
      });
}

// Runs a node of the released cluster in tests/formats, alone or with one peer.
class MigrationScript {
 public:
  static constexpr const char* kNodeName = "storage-1";
  static constexpr const char* kPeerName = "storage-2";

  MigrationScript(uint64_t seed, const SimulatedDisk::Snapshot& files, uint64_t step_page_count)
      : cluster_(Cluster::Start(seed, {.node = {.migration_step_page_count = step_page_count,
                                                .scrub_interval_ns = 0,
                                                .peer_timeout_ns = 150 * kMillisecond,
                                                .idle_timeout_ns = 50 * kMillisecond}})),
        node_(cluster_.GetNode('A')),
        files_(files) {
    node_.member.name = kNodeName;
  }

  // The steps include a checkpoint, whose deltas have their images in the page file.
  void CrashAtStep(int64_t step, bool is_last_step) {
    RestoreFiles();
    const std::string expected_hashes = HashPages();
    RestoreFiles();
    const int64_t end_count = node_.disk.GetStepCount() + step + 1;
    cluster_.GetScheduler().RunUntil([&] { return node_.disk.GetStepCount() >= end_count; }, 2 * kSecond);
    if (is_last_step && !(HasCheckpointed() && IsConverted()))
      FailRun("the migration has more than {} steps", step + 1);

    for (int restart = 0; restart < 2; ++restart) {
      cluster_.CrashNode(node_, CrashKind::kPowerLoss);
      cluster_.StartNode(node_);
      if (HashPages() != expected_hashes) ReportViolation("the pages differ after restart {}", restart);
      cluster_.RequireProgress("the page file is converted", [&] { return IsConverted(); });
    }
  }

  // Only the holes in the page file make room for the run files.
  void ConvertOnANearlyFullDisk(int64_t free_bytes) {
    RestoreFiles();
    const std::string expected_hashes = HashPages();
    RestoreFiles();
    node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() + free_bytes);
    cluster_.RequireProgress("the page file is converted", [&] { return IsConverted(); });
    if (node_.disk.MeasureUsedBytes(".run") <= free_bytes) FailRun("the run files fit in the free space");
    if (HashPages() != expected_hashes) ReportViolation("the pages differ");
  }

  // `is_damaged` selects the blocks of the page file in which a bit flips. Returns the number of disk steps
  // that the repair and the conversion took.
  int64_t ConvertAfterDamage(const SimulatedDisk::Snapshot& peer_files,
                             absl::FunctionRef<bool(size_t, std::string_view)> is_damaged,
                             int64_t min_repaired_page_count) {
    RestoreFiles();
    const std::string expected_hashes = HashPages();
    StartPeer(peer_files);
    cluster_.CrashNode(node_, CrashKind::kPowerLoss);
    node_.disk.Restore(files_);
    for (const auto& [path, content] : files_) {
      for (size_t index = 0; path.ends_with(".pages") && index < content.blocks.size(); ++index) {
        if (is_damaged(index, {content.blocks[index]->data(), SimulatedDisk::kBlockBytes}))
          node_.disk.FlipBit(path, index * SimulatedDisk::kBlockBytes + 1);
      }
    }
    const int64_t start_step_count = node_.disk.GetStepCount();
    cluster_.StartNode(node_);
    cluster_.RequireProgress("the page file is converted", [&] { return IsConverted(); });
    const int64_t step_count = node_.disk.GetStepCount() - start_step_count;
    const int64_t repaired_page_count = GetNodeCounter(node_, "repaired_pages_total");
    if (repaired_page_count < min_repaired_page_count)
      FailRun("only {} pages were repaired", repaired_page_count);
    cluster_.CrashNode(cluster_.GetNode('B'), CrashKind::kPowerLoss);
    cluster_.CrashNode(node_, CrashKind::kPowerLoss);
    cluster_.StartNode(node_);
    if (HashPages() != expected_hashes) ReportViolation("the pages differ");
    return step_count;
  }

 private:
  void StartPeer(const SimulatedDisk::Snapshot& files) {
    Node& peer = cluster_.GetNode('B');
    cluster_.CrashNode(peer, CrashKind::kPowerLoss);
    peer.member.name = kPeerName;
    const std::vector<storage::Member> members =
        node_.server->GetStatus({.includes_all_volumes = true}).volumes.at(0).members;
    cluster_.GetNetwork().AddAlias(storage::FindMember(members, kPeerName)->address, peer.member.address);
    peer.disk.Restore(files);
    cluster_.StartNode(peer);
  }

  bool HasCheckpointed() const { return GetNodeCounter(node_, "checkpoints_total") > 0; }

  bool IsConverted() const {
    return node_.server != nullptr && GetNodeCounter(node_, "unconverted_volumes") == 0 &&
           node_.disk.MeasureUsedBytes(".pages") == 0;
  }

  void RestoreFiles() {
    cluster_.CrashNode(node_, CrashKind::kPowerLoss);
    node_.disk.Restore(files_);
    cluster_.StartNode(node_);
  }

  std::string HashPages() {
    cluster_.RequireProgress("the node starts", [&] { return node_.server != nullptr; });
    const storage::VolumeStatus volume =
        node_.server->GetStatus({.includes_all_volumes = true}).volumes.at(0);
    if (volume.trust != storage::Trust::kSuspect) ReportViolation("the copy is no longer intact");
    std::string hashes;
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (uint64_t page_id = 0; page_id < storage::kPageIdLimit;) {
        const storage::PageHashesRequest request{volume.volume_id, static_cast<uint32_t>(page_id)};
        const auto reply = channels.Call(node_.member.address, request, kProgressTimeoutNs);
        if (!reply.ok()) ReportViolation("the pages cannot be read: {}", reply.status().ToString());
        if (page_id == 0 && reply->pages.empty()) ReportViolation("the volume has no pages");
        hashes += Encode(reply->pages);
        page_id = reply->next_page_id;
      }
    });
    return hashes;
  }

  Cluster& cluster_;
  Node& node_;
  const SimulatedDisk::Snapshot& files_;
};

SimulatedDisk::Snapshot LoadFiles(int format_version,
                                  std::string_view node_name = MigrationScript::kNodeName) {
  const std::filesystem::path directory =
      fmt::format("{}/format_{}/nodes/{}/data", TUSKER_FORMATS_DIRECTORY, format_version, node_name);
  SimulatedDisk::Snapshot files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    const std::string bytes = io::ReadFile(io::GetSystemDisk(), entry.path()).value();
    SimulatedDisk::Content& content = files["/data" / entry.path().lexically_relative(directory)];
    content.size_bytes = bytes.size();
    for (size_t offset = 0; offset < bytes.size(); offset += SimulatedDisk::kBlockBytes) {
      const auto block = std::make_shared<std::array<char, SimulatedDisk::kBlockBytes>>();
      bytes.copy(block->data(), block->size(), offset);
      content.blocks.push_back(block);
    }
  }
  return files;
}

TEST(StoredStateTest, PowerLossAtEveryStepOfTheMigrationFromFormat1) {
  constexpr uint64_t kStepCount = 250;
  const SimulatedDisk::Snapshot files = LoadFiles(1);
  const auto crash_at_step = [&](uint64_t step) {
    MigrationScript(step, files, 128).CrashAtStep(static_cast<int64_t>(step), step == kStepCount - 1);
  };
  RunSteps(kStepCount, crash_at_step);
  if (kStepStride > 1) return;
  bool is_caught = false;
  RunSeeds({.seed_count = kStepCount, .job_count = 4, .mutation = "punch_before_publication"}, crash_at_step,
           [&](const RunResult& result) {
             is_caught = is_caught || result.outcome == RunResult::Outcome::kViolation;
             return !is_caught;
           });
  EXPECT_TRUE(is_caught);
}

// This volume is larger, so the test samples its steps.
TEST(StoredStateTest, PowerLossDuringTheMigrationFromFormat2) {
  const SimulatedDisk::Snapshot files = LoadFiles(2);
  RunSteps(16, [&](uint64_t seed) {
    MigrationScript(seed, files, 1000).CrashAtStep(static_cast<int64_t>(60 + 17 * seed), false);
  });
}

TEST(StoredStateTest, ANearlyFullDiskIsMigrated) {
  SimulatedDisk::Snapshot files = LoadFiles(2);
  std::erase_if(files, [](const auto& file) { return file.first.ends_with(".log"); });
  RunSteps(2,
           [&](uint64_t seed) { MigrationScript(seed, files, 4096).ConvertOnANearlyFullDisk(256 * kKiB); });
}

TEST(StoredStateTest, DamagedPagesOfFormat2AreRepairedAndMigrated) {
  const SimulatedDisk::Snapshot files = LoadFiles(2);
  const SimulatedDisk::Snapshot peer_files = LoadFiles(2, MigrationScript::kPeerName);
  RunSteps(4, [&](uint64_t seed) {
    const auto is_damaged = [&](size_t index, std::string_view) { return index % 37 == seed; };
    MigrationScript(seed, files, 256).ConvertAfterDamage(peer_files, is_damaged, 20);
  });
}

TEST(StoredStateTest, AFormat2CopyWithALostMapDirectoryIsMigrated) {
  const SimulatedDisk::Snapshot files = LoadFiles(2);
  const SimulatedDisk::Snapshot peer_files = LoadFiles(2, MigrationScript::kPeerName);
  // The directories of a small volume are among the blocks that have only their first bytes set.
  const auto is_damaged = [](size_t, std::string_view block) { return block.find_last_not_of('\0') < 256; };
  RunSteps(2, [&](uint64_t seed) {
    constexpr int64_t kMinLostPageCount = 2000;
    const int64_t step_count =
        MigrationScript(seed, files, 1).ConvertAfterDamage(peer_files, is_damaged, kMinLostPageCount);
    if (step_count >= kMinLostPageCount)
      FailRun("{} disk steps: the repaired pages were converted again", step_count);
  });
}

TEST(StoredStateTest, AllPagesUnderADamagedMapLeafAreRepairedTogether) {
  RunSteps(2, [](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.migration_step_page_count = 1;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    for (const page::PageId page_id : {1, 511}) CommitPages(cluster, writer, page_id, 1, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    Node& node = cluster.GetNode('A');
    ConvertToPageFiles(cluster, node);
    // The file ends with the leaf and the directory of the delta layer.
    const std::string path = "/data/pages/1.pages";
    node.disk.FlipBit(path, node.disk.MeasureUsedBytes(path) - 2 * page::kPageBytes);
    StartNodes(cluster, "A");
    cluster.RequireProgress("the page file is converted",
                            [&] { return GetNodeCounter(node, "unconverted_volumes") == 0; });
    if (const int64_t count = GetRarePathCount("migration_postponed"); count == 0 || count > 20)
      FailRun("the migration was postponed {} times", count);
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  });
}

// The repair fills its memory, and fetches its last pages during the checkpoint that stores the others. The
// volume is never idle, and has too little redo for another checkpoint.
TEST(StoredStateTest, TheConversionResumesAfterARepairThatEndsDuringACheckpoint) {
  RunSteps(4, [](uint64_t seed) {
    constexpr size_t kPageCount = 24;
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.checkpoint_bytes = options.node.redo_memory_bytes;
    options.node.journal.target_bytes = 16 * kMiB;
    options.node.page_fetches_per_volume = 1;
    Cluster& cluster = Cluster::Start(seed, options);
    Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
    CommitPages(cluster, writer, 1, kPageCount, 'a');
    cluster.GetScheduler().RunFor(kSecond);
    Node& node = cluster.GetNode('A');
    ConvertToPageFiles(cluster, node);
    // Every second page also has a slot for its delta.
    for (size_t slot = 1; slot <= kPageCount * 3 / 2; ++slot)
      node.disk.FlipBit("/data/pages/1.pages", slot * page::kPageBytes + 100);
    node.disk.SetMaxLatency(10 * kMillisecond);
    StartNodes(cluster, "A");
    for (int count = 0; GetNodeCounter(node, "unconverted_volumes") > 0; ++count) {
      if (count == 100) FailRun("the page file is not converted");
      CommitPages(cluster, writer, 1000, 1, 'b', 10);
      cluster.GetScheduler().RunFor(options.node.idle_timeout_ns / 4);
    }
    if (GetRarePathCount("repair_waits_for_checkpoint") == 0) FailRun("the repair did not fill its memory");
    cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  });
}

TEST(StoredStateTest, RandomFaultsDuringTheMigrationBreakNoPromise) {
  RunSteps(80, RunRandomFaultsInUpgrade);
}

TEST(StoredStateTest, AStaleDeltaBlockIsRepairedAndNeverServed) {
  RunSteps(2, [](uint64_t seed) {
    Cluster& cluster = Cluster::Start(seed);
    auto& workload = *new PageWorkload(cluster);
    Script script(cluster, workload);
    workload.Append(script.OpenWriter("ABCDEF"), 100);
    cluster.GetScheduler().RunFor(kSecond);
    for (const char name : {'A', 'B', 'C'})
      ConvertToPageFiles(cluster, cluster.GetNode(name), /*has_stale_deltas=*/true);
    StartNodes(cluster, "ABC");
    script.Finish();
    if (GetRarePathCount("page_repaired") == 0) FailRun("no page was repaired");
  });
}

// Damages one block of node A's journal, in which a batch takes at least one.
void DamageJournalBlock(uint64_t block_index, bool is_last_block) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.retention.max_bytes = 0;  // So a copy that lost its root would have to fetch pages.
  // One seed, so that the steps cover the blocks of the same journal.
  Cluster& cluster = Cluster::Start(1, options);
  auto& workload = *new PageWorkload(cluster);
  Script script(cluster, workload);
  Writer& writer = script.OpenWriter("ABCDEF");
  Node& node = cluster.GetNode('A');
  for (int round = 0; round < 3; ++round) {
    workload.Append(writer, 20);
    cluster.GetScheduler().RunFor(4 * options.node.idle_timeout_ns);
  }

  cluster.CrashNode(node, CrashKind::kPowerLoss);
  uint64_t block_count = 0;
  for (const auto& [path, content] : node.disk.TakeSnapshot()) {
    for (size_t index = 0; path.ends_with(".segment") && index < content.blocks.size(); ++index) {
      if (block_count++ == block_index) node.disk.FlipBit(path, index * storage::kBatchAlignment + 20);
    }
  }
  if (is_last_block && block_count > block_index + 1) FailRun("the journal has {} blocks", block_count);
  cluster.StartNode(node);
  cluster.VerifyCopies(writer, cluster.GetMembers("ABCDEF"));
  for (const char* name : {"fetched_pages_total", "scrubbed_pages_total"}) {
    if (GetNodeCounter(node, name) > 0) FailRun("{} is {}", name, GetNodeCounter(node, name));
  }
}

TEST(StoredStateTest, OneDamagedJournalBatchCausesNoPageCopyAndNoScrub) {
  constexpr uint64_t kBlockCount = 48;
  RunSteps(kBlockCount, [](uint64_t index) { DamageJournalBlock(index, index == kBlockCount - 1); });
}

}  // namespace
}  // namespace tusker::simulation
