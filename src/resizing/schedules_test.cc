#include "resizing/schedules.h"

#include <gtest/gtest.h>

namespace tusker::resizing {
namespace {

constexpr int64_t kSecondUs = kSecond / kMicrosecond;
constexpr int64_t kStartUs = 10'000 * kSecondUs;

// A schedule for a pool of 30,000 MiB.
control::Assignment MakeAssignment() {
  control::Assignment assignment;
  assignment.pool_bytes_per_unit = 500 * kMiB;
  assignment.schedules.push_back(
      {.id = 1, .start_time_us = kStartUs, .end_time_us = 2 * kStartUs, .units = 60});
  return assignment;
}

TEST(ScheduleEvaluatorTest, TheLeadFollowsTheMeasuredRateWithinBounds) {
  const control::Assignment assignment = MakeAssignment();
  for (const auto& [mib_per_second, lead_seconds] :
       {std::pair{0, 300}, {900, 100}, {150, 600}, {1, 1200}, {9000, 75}}) {
    EXPECT_EQ(ScheduleEvaluator().Evaluate(assignment, 0, mib_per_second * kMiB).next_change_us,
              kStartUs - lead_seconds * kSecondUs);
  }
}

TEST(ScheduleEvaluatorTest, AnActiveScheduleStaysActiveWhenItsWarmingIsFast) {
  const control::Assignment assignment = MakeAssignment();
  ScheduleEvaluator evaluator;
  EXPECT_EQ(evaluator.Evaluate(assignment, kStartUs - 299 * kSecondUs, 0).min_units, 60);
  EXPECT_EQ(evaluator.Evaluate(assignment, kStartUs - 260 * kSecondUs, 900 * kMiB).min_units, 60);
}

}  // namespace
}  // namespace tusker::resizing
