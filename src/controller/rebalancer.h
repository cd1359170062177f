#pragma once

#include "controller/fleet.h"

namespace tusker::controller {

// Moves databases, with their sessions, off hosts that are draining or short of units or memory. Both
// functions park, and are called periodically: a move that fails is tried again in the next round.
class Rebalancer {
 public:
  Rebalancer(StateStore& store, NodeRegistry& nodes, Fleet& fleet)
      : store_(store), nodes_(nodes), fleet_(fleet) {}

  void MoveDatabasesOffDrainingHosts();
  // Only the idle databases that the host's agent names move. The busy one stays.
  void MoveIdleNeighbors();

 private:
  void RelieveHost(const std::string& host, std::map<std::string, control::Heartbeat>& reports);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
};

}  // namespace tusker::controller
