// Directed schedules for the invariants of sliced volumes. The log members are A to F, and the slices start
// on G to L.
#include "common/check.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/script.h"
#include "tests/simulation/slice_controller.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

constexpr std::string_view kLogNames = "ABCDEF";
constexpr std::string_view kSliceNames = "GHIJKL";
constexpr std::string_view kAllNames = "ABCDEFGHIJKLM";
constexpr size_t kSliceCount = 2;

// Nodes keep no released log. M is a spare in the zone of G and H.
Cluster& StartCluster(uint64_t seed, ClusterOptions options = MakeSmallClusterOptions()) {
  options.node.retention.max_bytes = 0;
  Cluster& cluster = Cluster::Start(seed, options);
  for (const int zone : {0, 0, 1, 1, 2, 2, 0}) cluster.AddNode(fmt::format("zone-{}", zone));
  return cluster;
}

void SliceVolume(Cluster& cluster, SliceController& controller) {
  controller.AllowChanges();
  cluster.RequireProgress("the log members delete their whole pages", [&] {
    return controller.IsSettled() && std::ranges::none_of(kLogNames, [&](char name) {
             return Cluster::GetStatus(cluster.GetNode(name))->has_whole_pages;
           });
  });
  controller.AllowChanges(0);
}

struct SliceScript {
  explicit SliceScript(uint64_t seed, std::string_view slice_names = kSliceNames)
      : cluster(StartCluster(seed)),
        controller(*new SliceController(cluster, kSliceCount, std::string(slice_names))) {
    CommitAndCheckpoint();
  }

  void Commit(size_t count) {
    const page::Lsn lsn = workload.Append(writer, count);
    script.AttemptCommit(writer);
    if (writer.volume->GetCommitPoint() < lsn) ReportViolation("a commit waits for the slices");
  }

  // Long enough for every checkpoint, the release of the log and the removal of its files.
  void WaitUntilIdle() { cluster.GetScheduler().RunFor(1200 * kMillisecond); }

  void CommitAndCheckpoint() {
    Commit(60);
    WaitUntilIdle();
  }

  // M gets a complete copy of each slice, and stays a joining node.
  void StartMoveToSpare() {
    controller.SetNodeNames("HIJKLM");
    controller.AllowChanges(1);
    cluster.RequireProgress("the moves start", [&] { return !controller.HasAllowedChanges(); });
    WaitUntilIdle();
  }

  // A new writer reads and verifies every page. Then every copy must be rebuilt, and equal.
  void VerifyPages() {
    cluster.CrashWriter(writer);
    const Writer& successor = script.StartWriter(kAllNames);
    if (!cluster.GetScheduler().RunUntil([&] { return workload.GetHistory().HasOpened(successor); },
                                         3 * kSecond)) {
      if (successor.volume == nullptr) FailRun("the volume did not open\n{}", cluster.DescribeProcesses());
      ReportViolation("lost page: no node can build it at the commit point");
    }
    controller.AllowChanges();
    cluster.RequireProgress("the slices are repaired", [&] { return controller.IsSettled(); });
    script.Finish();
  }

  Cluster& cluster;
  SliceController& controller;
  PageWorkload& workload =
      *new PageWorkload(cluster, {.page_count = 16, .max_think_time_ns = 2 * kMillisecond});
  Script script{cluster, workload};
  Writer& writer = script.OpenWriter(kAllNames);
};

struct SlicedScript : SliceScript {
  explicit SlicedScript(uint64_t seed, std::string_view slice_names = kSliceNames)
      : SliceScript(seed, slice_names) {
    SliceVolume(cluster, controller);
    CommitAndCheckpoint();
  }
};

void LoseTheOnlyCurrentSliceCopies(uint64_t seed) {
  SlicedScript run(seed);
  CrashNodes(run.cluster, "JKL");
  run.CommitAndCheckpoint();
  run.script.RestoreDisks("GHI");
  StartNodes(run.cluster, "JKL");
  run.VerifyPages();
}

