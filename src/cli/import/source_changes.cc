#include "cli/import/source_changes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <fmt/core.h>

#include <algorithm>
#include <chrono>

#include "cli/import/source_privileges.h"
#include "cli/import/table_copy.h"

namespace tusker::cli {
namespace {

using bench::Connection;
using ValuesByName = std::map<std::string, std::string>;

// A further round follows only a commit that may belong to another database, or to a temporary table.
constexpr int kMaxRoundCount = 5;
constexpr auto kWaiterCheckInterval = std::chrono::seconds(1);

ValuesByName ReadPairs(Connection& source, const std::string& sql) {
  const bench::QueryResult rows = source.Execute(sql);
  ValuesByName values;
  for (int row = 0; row < rows.GetRowCount(); ++row) values[rows.GetText(row, 0)] += rows.GetText(row, 1);
  return values;
}

ValuesByName ReadDefinitions(Connection& source, const SchemaDump& schema,
                             const std::vector<SchemaObject>& restrictions) {
  ValuesByName definitions = ReadPairs(source, R"(
      SELECT 'a default setting', s::text FROM pg_db_role_setting s
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
      UNION SELECT 'the number of large objects', count(*)::text FROM pg_largeobject_metadata ORDER BY 2)");
  for (const auto* objects : {&schema.before_data, &schema.after_data, &restrictions}) {
    // The last object of a dump has other trailing whitespace.
    for (const SchemaObject& object : *objects)
      absl::StrAppend(&definitions[object.description], absl::StripTrailingAsciiWhitespace(object.sql));
  }
  return definitions;
}

ValuesByName ReadSequenceStates(Connection& source) {
  ValuesByName states;
  for (const std::string& name : ListSequences(source))
    states["SEQUENCE " + name] = source.Execute("SELECT (last_value, is_called) FROM " + name).GetText();
  return states;
}

// The import's snapshot and locks keep each row version that it has seen in place. So every write changes the
// set of visible tuple identifiers.
std::string ReadTableDigest(Connection& source, const std::string& table) {
  return source.Execute("SELECT (count(*), sum(hashtext(ctid::text))) FROM ONLY " + table).GetText();
}

// Changes with every definition, also that of a temporary table, but not by VACUUM or ANALYZE.
ValuesByName ReadCatalogDigests(Connection& source) {
  ValuesByName digests = ReadPairs(source, R"(
      SELECT oid::regclass, '' FROM pg_class
      WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND relname NOT LIKE 'pg_statistic%'
        AND (NOT relisshared OR relname IN ('pg_database', 'pg_db_role_setting'))
        AND has_table_privilege(oid, 'SELECT'))");
  for (auto& [table, digest] : digests) digest = ReadTableDigest(source, table);
  return digests;
}

// Changes whenever a transaction that wrote ends, in any database. Empty if it may not: a standby does not
// list the running transactions between xmin and xmax.
std::string ReadTransactionState(Connection& source) {
  const bench::QueryResult state = source.Execute(R"(
      SELECT CASE WHEN NOT pg_is_in_recovery() OR txid_snapshot_xmin(s) = txid_snapshot_xmax(s) THEN s END
      FROM txid_current_snapshot() s)");
  return state.GetText();
}

// Returns a session that excludes writers from `tables`. Returns null on a standby, without the privilege, or
// after a lock timeout.
std::unique_ptr<Connection> TryLockTables(const std::string& url, const std::vector<std::string>& tables) {
  std::unique_ptr<Connection> holder = OpenImportSession(url);
  std::string sql = "SET lock_timeout = '3s'; BEGIN;";
  for (const std::string& table : tables) sql += fmt::format("LOCK TABLE {} IN SHARE MODE;", table);
  try {
    holder->Execute(sql);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
  return holder;
}

std::optional<std::string> FindDifference(const ValuesByName& expected, const ValuesByName& actual) {
  ValuesByName differences;
  std::ranges::set_symmetric_difference(expected, actual, std::inserter(differences, differences.end()));
  if (differences.empty()) return std::nullopt;
  return differences.begin()->first + " has changed";
}

std::optional<std::string> FindOpenWrite(Connection& source) {
  const bench::QueryResult tables = source.Execute(fmt::format(R"(
      SELECT c.oid::regclass FROM {} AND c.relkind = 'r' AND c.oid IN (
        SELECT relation FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')))",
                                                               kUserRelations));
  if (tables.GetRowCount() == 0) return std::nullopt;
  return fmt::format("an open transaction writes to TABLE {}", tables.GetText());
}

std::optional<std::string> FindChangedTable(Connection& source, Connection& current,
                                            const std::vector<std::string>& tables) {
  auto check_time = std::chrono::steady_clock::now();
  for (const std::string& table : tables) {
    if (ReadTableDigest(current, table) != ReadTableDigest(source, table))
      return fmt::format("the rows of TABLE {} have changed", table);
    // A writer that waits behind TryLockTables need not wait for the remaining tables.
    if (std::chrono::steady_clock::now() - check_time < kWaiterCheckInterval) continue;
    if (auto change = FindOpenWrite(current)) return change;
    check_time = std::chrono::steady_clock::now();
  }
  return std::nullopt;
}

}  // namespace

SourceChangeDetector::SourceChangeDetector(Connection& source, std::string url,
                                           std::vector<SchemaObject> restrictions)
    : source_(source),
      url_(std::move(url)),
      restrictions_(std::move(restrictions)),
      sequence_states_(ReadSequenceStates(source)) {}

std::optional<std::string> SourceChangeDetector::FindChange(const SchemaDump& copied_schema) {
  const ValuesByName definitions = ReadDefinitions(source_, copied_schema, restrictions_);
  const std::unique_ptr<Connection> current = OpenImportSession(url_);
  const std::unique_ptr<Connection> latest = OpenImportSession(url_);  // Never in a transaction block.
  // Waiting behind a schema change, which itself waits for the locks of `source_`, would never end.
  for (Connection* session : {current.get(), latest.get()}) session->Execute("SET lock_timeout = '3s'");
  const std::vector<std::string> tables = ListTables(source_);
  // Of the last snapshot that is known to equal the copy.
  std::string compared_state = ReadTransactionState(source_);
  ValuesByName compared_catalog;
  std::unique_ptr<Connection> lock_holder;
  for (int round = 0;; ++round) {
    if (auto change = FindOpenWrite(*latest)) return change;
    if (auto change = FindDifference(sequence_states_, ReadSequenceStates(*latest))) return change;
    if (!compared_state.empty() && ReadTransactionState(*latest) == compared_state) return std::nullopt;
    if (lock_holder != nullptr && ReadCatalogDigests(*latest) == compared_catalog)
      return FindOpenWrite(*latest);
    if (round == kMaxRoundCount) {
      return "its server keeps committing, perhaps in other databases. To rule out a write to this one, the "
             "URL "
             "must name the primary and a user who may lock every table";
    }
    // The first round finds a running application without blocking it.
    if (round > 0 && lock_holder == nullptr) lock_holder = TryLockTables(url_, tables);
    const std::string snapshot = BeginSnapshot(*current);
    compared_state = ReadTransactionState(*current);
    if (lock_holder != nullptr) compared_catalog = ReadCatalogDigests(*current);
    const SchemaDump schema = DumpSchema(url_, snapshot);
    if (auto change =
            FindDifference(definitions, ReadDefinitions(*current, schema, ReadRestrictions(*current))))
      return change;
    if (auto change = FindChangedTable(source_, *current, tables)) return change;
    current->Execute("COMMIT");
  }
}

}  // namespace tusker::cli
