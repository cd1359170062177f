#include "cli/import/source_changes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <fmt/core.h>

#include <algorithm>

#include "cli/import/source_privileges.h"
#include "cli/import/table_copy.h"

namespace tusker::cli {
namespace {

using bench::Connection;
using ValuesByName = std::map<std::string, std::string>;

// A further round follows only writes that rolled back, or that the statistics counted late.
constexpr int kMaxRoundCount = 10;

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

ValuesByName ReadWriteCounts(Connection& source) {
  return ReadPairs(source, fmt::format(R"(
      SELECT c.oid::regclass,
        pg_stat_get_tuples_inserted(c.oid) + pg_stat_get_tuples_updated(c.oid) + pg_stat_get_tuples_deleted(c.oid)
      FROM {} AND c.relkind = 'r')",
                                       kUserRelations));
}

// The import's snapshot and locks keep each row version that it has seen in place. So every write changes the
// set of visible tuple identifiers.
std::string ReadTableDigest(Connection& source, const std::string& table) {
  return source.Execute("SELECT (count(*), sum(hashtext(ctid::text))) FROM ONLY " + table).GetText();
}

// Changes whenever a transaction that wrote ends, in any database. Empty on a standby, where it may not.
std::string ReadTransactionState(Connection& source) {
  return source.Execute("SELECT CASE WHEN NOT pg_is_in_recovery() THEN txid_current_snapshot() END")
      .GetText();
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
  // Waiting behind a schema change, which itself waits for the locks of `source_`, would never end.
  current->Execute("SET lock_timeout = '3s'");
  std::string compared_state = ReadTransactionState(source_);
  ValuesByName compared_write_counts;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (auto change = FindOpenWrite(*current)) return change;
    if (auto change = FindDifference(sequence_states_, ReadSequenceStates(*current))) return change;
    const ValuesByName write_counts = ReadWriteCounts(*current);
    const std::string snapshot = BeginSnapshot(*current);
    const std::string state = ReadTransactionState(*current);
    if (std::exchange(compared_state, state) == state && !state.empty()) return std::nullopt;
    const SchemaDump schema = DumpSchema(url_, snapshot);
    if (auto change =
            FindDifference(definitions, ReadDefinitions(*current, schema, ReadRestrictions(*current))))
      return change;
    // The scans can take long, so the next round repeats those of the tables that were written meanwhile.
    if (write_counts == compared_write_counts) return std::nullopt;
    for (const auto& [table, write_count] : write_counts) {
      if (std::exchange(compared_write_counts[table], write_count) != write_count &&
          ReadTableDigest(*current, table) != ReadTableDigest(source_, table))
        return fmt::format("the rows of TABLE {} have changed", table);
    }
    current->Execute("COMMIT");
  }
  return "transactions keep writing to its tables";
}

}  // namespace tusker::cli