void CancelAMoveAndLoseThreeSliceCopies(uint64_t seed) {
  SlicedScript run(seed);
  run.StartMoveToSpare();
  CrashNodes(run.cluster, "JKL");
  run.CommitAndCheckpoint();
  run.controller.SetNodeNames(std::string(kSliceNames));
  run.controller.AllowChanges(1);
  run.WaitUntilIdle();
  run.script.RestoreDisks("GHI");
  StartNodes(run.cluster, "JKL");
  run.VerifyPages();
}

// M replaces G with an older checkpoint than the one on which the log was released.
void CompleteAMoveAndLoseThreeSliceCopies(uint64_t seed) {
  SlicedScript run(seed);
  run.StartMoveToSpare();
  CrashNodes(run.cluster, "KL");
  run.cluster.GetNode('M').disk.SetFull(true);
  run.CommitAndCheckpoint();
  run.controller.AllowChanges();
  run.WaitUntilIdle();
  CrashNodes(run.cluster, "M");
  run.cluster.GetNode('M').disk.SetFull(false);
  run.script.RestoreDisks("HIJ");
  StartNodes(run.cluster, "KLM");
  run.VerifyPages();
}

void RebuildEveryLogMemberWhileSlicesAreDown(uint64_t seed) {
  SlicedScript run(seed);
  CrashNodes(run.cluster, kSliceNames);
  run.CommitAndCheckpoint();
  for (const char name : kLogNames) {
    run.script.RestoreDisks(std::string(1, name));
    run.Commit(1);
    run.cluster.RequireCatchUp(run.writer, run.cluster.GetNode(name));
  }
  StartNodes(run.cluster, kSliceNames);
  run.VerifyPages();
}

void SliceOntoNodesThatAreDown(uint64_t seed) {
  SliceScript run(seed);
  CrashNodes(run.cluster, kSliceNames);
  run.controller.AllowChanges();
  run.CommitAndCheckpoint();
  StartNodes(run.cluster, kSliceNames);
  run.VerifyPages();
}

void FillTheLogMembersDisksWhileSlicesAreDown(uint64_t seed) {
  SlicedScript run(seed);
  // A journal that recycles its segments can record a checkpoint on a full disk.
  for (int round = 0; round < 20; ++round) run.Commit(60);
  run.WaitUntilIdle();
  CrashNodes(run.cluster, kSliceNames);
  run.Commit(30);
  for (const char name : kLogNames) run.cluster.GetNode(name).disk.SetFull(true);
  run.WaitUntilIdle();
  for (const char name : kLogNames) run.cluster.GetNode(name).disk.SetFull(false);
  StartNodes(run.cluster, kSliceNames);
  run.VerifyPages();
}

void DamageTheRequiredLogOfThreeMembers(uint64_t seed) {
  SlicedScript run(seed);
  CrashNodes(run.cluster, kSliceNames);
  run.CommitAndCheckpoint();
  for (const char name : {'A', 'B', 'C'}) {
    SimulatedDisk& disk = run.cluster.GetNode(name).disk;
    for (const auto& [path, content] : disk.TakeSnapshot()) {
      if (path.ends_with(".log")) disk.FlipBit(path, seed % 2 == 0 ? 8 : 100);
    }
  }
  StartNodes(run.cluster, kSliceNames);
  run.VerifyPages();
}

// Node A waits for memory, which only a repair of its whole pages frees. Then its peers delete theirs.
void DamageWholePagesWhileSlicing(uint64_t seed) {
  SliceScript run(seed);
  Cluster& cluster = run.cluster;
  Node& node = cluster.GetNode('A');
  run.controller.AllowChanges(1);
  run.CommitAndCheckpoint();
  CrashNodes(cluster, kSliceNames);
  const auto set_blocked = [&](bool is_blocked) {
    for (const Node& peer : cluster.GetNodes())
      cluster.GetNetwork().SetBlocked(node.host, peer.host, is_blocked);
  };
  set_blocked(true);
  node.disk.SetUnreadablePaths("/pages/");
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    TUSKER_CHECK(channels.Call(node.member.address, storage::ScrubRequest{kVolumeId}, kSecond).ok());
  });
  for (int round = 0; round < 60; ++round) run.Commit(60);
  run.WaitUntilIdle();
  for (const char name : kLogNames) cluster.GetNode(name).disk.SetUnreadablePaths("/pages/");
  set_blocked(false);
  run.WaitUntilIdle();
  if (const auto status = Cluster::GetStatus(node);
      status->damaged_page_count == 0 || !status->is_catching_up)
    FailRun("node A does not wait for a repair");
  StartNodes(cluster, kSliceNames);
  SliceVolume(cluster, run.controller);
  cluster.RequireCatchUp(run.writer, node);
  run.VerifyPages();
}

