// Directed schedules for copy-on-write clones. The log members are A to F. A sliced source has its slices on
// A, C and E, and on G, H and I.
#include <map>

#include "common/check.h"
#include "storage/copy/catch_up.h"
#include "storage/copy/peer_service.h"
#include "storage_protocol/seeding.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/slice_controller.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

using storage::SeedStage;

constexpr storage::VolumeId kCloneId = kVolumeId + 1;
constexpr page::PageId kPageCount = 8;

ClusterOptions MakeOptions() {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.retention.max_bytes = kMiB;
  options.node.runs.reclaim_step_bytes = 4 * kKiB;
  return options;
}

class CloneScript {
 public:
  CloneScript(uint64_t seed, bool is_sliced) : cluster(Cluster::Start(seed, MakeOptions())) {
    WriteSource(2 * kPageCount);
    if (is_sliced) SliceSource();
  }

  // The pages take turns, and alternate between the slices.
  void WriteSource(page::PageId write_count) {
    while (write_count-- > 0) {
      const auto index = static_cast<page::PageId>(written_pages_.size() % kPageCount);
      const auto page_id = static_cast<page::PageId>(1 + index + index % 2 * storage::kPagesPerStripe);
      written_pages_[CommitPages(cluster, source_, page_id, 1, kIncompressible)] = page_id;
    }
  }

  void ChooseStartLsn() {
    request_.origin.start_lsn = source_.volume->GetCommitPoint();
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const auto state = channels.Call(members_.back().address, storage::InspectRequest{kVolumeId}, kSecond);
      request_.origin.lineage_id = state->identity.lineage_id;
      request_.origin.history = state->log.history;
    });
  }

  // Returns true if all of the nodes `names` have reached `stage`.
  bool PollSeeding(std::string_view names, SeedStage stage) {
    bool has_reached_stage = true;
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const storage::Member& node : cluster.GetMembers(names)) {
        const auto progress = channels.Call(node.address, request_, kSecond);
        if (!progress.ok()) FailRun("the seeding failed on {}: {}", node.name, progress.status().ToString());
        has_reached_stage = has_reached_stage && progress->stage >= stage;
        min_end_lsn_ = std::max(min_end_lsn_, progress->min_end_lsn);
      }
    });
    return has_reached_stage;
  }

  void LinkFiles(std::string_view names) {
    cluster.RequireProgress("the files are linked",
                            [&] { return PollSeeding(names, SeedStage::kApplyingLog); });
    request_.end_lsn = min_end_lsn_;
  }

  void CompleteSeeding(std::string_view names) {
    cluster.RequireProgress("the seeding completes",
                            [&] { return PollSeeding(names, SeedStage::kComplete); });
  }

  void PurgeVolume(Writer& writer) {
    cluster.CrashWriter(writer);
    const storage::VolumeId volume_id = writer.options.volume_id;
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const storage::Member& member : members_)
        TUSKER_CHECK(
            channels.Call(member.address, storage::DeleteVolumeRequest{volume_id}, 5 * kSecond).ok());
      for (const Node& node : cluster.GetNodes())
        TUSKER_CHECK(
            channels.Call(node.member.address, storage::DeleteSlicesRequest{volume_id}, 5 * kSecond).ok());
    });
  }

  // Requires that the clone outlives its source, and that no run file outlives both.
  void VerifyClone() {
    PurgeVolume(source_);
    volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(1);
    options.volume_id = kCloneId;
    Writer& writer = StartPlainWriter(cluster, options);
    if (!cluster.GetScheduler().RunUntil([&] { return writer.volume != nullptr; }, 3 * kSecond))
      ReportViolation("the clone has too few complete copies to open");
    for (const storage::Member& member : members_) VerifyPages(member);
    CommitPages(cluster, writer, 1, kPageCount, 'c');
    cluster.VerifyCopies(writer, members_);
    PurgeVolume(writer);
    cluster.RequireProgress("all run files are removed", [&] {
      return std::ranges::all_of(cluster.GetNodes(),
                                 [](const Node& node) { return node.disk.MeasureUsedBytes(".run") == 0; });
    });
  }

  Cluster& cluster;
  std::string node_names = "ABCDEF";

 private:
  void SliceSource() {
    for (const int zone : {0, 1, 2}) node_names += cluster.AddNode(fmt::format("zone-{}", zone)).member.name;
    SliceController& controller = *new SliceController(cluster, 2, "ACEGHI");
    controller.AllowChanges();
    cluster.RequireProgress("the slices serve", [&] { return controller.IsSettled(); });
    controller.AllowChanges(0);
    request_.origin.slice_map = controller.GetStatus().map;
  }

  void VerifyPages(const storage::Member& member) {
    std::map<page::PageId, page::Lsn> expected_lsns;
    for (const auto& [lsn, page_id] : written_pages_) {
      if (lsn <= *request_.end_lsn) expected_lsns[page_id] = lsn;
    }
    for (const auto& [page_id, expected_lsn] : expected_lsns) {
      const storage::FetchPagesRequest request{storage::MakeReaderCredentials(kCloneId, {}),
                                               *request_.end_lsn, page_id, 0, page_id + 1};
      absl::StatusOr<storage::FetchPagesReply> reply;
      for (int attempt_count = 0; !reply.ok(); ++attempt_count) {
        if (attempt_count == 40)
          ReportViolation("page {} of the clone is lost: {}", page_id, reply.status().ToString());
        if (attempt_count > 0) cluster.GetScheduler().RunFor(50 * kMillisecond);
        cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
          reply = channels.Call(member.address, request, kSecond);
        });
      }
      const page::Lsn lsn = reply->images.empty() ? 0 : page::GetPageLsn(reply->images.data());
      if (lsn != expected_lsn)
        ReportViolation("page {} of the clone has LSN {} instead of {} on {}", page_id, lsn, expected_lsn,
                        member.name);
    }
  }

  const std::vector<storage::Member> members_ = cluster.GetMembers("ABCDEF");
  Writer& source_ = OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  std::map<page::Lsn, page::PageId> written_pages_;
  storage::SeedVolumeRequest request_{{kCloneId, "clone", members_},
                                      {.volume_id = kVolumeId,
                                       .redo_version = page::kRedoVersion,
                                       .members = members_,
                                       .shares_files = true}};
  page::Lsn min_end_lsn_ = 0;
};

