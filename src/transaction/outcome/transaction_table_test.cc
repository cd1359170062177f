#include "transaction/outcome/transaction_table.h"

#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <random>

#include "common/units.h"

namespace tusker::transaction {
namespace {

using Kind = Outcome::Kind;

constexpr TransactionId kMaxId = std::numeric_limits<TransactionId>::max();

class TransactionTableTest : public testing::Test {
 protected:
  memory::Accountant accountant_;
  ShardedReservation memory_{accountant_, memory::Consumer::kTransactions};
};

TEST_F(TransactionTableTest, OutcomesSurviveEveryResize) {
  TransactionTable table(/*min_slot_count=*/4, memory_);
  table.Initialize(/*first_id=*/1, {});
  std::mt19937_64 random(1);
  std::map<TransactionId, Lsn> commit_lsns;  // Zero while active.
  std::vector<TransactionId> active_ids;
  for (Lsn lsn = 1; lsn <= 1500; ++lsn) {
    if (random() % 40 == 0) table.ResizeRing(size_t{1} << random() % 6);
    if (active_ids.empty() || random() % 100 < 52) {
      commit_lsns[active_ids.emplace_back(table.TryAllocateId(kMaxId))] = 0;
    } else {
      std::swap(active_ids[random() % active_ids.size()], active_ids.back());
      table.SetOutcome(active_ids.back(), Kind::kActive, {Kind::kCommitted, lsn});
      commit_lsns[active_ids.back()] = lsn;
      active_ids.pop_back();
    }
    std::vector<TransactionId> expected_ids;
    for (const auto& [id, commit_lsn] : commit_lsns) {
      const Outcome outcome = table.GetOutcome(id);
      ASSERT_EQ(outcome.kind, commit_lsn == 0 ? Kind::kActive : Kind::kCommitted) << id;
      ASSERT_EQ(outcome.lsn, commit_lsn) << id;
      if (commit_lsn == 0) expected_ids.push_back(id);
    }
    std::vector<TransactionId> unfinished_ids;
    table.VisitUnfinishedIds({1, table.GetNextId()}, lsn,
                             [&](IdRange range) { unfinished_ids.push_back(range.begin); });
    ASSERT_EQ(unfinished_ids, expected_ids);
  }
}

TEST_F(TransactionTableTest, TheRingIsChargedAtItsCurrentSize) {
  TransactionTable table(/*min_slot_count=*/8192, memory_);
  table.Initialize(/*first_id=*/1, {});
  const int64_t min_bytes = accountant_.GetUsedBytes();
  table.ResizeRing(1000);
  EXPECT_EQ(accountant_.GetUsedBytes() - min_bytes, 4 * kMiB - 128 * kKiB);
  table.ResizeRing(0);
  EXPECT_EQ(accountant_.GetUsedBytes(), min_bytes);
}

}  // namespace
}  // namespace tusker::transaction
