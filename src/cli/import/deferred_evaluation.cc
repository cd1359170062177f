#include "cli/import/deferred_evaluation.h"

#include <fmt/core.h>

#include "pgwire/restore_setting.h"

namespace tusker::cli {
namespace {

constexpr char kTablesQuery[] = R"(
    SELECT quote_literal(array_agg(DISTINCT c.oid::regclass::text))
    FROM pg_depend LEFT JOIN pg_constraint k ON classid = 'pg_constraint'::regclass AND objid = k.oid AND contype = 'c'
      LEFT JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      LEFT JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated <> ''
      JOIN pg_class c ON c.oid = coalesce(conrelid, attrelid)
    WHERE refclassid = 'pg_proc'::regclass AND relpersistence <> 't')";

// The script reads the definitions from its own server, since pg_dump creates some constraints after the
// rows, and may have another snapshot.
constexpr char kBeforeRows[] = R"(
CREATE TEMPORARY TABLE tusker_deferred_table AS
SELECT to_regclass(name)::oid AS table_oid, name AS table_name FROM unnest({}::text[]) name;
CREATE TEMPORARY TABLE tusker_deferred_check AS
SELECT table_name, conname::text AS name, pg_get_constraintdef(k.oid) AS definition,
  pg_get_expr(conbin, conrelid) AS expression, obj_description(k.oid, 'pg_constraint') AS description
FROM pg_temp.tusker_deferred_table JOIN pg_constraint k ON conrelid = table_oid
WHERE contype = 'c' AND convalidated AND k.oid IN (
  SELECT objid FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND refclassid = 'pg_proc'::regclass);
CREATE TEMPORARY TABLE tusker_deferred_column AS
SELECT table_name, attname::text AS name, attnotnull AS is_not_null,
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
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column WHERE is_not_null LOOP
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
  row_count int8;
  has_changed bool;
BEGIN
  -- One column's routine may read another column.
  FOR pass IN 1..(SELECT pg_catalog.count(*) FROM pg_temp.tusker_deferred_column) LOOP
    has_changed := false;
    FOR item IN SELECT * FROM pg_temp.tusker_deferred_column LOOP
      EXECUTE pg_catalog.format('UPDATE %1$s SET %2$I = DEFAULT%3$s WHERE %2$I::text IS DISTINCT FROM %4$s::text',
        item.table_name, item.name, item.inputs, item.expression);
      GET DIAGNOSTICS row_count = ROW_COUNT;
      has_changed := has_changed OR row_count > 0;
    END LOOP;
    EXIT WHEN NOT has_changed;
  END LOOP;
  PERFORM pg_catalog.set_config('search_path', '', false);
  is_trusted := EXISTS (SELECT FROM pg_settings WHERE name = '{}' AND vartype = 'bool');
  FOR item IN SELECT * FROM pg_temp.tusker_deferred_column WHERE is_not_null LOOP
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
        EXECUTE pg_catalog.format('SELECT pg_catalog.count(%s) FROM %s', item.expression, item.table_name);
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

DeferredEvaluation ReadDeferredEvaluation(bench::Connection& source) {
  const std::string table_names = source.Execute(kTablesQuery).GetText();
  if (table_names.empty()) return {};
  return {fmt::format(kBeforeRows, table_names), fmt::format(kAfterRows, pgwire::kRestoreSettingName)};
}

}  // namespace tusker::cli
