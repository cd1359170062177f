#include "cli/import/source_indexes.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "cli/import/table_copy.h"

namespace tusker::cli {
namespace {

using bench::Connection;

constexpr char kZoneProblem[] =
    "depends on the time zone, and the source cannot show under which it was written";

// The first two are 26 hours apart, so every date differs in one of them. A condition on the hour may hold in
// only one of those in between.
std::vector<std::string> ListOtherZones() {
  std::vector<std::string> zones = {"Etc/GMT-14", "Etc/GMT+12", "Asia/Kathmandu"};
  for (int hours = -13; hours <= 11; ++hours) zones.push_back(fmt::format("Etc/GMT{:+}", hours));
  return zones;
}

struct RoutineIndex {
  std::string name;
  std::string plan_name;  // As EXPLAIN prints it.
  std::string table;
  std::string predicate;
  std::vector<std::string> keys;

  // The planner cannot match this condition with the predicate, so it does not take the rows from the index.
  // `condition` is evaluated only on rows that satisfy the predicate.
  std::string FormatEvaluatedRows(std::string_view condition = "true") const {
    return fmt::format("ONLY {} WHERE CASE WHEN {} THEN {} ELSE false END", table, predicate, condition);
  }
};

// The copy builds no other access method's index, except for an exclusion constraint.
std::vector<RoutineIndex> ListRoutineIndexes(Connection& source) {
  const bench::QueryResult rows = source.Execute(R"(
      SELECT format('%I.%I', nspname, relname), quote_ident(relname), indrelid::regclass,
        coalesce(pg_get_expr(indpred, indrelid), 'true'),
        format('(%s)', pg_get_indexdef(indexrelid, number::int, false)) || coalesce((
          SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation
          WHERE oid = collation_oid), '')
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_namespace n ON n.oid = relnamespace
        JOIN pg_am a ON a.oid = relam, unnest(indcollation::oid[]) WITH ORDINALITY keys (collation_oid, number)
      WHERE indisvalid AND (indisexclusion OR amname IN ('btree', 'hash', 'brin')) AND EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
          AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass))
      ORDER BY 1, number)");
  std::vector<RoutineIndex> indexes;
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    if (indexes.empty() || indexes.back().name != rows.GetText(row, 0))
      indexes.push_back(
          {rows.GetText(row, 0), rows.GetText(row, 1), rows.GetText(row, 2), rows.GetText(row, 3)});
    indexes.back().keys.emplace_back(rows.GetText(row, 4));
  }
  return indexes;
}

// Returns a query that looks up each distinct key in the index, and has a row if one finds other rows than
// evaluation does. `null_flags` has a "1" for each key column that is null, and selects the keys.
std::string FormatLookupQuery(const RoutineIndex& index, std::string_view null_flags) {
  std::string columns;
  std::string group_numbers;
  std::string evaluated_conditions = "true";
  std::string lookup_conditions;
  for (size_t column = 0; column < index.keys.size(); ++column) {
    const std::string& key = index.keys[column];
    const bool is_null = null_flags[column] == '1';
    columns += fmt::format("{} AS key_{}, ", key, column);
    group_numbers += fmt::format("{}{}", column == 0 ? "" : ", ", column + 1);
    evaluated_conditions += fmt::format(" AND num_nulls({}) = {}", key, null_flags[column]);
    lookup_conditions +=
        fmt::format(" AND {} {}", key, is_null ? "IS NULL" : fmt::format("= tusker_keys.key_{}", column));
  }
  // The subquery names the outer digest, so that it is a SubPlan even if every key is null.
  return fmt::format(R"(
      SELECT FROM (SELECT {} sum(hashtext(ctid::text)) AS digest FROM {} GROUP BY {} OFFSET 0) tusker_keys
      WHERE (SELECT sum(hashtext(ctid::text)) IS DISTINCT FROM tusker_keys.digest FROM ONLY {} WHERE {}{})
      LIMIT 1)",
                     columns, index.FormatEvaluatedRows(evaluated_conditions), group_numbers, index.table,
                     index.predicate, lookup_conditions);
}

// Whether the plan of `query` scans the index, and leaves none of the scan's conditions to evaluation.
// With `is_lookup`, only the scans of its subplan count.
bool IsAnsweredByIndex(Connection& source, const RoutineIndex& index, const std::string& query,
                       bool is_lookup) {
  const bench::QueryResult plan = source.Execute("EXPLAIN (COSTS OFF) " + query);
  bool is_in_subplan = !is_lookup;
  bool has_scan = false;
  for (int row = 0; row < plan.GetRowCount(); ++row) {
    const std::string_view line = plan.GetText(row);
    if (has_scan && line.find("Filter: ") != std::string_view::npos) return false;
    is_in_subplan = is_in_subplan || line.ends_with("SubPlan 1");
    has_scan = has_scan ||
               (is_in_subplan && line.find(" using " + index.plan_name + " on ") != std::string_view::npos);
  }
  return has_scan;
}

