#include "tests/simulation/control_plane.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {

ControlPlane::ControlPlane(Cluster& cluster, Workload& workload, storage::VolumeId volume_id)
    : cluster_(cluster),
      workload_(workload),
      volume_id_(volume_id),
      confirms_generations_(cluster.GetGenerator().DrawOneIn(2)) {
  for (HostId& host : hosts_) host = cluster.GetNetwork().AddHost();
  FailOver();
}

volume::QuorumVolumeOptions ControlPlane::MakeWriterOptions(uint64_t generation) {
  volume::QuorumVolumeOptions options = cluster_.MakeWriterOptions(generation, member_names_);
  options.volume_id = volume_id_;
  return options;
}

Writer& ControlPlane::StartWriter(volume::QuorumVolumeOptions options) {
  Generator& generator = cluster_.GetGenerator();
  options.holds_assignment_lock = !generator.DrawOneIn(4);
  options.exited_generation = exited_generation_;
  if (confirms_generations_) {
    options.confirm_generation = [this, &generator, generation = options.generation] {
      io::SleepFor(generator.DrawLogarithmic(100 * kMicrosecond, 20 * kMillisecond));
      const bool is_current = generation == generation_;
      io::SleepFor(generator.DrawLogarithmic(100 * kMicrosecond, 100 * kMillisecond));
      return is_current;
    };
  }
  const HostId host = hosts_[options.generation % hosts_.size()];
  Writer& writer = workload_.StartWriter(host, std::move(options));
  if (generator.DrawOneIn(3)) writer.process.ShiftWallClock(generator.DrawUniform(-10'000'000, 10'000'000));
  if (writer.options.generation == generation_) writer_ = &writer;
  return writer;
}

void ControlPlane::FailOver() {
  if (writer_ != nullptr && writer_->process.HasCrashed()) exited_generation_ = generation_;
  StartWriter(MakeWriterOptions(++generation_));
}

void ControlPlane::RestartWriter(Writer& writer) {
  cluster_.CrashWriter(writer);
  volume::QuorumVolumeOptions options = MakeWriterOptions(writer.options.generation);
  if (options.generation != generation_) {
    CountRarePath("simulator.old_generation_restarted");
    options.members = writer.options.members;
  }
  StartWriter(std::move(options));
}

char ControlPlane::ChooseNewMember(const std::string& zone, const std::string& excluded_names) {
  for (const Node& node : cluster_.GetNodes()) {
    const bool is_excluded = (excluded_names + lost_names_).find(node.member.name) != std::string::npos;
    if (is_excluded || node.member.zone != zone || cluster_.GetGenerator().DrawOneIn(2)) continue;
    CountRarePath("simulator.retired_node_reused");
    return node.member.name[0];
  }
  return cluster_.AddNode(zone).member.name[0];
}

void ControlPlane::StartMembershipChange(size_t count) {
  if (!next_member_names_.empty()) return;
  next_member_names_ = member_names_;
  const size_t first_index = cluster_.GetGenerator().DrawIndex(storage::kMemberCount);
  for (size_t offset = 0; offset < count; ++offset) {
    char& name = next_member_names_[(first_index + offset) % storage::kMemberCount];
    name = ChooseNewMember(cluster_.GetNode(name).member.zone, member_names_ + next_member_names_);
  }
  Trace("changing the members from {} to {}", member_names_, next_member_names_);
  Reconcile();
}

void ControlPlane::Rebuild(std::string_view lost_names) {
  for (Writer& writer : cluster_.GetWriters()) cluster_.CrashWriter(writer);
  lost_names_ += lost_names;
  for (const char name : lost_names)
    member_names_[member_names_.find(name)] =
        cluster_.AddNode(cluster_.GetNode(name).member.zone).member.name[0];
  Trace("rebuilding on {} without {}", member_names_, lost_names);
  volume::QuorumVolumeOptions options = MakeWriterOptions(++generation_);
  options.opening_max_rollback_nodes = 0;
  cluster_.RunAsAdministrator([&](const io::Environment& environment, rpc::ChannelPool&) {
    const absl::Status status =
        volume::RebuildVolume(environment, options, io::GetMonotonicNs() + kProgressTimeoutNs);
    if (!status.ok()) FailRun("the rebuild failed: {}\n{}", status.ToString(), cluster_.DescribeProcesses());
  });
  StartWriter(MakeWriterOptions(++generation_));
}

void ControlPlane::OpenWithRollbackLimit(int max_rollback_nodes) {
  CountRarePath("simulator.rollback_limit_lowered");
  cluster_.CrashWriter(*writer_);
  volume::QuorumVolumeOptions options = MakeWriterOptions(++generation_);
  options.opening_max_rollback_nodes = max_rollback_nodes;
  StartWriter(std::move(options));
}

void ControlPlane::Reconcile() {
  for (Writer& writer : cluster_.GetWriters()) {
    if (writer.IsFenced()) cluster_.CrashWriter(writer);
  }
  if (writer_->process.HasCrashed())
    cluster_.GetGenerator().DrawOneIn(2) ? FailOver() : RestartWriter(*writer_);

  if (next_member_names_.empty()) {
    for (const Node& node : cluster_.GetNodes()) {
      if (const auto status = GetStatus(node))
        change_start_lsn_ = std::max(change_start_lsn_, status->commit_point);
    }
    return;
  }
  const std::vector<storage::Member> members = cluster_.GetMembers(next_member_names_);
  for (const storage::Member& member : members) {
    const std::optional<storage::VolumeStatus> status = GetStatus(cluster_.GetNode(member));
    // An earlier configuration may have had the same members.
    if (!status.has_value() || !status->is_membership_committed || status->commit_point <= change_start_lsn_)
      continue;
    if (!std::is_permutation(members.begin(), members.end(), status->members.begin(), status->members.end()))
      continue;
    CountRarePath("simulator.membership_changed");
    member_names_ = std::exchange(next_member_names_, {});
    change_start_lsn_ = status->commit_point;
    return;
  }
  if (writer_->volume != nullptr) writer_->volume->ChangeMembers(members);
}

}  // namespace tusker::simulation
