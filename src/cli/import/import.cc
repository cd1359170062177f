#include "cli/import/import.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <set>

#include "cli/import/pg_dump.h"
#include "cli/import/schema_dump.h"
#include "cli/import/source_changes.h"
#include "cli/import/source_checks.h"
#include "cli/import/source_indexes.h"
#include "cli/import/source_privileges.h"
#include "cli/import/source_settings.h"
#include "cli/import/table_copy.h"
#include "common/crypto.h"

namespace tusker::cli {
namespace {

using admin::ApiClient;
using bench::Connection;
using nlohmann::json;

// A database that is purged unless it gets its final name.
class StagingDatabase {
 public:
  StagingDatabase(ApiClient& api, json settings)
      : api_(api),
        name_(fmt::format("{:.40}-import-{}", settings.value("name", ""),
                          EncodeHex(io::GetSystemRandom().GenerateBytes(4)))) {
    settings["name"] = name_;
    url_ = api.AddAuthority(api.CreateDatabase(settings));
  }
  StagingDatabase(const StagingDatabase&) = delete;
  StagingDatabase& operator=(const StagingDatabase&) = delete;

  ~StagingDatabase() {
    try {
      if (!name_.empty()) api_.DropDatabase(name_, /*purges=*/true);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "Cannot drop database %s: %s\n", name_.c_str(), error.what());
    }
  }

  const std::string& GetUrl() const { return url_; }
  // A finished copy is kept even if this fails.
  void Rename(const std::string& new_name) { api_.RenameDatabase(std::exchange(name_, ""), new_name); }

 private:
  ApiClient& api_;
  std::string name_;
  std::string url_;
};

void ChooseIsolation(Connection& source, json& settings) {
  if (settings.contains("isolation")) return;
  const std::string isolation = source.Execute("SHOW default_transaction_isolation").GetText();
  settings["isolation"] = isolation == "read uncommitted" ? "read committed" : isolation;
}

std::vector<std::string> ApplyDefaults(Connection& target, std::vector<SchemaObject> defaults) {
  for (SchemaObject& setting : defaults)
    setting.sql = fmt::format("ALTER DATABASE \"{}\" {}", PQdb(target.GetHandle()), setting.sql);
  return CreateObjects(target, defaults);
}

void CheckSource(Connection& source, std::vector<std::string>& problems) {
  if (const int64_t count = source.Execute("SELECT count(*) FROM pg_largeobject_metadata").GetInteger();
      count > 0)
    problems.push_back(fmt::format("{} large objects", count));
  if (source.Execute("SELECT (lower('ÉI') = 'éi')::int").GetInteger() == 0)
    fmt::print(stderr,
               "Note: the source's lc_ctype converts letter case differently from Tusker's, C.UTF-8.\n");
}

// A collation's name does not tell: on some systems, every locale sorts by bytes.
void RequireByteOrder(Connection& source) {
  const bench::QueryResult result = source.Execute(R"(
      SELECT (array_agg(word ORDER BY word) = array_agg(word ORDER BY word COLLATE "C"))::int
      FROM (SELECT chr(code) FROM generate_series(32, 126) code
            UNION ALL SELECT unnest(ARRAY['é', 'É', '10', 'a c', 'ab', 'aB', 'ch', 'cz'])) words (word))");
  if (result.GetInteger() != 0) return;
  throw std::runtime_error(
      "nothing was imported, because the source sorts text by a language's rules, and Tusker by its bytes: "
      "ORDER BY, <, BETWEEN, min, max and the constraints that use them would give other results. If the "
      "application does not depend on that order, pass --byte-order");
}

// Also a partitioned or foreign table, and the attachment of a partition.
bool IsAboutTable(const std::string& problem) {
  return problem.starts_with("TABLE ") || problem.starts_with("FOREIGN TABLE ");
}

void AppendTo(std::vector<std::string>& problems, const std::vector<std::string>& more) {
  for (const std::string& problem : more) {
    if (std::ranges::count(problems, problem) == 0) problems.push_back(problem);
  }
}

// pg_dump's text is written for an empty search path, and a routine's body may need the source's. Under that,
// a user's function can take the place of a built-in one, which the caller checks with ReadDefinitions.
std::vector<std::string> CreateObjectsOnRows(Connection& target, const std::vector<SchemaObject>& objects,
                                             const std::string& evaluation_settings) {
  std::vector<std::string> failures;
  for (const SchemaObject& object : objects) {
    const std::string& description = object.description;
    const bool reads_rows = description.starts_with("INDEX ") || description.starts_with("CONSTRAINT ");
    const auto create_object = [&](const std::string& prefix) {
      return CreateObjects(target, {{description, prefix + object.sql}});
    };
    const std::vector<std::string> failure =
        create_object(reads_rows ? evaluation_settings + "SET LOCAL search_path = '';" : "");
    if (!failure.empty()) AppendTo(failures, reads_rows ? create_object(evaluation_settings) : failure);
  }
  return failures;
}

std::set<std::string> ReadDefinitions(Connection& target) {
  const bench::QueryResult rows = target.Execute(R"(
      SELECT pg_get_indexdef(indexrelid) FROM pg_index
      UNION SELECT conname || ' ' || pg_get_constraintdef(oid) FROM pg_constraint)");
  std::set<std::string> definitions;
  for (int row = 0; row < rows.GetRowCount(); ++row) definitions.emplace(rows.GetText(row));
  return definitions;
}

void RequireKnownDefinitions(Connection& target, const std::set<std::string>& known_definitions) {
  for (const std::string& definition : ReadDefinitions(target)) {
    if (!known_definitions.contains(definition))
      throw std::runtime_error("under the source's search_path, a definition gets another meaning: " +
                               definition);
  }
}

// An object that the trial created can still fail on the real rows, as a unique index does.
void RequireKnownFailures(std::vector<std::string> failures, const std::vector<std::string>& known_problems) {
  std::erase_if(failures,
                [&](const std::string& failure) { return std::ranges::count(known_problems, failure) > 0; });
  if (!failures.empty()) throw std::runtime_error(absl::StrJoin(failures, "\n"));
}

void RequireUnchangedSource(SourceChangeDetector& detector, const SchemaDump& schema) {
  if (const std::optional<std::string> change = detector.FindChange(schema)) {
    throw std::runtime_error(
        fmt::format("nothing was imported, because the source is still in use: {}. Stop its writers and "
                    "import again, or pass --allow-live-source for a rehearsal",
                    *change));
  }
}

}  // namespace

