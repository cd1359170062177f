#include "resizing/schedules.h"

#include <algorithm>

namespace tusker::resizing {
namespace {

// The next warming may meet busier nodes, and other pages.
constexpr int64_t kRateSafetyFactor = 3;
constexpr int64_t kMinAssumedBytesPerSecond = 25 * kMiB;
constexpr int64_t kMaxAssumedBytesPerSecond = 400 * kMiB;

ScheduleState EvaluateAtRate(const control::Assignment& assignment, int64_t now_us,
                             int64_t bytes_per_second) {
  ScheduleState state;
  for (const control::Schedule& schedule : assignment.schedules) {
    if (now_us >= schedule.end_time_us) continue;
    int64_t change_us = control::GetGrowthTimeUs(assignment, schedule, bytes_per_second);
    if (now_us >= change_us) {
      state.active_schedules.push_back(&schedule);
      state.min_units = std::max(state.min_units, schedule.units);
      change_us = schedule.end_time_us;
    }
    state.next_change_us = std::min(state.next_change_us.value_or(change_us), change_us);
  }
  return state;
}

}  // namespace

ScheduleState ScheduleEvaluator::Evaluate(const control::Assignment& assignment, int64_t now_us,
                                          int64_t measured_bytes_per_second) {
  ScheduleState state = EvaluateAtRate(assignment, now_us, assumed_bytes_per_second_);
  // A higher rate would move the start of an active schedule back into the future.
  if (measured_bytes_per_second == 0 || !state.active_schedules.empty()) return state;
  assumed_bytes_per_second_ = std::clamp(measured_bytes_per_second / kRateSafetyFactor,
                                         kMinAssumedBytesPerSecond, kMaxAssumedBytesPerSecond);
  return EvaluateAtRate(assignment, now_us, assumed_bytes_per_second_);
}

}  // namespace tusker::resizing
