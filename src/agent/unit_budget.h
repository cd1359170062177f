// Divides a host's units among its computes. Does no I/O.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/assignment.h"

namespace tusker::agent {

// Every compute has its first unit for free; the budget covers the units above that. Reserved units (a
// minimum size, or a schedule that is near) are kept for their database. The rest goes to the smallest
// requesters first.
class UnitBudget {
 public:
  explicit UnitBudget(int budget_units) : budget_units_(budget_units) {}

  // Records what the compute holds and wants. It may hold more than the budget allows after an agent restart.
  void SetRequest(control::DatabaseId id, int held_units, int requested_units);
  void SetReservation(control::DatabaseId id, int reserved_units);
  void Remove(control::DatabaseId id);

  // Grants what it can, and returns the databases whose grant rose.
  std::set<control::DatabaseId> Distribute();

  int GetGrantedUnits(control::DatabaseId id) const;
  int GetBudgetUnits() const { return budget_units_; }
  // Granted or reserved, not counting first units.
  int GetCommittedUnits() const;
  bool HasUnmetRequest() const;
  // The databases whose grant exceeds their reservation.
  std::vector<control::DatabaseId> ListShrinkCandidates() const;

 private:
  struct Share {
    int granted_units = 1;
    int requested_units = 1;
    int reserved_units = 1;
  };

  void EraseIfMinimal(control::DatabaseId id);

  const int budget_units_;
  std::map<control::DatabaseId, Share> shares_;  // Without the many databases that have and want one unit.
};

}  // namespace tusker::agent
