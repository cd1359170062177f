#include "memory/accountant.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/error.h"
#include "common/units.h"
#include "memory/arena.h"

namespace tusker::memory {
namespace {

class TestCache final : public Reclaimer {
 public:
  TestCache(Accountant& accountant, int64_t bytes) : reservation(accountant, Consumer::kPlans) {
    reservation.Grow(bytes);
  }
  int64_t Reclaim(int64_t bytes) override {
    bytes = std::min(bytes, reservation.GetBytes());
    reservation.Shrink(bytes);
    return bytes;
  }

  Reservation reservation;
};

TEST(AccountantTest, ReclaimsInOrderAndOnlyWhatIsMissing) {
  Accountant accountant(22 * kMiB);
  TestCache first(accountant, 4 * kMiB);
  TestCache second(accountant, 16 * kMiB);
  accountant.AddReclaimer(&second, 2);
  accountant.AddReclaimer(&first, 1);
  Reservation sort(accountant, Consumer::kOperators);
  EXPECT_FALSE(sort.TryGrow(6 * kMiB));
  EXPECT_FALSE(sort.TryGrowOrReclaim(100 * kMiB));
  EXPECT_EQ(first.reservation.GetBytes(), 4 * kMiB);
  EXPECT_TRUE(sort.TryGrowOrReclaim(6 * kMiB));
  EXPECT_EQ(first.reservation.GetBytes(), 0);
  EXPECT_EQ(second.reservation.GetBytes(), 14 * kMiB);
}

TEST(AccountantTest, GrowWaitsForLargerCapAndFailsPastMaximum) {
  Accountant accountant;
  accountant.SetCap(10 * kMiB, 100 * kMiB);
  accountant.SetShortageHandler([&] {
    EXPECT_EQ(accountant.GetWaitingBytes(), 50 * kMiB);
    accountant.SetCap(100 * kMiB, 100 * kMiB);
  });
  Reservation parser(accountant, Consumer::kParser);
  parser.Grow(50 * kMiB);
  EXPECT_THROW(parser.Grow(50 * kMiB), Error);
  EXPECT_EQ(accountant.GetWaitingBytes(), 0);
  EXPECT_EQ(accountant.GetUsedBytes(), 50 * kMiB);
}

TEST(AccountantTest, AsksOnceBeforeItExceedsTheGrant) {
  Accountant accountant(52 * kMiB);
  int request_count = 0;
  accountant.SetGrantHandler([&] { ++request_count; });
  accountant.SetGrant(6 * kMiB);
  Reservation sort(accountant, Consumer::kOperators);
  EXPECT_TRUE(sort.TryGrow(6 * kMiB));
  EXPECT_EQ(request_count, 0);
  EXPECT_FALSE(sort.TryGrow(1));
  EXPECT_FALSE(sort.TryGrowOrReclaim(1));
  EXPECT_EQ(request_count, 1);
  accountant.SetGrant(Accountant::kUnlimited);
  EXPECT_TRUE(sort.TryGrow(20 * kMiB));
  accountant.SetGrant(6 * kMiB);
  EXPECT_EQ(request_count, 2);
}

TEST(AccountantTest, MeasuresByChargedBytesDespiteReleases) {
  Accountant accountant;
  int measurement_count = 0;
  accountant.SetMeasureHandler([&](int64_t /*pending_bytes*/) {
    ++measurement_count;
    accountant.SetMeasureInterval(10 * kKiB);
  });
  accountant.SetMeasureInterval(10 * kKiB);
  for (int step = 0; step < 101; ++step) Reservation(accountant, Consumer::kOperators).Grow(kKiB);
  EXPECT_EQ(measurement_count, 10);
}

TEST(ArenaTest, ChargesBlocksAndRunsDestructors) {
  Accountant accountant;
  const auto shared = std::make_shared<int>();
  {
    Arena arena(accountant, Consumer::kOperators);
    arena.New<std::shared_ptr<int>>(shared);
    arena.Allocate(kMiB);
    EXPECT_GT(accountant.GetUsedBytes(), kMiB);
    arena.Reset();
    EXPECT_EQ(shared.use_count(), 1);
    EXPECT_LE(accountant.GetUsedBytes(), 4 * kKiB);
  }
  EXPECT_EQ(accountant.GetUsedBytes(), 0);
}

}  // namespace
}  // namespace tusker::memory
