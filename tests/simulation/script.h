// The steps that directed schedules share. Nodes are named by letters, and each writer has its own host.
#pragma once

#include <map>

#include "tests/simulation/workload.h"

namespace tusker::simulation {

class Script {
 public:
  Script(Cluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {}

  // Starts a writer without clients, which reaches only the nodes `reachable_names`.
  Writer& StartWriter(volume::QuorumVolumeOptions options, std::string_view reachable_names);
  // Under the next generation.
  Writer& StartWriter(std::string_view reachable_names);
  // Also requires that it opens.
  Writer& OpenWriter(std::string_view reachable_names);
  // What a link held while it was blocked is dropped when it is restored.
  void SetReachable(const Writer& writer, std::string_view names);

  // For a step that the product may rightly refuse. Returns as soon as `is_done`, or after a simulated
  // second.
  void Attempt(absl::FunctionRef<bool()> is_done);
  void AttemptOpening(const Writer& writer);
  void AttemptCommit(const Writer& writer);

  void TakeSnapshots(std::string_view names);
  // Restarts each node from its snapshot, or with an empty disk if it has none.
  void RestoreDisks(std::string_view names);

  // Kills the writers, heals the network, and requires a verified opening and equal copies.
  void Finish(std::string_view member_names = "ABCDEF");

 private:
  Cluster& cluster_;
  Workload& workload_;
  uint64_t generation_ = 0;
  std::map<size_t, std::string> blocked_names_;  // By writer index.
  std::map<char, SimulatedDisk::Snapshot> snapshots_;
};

}  // namespace tusker::simulation
