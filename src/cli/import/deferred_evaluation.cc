#include "cli/import/deferred_evaluation.h"

#include <fmt/core.h>

#include "pgwire/restore_setting.h"

namespace tusker::cli {
namespace {

constexpr char kTablesQuery[] = R"(
    SELECT quote_literal(c.oid::regclass::text)
    FROM pg_depend LEFT JOIN pg_constraint k ON classid = 'pg_constraint'::regclass AND objid = k.oid AND contype = 'c'
      LEFT JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      LEFT JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated <> ''
      JOIN pg_class c ON c.oid = coalesce(conrelid, attrelid)
    WHERE refclassid = 'pg_proc'::regclass AND relpersistence <> 't' GROUP BY c.oid ORDER BY 1)";

// The script reads the definitions from its own server, since pg_dump creates some constraints after the
// rows, and may have another snapshot.
constexpr char kBeforeRows[] = R"(
CREATE TEMPORARY TABLE tusker_deferred_table AS
SELECT to_regclass(name)::oid AS table_oid, name AS table_name FROM unnest(ARRAY[{}]) name;
CREATE TEMPORARY TABLE tusker_deferred_check AS
SELECT table_oid, table_name, conname::text AS name, pg_get_constraintdef(k.oid) AS definition,
  obj_description(k.oid, 'pg_constraint') AS description
FROM pg_temp.tusker_deferred_table JOIN pg_constraint k ON conrelid = table_oid
WHERE contype = 'c' AND convalidated AND (k.oid IN (
    SELECT objid FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND refclassid = 'pg_proc'::regclass)
  OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attgenerated <> '' AND attnum = ANY (conkey)));
CREATE TEMPORARY TABLE tusker_deferred_column AS
SELECT table_name, attname::text AS name
FROM pg_temp.tusker_deferred_table JOIN pg_attribute ON attrelid = table_oid AND attgenerated <> '' AND attnotnull
  AND NOT attisdropped;
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_check LOOP
    EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', item.table_name, item.name);
  END LOOP;
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
    EXECUTE format('ALTER TABLE %s ALTER %I DROP NOT NULL', item.table_name, item.name);
  END LOOP;
END $$;
)";

constexpr char kAfterRows[] = R"(
DO $$
DECLARE
  database_path text := pg_catalog.current_setting('search_path');
  is_trusted bool;
  item record;
BEGIN
  PERFORM pg_catalog.set_config('search_path', '', false);
  is_trusted := {};
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
    EXECUTE format('ALTER TABLE %s ALTER %I SET NOT NULL', item.table_name, item.name);
  END LOOP;
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_check LOOP
    EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I %s %s', item.table_name, item.name, item.definition,
      CASE WHEN NOT is_trusted THEN 'NOT VALID' END);
    EXECUTE format('COMMENT ON CONSTRAINT %I ON %s IS %L', item.name, item.table_name, item.description);
  END LOOP;
  PERFORM set_config('search_path', database_path, false);
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_check WHERE NOT is_trusted LOOP
    BEGIN
      BEGIN
        SET LOCAL transaction_read_only = on;
        EXECUTE (SELECT pg_catalog.format('SELECT pg_catalog.count(%s) FROM %s', pg_catalog.pg_get_expr(conbin, conrelid),
          item.table_name) FROM pg_catalog.pg_constraint WHERE conrelid = item.table_oid AND conname = item.name);
        RAISE SQLSTATE 'TU000'; -- Only a rollback ends the read-only mode.
      EXCEPTION WHEN SQLSTATE 'TU000' THEN NULL;
      END;
      EXECUTE pg_catalog.format('ALTER TABLE %s VALIDATE CONSTRAINT %I', item.table_name, item.name);
    EXCEPTION WHEN OTHERS THEN
      RAISE WARNING 'constraint % of table % stays NOT VALID: %', item.name, item.table_name, SQLERRM;
    END;
  END LOOP;
END $$;
DROP TABLE pg_temp.tusker_deferred_table, pg_temp.tusker_deferred_check, pg_temp.tusker_deferred_column;
)";

}  // namespace

std::string FormatRestoreModeCondition() {
  return fmt::format("EXISTS (SELECT FROM pg_catalog.pg_settings WHERE name = '{}' AND vartype = 'bool')",
                     pgwire::kRestoreSettingName);
}

DeferredEvaluation ReadDeferredEvaluation(bench::Connection& source) {
  const bench::QueryResult tables = source.Execute(kTablesQuery);
  if (tables.GetRowCount() == 0) return {};
  std::string literals;
  for (int row = 0; row < tables.GetRowCount(); ++row)
    literals += fmt::format("{}{}", row == 0 ? "" : ", ", tables.GetText(row));
  return {fmt::format(kBeforeRows, literals), fmt::format(kAfterRows, FormatRestoreModeCondition())};
}

}  // namespace tusker::cli