void AbandonAnUncommittedTail(uint64_t seed) {
  SlicedScript run(seed);
  run.script.SetReachable(run.writer, "AB");
  run.workload.Append(run.writer, 20);
  run.WaitUntilIdle();
  run.cluster.CrashWriter(run.writer);
  Writer& successor = run.script.StartWriter("CDEF");
  run.script.AttemptOpening(successor);
  run.cluster.CrashWriter(successor);
  run.VerifyPages();
}

Writer& StartClients(SliceScript& run) {
  run.cluster.CrashWriter(run.writer);
  Writer& writer = run.workload.StartWriter(run.writer.host, run.writer.options);
  run.script.AttemptOpening(writer);
  return writer;
}

void ReadPagesJustAfterTheirCommits(uint64_t seed) {
  SlicedScript run(seed);
  StartClients(run);
  run.cluster.GetScheduler().RunFor(500 * kMillisecond);
  run.script.Finish();
}

void CommitWhileEverySliceIsPaused(uint64_t seed) {
  SlicedScript run(seed);
  const Writer& writer = StartClients(run);
  for (const char name : kSliceNames) run.cluster.GetNode(name).process->SetPaused(true);
  for (int round = 0; round < 40; ++round) {
    const page::Lsn commit_point = writer.volume->GetCommitPoint();
    run.cluster.GetScheduler().RunFor(writer.options.stall_threshold_ns);
    if (writer.volume->GetCommitPoint() == commit_point) ReportViolation("a commit waits for the slices");
  }
  for (const char name : kSliceNames) run.cluster.GetNode(name).process->SetPaused(false);
  run.script.Finish();
}

// The slices are on the log members, whose disks have less than 5% free. So the slices' redo stays in memory.
void CommitWhileSlicesCannotCheckpoint(uint64_t seed) {
  constexpr size_t kFillerBytes = 96 * kMiB;
  SlicedScript run(seed, kLogNames);
  const auto measure_commits_ns = [&](int round_count) {
    const int64_t start_ns = run.cluster.GetScheduler().GetNowNs();
    for (int round = 0; round < round_count; ++round) run.Commit(60);
    return run.cluster.GetScheduler().GetNowNs() - start_ns;
  };
  const int64_t first_ns = measure_commits_ns(40);
  run.cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
    for (const char name : {'A', 'B', 'C'}) {
      SimulatedDisk& disk = run.cluster.GetNode(name).disk;
      TUSKER_CHECK(disk.Open("/data/filler", {.create = true}).value()->Allocate(0, kFillerBytes).ok());
      // 3.2% is free. Merges and removals of log, of at most 1 MiB together, cannot raise that to 5%.
      disk.SetCapacity(disk.MeasureUsedBytes() * 31 / 30);
    }
  });
  measure_commits_ns(30);
  if (const int64_t last_ns = measure_commits_ns(40); last_ns > 2 * first_ns)
    ReportViolation("commits wait for the slices: they took {} ns instead of {} ns", last_ns, first_ns);
  for (const char name : kLogNames) run.cluster.GetNode(name).disk.SetCapacity(kGiB);
  for (const char name : {'A', 'B', 'C'}) {
    if (GetNodeCounter(run.cluster.GetNode(name), "slice_redo_memory_bytes") < 400 * kKiB)
      FailRun("the slices' memory did not fill on node {}", name);
  }
  run.VerifyPages();
}

