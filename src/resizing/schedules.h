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

// Starts each schedule early enough to fill its pool at a fraction of the measured warming rate.
class ScheduleEvaluator {
 public:
  // `measured_bytes_per_second` is zero if there is no measurement.
  ScheduleState Evaluate(const control::Assignment& assignment, int64_t now_us,
                         int64_t measured_bytes_per_second);

 private:
  int64_t assumed_bytes_per_second_ = control::kDefaultWarmingBytesPerSecond;
};

}  // namespace tusker::resizing
