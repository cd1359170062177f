// tusker db.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/files.h"
#include "cli/confirmation.h"
#include "cli/context.h"
#include "cli/import/import.h"
#include "cli/time_flags.h"
#include "io/fiber.h"
#include "pgwire/read_only_login.h"
#include "pgwire/read_only_option.h"
#include "service/database_url.h"

namespace tusker::cli {
namespace {

// `url` is postgresql://OWNER:PASSWORD@..., and `status` that of its database.
std::string ReplaceLoginWithReadOnlyOne(std::string url, const nlohmann::json& status) {
  const std::optional<std::string> salt = DecodeBase64(status.value("read_only_salt", ""));
  if (!salt || salt->empty()) {
    fmt::print(
        stderr,
        "Warning: until every controller and gateway is upgraded, this URL has the owner's password.\n");
    return url;
  }
  const size_t offset = url.find("//") + 2;
  const std::string login = url.substr(offset, url.find('@') - offset);
  const size_t colon_index = login.find(':');
  const pgwire::ScramVerifier verifier = pgwire::MakeScramVerifier(login.substr(colon_index + 1), *salt);
  return url.replace(offset, login.size(),
                     pgwire::MakeReadOnlyUserName(login.substr(0, colon_index)) + ":" +
                         pgwire::MakeReadOnlyPassword(verifier));
}

using admin::ApiClient;
using nlohmann::json;

constexpr int64_t kSilentWaitNs = 5 * kSecond;
constexpr int64_t kServingTimeoutNs = 30 * kSecond;
constexpr int64_t kRebuildTimeoutNs = 24 * 3600 * kSecond;

// Returns the value of default_transaction_isolation.
std::string ParseIsolationFlag(const std::string& text) {
  std::string level =
      absl::StrReplaceAll(absl::AsciiStrToLower(absl::StripAsciiWhitespace(text)), {{"-", " "}, {"_", " "}});
  if (level == "snapshot" || level == "repeatable read") return "repeatable read";
  if (level == "read committed" || level == "serializable") return level;
  throw CLI::ValidationError("--isolation",
                             fmt::format("\"{}\" is not snapshot, read-committed or serializable", text));
}

// Returns seconds.
int64_t ParseRetentionFlag(const std::string& text) {
  if (absl::StripAsciiWhitespace(text) == "0") return 0;
  return absl::ToInt64Seconds(absl::Ceil(ParseDurationFlag(text), absl::Seconds(1)));
}

// `database` is the controller's description.
std::string DescribeBackups(const json& database) {
  if (!database.contains("archive_retention_seconds")) return "none: the cluster has no archive";
  const int64_t seconds = database.at("archive_retention_seconds");
  return seconds == 0 ? "none: the archive retention is 0"
                      : "the archive retention is " + DescribeDuration(seconds);
}

void PrintBackups(const json& database) { fmt::print(stderr, "backups: {}\n", DescribeBackups(database)); }

void AddImportFlags(CLI::App& command, ImportOptions& options) {
  command.add_option("--from", options.source_url, "The URL of the source, which is only read")->required();
  command.add_option(
      "--primary", options.primary_url,
      "If the source is a standby: the URL of its primary, which is only asked where its log ends");
  command.add_option("--jobs", options.job_count, "Tables that are copied at once (4)")
      ->check(CLI::Range(1, 64));
  command.add_flag("--check", options.only_checks, "Only list what is not supported");
  command.add_flag("--skip-unsupported", options.skips_unsupported,
                   "Leave out those objects, unless one is a table");
  command.add_flag("--byte-order", options.accepts_byte_order,
                   "Sort text by its bytes, although the source sorts it by a language's rules");
  command.add_flag("--allow-live-source", options.allows_live_source,
                   "For a rehearsal: keep the copy although it lacks the source's later writes");
}

class DatabaseCommands {
 public:
  explicit DatabaseCommands(Context& context) : context_(context) {}

