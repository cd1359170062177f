#include "agent/host_budget.h"

#include <gtest/gtest.h>

#include <random>

namespace tusker::agent {
namespace {

using control::DatabaseId;
using control::kWholeCap;
using Ids = std::set<DatabaseId>;
using Sizes = std::map<DatabaseId, int>;

constexpr int64_t kAmpleBytes = 1024 * kGiB;

class HostBudgetTest : public testing::Test {
 protected:
  void Reserve(HostBudget& budget, DatabaseId id, int min_units, int scheduled_units = 0) const {
    control::Assignment assignment{.database_id = id, .min_units = min_units};
    if (scheduled_units > 0) assignment.schedules = {{.end_time_us = 1, .units = scheduled_units}};
    budget.SetReservation(assignment, 0);
  }
  void RequestUnits(HostBudget& budget, DatabaseId id, int held_units, int requested_units) {
    budget.SetRequest(id, {held_units, requested_units, held_units > 1 ? kWholeCap : kInitialMemoryBytes},
                      now_ns_ += kMillisecond);
  }
  void HoldMemory(HostBudget& budget, DatabaseId id, int64_t bytes, bool needs_memory) {
    budget.SetRequest(id, {1, 1, bytes, needs_memory}, now_ns_ += kMillisecond);
  }

  int64_t now_ns_ = 100 * kSecond;
};

TEST_F(HostBudgetTest, SharesScarceUnitsEqually) {
  HostBudget budget({20, kAmpleBytes});
  RequestUnits(budget, 1, 1, 64);
  RequestUnits(budget, 2, 1, 64);
  RequestUnits(budget, 3, 1, 3);
  EXPECT_EQ(budget.Distribute().size(), 3);
  EXPECT_EQ(budget.GetShare(1).held_units, 10);
  EXPECT_EQ(budget.GetShare(2).held_units, 10);
  EXPECT_EQ(budget.GetShare(3).held_units, 3);
  EXPECT_EQ(budget.GetShortage().units, 108);
  EXPECT_EQ(budget.PlanShrinks(), Sizes());
}

TEST_F(HostBudgetTest, TakesOnlyMissingUnitsColdestFirst) {
  HostBudget budget({37, kAmpleBytes});
  for (const DatabaseId id : {1, 2}) RequestUnits(budget, id, 8, 8);
  RequestUnits(budget, 3, 20, 20);
  std::map<DatabaseId, control::UnitDemand> demands = {
      {1, {.needed_units = 1, .warm_units = 1, .last_needed_ns = 90 * kSecond}},
      {2, {.needed_units = 3, .warm_units = 1, .last_needed_ns = 20 * kSecond}},
      {3, {.needed_units = 20, .warm_units = 20}}};
  RequestUnits(budget, 4, 5, 8);
  EXPECT_EQ(budget.PlanReleases(demands), (Sizes{{2, 5}}));
  RequestUnits(budget, 4, 5, 12);
  const Sizes releases = budget.PlanReleases(demands);
  EXPECT_EQ(releases, (Sizes{{1, 6}, {2, 3}}));
  EXPECT_TRUE(budget.PlanShrinks().contains(3));
  EXPECT_EQ(budget.AssumeSizes(releases).PlanShrinks(), Sizes());
}

TEST_F(HostBudgetTest, WarmCacheGivesWayToCpuButNotToAnotherCache) {
  HostBudget budget({14, kAmpleBytes});
  RequestUnits(budget, 1, 8, 8);
  RequestUnits(budget, 2, 8, 12);
  std::map<DatabaseId, control::UnitDemand> demands = {
      {1, {.needed_units = 1, .warm_units = 7}},
      {2, {.needed_units = 8, .warm_units = 8, .grows_for_cache = true}}};
  EXPECT_EQ(budget.PlanReleases(demands), (Sizes{{1, 7}}));
  demands[2].grows_for_cache = false;
  EXPECT_EQ(budget.PlanReleases(demands), (Sizes{{1, 4}}));
}

TEST_F(HostBudgetTest, ScheduleGivesWayToResumingSessions) {
  HostBudget budget({10, kAmpleBytes});
  Reserve(budget, 1, 1, /*scheduled_units=*/10);
  RequestUnits(budget, 1, 10, 10);
  budget.SetRequest(
      2, {.held_units = 2, .requested_units = 6, .held_memory_bytes = kWholeCap, .state_units = 6}, now_ns_);
  budget.Distribute();
  EXPECT_EQ(budget.PlanShrinks(), Sizes({{1, 6}}));
  RequestUnits(budget, 2, 2, 2);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).GetReservedUnits(), 10);
}

