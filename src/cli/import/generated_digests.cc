#include "cli/import/generated_digests.h"

#include <fmt/core.h>

namespace tusker::cli {
namespace {

constexpr char kTableQuery[] = R"(
    SELECT quote_literal($1::text), query, quote_literal(query) FROM (
      SELECT format('SELECT concat(sum(hashtext(md5(ROW(1%s)::text))), '' '', sum(hashtext(md5(ROW(1%s)::text)))) FROM %s',
        string_agg(CASE WHEN attgenerated = '' THEN ', ' || quote_ident(attname) END, '' ORDER BY attnum),
        string_agg(', ' || quote_ident(attname), '' ORDER BY attnum), $1::text) AS query
      FROM pg_attribute WHERE attrelid = to_regclass($1::text) AND attnum > 0 AND NOT attisdropped) queries)";

// The settings are those of OpenImportSession.
constexpr char kComputation[] = R"(
CREATE TEMPORARY TABLE tusker_digest (number int, table_name text, query text, digest text);
INSERT INTO pg_temp.tusker_digest (number, table_name, query) VALUES {};
DO $$
DECLARE
  item record;
  result text;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_digest LOOP
    BEGIN
      SET LOCAL DateStyle = 'ISO, MDY'; SET LOCAL IntervalStyle = postgres; SET LOCAL TimeZone = 'UTC';
      SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex;
      PERFORM pg_catalog.set_config('search_path', '', true);
      EXECUTE item.query INTO result;
      RAISE SQLSTATE 'TU000'; -- The rollback restores the settings.
    EXCEPTION WHEN SQLSTATE 'TU000' THEN NULL;
    END;
    UPDATE pg_temp.tusker_digest SET digest = result WHERE number = item.number;
  END LOOP;
END $$;
)";

// If the ordinary columns differ too, pg_dump has read rows that existed only while it ran.
constexpr char kComparison[] = R"(
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_digest JOIN (VALUES {}) source (number, source_digest) USING (number)
      WHERE digest <> source_digest
        AND pg_catalog.split_part(digest, ' ', 1) = pg_catalog.split_part(source_digest, ' ', 1) LOOP
    RAISE 'table % has other generated values than in the source', item.table_name
      USING HINT = 'To accept these values, remove this statement from the script.';
  END LOOP;
END $$;
)";

}  // namespace

GeneratedDigests::GeneratedDigests(bench::Connection& source, const std::vector<std::string>& table_names) {
  for (const std::string& name : table_names) {
    const bench::QueryResult row = source.ExecuteUnnamed(kTableQuery, {name});
    tables_.push_back({row.GetText(0, 0), row.GetText(0, 1), row.GetText(0, 2),
                       source.Execute(row.GetText(0, 1)).GetText()});
  }
}

std::string GeneratedDigests::FormatComputation() const {
  if (tables_.empty()) return "";
  std::string rows;
  for (size_t index = 0; index < tables_.size(); ++index)
    rows += fmt::format("{}({}, {}, {})", index == 0 ? "" : ", ", index, tables_[index].name_literal,
                        tables_[index].query_literal);
  return fmt::format(kComputation, rows);
}

std::string GeneratedDigests::ReadComparison(bench::Connection& source) const {
  if (tables_.empty()) return "";
  std::string rows;
  for (size_t index = 0; index < tables_.size(); ++index) {
    const Table& table = tables_[index];
    if (source.Execute(table.query).GetText() == table.digest)
      rows += fmt::format("{}({}, '{}')", rows.empty() ? "" : ", ", index, table.digest);
  }
  return (rows.empty() ? "" : fmt::format(kComparison, rows)) + "DROP TABLE pg_temp.tusker_digest;\n";
}

}  // namespace tusker::cli
