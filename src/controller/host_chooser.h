#pragma once

#include <absl/functional/function_ref.h>

#include "controller/incremental_sum.h"
#include "controller/node_registry.h"

namespace tusker::controller {

// Chooses compute hosts. No function parks, and none visits the idle databases that have not changed.
class HostChooser {
 public:
  HostChooser(io::Clock& clock, StateStore& store, NodeRegistry& nodes)
      : clock_(clock), store_(store), nodes_(nodes), sum_(store) {}

  // It is up, reachable and not draining.
  bool CanTakeDatabases(const NodeRecord& node) const;
  // Whether the source of its last move, which may be draining, can take the database back.
  bool CanReturnToSource(const DatabaseRecord& record) const;
  // The lowest NodeRecord::protocol_version of a host whose computes are known to read the database's stored
  // format: that of its host. Without a host, it is the highest in the cluster.
  uint16_t GetRequiredVersion(control::DatabaseId id) const;
  // Of the hosts that can take databases, have the required version and that `is_allowed` accepts, it prefers
  // those without a recent fault, then that of the standby, then those with room for the assignment's
  // reservations, then the newest version, and then the least loaded.
  absl::StatusOr<std::string> ChooseHost(
      const control::Assignment& assignment,
      absl::FunctionRef<bool(const std::string&)> is_allowed = [](const std::string&) { return true; }) const;
  absl::Status CheckHostHasRoom(const std::string& host, const control::Assignment& assignment) const;
  // A minimum size may exceed the host's budget, and then waits, unless it would take the units of a
  // schedule.
  absl::Status CheckSchedulesKeepRoom(const std::string& host, const control::Assignment& assignment) const;

  // A host that has lost its databases to a fault is the least loaded, and reports no fault any more.
  void AvoidHost(const std::string& host);
  bool IsAvoided(const std::string& host) const;
  // Counts placements that are not stored yet, so that concurrent ones spread out.
  void AddPendingLoad(const std::string& host, int units) { pending_units_[host] += units; }

 private:
  struct HostLoad {
    int64_t units = 0;
    int64_t database_count = 0;
    std::set<control::DatabaseId> reserving_ids;
  };

  struct DatabaseTerm {
    std::vector<std::string> hosts;
    int units = 0;
    control::DatabaseId reserving_id = 0;  // Zero if it has neither a minimum size nor a schedule.
  };

  static void AddTerm(std::map<std::string, HostLoad>& loads, const DatabaseTerm& term, int sign);
  std::map<std::string, HostLoad> SumLoads(control::DatabaseId excluded_id) const;
  absl::Status CheckRoom(const std::string& host, const HostLoad& load,
                         const control::Assignment& assignment) const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  mutable IncrementalSum<DatabaseTerm> sum_;
  mutable std::map<std::string, HostLoad> loads_;
  std::map<std::string, int> pending_units_;
  std::map<std::string, int64_t> avoidance_ends_ns_;
};

}  // namespace tusker::controller
