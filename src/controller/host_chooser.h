#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "controller/incremental_sum.h"
#include "controller/node_registry.h"

namespace tusker::controller {

// Chooses compute hosts. No function parks, and none visits the idle databases that have not changed.
class HostChooser {
 public:
  // While it exists, the minimum size and the schedules of `assignment` count on `host`, although no stored
  // record says so yet. Create it before the first call that parks after a check for room.
  class PendingPlacement {
   public:
    PendingPlacement(HostChooser& chooser, const std::string& host, const control::Assignment& assignment)
        : chooser_(chooser),
          position_(
              chooser.pending_placements_.emplace(chooser.pending_placements_.end(), host, &assignment)) {}
    PendingPlacement(const PendingPlacement&) = delete;
    PendingPlacement& operator=(const PendingPlacement&) = delete;
    ~PendingPlacement() { chooser_.pending_placements_.erase(position_); }

   private:
    HostChooser& chooser_;
    const std::list<std::pair<std::string, const control::Assignment*>>::iterator position_;
  };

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
  // reservations, then those where it displaces no schedule, then the newest version, and then the least
  // loaded.
  absl::StatusOr<std::string> ChooseHost(
      const control::Assignment& assignment,
      absl::FunctionRef<bool(const std::string&)> is_allowed = [](const std::string&) { return true; }) const;
  absl::Status CheckHostHasRoom(const std::string& host, const control::Assignment& assignment) const;
  // A minimum size may exceed the host's budget, and then waits, unless it would take the units of a
  // schedule.
  absl::Status CheckSchedulesKeepRoom(const std::string& host, const control::Assignment& assignment) const;
  // Why the database's host may not be able to honor its schedules, or nothing.
  std::string DescribeScheduleRisk(const DatabaseRecord& record) const;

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

  bool HasSchedule(const control::Assignment& assignment) const {
    return control::GetScheduledUnits(assignment, clock_.GetWallTimeUs(), INT64_MAX) > 0;
  }
  static void AddTerm(std::map<std::string, HostLoad>& loads, const DatabaseTerm& term, int sign);
  std::map<std::string, HostLoad> SumLoads(control::DatabaseId excluded_id) const;
  // Of the other databases with a minimum size or a schedule on `host`, including those on their way.
  std::vector<const control::Assignment*> ListReservations(const std::string& host, const HostLoad& load,
                                                           control::DatabaseId excluded_id) const;
  absl::Status CheckRoom(const std::string& host, const HostLoad& load,
                         const control::Assignment& assignment) const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  mutable IncrementalSum<DatabaseTerm> sum_;
  mutable std::map<std::string, HostLoad> loads_;
  std::map<std::string, int> pending_units_;
  std::list<std::pair<std::string, const control::Assignment*>> pending_placements_;
  std::map<std::string, int64_t> avoidance_ends_ns_;
};

}  // namespace tusker::controller