TEST_F(HostBudgetTest, BusyNeighborGivesItsCacheToResumingSessions) {
  HostBudget budget({100, 220 * kMiB});
  Reserve(budget, 1, /*min_units=*/10);
  budget.SetRequest(1, {.held_units = 10, .requested_units = 10, .held_memory_bytes = 170 * kMiB}, now_ns_);
  budget.SetRequest(2, {.requested_units = 6, .held_memory_bytes = 50 * kMiB, .state_units = 6}, now_ns_);
  budget.Distribute();
  const std::map<DatabaseId, int64_t> expected_limits = {{1, 220 * kMiB - UnitScale().GetMemoryCapBytes(6)}};
  EXPECT_EQ(budget.PlanMemoryLimits(budget.PlanShrinks()), expected_limits);
}

TEST_F(HostBudgetTest, ReservesOneRequirementAtATime) {
  HostBudget budget({8, kAmpleBytes});
  const auto require_units = [&](DatabaseId id, int held_units, int required_units) {
    budget.SetRequest(id, {held_units, 7, kWholeCap, false, required_units}, now_ns_ += kMillisecond);
  };
  require_units(1, 5, 7);
  require_units(2, 5, 7);
  budget.ReserveRequirement(now_ns_);
  EXPECT_EQ(budget.PlanShrinks(), Sizes({{2, 3}}));

  // The second cannot give up its units, so the first must. If that cannot either, the choice stays.
  for (int second = 0; second < 5; ++second) budget.ReserveRequirement(now_ns_ += kSecond);
  EXPECT_EQ(budget.PlanShrinks(), Sizes({{1, 3}}));
  for (int second = 0; second < 10; ++second) {
    budget.ReserveRequirement(now_ns_ += kSecond);
    EXPECT_EQ(budget.PlanShrinks(), Sizes({{1, 3}}));
  }
  require_units(1, 3, 7);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 3);
  EXPECT_EQ(budget.GetShare(2).held_units, 7);
}

TEST_F(HostBudgetTest, DoesNotReserveARequirementThatCannotBeMet) {
  HostBudget budget({8, kAmpleBytes});
  Reserve(budget, 2, 4);
  RequestUnits(budget, 2, 6, 6);
  budget.SetRequest(1, {4, 8, kWholeCap, false, /*required_units=*/8}, now_ns_);
  budget.ReserveRequirement(now_ns_);
  EXPECT_EQ(budget.GetShare(1).GetReservedUnits(), 1);
  EXPECT_EQ(budget.GetMaxCapBytes(1), UnitScale().GetMemoryCapBytes(9));
}

TEST_F(HostBudgetTest, KeepsReservedUnitsForTheirDatabase) {
  HostBudget budget({20, kAmpleBytes});
  Reserve(budget, 1, 16);
  RequestUnits(budget, 2, 1, 64);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(2).held_units, 6);
  RequestUnits(budget, 1, 1, 16);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 16);
  EXPECT_EQ(budget.GetShare(1).GetBytes(), kInitialMemoryBytes);
}

TEST_F(HostBudgetTest, NeverGrantsUnitsThatAnotherComputeStillHolds) {
  HostBudget budget({20, kAmpleBytes});
  RequestUnits(budget, 2, 19, 19);
  Reserve(budget, 1, 1, 16);
  EXPECT_EQ(budget.PlanShrinks(), (Sizes{{2, 6}}));
  RequestUnits(budget, 1, 1, 16);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 3);
  RequestUnits(budget, 2, 6, 19);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 16);
  EXPECT_EQ(budget.GetShare(2).held_units, 6);
}

TEST_F(HostBudgetTest, ScheduleGoesBeforeAMinimumThatOverbooksTheHost) {
  HostBudget budget({16, kAmpleBytes});
  Reserve(budget, 1, 12);
  RequestUnits(budget, 1, 12, 12);
  Reserve(budget, 2, 1, 12);
  budget.Distribute();
  EXPECT_EQ(budget.PlanShrinks(), (Sizes{{1, 6}}));
  RequestUnits(budget, 1, 6, 12);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 6);
  Reserve(budget, 2, 1);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 12);
}

TEST_F(HostBudgetTest, OthersMakeUpForADatabaseThatCannotShrink) {
  HostBudget budget({20, kAmpleBytes});
  RequestUnits(budget, 1, 12, 12);
  RequestUnits(budget, 2, 6, 6);
  Reserve(budget, 3, 1, 7);
  RequestUnits(budget, 3, 5, 7);
  EXPECT_EQ(budget.PlanShrinks(), (Sizes{{1, 10}}));
  for (int second = 0; second < 5; ++second) budget.ReserveRequirement(now_ns_ += kSecond);
  EXPECT_EQ(budget.PlanShrinks(), (Sizes{{1, 10}, {2, 4}}));
}

