#include "cli/import/dump.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <filesystem>

#include "admin/files.h"
#include "cli/import/schema_dump.h"
#include "cli/import/table_copy.h"
#include "io/disk.h"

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
        CASE WHEN name = 'search_path' AND value NOT IN ('', '""') THEN value ELSE quote_literal(value) END)
      FROM setting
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

}  // namespace

void DumpDatabase(const std::string& url, const std::string& path) {
  const std::string statements = ReadDatabaseStatements(*OpenImportSession(url));
  if (std::filesystem::exists(path) &&
      !std::filesystem::is_regular_file(std::filesystem::symlink_status(path)))
    throw std::runtime_error(path + " is not a regular file");
  const std::string partial_path = path + ".partial";
  const absl::Cleanup cleanup = [&] { std::remove(partial_path.c_str()); };
  io::Disk& disk = io::GetSystemDisk();
  const auto file = admin::ThrowOnError(disk.Open(partial_path, {.create = true}));
  RunPgDump(url, {}, partial_path);
  admin::ThrowOnError(file->Write(std::filesystem::file_size(partial_path), statements));
  admin::ThrowOnError(file->Sync());
  std::filesystem::rename(partial_path, path);
  admin::ThrowOnError(disk.SyncDirectory(std::filesystem::absolute(path).parent_path()));
}

}  // namespace tusker::cli
