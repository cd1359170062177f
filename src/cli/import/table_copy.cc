#include "cli/import/table_copy.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <atomic>
#include <future>
#include <mutex>
#include <set>

#include "common/checksum.h"

namespace tusker::cli {
namespace {

using bench::Connection;

constexpr char kByteOrderMark[] = "\xef\xbb\xbf";
constexpr char kEscapedByteOrderMark[] = R"(\357\273\277)";

// The largest first.
std::vector<std::string> ListRelations(Connection& source, char kind) {
  const bench::QueryResult rows = source.Execute(fmt::format(
      "SELECT c.oid::regclass FROM {} AND c.relkind = '{}' ORDER BY c.relpages DESC", kUserRelations, kind));
  std::vector<std::string> names(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row) names[row] = rows.GetText(row);
  return names;
}

// Independent of the order of the rows.
struct Digest {
  int64_t row_count = 0;
  uint64_t hash_sum = 0;
  std::vector<uint64_t> column_hash_sums;

  bool operator==(const Digest&) const = default;
};

using Fields = std::vector<absl::string_view>;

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

// Tusker escapes a byte order mark at the start of a value, and PostgreSQL does not.
uint64_t HashField(absl::string_view field) {
  const bool has_mark =
      absl::ConsumePrefix(&field, kByteOrderMark) || absl::ConsumePrefix(&field, kEscapedByteOrderMark);
  return HashBytes({field.data(), field.size()}) + (has_mark ? 1 : 0);
}

// Includes the generated columns, which the COPY of a table leaves out. The first field is a constant, so
// that a row without columns differs from one with an empty value.
Digest ReadTable(Connection& connection, const std::string& table,
                 absl::FunctionRef<void(const Fields&)> on_row) {
  StartCopy(connection, fmt::format("COPY (SELECT 0, * FROM {}) TO STDOUT", table), PGRES_COPY_OUT);
  Digest digest;
  Fields fields;
  char* row = nullptr;
  for (int size_bytes = 0; (size_bytes = PQgetCopyData(connection.GetHandle(), &row, /*async=*/0)) > 0;) {
    const std::unique_ptr<char, decltype(&PQfreemem)> owner(row, PQfreemem);
    const absl::string_view line(row, size_bytes - 1);
    fields.clear();
    for (const absl::string_view field : absl::StrSplit(line, '\t')) fields.push_back(field);
    fields.erase(fields.begin());
    ++digest.row_count;
    digest.column_hash_sums.resize(fields.size());
    uint64_t row_hash = 0;
    for (size_t index = 0; index < fields.size(); ++index) {
      const uint64_t hash = HashField(fields[index]);
      digest.column_hash_sums[index] += hash;
      row_hash = HashInteger(row_hash + hash);
    }
    digest.hash_sum += row_hash;
    on_row(fields);
  }
  FinishCopy(connection);
  return digest;
}

// `columns` has each one's name, and whether it is generated.
void FormatStoredFields(const bench::QueryResult& columns, const Fields& fields, std::string& line) {
  line.clear();
  for (int index = 0; index < columns.GetRowCount(); ++index) {
    if (columns.GetInteger(index, 1) == 0) absl::StrAppend(&line, fields.at(index), "\t");
  }
  if (!line.empty()) line.pop_back();
  line.push_back('\n');
  if (line.starts_with(kByteOrderMark)) line.replace(0, std::size(kByteOrderMark) - 1, kEscapedByteOrderMark);
}

std::string DescribeDifference(const bench::QueryResult& columns, const Digest& expected,
                               const Digest& actual) {
  if (actual.row_count == expected.row_count) {
    const auto mismatch = std::ranges::mismatch(expected.column_hash_sums, actual.column_hash_sums).in1;
    if (const int index = mismatch - expected.column_hash_sums.begin(); index < columns.GetRowCount()) {
      return fmt::format("the values of {}column {} differ from those of the source",
                         columns.GetInteger(index, 1) != 0 ? "generated " : "", columns.GetText(index, 0));
    }
  }
  return fmt::format("its {} rows differ from the {} of the source", actual.row_count, expected.row_count);
}

Digest CopyTable(Connection& source, Connection& target, const std::string& table,
                 const std::string& evaluation_settings) {
  // Waiting behind a schema change, which itself waits for BeginSnapshot's lock, would never end.
  source.Execute(fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE NOWAIT", table));
  const bench::QueryResult columns = source.ExecuteUnnamed(R"(
      SELECT quote_ident(attname), (coalesce(to_jsonb(a) ->> 'attgenerated', '') <> '')::int FROM pg_attribute a
      WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum)",
                                                           {table});
  StartCopy(target, fmt::format("{}COPY {} FROM STDIN", evaluation_settings, table), PGRES_COPY_IN);
  std::string line;
  Digest expected = ReadTable(source, "ONLY " + table, [&](const Fields& fields) {
    FormatStoredFields(columns, fields, line);
    RequireSuccess(target,
                   PQputCopyData(target.GetHandle(), line.data(), static_cast<int>(line.size())) == 1);
  });
  RequireSuccess(target, PQputCopyEnd(target.GetHandle(), nullptr) == 1);
  FinishCopy(target);
  if (const Digest actual = ReadTable(target, table, [](const Fields&) {}); actual != expected)
    throw std::runtime_error(DescribeDifference(columns, expected, actual));
  return expected;
}

// The routine of one table's constraint or generated column may have written to a table that was verified.
void RequireUnchangedTables(Connection& target, const std::vector<std::string>& tables,
                            const std::vector<Digest>& digests) {
  const bench::QueryResult calls = target.Execute(R"(
      SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND (classid = 'pg_constraint'::regclass
        OR classid = 'pg_attrdef'::regclass AND objid IN (SELECT d.oid FROM pg_attrdef d
          JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> '')) LIMIT 1)");
  if (calls.GetRowCount() == 0) return;
  for (size_t index = 0; index < tables.size(); ++index) {
    if (ReadTable(target, tables[index], [](const Fields&) {}) == digests[index]) continue;
    throw std::runtime_error(fmt::format(
        "nothing was imported, because the routine of a constraint or generated column changes table {} when "
        "the rows are loaded. Make that constraint NOT VALID in the source, or replace it with a trigger",
        tables[index]));
  }
}

}  // namespace

std::unique_ptr<Connection> OpenEvaluationSession(const std::string& url) {
  auto connection = std::make_unique<Connection>(url);
  // Older servers lack some of the timeouts.
  connection->Execute(R"(
      SET statement_timeout = 0; SET lock_timeout = 0;
      SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings
      WHERE name IN ('transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout');
      SET client_encoding = 'UTF8'; SET standard_conforming_strings = on; SET row_security = off;
      SET client_min_messages = warning)");
  return connection;
}

std::unique_ptr<Connection> OpenImportSession(const std::string& url) {
  std::unique_ptr<Connection> connection = OpenEvaluationSession(url);
  connection->Execute(R"(
      SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET TimeZone = 'UTC'; SET extra_float_digits = 3;
      SET bytea_output = hex; SET check_function_bodies = off;
      SELECT pg_catalog.set_config('search_path', '', false))");
  return connection;
}

std::string BeginSnapshot(Connection& source) {
  for (;; source.Execute("ROLLBACK")) {
    const std::vector<std::string> tables = ListTables(source);
    std::string sql = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;";
    for (const std::string& table : tables) sql += fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE;", table);
    std::string snapshot = source.Execute(sql + "SELECT pg_export_snapshot()").GetText();
    // A table that was created since the first list is not locked.
    const std::set<std::string> locked_tables(tables.begin(), tables.end());
    if (std::ranges::all_of(ListTables(source),
                            [&](const auto& table) { return locked_tables.contains(table); }))
      return snapshot;
  }
}

CopyTotals CopyTables(Connection& source, const CopyOptions& options) {
  const std::vector<std::string> tables = ListTables(source);
  const int table_count = static_cast<int>(tables.size());
  std::atomic<int> next_index = 0;
  std::atomic<int64_t> row_count = 0;
  std::vector<Digest> digests(tables.size());
  std::mutex source_mutex;
  // Another session counts the rows, so that a read which misses some cannot confirm itself.
  const auto count_source_rows = [&](const std::string& table) {
    const std::lock_guard lock(source_mutex);
    return source.Execute("SELECT count(*) FROM ONLY " + table).GetInteger();
  };
  const auto copy_remaining_tables = [&] {
    const std::unique_ptr<Connection> reader = OpenImportSession(options.source_url);
    const std::unique_ptr<Connection> writer = OpenImportSession(options.target_url);
    reader->Execute(fmt::format(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{}'", options.snapshot));
    for (int index = next_index++; index < table_count; index = next_index++) {
      try {
        digests[index] = CopyTable(*reader, *writer, tables[index], options.evaluation_settings);
        const int64_t copied_count = digests[index].row_count;
        if (const int64_t expected_count = count_source_rows(tables[index]); copied_count != expected_count)
          throw std::runtime_error(
              fmt::format("{} rows were read, and the source has {}", copied_count, expected_count));
        fmt::print(stderr, "{}: {} rows copied and verified\n", tables[index], copied_count);
        row_count += copied_count;
      } catch (const std::runtime_error& error) {
        next_index = table_count;
        throw std::runtime_error(fmt::format("table {}: {}", tables[index], error.what()));
      }
    }
  };
  std::vector<std::future<void>> jobs(std::min(options.job_count, table_count));
  for (std::future<void>& job : jobs) job = std::async(std::launch::async, copy_remaining_tables);
  for (std::future<void>& job : jobs) job.get();
  RequireUnchangedTables(*OpenImportSession(options.target_url), tables, digests);
  return {table_count, row_count};
}

std::vector<std::string> ListTables(Connection& source) { return ListRelations(source, 'r'); }

std::vector<std::string> ListSequences(Connection& source) { return ListRelations(source, 'S'); }

void CopySequences(Connection& source, Connection& target) {
  for (const std::string& name : ListSequences(source)) {
    const bench::QueryResult state = source.Execute("SELECT last_value, is_called FROM " + name);
    target.ExecuteUnnamed("SELECT setval($1::regclass, $2, $3)",
                          {name, state.GetText(0, 0), state.GetText(0, 1)});
  }
}

}  // namespace tusker::cli
