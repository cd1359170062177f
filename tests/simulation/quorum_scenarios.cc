// One counter-example for each shortcut that the quorum protocol could take.
#include "common/check.h"
#include "io/fiber.h"
#include "tests/simulation/page_workload.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/script.h"

namespace tusker::simulation {
namespace {

// Starts with an open writer, whose first commit all six nodes know to be committed.
class QuorumScript {
 public:
  explicit QuorumScript(uint64_t seed, const ClusterOptions& options = MakeSmallClusterOptions())
      : cluster_(Cluster::Start(seed, options)),
        workload_(*new PageWorkload(cluster_)),
        script_(cluster_, workload_),
        first_(script_.OpenWriter("ABCDEF")) {
    workload_.Append(first_);
    cluster_.GetScheduler().RunFor(50 * kMillisecond);
  }

  // Three copies, of which one is then wiped, do not meet every opening.
  void LoseThirdCopy() {
    AppendAndCrash(first_, "ABC");
    script_.RestoreDisks("C");
    script_.OpenWriter("CDEF");
    script_.Finish();
  }

  void OpenOnTwoCopies() {
    AppendAndCrash(first_, "ABCD");
    script_.OpenWriter("CDEF");
    script_.Finish();
  }

  void OpenOnLongOldTail() {
    AppendAndCrash(first_, "F", 20);
    cluster_.CrashWriter(script_.OpenWriter("ABCD"));
    script_.OpenWriter("CDEF");
    script_.Finish();
  }

  void AlternateBetweenTails() {
    AppendAndCrash(first_, "F");
    AppendAndCrash(script_.OpenWriter("ABCE"), "E");
    cluster_.CrashWriter(script_.OpenWriter("ABCF"));
    script_.OpenWriter("ABCE");
    script_.Finish();
  }

  void RollBackOneOfThreePromises() {
    script_.TakeSnapshots("A");
    script_.SetReachable(first_, "DEF");
    Writer& second = script_.StartWriter("ABC");
    AttemptLeaseWait();
    second.process.SetPaused(true);
    script_.RestoreDisks("A");
    script_.SetReachable(first_, "ADEF");
    AttemptAdmission("A");
    AppendAndCrash(first_, "ADEF");
    second.process.SetPaused(false);
    script_.SetReachable(second, "ABCDEF");
    script_.AttemptOpening(second);
    script_.Finish();
  }

  void RollBackTwoCopies() {
    script_.TakeSnapshots("CD");
    AppendAndCrash(first_, "ABCD");
    script_.RestoreDisks("CD");
    script_.AttemptOpening(script_.StartWriter("CDEF"));
    script_.Finish();
  }

  void ReturnToFencedWriter() {
    script_.TakeSnapshots("AB");
    script_.SetReachable(first_, "EF");
    AppendAndCrash(script_.OpenWriter("ABCD"), "ABCD");
    script_.RestoreDisks("AB");
    script_.SetReachable(first_, "ABEF");
    AttemptAdmission("AB");
    AppendAndCrash(first_, "ABEF");
    script_.Finish();
  }

  void RollBackPromisesDuringFence() {
    script_.TakeSnapshots("AB");
    script_.SetReachable(first_, "DEF");
    Writer& second = script_.StartWriter("ABC");
    cluster_.GetScheduler().RunFor(20 * kMillisecond);
    script_.SetReachable(second, "C");
    script_.RestoreDisks("AB");
    script_.SetReachable(first_, "ABDEF");
    AttemptAdmission("AB");
    AppendAndCrash(first_, "ABEF");
    script_.SetReachable(second, "CD");
    AttemptLeaseWait();
    script_.SetReachable(second, "ABCDEF");
    script_.AttemptOpening(second);
    script_.Finish();
  }

  void RebuildFromOneCopy() {
    AppendAndCrash(first_, "ABCD");
    for (const char name : {'A', 'B', 'C'}) {
      cluster_.CrashNode(cluster_.GetNode(name), CrashKind::kPowerLoss);
      cluster_.AddNode(cluster_.GetNode(name).member.zone);
    }
    cluster_.RunAsAdministrator([&](const io::Environment& environment, rpc::ChannelPool&) {
      const int64_t deadline_ns = io::GetMonotonicNs() + kProgressTimeoutNs;
      TUSKER_CHECK(
          volume::RebuildVolume(environment, cluster_.MakeWriterOptions(2, "GHIDEF"), deadline_ns).ok());
    });
    script_.AttemptOpening(script_.StartWriter(cluster_.MakeWriterOptions(3, "GHIDEF"), "GHIDEF"));
    script_.Finish("GHIDEF");
  }

