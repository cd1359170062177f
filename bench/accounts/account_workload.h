// Point reads and increments on one table, with a hot set whose size and position the scenario chooses.
#pragma once

#include <atomic>
#include <functional>

#include "bench/load/shared_memory.h"
#include "bench/load/workload.h"
#include "bench/report.h"

namespace tusker::bench {

inline constexpr int64_t kAccountsPerPage = 20;

// Creates and loads the table with `table_bytes` of rows, unless an earlier run did. Returns their number of
// pages. `random_share` of each row's padding is random letters, which LZ4 cannot compress.
int64_t PrepareAccounts(const std::string& url, int64_t table_bytes, double random_share = 0);

// A statement that modifies each of the table's last `page_count` pages, in rows that the workload never
// uses.
std::string MakePageModificationSql(int64_t table_page_count, int64_t page_count);

struct AccessPattern {
  int64_t hot_bytes = 0;         // Its pages are drawn by a Zipf law with exponent 0.8.
  int64_t hot_offset_bytes = 0;  // Where the hot set starts in the table.
  double write_share = 0;
  // The shares that are uniform over the whole table.
  double cold_read_share = 0.01;
  double cold_write_share = 0.01;
};

// Every answer is compared with the highest balance that was acknowledged for its row, so a stale page fails
// it.
class AccountWorkload final : public Workload {
 public:
  using PatternFunction = std::function<AccessPattern(double time_seconds)>;

  // Scans the table.
  AccountWorkload(const std::string& url, int64_t page_count, PatternFunction get_pattern);

  std::vector<std::pair<std::string, std::string>> ListStatements() const override;
  void RunTransaction(TransactionContext& context) override;

  // After the load: the balances have risen by exactly the acknowledged increments.
  void CheckResults(const std::string& url, Report& report) const;

 private:
  int64_t DrawAccount(TransactionContext& context, const AccessPattern& pattern) const;

  const int64_t page_count_;
  const PatternFunction get_pattern_;
  const int64_t initial_total_;
  SharedArray<std::atomic<int64_t>> increment_count_;
  SharedArray<std::atomic<int32_t>> acknowledged_balances_;  // By id.
};

}  // namespace tusker::bench