  static void Register(CLI::App& group, const std::shared_ptr<DatabaseCommands>& self) {
    const auto add_command = [&](const char* name, const char* help, void (DatabaseCommands::*run)()) {
      CLI::App* const command = group.add_subcommand(name, help)->callback([self, run] { ((*self).*run)(); });
      if (run != &DatabaseCommands::List)
        command->add_option("NAME", self->name_, "The database")->required();
      return command;
    };
    const auto add_bounds = [&](CLI::App* command) {
      command->add_option("--min-units", self->min_units_, "The smallest size");
      command->add_option("--max-units", self->max_units_, "The largest size");
      command->add_option("--min-replicas", self->min_replicas_,
                          "Replicas on other hosts: they serve reads, and the first is a standby (0)");
      command->add_option("--max-replicas", self->max_replicas_,
                          "Must equal --min-replicas, which is the default");
      command->add_option("--hold-seconds", self->hold_seconds_,
                          "How long demand must be low before a shrink (30)");
      command->add_option("--cpu-percent", self->cpu_percent_,
                          "The part of its cores that a size is chosen to use (70)");
      command->add_option("--storage-quota-mib", self->storage_quota_mib_,
                          "The limit of its data; 0 for none");
      command->add_option("--archive-retention", self->archive_retention_,
                          "How far back it can be restored (7d); 0 for no archive");
      return command;
    };
    const auto add_creation_flags = [&](CLI::App* command) {
      add_bounds(command)->add_option(
          "--isolation", self->isolation_,
          "The default of its transactions: snapshot, read-committed or serializable");
      return command;
    };
    add_creation_flags(add_command("create", "Create a database of 1 to 64 units, and print its URL",
                                   &DatabaseCommands::Create));
    AddImportFlags(*add_creation_flags(add_command(
                       "import", "Create a database from a copy of a PostgreSQL one, and print its URL",
                       &DatabaseCommands::Import)),
                   self->import_options_);
    CLI::App* const clone = add_bounds(add_command(
        "clone", "Branch a database while it serves, and print the clone's URL", &DatabaseCommands::Clone));
    clone->add_option("NEW_NAME", self->new_name_)->required();
    clone->add_flag("--full-copy", self->is_full_copy_,
                    "Copy every page, instead of sharing the source's files and storage nodes");
    CLI::App* const restore =
        add_bounds(add_command("restore", "Create a database from the archive of another, and print its URL",
                               &DatabaseCommands::Restore));
    restore
        ->add_option("--at", self->start_text_,
                     "-10m, \"2027-03-01 10:00\" (local), 2027-03-01T10:00:00Z, or latest")
        ->required();
    CLI::Option* const destination =
        restore->add_option("--to", self->new_name_, "The name of the new database");
    restore
        ->add_flag("--in-place", self->is_in_place_,
                   "Replace the database, which is kept as a dropped one; its URL stays valid")
        ->excludes(destination);
    add_command("rename", "Rename a database; its sessions stay open", &DatabaseCommands::Rename)
        ->add_option("NEW_NAME", self->new_name_)
        ->required();
    add_command("logs", "Print the end of the compute's log", &DatabaseCommands::PrintLog)
        ->add_option("-n,--lines", self->line_count_, "How many lines (100)")
        ->check(CLI::Range(1, 1'000'000));
    add_command("url", "Print the saved URL", &DatabaseCommands::PrintUrl)
        ->add_flag("--read-only", self->is_read_only_, "For sessions that refuse writes and prefer replicas");
    add_command("password", "Replace the password, and print the new URL; sessions stay open",
                &DatabaseCommands::RotatePassword);
    add_command("list", "List the databases", &DatabaseCommands::List);
    add_command("status", "Show the size and why it is what it is", &DatabaseCommands::PrintStatus);
    add_command("history", "Show the recent changes of size", &DatabaseCommands::PrintHistory);
    CLI::App* const drop =
        add_command("drop", "Stop a database, and delete its data after a day", &DatabaseCommands::Drop);
    CLI::Option* const purge =
        drop->add_flag("--purge", self->purges_, "Delete the data as soon as it is archived");
    drop->add_flag("--accept-data-loss", self->accepts_data_loss_,
                   "Purge a dropped NAME.ID without waiting for the archive")
        ->needs(purge);
    drop->add_flag("-y,--yes", self->is_confirmed_, "Purge without asking");
    add_command("verify", "Compare the page hashes of a database's six copies", &DatabaseCommands::Verify);
    add_command("undrop", "Bring a dropped database back", &DatabaseCommands::Undrop);
    add_command("move", "Move a database to another host; its sessions stay open", &DatabaseCommands::Move)
        ->add_option("--host", self->host_, "The name of the host's agent")
        ->required();
    CLI::App* const recover = add_command("recover", "Open a database with fewer storage nodes than is safe",
                                          &DatabaseCommands::Recover);
    recover
        ->add_option("--max-rollback-nodes", self->max_rollback_nodes_,
                     "How many restarted nodes may hold old copies (normally 2)")
        ->required();
    recover->add_flag("--accept-data-loss", self->accepts_data_loss_);
    add_command("rebuild", "Rebuild a database's volume from its three surviving copies",
                &DatabaseCommands::Rebuild)
        ->add_flag("--nodes-are-destroyed", self->are_nodes_destroyed_,
                   "The storage nodes that are down will not return");
    CLI::App* const resize = add_bounds(add_command(
        "resize", "Change the bounds of the size; equal bounds fix it", &DatabaseCommands::Resize));
    resize->add_flag("--wait", self->waits_, "Return when the size is within the bounds");
    resize->add_flag("-y,--yes", self->is_confirmed_,
                     "Discard history for a shorter retention without asking");
    CLI::App* const schedule =
        add_command("schedule", "Raise the minimum size for a known peak", &DatabaseCommands::Schedule);
    schedule
        ->add_option("--at", self->start_text_,
                     "now, +10m, \"2027-03-01 10:00\" (local) or 2027-03-01T10:00:00Z")
        ->required();
    schedule->add_option("--units", self->units_)->required();
    schedule->add_option("--for", self->duration_text_, "Such as 30m or 2h")->required();
    schedule->add_option("--prewarm-file", self->prewarm_path_, "Read-only queries whose pages to cache")
        ->check(CLI::ExistingFile);
    add_command("schedules", "List the schedules", &DatabaseCommands::ListSchedules);
    add_command("unschedule", "Cancel a schedule", &DatabaseCommands::Unschedule)
        ->add_option("ID", self->schedule_id_)
        ->required();
  }

