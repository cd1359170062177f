#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/assignment.h"

namespace tusker::resizing {

struct ScheduleState {
  std::vector<const control::Schedule*> active_schedules;
  int min_units = 0;
  std::optional<int64_t> next_change_us;
};

ScheduleState EvaluateSchedules(const control::Assignment& assignment, int64_t now_us);

}  // namespace tusker::resizing
