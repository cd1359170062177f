// Storage faults that other systems shipped. Each scenario repeats for every step at which its fault can
// strike. Every opening verifies all acknowledged commits and all pages.
#include <gtest/gtest.h>

#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/runner.h"
#include "tests/simulation/script.h"

namespace tusker::simulation {
namespace {

constexpr std::string_view kAllNames = "ABCDEF";
// Long enough for the nodes to learn the commit point, and shorter than their idle timeout.
constexpr int64_t kSettleNs = 50 * kMillisecond;

class FaultScript {
 public:
  // Consecutive seeds visit each of `step_count` steps, and then do so again with the next variant.
  FaultScript(uint64_t seed, int64_t step_count, const ClusterOptions& options = MakeSmallClusterOptions())
      : step_(static_cast<int64_t>(seed) % step_count),
        variant_(static_cast<int64_t>(seed) / step_count),
        is_last_step_(step_ == step_count - 1),
        cluster_(Cluster::Start(seed, options)),
        workload_(*new PageWorkload(cluster_)),
        script_(cluster_, workload_),
        first_(script_.OpenWriter(kAllNames)) {
    Commit(first_, 3);
    Settle();
  }

  void CrashDuringTruncation() {
    script_.SetReachable(first_, "F");
    for (int frame = 0; frame < 3; ++frame) {
      workload_.Append(first_, 4);
      cluster_.GetScheduler().RunFor(5 * kMillisecond);
    }
    cluster_.CrashWriter(first_);
    Writer& second = script_.OpenWriter("ABCDE");
    Commit(second, 2);

    script_.SetReachable(second, kAllNames);
    RunUntilStep("F", [&] {
      return Cluster::GetStatus(cluster_.GetNode('F'))->commit_point >= second.volume->GetCommitPoint();
    });
    Restart("F", GetCrashKind());
    script_.SetReachable(second, "CDEF");
    Commit(second, 2);
    if (GetRarePathCount("log_truncated") == 0) FailRun("node F did not truncate its log");
    Restart(kAllNames, CrashKind::kPowerLoss);
    script_.Finish();
  }

  // A batch takes one of the eight blocks of a segment, so one step of every eight is a rollover.
  void FillDisksAndCutPower() {
    for (int64_t batch = 0; batch < step_; ++batch) Commit(first_, 1);
    cluster_.GetScheduler().RunFor(5 * kMillisecond);
    for (const char name : std::string_view("ABC")) cluster_.GetNode(name).disk.SetFull(true);
    const page::Lsn lsn = workload_.Append(first_);
    Settle();
    if (first_.volume->GetCommitPoint() >= lsn) ReportViolation("a commit was acknowledged by a full disk");
    for (const char name : std::string_view("ABC")) {
      if (!Cluster::IsTrusted(cluster_.GetNode(name))) FailRun("a full disk stopped node {}", name);
      cluster_.GetNode(name).disk.SetFull(false);
    }
    if (variant_ % 2 == 0) {
      Commit(first_, 1);
    } else {
      RunForDiskSteps("ABC", 1 + variant_ / 2);
    }
    Restart(kAllNames, CrashKind::kPowerLoss);
    RequireNoEmptyCopy();
    script_.Finish();
  }

  void KillWriterBeforeSync() {
    for (Node& node : cluster_.GetNodes()) node.disk.SetMaxLatency(20 * kMillisecond);
    const page::Lsn lsn = workload_.Append(first_, 2);
    RunUntilStep(kAllNames, [&] { return first_.volume->GetCommitPoint() >= lsn; });
    cluster_.CrashWriter(first_);
    volume::QuorumVolumeOptions options = cluster_.MakeWriterOptions(1);
    options.holds_assignment_lock = true;
    Writer& second = script_.StartWriter(options, variant_ % 2 == 0 ? kAllNames : "CDEF");
    cluster_.GetScheduler().RunUntil([&] { return workload_.GetHistory().HasOpened(second); },
                                     kProgressTimeoutNs);
    if (!workload_.GetHistory().HasOpened(second)) FailRun("the second writer did not open");
    // Whatever that writer found must have been durable.
    Restart(kAllNames, CrashKind::kPowerLoss);
    script_.Finish();
  }

  void InterruptMembershipChange() {
    constexpr std::string_view kNewNames = "CDEFGH";
    for (int index = 0; index < 2; ++index) cluster_.AddNode("zone-0");
    Settle();
    const std::vector<storage::Member> new_members = cluster_.GetMembers(kNewNames);
    first_.volume->ChangeMembers(new_members);
    RunUntilStep("CGH", [] { return GetRarePathCount("copy_retired") > 0; });

    // The first writer keeps a quorum of only one set, and a competitor gets a quorum of the other.
    const bool keeps_old_set = variant_ % 2 == 0;
    script_.SetReachable(first_, keeps_old_set ? "ABEF" : "CDGH");
    Writer& second = script_.StartWriter(keeps_old_set ? "CDGH" : "ABEF");
    workload_.Append(first_);
    cluster_.GetScheduler().RunFor(4 * kSettleNs);
    if (workload_.GetHistory().HasOpened(second)) workload_.Append(second);
    workload_.Append(first_);
    Settle();
    Restart(variant_ / 2 % 2 == 0 ? "EG" : "ABCDEFGH", CrashKind::kPowerLoss);

    for (Writer& writer : cluster_.GetWriters()) cluster_.CrashWriter(writer);
    Writer& third = script_.OpenWriter("ABCDEFGH");
    third.volume->ChangeMembers(new_members);
    cluster_.RequireProgress("the change completes", [&] {
      const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(cluster_.GetNode('G'));
      return status.has_value() && status->is_membership_committed && status->members == new_members;
    });
    Commit(third, 1);
    script_.Finish(kNewNames);
  }