// `later_write_count` writes lie between the choice of the start LSN and the seeding.
void CreateClone(CloneScript& run, page::PageId later_write_count) {
  run.WriteSource(1);
  run.ChooseStartLsn();
  run.WriteSource(later_write_count);
  if (later_write_count > 0) run.cluster.GetScheduler().RunFor(1200 * kMillisecond);  // Until a checkpoint.
  run.LinkFiles(run.node_names);
  run.CompleteSeeding(run.node_names);
}

void CloneJustAfterACommit(uint64_t seed) {
  CloneScript run(seed, seed % 2 == 1);
  CreateClone(run, 0);
  run.VerifyClone();
}

void CloneFromALaterCheckpoint(uint64_t seed) {
  CloneScript run(seed, seed % 2 == 1);
  CreateClone(run, 3);
  run.VerifyClone();
}

void MergeTheSourcesSharedFiles(uint64_t seed) {
  CloneScript run(seed, seed % 2 == 1);
  CreateClone(run, 0);
  run.WriteSource(24 * kPageCount);
  run.cluster.GetScheduler().RunFor(kSecond);
  run.VerifyClone();
}

void LosePowerAfterAClone(uint64_t seed) {
  CloneScript run(seed, seed % 2 == 1);
  run.cluster.GetScheduler().RunFor(2 * kSecond);  // No later checkpoint syncs the directory by chance.
  run.ChooseStartLsn();
  run.LinkFiles(run.node_names);
  run.CompleteSeeding(run.node_names);
  for (Node& node : run.cluster.GetNodes()) {
    run.cluster.CrashNode(node, CrashKind::kProcess);
    node.disk.Restore(node.disk.TakeSnapshot());  // Loses all that was not synced.
  }
  StartNodes(run.cluster, run.node_names);
  run.VerifyClone();
}

}  // namespace

void LosePowerDuringClone(uint64_t seed, bool is_sliced, int64_t step_count, bool expects_completion) {
  CloneScript run(seed, is_sliced);
  Cluster& cluster = run.cluster;
  const std::string other_names = run.node_names.substr(1);
  run.WriteSource(1);
  run.ChooseStartLsn();
  // Counts only the steps that pass while the source is idle.
  const auto run_steps = [&](SeedStage stage) {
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
  run.LinkFiles(step_count > 0 ? run.node_names : other_names);
  run.CompleteSeeding(other_names);
  run_steps(SeedStage::kComplete);
  if (expects_completion && step_count <= 0) FailRun("the seeding has more steps than the test covers");
  CrashNodes(cluster, "A");
  StartNodes(cluster, "A");
  run.VerifyClone();
}

std::vector<Scenario> ListCloneScenarios() {
  return {{"clone_just_after_a_commit", "share_files_without_checkpoint", CloneJustAfterACommit},
          {"clone_from_a_later_checkpoint", "ignore_shared_pages_after_start", CloneFromALaterCheckpoint},
          {"merge_shared_files", "truncate_shared_file", MergeTheSourcesSharedFiles},
          {"lose_power_after_a_clone", "publish_links_before_directory_sync", LosePowerAfterAClone}};
}

}  // namespace tusker::simulation
