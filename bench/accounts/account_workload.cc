#include "bench/accounts/account_workload.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "common/checksum.h"
#include "common/units.h"

namespace tusker::bench {
namespace {

constexpr int64_t kPageBytes = 8 * kKiB;
// Makes kAccountsPerPage rows fill a page.
constexpr size_t kPaddingBytes = 350;
// Spreads the hottest pages over the hot set.
constexpr int64_t kScatterPrime = 1'000'003;

int64_t GetToken(int64_t id) { return static_cast<int64_t>(HashInteger(id) >> 33); }

int64_t ReadTotal(const std::string& url) {
  return Connection(url).Execute("SELECT sum(balance) FROM accounts").GetInteger();
}

}  // namespace

int64_t PrepareAccounts(const std::string& url, int64_t table_bytes, double random_share) {
  const int64_t page_count = table_bytes / kPageBytes;
  const int64_t row_count = page_count * kAccountsPerPage;
  Connection connection(url);
  connection.Execute(
      "CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY, token int NOT NULL, balance int NOT NULL, "
      "audit_count int NOT NULL, padding text NOT NULL)");
  const int64_t loaded_count =
      connection.Execute("SELECT coalesce(max(id) + 1, 0) FROM accounts").GetInteger();
  if (loaded_count < row_count) {
    fmt::print(stderr, "Loading {} accounts.\n", row_count - loaded_count);
    std::string padding(kPaddingBytes, 'p');
    std::minstd_rand random(loaded_count + 1);
    connection.CopyRows("COPY accounts FROM STDIN", loaded_count, row_count - 1,
                        [&](int64_t id, std::string& output) {
                          std::generate_n(padding.begin(), static_cast<size_t>(random_share * kPaddingBytes),
                                          [&] { return static_cast<char>('a' + random() % 26); });
                          fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}\t{}\t0\t0\t{}\n"), id,
                                         GetToken(id), padding);
                        });
  }
  return page_count;
}

std::string MakePageModificationSql(int64_t table_page_count, int64_t page_count) {
  return fmt::format(
      "UPDATE accounts SET audit_count = audit_count + 1 WHERE id >= {} AND id < {} AND id % {} = 0",
      (table_page_count - page_count) * kAccountsPerPage, table_page_count * kAccountsPerPage,
      kAccountsPerPage);
}

AccountWorkload::AccountWorkload(const std::string& url, int64_t page_count, PatternFunction get_pattern)
    : page_count_(page_count),
      get_pattern_(std::move(get_pattern)),
      initial_total_(ReadTotal(url)),
      acknowledged_balances_(page_count * kAccountsPerPage) {}

std::vector<std::pair<std::string, std::string>> AccountWorkload::ListStatements() const {
  return {{"read", "SELECT token, balance FROM accounts WHERE id = $1"},
          {"increment", "UPDATE accounts SET balance = balance + 1 WHERE id = $1 RETURNING token, balance"}};
}

int64_t AccountWorkload::DrawAccount(TransactionContext& context, const AccessPattern& pattern) const {
  int64_t page = 0;
  if (context.DrawChance(context.is_write ? pattern.cold_write_share : pattern.cold_read_share)) {
    page = context.DrawUniform(0, page_count_ - 1);
  } else {
    // The inverse of the continuous distribution with density rank ^ -0.8, from rank 1.
    const int64_t hot_page_count = pattern.hot_bytes / kPageBytes;
    const double root =
        std::uniform_real_distribution<double>(1, std::pow(hot_page_count + 1, 0.2))(context.random);
    const auto rank = static_cast<int64_t>(std::pow(root, 5));
    page = (pattern.hot_offset_bytes / kPageBytes + rank * kScatterPrime % hot_page_count) % page_count_;
  }
  return page * kAccountsPerPage + context.DrawUniform(1, kAccountsPerPage - 1);
}

void AccountWorkload::RunTransaction(TransactionContext& context) {
  const AccessPattern pattern = get_pattern_(context.time_seconds);
  context.is_write = context.DrawChance(pattern.write_share);
  const int64_t id = DrawAccount(context, pattern);
  const int32_t known_balance = acknowledged_balances_[id];
  const QueryResult result =
      context.connection.ExecutePrepared(context.is_write ? "increment" : "read", {std::to_string(id)});
  if (context.is_write) ++increment_count_[0];
  if (result.GetRowCount() != 1 || result.GetInteger(0, 0) != GetToken(id)) {
    throw WrongAnswer(fmt::format("account {} is missing or has another account's token", id));
  }
  const auto balance = static_cast<int32_t>(result.GetInteger(0, 1));
  if (balance < known_balance + context.is_write) {
    throw WrongAnswer(
        fmt::format("account {} has balance {} after {} was acknowledged", id, balance, known_balance));
  }
  RaiseToAtLeast(acknowledged_balances_[id], balance);
}

void AccountWorkload::CheckResults(const std::string& url, Report& report) const {
  const int64_t stored_count = ReadTotal(url) - initial_total_;
  report.AddCheck("the stored increments are the acknowledged ones", stored_count == increment_count_[0],
                  fmt::format("{} stored, {} acknowledged", stored_count, increment_count_[0].load()));
}

}  // namespace tusker::bench
