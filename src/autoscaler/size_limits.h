// The state of a delayed shrink, from which every limit on new work derives.
#pragma once

#include "common/units.h"
#include "memory/accountant.h"

namespace tusker::autoscaler {

// A shrink is delayed while the database's state (sessions, cursors, catalog) does not fit max_units, or the
// share of a short host. Throttling new work would not free that memory, so the limits stay above it, and
// follow it down. Not thread-safe.
class SizeLimits {
 public:
  struct Inputs {
    int units = 1;
    int max_units = 1;
    int host_max_units = 0;  // The share of a short host, or zero.
    int loading_units = 0;   // The size of the compute whose saved sessions are being loaded, or zero.
    bool is_loading_catalog = false;
  };

  // `stored_units` is the size of the database's previous compute. Its sessions may resume up to that size,
  // whatever the maximum is now: see memory::InheritedStateScope.
  SizeLimits(UnitScale scale, int units, int max_units, int stored_units);

  // Also sets the admission cap and the configured maximum of `accountant`. The caller sets its caps.
  void Update(const Inputs& inputs, memory::Accountant& accountant);

  // The maximum for transactions that begin now.
  int GetCeilingUnits() const { return ceiling_units_; }
  // How far waiting work may grow the size, unless an earlier maximum entitles it to more.
  int GetAdmissionUnits() const { return admission_units_; }

 private:
  void UpdateStateCeiling(const Inputs& inputs, const memory::Accountant& accountant, int64_t state_bytes);

  const UnitScale scale_;
  // The maximum, or one unit more than the state that delays the shrink. New work cannot raise it.
  int state_ceiling_units_;
  // Above state_ceiling_units_ for a statement that would fit max_units without that state.
  int ceiling_units_;
  int admission_units_;
  int highest_units_;   // Of all ceilings so far.
  int lent_units_ = 0;  // The highest ceiling for such a statement, until the size has returned.
  bool is_starting_ = true;
};

}  // namespace tusker::autoscaler
