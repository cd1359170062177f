#include "cli/import/source_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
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

// The custom settings in the server's files and command line, and in the URL's options.
void AddServerSettings(bench::Connection& source, std::set<std::string>& names) {
  const auto add_names = [&](const bench::QueryResult& rows) {
    for (int row = 0; row < rows.GetRowCount(); ++row) names.emplace(rows.GetText(row, 0));
  };
  // Those in pg_settings belong to the server's modules.
  const auto select_custom = [](std::string_view query) {
    return fmt::format(
        "SELECT lower(name) FROM ({}) names (name) WHERE name LIKE '%.%' EXCEPT SELECT lower(name) FROM "
        "pg_settings",
        query);
  };
  const auto select_options = [&](std::string_view text) {
    return select_custom(
        fmt::format(R"sql(SELECT (regexp_matches({}, '(?:-c|--)[ "]*([\w.$]+)=', 'g'))[1])sql", text));
  };
  const char* const options = PQoptions(source.GetHandle());
  add_names(source.ExecuteUnnamed(select_options("$1::text"), {options != nullptr ? options : ""}));
  try {
    add_names(source.Execute(select_custom("SELECT name FROM pg_file_settings")));
    add_names(source.Execute(select_options("pg_read_file('postmaster.opts')")));
  } catch (const bench::SqlError&) {
    if (!source.IsOpen()) throw;
    fmt::print(
        stderr,
        "Note: the source's user cannot read the server's configuration, so a server-wide custom setting "
        "is copied only if a schema object names it.\n");
  }
}

// The first occurrence of `pattern` that starts outside quotes, and before a dollar-quoted body.
size_t FindUnquoted(std::string_view sql, std::string_view pattern, size_t offset) {
  for (; offset < sql.size() && sql[offset] != '$'; ++offset) {
    if (sql.substr(offset).starts_with(pattern)) return offset;
    if (sql[offset] == '\'' || sql[offset] == '"')
      offset = std::min(sql.find(sql[offset], offset + 1), sql.size());
  }
  return std::string_view::npos;
}

}  // namespace

std::vector<SchemaObject> ReadDefaults(bench::Connection& source, const SchemaDump& schema) {
  std::set<std::string> custom_names = ListNamedSettings(schema);
  AddServerSettings(source, custom_names);
  const bench::QueryResult rows = source.ExecuteUnnamed(R"(
      WITH custom AS (
        SELECT split_part(unnest(setconfig), '=', 1) AS name FROM pg_db_role_setting
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
          AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        UNION SELECT unnest(string_to_array($1, ',')))
      SELECT name, format('SET %s = %s', (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(name, '.')) part),
        CASE WHEN name <> 'search_path' THEN quote_literal(setting) WHEN setting IN ('', '""') THEN '''''' ELSE setting END)
      FROM (
        SELECT name, setting FROM pg_settings
        WHERE name <> 'default_transaction_isolation'
          AND (source IN ('global', 'database', 'user', 'database user') OR setting <> boot_val AND name IN (
            'TimeZone', 'DateStyle', 'IntervalStyle', 'bytea_output', 'extra_float_digits', 'timezone_abbreviations',
            'standard_conforming_strings', 'backslash_quote', 'array_nulls', 'transform_null_equals', 'quote_all_identifiers',
            'session_replication_role', 'statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout',
            'idle_session_timeout', 'transaction_timeout',
            'default_transaction_read_only', 'default_transaction_deferrable') OR name = 'search_path')
        UNION SELECT name, reset_val FROM pg_settings JOIN custom USING (name) WHERE name = 'client_encoding'
        UNION SELECT lower(name), current_setting(name, true) FROM custom
        WHERE name LIKE '%.%' AND current_setting(name, true) IS NOT NULL) settings
      ORDER BY name)",
                                                        {absl::StrJoin(custom_names, ",")});
  std::vector<SchemaObject> defaults(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row)
    defaults[row] = {fmt::format("SETTING {}", rows.GetText(row, 0)), rows.GetText(row, 1)};
  return defaults;
}

bool IsEvaluationSetting(std::string_view name) {
  static const std::set<std::string> kNames = {"timezone",      "timezone_abbreviations", "datestyle",
                                               "intervalstyle", "extra_float_digits",     "bytea_output",
                                               "search_path"};
  return name.find('.') != std::string_view::npos ||
         kNames.contains(absl::AsciiStrToLower(std::string(name)));
}

std::string FormatEvaluationSettings(bench::Connection& target, const std::vector<SchemaObject>& defaults) {
  std::string statements;
  for (const SchemaObject& setting : defaults) {
    absl::string_view name = setting.description;
    if (!absl::ConsumePrefix(&name, "SETTING ") || !IsEvaluationSetting(std::string(name))) continue;
    const std::string statement = "SET LOCAL" + setting.sql.substr(setting.sql.find(' '));
    if (CreateObjects(target, {{setting.description, statement}}).empty()) statements += statement + ";\n";
  }
  return statements;
}

void ExpandUserSchema(bench::Connection& source, std::vector<SchemaObject>& objects) {
  const bench::QueryResult user = source.Execute(R"(
      SELECT quote_ident(current_user), quote_literal(current_user) FROM pg_namespace
      WHERE nspname IN (current_user, 'tusker') AND current_user <> 'tusker')");
  if (user.GetRowCount() == 0) return;
  for (SchemaObject& object : objects) {
    if (object.description == "SETTING search_path")
      absl::StrReplaceAll({{"\"$user\"", user.GetText(0, 0)}}, &object.sql);
    if (!object.description.starts_with("FUNCTION ") && !object.description.starts_with("PROCEDURE "))
      continue;
    if (const size_t start = FindUnquoted(object.sql, "\n    SET search_path TO ", 0);
        start != std::string::npos) {
      const size_t length = FindUnquoted(object.sql, "\n", start + 1) - start;
      object.sql.replace(
          start, length,
          absl::StrReplaceAll(object.sql.substr(start, length), {{"'$user'", user.GetText(0, 1)}}));
    }
    if (object.sql.find("$user") != std::string::npos)
      fmt::print(stderr, "Note: {} contains \"$user\", which is another user in the copy.\n",
                 object.description);
  }
}

}  // namespace tusker::cli
