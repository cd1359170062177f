// Plays the controller, the agents and the operator, within the assumptions of docs/storage.md.
#pragma once

#include <array>
#include <string>

#include "tests/simulation/workload.h"

namespace tusker::simulation {

class ControlPlane {
 public:
  // For one volume, which must exist. Starts its first writer.
  ControlPlane(Cluster& cluster, Workload& workload, storage::VolumeId volume_id = kVolumeId);

  Workload& GetWorkload() const { return workload_; }
  std::optional<storage::VolumeStatus> GetStatus(const Node& node) const {
    return Cluster::GetStatus(node, volume_id_);
  }

  // The names of the members, and of those that a change in progress leads to (or the empty string).
  const std::string& GetMemberNames() const { return member_names_; }
  const std::string& GetNextMemberNames() const { return next_member_names_; }
  // The newest writer of the current generation.
  Writer& GetWriter() const { return *writer_; }

  // Starts a writer of a new generation. Earlier writers keep running.
  void FailOver();
  // Kills the writer, and starts another of its generation, which may be an old one.
  void RestartWriter(Writer& writer);
  // Starts replacing `count` members, unless a change is in progress.
  void StartMembershipChange(size_t count);
  // Kills every writer, and replaces three members that are gone for good. The others must be up and intact.
  void Rebuild(std::string_view lost_names);
  // The operator's command for a volume whose members are up but not sufficient.
  void OpenWithRollbackLimit(int max_rollback_nodes);

  // Ends fenced writers, replaces a dead one, and follows a membership change. Call it regularly.
  void Reconcile();

 private:
  volume::QuorumVolumeOptions MakeWriterOptions(uint64_t generation);
  Writer& StartWriter(volume::QuorumVolumeOptions options);
  char ChooseNewMember(const std::string& zone, const std::string& excluded_names);

  Cluster& cluster_;
  Workload& workload_;
  const storage::VolumeId volume_id_;
  const bool confirms_generations_;
  std::array<HostId, 3> hosts_{};
  uint64_t generation_ = 0;
  uint64_t exited_generation_ = 0;  // No writer of it runs, and none will start.
  Writer* writer_ = nullptr;
  std::string member_names_ = "ABCDEF";
  std::string next_member_names_;
  page::Lsn change_start_lsn_ = 0;
  std::string lost_names_;
};

}  // namespace tusker::simulation
