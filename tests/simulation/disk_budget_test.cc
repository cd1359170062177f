#include "storage/scheduling/disk_budget.h"

#include <gtest/gtest.h>

#include "tests/simulation/simulated_disk.h"

namespace tusker::simulation {
namespace {

TEST(DiskBudgetTest, ANodeWith24Of252GigabytesFreeCanUse20) {
  constexpr uint64_t kGigabyte = 1'000'000'000;
  for (const storage::DiskShare& floor : {storage::kSlicePagesFloor, storage::kSeedingFloor,
                                          storage::kDatabaseGrowthFloor, storage::kWholePagesFloor})
    EXPECT_LE(floor.ComputeBytes(252 * kGigabyte), 4 * kGigabyte);
}

TEST(DiskBudgetTest, AFloorIsAFractionOfASmallDisk) {
  Generator generator(0);
  SimulatedDisk disk(generator);
  const storage::DiskBudget budget(disk, "/");
  disk.SetCapacity(100 * kMiB);
  EXPECT_EQ(budget.GetAvailableBytes(storage::kSlicePagesFloor), 95 * kMiB);
  EXPECT_TRUE(budget.CheckRoom(storage::kSlicePagesFloor).ok());
  disk.SetFull(true);
  EXPECT_EQ(budget.GetAvailableBytes(storage::kSlicePagesFloor), 0);
  EXPECT_TRUE(absl::IsResourceExhausted(budget.CheckRoom(storage::kSlicePagesFloor)));
}

TEST(DiskBudgetTest, TheSmallestUnarchivedLogsAreGuaranteed) {
  Generator generator(0);
  SimulatedDisk disk(generator);
  const storage::DiskBudget budget(disk, "/");
  const storage::RetentionOptions options{.max_bytes = 200};
  EXPECT_EQ(budget.ComputeGuaranteedLogBytes(options, {60, 40}), INT64_MAX);
  EXPECT_EQ(budget.ComputeGuaranteedLogBytes(options, {5000, 10, 20}), 70);
  EXPECT_EQ(budget.ComputeGuaranteedLogBytes(options, {5000, 80}), 80);
  EXPECT_EQ(budget.ComputeGuaranteedLogBytes(options, {40, 40, 40, 10}), 39);
}

}  // namespace
}  // namespace tusker::simulation
