#include "cli/import/source_privileges.h"

#include <fmt/core.h>

#include <algorithm>

namespace tusker::cli {
namespace {

// The `sql` of such a restriction is only the privilege, because the database's name varies.
constexpr char kDatabaseDescription[] = "PRIVILEGES ON DATABASE";

constexpr char kRestrictionSuffix[] = ": FORCE ROW LEVEL SECURITY would apply to it, and hide rows";

// OIDs below 16384 belong to initdb. The copy's owner manages roles, and is subject to FORCE. A routine is
// affected if it reaches such a statement or table, or dynamic SQL, through the names in definitions.
constexpr char kUserRoutines[] = R"(
    extension_member AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
    dumped_routine AS (
      SELECT oid, pronamespace, proowner, prosecdef, proname,
        CASE WHEN prokind IN ('f', 'p') THEN pg_get_functiondef(oid) END AS definition FROM pg_proc
      WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^pg_'
        AND (tableoid, oid) NOT IN (TABLE extension_member)),
    object_owner AS (
      SELECT proowner AS oid FROM dumped_routine
      UNION SELECT relowner FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'v', 'S') AND relpersistence <> 't'
        AND (tableoid, oid) NOT IN (TABLE extension_member)),
    restricted_owner AS (
      SELECT o.oid FROM object_owner o, pg_class c,
        unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE']) privilege
      WHERE c.oid >= 16384 AND relkind IN ('r', 'v') AND relpersistence <> 't' AND relacl IS NOT NULL
        AND (c.tableoid, c.oid) NOT IN (TABLE extension_member) AND NOT has_table_privilege(o.oid, c.oid, privilege)),
    node (oid, name, definition) AS (
      SELECT oid, proname, definition FROM dumped_routine
      UNION ALL SELECT oid, relname, concat_ws(' ', CASE WHEN relkind = 'v' THEN pg_get_viewdef(oid) END,
        (SELECT string_agg(pg_get_triggerdef(t.oid), ' ') FROM pg_trigger t WHERE tgrelid = c.oid),
        (SELECT string_agg(pg_get_expr(adbin, adrelid), ' ') FROM pg_attrdef WHERE adrelid = c.oid),
        (SELECT string_agg(pg_get_constraintdef(k.oid), ' ') FROM pg_constraint k WHERE conrelid = c.oid AND contype = 'c'))
      FROM pg_class c WHERE oid >= 16384 AND relkind IN ('r', 'v') AND relpersistence <> 't'),
    edge AS (
      SELECT DISTINCT caller.oid, callee.oid AS callee_oid
      FROM node caller, regexp_split_to_table(lower(definition), '\W+') word
        JOIN node callee ON word = substring(lower(callee.name), '\w+')),
    reaching_node AS (
      WITH RECURSIVE reached (oid, goal) AS (
        SELECT oid, 'roles' FROM dumped_routine
        WHERE definition ~* '\m(execute|grant|revoke|(create|alter|drop)\s+(role|user|group|database))\M'
        UNION SELECT oid, 'forced' FROM pg_class WHERE relrowsecurity AND relforcerowsecurity
        UNION SELECT oid, 'forced' FROM dumped_routine
        WHERE definition ~* '\mexecute\M' AND EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND relforcerowsecurity)
        UNION SELECT edge.oid, goal FROM edge JOIN reached ON callee_oid = reached.oid)
      TABLE reached),
    restricted_routine AS (
      SELECT oid, proowner FROM dumped_routine
      WHERE prosecdef AND (oid, 'forced') IN (TABLE reaching_node)
        AND proowner IN (SELECT oid FROM pg_roles WHERE rolsuper OR rolbypassrls)),
    user_routine AS (
      SELECT *, prosecdef AND (EXISTS (
        SELECT FROM object_owner o WHERE NOT pg_has_role(proowner, o.oid, 'USAGE'))
        OR proowner IN (TABLE restricted_owner)
        OR (oid, 'roles') IN (TABLE reaching_node)
          AND proowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper OR rolcreaterole)) AS is_escalating
      FROM dumped_routine))";

// The views that read a table with row-level security as their owner, and those of them whose owner is
// subject to policies that the copy's owner would not be subject to.
constexpr char kEscalatingViews[] = R"(
    secured_view AS (
      SELECT v.oid, v.relowner, t.relowner AS table_owner, t.relforcerowsecurity AS is_forced,
        rolsuper OR rolbypassrls AS is_bypassing
      FROM pg_class v JOIN pg_roles o ON o.oid = v.relowner JOIN pg_rewrite r ON ev_class = v.oid
        JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
        JOIN pg_class t ON (refclassid, refobjid) = (t.tableoid, t.oid)
      WHERE v.relkind = 'v' AND v.relpersistence <> 't' AND t.relrowsecurity
        AND NOT EXISTS (SELECT FROM pg_options_to_table(v.reloptions)
          WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::bool END)),
    escalating_view AS (
      SELECT DISTINCT oid, relowner FROM secured_view
      WHERE NOT is_bypassing AND NOT pg_has_role(relowner, table_owner, 'USAGE')))";