  // Needs a lease that outlasts two openings.
  void KillSuccessorDuringLeaseWait() {
    script_.SetReachable(first_, "");
    Writer& second = script_.StartWriter("ABCDEF");
    AttemptLeaseWait();
    cluster_.CrashWriter(second);
    volume::QuorumVolumeOptions options = second.options;
    options.holds_assignment_lock = true;
    Writer& third = script_.StartWriter(options, "ABCDEF");
    script_.AttemptOpening(third);
    AppendAndCrash(third, "ABCDEF");
    script_.Finish();
  }

  void SplitOldAndNewMembers() {
    cluster_.AddNode("zone-0");
    cluster_.AddNode("zone-0");
    script_.SetReachable(first_, "CDEFGH");
    first_.volume->ChangeMembers(cluster_.GetMembers("GHCDEF"));
    script_.Attempt([] { return GetRarePathCount("joint_configuration_appended") > 0; });
    AppendAndCrash(first_, "CDGH");
    script_.OpenWriter("ABEF");
    script_.Finish();
  }

 private:
  // The writer dies at the acknowledgement, if there is one, so no node learns of it.
  void AppendAndCrash(Writer& writer, std::string_view reachable_names, size_t count = 1) {
    script_.SetReachable(writer, reachable_names);
    workload_.Append(writer, count);
    script_.AttemptCommit(writer);
    cluster_.CrashWriter(writer);
  }

  // Returns once a writer has chosen its log.
  void AttemptLeaseWait() {
    const int64_t earlier_count = GetRarePathCount("opening_waited_for_lease");
    script_.Attempt([&] { return GetRarePathCount("opening_waited_for_lease") > earlier_count; });
  }

  void AttemptAdmission(std::string_view names) {
    for (const char name : names) script_.Attempt([&] { return Cluster::IsTrusted(cluster_.GetNode(name)); });
  }

  Cluster& cluster_;
  PageWorkload& workload_;
  Script script_;
  Writer& first_;
};

RunBody MakeBody(void (QuorumScript::*schedule)(), int64_t lease_ns = 50 * kMillisecond) {
  return [=](uint64_t seed) {
    ClusterOptions options = MakeSmallClusterOptions();
    options.writer.lease_ns = lease_ns;
    (QuorumScript(seed, options).*schedule)();
  };
}

}  // namespace

std::vector<Scenario> ListQuorumScenarios() {
  return {
      {"lose_third_copy", "acknowledge_at_three_copies", MakeBody(&QuorumScript::LoseThirdCopy)},
      {"open_on_two_copies", "cut_tail_without_four_copies", MakeBody(&QuorumScript::OpenOnTwoCopies)},
      {"open_on_long_old_tail", "longest_log_wins", MakeBody(&QuorumScript::OpenOnLongOldTail)},
      {"alternate_between_tails", "no_marker", MakeBody(&QuorumScript::AlternateBetweenTails)},
      {"roll_back_one_of_three_promises", "fence_only_three",
       MakeBody(&QuorumScript::RollBackOneOfThreePromises)},
      {"roll_back_two_copies", "trust_restarted_disk", MakeBody(&QuorumScript::RollBackTwoCopies)},
      {"return_to_fenced_writer", "readmit_without_asking", MakeBody(&QuorumScript::ReturnToFencedWriter)},
      {"roll_back_promises_during_fence", "merge_fence_and_read",
       MakeBody(&QuorumScript::RollBackPromisesDuringFence)},
      {"rebuild_from_one_copy", "rebuild_from_committed_only", MakeBody(&QuorumScript::RebuildFromOneCopy)},
      {"kill_successor_during_lease_wait", "skip_lease_wait_after_dead_predecessor",
       MakeBody(&QuorumScript::KillSuccessorDuringLeaseWait, 500 * kMillisecond)},
      {"split_old_and_new_members", "swap_members_directly", MakeBody(&QuorumScript::SplitOldAndNewMembers)}};
}

}  // namespace tusker::simulation
