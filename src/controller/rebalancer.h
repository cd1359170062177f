#pragma once

#include "controller/mover.h"

namespace tusker::controller {

// Moves databases, with their sessions, off hosts that are draining or short of units or memory. Both
// functions park, and are called periodically: a move that fails is tried again in the next round.
class Rebalancer {
 public:
  Rebalancer(StateStore& store, NodeRegistry& nodes, HostChooser& hosts, Mover& mover)
      : store_(store), nodes_(nodes), hosts_(hosts), mover_(mover) {}

  // Also off those that a gateway cannot reach, to hosts that every gateway can.
  void MoveDatabasesOffDrainingHosts();
  // Only the idle databases that the host's agent names move. The busy one stays.
  void MoveIdleNeighbors();

 private:
  void MoveIdleDatabasesOff(const std::string& host, std::map<std::string, control::Heartbeat>& reports);

  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Mover& mover_;
};

}  // namespace tusker::controller