// A schema's routines are revoked together and granted singly, so a statement that fails opens nothing.
// The target lists the functions of extensions itself, because it lacks some of the source's.
// `object` has each other privilege that PUBLIC holds unless pg_init_privs says otherwise.
constexpr char kRestrictions[] = R"(
    routine_access AS (
      SELECT *, has_function_privilege('public', oid, 'EXECUTE') AND NOT is_escalating AS is_public
      FROM user_routine),
    restricted_schema AS (SELECT DISTINCT pronamespace AS oid FROM routine_access WHERE NOT is_public),
    object (class_oid, oid, name, privilege, is_public) AS (
      SELECT tableoid, oid, 'ROUTINE ' || oid::regprocedure, 'EXECUTE', has_function_privilege('public', oid, 'EXECUTE')
      FROM pg_proc WHERE proacl IS NOT NULL AND oid NOT IN (SELECT oid FROM user_routine)
        AND NOT pg_is_other_temp_schema(pronamespace)
      UNION ALL SELECT tableoid, oid, 'TABLE ' || oid::regclass, 'SELECT', has_table_privilege('public', oid, 'SELECT')
      FROM pg_class WHERE relacl IS NOT NULL AND (relnamespace::regnamespace::text = 'information_schema'
        OR (tableoid, oid, 0) IN (SELECT classoid, objoid, objsubid FROM pg_init_privs))
      UNION ALL SELECT tableoid, oid, 'TYPE ' || oid::regtype, 'USAGE', has_type_privilege('public', oid, 'USAGE')
      FROM pg_type WHERE typacl IS NOT NULL AND NOT pg_is_other_temp_schema(typnamespace)
      UNION ALL SELECT tableoid, oid, 'LANGUAGE ' || lanname, 'USAGE', has_language_privilege('public', oid, 'USAGE')
      FROM pg_language WHERE lanname IN ('sql', 'plpgsql')
      UNION ALL SELECT 0, 0, 'SCHEMA ' || name, 'USAGE', has_schema_privilege('public', n.oid, 'USAGE')
      FROM unnest(ARRAY['public', 'pg_catalog', 'information_schema']) name
        LEFT JOIN pg_namespace n ON nspname = name)
    SELECT 1, 'ROUTINES IN SCHEMA ' || oid::regnamespace,
      format('REVOKE EXECUTE ON ALL ROUTINES IN SCHEMA %s FROM PUBLIC', oid::regnamespace)
    FROM restricted_schema
    UNION SELECT 2, 'ROUTINE ' || oid::regprocedure, format('GRANT EXECUTE ON ROUTINE %s TO PUBLIC', oid::regprocedure)
    FROM routine_access WHERE is_public AND pronamespace IN (TABLE restricted_schema)
    UNION SELECT 2, 'FUNCTIONS OF EXTENSIONS', $sql$DO $$DECLARE signature text; BEGIN
        FOR signature IN SELECT objid::regprocedure::text FROM pg_depend
            WHERE deptype = 'e' AND classid = 'pg_proc'::regclass LOOP
          EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', signature);
        END LOOP;
      END$$ $sql$ FROM restricted_schema
    UNION SELECT 3, name, format('REVOKE %s ON %s FROM PUBLIC', privilege, name)
    FROM object o LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class_oid, o.oid, 0)
    WHERE is_public IS NOT TRUE AND (initprivs IS NULL
      OR EXISTS (SELECT FROM aclexplode(initprivs) WHERE grantee = 0 AND privilege_type = privilege))
    UNION SELECT 4, 'FUTURE ' || kind, format('ALTER DEFAULT PRIVILEGES REVOKE ALL ON %s FROM PUBLIC', kind)
    FROM pg_default_acl JOIN (VALUES ('f', 'FUNCTIONS'), ('T', 'TYPES')) kinds (code, kind) ON code = defaclobjtype::text
    WHERE defaclnamespace = 0 AND NOT EXISTS (SELECT FROM unnest(defaclacl) item WHERE item::text LIKE '=%')
    UNION SELECT 5, 'DATABASE', privilege FROM unnest(ARRAY['CONNECT', 'TEMPORARY']) privilege
    WHERE NOT has_database_privilege('public', current_database(), privilege)
    UNION SELECT 6, 'VIEW ' || oid::regclass, format('ALTER VIEW IF EXISTS %s SET (security_invoker)', oid::regclass)
    FROM escalating_view
    ORDER BY 1, 2, 3)";

std::string FormatDatabaseRevocation(bench::Connection& target, std::string_view privilege) {
  return fmt::format("REVOKE {} ON DATABASE \"{}\" FROM PUBLIC", privilege, PQdb(target.GetHandle()));
}

}  // namespace

std::vector<SchemaObject> ReadRestrictions(bench::Connection& source) {
  const bench::QueryResult rows =
      source.Execute(fmt::format("WITH {}, {}, {}", kUserRoutines, kEscalatingViews, kRestrictions));
  std::vector<SchemaObject> restrictions(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row)
    restrictions[row] = {fmt::format("PRIVILEGES ON {}", rows.GetText(row, 1)), rows.GetText(row, 2)};
  return restrictions;
}

