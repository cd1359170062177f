// Directed and random schedules for branches: each equals its source at one LSN, whatever becomes of the
// source, and every file of its durable root exists.
#include <absl/strings/match.h>

#include "archive/volume_index.h"
#include "common/check.h"
#include "common/fault_injection.h"
#include "tests/simulation/branch_script.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"

namespace tusker::simulation {
namespace {

using storage::SeedStage;

constexpr size_t kPageCount = VersionedPages::kPageCount;

bool IsSlicedSeed(uint64_t seed) { return seed % 2 == 1; }

// Node A links a root from before the start LSN, or from before the roots of the others.
void BranchFromDifferentCheckpoints(uint64_t seed) {
  BranchScript run(seed, IsSlicedSeed(seed));
  run.cluster.GetNetwork().SetBlocked(run.source->host, run.cluster.GetNode('A').host, true);
  run.WriteSource(3);
  run.ChooseStartLsn();
  run.cluster.RequireProgress("node A links its files",
                              [&] { return run.PollSeeding("A", SeedStage::kApplyingLog); });
  run.WriteSource(kPageCount);
  run.cluster.GetScheduler().RunFor(1200 * kMillisecond);  // Until a checkpoint.
  run.LinkFiles();
  run.CompleteSeeding();
  if (!run.failures.empty()) FailRun("the seeding failed{}", run.failures);
  // Only node A has its slices when they are read.
  if (IsSlicedSeed(seed)) CrashNodes(run.cluster, "CEGHI", CrashKind::kProcess);
  run.VerifySeededPages('A');
  if (IsSlicedSeed(seed)) StartNodes(run.cluster, "CEGHI");
  run.VerifyBranchWithoutSource();
}

void PurgeTheSourceOfABranch(uint64_t seed) {
  BranchScript run(seed, IsSlicedSeed(seed));
  run.CreateBranch();
  run.VerifyBranchWithoutSource();
}

void RewriteAndPurgeABranch(uint64_t seed) {
  BranchScript run(seed, IsSlicedSeed(seed));
  run.CreateBranch();
  run.OpenBranch();
  run.WriteBranch(12 * kPageCount);
  run.cluster.GetScheduler().RunFor(kSecond);
  run.VerifyBranch();
  run.PurgeBranch();
  run.VerifySource();
  if (GetRarePathCount("page_found_damaged") > 0) ReportViolation("the branch has damaged its source");
}

// The pass that compresses an idle volume would write a copy of every file for each owner.
void IdleAfterABranch(uint64_t seed) {
  ClusterOptions options = MakeBranchOptions();
  options.node.idle_timeout_ns = 2 * kSecond;
  BranchScript run(seed, /*is_sliced=*/false, options);
  Cluster& cluster = run.cluster;
  CommitPages(cluster, *run.source, 10'000, 400, kIncompressible, 4000);
  cluster.GetScheduler().RunFor(500 * kMillisecond);
  run.CreateBranch();
  const SimulatedDisk& disk = cluster.GetNode('A').disk;
  const int64_t shared_bytes = disk.MeasureUsedBytes(".run");
  run.OpenBranch();
  cluster.GetScheduler().RunFor(8 * options.node.idle_timeout_ns);
  if (const int64_t used_bytes = disk.MeasureUsedBytes(".run"); used_bytes > shared_bytes * 5 / 4)
    ReportViolation("an idle branch has raised {} bytes of run files to {}", shared_bytes, used_bytes);
}

void LosePowerAfterABranch(uint64_t seed) {
  BranchScript run(seed, IsSlicedSeed(seed));
  run.cluster.GetScheduler().RunFor(2 * kSecond);  // No later checkpoint syncs the directory by chance.
  run.CreateBranch();
  for (Node& node : run.cluster.GetNodes()) {
    run.cluster.CrashNode(node, CrashKind::kProcess);
    node.disk.Restore(node.disk.TakeSnapshot());  // Loses all that was not synced.
  }
  StartNodes(run.cluster, run.node_names);
  run.VerifyBranchWithoutSource();
}

void MergeTheSourceWhileItIsLinked(uint64_t seed) {
  BranchScript run(seed, /*is_sliced=*/false);
  run.cluster.GetNode('A').disk.SetLinkDelay(2 * kSecond);
  run.ChooseStartLsn();
  run.PollSeeding(run.node_names, SeedStage::kApplyingLog);
  run.cluster.GetScheduler().RunFor(100 * kMillisecond);
  run.write_bytes = 1000;
  for (int round = 0; round < 6; ++round) {
    run.WriteSource(4 * kPageCount);
    run.cluster.GetScheduler().RunFor(400 * kMillisecond);
  }
  run.LinkFiles();
  run.CompleteSeeding();
  if (absl::StrContains(run.failures, ".run"))
    ReportViolation("a file of a pinned root is gone{}", run.failures);
  if (!run.failures.empty()) FailRun("the seeding failed{}", run.failures);
  run.VerifyBranchWithoutSource();
}

// A and B hold commits that a recovery on the other nodes has abandoned, and no writer reaches them.
void BranchBesideAbandonedCommits(uint64_t seed) {
  BranchScript run(seed, /*is_sliced=*/false);
  Cluster& cluster = run.cluster;
  cluster.GetScheduler().RunFor(kSecond);
  const std::array snapshots{cluster.GetNode('C').disk.TakeSnapshot(),
                             cluster.GetNode('D').disk.TakeSnapshot()};
  CrashNodes(cluster, "EF");
  run.WriteSource(2);
  cluster.GetScheduler().RunFor(kSecond);
  cluster.CrashWriter(*run.source);
  CrashNodes(cluster, "ABCD");
  cluster.GetNode('C').disk.Restore(snapshots[0]);
  cluster.GetNode('D').disk.Restore(snapshots[1]);
  StartNodes(cluster, "CDEF");
  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
  options.opening_max_rollback_nodes = 1;
  run.ReopenSource(options);
  run.WriteSource(1);
  for (const char name : {'A', 'B'})
    cluster.GetNetwork().SetBlocked(run.source->host, cluster.GetNode(name).host, true);
  StartNodes(cluster, "AB");
  run.ChooseStartLsn();
  run.LinkFiles();
  if (*run.request.end_lsn > run.source->volume->GetCommitPoint())
    ReportViolation("the branch's end LSN {} is that of abandoned commits", *run.request.end_lsn);
  run.CompleteSeeding();
  run.VerifyBranchWithoutSource();
}

// The archive is on the disk of node A, which also restores the branch's creation from it.
void RestoreTheCreationOfABranch(uint64_t seed) {
  BranchScript run(seed, IsSlicedSeed(seed));
  Cluster& cluster = run.cluster;
  Node& node = cluster.GetNode('A');
  run.request.keeps_snapshot = true;
  run.CreateBranch();
  run.OpenBranch();
  run.WriteBranch(2 * kPageCount);
  std::optional<archive::ImageObject> image;
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    const storage::AssignArchiveTasksRequest tasks{.archive_path = "/archive",
                                                   .tasks = {{kBranchId, 1, 3600}}};
    TUSKER_CHECK(channels.Call(node.member.address, tasks, kSecond).ok());
  });
  cluster.RequireProgress("the first image is published", [&] {
    for (const auto& [path, content] : node.disk.ListDurableFiles("/archive/")) {
      if (!image.has_value())
        image = archive::ImageObject::ParseName(std::string(path.substr(path.rfind('/') + 1)));
    }
    return image.has_value();
  });
  const page::Lsn lsn = *run.request.end_lsn;
  if (image->start.lsn != lsn || image->min_end_lsn != lsn)
    ReportViolation("the first image restores nothing before LSN {}, but the branch starts at {}",
                    image->min_end_lsn, lsn);

