#include "cli/import/dump_verification.h"

#include <fmt/core.h>

#include "pgwire/restore_setting.h"

namespace tusker::cli {
namespace {

// Each row has a table, a query that describes a problem of that table or has no row, and whether the owner
// must run the query. The script does not evaluate a constraint that calls a routine; see DeferredEvaluation.
constexpr char kVerificationQueries[] = R"(
    SELECT conrelid::regclass::text, format('SELECT CASE %s END FROM %s WHERE %s LIMIT 1',
        string_agg(format('WHEN %s THEN %L', violation, format('a row violates check constraint %I', conname)), ' '),
        conrelid::regclass, string_agg(violation, ' OR ')), (NOT bool_or(relforcerowsecurity))::int
    FROM (SELECT conrelid, conname, format('NOT (%s)', pg_get_expr(conbin, conrelid)) AS violation,
        relforcerowsecurity FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
      WHERE contype = 'c' AND convalidated AND relpersistence <> 't' AND k.oid NOT IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND refclassid = 'pg_proc'::regclass)) checks
    GROUP BY conrelid
    UNION ALL
    SELECT oid::regclass::text, format($$SELECT quote_ident(object_name) || ': ' || problem FROM tusker_check(%s::oid)
        WHERE problem IN ('row has no index entry', 'index entry matches no row', 'generated value is wrong')$$, oid), 1
    FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND oid IN (
      SELECT indrelid FROM pg_index JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = indexrelid
      WHERE refclassid = 'pg_proc'::regclass
      UNION SELECT conrelid FROM pg_constraint c JOIN pg_depend ON classid = 'pg_constraint'::regclass AND objid = c.oid
      WHERE refclassid = 'pg_proc'::regclass AND contype = 'x'
      UNION SELECT adrelid FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
      WHERE refclassid = 'pg_proc'::regclass AND attgenerated <> '')
    ORDER BY 3, 1)";

}  // namespace

std::optional<std::string> FindIrreproducibleObject(bench::Connection& session,
                                                    const std::string& reader_role) {
  session.Execute(fmt::format("SET {} = on", pgwire::kRestoreSettingName));
  const bench::QueryResult queries = session.Execute(kVerificationQueries);
  for (int row = 0; row < queries.GetRowCount(); ++row) {
    const bool uses_role = !reader_role.empty() && queries.GetInteger(row, 2) == 0;
    std::string problem;
    try {
      // The role only opens the cursor, so that an expression sees the owner, as in a restore.
      const bench::QueryResult result = session.Execute(
          "BEGIN READ ONLY; " + (uses_role ? fmt::format("SET LOCAL ROLE {}; DECLARE problems NO SCROLL "
                                                         "CURSOR FOR {}; SET LOCAL ROLE NONE; FETCH problems",
                                                         reader_role, queries.GetText(row, 1))
                                           : std::string(queries.GetText(row, 1))));
      if (result.GetRowCount() > 0) problem = result.GetText();
    } catch (const bench::SqlError& error) {
      if (!session.IsOpen()) throw;
      problem = error.what();
    }
    session.Execute("ROLLBACK");
    if (!problem.empty())
      return fmt::format("table {}: {}", queries.GetText(row, 0), problem.substr(0, problem.find('\n')));
  }
  return std::nullopt;
}

}  // namespace tusker::cli