 private:
  ApiClient& GetApi() { return context_.GetApi(); }
  std::string GetPath() const { return ApiClient::GetDatabasePath(name_); }

  json GetBounds() const {
    json bounds = json::object();
    if (min_units_) bounds["min_units"] = *min_units_;
    if (max_units_) bounds["max_units"] = *max_units_;
    if (min_replicas_) bounds["min_replicas"] = *min_replicas_;
    if (max_replicas_) bounds["max_replicas"] = *max_replicas_;
    if (hold_seconds_) bounds["hold_seconds"] = *hold_seconds_;
    if (cpu_percent_) bounds["cpu_percent"] = *cpu_percent_;
    if (storage_quota_mib_) bounds["storage_quota_mib"] = *storage_quota_mib_;
    if (archive_retention_) bounds["archive_retention_seconds"] = ParseRetentionFlag(*archive_retention_);
    return bounds;
  }

  void PrintUrlText(const std::string& url) const {
    fmt::print("{}\n", context_.PrintsJson() ? json{{"url", url}}.dump() : url);
    if (service::NeedsAuthority(url)) {
      fmt::print(stderr,
                 "clients verify the server: give them the output of \"tusker ca-certificate\" as "
                 "~/.postgresql/root.crt, or name its file in PGSSLROOTCERT or with &sslrootcert=FILE\n");
    }
  }

  // Returns the database's status.
  json WaitUntilServing(int64_t timeout_ns = kServingTimeoutNs) {
    const int64_t report_time_ns = io::GetMonotonicNs() + kSilentWaitNs;
    std::string printed_reason;
    json status = GetApi().WaitUntilServing(name_, timeout_ns, [&](const json& current) {
      const std::string reason = current.value("waiting_for", "");
      if (io::GetMonotonicNs() >= report_time_ns && !reason.empty() &&
          std::exchange(printed_reason, reason) != reason)
        fmt::print(stderr, "waiting: {}\n", reason);
    });
    if (status.contains("waiting_for"))
      throw std::runtime_error("the change is saved, but the database does not serve yet: " +
                               status.value("waiting_for", ""));
    return status;
  }

  void FinishCreation(const std::string& url, bool inherits_settings) {
    PrintUrlText(url);
    const json status = WaitUntilServing();
    if (archive_retention_ || inherits_settings) PrintBackups(status);
    if (inherits_settings) fmt::print(stderr, "not inherited: the owner's password and any schedules\n");
  }

  json GetCreationSettings() const {
    json settings = GetBounds();
    settings["name"] = name_;
    if (isolation_) settings["isolation"] = ParseIsolationFlag(*isolation_);
    return settings;
  }