// Returns nothing if lookups cannot show it, because the planner prefers another index or this one's operator
// class has no equality.
std::optional<bool> HasEvaluatedEntries(Connection& source, const RoutineIndex& index) {
  const bench::QueryResult null_flags =
      source.Execute(fmt::format("SELECT DISTINCT concat(num_nulls({})) FROM {}",
                                 absl::StrJoin(index.keys, "), num_nulls("), index.FormatEvaluatedRows()));
  for (int row = 0; row < null_flags.GetRowCount(); ++row) {
    const std::string query = FormatLookupQuery(index, null_flags.GetText(row));
    if (!IsAnsweredByIndex(source, index, query, /*is_lookup=*/true)) return std::nullopt;
    if (source.Execute(query).GetRowCount() > 0) return false;
  }
  // A partial index can also have entries of rows that its predicate now excludes.
  const std::string count_query =
      fmt::format("SELECT count(*) FROM ONLY {} WHERE {}", index.table, index.predicate);
  if (source
          .Execute(fmt::format("SELECT (({}) = (SELECT count(*) FROM {}))::int", count_query,
                               index.FormatEvaluatedRows()))
          .GetInteger() == 0)
    return false;
  // Without a key to look up, only count_query can have read the index.
  if (null_flags.GetRowCount() == 0 && !IsAnsweredByIndex(source, index, count_query, /*is_lookup=*/false))
    return std::nullopt;
  return true;
}

// Each zone gets a session of its own, because a routine's cached plan keeps the values of its literals.
bool DependsOnTimeZone(const std::string& url, const std::string& snapshot, const RoutineIndex& index) {
  const auto read_digest = [&](const std::string& zone) -> std::string {
    const std::unique_ptr<Connection> source = OpenEvaluationSession(url);
    if (!zone.empty()) source->Execute(fmt::format("SET TimeZone = '{}'", zone));
    // The text of a timestamptz would depend on the zone by itself.
    return source
        ->Execute(fmt::format(R"(
        BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{}'; SET lock_timeout = '3s';
        SELECT sum(hashtext(md5(record_send(ROW(ctid, {}))))) FROM {})",
                              snapshot, absl::StrJoin(index.keys, ", "), index.FormatEvaluatedRows()))
        .GetText();
  };
  const std::string digest = read_digest("");
  return std::ranges::any_of(ListOtherZones(),
                             [&](const std::string& zone) { return read_digest(zone) != digest; });
}

[[noreturn]] void ThrowIndexError(std::string_view name, std::string_view problem) {
  throw std::runtime_error(fmt::format(
      "nothing was imported, because index {} {}. Add the application's settings to the URL, as in "
      "?options=-cTimeZone%3DEurope/Berlin, or run REINDEX on the source if the routine has changed",
      name, problem));
}

}  // namespace

std::set<std::string> ListIndexNames(Connection& connection) {
  const bench::QueryResult rows = connection.Execute(R"(
      SELECT format('%I.%I', nspname, relname)
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_namespace n ON n.oid = relnamespace)");
  std::set<std::string> names;
  for (int row = 0; row < rows.GetRowCount(); ++row) names.emplace(rows.GetText(row));
  return names;
}

std::vector<std::string> CompareSourceIndexes(const std::string& url,
                                              const std::set<std::string>& index_names) {
  const std::unique_ptr<Connection> source = OpenEvaluationSession(url);
  // Waiting behind a schema change, which itself waits for BeginSnapshot's lock, would never end.
  source->Execute(R"(
      SET lock_timeout = '3s'; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexscan = on;
      SET enable_indexonlyscan = off; SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'jit')");
  source->Execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  const bench::QueryResult zone =
      source->Execute("SELECT setting, (source = 'client')::int FROM pg_settings WHERE name = 'TimeZone'");
  std::vector<std::string> unverified_names;
  const std::string snapshot = source->Execute("SELECT pg_export_snapshot()").GetText();
  source->Execute("SAVEPOINT comparison");
  for (const RoutineIndex& index : ListRoutineIndexes(*source)) {
    if (!index_names.contains(index.name)) continue;
    std::optional<bool> has_entries;
    try {
      has_entries = HasEvaluatedEntries(*source, index);
    } catch (const bench::SqlError&) {
      // The user may lack a privilege, or a key's type an equality.
      source->Execute("ROLLBACK TO comparison");
    }
    if (has_entries == false)
      ThrowIndexError(
          index.name,
          fmt::format("has other entries than its routine gives under the source's defaults (time zone {})",
                      zone.GetText(0, 0)));
    const bool is_zone_in_url = zone.GetInteger(0, 1) != 0;
    if (has_entries.has_value() || is_zone_in_url) continue;
    try {
      if (DependsOnTimeZone(url, snapshot, index)) ThrowIndexError(index.name, kZoneProblem);
    } catch (const bench::SqlError&) {
      unverified_names.push_back(index.name);
    }
  }
  return unverified_names;
}

void RequireZoneIndependentIndexes(Connection& target, const std::vector<std::string>& index_names,
                                   const std::string& evaluation_settings) {
  for (const std::string& name : index_names) {
    const bench::QueryResult check = target.ExecuteUnnamed(R"(
        SELECT format('SELECT FROM tusker_check(%s::oid) WHERE object_name = %L', indrelid, relname)
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indexrelid = $1::regclass)",
                                                           {name});
    for (const std::string& zone : ListOtherZones()) {
      if (target
              .Execute(
                  fmt::format("{}SET LOCAL TimeZone = '{}'; {}", evaluation_settings, zone, check.GetText()))
              .GetRowCount() > 0)
        ThrowIndexError(name, kZoneProblem);
    }
  }
}

}  // namespace tusker::cli
