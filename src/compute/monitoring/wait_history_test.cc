#include "compute/monitoring/wait_history.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace tusker::compute {
namespace {

TEST(WaitHistoryTest, StatementsThatDifferInConstantsShareRow) {
  WaitHistory history;
  history.AddTime(1, "SELECT 1", io::WaitEvent::kLock, 1);
  history.AddTime(2, "select 'secret'", io::WaitEvent::kLock, 2);
  history.AddTime(WaitHistory::kPeriodUs, "SELECT 1", io::WaitEvent::kLock, 4);
  ASSERT_EQ(history.GetRows().size(), 2U);
  EXPECT_EQ(history.GetRows()[0].seconds, 3);
  EXPECT_EQ(history.GetRows()[0].statement->text, "SELECT $1");
}

TEST(WaitHistoryTest, MemoryIsBoundedAndLatestPeriodKeepsAllTime) {
  constexpr int kPeriodCount = 100;
  constexpr int kStatementCount = 200;
  for (const bool repeats_statements : {false, true}) {
    WaitHistory history;
    for (int index = 0; index < kPeriodCount * kStatementCount; ++index) {
      const std::string text =
          "TABLE t" + std::to_string(repeats_statements ? index % kStatementCount : index);
      history.AddTime(index / kStatementCount * WaitHistory::kPeriodUs, text, io::WaitEvent::kQuorum, 1);
    }
    EXPECT_LE(history.GetRows().size(), WaitHistory::kMaxRowCount);
    EXPECT_LT(history.EstimateBytes(), 512 * kKiB);
    float seconds = 0;
    for (const WaitHistory::Row& row : history.GetRows()) {
      if (row.start_time_us == (kPeriodCount - 1) * WaitHistory::kPeriodUs) seconds += row.seconds;
    }
    EXPECT_EQ(seconds, kStatementCount);
  }
}

}  // namespace
}  // namespace tusker::compute
