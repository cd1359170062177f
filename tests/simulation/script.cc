#include "tests/simulation/script.h"

#include "tests/simulation/report.h"

namespace tusker::simulation {

Writer& Script::StartWriter(volume::QuorumVolumeOptions options, std::string_view reachable_names) {
  generation_ = std::max(generation_, options.generation);
  Writer& writer =
      workload_.StartWriter(cluster_.GetNetwork().AddHost(), std::move(options), /*has_clients=*/false);
  SetReachable(writer, reachable_names);
  return writer;
}

Writer& Script::StartWriter(std::string_view reachable_names) {
  return StartWriter(cluster_.MakeWriterOptions(generation_ + 1), reachable_names);
}

Writer& Script::OpenWriter(std::string_view reachable_names) {
  Writer& writer = StartWriter(reachable_names);
  AttemptOpening(writer);
  if (!workload_.GetHistory().HasOpened(writer))
    FailRun("writer {} did not open\n{}", writer.index, cluster_.DescribeProcesses());
  return writer;
}

void Script::SetReachable(const Writer& writer, std::string_view names) {
  Trace("writer {} reaches \"{}\"", writer.index, names);
  SimulatedNetwork& network = cluster_.GetNetwork();
  const std::string old_blocked_names = std::exchange(blocked_names_[writer.index], {});
  for (const Node& node : cluster_.GetNodes()) {
    const bool is_blocked = names.find(node.member.name) == std::string::npos;
    if (is_blocked) {
      blocked_names_[writer.index] += node.member.name;
    } else if (old_blocked_names.find(node.member.name) != std::string::npos) {
      network.ResetConnections(writer.host, node.host);
    }
    network.SetBlocked(writer.host, node.host, is_blocked);
    network.SetBlocked(node.host, writer.host, is_blocked);
  }
}

void Script::Attempt(absl::FunctionRef<bool()> is_done) {
  cluster_.GetScheduler().RunUntil(is_done, kSecond);
}

void Script::AttemptOpening(const Writer& writer) {
  Attempt([&] { return workload_.GetHistory().HasOpened(writer); });
}

void Script::AttemptCommit(const Writer& writer) {
  Attempt([&] { return writer.volume->GetCommitPoint() == writer.volume->GetAppendedLsn(); });
}

void Script::TakeSnapshots(std::string_view names) {
  for (const char name : names) snapshots_[name] = cluster_.GetNode(name).disk.TakeSnapshot();
}

void Script::RestoreDisks(std::string_view names) {
  for (const char name : names) {
    Node& node = cluster_.GetNode(name);
    cluster_.CrashNode(node, CrashKind::kPowerLoss);
    node.disk.Restore(snapshots_[name]);
    cluster_.StartNode(node);
  }
}

void Script::Finish(std::string_view member_names) {
  for (Writer& writer : cluster_.GetWriters()) cluster_.CrashWriter(writer);
  cluster_.GetNetwork().Heal();
  Writer& writer = workload_.StartWriter(cluster_.GetNetwork().AddHost(),
                                         cluster_.MakeWriterOptions(++generation_, member_names),
                                         /*has_clients=*/false);
  cluster_.RequireProgress("the last writer opens", [&] { return workload_.GetHistory().HasOpened(writer); });
  cluster_.VerifyCopies(writer, cluster_.GetMembers(member_names));
}

}  // namespace tusker::simulation
