#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "control/assignment.h"

namespace tusker::resizing {

// A schedule takes effect this long before its start, to be grown and prewarmed by then.
inline constexpr int64_t kScheduleLeadUs = 15'000'000;

struct ScheduleState {
  std::vector<const control::Schedule*> active_schedules;
  int min_units = 0;
  std::optional<int64_t> next_change_us;
};

ScheduleState EvaluateSchedules(std::span<const control::Schedule> schedules, int64_t now_us);

}  // namespace tusker::resizing
