#pragma once

#include "controller/fleet.h"

namespace tusker::controller {

// Moves copies within a zone, from loaded or nearly full storage nodes to others, such as new ones. It only
// stores the goal, which Membership then reaches.
class StorageRebalancer {
 public:
  StorageRebalancer(io::Clock& clock, StateStore& store, NodeRegistry& nodes, StorageLoads& loads,
                    Fleet& fleet, int64_t delay_ns)
      : clock_(clock), store_(store), nodes_(nodes), loads_(loads), fleet_(fleet), delay_ns_(delay_ns) {}

  // Parks. Called periodically.
  void StartMoves();

 private:
  // Of each zone: the storage nodes that are up and not draining, the least loaded first.
  using Zones = std::map<std::string, std::vector<Candidate>>;

  // Nodes are added and restarted in series, and a copy should move once, after the last of them.
  bool AreNodesStable();
  bool CanMove(const DatabaseRecord& record) const;
  // Returns the next members, and updates `zones`, if one of the volume's copies should move.
  std::optional<std::vector<storage::Member>> PlanMove(const DatabaseRecord& record, Zones& zones) const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  StorageLoads& loads_;
  Fleet& fleet_;
  const int64_t delay_ns_;
  std::vector<std::string> usable_names_;
  int64_t term_ = 0;
  uint64_t round_ = 0;
  int64_t change_time_ns_ = 0;
};

}  // namespace tusker::controller