void SeparateSlicesFromLog(Cluster& cluster) {
  for (const char log_name : kLogNames) {
    for (const char name : kSliceNames)
      cluster.GetNetwork().SetBlocked(cluster.GetNode(log_name).host, cluster.GetNode(name).host, true);
  }
}

// The slices have applied commits that a forced opening abandons, and hear of it only later.
void AbandonCommitsThatSlicesHaveApplied(uint64_t seed) {
  Cluster& cluster = StartCluster(seed);
  Script script(cluster, *new PageWorkload(cluster));
  Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  CommitPages(cluster, writer, 1, 4, 'a');
  SliceVolume(cluster, *new SliceController(cluster, kSliceCount, std::string(kSliceNames)));
  cluster.GetScheduler().RunFor(kSecond);
  script.TakeSnapshots(kLogNames);
  for (const char name : kSliceNames.substr(seed % 2 * 3)) cluster.GetNode(name).disk.SetFull(true);
  CommitPages(cluster, writer, 1, 4, 'b');
  cluster.GetScheduler().RunFor(kSecond);
  SeparateSlicesFromLog(cluster);
  cluster.CrashWriter(writer);
  script.RestoreDisks(kLogNames);
  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
  options.opening_max_rollback_nodes = 0;
  options.dedicated_reads_per_second = 1;
  Writer& successor = OpenPlainWriter(cluster, options);
  CommitPages(cluster, successor, 10, 8, 'c');

  int read_count = 0;
  const auto start_read = [&] {
    successor.volume->ReadPage(1, successor.volume->GetOpeningLsn(),
                               [&](const absl::StatusOr<std::string_view>& image) {
                                 if (image.ok() && (*image)[page::kPageHeaderBytes] != 'a')
                                   ReportViolation("wrong page: it has an abandoned commit");
                                 read_count += image.ok() ? 1 : 0;
                               });
    return read_count > 0;
  };
  for (int round = 0; round < 30; ++round) {
    start_read();
    cluster.GetScheduler().RunFor(5 * kMillisecond);
  }
  cluster.GetNetwork().Heal();
  cluster.RequireProgress("the page is read", start_read);
  cluster.GetScheduler().RunFor(kSecond);
  for (const char name : kSliceNames) cluster.GetNode(name).disk.SetFull(false);
  cluster.VerifyCopies(successor, cluster.GetMembers(kLogNames));
}

// Pages 1 to 4 hold 'a' in the slices' checkpoints and in the log members' snapshots.
struct RecoveryScript {
  explicit RecoveryScript(uint64_t seed, const ClusterOptions& options = MakeSmallClusterOptions())
      : cluster(StartCluster(seed, options)) {
    CommitPages(cluster, writer, 1, 4, 'a');
    SliceVolume(cluster, *new SliceController(cluster, kSliceCount, std::string(kSliceNames)));
    cluster.GetScheduler().RunFor(kSecond);
    script.TakeSnapshots(kLogNames);
  }

  void CommitAndRollBack(std::string_view names) {
    CommitPages(cluster, writer, 1, 4, 'b');
    cluster.GetScheduler().RunFor(kSecond);
    cluster.CrashWriter(writer);
    script.RestoreDisks(names);
  }

  Writer& StartRecovery() {
    volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(2);
    options.opening_max_rollback_nodes = 0;
    Writer& successor = StartPlainWriter(cluster, options);
    cluster.GetScheduler().RunFor(2 * kSecond);
    return successor;
  }

  void VerifyPage(Writer& successor, char expected_value) {
    cluster.RequireProgress("the writer opens", [&] { return successor.volume != nullptr; });
    // The writer would reject a page whose LSN is beyond its log, so the log must pass the abandoned commits.
    const page::Lsn lsn = CommitPages(cluster, successor, 5, 16, 'c');
    const auto value = std::make_shared<char>(0);
    successor.volume->ReadPage(1, lsn, [value](const absl::StatusOr<std::string_view>& image) {
      if (image.ok()) *value = (*image)[page::kPageHeaderBytes];
    });
    if (!cluster.GetScheduler().RunUntil([&] { return *value != 0; }, 3 * kSecond))
      ReportViolation("lost page: the recovery left its slice unreadable");
    if (*value != expected_value) ReportViolation("wrong page: it has {}, not {}", *value, expected_value);
    cluster.VerifyCopies(successor, cluster.GetMembers(kLogNames));
  }

