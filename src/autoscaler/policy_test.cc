#include "autoscaler/policy.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "autoscaler/demand.h"
#include "buffer/working_set_estimator.h"

namespace tusker::autoscaler {
namespace {

constexpr int64_t kStepNs = 100 * kMillisecond;

// Replays a trace of offered CPU load, with every decision applied at once.
class TraceReplay {
 public:
  void Run(double seconds, const std::function<double(double seconds)>& get_cpu_cores) {
    for (const int64_t end_ns = inputs.now_ns + static_cast<int64_t>(seconds * kSecond);
         inputs.now_ns < end_ns;) {
      inputs.now_ns += kStepNs;
      const double offered_cores = get_cpu_cores(static_cast<double>(inputs.now_ns) / kSecond);
      inputs.cpu_cores = std::min(offered_cores, UnitScale::GetCpuCores(inputs.units));
      inputs.is_cpu_saturated = offered_cores > inputs.cpu_cores;
      inputs.is_idle = offered_cores == 0;
      decision = Decide(settings, std::move(decision.state), inputs);
      const int change = decision.state.target_units - inputs.units;
      reversal_count += change * last_change_ < 0;
      if (change != 0) last_change_ = change;
      inputs.units = decision.state.target_units;
    }
  }
  void Run(double seconds, double cpu_cores) {
    Run(seconds, [=](double) { return cpu_cores; });
  }

  Settings settings;
  Inputs inputs{.max_units = 64};
  Decision decision;
  int reversal_count = 0;

