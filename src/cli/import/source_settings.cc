#include "cli/import/source_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <set>

namespace tusker::cli {
namespace {

// pg_settings omits custom settings, so those of the server can only be found by name.
std::set<std::string> ListNamedSettings(const SchemaDump& schema) {
  std::set<std::string> names;
  for (const auto* objects : {&schema.before_data, &schema.after_data}) {
    for (const SchemaObject& object : *objects) {
      if (absl::AsciiStrToLower(object.sql).find("current_setting") == std::string::npos) continue;
      for (const absl::string_view part : absl::StrSplit(object.sql, '\'')) {
        const auto is_name_character = [](char character) {
          return absl::ascii_isalnum(character) || character == '_' || character == '.';
        };
        if (part.find('.') != absl::string_view::npos && std::ranges::all_of(part, is_name_character))
          names.emplace(part);
      }
    }
  }
  return names;
}

}  // namespace

std::vector<SchemaObject> ReadDefaults(bench::Connection& source, const SchemaDump& schema) {
  const bench::QueryResult rows = source.ExecuteUnnamed(R"(
      WITH custom AS (
        SELECT split_part(unnest(setconfig), '=', 1) AS name FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        UNION SELECT unnest(string_to_array($1, ',')))
      SELECT name, format('SET %s = %s', (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(name, '.')) part),
        CASE WHEN name = 'search_path' AND setting NOT IN ('', '""') THEN setting ELSE quote_literal(setting) END)
      FROM (
        SELECT name, setting FROM pg_settings
        WHERE name NOT IN ('default_transaction_isolation', 'default_transaction_read_only', 'default_transaction_deferrable')
          AND (source IN ('global', 'database', 'user', 'database user') OR setting <> boot_val AND name IN (
            'TimeZone', 'DateStyle', 'IntervalStyle', 'bytea_output', 'extra_float_digits', 'timezone_abbreviations',
            'standard_conforming_strings', 'backslash_quote', 'array_nulls', 'transform_null_equals', 'quote_all_identifiers',
            'session_replication_role', 'statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout',
            'idle_session_timeout') OR name = 'search_path')
        UNION SELECT name, reset_val FROM pg_settings JOIN custom USING (name) WHERE name = 'client_encoding'
        UNION SELECT lower(name), current_setting(name, true) FROM custom
        WHERE name LIKE '%.%' AND current_setting(name, true) IS NOT NULL) settings
      ORDER BY name)",
                                                        {absl::StrJoin(ListNamedSettings(schema), ",")});
  std::vector<SchemaObject> defaults(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row)
    defaults[row] = {fmt::format("SETTING {}", rows.GetText(row, 0)), rows.GetText(row, 1)};
  return defaults;
}

void ExpandUserSchema(bench::Connection& source, std::vector<SchemaObject>& objects) {
  const bench::QueryResult user = source.Execute(R"(
      SELECT quote_ident(current_user), quote_literal(current_user) FROM pg_namespace
      WHERE nspname IN (current_user, 'tusker') AND current_user <> 'tusker')");
  if (user.GetRowCount() == 0) return;
  for (SchemaObject& object : objects) {
    std::vector<std::string> lines = absl::StrSplit(object.sql, '\n');
    for (std::string& line : lines) {
      // A default, or the clause of a routine as pg_dump prints it.
      if (!line.starts_with("SET search_path = ") && !line.starts_with("    SET search_path TO ")) continue;
      absl::StrReplaceAll({{"\"$user\"", user.GetText(0, 0)}, {"'$user'", user.GetText(0, 1)}}, &line);
    }
    object.sql = absl::StrJoin(lines, "\n");
  }
}

}  // namespace tusker::cli
