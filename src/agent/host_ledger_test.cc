#include "control/host_ledger.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::control {
namespace {

class HostLedgerTest : public testing::Test {
 protected:
  ~HostLedgerTest() override { std::filesystem::remove_all(directory_); }

  void Publish(const HostLedger& ledger) {
    io::RunOnFiber(thread_.GetLoop(),
                   [&] { EXPECT_TRUE(PublishHostLedger(io::GetSystemDisk(), directory_, ledger).ok()); });
  }
  int Claim(DatabaseId id, int held_units, int requested_units) {
    int units = 0;
    io::RunOnFiber(thread_.GetLoop(), [&] {
      units = ClaimUnits(io::GetSystemDisk(), directory_, {id, {}, held_units, requested_units}).value_or(-1);
    });
    return units;
  }

  const std::string directory_ = testing::TempDir() + "host-ledger-" + std::to_string(getpid());
  io::LoopThread thread_{"ledger"};
};

TEST_F(HostLedgerTest, ClaimsShareTheFreeUnitsAndLeaveReservations) {
  Publish({.version = 1, .free_units = 6, .free_bytes = kGiB, .entries = {{3, 5, kInitialMemoryBytes, 5}}});
  EXPECT_EQ(Claim(1, 1, 5), 5);
  EXPECT_EQ(Claim(2, 1, 5), 3);
  EXPECT_EQ(Claim(3, 1, 1), 1);
  EXPECT_EQ(Claim(2, 3, 5), 3);
  EXPECT_EQ(Claim(3, 1, 8), 5);
  EXPECT_EQ(Claim(1, 2, 2), 2);
  EXPECT_EQ(Claim(2, 3, 9), 6);
}

TEST_F(HostLedgerTest, ReturnedUnitsAreNotTakenTwice) {
  Publish({.version = 1,
           .free_units = 2,
           .free_bytes = kGiB,
           .entries = {{1, 7, UnitScale().GetMemoryCapBytes(7)}}});
  EXPECT_EQ(Claim(1, 1, 1), 1);
  EXPECT_EQ(Claim(2, 1, 7), 7);
  EXPECT_EQ(Claim(1, 1, 7), 3);
}

TEST_F(HostLedgerTest, ClaimNeedsItsWholeCapAndEndsWithItsVersion) {
  const int64_t free_bytes = UnitScale().GetMemoryCapBytes(4) - kInitialMemoryBytes;
  Publish({.version = 1, .free_units = 100, .free_bytes = free_bytes});
  EXPECT_EQ(Claim(1, 1, 8), 4);
  EXPECT_EQ(Claim(2, 1, 8), 1);
  Publish({.version = 2, .free_units = 100, .free_bytes = free_bytes});
  EXPECT_EQ(Claim(2, 1, 8), 4);
}

}  // namespace
}  // namespace tusker::control
