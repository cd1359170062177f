#include "cli/import/dump.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <filesystem>

#include "admin/files.h"
#include "cli/import/deferred_evaluation.h"
#include "cli/import/dump_filter.h"
#include "cli/import/dump_verification.h"
#include "cli/import/generated_digests.h"
#include "cli/import/generated_values.h"
#include "cli/import/pg_dump.h"
#include "cli/import/source_settings.h"
#include "cli/import/table_copy.h"
#include "common/crypto.h"
#include "io/disk.h"
#include "io/random.h"
#include "pgwire/restore_setting.h"

namespace tusker::cli {
namespace {

// pg_dump writes these only with --create, and then under the source's name. The isolation level is always
// written, because PostgreSQL's built-in one differs. pg_dump never revokes a system schema from PUBLIC.
std::string ReadDatabaseStatements(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(R"(
      WITH setting AS (
        SELECT setrole, split_part(item, '=', 1) AS name, substr(item, strpos(item, '=') + 1) AS value
        FROM pg_db_role_setting, unnest(setconfig) item
        UNION SELECT 0, 'default_transaction_isolation', current_setting('default_transaction_isolation')),
      object (name, items) AS (
        SELECT 'DATABASE :"DBNAME"', datacl FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT 'SCHEMA ' || nspname, nspacl FROM pg_namespace
        WHERE nspname IN ('pg_catalog', 'information_schema')),
      acl AS (
        SELECT name, substring(item::text, '^(.*)=') AS grantee, substring(item::text, '^.*=(.*)/') AS codes
        FROM object, unnest(items) item)
      SELECT 1, format('ALTER %s SET %I = %s',
        coalesce((SELECT format('ROLE %I', rolname) FROM pg_roles WHERE oid = setrole), 'DATABASE :"DBNAME"'), name,
        CASE WHEN name <> 'search_path' THEN quote_literal(value) WHEN value IN ('', '""') THEN '''''' ELSE value END)
      FROM setting
      UNION SELECT 4, format('ALTER DATABASE :"DBNAME" CONNECTION LIMIT %s', datconnlimit) FROM pg_database
      WHERE datname = current_database() AND datconnlimit <> -1
      UNION SELECT 2, format('REVOKE ALL ON %s FROM PUBLIC', name) FROM object WHERE items IS NOT NULL
      UNION SELECT 3, format('GRANT %s ON %s TO %s', privilege, name,
        CASE WHEN grantee = '' THEN 'PUBLIC' WHEN grantee LIKE '"%' THEN grantee ELSE quote_ident(grantee) END)
      FROM acl JOIN (VALUES ('C', 'CREATE'), ('T', 'TEMPORARY'), ('c', 'CONNECT'), ('U', 'USAGE'))
        names (code, privilege) ON strpos(codes, code) > 0
      WHERE grantee <> current_user
      ORDER BY 1, 2)");
  std::string statements;
  for (int row = 0; row < rows.GetRowCount(); ++row) statements += fmt::format("{};\n", rows.GetText(row, 1));
  return statements;
}

// `source` is from OpenEvaluationSession. The loading session may be on a server with other defaults.
DumpFilter::Insertions ReadEvaluationSettings(bench::Connection& source) {
  const bench::QueryResult rows = source.Execute(R"(
      SELECT name, format('SELECT pg_catalog.set_config(%L, %L, false);', name, current_setting(name, true))
      FROM (SELECT name FROM pg_catalog.pg_settings WHERE name NOT LIKE '%.%'
        UNION SELECT split_part(item, '=', 1) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) item) names
      WHERE current_setting(name, true) IS NOT NULL ORDER BY 1)");
  DumpFilter::Insertions insertions;
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    const std::string_view name = rows.GetText(row, 0);
    if (IsEvaluationSetting(name))
      (name == "search_path" ? insertions.before_rows : insertions.after_settings) +=
          fmt::format("{}\n", rows.GetText(row, 1));
  }
  return insertions;
}