  storage::SeedVolumeRequest restore{{kBranchId + 1, "restored", run.members},
                                     {kBranchId,
                                      run.request.origin.lineage_id,
                                      page::kRedoVersion,
                                      lsn,
                                      {},
                                      "/archive",
                                      image->FormatName(),
                                      lsn}};
  cluster.RequireProgress("the restore completes", [&] {
    SeedStage stage{};
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      stage = channels.Call(node.member.address, restore, kSecond).value().stage;
    });
    restore.end_lsn = lsn;
    return stage == SeedStage::kComplete;
  });
  run.VerifySeededPages('A', restore.volume.volume_id);
  cluster.RequireProgress("the snapshots end", [&] {
    return std::ranges::all_of(
        cluster.GetNodes(), [](const Node& each) { return GetNodeCounter(each, "creation_snapshots") == 0; });
  });
}

}  // namespace

void LosePowerDuringBranch(uint64_t seed, bool is_sliced, int64_t step_count, bool expects_completion) {
  BranchScript run(seed, is_sliced);
  Cluster& cluster = run.cluster;
  run.request.keeps_snapshot = true;
  run.WriteSource(1);
  run.ChooseStartLsn();
  // Counts only the steps that pass while the source is idle.
  const auto run_steps = [&](SeedStage stage) {
    if (step_count <= 0 && cluster.GetNode('A').server == nullptr) return;
    const SimulatedDisk& disk = cluster.GetNode('A').disk;
    const int64_t end_count = disk.GetStepCount() + step_count;
    const auto has_no_steps = [&] { return disk.GetStepCount() >= end_count; };
    while (!has_no_steps() && !run.PollSeeding("A", stage))
      cluster.GetScheduler().RunUntil(has_no_steps, 100 * kMillisecond);
    step_count = end_count - disk.GetStepCount();
    if (step_count <= 0) CrashNodes(cluster, "A");
  };
  run_steps(SeedStage::kApplyingLog);
  // The other nodes link later checkpoints, so A has log to apply.
  run.WriteSource(3);
  cluster.GetScheduler().RunFor(100 * kMillisecond);
  run.LinkFiles();
  run_steps(SeedStage::kComplete);
  if (expects_completion && step_count <= 0) FailRun("the seeding has more steps than the test covers");
  run.CompleteSeeding();
  CrashNodes(cluster, "A");
  StartNodes(cluster, "A");
  run.VerifyBranchWithoutSource();
}

