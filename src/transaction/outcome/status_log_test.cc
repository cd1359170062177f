#include "transaction/outcome/status_log.h"

#include <gtest/gtest.h>

#include "btree/tree.h"
#include "buffer/mini_transaction.h"
#include "common/units.h"
#include "transaction/root_page.h"
#include "volume/testing/memory_volume.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kHourNs = 3600 * kSecond;

struct ManualClock : io::Clock {
  int64_t GetMonotonicNs() const override { return monotonic_ns; }
  int64_t GetWallTimeUs() const override { return wall_time_us; }

  int64_t monotonic_ns = 0;
  int64_t wall_time_us = 0;
};

class StatusLogTest : public testing::Test {
 protected:
  StatusLogTest() {
    {
      buffer::MiniTransaction mini_transaction(pool_);
      btree::Tree::CreateAt(mini_transaction, kStatusTree);
      mini_transaction.WriteValue<TransactionId>(mini_transaction.Latch(kRootPage), kFinishedLimitOffset,
                                                 UINT32_MAX);
    }
    Reopen();
    first_id_ = CommitTransaction();
  }

  void Reopen() {
    transactions_.emplace(16, memory_);
    log_.emplace(pool_, *transactions_, clock_).Open(/*finished_limit=*/UINT32_MAX);
  }

  TransactionId CommitTransaction() {
    const StatusLog::Assignment assignment = log_->AllocateId();
    log_->Commit(assignment);
    SettleTransactions();
    return assignment.id;
  }

  void SettleTransactions() { transactions_->Prune(std::array{Snapshot{UINT64_MAX, UINT64_MAX}}); }

  // Pages expire when another one is created.
  void FillPageAfter(int64_t delay_ns) {
    clock_.monotonic_ns += delay_ns;
    for (const Lsn previous_lsn = log_->GetReservationLsn(); log_->GetReservationLsn() == previous_lsn;) {
      transactions_->SetOutcome(log_->AllocateId().id, Outcome::Kind::kActive, {Outcome::Kind::kRolledBack});
      SettleTransactions();
    }
  }

  ManualClock clock_;
  memory::Accountant accountant_;
  ShardedReservation memory_{accountant_, memory::Consumer::kTransactions};
  volume::MemoryVolume volume_;
  buffer::BufferPool pool_{volume_, accountant_, {.limit_bytes = 32 * kMiB}};
  std::optional<TransactionTable> transactions_;
  std::optional<StatusLog> log_;
  TransactionId first_id_ = 0;
};

TEST_F(StatusLogTest, OutcomeSurvivesJumpsOfTheWallClock) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    clock_.wall_time_us += 72 * kHourNs / kMicrosecond;
    Reopen();
    CommitTransaction();
  }
  EXPECT_EQ(log_->GetStatus(first_id_), TransactionStatus::kCommitted);
}

TEST_F(StatusLogTest, OutcomeExpiresAfterAMeasuredDay) {
  Reopen();
  FillPageAfter(26 * kHourNs);
  FillPageAfter(0);
  EXPECT_EQ(log_->GetStatus(first_id_), TransactionStatus::kCommitted);
  FillPageAfter(2 * kHourNs);
  EXPECT_EQ(log_->GetStatus(first_id_), TransactionStatus::kExpired);
}

}  // namespace
}  // namespace tusker::transaction