std::optional<std::string> ImportDatabase(ApiClient& api, json settings, const ImportOptions& options) {
  const std::string name = settings.at("name");
  const json listing = api.Call("GET", "/v1/databases");
  for (const json& database : listing.at("databases")) {
    if (database.at("name") == name && database.at("state") == "ready")
      throw std::runtime_error(fmt::format("database \"{}\" already exists", name));
  }

  std::vector<std::string> problems;
  UnsetSettingVariables();
  RequireDedicatedSessions(options.source_url);
  const std::unique_ptr<Connection> source = OpenImportSession(options.source_url);
  const std::string snapshot = BeginSnapshot(*source);
  RequireReadableRelations(*source);
  const std::string primary_url =
      options.allows_live_source ? ""
                                 : FindPrimaryOfStandby(*source, options.source_url, options.primary_url);
  CheckSource(*source, problems);
  const std::vector<SchemaObject> restrictions = ReadRestrictions(*source);
  AppendTo(problems, ListEscalatingRoutines(*source));
  AppendTo(problems, ListEscalatingViews(*source));
  AppendTo(problems, ListRestrictedObjects(*source));
  std::optional<SourceChangeDetector> change_detector;
  if (!options.only_checks && !options.allows_live_source)
    change_detector.emplace(*source, options.source_url, restrictions);
  const SchemaDump source_schema = DumpSchema(options.source_url, snapshot);
  SchemaDump schema = source_schema;
  const std::vector<SchemaObject> roles = ReadPolicyRoles(*source);
  schema.before_data.insert(schema.before_data.begin(), roles.begin(), roles.end());
  std::vector<SchemaObject> defaults;
  {
    Connection unchanged_session(options.source_url);
    unchanged_session.Execute("SET NAMES 'UTF8'");
    ChooseIsolation(unchanged_session, settings);
    defaults = ReadDefaults(unchanged_session, schema);
    if (unchanged_session.Execute("SHOW default_transaction_read_only").GetText() == std::string("on")) {
      fmt::print(stderr,
                 "Note: the source is read-only by default, and so is the copy. To change that, run: BEGIN "
                 "READ WRITE; "
                 "ALTER DATABASE \"{}\" RESET default_transaction_read_only; COMMIT\n",
                 name);
    }
    if (const std::string limit(
            unchanged_session
                .Execute("SELECT datconnlimit FROM pg_database WHERE datname = current_database()")
                .GetText());
        limit != "-1") {
      defaults.push_back({"CONNECTION LIMIT", "CONNECTION LIMIT " + limit});
      fmt::print(stderr,
                 "Note: the source has a connection limit of {}, and so has the copy. To remove it, run: "
                 "ALTER DATABASE \"{}\" CONNECTION LIMIT -1\n",
                 limit, name);
    }
  }
  ExpandUserSchema(*source, defaults);
  ExpandUserSchema(*source, schema.before_data);
  json trial_settings = settings;
  trial_settings["archive_retention_seconds"] = 0;
  std::string evaluation_settings;
  std::set<std::string> definitions;
  std::set<std::string> index_names;
  do {
    const StagingDatabase trial(api, trial_settings);
    AppendTo(problems, ApplyDefaults(*OpenImportSession(trial.GetUrl()), defaults));
    const std::unique_ptr<Connection> target = OpenImportSession(trial.GetUrl());
    target->Execute("SET default_transaction_read_only = off");
    evaluation_settings = FormatEvaluationSettings(*target, defaults);
    AppendTo(problems, ListUnsupportedObjects(*target, schema));
    target->Execute("SET search_path = ''");
    definitions = ReadDefinitions(*target);
    index_names = ListIndexNames(*target);
    AppendTo(problems, ApplyRestrictions(*target, restrictions));
  } while (RemovePlaceholderViews(schema, problems));
  if (!problems.empty()) {
    fmt::print(stderr, "Not supported:\n  {}\n", absl::StrJoin(problems, "\n  "));
    if (std::ranges::any_of(problems, IsAboutTable))
      throw std::runtime_error("nothing was imported; change the source, since a table cannot be skipped");
    RequireSkippablePolicies(*source, schema, problems);
    if (!options.skips_unsupported)
      throw std::runtime_error("nothing was imported; change the source, or pass --skip-unsupported");
  }
  if (!options.accepts_byte_order) RequireByteOrder(*source);
  const std::vector<std::string> unverified_index_names =
      CompareSourceIndexes(options.source_url, index_names);
  if (options.only_checks) {
    if (unverified_index_names.empty()) return std::nullopt;
    fmt::print(
        stderr,
        "Note: the source cannot evaluate index {} for this user, so it is checked in a temporary copy.\n",
        unverified_index_names.front());
  }

  StagingDatabase staging(api, options.only_checks ? trial_settings : settings);
  {
    const std::unique_ptr<Connection> target = OpenImportSession(staging.GetUrl());
    RequireKnownFailures(CreateObjects(*target, schema.before_data), problems);
    const CopyTotals totals = CopyTables(
        *source, {options.source_url, snapshot, staging.GetUrl(), options.job_count, evaluation_settings});
    CopySequences(*source, *target);
    RequireKnownFailures(CreateObjectsOnRows(*target, schema.after_data, evaluation_settings), problems);
    RequireKnownDefinitions(*target, definitions);
    RequireZoneIndependentIndexes(*target, unverified_index_names, evaluation_settings);
    if (options.only_checks) return std::nullopt;
    RequireKnownFailures(ApplyRestrictions(*target, restrictions), problems);
    target->Execute(evaluation_settings + "ANALYZE");
    RequireKnownFailures(ApplyDefaults(*target, defaults), problems);
    if (change_detector) {
      if (!primary_url.empty()) RequireCurrentStandby(options.source_url, primary_url);
      RequireUnchangedSource(*change_detector, source_schema);
    }
    fmt::print(stderr, "Imported {} rows of {} tables. The default isolation level is {}.\n",
               totals.row_count, totals.table_count, settings.value("isolation", "repeatable read"));
  }
  staging.Rename(name);
  return api.GetSavedUrl(name);
}

}  // namespace tusker::cli