 private:
  int last_change_ = 0;
};

TEST(PolicyTest, DoublesToMaximumWithinOneSecond) {
  TraceReplay replay;
  replay.Run(1, 16.0);
  EXPECT_EQ(replay.inputs.units, 64);
}

TEST(PolicyTest, HoldsThenShrinksToMinimumAndSettles) {
  TraceReplay replay;
  replay.Run(60, 10.0);
  replay.Run(29, 0.0);
  EXPECT_GE(replay.inputs.units, 58);
  EXPECT_FALSE(replay.decision.is_settled);
  replay.Run(30, 0.0);
  EXPECT_EQ(replay.inputs.units, 1);
  EXPECT_TRUE(replay.decision.is_settled);
  EXPECT_EQ(replay.reversal_count, 1);
}

TEST(PolicyTest, NoiseAndBurstsReverseAtMostFourTimesInTenMinutes) {
  for (const int period_seconds : {5, 10, 20, 35, 45, 60}) {
    std::mt19937_64 random(period_seconds);
    const auto get_cpu_cores = [&](double seconds) {
      const bool is_burst = static_cast<int>(seconds) % period_seconds < std::max(period_seconds / 6, 2);
      return (is_burst ? 4.0 : 0.5) * (0.7 + static_cast<double>(random() % 600) / 1000);
    };
    TraceReplay replay;
    replay.Run(600, get_cpu_cores);
    EXPECT_LE(replay.reversal_count, 4) << period_seconds;
    TraceReplay without_hold;
    without_hold.settings.hold_ns = 0;
    without_hold.Run(600, get_cpu_cores);
    EXPECT_GT(without_hold.reversal_count, 15) << period_seconds;
  }
}

TEST(PolicyTest, PeriodicJobIsNotHeldButItsWorkingSetIs) {
  for (const int cache_units : {1, 4}) {
    TraceReplay replay;
    for (int minute = 0; minute < 5; ++minute) {
      replay.inputs.cache_units = cache_units;
      replay.Run(2, 4.0);
      EXPECT_GE(replay.inputs.units, 16);
      replay.inputs.cache_units = 1;
      replay.Run(0.3, 0.0);
      EXPECT_EQ(replay.inputs.units, cache_units);
      replay.Run(57.7, 0.0);
      EXPECT_EQ(replay.inputs.units, 1);
    }
  }
}

TEST(PolicyTest, JobDoesNotEndWhileItsWorkWaits) {
  TraceReplay replay;
  replay.Run(2, 4.0);
  replay.inputs.sessions.has_unfinished_work = true;
  replay.Run(5, 0.0);
  EXPECT_GE(replay.inputs.units, 16);
  TraceReplay endless_wait = replay;
  replay.inputs.sessions.has_unfinished_work = false;
  replay.Run(0.5, 0.0);
  EXPECT_GE(replay.inputs.units, 16);  // The clients may still send their next requests.
  replay.Run(0.1, 0.0);
  EXPECT_EQ(replay.inputs.units, 1);
  endless_wait.Run(60, 0.0);
  EXPECT_EQ(endless_wait.inputs.units, 1);
  EXPECT_TRUE(endless_wait.decision.is_settled);
}

TEST(PolicyTest, InterruptedRequestsOfSeveralSessionsAreNoJob) {
  const auto get_units_after_burst = [](int64_t session_count, int64_t later_request_count) {
    TraceReplay replay;
    replay.inputs.sessions.session_count = session_count;
    replay.inputs.request_count = 20;
    replay.Run(2, 4.0);
    replay.inputs.request_count = later_request_count;
    replay.Run(5, 0.0);
    return replay.inputs.units;
  };
  EXPECT_GE(get_units_after_burst(8, 1), 16);
  EXPECT_EQ(get_units_after_burst(1, 0), 1);
  EXPECT_EQ(get_units_after_burst(8, 20), 1);
}

TEST(PolicyTest, RequestRateThatFallsWithCpuUseIsNoJob) {
  for (const double burst_seconds : {0.3, 2.0, 7.0}) {
    for (const int later_request_count : {0, 1, 4, 8}) {
      TraceReplay replay;
      replay.inputs.sessions.session_count = 8;
      const auto run_requests = [&](double seconds, int request_count) {
        replay.inputs.request_count = request_count;
        replay.Run(seconds, 0.02 * request_count);
      };
      run_requests(burst_seconds, 16);
      run_requests(2, later_request_count);
      EXPECT_EQ(replay.inputs.units, 2) << burst_seconds << " s, " << later_request_count << " requests";
    }
  }
}

TEST(PolicyTest, JobBesideSteadyRequestsIsNotHeld) {
  TraceReplay replay;
  replay.inputs.sessions.session_count = 8;
  replay.inputs.request_count = 8;
  replay.Run(2, 1.16);
  ASSERT_GT(replay.inputs.units, 4);
  replay.Run(0.3, 0.16);
  EXPECT_EQ(replay.inputs.units, 1);
}

TEST(PolicyTest, FrequentBurstsFromIdleAreHeld) {
  TraceReplay replay;
  replay.Run(600, [](double seconds) { return static_cast<int>(seconds) % 10 < 2 ? 4.0 : 0.0; });
  EXPECT_LE(replay.reversal_count, 2);
}

TEST(PolicyTest, IdleDatabaseShrinksDespiteLengthenedHold) {
  TraceReplay replay;
  replay.Run(60, 10.0);
  replay.decision.state.hold_doubling_count = 4;
  replay.Run(72, 0.0);
  replay.Run(1, 0.05);  // The shrink's own work.
  replay.Run(27, 0.0);
  EXPECT_EQ(replay.inputs.units, 1);
}

TEST(PolicyTest, SmallShrinkBeforePeakDoesNotLengthenHold) {
  TraceReplay replay;
  replay.Run(5, 0.4);
  replay.Run(60, 0.0);
  ASSERT_EQ(replay.inputs.units, 1);
  replay.Run(60, [](double seconds) { return (seconds - 65) / 12; });
  replay.Run(50, 0.0);
  EXPECT_EQ(replay.inputs.units, 1);
}

TEST(PolicyTest, BriefQueueDoesNotGrowLargeDatabase) {
  TraceReplay replay;
  replay.inputs.units = 24;
  replay.Run(10, 3.0);
  replay.Run(0.1, 20.0);
  replay.Run(10, 3.0);
  EXPECT_EQ(replay.inputs.units, 24);
}

TEST(PolicyTest, CacheDemandGrowsAsPoolFillsAndKeepsSize) {
  TraceReplay replay;
  replay.inputs.cache_units = 20;
  replay.Run(5, 0.1);
  EXPECT_EQ(replay.inputs.units, 1);
  replay.inputs.max_cache_growth_units = GetFillableUnits(32 * kMiB, /*misses_per_second=*/8000, UnitScale());
  replay.Run(0.1, 0.1);
  EXPECT_EQ(replay.inputs.units, 7);
  replay.inputs.max_cache_growth_units = 30;
  replay.Run(0.1, 0.1);
  EXPECT_EQ(replay.inputs.units, 20);
  replay.inputs.max_cache_growth_units = 0;
  replay.Run(100, 0.1);
  EXPECT_EQ(replay.inputs.units, 20);
}

TEST(PolicyTest, BoundsAndHostShortageApplyAtOnce) {
  TraceReplay replay;
  replay.inputs.min_units = 40;
  replay.Run(0.1, 0.1);
  EXPECT_EQ(replay.inputs.units, 40);
  replay.inputs.min_units = 1;
  replay.inputs.max_units = 8;
  replay.Run(0.1, 0.1);
  EXPECT_EQ(replay.inputs.units, 8);
  replay.inputs.is_host_short = true;
  replay.Run(0.1, 0.1);
  EXPECT_EQ(replay.inputs.units, 1);
}

TEST(PolicyTest, ShortHostTakesOnlyTheUnitsThatItLacks) {
  TraceReplay replay;
  replay.inputs.units = replay.inputs.cache_units = 20;
  replay.Run(10, 0.1);
  replay.inputs.cache_units = 1;
  replay.Run(5, 0.1);
  EXPECT_EQ(replay.decision.spare.needed_units, 1);
  EXPECT_EQ(replay.decision.spare.warm_units, 20);
  EXPECT_EQ(replay.decision.spare.last_needed_ns, 10 * kSecond);
  replay.inputs.is_host_short = true;
  replay.inputs.kept_units = 17;
  replay.Run(1, 0.1);
  EXPECT_EQ(replay.inputs.units, 17);
}

TEST(PolicyTest, IdleDatabaseDoesNotSettleWhileItsEstimateDecays) {
  TraceReplay replay;
  replay.inputs.units = replay.inputs.cache_units = 10;
  replay.inputs.has_working_set = true;
  replay.Run(60, 0.1);
  replay.Run(1, 0.0);
  EXPECT_FALSE(replay.decision.is_settled);
  replay.inputs.cache_units = 1;
  replay.inputs.memory_units = 3;
  replay.Run(60, 0.0);
  EXPECT_FALSE(replay.decision.is_settled);
  replay.inputs.has_working_set = false;
  replay.Run(1, 0.0);
  EXPECT_EQ(replay.inputs.units, 3);
  EXPECT_TRUE(replay.decision.is_settled);
}

// Returns how long after a load the size fell below the core, which is 40 of 60 units.
int MeasureCoreHoldSeconds(int64_t unit_mib, bool has_traffic_in_pause, int64_t hold_seconds = 30) {
  TraceReplay replay;
  replay.settings.hold_ns = hold_seconds * kSecond;
  replay.settings.refill_seconds_per_unit = GetRefillSecondsPerUnit({unit_mib * kMiB});
  replay.inputs.units = replay.inputs.cache_units = 60;
  replay.inputs.core_units = 40;
  replay.inputs.is_cache_used = true;
  replay.Run(40, 0.1);
  replay.inputs.cache_units = replay.inputs.core_units = 1;
  replay.inputs.is_cache_used = has_traffic_in_pause;
  int seconds = 0;
  for (; replay.inputs.units >= 40 && seconds < 1000; ++seconds) {
    EXPECT_LE(replay.inputs.units, seconds < hold_seconds + 5 ? 60 : 42);
    replay.Run(1, 0.1);
  }
  return seconds;
}

TEST(PolicyTest, CoreIsHeldInProportionToItsRefillTime) {
  EXPECT_NEAR(MeasureCoreHoldSeconds(8, /*has_traffic_in_pause=*/true), 33, 2);
  EXPECT_NEAR(MeasureCoreHoldSeconds(32, /*has_traffic_in_pause=*/true), 96, 2);
  EXPECT_NEAR(MeasureCoreHoldSeconds(512, /*has_traffic_in_pause=*/true), 300, 2);
  EXPECT_NEAR(MeasureCoreHoldSeconds(512, /*has_traffic_in_pause=*/false), 120, 2);
  EXPECT_LE(MeasureCoreHoldSeconds(512, /*has_traffic_in_pause=*/true, /*hold_seconds=*/0), 5);
}

TEST(PolicyTest, ScanDelaysShrinkForBoundedTime) {
  TraceReplay replay;
  replay.Run(60, 10.0);
  replay.inputs.is_scanning = true;
  replay.Run(200, 0.01);
  EXPECT_GE(replay.inputs.units, 58);
  TraceReplay endless_scan = replay;
  replay.inputs.is_scanning = false;
  replay.Run(20, 0.0);
  EXPECT_EQ(replay.inputs.units, 1);
  endless_scan.Run(140, 0.01);
  EXPECT_EQ(endless_scan.inputs.units, 1);
}

TEST(PolicyTest, UnpredictedMissesStopShrink) {
  TraceReplay replay;
  replay.inputs.units = 40;
  replay.Run(32, 0.1);
  const int units = replay.inputs.units;
  ASSERT_LT(units, 40);
  replay.inputs.excess_miss_ratio = 0.05;
  replay.Run(20, 0.1);
  EXPECT_EQ(replay.inputs.units, units);
}

TEST(DemandTest, MemoryUnitsInvertTheCap) {
  const UnitScale scale;
  for (int units = 1; units <= 100; ++units) {
    EXPECT_EQ(GetMemoryUnits(scale.GetMemoryCapBytes(units), scale), units);
    EXPECT_EQ(GetMemoryUnits(scale.GetMemoryCapBytes(units) + 1, scale), units + 1);
  }
}

TEST(DemandTest, LightTrafficDoesNotCountAsReturningWorkingSet) {
  const UnitScale scale{64 * kMiB};
  EXPECT_EQ(GetReturningUnits(464 * kMiB, 112 * kMiB, /*misses_per_second=*/35, scale), 0);
  EXPECT_EQ(GetReturningUnits(464 * kMiB, 336 * kMiB, /*misses_per_second=*/400, scale), 8);
}

TEST(DemandTest, SlowReadsJustifyLargerCache) {
  // Each unit saves 50 misses a second, which is 0.05 point.
  buffer::MissRatioCurve curve;
  curve.step_bytes = UnitScale().pool_bytes_per_unit;
  curve.accesses_per_second = 100'000;
  for (int units = 0; units <= 20; ++units) curve.misses_per_second.push_back(1000 - 50 * units);
  EXPECT_EQ(ChooseWorkingSetBytes(curve, UnitScale(), /*activity=*/1, 0.3 * kMillisecond), 0);
  EXPECT_GE(ChooseWorkingSetBytes(curve, UnitScale(), /*activity=*/1, 5.0 * kMillisecond),
            18 * curve.step_bytes);
}

TEST(DemandTest, OnlyRepeatedScansBelongToWorkingSet) {
  buffer::WorkingSetEstimator estimator(kGiB / page::kPageBytes);
  int64_t now_ns = 1000 * kSecond;
  int64_t access_count = 0;
  const auto scan = [&](int scan_count) {
    buffer::MissRatioCurve curve;
    for (int index = 0; index < scan_count; ++index) {
      for (page::PageId page_id = 1; page_id <= 96 * kMiB / page::kPageBytes; ++page_id) {
        now_ns += 80 * kMicrosecond;
        if (estimator.IsSampled(page_id)) access_count += estimator.RecordScanAccess(page_id, now_ns);
      }
      curve = estimator.GetCurve(now_ns, access_count);
    }
    return static_cast<double>(ChooseWorkingSetBytes(curve, UnitScale()));
  };
  EXPECT_EQ(scan(2), 0);
  EXPECT_NEAR(scan(5), 96 * kMiB, 15 * kMiB);
}

TEST(DemandTest, WorkingSetFollowsHotSetAndIgnoresColdTraffic) {
  buffer::WorkingSetEstimator estimator(kGiB / page::kPageBytes);
  std::mt19937_64 random(1);
  int64_t now_ns = 1000 * kSecond;
  int64_t access_count = 0;
  const auto run = [&](int seconds, int64_t hot_bytes, uint64_t cold_percent) {
    buffer::MissRatioCurve curve;
    for (int second = 0; second < seconds; ++second) {
      for (int step = 0; step < 100'000; ++step, ++access_count) {
        now_ns += 10 * kMicrosecond;
        const int64_t range_bytes = random() % 100 < cold_percent ? 4 * kGiB : hot_bytes;
        const auto page_id = static_cast<page::PageId>(1 + random() % (range_bytes / page::kPageBytes));
        if (estimator.IsSampled(page_id)) estimator.RecordAccess(page_id, now_ns);
      }
      curve = estimator.GetCurve(now_ns, access_count);
    }
    return static_cast<double>(ChooseWorkingSetBytes(curve, UnitScale()));
  };
  EXPECT_NEAR(run(20, 60 * kMiB, 1), 60 * kMiB, 9 * kMiB);
  EXPECT_NEAR(run(3, 300 * kMiB, 1), 300 * kMiB, 45 * kMiB);
  EXPECT_NEAR(run(400, 300 * kMiB, 5), 300 * kMiB, 45 * kMiB);
  EXPECT_NEAR(run(30, 60 * kMiB, 5), 60 * kMiB, 9 * kMiB);
}

}  // namespace
}  // namespace tusker::autoscaler
