#include "cli/import/schema_dump.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "cli/import/pg_dump.h"

namespace tusker::cli {
namespace {

std::string DumpSection(const std::string& url, const std::string& snapshot, const std::string& section) {
  // Waiting behind a schema change, which itself waits for BeginSnapshot's lock, would never end.
  std::string dump;
  RunPgDump(url,
            {"--no-privileges", "--no-tablespaces", "--lock-wait-timeout=3000", "--section=" + section,
             "--snapshot=" + snapshot},
            [&](std::string_view output) { dump += output; });
  return dump;
}

// Each object follows the comment "Name: NAME; Type: TYPE; Schema: SCHEMA; Owner: -".
std::vector<SchemaObject> SplitDump(std::string dump) {
  dump.resize(std::min(dump.size(), dump.rfind("\n--\n-- PostgreSQL database dump complete")));
  const std::vector<std::string> parts = absl::StrSplit(dump, "\n\n--\n-- Name: ");
  std::vector<SchemaObject> objects;
  for (size_t index = 1; index < parts.size(); ++index) {
    const std::pair<std::string, std::string> header_and_sql =
        absl::StrSplit(parts[index], absl::MaxSplits("\n--\n\n", 1));
    const std::pair<std::string, std::string> name = absl::StrSplit(header_and_sql.first, "; Type: ");
    const std::pair<std::string, std::string> type = absl::StrSplit(name.second, "; Schema: ");
    if (type.second.empty() && !objects.empty()) {
      objects.back().sql += "\n\n--\n-- Name: " + parts[index];  // A comment in a function's body.
      continue;
    }
    const std::string schema = type.second.substr(0, type.second.find("; Owner: "));
    objects.push_back({fmt::format("{} {}{}", type.first, schema == "-" ? "" : schema + ".", name.first),
                       header_and_sql.second});
  }
  return objects;
}

}  // namespace

SchemaDump DumpSchema(const std::string& url, const std::string& snapshot) {
  // pg_dump writes string literals for its session's setting. A connection pooler may refuse options.
  const bool is_conforming =
      bench::Connection(url).Execute("SHOW standard_conforming_strings").GetText() == std::string("on");
  const std::string dump_url =
      is_conforming ? url : AddConnectionOption(url, "-c standard_conforming_strings=on");
  SchemaDump schema{SplitDump(DumpSection(dump_url, snapshot, "pre-data"))};
  // A table is stored in the order of its primary key, so adding that after the rows would copy them again.
  for (SchemaObject& object : SplitDump(DumpSection(dump_url, snapshot, "post-data"))) {
    const bool is_primary_key = object.description.starts_with("CONSTRAINT ") &&
                                object.sql.find(" PRIMARY KEY (") != std::string::npos;
    (is_primary_key ? schema.before_data : schema.after_data).push_back(std::move(object));
  }
  return schema;
}

std::vector<std::string> CreateObjects(bench::Connection& target, const std::vector<SchemaObject>& objects) {
  std::vector<std::string> failures;
  for (const SchemaObject& object : objects) {
    try {
      target.Execute(object.sql + "\n;SELECT");  // An object's text can be only a comment.
    } catch (const bench::SqlError& error) {
      if (!target.IsOpen()) throw;
      const std::string message = error.what();
      failures.push_back(fmt::format("{}: {}", object.description, message.substr(0, message.find('\n'))));
    }
  }
  return failures;
}

std::vector<std::string> ListUnsupportedObjects(bench::Connection& target, const SchemaDump& schema) {
  std::vector<SchemaObject> objects = schema.before_data;
  objects.insert(objects.end(), schema.after_data.begin(), schema.after_data.end());
  // A body can name tables that come later in the dump, so it is checked last.
  objects.push_back({"SET", "SET check_function_bodies = on; RESET search_path"});
  for (const SchemaObject& object : schema.before_data) {
    if (object.sql.starts_with("CREATE FUNCTION") || object.sql.starts_with("CREATE PROCEDURE"))
      objects.push_back({object.description, "CREATE OR REPLACE" + object.sql.substr(object.sql.find(' '))});
  }
  return CreateObjects(target, objects);
}

bool RemovePlaceholderViews(SchemaDump& schema, std::vector<std::string>& failures) {
  size_t removed_count = 0;
  for (std::string& failure : failures) {
    const size_t name_end = failure.find(" _RETURN: ");
    if (!failure.starts_with("RULE ") || name_end == std::string::npos) continue;
    const std::string name = failure.substr(5, name_end - 5);
    for (std::vector<SchemaObject>* objects : {&schema.before_data, &schema.after_data}) {
      removed_count += std::erase_if(*objects, [&](const SchemaObject& object) {
        return object.description == "VIEW " + name || object.description == "RULE " + name + " _RETURN";
      });
    }
    failure = "VIEW " + name + failure.substr(failure.find(':', name_end));
  }
  return removed_count > 0;
}

}  // namespace tusker::cli
