#include "cli/import/generated_values.h"

#include <fmt/core.h>

#include "cli/import/deferred_evaluation.h"

namespace tusker::cli {
namespace {

constexpr int kMaxPassCount = 10'000;

constexpr char kTablesQuery[] = R"(
    SELECT nspname, relname, quote_literal(c.oid::regclass::text),
      string_agg(quote_ident(attname), ', ' ORDER BY attnum), count(*), c.oid::regclass::text
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      JOIN pg_attribute ON attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped
    WHERE relpersistence <> 't' AND c.oid IN (
      SELECT adrelid FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      WHERE refclassid = 'pg_proc'::regclass AND attgenerated <> '')
    GROUP BY 1, 2, 3, 6 ORDER BY 1, 2)";

constexpr char kTargetChoice[] =
    R"(SELECT CASE WHEN {stores_values} THEN {name} ELSE 'pg_temp.tusker_rows_{number}' END AS tusker_table_{number} \gset
)";

// The views keep the expressions' meaning under the database's search path. A table is `is_exact` if all its
// rows were inserted with the source's values, and `row_ids` are those of its stage that are yet to be.
constexpr char kBeforeRows[] = R"(
CREATE TEMPORARY TABLE tusker_staged_column AS
SELECT number, table_name, attnum, quote_ident(attname) AS name, attgenerated <> '' AS is_generated,
  attgenerated = '' AND attidentity <> 'a' AS is_assignable,
  format('%I::text COLLATE pg_catalog."C" IS DISTINCT FROM (%s)::%s::text COLLATE pg_catalog."C"',
    attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)) AS is_stale
FROM unnest(ARRAY[{names}]) WITH ORDINALITY tables (table_name, number)
  JOIN pg_attribute ON attrelid = to_regclass(table_name) AND attnum > 0 AND NOT attisdropped
  LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE NOT ({stores_values});
CREATE TEMPORARY TABLE tusker_staged_table AS
SELECT number, table_name, 'pg_temp.tusker_rows_' || number AS stage_name,
  string_agg(name, ', ' ORDER BY attnum) FILTER (WHERE NOT is_generated) AS inputs,
  string_agg(name, ', ' ORDER BY attnum) FILTER (WHERE NOT is_generated OR {are_dumped}) AS columns,
  string_agg(is_stale, ' OR ') FILTER (WHERE is_generated) AS is_stale,
  -- PostgreSQL 15 computes a column again only if the statement assigns one of its inputs.
  string_agg(name || CASE WHEN is_generated THEN ' = DEFAULT' ELSE ' = ' || name END, ', ')
    FILTER (WHERE is_generated OR is_assignable) AS assignments,
  NULL::text AS insertion, NULL::text AS comparison, NULL::text[] AS row_ids, false AS is_exact, false AS differs
FROM pg_temp.tusker_staged_column GROUP BY number, table_name;
DROP TABLE pg_temp.tusker_staged_column;
UPDATE pg_temp.tusker_staged_table SET
  insertion = format('INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM %s',
    table_name, '(' || inputs || ')', inputs, stage_name),
  comparison = format('SELECT EXISTS (SELECT ROW(%1$s)::text COLLATE pg_catalog."C" FROM %2$s
    EXCEPT ALL SELECT ROW(%1$s)::text COLLATE pg_catalog."C" FROM %3$s)', columns, stage_name, table_name);
)";

// Each stage has its own statements, because PostgreSQL limits the locks of a transaction.
constexpr char kStageCreation[] = R"(DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE number = {number} LOOP
    EXECUTE format('CREATE TABLE %s AS SELECT %s FROM %s WITH NO DATA', item.stage_name, item.columns, item.table_name);
    EXECUTE format('CREATE VIEW %s_stale AS SELECT ctid AS row_id FROM %s WHERE %s',
      item.stage_name, item.table_name, item.is_stale);
    EXECUTE format('CREATE VIEW %1$s_early AS SELECT ctid AS row_id FROM %1$s WHERE %2$s',
      item.stage_name, CASE WHEN {compares_values} THEN item.is_stale ELSE 'false' END);
  END LOOP;
END $$;
)";

constexpr char kStageRemoval[] =
    R"(DROP VIEW IF EXISTS pg_temp.tusker_rows_{0}_stale, pg_temp.tusker_rows_{0}_early;
DROP TABLE IF EXISTS pg_temp.tusker_rows_{0};
)";

constexpr char kAfterRows[] = R"(
DO $$
DECLARE
  item record;
  has_progressed bool;
  is_different bool;
  requires_equal_values bool := {compares_values};
  next_id text;
  remaining_ids text[];
  error_message text;
  row_count int8;
