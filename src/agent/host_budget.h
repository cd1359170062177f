// Divides a host's units and memory among its computes. Does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/agent_messages.h"
#include "control/assignment.h"
#include "control/host_ledger.h"

namespace tusker::agent {

struct Resources {
  int units = 0;  // Not counting the first unit of each database.
  int64_t bytes = 0;
};

using control::kInitialMemoryBytes;

// Reserved units (a minimum size, or a schedule that is near) are kept for their database, and so is the
// memory of a schedule. The other units go to the smallest requesters first. A size above the minimum comes
// with its whole memory cap. At the minimum size memory is granted in order of request, in steps that double.
//
// A failover can overbook the host. Schedules then go before minimum sizes, and the state that a
// starting compute has to load goes before both.
//
// An equal share may be of no use to any of the statements that wait. So the size that a statement requires
// is reserved too, for one database at a time.
class HostBudget {
 public:
  struct Request {
    int held_units = 1;
    int requested_units = 1;
    int64_t held_memory_bytes = kInitialMemoryBytes;
    bool needs_memory = false;
    int required_units = 0;  // See control::ComputeReport for these two.
    int state_units = 0;
  };

  struct Share : Request {
    UnitScale scale;
    int min_units = 1;
    int assigned_schedule_units = 0;
    int scheduled_units = 0;  // Less than that while another database needs the rest for its state.
    int yielded_units = 0;    // The part of min_units that other databases' schedules or state need.
    // Since when the host has asked it for units without getting one.
    std::optional<int64_t> unanswered_since_ns;
    bool is_unyielding = false;
    // It got memory on request, and has not returned any since.
    bool has_fresh_memory = false;
    int64_t queue_time_ns = 0;  // Its position among those that need memory.
    int64_t return_time_ns = 0;
    // These apply while required_units is set.
    int priority_units = 0;  // Its requirement, while that is the one that is reserved.
    int64_t requirement_time_ns = 0;
    std::optional<int64_t> shrink_start_ns;  // Since when it has been above its planned size.
    bool cannot_shrink = false;

    int GetFirmUnits() const { return std::max(scheduled_units, state_units); }
    int GetGuaranteedUnits() const { return std::max(min_units - yielded_units, GetFirmUnits()); }
    int GetReservedUnits() const { return std::max(GetGuaranteedUnits(), priority_units); }
    int64_t GetBytes() const;
    // The memory that it would hold at a size of `units`.
    int64_t GetBytesAt(int units) const;
    int64_t GetCommittedBytes() const;
    bool HasUnmetRequest() const { return needs_memory || held_units < requested_units; }
  };

  explicit HostBudget(Resources budget) : budget_(budget) {}

  // Records what the compute holds and asks for. After an agent restart that may exceed the budget.
  void SetRequest(control::DatabaseId id, const Request& request, int64_t now_ns);
  void SetReservation(const control::Assignment& assignment, int64_t now_us);
  void Remove(control::DatabaseId id) { shares_.erase(id); }

  // Chooses the requirement that is reserved: the oldest that the other reservations leave room for, unless
  // another database cannot give up its units. Call it periodically while the host is short.
  void ReserveRequirement(int64_t now_ns);
  // Grants what it can, and returns the databases whose grant rose.
  std::set<control::DatabaseId> Distribute();
  // The lower sizes that would let reservations be met, and each requester have an equal share. While a
  // schedule lacks units, others also make up for the databases that cannot shrink.
  std::map<control::DatabaseId, int> PlanShrinks() const;
  // The lower sizes that would end the shortage with units that their databases do not need at present. It
  // takes those first that have been unused for longest. Warm cache goes last, and not to another cache.
  // A database that is missing from `demands` gives nothing.
  std::map<control::DatabaseId, int> PlanReleases(
      const std::map<control::DatabaseId, control::UnitDemand>& demands) const;
  // The budget as it will be once databases have shrunk to `sizes`.
  HostBudget AssumeSizes(const std::map<control::DatabaseId, int>& sizes) const;
  // The lower grants, for databases at their minimum size, that would free the memory of the schedules and of
  // starting computes' state after the shrinks to `sizes`.
  std::map<control::DatabaseId, int64_t> PlanMemoryLimits(
      const std::map<control::DatabaseId, int>& sizes) const;

  // The databases that keep units which another's minimum size or schedule lacks, and that do not shrink.
  std::vector<control::DatabaseId> ListBlockers() const;
  // The schedules that lack units while there is such a database, or that have given way to one's state.
  std::vector<control::DatabaseId> ListBlockedSchedules() const;

  const Share& GetShare(control::DatabaseId id) const { return shares_.at(id); }
  const std::map<control::DatabaseId, Share>& GetShares() const { return shares_; }
  Resources GetBudget() const { return budget_; }
  // The cap of the largest size that the database could have if it were alone on the host.
  int64_t GetMaxCapBytes(control::DatabaseId id) const;
  Resources GetGranted() const;
  // The budget minus what is granted or reserved. It may be negative.
  Resources GetUncommitted() const;
  // What all requests and reservations need beyond the budget.
  Resources GetShortage() const;
  // Without a version.
  control::HostLedger MakeLedger() const;

 private:
  // What is left of the budget while Distribute runs.
  struct Remainder {
    Resources ungranted;
    Resources uncommitted;
  };

  void YieldSchedules();
  void YieldMinimums();
  std::map<control::DatabaseId, int> PlanSizes(bool skips_unyielding) const;
  void DistributeUnits(Remainder& remainder, std::set<control::DatabaseId>& raised_ids);
  void DistributeMemory(Remainder& remainder, std::set<control::DatabaseId>& raised_ids);
  // What the databases would hold if none that asks for more had more than `level_units` unreserved.
  Resources GetDemandAtLevel(int level_units, bool skips_unyielding) const;

  const Resources budget_;
  std::map<control::DatabaseId, Share> shares_;
};

}  // namespace tusker::agent
