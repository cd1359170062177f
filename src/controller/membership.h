#pragma once

#include "controller/fleet.h"

namespace tusker::controller {

// Moves the copies of volumes off storage nodes that are draining or have long been down. The volume's writer
// does the change; the controller stores the goal, repeats the request, and records the result.
class Membership {
 public:
  Membership(StateStore& store, NodeRegistry& nodes, Fleet& fleet, int64_t replace_delay_ns)
      : store_(store), nodes_(nodes), fleet_(fleet), replace_delay_ns_(replace_delay_ns) {}

  // Parks. Called periodically.
  void ReplaceMembers();

 private:
  bool MustLeave(const std::string& node_name) const;
  // `members` with one that must leave replaced, or nothing if none must or can.
  std::optional<std::vector<storage::Member>> PlanReplacement(
      const std::vector<storage::Member>& members) const;
  absl::Status AdvanceChange(control::DatabaseId id);
  bool IsCommitted(control::DatabaseId id, const std::vector<storage::Member>& members);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  const int64_t replace_delay_ns_;
};

}  // namespace tusker::controller
