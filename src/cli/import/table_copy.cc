#include "cli/import/table_copy.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <atomic>
#include <future>

#include "common/checksum.h"

namespace tusker::cli {
namespace {

using bench::Connection;

// The relations that pg_dump creates.
constexpr char kUserRelations[] = R"(
    pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' AND NOT EXISTS (
      SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))";

// The largest first.
bench::QueryResult ListTables(Connection& source) {
  return source.Execute(fmt::format(
      "SELECT c.oid::regclass FROM {} AND c.relkind = 'r' ORDER BY c.relpages DESC", kUserRelations));
}

// Independent of the order of the rows.
struct Digest {
  int64_t row_count = 0;
  uint64_t hash_sum = 0;

  bool operator==(const Digest&) const = default;
};

void RequireSuccess(Connection& connection, bool has_succeeded) {
  if (!has_succeeded) throw std::runtime_error(PQerrorMessage(connection.GetHandle()));
}

void StartCopy(Connection& connection, const std::string& sql, ExecStatusType expected_status) {
  const bench::QueryResult result(PQexec(connection.GetHandle(), sql.c_str()));
  RequireSuccess(connection, PQresultStatus(result.Get()) == expected_status);
}

void FinishCopy(Connection& connection) {
  while (PGresult* result = PQgetResult(connection.GetHandle()))
    RequireSuccess(connection, PQresultStatus(bench::QueryResult(result).Get()) == PGRES_COMMAND_OK);
}

// COPY leaves out generated columns in both directions.
Digest ReadTable(Connection& connection, const std::string& table,
                 absl::FunctionRef<void(const char* row, int size_bytes)> on_row) {
  StartCopy(connection, fmt::format("COPY {} TO STDOUT", table), PGRES_COPY_OUT);
  Digest digest;
  char* row = nullptr;
  for (int size_bytes = 0; (size_bytes = PQgetCopyData(connection.GetHandle(), &row, /*async=*/0)) > 0;) {
    const std::unique_ptr<char, decltype(&PQfreemem)> owner(row, PQfreemem);
    ++digest.row_count;
    digest.hash_sum += HashBytes({row, static_cast<size_t>(size_bytes)});
    on_row(row, size_bytes);
  }
  FinishCopy(connection);
  return digest;
}

int64_t CopyTable(Connection& source, Connection& target, const std::string& table) {
  // Waiting behind a schema change, which itself waits for BeginSnapshot's lock, would never end.
  source.Execute(fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE NOWAIT", table));
  StartCopy(target, fmt::format("COPY {} FROM STDIN", table), PGRES_COPY_IN);
  const Digest expected = ReadTable(source, table, [&](const char* row, int size_bytes) {
    RequireSuccess(target, PQputCopyData(target.GetHandle(), row, size_bytes) == 1);
  });
  RequireSuccess(target, PQputCopyEnd(target.GetHandle(), nullptr) == 1);
  FinishCopy(target);
  if (const Digest actual = ReadTable(target, table, [](const char*, int) {}); actual != expected) {
    throw std::runtime_error(
        fmt::format("its {} rows differ from the {} of the source", actual.row_count, expected.row_count));
  }
  fmt::print(stderr, "{}: {} rows copied and verified\n", table, expected.row_count);
  return expected.row_count;
}

}  // namespace

std::unique_ptr<Connection> OpenImportSession(const std::string& url) {
  auto connection = std::make_unique<Connection>(url);
  connection->Execute(R"(
      SET client_encoding = 'UTF8'; SET standard_conforming_strings = on; SET DateStyle = 'ISO, MDY';
      SET IntervalStyle = postgres; SET TimeZone = 'UTC'; SET extra_float_digits = 3; SET bytea_output = hex;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
      SET row_security = off; SET check_function_bodies = off; SET client_min_messages = warning;
      SELECT pg_catalog.set_config('search_path', '', false))");
  return connection;
}

std::string BeginSnapshot(Connection& source) {
  const bench::QueryResult tables = ListTables(source);
  std::string sql = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;";
  for (int index = 0; index < tables.GetRowCount(); ++index)
    sql += fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE;", tables.GetText(index));
  return source.Execute(sql + "SELECT pg_export_snapshot()").GetText();
}

CopyTotals CopyTables(Connection& source, const CopyOptions& options) {
  const bench::QueryResult tables = ListTables(source);
  std::atomic<int> next_index = 0;
  std::atomic<int64_t> row_count = 0;
  const auto copy_remaining_tables = [&] {
    const std::unique_ptr<Connection> reader = OpenImportSession(options.source_url);
    const std::unique_ptr<Connection> writer = OpenImportSession(options.target_url);
    reader->Execute(fmt::format(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{}'", options.snapshot));
    for (int index = next_index++; index < tables.GetRowCount(); index = next_index++) {
      try {
        row_count += CopyTable(*reader, *writer, tables.GetText(index));
      } catch (const std::runtime_error& error) {
        next_index = tables.GetRowCount();
        throw std::runtime_error(fmt::format("table {}: {}", tables.GetText(index), error.what()));
      }
    }
  };
  std::vector<std::future<void>> jobs(std::min(options.job_count, tables.GetRowCount()));
  for (std::future<void>& job : jobs) job = std::async(std::launch::async, copy_remaining_tables);
  for (std::future<void>& job : jobs) job.get();
  return {tables.GetRowCount(), row_count};
}

void CopySequences(Connection& source, Connection& target) {
  const bench::QueryResult sequences =
      source.Execute(fmt::format("SELECT c.oid::regclass FROM {} AND c.relkind = 'S'", kUserRelations));
  for (int index = 0; index < sequences.GetRowCount(); ++index) {
    const std::string name = sequences.GetText(index);
    const bench::QueryResult state = source.Execute("SELECT last_value, is_called FROM " + name);
    target.ExecuteUnnamed("SELECT setval($1::regclass, $2, $3)",
                          {name, state.GetText(0, 0), state.GetText(0, 1)});
  }
}

}  // namespace tusker::cli
