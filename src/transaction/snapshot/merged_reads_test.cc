#include "transaction/snapshot/merged_reads.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace tusker::transaction {
namespace {

TEST(MergedReadsTest, LogIsDroppedOnlyWhenItExceedsItsShareOfTheCap) {
  constexpr int64_t kCapBytes = 256 * kMiB;
  memory::Accountant accountant(kCapBytes);
  ShardedReservation memory(accountant, memory::Consumer::kTransactions);
  MergedReadPool pool(accountant, memory);
  const MergedReads reads(pool);
  while (reads.FindLog()->TryAllocateRecord(1000) != nullptr) {
  }
  EXPECT_LT(std::abs(accountant.GetUsedBytes(memory::Consumer::kTransactions) - kCapBytes / 32), 64 * kKiB);
  accountant.Reclaim(kCapBytes);
  EXPECT_NE(reads.FindLog(), nullptr);
  accountant.SetTargetCap(kCapBytes / 2);
  accountant.Reclaim(kCapBytes);
  EXPECT_EQ(reads.FindLog(), nullptr);
  EXPECT_LT(accountant.GetUsedBytes(memory::Consumer::kTransactions), 64 * kKiB);
}

}  // namespace
}  // namespace tusker::transaction
