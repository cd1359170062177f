// Random faults, within the budget that the promises assume: at most three copies are damaged, wiped or
// rolled back at a time, and at most two of those can look intact. Crashes, pauses and partitions have no
// limit.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "tests/simulation/control_plane.h"
#include "tests/simulation/slice_controller.h"

namespace tusker::simulation {

class FaultInjector {
 public:
  // Draws the kinds of fault that this run uses, and their weights.
  // With `slices`, the faults are aimed at every node, and a node is repaired only once its slices are.
  FaultInjector(Cluster& cluster, std::vector<ControlPlane*> control_planes,
                SliceController* slices = nullptr);

  // Injects one fault, which ends by itself in a later call of RunFor.
  void InjectFault();
  // Also returns early, at a random step of a protocol, if `stops_at_event`.
  void RunFor(int64_t duration_ns, bool stops_at_event);
  void EndAllFaults();
  // The number of nodes that may hold an old copy without knowing it.
  int CountPossibleRollbacks(const ControlPlane& control_plane);

 private:
  struct Damage {
    bool is_lost = false;  // Destroyed for good, and replaced.
    bool has_damaged_pages =
        false;  // Until the disk is wiped: nothing shows that the last repair has happened.
    bool may_be_old = false;
    int repair_boot_count =
        0;  // If nonzero, the damage lasts until the node is trusted in this or a later boot.
    std::optional<SimulatedDisk::Snapshot> snapshot;

    bool IsDamaged() const { return !is_lost && (has_damaged_pages || repair_boot_count != 0); }
  };
  using Fault = void (FaultInjector::*)();

  Damage& GetDamage(const Node& node) { return damage_[node.member.name[0]]; }
  bool IsRepaired(const Node& node) const;
  void UpdateDamage();
  bool CanDamage(Node& node, bool may_be_old);
  Node& DrawNode();
  std::vector<Node*> DrawNodes();
  std::vector<Node*> DrawNodes(size_t count);
  HostId DrawHost();
  Writer& DrawWriter();
  int64_t DrawDurationNs();
  void ScheduleEnd(int64_t delay_ns, io::Task end);
  void CrashAndRestart(Node& node, CrashKind kind, int64_t delay_ns);
  void Block(const std::vector<std::pair<HostId, HostId>>& links);

  // Holds what the writer sends to any other node.
  void RestrictWriter(const Writer& writer, const std::vector<Node*>& reachable_nodes);
  void ScheduleUnblocking(std::vector<HostId> hosts);
  int64_t GetStepTimeoutNs() const;
  void WaitForAcknowledgement();
  void TakeSnapshot(Node& node);
  void RestoreSnapshot(Node& node);

  void CrashNodes();
  void PauseNodes();
  void PauseWriter();
  void CrashWriter();
  void StartCompetingWriter();
  void LeaveDivergentTails();
  void ReturnNodesToOldWriter();
  void PartitionHosts();
  void BlockLinks();
  void DelayHost();
  void ResetConnections();
  void SlowDisk();
  void FillDisks();
  void FailSync();
  void WipeDisk();
  void RollBackDisks();
  void FlipJournalBit();
  void FlipPageBits();
  void FlipRetainedLogBit();
  void ChangeMembers();
  void DestroyThreeNodes();
  void SuspendWorkload();
  void DrainSlices();
  void FlipSliceRecordBit();

  Cluster& cluster_;
  const std::vector<ControlPlane*> control_planes_;
  SliceController* const slices_;
  ControlPlane* target_;  // Of the volume that the current fault is aimed at.
  Generator& generator_;
  std::vector<std::pair<const char*, Fault>> faults_;  // Repeated by weight.
  const int64_t max_fault_duration_ns_;
  std::map<char, Damage> damage_;
  std::multimap<int64_t, io::Task> fault_ends_;
};

}  // namespace tusker::simulation