  void Create() {
    FinishCreation(GetApi().CreateDatabase(GetCreationSettings()), /*inherits_settings=*/false);
  }
  void Import() {
    const std::optional<std::string> url = ImportDatabase(GetApi(), GetCreationSettings(), import_options_);
    if (!url) return fmt::print(stderr, "The database can be imported.\n");
    FinishCreation(*url, /*inherits_settings=*/false);
  }
  void SeedDatabase(const std::string& action, json settings) {
    settings["name"] = new_name_;
    const std::string url = GetApi().SeedDatabase(GetPath() + action, settings);
    name_ = new_name_;
    FinishCreation(url, /*inherits_settings=*/true);
  }
  void Clone() {
    json settings = GetBounds();
    if (is_full_copy_) settings["full_copy"] = true;
    SeedDatabase("/clone", settings);
  }
  void Restore() {
    json settings = GetBounds();
    if (!is_in_place_ && new_name_.empty()) throw CLI::RequiredError("--to or --in-place");
    if (is_in_place_ && !settings.empty())
      throw CLI::ValidationError("--in-place", "it keeps the settings; change them with \"db resize\"");
    settings["time"] = absl::AsciiStrToLower(absl::StripAsciiWhitespace(start_text_));
    if (settings["time"] != "latest")
      settings["time"] = absl::FormatTime(ParseTimeFlag(start_text_, absl::Now()), absl::UTCTimeZone());
    if (!is_in_place_) return SeedDatabase("/restore", settings);
    name_ = GetApi().RestoreInPlace(name_, settings["time"]);
    WaitUntilServing();
  }
  void PrintUrl() {
    std::string url = GetApi().GetSavedUrl(name_);
    if (is_read_only_) {
      url = ReplaceLoginWithReadOnlyOne(url, GetApi().Call("GET", GetPath()));
      url += url.find('?') == std::string::npos ? '?' : '&';
      // The first option is for drivers that check it, and for computes that predate the second.
      url += fmt::format("options=-c%20default_transaction_read_only%3Don%20-c%20{}%3Don",
                         pgwire::kReadOnlySettingName);
    }
    PrintUrlText(url);
  }
  void RotatePassword() { PrintUrlText(GetApi().RotatePassword(name_)); }
  void Drop() {
    if (purges_ && !is_confirmed_ && !accepts_data_loss_) ConfirmPurge(GetApi(), name_);
    GetApi().DropDatabase(name_, purges_, accepts_data_loss_);
  }
  void Undrop() {
    name_ = GetApi().UndropDatabase(name_);
    WaitUntilServing();
  }

  void Verify() {
    GetApi().Call("GET", GetPath());  // Fails quickly if no controller answers.
    const json comparison = GetApi().Call("GET", GetPath() + "/comparison", nullptr, 3600 * kSecond);
    context_.PrintFields(comparison);
    if (comparison.at("differing_page_count") != 0) throw std::runtime_error("the copies differ");
  }

  void Move() { GetApi().MoveDatabase(name_, host_); }
  void Rename() {
    GetApi().RenameDatabase(std::exchange(name_, new_name_), new_name_);
    WaitUntilServing();
  }

  void PrintLog() {
    const json reply = GetApi().Call("GET", fmt::format("{}/log?lines={}", GetPath(), line_count_));
    if (context_.PrintsJson()) return context_.PrintFields(reply);
    fmt::print("{}", reply.value("text", ""));
  }

  void Recover() {
    if (!accepts_data_loss_) {
      throw std::runtime_error(fmt::format(
          "if more than {} of the restarted storage nodes were restored from an old copy of their disk, "
          "acknowledged commits "
          "can be lost for good. Start the missing nodes instead, or confirm with --accept-data-loss",
          max_rollback_nodes_));
    }
    GetApi().Call("POST", GetPath() + "/recover", {{"max_rollback_nodes", max_rollback_nodes_}});
    WaitUntilServing();
  }

  void Rebuild() {
    if (!are_nodes_destroyed_) {
      throw std::runtime_error(
          "if the storage nodes that are down are only cut off, a writer on their side can go on answering "
          "with old data. Start them instead, or confirm with --nodes-are-destroyed");
    }
    GetApi().Call("POST", GetPath() + "/rebuild");
    WaitUntilServing(kRebuildTimeoutNs);
  }