  // The later rounds write over the slots that the earlier checkpoints freed.
  void CrashDuringCheckpoints() {
    for (int round = 0; round < 3; ++round) {
      Commit(first_, 12);
      Settle();
      RunUntilStep("A", [&] { return CountCheckpoints('A') > 0; });
      Restart("ABCDE", GetCrashKind());
      cluster_.VerifyCopies(first_, cluster_.GetMembers(kAllNames));
    }
    script_.Finish();
  }

  // Step 0 fails the journal's sync, and step 1 that of a checkpoint.
  void FailSync() {
    Node& node = cluster_.GetNode('A');
    script_.SetReachable(first_, "ABCD");
    node.disk.SetSyncFailure(true);
    if (step_ == 1)
      cluster_.RequireProgress("the checkpoint stops the node", [&] { return node.has_failed; });
    const page::Lsn lsn = workload_.Append(first_);
    Settle();
    if (first_.volume->GetCommitPoint() >= lsn)
      ReportViolation("a commit was acknowledged after a failed fsync");
    if (!node.has_failed) ReportViolation("the node went on after a failed fsync");
    Restart("A", GetCrashKind());
    Commit(first_, 1);
    Restart(kAllNames, CrashKind::kPowerLoss);
    script_.Finish();
  }

 private:
  CrashKind GetCrashKind() const { return variant_ % 2 == 0 ? CrashKind::kPowerLoss : CrashKind::kProcess; }
  void Settle() { cluster_.GetScheduler().RunFor(kSettleNs); }

  void Commit(Writer& writer, size_t count) {
    const page::Lsn lsn = workload_.Append(writer, count);
    cluster_.RequireProgress("the writer commits", [&] { return writer.volume->GetCommitPoint() >= lsn; });
  }

  // Returns after a simulated second if the disks take fewer steps.
  void RunForDiskSteps(std::string_view names, int64_t step_count) {
    const auto count_steps = [&] {
      int64_t total = 0;
      for (const char name : names) total += cluster_.GetNode(name).disk.GetStepCount();
      return total;
    };
    script_.Attempt([&, end_count = count_steps() + step_count] { return count_steps() >= end_count; });
  }

  // `has_ended` must be true at the last step, which shows that the steps cover the whole operation.
  void RunUntilStep(std::string_view names, absl::FunctionRef<bool()> has_ended) {
    RunForDiskSteps(names, step_ + 1);
    if (is_last_step_ && !has_ended()) FailRun("the operation has more than {} steps", step_ + 1);
  }

  // Since the node's last start.
  uint64_t CountCheckpoints(char name) {
    const auto counters = cluster_.GetNode(name).server->GetStatus({}).counters;
    return std::map(counters.begin(), counters.end()).at("checkpoints_total");
  }

  void Restart(std::string_view names, CrashKind kind) {
    for (const char name : names) cluster_.CrashNode(cluster_.GetNode(name), kind);
    for (const char name : names) cluster_.StartNode(cluster_.GetNode(name));
  }

  void RequireNoEmptyCopy() {
    for (const Node& node : cluster_.GetNodes()) {
      cluster_.RequireProgress("the node starts", [&] { return Cluster::GetStatus(node).has_value(); });
      if (Cluster::GetStatus(node)->trust == storage::Trust::kEmpty) {
        ReportViolation("node {} took a torn batch for damage", node.member.name);
      }
    }
  }

  const int64_t step_;
  const int64_t variant_;
  const bool is_last_step_;
  Cluster& cluster_;
  PageWorkload& workload_;
  Script script_;
  Writer& first_;
};

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

void RunEveryStep(void (FaultScript::*scenario)(), int64_t step_count, int64_t variant_count,
                  const ClusterOptions& options = MakeSmallClusterOptions()) {
  const uint64_t seed_count = kIsSanitized ? std::min<int64_t>(step_count, 12) : step_count * variant_count;
  RunSeeds(
      {.first_seed = 0, .seed_count = seed_count, .job_count = 4},
      [&](uint64_t seed) { (FaultScript(seed, step_count, options).*scenario)(); },
      [&](const RunResult& result) {
        EXPECT_EQ(result.outcome, RunResult::Outcome::kPassed) << "seed " << result.seed << "\n"
                                                               << result.output;
        return result.outcome == RunResult::Outcome::kPassed;
      });
}

TEST(StorageFaultTest, CrashAtEveryStepOfATruncation) {
  RunEveryStep(&FaultScript::CrashDuringTruncation, 16, 4);
}

TEST(StorageFaultTest, FullDiskAtEveryPositionOfASegmentThenPowerLoss) {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.journal.prewrite_after_batch_count = INT64_MAX;
  RunEveryStep(&FaultScript::FillDisksAndCutPower, 8, 12, options);
}

TEST(StorageFaultTest, WriterIsKilledBetweenAppendAndSync) {
  RunEveryStep(&FaultScript::KillWriterBeforeSync, 24, 4);
}

TEST(StorageFaultTest, PartitionAndCrashAtEveryStepOfAMembershipChange) {
  RunEveryStep(&FaultScript::InterruptMembershipChange, 100, 4);
}

TEST(StorageFaultTest, CrashAtEveryStepOfACheckpoint) {
  RunEveryStep(&FaultScript::CrashDuringCheckpoints, 100, 4);
}

TEST(StorageFaultTest, FailedSyncIsNeverAcknowledged) { RunEveryStep(&FaultScript::FailSync, 2, 10); }

}  // namespace
}  // namespace tusker::simulation