// pg_dump's text is written for an empty search path. Under another, a user's function can take the place of
// the built-in one of its name. So the definitions before the rows never get another, and the indexes and
// policies after them only without such a function.
bool HasOverloadOfBuiltInFunction(bench::Connection& source) {
  // pg_proc does not list the built-in functions.
  const bench::QueryResult calls = source.Execute(R"(
      SELECT format('EXPLAIN SELECT pg_catalog.%I(%s)', proname,
        (SELECT string_agg('NULL::' || format_type(type_oid, NULL), ', ') FROM unnest(proargtypes::oid[])
          WITH ORDINALITY arguments (type_oid, number) WHERE number <= argument_count))
      FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) argument_count
      WHERE pronamespace <> 'pg_catalog'::regnamespace
        AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e'))");
  for (int row = 0; row < calls.GetRowCount(); ++row) {
    if (CreateObjects(source, {{.sql = calls.GetText(row)}}).empty()) return true;
  }
  return false;
}

// A role that reads every row, if FORCE ROW LEVEL SECURITY keeps the owner from it. It cannot log in.
class BypassingRole {
 public:
  explicit BypassingRole(const std::string& url) : url_(url) {
    const std::unique_ptr<bench::Connection> owner = OpenImportSession(url);
    if (owner->Execute("SELECT count(*) FROM pg_class WHERE relrowsecurity AND relforcerowsecurity")
            .GetInteger() == 0)
      return;
    name_ = "tusker_dump_" + EncodeHex(io::GetSystemRandom().GenerateBytes(4));
    owner->Execute(
        fmt::format("BEGIN READ WRITE; CREATE ROLE {} BYPASSRLS IN ROLE CURRENT_USER; COMMIT", name_));
  }
  BypassingRole(const BypassingRole&) = delete;
  BypassingRole& operator=(const BypassingRole&) = delete;

  ~BypassingRole() {
    try {
      if (!name_.empty())
        OpenImportSession(url_)->Execute(fmt::format("BEGIN READ WRITE; DROP ROLE {}; COMMIT", name_));
    } catch (const std::exception& error) {
      std::fprintf(stderr, "Cannot drop role %s: %s\n", name_.c_str(), error.what());
    }
  }

  // Empty if the owner reads every row.
  const std::string& GetName() const { return name_; }
  std::vector<std::string> MakeDumpArguments() const {
    return name_.empty() ? std::vector<std::string>() : std::vector{"--role=" + name_};
  }
  std::unique_ptr<bench::Connection> OpenSession() const {
    std::unique_ptr<bench::Connection> session = OpenImportSession(url_);
    if (!name_.empty()) session->Execute("SET ROLE " + name_);
    return session;
  }

 private:
  const std::string url_;
  std::string name_;
};

// An empty `zone` is the default.
std::unique_ptr<bench::Connection> OpenSessionInTimeZone(const std::string& url, const std::string& zone) {
  std::unique_ptr<bench::Connection> session = OpenEvaluationSession(url);
  if (!zone.empty()) session->ExecuteUnnamed("SELECT pg_catalog.set_config('TimeZone', $1, false)", {zone});
  return session;
}

// Any zone that reproduces the stored rows and indexes restores an equal database. Returns the first such
// among the default, those of the roles and UTC, which many drivers set, or else the default.
std::string ChooseTimeZone(const std::string& url, const std::string& reader_role) {
  const bench::QueryResult zones = OpenEvaluationSession(url)->Execute(R"(
      SELECT zone FROM (SELECT current_setting('TimeZone') UNION SELECT 'UTC'
        UNION SELECT substr(item, strpos(item, '=') + 1) FROM pg_db_role_setting, unnest(setconfig) item
        WHERE item ILIKE 'TimeZone=%') zones (zone)
      ORDER BY zone <> current_setting('TimeZone'), zone)");
  for (int row = 0; zones.GetRowCount() > 1 && row < zones.GetRowCount(); ++row) {
    if (!FindIrreproducibleObject(*OpenSessionInTimeZone(url, zones.GetText(row)), reader_role).has_value())
      return zones.GetText(row);
  }
  return zones.GetText(0);
}

void RequireReproducibleObjects(bench::Connection& session, const std::string& reader_role) {
  if (const std::optional<std::string> problem = FindIrreproducibleObject(session, reader_role)) {
    throw std::runtime_error(
        fmt::format("nothing was dumped, because a restore under the database's settings (time zone {}) "
                    "would fail or differ: {}. "
                    "Pass the application's --time-zone, repair the table, or pass --skip-verification",
                    session.Execute("SHOW TimeZone").GetText(), *problem));
  }
}