BEGIN
  -- Whole tables first. One may need the rows of another.
  LOOP
    has_progressed := false;
    FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE row_ids IS NULL ORDER BY number LOOP
      BEGIN
        EXECUTE item.insertion;
        IF requires_equal_values THEN
          EXECUTE item.comparison INTO is_different;
          IF is_different THEN RAISE SQLSTATE 'TU000'; END IF;
        END IF;
        UPDATE pg_temp.tusker_staged_table SET row_ids = '{{}}', is_exact = requires_equal_values WHERE number = item.number;
        has_progressed := true;
      EXCEPTION WHEN OTHERS THEN NULL; -- The insertion of single rows reports an error that persists.
      END;
    END LOOP;
    EXIT WHEN NOT has_progressed;
  END LOOP;

  FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE row_ids IS NULL LOOP
    EXECUTE pg_catalog.format('SELECT ARRAY(SELECT ctid::text FROM %s)', item.stage_name) INTO remaining_ids;
    UPDATE pg_temp.tusker_staged_table SET row_ids = remaining_ids WHERE number = item.number;
  END LOOP;
  -- Each statement sees the rows before it. Each round reverses the order, for rows that need the next one.
  WHILE EXISTS (SELECT FROM pg_temp.tusker_staged_table WHERE row_ids <> '{{}}') LOOP
    has_progressed := false;
    FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE row_ids <> '{{}}' ORDER BY number LOOP
      remaining_ids := '{{}}';
      FOR next_id IN SELECT id FROM pg_catalog.unnest(item.row_ids) WITH ORDINALITY ids (id, ordinal) ORDER BY ordinal DESC LOOP
        row_count := 0;
        BEGIN
          EXECUTE item.insertion || ' WHERE ctid = $1::tid' || CASE WHEN requires_equal_values THEN pg_catalog.format(
            ' AND NOT EXISTS (SELECT FROM %s_early WHERE row_id = $1::tid)', item.stage_name) ELSE '' END USING next_id;
          GET DIAGNOSTICS row_count = ROW_COUNT;
        EXCEPTION WHEN OTHERS THEN
          error_message := pg_catalog.format('cannot insert a row of table %s: %s', item.table_name, SQLERRM);
        END;
        IF row_count = 0 THEN
          remaining_ids := pg_catalog.array_append(remaining_ids, next_id);
        ELSE
          has_progressed := true;
        END IF;
      END LOOP;
      UPDATE pg_temp.tusker_staged_table SET row_ids = remaining_ids, is_exact = requires_equal_values
      WHERE number = item.number;
    END LOOP;
    IF NOT has_progressed AND NOT requires_equal_values THEN RAISE '%', error_message; END IF;
    requires_equal_values := requires_equal_values AND has_progressed;
  END LOOP;

  -- A value may depend on rows that no order puts first, as a count of the table's rows does.
  FOR pass IN 1..{max_pass_count} LOOP
    has_progressed := false;
    FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE NOT is_exact ORDER BY number LOOP
      EXECUTE pg_catalog.format('UPDATE %s SET %s WHERE ctid IN (SELECT row_id FROM %s_stale)',
        item.table_name, item.assignments, item.stage_name);
      GET DIAGNOSTICS row_count = ROW_COUNT;
      has_progressed := has_progressed OR row_count > 0;
    END LOOP;
    EXIT WHEN NOT has_progressed;
    IF pass = {max_pass_count} THEN RAISE 'generated columns still change after % passes', pass; END IF;
  END LOOP;

  FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE {compares_values} AND NOT is_exact LOOP
    EXECUTE item.comparison INTO is_different;
    UPDATE pg_temp.tusker_staged_table SET differs = is_different WHERE number = item.number;
  END LOOP;
END $$;
)";

constexpr char kAfterScript[] = R"(
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_staged_table WHERE differs LOOP
    RAISE 'table % has other generated values than in the source', item.table_name
      USING HINT = 'To accept these values, remove this statement from the script.';
  END LOOP;
END $$;
DROP TABLE pg_temp.tusker_staged_table;
)";

}  // namespace

GeneratedValues ReadGeneratedValues(bench::Connection& source, bool is_verified) {
  const bench::QueryResult tables = source.Execute(kTablesQuery);
  if (tables.GetRowCount() == 0) return {};
  const std::string has_mode = FormatRestoreModeCondition();
  GeneratedValues values{.are_dumped = source.Execute("SELECT 1 WHERE " + has_mode).GetRowCount() > 0,
                         .before_script = "SET client_encoding = 'UTF8';\n",
                         .after_script = kAfterScript};
  const std::string stores_values = values.are_dumped ? has_mode : "false";
  std::string names;
  for (int row = 0; row < tables.GetRowCount(); ++row) {
    names += fmt::format("{}{}", row == 0 ? "" : ", ", tables.GetText(row, 2));
    values.before_script +=
        fmt::format(kTargetChoice, fmt::arg("stores_values", stores_values),
                    fmt::arg("name", tables.GetText(row, 2)), fmt::arg("number", row + 1));
    values.tables.push_back({tables.GetText(row, 0), tables.GetText(row, 1),
                             fmt::format(":tusker_table_{}", row + 1),
                             values.are_dumped ? tables.GetText(row, 3) : "",
                             values.are_dumped ? static_cast<size_t>(tables.GetInteger(row, 4)) : 0});
  }
  const bool compares_values = values.are_dumped && is_verified;
  values.before_rows =
      fmt::format(kBeforeRows, fmt::arg("names", names), fmt::arg("stores_values", stores_values),
                  fmt::arg("are_dumped", values.are_dumped));
  values.after_rows = fmt::format(kAfterRows, fmt::arg("compares_values", compares_values),
                                  fmt::arg("max_pass_count", is_verified ? kMaxPassCount : 0));
  for (int row = 0; row < tables.GetRowCount(); ++row) {
    values.before_rows += fmt::format(kStageCreation, fmt::arg("number", row + 1),
                                      fmt::arg("compares_values", compares_values));
    values.after_rows += fmt::format(kStageRemoval, row + 1);
    if (is_verified && !values.are_dumped) values.uncompared_table_names.emplace_back(tables.GetText(row, 5));
  }
  return values;
}

}  // namespace tusker::cli
