#include "cli/import/deferred_evaluation.h"

#include <fmt/core.h>

#include "pgwire/restore_setting.h"

namespace tusker::cli {
namespace {

constexpr int kMaxPassCount = 10'000;

constexpr char kTablesQuery[] = R"(
    SELECT c.oid::regclass::text, quote_literal(c.oid::regclass::text), count(attrelid)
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
SELECT table_name, attname::text AS name, attnotnull AS is_not_null,
  format('pg_temp.tusker_stale_rows_%s_%s', attrelid, attnum) AS view_name,
  format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)) AS expression,
  -- PostgreSQL 15 computes a column again only if the statement assigns one of its inputs.
  (SELECT string_agg(format(', %1$I = %1$I', i.attname), '') FROM pg_attribute i WHERE i.attrelid = table_oid
    AND i.attnum > 0 AND NOT i.attisdropped AND i.attgenerated = '' AND i.attidentity <> 'a') AS inputs
FROM pg_temp.tusker_deferred_table JOIN pg_attribute ON attrelid = table_oid AND attgenerated <> ''
  JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum;
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_check LOOP
    EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', item.table_name, item.name);
  END LOOP;
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
    IF item.is_not_null THEN
      EXECUTE format('ALTER TABLE %s ALTER %I DROP NOT NULL', item.table_name, item.name);
    END IF;
    -- A view keeps the expression's meaning under the database's search path.
    EXECUTE format('CREATE VIEW %s AS SELECT ctid AS row_id FROM %s
        WHERE %I::text COLLATE pg_catalog."C" IS DISTINCT FROM %s::text COLLATE pg_catalog."C"',
      item.view_name, item.table_name, item.name, item.expression);
  END LOOP;
END $$;
)";

constexpr char kAfterRows[] = R"(
DO $$
DECLARE
  database_path text := pg_catalog.current_setting('search_path');
  is_trusted bool;
  item record;
  row_count int8;
  has_changed bool;
BEGIN
  -- A routine may read another generated value, as for the path of a row in a tree.
  FOR pass IN 1..{1} LOOP
    has_changed := false;
    FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
      EXECUTE pg_catalog.format('UPDATE %s SET %I = DEFAULT%s WHERE ctid IN (SELECT row_id FROM %s)',
        item.table_name, item.name, item.inputs, item.view_name);
      GET DIAGNOSTICS row_count = ROW_COUNT;
      has_changed := has_changed OR row_count > 0;
    END LOOP;
    EXIT WHEN NOT has_changed;
    IF pass = {1} THEN
      RAISE 'generated columns still change after % passes', pass;
    END IF;
  END LOOP;
  PERFORM pg_catalog.set_config('search_path', '', false);
  is_trusted := EXISTS (SELECT FROM pg_settings WHERE name = '{0}' AND vartype = 'bool');
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
    EXECUTE format('DROP VIEW %s', item.view_name);
    IF item.is_not_null THEN
      EXECUTE format('ALTER TABLE %s ALTER %I SET NOT NULL', item.table_name, item.name);
    END IF;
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

DeferredEvaluation ReadDeferredEvaluation(bench::Connection& source, bool is_verified) {
  const bench::QueryResult tables = source.Execute(kTablesQuery);
  if (tables.GetRowCount() == 0) return {};
  DeferredEvaluation deferred;
  std::string literals;
  for (int row = 0; row < tables.GetRowCount(); ++row) {
    literals += fmt::format("{}{}", row == 0 ? "" : ", ", tables.GetText(row, 1));
    if (tables.GetInteger(row, 2) > 0) deferred.late_table_names.emplace_back(tables.GetText(row, 0));
  }
  deferred.before_rows = fmt::format(kBeforeRows, literals);
  deferred.after_rows = fmt::format(kAfterRows, pgwire::kRestoreSettingName, is_verified ? kMaxPassCount : 0);
  return deferred;
}

}  // namespace tusker::cli