int CountDataCommentsInDefinitions(const std::string& url) {
  std::string definitions;
  RunPgDump(url, {"--section=pre-data"}, [&](std::string_view output) { definitions += output; });
  int count = 0;
  for (const absl::string_view line : absl::StrSplit(definitions, '\n'))
    count += std::string_view(line.data(), line.size()).starts_with(kDataCommentPrefix);
  return count;
}

}  // namespace

void DumpDatabase(const std::string& url, const std::string& path, const DumpOptions& options) {
  if (std::filesystem::exists(path) &&
      !std::filesystem::is_regular_file(std::filesystem::symlink_status(path)))
    throw std::runtime_error(path + " is not a regular file");
  UnsetSettingVariables();
  const BypassingRole reader_role(url);
  // The sessions take turns, since the database may have a connection limit.
  std::string time_zone = options.time_zone;
  if (time_zone.empty() && !options.skips_verification)
    time_zone = ChooseTimeZone(url, reader_role.GetName());
  DumpFilter::Insertions insertions = ReadEvaluationSettings(*OpenSessionInTimeZone(url, time_zone));
  std::string statements;
  DeferredEvaluation deferred;
  GeneratedValues generated;
  {
    const std::unique_ptr<bench::Connection> source = OpenImportSession(url);
    deferred = ReadDeferredEvaluation(*source);
    generated = ReadGeneratedValues(*source, /*is_verified=*/!options.skips_verification);
    insertions.before_rows.insert(0, deferred.before_rows + generated.before_rows);
    insertions.after_rows = generated.after_rows + deferred.after_rows;
    insertions.redirected_tables = generated.tables;
    if (HasOverloadOfBuiltInFunction(*source))
      insertions.after_rows += "SELECT pg_catalog.set_config('search_path', '', false);\n";
    statements = ReadDatabaseStatements(*source);
  }
  const GeneratedDigests digests(*reader_role.OpenSession(), generated.uncompared_table_names);
  insertions.after_rows += digests.FormatComputation();
  insertions.after_settings += fmt::format("SET {} = on;\n", pgwire::kRestoreSettingName);
  statements += fmt::format("RESET {};\n", pgwire::kRestoreSettingName);
  // No other command can have this name open.
  const std::string partial_path =
      fmt::format("{}.partial-{}", path, EncodeHex(io::GetSystemRandom().GenerateBytes(8)));
  const absl::Cleanup cleanup = [&] { std::remove(partial_path.c_str()); };
  io::Disk& disk = io::GetSystemDisk();
  const auto file = admin::ThrowOnError(disk.Open(partial_path, {.create = true}));
  uint64_t size_bytes = 0;
  const auto write = [&](std::string_view text) {
    admin::ThrowOnError(file->Write(std::exchange(size_bytes, size_bytes + text.size()), text));
  };
  write(generated.before_script);
  DumpFilter filter(insertions, CountDataCommentsInDefinitions(url), write);
  const std::string dump_url =
      generated.are_dumped ? AddConnectionOption(url, fmt::format("-c {}=on", pgwire::kDumpSettingName))
                           : url;
  RunPgDump(dump_url, reader_role.MakeDumpArguments(),
            [&](std::string_view output) { filter.AddOutput(output); });
  filter.Finish();
  // Both were read before pg_dump took its snapshot.
  if (const std::unique_ptr<bench::Connection> source = OpenImportSession(url);
      ReadDeferredEvaluation(*source) != deferred ||
      ReadGeneratedValues(*source, /*is_verified=*/!options.skips_verification) != generated) {
    throw std::runtime_error(
        "a table whose generated column or constraint calls a routine changed during the dump. Repeat it");
  }
  statements += generated.after_script + digests.ReadComparison(*reader_role.OpenSession());
  // This follows pg_dump, so that it covers the rows that were written after the choice of the zone.
  if (!options.skips_verification)
    RequireReproducibleObjects(*OpenSessionInTimeZone(url, time_zone), reader_role.GetName());
  write(statements);
  admin::ThrowOnError(file->Sync());
  std::filesystem::rename(partial_path, path);
  admin::ThrowOnError(disk.SyncDirectory(std::filesystem::absolute(path).parent_path()));
}

}  // namespace tusker::cli