std::vector<std::string> ListEscalatingRoutines(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(fmt::format(
      "WITH {} SELECT oid::regprocedure, proowner::regrole FROM user_routine WHERE is_escalating ORDER BY 1",
      kUserRoutines));
  std::vector<std::string> lines(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    lines[row] = fmt::format(
        "OWNER {} of SECURITY DEFINER routine {}: it would run as the database's owner, so PUBLIC loses "
        "EXECUTE",
        rows.GetText(row, 1), rows.GetText(row, 0));
  }
  return lines;
}

std::vector<std::string> ListEscalatingViews(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(fmt::format(
      "WITH {} SELECT oid::regclass, relowner::regrole FROM escalating_view ORDER BY 1", kEscalatingViews));
  std::vector<std::string> lines(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    lines[row] =
        fmt::format("OWNER {} of view {}: it would bypass row-level security, so it gets security_invoker",
                    rows.GetText(row, 1), rows.GetText(row, 0));
  }
  return lines;
}

std::vector<std::string> ListRestrictedObjects(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(fmt::format(R"(
      WITH {}, {} SELECT 'view ' || oid::regclass, relowner::regrole FROM secured_view WHERE is_bypassing AND is_forced
      UNION SELECT 'routine ' || oid::regprocedure, proowner::regrole FROM restricted_routine ORDER BY 1)",
                                                             kUserRoutines, kEscalatingViews));
  std::vector<std::string> lines(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row)
    lines[row] =
        fmt::format("OWNER {} of {}{}", rows.GetText(row, 1), rows.GetText(row, 0), kRestrictionSuffix);
  return lines;
}

void RequireSkippablePolicies(bench::Connection& source, const SchemaDump& schema,
                              const std::vector<std::string>& problems) {
  // With NOT EXISTS, a policy, view or routine shows more rows if what it reads shows fewer.
  const bench::QueryResult readers = source.Execute(fmt::format(R"(
      WITH {} SELECT
        (SELECT count(*) FROM pg_policy p JOIN pg_depend ON (classid, objid) = (p.tableoid, p.oid)
          WHERE refclassid = 'pg_proc'::regclass OR refclassid = 'pg_class'::regclass AND refobjid <> polrelid),
        (SELECT count(*) FROM edge JOIN pg_class t ON t.oid = callee_oid WHERE relrowsecurity AND edge.oid <> t.oid))",
                                                                kUserRoutines));
  const bool may_policies_read_tables = readers.GetInteger(0, 0) > 0;
  const bool are_secured_tables_read = may_policies_read_tables || readers.GetInteger(0, 1) > 0;
  for (const std::string& problem : problems) {
    if (may_policies_read_tables && problem.ends_with(kRestrictionSuffix))
      throw std::runtime_error("nothing was imported; change the source, since a policy may depend on the " +
                               problem);
  }
  for (const SchemaObject& object : schema.after_data) {
    const bool is_required =
        object.description.starts_with("ROW SECURITY ") ||
        (object.description.starts_with("POLICY ") &&
         (are_secured_tables_read || object.sql.find(" AS RESTRICTIVE") != std::string::npos));
    const auto is_about_object = [&](const std::string& problem) {
      return problem.starts_with(object.description + ": ");
    };
    if (!is_required || std::ranges::none_of(problems, is_about_object)) continue;
    throw std::runtime_error(
        fmt::format("nothing was imported; change the source, since without {} the copy could show rows that "
                    "the source hides",
                    object.description));
  }
}

std::vector<SchemaObject> ReadPolicyRoles(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(R"(
      SELECT rolname, format('DO %L', format('BEGIN CREATE ROLE %I; EXCEPTION WHEN duplicate_object THEN END', rolname))
      FROM pg_policy JOIN pg_class t ON t.oid = polrelid JOIN pg_roles r ON r.oid = ANY (polroles)
      WHERE rolname !~ '^pg_'
      GROUP BY rolname
      HAVING NOT bool_or(relforcerowsecurity AND pg_has_role(relowner, r.oid, 'USAGE')
        AND relowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper))
      ORDER BY 1)");
  std::vector<SchemaObject> roles(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row)
    roles[row] = {fmt::format("ROLE {}", rows.GetText(row, 0)), rows.GetText(row, 1)};
  return roles;
}

std::vector<std::string> ApplyRestrictions(bench::Connection& target,
                                           std::vector<SchemaObject> restrictions) {
  for (SchemaObject& restriction : restrictions) {
    if (restriction.description == kDatabaseDescription)
      restriction.sql = FormatDatabaseRevocation(target, restriction.sql);
  }
  std::vector<std::string> failures = CreateObjects(target, restrictions);
  if (!failures.empty()) {
    target.Execute(FormatDatabaseRevocation(target, "CONNECT"));
    failures.emplace_back("CONNECT for PUBLIC: without the privileges above, each role needs GRANT CONNECT");
  }
  return failures;
}

}  // namespace tusker::cli
