// tusker up, down, status and node.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <set>

#include "archive/flags.h"
#include "archive/mount_table.h"
#include "archive/s3/s3_backend.h"
#include "cli/context.h"
#include "io/fiber.h"
#include "service/data_key_flag.h"

namespace tusker::cli {
namespace {

using admin::LocalCluster;
using admin::LocalSettings;
using nlohmann::json;

// Controllers create no archive in a plain directory, since they cannot tell it from one that is not mounted.
void CreateArchive(const std::string& path) {
  if (const std::optional<std::string> mount_point = archive::FindMissingMount(path)) {
    fmt::print(stderr, "warning: there are no backups until {} is mounted, and has {}/{}\n", *mount_point,
               path, archive::kCatalogPrefix);
  } else if (const absl::Status status = archive::OpenBackend(io::GetSystemDisk(), {path})->CreateCatalog();
             !status.ok()) {
    fmt::print(stderr, "warning: cannot create the archive: {}\n", GetStatusMessage(status));
  }
}

// The nodes that are running, and whose flags or CPUs differ from those under `old_settings`.
std::vector<std::string> ListOutdatedNodes(const LocalCluster& cluster, const LocalSettings& old_settings,
                                           const std::string& directory) {
  std::vector<std::string> names;
  for (const admin::LocalNode& old_node :
       admin::ListLocalNodes(std::filesystem::canonical(directory), old_settings)) {
    const admin::LocalNode& node = cluster.GetNode(old_node.name);
    if (cluster.GetPid(node) != 0 && (node.config != old_node.config || node.cpus != old_node.cpus))
      names.push_back(node.name);
  }
  return names;
}

// Parses the KIND=MILLISECONDS values of --round-trip-ms. The result is empty if all of them are zero.
std::map<std::string, double> ParseRoundTrips(const std::vector<std::string>& values) {
  constexpr double kMaxRoundTripMs = 100;
  std::map<std::string, double> round_trip_ms;
  bool has_delay = false;
  for (const std::string& value : values) {
    std::pair<std::string, std::string> fields =
        absl::StrSplit(absl::AsciiStrToLower(value), absl::MaxSplits('=', 1));
    absl::StripAsciiWhitespace(&fields.first);
    double& milliseconds = round_trip_ms[fields.first];
    if (std::count(std::begin(admin::kLinkKinds), std::end(admin::kLinkKinds), fields.first) == 0 ||
        !absl::SimpleAtod(fields.second, &milliseconds) ||
        !(milliseconds >= 0 && milliseconds <= kMaxRoundTripMs)) {
      throw CLI::ValidationError(
          "--round-trip-ms", fmt::format("\"{}\" is not KIND=MS, with one of the kinds {}, and 0 to {} ms",
                                         value, absl::StrJoin(admin::kLinkKinds, ", "), kMaxRoundTripMs));
    }
    has_delay |= milliseconds > 0;
  }
  if (!has_delay) round_trip_ms.clear();
  return round_trip_ms;
}

// Throws if `location` is a bucket that this process cannot use.
void SetArchive(json& settings, const storage::ArchiveLocation& location) {
  const bool is_s3 = location.path.starts_with(archive::kS3Scheme);
  if (const absl::Status status = is_s3 ? archive::CheckS3Access(location) : absl::OkStatus(); !status.ok())
    throw std::runtime_error(
        fmt::format("cannot use the archive {}: {}", location.path, GetStatusMessage(status)));
  settings["archive_directory"] = is_s3 ? "" : location.path;
  settings["s3_flags"] = is_s3 ? json(archive::FormatLocationFlags(location)) : json::object();
}

void AddUpCommand(CLI::App& app, Context& context) {
  CLI::App* const command =
      app.add_subcommand("up", "Start a local cluster, or whatever of it is not running");
  // Flags override the saved settings, which are not known until --data-dir has been parsed.
  const auto overrides = std::make_shared<json>(json::object());
  const auto add_integer = [&](const char* flag, const char* field, int minimum, int maximum,
                               const char* help) {
    command
        ->add_option_function<int>(
            flag, [=](int value) { (*overrides)[field] = value; }, help)
        ->check(CLI::Range(minimum, maximum));
  };
  const auto add_text = [&](const char* flag, const char* field, const char* help) {
    command->add_option_function<std::string>(
        flag, [=](const std::string& value) { (*overrides)[field] = value; }, help);
  };
  add_integer("--port", "port", 1, 65335, "For clients (5433); the 200 ports above it are used too");
  add_integer("--storage-nodes", "storage_node_count", 6, admin::kMaxStorageNodeCount,
              "Spread over three zones (6)");
  add_integer("--compute-hosts", "compute_host_count", 1, admin::kMaxHostCount, "One agent for each (1)");
  add_integer("--gateways", "gateway_count", 1, admin::kMaxLocalGatewayCount,
              "Each holds 16,000 sessions (4 to 6)");
  add_integer("--controllers", "controller_count", 1, admin::kMaxControllerCount, "One leads at a time (1)");
  add_integer("--etcd-members", "etcd_member_count", 1, 3, "Fixed when the cluster is created (3)");
  add_integer("--host-units", "host_budget_units", 1, 1 << 20,
              "Each host's budget (what its CPUs and memory can back)");
  const auto location = std::make_shared<storage::ArchiveLocation>();
  archive::AddArchiveChoiceFlags(*command, *location);
  const auto data_keys = std::make_shared<DataKeys>();
  service::AddDataKeyFlag(*command, *data_keys)->each([overrides, data_keys](const std::string& path) {
    (*overrides)["data_key_path"] = std::filesystem::absolute(path).string();
  });
  add_text("--compute-cpus", "compute_cpus", "CPUs for gateways and computes, such as 0-15");
  add_text("--storage-cpus", "storage_cpus", "CPUs for the other nodes");
  command
      ->add_option_function<std::vector<std::string>>(
          "--node-flag", [=](const std::vector<std::string>& flags) { (*overrides)["node_flags"] = flags; },
          "ROLE:--FLAG=VALUE, for every storage node, gateway, agent or controller")
      ->check([](const std::string& flag) {
        for (const std::string role : {"storage", "gateway", "agent", "controller"}) {
          if (flag.starts_with(role + ":--")) return "";
        }
        return "expected storage, gateway, agent or controller, a colon, and a flag";
      });
  command
      ->add_option_function<std::vector<std::string>>(
          "--round-trip-ms",
          [=](const std::vector<std::string>& values) {
            (*overrides)["round_trip_ms"] = ParseRoundTrips(values);
          },
          "KIND=MS,...: delays the links of the kinds zone, cross-zone, client and gateway")
      ->delimiter(',');
  command
      ->add_flag_callback(
          "--no-node-flags", [=] { (*overrides)["node_flags"] = json::array(); },
          "Forget the --node-flag values of earlier calls")
      ->excludes("--node-flag");
  command->callback([&context, command, overrides, location] {
    const std::string& directory = context.GetDataDirectory();
    const std::optional<LocalSettings> old_settings = LocalCluster::LoadSettings(directory);
    json settings = old_settings.value_or(LocalSettings{.archive_directory = "archive"});
    settings.update(*overrides);
    if (archive::HasArchiveChoice(*command)) SetArchive(settings, *location);
    LocalCluster cluster = LocalCluster::Configure(directory, settings);
    if (const std::string& path = cluster.GetSettings().archive_directory;
        !path.empty() && (!old_settings || old_settings->archive_directory != path))
      CreateArchive(std::filesystem::absolute(directory) / path);
    if (old_settings) {
      if (const auto names = ListOutdatedNodes(cluster, *old_settings, directory); !names.empty()) {
        fmt::print(stderr, "These nodes keep their previous flags until they restart: {}.\n",
                   absl::StrJoin(names, ", "));
      }
    }
    cluster.StartAll();
    fmt::print(stderr, "The cluster serves on 127.0.0.1:{}.\n", cluster.GetSettings().port);
  });
}

std::string GetUrlAddress(const std::string& url) { return url.substr(url.find("//") + 2); }

// The fields about backups, from the reply to GET /v1/nodes. A controller of an earlier release has none.
json GetBackupStatus(const json& reply) {
  json status = json::object();
  for (const char* field : {"archive", "archive_error"}) {
    if (reply.contains(field)) status[field] = reply.at(field);
  }
  return status;
}

json GetLocalStatus(Context& context) {
  const LocalCluster cluster = context.OpenLocalCluster();
  json status = {{"nodes", json::array()}};
  std::map<std::string, json> reports;
  std::map<std::string, std::string> states_by_address;  // Of the controllers and etcd members.
  try {
    for (const auto& [url, answers] : context.GetApi().ProbeControllers())
      states_by_address[GetUrlAddress(url)] = answers ? "up" : "down";
    const json reply = context.GetApi().Call("GET", "/v1/nodes", nullptr, 0);
    status.update(GetBackupStatus(reply));
    for (const json& report : reply.at("nodes")) reports[report.at("name")] = report;
    for (const json& member : reply.value("etcd_members", json::array()))
      states_by_address[GetUrlAddress(member.at("url"))] = member.at("state");
  } catch (const std::runtime_error& error) {
    status["controller_error"] = error.what();
  }
  for (const admin::LocalNode& node : cluster.GetNodes()) {
    const int pid = cluster.GetPid(node);
    json entry = reports.contains(node.name) ? reports[node.name] : json::object();
    // A process that runs may hang.
    const std::string running_state = states_by_address.contains(node.address)
                                          ? states_by_address[node.address]
                                          : entry.value("state", "up");
    entry.update({{"name", node.name},
                  {"role", node.role},
                  {"zone", node.zone},
                  {"pid", pid != 0 ? json(pid) : json()},
                  {"address", node.address},
                  {"metrics_address", node.metrics_address},
                  {"data_dir", node.data_directory},
                  {"state", pid != 0 ? running_state : "down"}});
    status["nodes"].push_back(entry);
  }
  return status;
}

// Controllers and etcd members do not register, so each is named by its address.
json GetRemoteStatus(Context& context) {
  const json reply = context.GetApi().Call("GET", "/v1/nodes");
  json nodes = reply.at("nodes");
  const auto add_node = [&](const char* role, const std::string& url, const std::string& state) {
    nodes.push_back({{"name", GetUrlAddress(url)},
                     {"role", role},
                     {"zone", nullptr},
                     {"address", GetUrlAddress(url)},
                     {"state", state}});
  };
  for (const auto& [url, answers] : context.GetApi().ProbeControllers())
    add_node("controller", url, answers ? "up" : "down");
  for (const json& member : reply.value("etcd_members", json::array()))
    add_node("etcd", member.at("url"), member.at("state"));
  json status = GetBackupStatus(reply);
  status["nodes"] = nodes;
  return status;
}

void PrintStatus(Context& context) {
  json status = context.IsLocal() ? GetLocalStatus(context) : GetRemoteStatus(context);
  for (json& node : status.at("nodes")) {
    for (const char* field : {"pid", "data_dir"}) node.emplace(field, nullptr);
  }
  context.PrintRows(status, "nodes", {"name", "role", "zone", "state", "pid", "address", "database_count"});
  if (context.PrintsJson()) return;
  if (status.contains("controller_error")) fmt::print(stderr, "{}\n", status.value("controller_error", ""));
  if (status.contains("archive") && status.at("archive").is_null())
    fmt::print(stderr, "The cluster has no backups; see --archive-dir and --archive-url.\n");
  if (status.contains("archive_error"))
    fmt::print(stderr, "The archive fails: {}\n", status.value("archive_error", ""));
}

void DrainNode(Context& context, const std::string& name) {
  context.GetApi().Call("PATCH", admin::ApiClient::GetNodePath(name), {{"is_draining", true}});
  constexpr int kSilentPollCount = 25;
  int usage_poll_count = 0;
  std::string reported_wait;
  for (int reported_count = 0;; io::SleepFor(200 * kMillisecond)) {
    const json reply = context.GetApi().Call("GET", "/v1/nodes");
    int database_count = 0;
    bool has_unreported_usage = false;  // The operator may destroy a host as soon as it is drained.
    for (const json& node : reply.at("nodes")) {
      if (node.at("name") != name) continue;
      database_count = node.value("database_count", 0);
      if (const std::string wait = node.value("waiting_for", "");
          !wait.empty() && std::exchange(reported_wait, wait) != wait)
        fmt::print(stderr, "waiting: {}\n", wait);
      has_unreported_usage = node.value("has_unreported_usage", false);
    }
    if (database_count == 0 && !has_unreported_usage) return;
    if (database_count == 0 && ++usage_poll_count == kSilentPollCount)
      fmt::print(stderr, "waiting: {} has not reported its usage yet; see its log\n", name);
    if (database_count > 0 && std::exchange(reported_count, database_count) != database_count) {
      fmt::print(stderr, "{} still holds {} databases\n", name, database_count);
    }
  }
}

void AddNodeCommands(CLI::App& app, Context& context) {
  CLI::App* const group = app.add_subcommand("node", "Manage one node")->require_subcommand(1);
  struct Arguments {
    std::string name, address, zone;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* help,
                               std::function<void(const std::string&)> run) {
    CLI::App* const command = group->add_subcommand(name, help);
    command->add_option("NAME", arguments->name, "The node")->required();
    return command->callback([=] { run(arguments->name); });
  };
  add_command("start", "Start a local node", [&context](const std::string& name) {
    LocalCluster cluster = context.OpenLocalCluster();
    cluster.StartNode(cluster.GetNode(name));
  });
  add_command("stop", "Stop a local node; an agent's computes stop with it",
              [&context](const std::string& name) {
                LocalCluster cluster = context.OpenLocalCluster();
                cluster.StopNode(cluster.GetNode(name));
              });
  add_command(
      "replace",
      "Rebuild a storage node's copies: on an empty disk if it is local, or else on other nodes of its zone",
      [&context](const std::string& name) {
        if (!context.IsLocal()) return DrainNode(context, name);
        LocalCluster cluster = context.OpenLocalCluster();
        cluster.ReplaceStorageNode(cluster.GetNode(name));
      });
  add_command("drain", "Move every database off a storage node or host",
              [&context](const std::string& name) { DrainNode(context, name); });
  add_command("undrain", "Let a node take databases again", [&context](const std::string& name) {
    context.GetApi().Call("PATCH", admin::ApiClient::GetNodePath(name), {{"is_draining", false}});
  });
  add_command("remove", "Forget a node that holds no database", [&context](const std::string& name) {
    context.GetApi().Call("DELETE", admin::ApiClient::GetNodePath(name));
  });
  CLI::App* const add =
      add_command("add", "Register a running storage node", [&context, arguments](const std::string& name) {
        context.PrintFields(context.GetApi().Call(
            "POST", "/v1/nodes",
            {{"name", name}, {"address", arguments->address}, {"zone", arguments->zone}}));
      });
  add->add_option("--address", arguments->address, "host:port")->required();
  add->add_option("--zone", arguments->zone)->required();
}

}  // namespace

void AddClusterCommands(CLI::App& app, Context& context) {
  AddUpCommand(app, context);
  app.add_subcommand("down", "Stop a local cluster, keeping its data")->callback([&] {
    context.OpenLocalCluster().StopAll();
  });
  app.add_subcommand("status", "List the nodes")->callback([&] { PrintStatus(context); });
  AddNodeCommands(app, context);
}

}  // namespace tusker::cli
