#include "agent/usage_meter.h"

#include <gtest/gtest.h>

namespace tusker::agent {
namespace {

using Totals = std::map<int64_t, int64_t>;  // Unit-seconds by hour.

UsageMeter::Time MakeTime(int64_t seconds) { return {seconds * 1'000'000, seconds * kSecond}; }

void Record(UsageMeter& meter, int64_t now_seconds, int64_t start_seconds, int units, double unit_seconds) {
  meter.Record("a",
               {.database_id = 1,
                .held_units = units,
                .start_time_us = MakeTime(start_seconds).wall_us,
                .unit_seconds = unit_seconds},
               MakeTime(now_seconds));
}

Totals GetTotals(const UsageMeter::State& state) {
  Totals totals;
  for (const control::UsageReport& total : state.totals)
    totals[total.hour] = std::llround(total.unit_seconds);
  return totals;
}

TEST(UsageMeterTest, SplitsUsageAtTheHour) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 3000, 3000, 1, 0);
  Record(meter, 3500, 3000, 8, 500);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(3700))), (Totals{{0, 1300}, {1, 800}}));
}

TEST(UsageMeterTest, DoesNotBillTheTimeBetweenTwoComputes) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 100, 100, 2, 0);
  meter.Suspend(1, MakeTime(110));
  Record(meter, 200, 200, 2, 0);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(210))), (Totals{{0, 40}}));
}

TEST(UsageMeterTest, BillsAnAgentOutageOnce) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 3000, 3000, 2, 0);
  UsageMeter restarted(meter.TakeSnapshot(MakeTime(3100)));
  Record(restarted, 4000, 3000, 2, 2000);
  EXPECT_EQ(GetTotals(restarted.TakeSnapshot(MakeTime(4000))), (Totals{{0, 1200}, {1, 800}}));
}

TEST(UsageMeterTest, BillsAPauseToItsHoursOnceALaterProbeIsAnswered) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 3000, 3000, 2, 0);
  meter.RecordPause(3100 * kSecond, MakeTime(4000));
  meter.ConfirmRunning(1, 3100 * kSecond, MakeTime(4000));
  EXPECT_EQ(meter.TakeProgress(MakeTime(4000), true).rates.at(0).units, 0);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(4000))), (Totals{{0, 200}}));
  meter.ConfirmRunning(1, 4001 * kSecond, MakeTime(4001));
  const UsageMeter::State state = meter.TakeSnapshot(MakeTime(4100));
  EXPECT_EQ(GetTotals(state), (Totals{{0, 1200}, {1, 1000}}));
  EXPECT_EQ(state.first_open_hour, 1);
}

TEST(UsageMeterTest, BillsTheSavedCounterOfAComputeThatEndedDuringAPause) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 100, 100, 2, 0);
  meter.RecordPause(110 * kSecond, MakeTime(500));
  Record(meter, 500, 100, 4, 40);
  meter.Suspend(1, MakeTime(500));
  meter.RecordPast(
      "a", {.database_id = 1, .held_units = 4, .start_time_us = MakeTime(100).wall_us, .unit_seconds = 80},
      MakeTime(130).wall_us);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(600))), (Totals{{0, 80}}));
}

TEST(UsageMeterTest, DoesNotBillAgainAfterItsStateIsLost) {
  UsageMeter meter({.meter_id = 2, .time_us = MakeTime(1000).wall_us});
  Record(meter, 1000, 100, 1, 900);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(1010))), (Totals{{0, 10}}));
}

TEST(UsageMeterTest, NeverAddsToAnHourThatWasReportedAsClosed) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 3000, 3000, 1, 0);
  meter.Suspend(1, MakeTime(3100));
  const UsageMeter::State snapshot = meter.TakeSnapshot(MakeTime(3700));
  EXPECT_EQ(GetTotals(snapshot), (Totals{{0, 100}}));
  Record(meter, 3800, 3000, 1, 800);
  meter.ForgetClosedHours(snapshot);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(3800))), (Totals{{1, 700}}));
}

TEST(UsageMeterTest, TakesBackTheUsageAfterAFailoverThatItLearnsOfLate) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 3000, 3000, 8, 0);
  meter.TakeProgress(MakeTime(3100), true);
  meter.ConfirmProgress({});
  Record(meter, 3500, 3000, 1, 4000);
  meter.Remove(1, MakeTime(4000));
  EXPECT_EQ(GetTotals(meter.GetState(MakeTime(4000))), (Totals{{0, 4100}, {1, 400}}));
  EXPECT_EQ(meter.TakeProgress(MakeTime(4000), true).rates.size(), 1);
  meter.ConfirmProgress({{.database_id = 1, .time_us = MakeTime(3200).wall_us}});
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(4000))), (Totals{{0, 1600}, {1, 0}}));
}

TEST(UsageMeterTest, TakesBackUsageFromBeforeARestart) {
  UsageMeter meter({.meter_id = 1});
  meter.Record("a",
               {.database_id = 1, .generation = 7, .held_units = 2, .start_time_us = MakeTime(100).wall_us},
               MakeTime(100));
  UsageMeter restarted(*Decode<UsageMeter::State>(Encode(meter.GetState(MakeTime(200)))));
  EXPECT_EQ(restarted.TakeProgress(MakeTime(300), true).rates.at(0).generation, 7);
  restarted.ConfirmProgress({{1, 7, MakeTime(150).wall_us}});
  EXPECT_EQ(GetTotals(restarted.TakeSnapshot(MakeTime(300))), (Totals{{0, 100}}));
}

TEST(UsageMeterTest, IgnoresJumpsOfTheWallClock) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 100, 100, 1, 0);
  EXPECT_EQ(GetTotals(meter.TakeSnapshot({MakeTime(36100).wall_us, 110 * kSecond})), (Totals{{10, 10}}));
  EXPECT_EQ(GetTotals(meter.TakeSnapshot(MakeTime(120))), (Totals{{0, 10}, {10, 10}}));
}

TEST(UsageMeterTest, AddsToAReportedHourUnderANewIdWhenTheClockIsCorrected) {
  UsageMeter meter({.meter_id = 1});
  Record(meter, 100, 100, 1, 0);
  meter.ForgetClosedHours(meter.TakeSnapshot(MakeTime(130)));
  meter.ForgetClosedHours(meter.TakeSnapshot({MakeTime(36100).wall_us, 140 * kSecond}));
  meter.ForgetClosedHours(meter.TakeSnapshot(MakeTime(150)));
  const UsageMeter::State state = meter.TakeSnapshot(MakeTime(160));
  EXPECT_EQ(GetTotals(state), (Totals{{0, 20}}));
  EXPECT_NE(state.totals.at(0).meter_id, 1U);
}

}  // namespace
}  // namespace tusker::agent