  void List() {
    const json listing = GetApi().Call("GET", "/v1/databases?status=true");
    context_.PrintRows(listing, "databases",
                       {"name", "state", "host", "units", "min_units", "max_units", "session_count"});
    for (const json& database : listing.at("databases")) {
      if (!context_.PrintsJson() && database.contains("drop_time") && database.contains("waiting_for"))
        fmt::print(stderr, "{}: {}\n", database.value("name", ""), database.value("waiting_for", ""));
    }
  }
  void PrintStatus() {
    json status = GetApi().Call("GET", GetPath());
    status.erase("password_fingerprint");
    status["backups"] = DescribeBackups(status);
    try {
      if (status.contains("archive_retention_seconds"))
        status.update(GetApi().Call("GET", GetPath() + "/archive"));
    } catch (const std::runtime_error& error) {
      status["archive_error"] = error.what();  // An archive that hangs must not hide the other fields.
    }
    context_.PrintFields(status);
  }
  void PrintHistory() {
    context_.PrintRows(GetApi().Call("GET", GetPath() + "/history"), "history",
                       {"time", "old_units", "new_units", "reason"});
  }

  void Resize() {
    if (GetBounds().empty() && !waits_)
      throw std::runtime_error(
          "give --min-units, --max-units, --min-replicas, --hold-seconds, --cpu-percent, "
          "--storage-quota-mib, "
          "--archive-retention or --wait");
    if (archive_retention_ && !is_confirmed_)
      ConfirmRetention(GetApi(), name_, ParseRetentionFlag(*archive_retention_));
    const json database = GetApi().Call("PATCH", GetPath(), GetBounds());
    if (archive_retention_) PrintBackups(database);
    if (!waits_) return;
    std::string printed_reason;
    GetApi().WaitUntilWithinBounds(
        name_, database.at("min_units"), database.at("max_units"), [&](const json& status) {
          const std::string reason = status.value(
              status.value("resize_state", "") == "delayed" ? "resize_reason" : "waiting_for", "");
          if (!reason.empty() && std::exchange(printed_reason, reason) != reason)
            fmt::print(stderr, "delayed: {}\n", reason);
        });
  }

  void Schedule() {
    const absl::Time start_time = ParseTimeFlag(start_text_, absl::Now());
    std::string prewarm_sql = prewarm_path_.empty() ? "" : admin::ReadTextFile(prewarm_path_);
    constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
    if (prewarm_sql.starts_with(kByteOrderMark)) prewarm_sql.erase(0, kByteOrderMark.size());
    json schedule = GetApi().Call(
        "POST", GetPath() + "/schedules",
        {{"start_time", absl::FormatTime(start_time, absl::UTCTimeZone())},
         {"end_time", absl::FormatTime(start_time + ParseDurationFlag(duration_text_), absl::UTCTimeZone())},
         {"units", units_},
         {"prewarm_sql", prewarm_sql}});
    schedule.erase("prewarm_sql");
    context_.PrintFields(schedule);
  }
  void ListSchedules() {
    context_.PrintRows(GetApi().Call("GET", GetPath() + "/schedules"), "schedules",
                       {"id", "start_time", "end_time", "units", "prewarm", "prewarm_error"});
  }
  void Unschedule() { GetApi().Call("DELETE", fmt::format("{}/schedules/{}", GetPath(), schedule_id_)); }

  Context& context_;
  std::string name_;
  std::optional<int> min_units_;
  std::optional<int> max_units_;
  std::optional<int> min_replicas_;
  std::optional<int> max_replicas_;
  bool is_read_only_ = false;
  std::optional<int> hold_seconds_;
  std::optional<int> cpu_percent_;
  std::optional<int> storage_quota_mib_;
  std::optional<std::string> isolation_;
  std::optional<std::string> archive_retention_;
  ImportOptions import_options_;
  std::string new_name_;
  int line_count_ = 100;
  bool is_in_place_ = false;
  bool is_full_copy_ = false;
  bool purges_ = false;
  bool is_confirmed_ = false;
  bool waits_ = false;
  bool accepts_data_loss_ = false;
  bool are_nodes_destroyed_ = false;
  int max_rollback_nodes_ = 0;
  int units_ = 0;
  uint64_t schedule_id_ = 0;
  std::string host_;
  std::string start_text_;
  std::string duration_text_;
  std::string prewarm_path_;
};

}  // namespace

void AddDatabaseCommands(CLI::App& app, Context& context) {
  DatabaseCommands::Register(*app.add_subcommand("db", "Manage databases")->require_subcommand(1),
                             std::make_shared<DatabaseCommands>(context));
}

}  // namespace tusker::cli