// The source commits throughout. Up to two nodes at a time crash, lose power, or are cut off from its writer.
void RunRandomBranch(uint64_t seed) {
  Generator options_generator(~seed);
  ClusterOptions options = DrawClusterOptions(options_generator);
  options.node.runs.reclaim_step_bytes = 4 * kKiB;
  if (options_generator.DrawOneIn(2)) {
    const std::string old_key(64, 'a');
    const std::string new_key(64, 'b');
    options.data_keys_by_boot = {DataKeys::Parse(old_key + "\n" + new_key).value(),
                                 DataKeys::Parse(new_key + "\n" + old_key).value()};
  }
  BranchScript run(seed, IsSlicedSeed(seed), options);
  Cluster& cluster = run.cluster;
  Generator& generator = cluster.GetGenerator();
  run.write_bytes = generator.DrawFrom<size_t>({40, 1000, 4000});
  run.request.keeps_snapshot = generator.DrawOneIn(2);
  // Node F supplies the history.
  const std::string candidate_names = run.node_names.substr(0, 5) + run.node_names.substr(6);
  const std::string victim_names{candidate_names[generator.DrawIndex(candidate_names.size())],
                                 candidate_names[generator.DrawIndex(candidate_names.size())]};
  const auto run_step = [&] {
    run.WriteSource(generator.DrawUniform(0, 4));
    cluster.GetScheduler().RunFor(generator.DrawLogarithmic(10 * kMicrosecond, 20 * kMillisecond));
    if (!generator.DrawOneIn(6)) return;
    Node& node = cluster.GetNode(victim_names[generator.DrawIndex(victim_names.size())]);
    if (node.process == nullptr) return cluster.StartNode(node);
    if (generator.DrawOneIn(2))
      return cluster.GetNetwork().SetBlocked(run.source->host, node.host, generator.DrawOneIn(2));
    cluster.CrashNode(node, generator.DrawOneIn(2) ? CrashKind::kPowerLoss : CrashKind::kProcess);
  };
  const auto run_until_stage = [&](SeedStage stage) {
    for (int step_count = generator.DrawUniform(0, 20);
         step_count > 0 && !run.PollSeeding(run.node_names, stage); --step_count)
      run_step();
  };
  for (int64_t count = generator.DrawUniform(0, 20); count > 0; --count) run_step();
  run.ChooseStartLsn();
  run_until_stage(SeedStage::kApplyingLog);
  run.LinkFiles();
  run_until_stage(SeedStage::kComplete);
  run.CompleteSeeding();
  for (int64_t count = generator.DrawUniform(0, 20); count > 0; --count) run_step();
  for (const char name : victim_names) {
    cluster.GetNetwork().SetBlocked(run.source->host, cluster.GetNode(name).host, false);
    cluster.GetNetwork().ResetConnections(run.source->host, cluster.GetNode(name).host);
  }
  StartNodes(cluster, victim_names);

  // Without retained log, a node may not get the log after its root.
  if (!run.HasQuorums() && options.node.retention.max_bytes >= kMiB &&
      options.node.retention.max_age_ns >= kSecond)
    FailRun("too few nodes have seeded the branch{}", run.failures);
  if (run.HasQuorums()) CountRarePath("simulator.branch_created");
  if (run.HasQuorums() && generator.DrawOneIn(2)) {
    run.VerifyBranchWithoutSource();
  } else {
    if (run.HasQuorums()) {
      run.OpenBranch();
      run.WriteBranch(generator.DrawUniform(1, 60));
      run.VerifyBranch();
    }
    run.PurgeBranch();
    run.WriteSource(1);
    run.VerifySource();
    run.PurgeSource();
    run.RequireNoRunFiles();
  }
  for (const char* name :
       {"page_found_damaged", "run_index_damaged", "incomplete_copy_deleted", "slice_copy_discarded"}) {
    if (GetRarePathCount(name) > 0) ReportViolation("damage without a disk fault: {}", name);
  }
}

std::vector<Scenario> ListBranchScenarios() {
  return {
      {"branch_from_different_checkpoints", "skip_log_after_linked_root", BranchFromDifferentCheckpoints},
      {"purge_the_source_of_a_branch", "truncate_shared_file", PurgeTheSourceOfABranch},
      {"rewrite_and_purge_a_branch", "", RewriteAndPurgeABranch},
      {"idle_after_a_branch", "rewrite_shared_files", IdleAfterABranch},
      {"lose_power_after_a_branch", "publish_links_before_directory_sync", LosePowerAfterABranch},
      {"merge_the_source_while_it_is_linked", "free_files_while_linking", MergeTheSourceWhileItIsLinked},
      {"branch_beside_abandoned_commits", "link_abandoned_pages", BranchBesideAbandonedCommits},
      {"restore_the_creation_of_a_branch", "read_first_image_beside_writer", RestoreTheCreationOfABranch}};
}

}  // namespace tusker::simulation