TEST_F(HostBudgetTest, ScheduleTakesMemoryFromTheLargestGrantsAtMinimumSize) {
  HostBudget budget({64, UnitScale().GetMemoryCapBytes(8) + 70 * kMiB});
  HoldMemory(budget, 1, 50 * kMiB, false);
  HoldMemory(budget, 2, 40 * kMiB, false);
  HoldMemory(budget, 3, 10 * kMiB, false);
  EXPECT_TRUE(budget.PlanMemoryLimits({}).empty());
  Reserve(budget, 4, 1, 8);
  EXPECT_EQ(budget.PlanMemoryLimits({}), (std::map<DatabaseId, int64_t>{{1, 30 * kMiB}, {2, 30 * kMiB}}));
}

TEST_F(HostBudgetTest, TakesOnlyWhatALateRequesterLacks) {
  HostBudget budget({36, kAmpleBytes});
  for (DatabaseId id = 1; id <= 9; ++id) RequestUnits(budget, id, 5, 10);
  RequestUnits(budget, 10, 1, 10);
  EXPECT_EQ(budget.PlanShrinks(), (Sizes{{7, 4}, {8, 4}, {9, 4}}));
}

TEST_F(HostBudgetTest, GrantsUnitsOnlyWithTheirMemory) {
  HostBudget budget({64, UnitScale().GetMemoryCapBytes(8) + UnitScale().GetMemoryCapBytes(4)});
  Reserve(budget, 1, 1, 8);
  RequestUnits(budget, 2, 1, 64);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(2).held_units, 4);
  RequestUnits(budget, 1, 1, 8);
  budget.Distribute();
  EXPECT_EQ(budget.GetShare(1).held_units, 8);
  EXPECT_EQ(budget.GetGranted().bytes, budget.GetBudget().bytes);
}

TEST_F(HostBudgetTest, GrantsMemoryInOrderOfRequest) {
  HostBudget budget({64, 80 * kMiB});
  for (const DatabaseId id : {3, 1, 2}) HoldMemory(budget, id, 6 * kMiB, true);
  EXPECT_EQ(budget.Distribute(), Ids{3});
  EXPECT_EQ(budget.GetShare(3).held_memory_bytes, kWholeCap);
  EXPECT_EQ(budget.Distribute(), Ids());
  HoldMemory(budget, 3, 8 * kMiB, false);
  EXPECT_EQ(budget.Distribute(), Ids{1});
}

TEST_F(HostBudgetTest, DoublesLargeGrantsWhileWholeCapStaysFree) {
  HostBudget budget({64, 8 * kGiB});
  const auto request_memory = [&](DatabaseId id, int64_t held_bytes) {
    budget.SetReservation({.database_id = id, .pool_bytes_per_unit = 1600 * kMiB}, 0);
    HoldMemory(budget, id, held_bytes, true);
    budget.Distribute();
    return budget.GetShare(id).held_memory_bytes;
  };
  EXPECT_EQ(request_memory(1, 6 * kMiB), 70 * kMiB);
  EXPECT_EQ(request_memory(1, 70 * kMiB), 140 * kMiB);
  DatabaseId id = 2;
  while (request_memory(id, 6 * kMiB) == 70 * kMiB) ++id;
  EXPECT_GT(id, 60);
  EXPECT_EQ(budget.GetShare(id).held_memory_bytes, kWholeCap);
}

TEST_F(HostBudgetTest, GrantsWhatIsLeftIfNobodyWillReturnMemory) {
  HostBudget budget({64, 64 * kMiB});
  HoldMemory(budget, 1, 40 * kMiB, false);
  HoldMemory(budget, 2, 6 * kMiB, true);
  EXPECT_EQ(budget.Distribute(), Ids{2});
  EXPECT_EQ(budget.GetShare(2).GetBytes(), 24 * kMiB);
}

TEST_F(HostBudgetTest, RandomRequestsNeverExceedTheBudget) {
  HostBudget budget({40, 900 * kMiB});
  std::mt19937 random(1);
  const auto draw = [&](int limit) { return static_cast<int>(random() % limit); };
  for (DatabaseId id = 1; id <= 20; ++id) Reserve(budget, id, 1 + draw(2));
  for (int step = 0; step < 20000; ++step) {
    const DatabaseId id = 1 + draw(20);
    HostBudget::Request request = budget.GetShare(id);
    request.held_units = 1 + draw(request.held_units);
    request.requested_units = 1 + draw(3) * draw(10);
    if (draw(2) == 0)
      request.held_memory_bytes = std::min(budget.GetShare(id).GetBytes(), (6 + draw(20)) * kMiB);
    request.needs_memory = draw(2) == 0;
    budget.SetRequest(id, request, now_ns_ += kMillisecond);
    if (draw(20) == 0) Reserve(budget, id, 1 + draw(2), draw(2) * draw(8));
    budget.Distribute();
    ASSERT_LE(budget.GetGranted().units, 40);
    ASSERT_LE(budget.GetGranted().bytes, 900 * kMiB);
    for (const auto& [shrunk_id, units] : budget.PlanShrinks())
      ASSERT_GE(units, budget.GetShare(shrunk_id).GetReservedUnits());
  }
}

}  // namespace
}  // namespace tusker::agent