  Cluster& cluster;
  Script script{cluster, *new PageWorkload(cluster)};
  Writer& writer = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
};

// Only F, which is down, has the log that every slice has checkpointed.
void RecoverBehindEverySliceCheckpoint(uint64_t seed) {
  RecoveryScript run(seed);
  run.CommitAndRollBack("ABCDE");
  CrashNodes(run.cluster, "F");
  Writer& successor = run.StartRecovery();
  StartNodes(run.cluster, "F");
  run.VerifyPage(successor, 'b');
}

// The slices become able to checkpoint the abandoned commits after the check, and before they hear of the
// marker.
void DelayTheMarker(RecoveryScript& run) {
  Cluster& cluster = run.cluster;
  const auto set_capacities = [&](bool is_low) {
    for (const char name : kSliceNames) {
      SimulatedDisk& disk = cluster.GetNode(name).disk;
      disk.SetCapacity(is_low ? disk.MeasureUsedBytes() : kGiB);
    }
  };
  set_capacities(true);
  run.CommitAndRollBack(kLogNames);
  SeparateSlicesFromLog(cluster);
  Writer& successor = run.StartRecovery();
  set_capacities(false);
  cluster.GetScheduler().RunFor(2 * kSecond);
  cluster.GetNetwork().Heal();
  run.VerifyPage(successor, 'a');
}

void DelayTheMarkerOfARecovery(uint64_t seed) {
  RecoveryScript run(seed);
  DelayTheMarker(run);
}

// The slices restart after their promise, and then reach only F, which has the abandoned commits.
void RestartSlicesDuringARecovery(bool is_disk_full, bool is_unreadable, uint64_t seed) {
  RecoveryScript run(seed);
  Cluster& cluster = run.cluster;
  CrashNodes(cluster, kSliceNames);
  for (const char name : kSliceNames) cluster.GetNode(name).disk.SetFull(is_disk_full);
  run.CommitAndRollBack("ABCDE");
  CrashNodes(cluster, "F");
  SeparateSlicesFromLog(cluster);
  StartNodes(cluster, kSliceNames);
  Writer& successor = run.StartRecovery();
  if (successor.volume == nullptr) FailRun("the recovery did not open the volume");
  CrashNodes(cluster, kSliceNames);
  for (const char name : kSliceNames) cluster.GetNode(name).disk.SetFull(false);
  const auto set_blocked = [&](HostId host, bool is_blocked) {
    cluster.GetNetwork().SetBlocked(cluster.GetNode('F').host, host, is_blocked);
    cluster.GetNetwork().SetBlocked(host, cluster.GetNode('F').host, is_blocked);
  };
  set_blocked(successor.host, true);
  for (const char name : kSliceNames) set_blocked(cluster.GetNode(name).host, false);
  if (is_unreadable) {
    for (const char name : kSliceNames) cluster.GetNode(name).disk.SetUnreadablePaths("/slices/");
  }
  StartNodes(cluster, "FGHIJKL");
  for (const char name : kSliceNames) cluster.GetNode(name).disk.SetUnreadablePaths("");
  cluster.GetScheduler().RunFor(3 * kSecond);
  cluster.GetNetwork().Heal();
  run.VerifyPage(successor, 'a');
}

