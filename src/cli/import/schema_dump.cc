#include "cli/import/schema_dump.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/wait.h>

#include <filesystem>

#include "admin/files.h"
#include "service/process.h"

namespace tusker::cli {
namespace {

// pg_dump writes string literals for its session's standard_conforming_strings.
std::string MakeDumpConnectionString(const std::string& url) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parameters(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  if (parameters == nullptr) throw std::runtime_error("--from is not a URL or connection string");
  std::string text;
  for (const PQconninfoOption* parameter = parameters.get(); parameter->keyword != nullptr; ++parameter) {
    std::string value = parameter->val != nullptr ? parameter->val : "";
    if (std::string_view(parameter->keyword) == "options") {
      value += " -c standard_conforming_strings=on";
    }
    if (!value.empty())
      text += fmt::format("{}='{}' ", parameter->keyword,
                          absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
  }
  return text;
}

std::string DumpSection(const std::string& url, const std::string& snapshot, const std::string& section) {
  // Waiting behind a schema change, which itself waits for BeginSnapshot's lock, would never end.
  return RunPgDump(url, {"--no-privileges", "--no-tablespaces", "--lock-wait-timeout=3000",
                         "--section=" + section, "--snapshot=" + snapshot});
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

std::string RunPgDump(const std::string& url, std::vector<std::string> arguments, const std::string& path) {
  std::string directory = std::filesystem::temp_directory_path() / "tusker-dump-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr)
    admin::ThrowOnError(MakeErrnoStatus(errno, "create " + directory));
  const absl::Cleanup cleanup = [&] { std::filesystem::remove_all(directory); };
  arguments.insert(arguments.begin(),
                   {"pg_dump", "--no-password", "--no-owner", "--encoding=UTF8", "--dbname=" + url,
                    "--file=" + (path.empty() ? directory + "/dump" : path)});
  const int pid = admin::ThrowOnError(service::SpawnProcess(arguments, directory + "/log"));
  if (int status = 0; waitpid(pid, &status, 0) != pid || status != 0)
    throw std::runtime_error("pg_dump failed:\n" + admin::ReadTextFile(directory + "/log"));
  return path.empty() ? admin::ReadTextFile(directory + "/dump") : "";
}

SchemaDump DumpSchema(const std::string& url, const std::string& snapshot) {
  // Only if it is needed, since a connection pooler may refuse options.
  const bool is_conforming =
      bench::Connection(url).Execute("SHOW standard_conforming_strings").GetText() == std::string("on");
  const std::string dump_url = is_conforming ? url : MakeDumpConnectionString(url);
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
