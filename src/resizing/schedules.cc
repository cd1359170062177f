#include "resizing/schedules.h"

#include <algorithm>

namespace tusker::resizing {

ScheduleState EvaluateSchedules(const control::Assignment& assignment, int64_t now_us) {
  ScheduleState state;
  for (const control::Schedule& schedule : assignment.schedules) {
    if (now_us >= schedule.end_time_us) continue;
    int64_t change_us = control::GetGrowthTimeUs(assignment, schedule);
    if (now_us >= change_us) {
      state.active_schedules.push_back(&schedule);
      state.min_units = std::max(state.min_units, schedule.units);
      change_us = schedule.end_time_us;
    }
    state.next_change_us = std::min(state.next_change_us.value_or(change_us), change_us);
  }
  return state;
}

}  // namespace tusker::resizing