// While the slices are down, each log member in turn loses a part of its required log, and is scrubbed.
void DamageTheRequiredLogOfEveryMemberInTurn(uint64_t seed) {
  SlicedScript run(seed);
  CrashNodes(run.cluster, kSliceNames);
  for (int round = 0; round < 3; ++round) run.CommitAndCheckpoint();
  for (const char name : kLogNames) {
    Node& node = run.cluster.GetNode(name);
    for (const auto& [path, content] : node.disk.TakeSnapshot()) {
      if (path.ends_with(".log")) node.disk.FlipBit(path, seed % 2 == 0 ? 8 : 40);
    }
    run.cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      TUSKER_CHECK(channels.Call(node.member.address, storage::ScrubRequest{kVolumeId}, kSecond).ok());
    });
    run.WaitUntilIdle();
  }
  if (seed % 4 < 2) {
    CrashNodes(run.cluster, kLogNames);
    StartNodes(run.cluster, kLogNames);
  }
  StartNodes(run.cluster, kSliceNames);
  run.VerifyPages();
}

// Only memory makes a checkpoint due. So after one that was refused, the next publication is that of a merge.
void MergeRunsDuringARecovery(uint64_t seed) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.checkpoint_bytes = 2 * kKiB;
  options.node.idle_timeout_ns = 60 * kSecond;
  options.node.runs.runs_in_first_tier = options.node.runs.runs_per_tier = 2;
  RecoveryScript run(seed, options);
  CommitPages(run.cluster, run.writer, 1, 4, 'a');  // The first input of the merge.
  run.cluster.GetScheduler().RunFor(kSecond);
  run.script.TakeSnapshots(kLogNames);
  DelayTheMarker(run);
}

}  // namespace

std::vector<Scenario> ListSliceScenarios() {
  return {
      {"lose_the_only_current_slice_copies", "release_at_three_slice_copies", LoseTheOnlyCurrentSliceCopies},
      {"cancel_a_slice_move", "count_joining_slice_copy", CancelAMoveAndLoseThreeSliceCopies},
      {"complete_a_slice_move", "remove_leaving_slice_copy_early", CompleteAMoveAndLoseThreeSliceCopies},
      {"rebuild_log_members_without_slices", "admit_without_required_log",
       RebuildEveryLogMemberWhileSlicesAreDown},
      {"slice_onto_nodes_that_are_down", "delete_whole_pages_early", SliceOntoNodesThatAreDown},
      {"fill_log_disks_without_slices", "checkpoint_without_required_log",
       FillTheLogMembersDisksWhileSlicesAreDown},
      {"damage_log_that_slices_need", "", DamageTheRequiredLogOfThreeMembers},
      {"damage_whole_pages_while_slicing", "", DamageWholePagesWhileSlicing},
      {"abandon_tail_of_sliced_volume", "send_uncommitted_log_to_slices", AbandonAnUncommittedTail},
      {"read_slices_after_commits", "read_slice_without_waiting", ReadPagesJustAfterTheirCommits},
      {"pause_every_slice", "", CommitWhileEverySliceIsPaused},
      {"stall_slice_checkpoints", "share_redo_memory_with_slices", CommitWhileSlicesCannotCheckpoint},
      {"recover_behind_slice_checkpoints", "recover_without_checking_slices",
       RecoverBehindEverySliceCheckpoint},
      {"delay_recovery_marker_to_slices", "checkpoint_slices_during_recovery", DelayTheMarkerOfARecovery},
      {"restart_slices_during_recovery", "forget_recovery_at_restart",
       std::bind_front(RestartSlicesDuringARecovery, /*is_disk_full=*/false, /*is_unreadable=*/false)},
      {"restart_full_slices_during_recovery", "",
       std::bind_front(RestartSlicesDuringARecovery, /*is_disk_full=*/true, /*is_unreadable=*/false)},
      {"restart_unreadable_slices_during_recovery", "",
       std::bind_front(RestartSlicesDuringARecovery, /*is_disk_full=*/false, /*is_unreadable=*/true)},
      {"damage_required_log_in_turn", "", DamageTheRequiredLogOfEveryMemberInTurn},
      {"merge_slice_runs_during_recovery", "ignore_unpublished_slice_redo", MergeRunsDuringARecovery},
      {"abandon_commits_in_slices", "serve_pages_in_any_epoch", AbandonCommitsThatSlicesHaveApplied}};
}

}  // namespace tusker::simulation
