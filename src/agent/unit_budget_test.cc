#include "agent/unit_budget.h"

#include <gtest/gtest.h>

namespace tusker::agent {
namespace {

TEST(UnitBudgetTest, SharesScarceUnitsEqually) {
  UnitBudget budget(20);
  budget.SetRequest(1, 1, 64);
  budget.SetRequest(2, 1, 64);
  budget.SetRequest(3, 1, 3);
  EXPECT_EQ(budget.Distribute().size(), 3);
  EXPECT_EQ(budget.GetGrantedUnits(1), 10);
  EXPECT_EQ(budget.GetGrantedUnits(2), 10);
  EXPECT_EQ(budget.GetGrantedUnits(3), 3);
  EXPECT_TRUE(budget.HasUnmetRequest());
}

TEST(UnitBudgetTest, KeepsReservedUnitsForTheirDatabase) {
  UnitBudget budget(20);
  budget.SetReservation(1, 16);
  budget.SetRequest(2, 1, 64);
  budget.Distribute();
  EXPECT_EQ(budget.GetGrantedUnits(2), 6);
  budget.SetRequest(1, 1, 16);
  budget.Distribute();
  EXPECT_EQ(budget.GetGrantedUnits(1), 16);
}

TEST(UnitBudgetTest, NeverGrantsUnitsThatAnotherComputeStillHolds) {
  UnitBudget budget(20);
  budget.SetRequest(2, 19, 19);
  budget.SetReservation(1, 16);
  budget.SetRequest(1, 1, 16);
  budget.Distribute();
  EXPECT_EQ(budget.GetGrantedUnits(1), 3);
  EXPECT_EQ(budget.ListShrinkCandidates(), std::vector<control::DatabaseId>{2});
  budget.SetRequest(2, 2, 2);
  budget.Distribute();
  EXPECT_EQ(budget.GetGrantedUnits(1), 16);
  EXPECT_FALSE(budget.HasUnmetRequest());
}

}  // namespace
}  // namespace tusker::agent
