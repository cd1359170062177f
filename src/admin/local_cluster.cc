#include "admin/local_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>

#include "admin/files.h"
#include "admin/process_info.h"
#include "control/assignment.h"
#include "control/state_file.h"
#include "io/certificate.h"
#include "io/disk.h"
#include "io/fiber.h"
#include "service/process.h"
#include "service/program.h"

namespace tusker::admin {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int64_t kStartTimeoutNs = 120 * kSecond;
constexpr int64_t kPollIntervalNs = 10 * kMillisecond;
// A killed process can hold its port or lock for a moment longer than it is listed.
constexpr int kMaxStartAttemptCount = 5;
constexpr int64_t kLossCheckDelayNs = 3 * kSecond;
constexpr int64_t kAgentExitTimeoutNs = 3 * kSecond;
constexpr int64_t kRestartDelayNs = 300 * kMillisecond;

std::string GetSettingsPath(const std::string& directory) { return directory + "/cluster.json"; }
std::string GetBootId() {
  return std::string(absl::StripAsciiWhitespace(ReadTextFile("/proc/sys/kernel/random/boot_id")));
}

// Three gateways hold 50,000 sessions; more spread the socket work of a large machine.
int GetDefaultGatewayCount() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  return std::clamp(CPU_COUNT(&cpus) / 4, 4, 6);
}

bool IsListening(const std::string& address) {
  const sockaddr_in peer{.sin_family = AF_INET,
                         .sin_port = htons(std::stoi(address.substr(address.rfind(':') + 1))),
                         .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_connected = connect(descriptor, reinterpret_cast<const sockaddr*>(&peer), sizeof peer) == 0;
  close(descriptor);
  return is_connected;
}

std::string ReadLastLogLine(const LocalNode& node) {
  std::ifstream log(node.directory + "/log");
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    // CLI11 prints this line after the one that names a bad flag.
    if (!line.starts_with("Run with --help")) last_line = line;
  }
  return last_line;
}

// Every node is crash-safe, so none needs an orderly shutdown.
void KillAndWait(const std::vector<int>& pids) {
  // With thousands of processes, a pid can be reused before its turn to be awaited comes.
  std::vector<std::pair<int, uint64_t>> killed;
  for (const int pid : pids) {
    const std::optional<ProcessInfo> process = ReadProcessInfo(pid);
    if (process && kill(pid, SIGKILL) == 0) killed.emplace_back(pid, process->start_ticks);
  }
  for (const auto& [pid, start_ticks] : killed) {
    while (ReadProcessInfo(pid).value_or(ProcessInfo()).start_ticks == start_ticks)
      io::SleepFor(kMillisecond);
  }
}

// As is that of a purged database, which a restored backup of etcd lists again. It will never serve.
bool IsVolumeLost(ApiClient& api, const json& database) {
  if (database.value("waiting_for", "").find("storage nodes") == std::string::npos) return false;
  const json copies = api.Call("GET", ApiClient::GetDatabasePath(database.at("name"))).at("copies");
  return std::all_of(copies.begin(), copies.end(),
                     [](const json& copy) { return copy.at("state") == "rebuilding"; });
}

void WriteFileIfChanged(const std::string& path, const std::string& contents) {
  if (!fs::exists(path) || ReadTextFile(path) != contents) WritePrivateFile(path, contents);
}

}  // namespace

LocalCluster::LocalCluster(std::string directory, LocalSettings settings)
    : directory_(fs::canonical(directory)),
      settings_(std::move(settings)),
      nodes_(ListLocalNodes(directory_, settings_)) {}

std::optional<LocalSettings> LocalCluster::LoadSettings(const std::string& directory) {
  if (!fs::exists(GetSettingsPath(directory))) return std::nullopt;
  LocalSettings settings = json::parse(ReadTextFile(GetSettingsPath(directory)));
  if (settings.format_version != LocalSettings().format_version) {
    throw std::runtime_error(
        fmt::format("{} has format version {}, which this release of Tusker does not know",
                    GetSettingsPath(directory), settings.format_version));
  }
  return settings;
}

LocalCluster LocalCluster::Open(const std::string& directory) {
  std::optional<LocalSettings> settings = LoadSettings(directory);
  if (!settings)
    throw std::runtime_error(fmt::format("{} holds no cluster; \"tusker up\" creates one", directory));
  return {directory, *std::move(settings)};
}

LocalCluster LocalCluster::Configure(const std::string& directory, LocalSettings settings) {
  if (settings.gateway_count == 0) settings.gateway_count = GetDefaultGatewayCount();
  if (!fs::exists(GetSettingsPath(directory)) &&
      (fs::create_directories(directory) || fs::is_empty(directory)))
    fs::permissions(directory, fs::perms::owner_all);
  const DirectoryLock lock(directory);
  if (const std::optional<LocalSettings> old = LoadSettings(directory)) {
    if (settings.port != old->port)
      throw std::runtime_error(fmt::format("the cluster in {} uses port {}", directory, old->port));
    if (settings.etcd_member_count != old->etcd_member_count) {
      throw std::runtime_error(fmt::format("the cluster in {} was created with --etcd-members {}", directory,
                                           old->etcd_member_count));
    }
    if (settings.storage_node_count < old->storage_node_count ||
        settings.compute_host_count < old->compute_host_count ||
        settings.gateway_count < old->gateway_count || settings.controller_count < old->controller_count) {
      throw std::runtime_error("\"tusker up\" can add nodes to an existing cluster, but not remove them");
    }
    // Nodes with and without delays would disagree about which links use TLS.
    const LocalCluster old_cluster(directory, *old);
    if (settings.round_trip_ms != old->round_trip_ms &&
        std::any_of(old_cluster.nodes_.begin(), old_cluster.nodes_.end(),
                    [&](const LocalNode& node) { return old_cluster.GetPid(node) != 0; })) {
      throw std::runtime_error("--round-trip-ms cannot change while nodes run; run \"tusker down\" first");
    }
  } else if (IsListening(fmt::format(":{}", settings.port))) {
    throw std::runtime_error(fmt::format("port {} is in use; choose another with --port", settings.port));
  }
  LocalCluster cluster(directory, std::move(settings));
  cluster.WriteFiles();
  return cluster;
}

void LocalCluster::WriteFiles() const {
  ThrowOnError(io::SyncAncestorDirectories(io::GetSystemDisk(), directory_));
  CreateSecretFileIfMissing(directory_ + "/cluster.key");
  CreateSecretFileIfMissing(directory_ + "/token");
  for (const std::string& stem : {directory_ + "/etcd", directory_ + "/gateway"}) {
    if (!fs::exists(stem + ".crt"))
      ThrowOnError(io::CreateCertificate({"localhost", {"localhost", "127.0.0.1"}}, stem));
  }
  for (const LocalNode& node : nodes_) {
    ThrowOnError(io::GetSystemDisk().CreateDirectories(node.directory));
    if (node.role == "etcd") continue;
    WriteFileIfChanged(node.directory + "/config.toml", FormatConfigFile(node.config));
  }
  WriteFileIfChanged(GetSettingsPath(directory_), json(settings_).dump(2) + "\n");
}

const LocalNode& LocalCluster::GetNode(const std::string& name) const {
  for (const LocalNode& node : nodes_) {
    if (node.name == name) return node;
  }
  throw std::runtime_error(
      fmt::format("node \"{}\" does not exist; \"tusker status\" lists the nodes", name));
}

ApiEndpoint LocalCluster::GetApiEndpoint() const {
  ApiEndpoint endpoint{.token = ThrowOnError(service::ReadSecretFile(directory_ + "/token")),
                       .authority_path = directory_ + "/gateway.crt",
                       .url_directories = {directory_ + "/urls"}};
  for (const LocalNode& node : nodes_) {
    if (node.role == "controller") endpoint.urls.push_back("http://" + node.address);
  }
  return endpoint;
}

int LocalCluster::GetPid(const LocalNode& node) const {
  if (node.role == "gateway") return control::FindLockHolder(node.directory + "/lock");
  std::ifstream file(node.directory + "/pid");
  int pid = 0;
  uint64_t start_ticks = 0;
  std::string boot_id;
  if (!(file >> pid >> start_ticks >> boot_id) || boot_id != GetBootId()) return 0;
  const std::optional<ProcessInfo> process = ReadProcessInfo(pid);
  return process && process->start_ticks == start_ticks ? pid : 0;
}

std::vector<int> LocalCluster::ListComputePids(const LocalNode& agent) const {
  std::vector<int> pids;
  std::error_code ignored;  // The agent may never have run.
  for (const auto& entry : fs::directory_iterator(agent.data_directory + "/computes", ignored)) {
    if (const int pid = control::FindLockHolder(control::GetAssignmentLockPath(entry.path())); pid != 0)
      pids.push_back(pid);
  }
  return pids;
}

void LocalCluster::SpawnNodeIfStopped(const LocalNode& node) const {
  // Otherwise two commands could both start the node, and the pid file could name the process that exits.
  const DirectoryLock lock(node.directory);
  if (GetPid(node) != 0) return;
  std::vector<std::string> command = node.command;
  if (!node.cpus.empty()) command.insert(command.begin(), {"taskset", "--cpu-list", node.cpus});
  const int pid = ThrowOnError(service::SpawnProcess(command, node.directory + "/log"));
  if (const std::optional<ProcessInfo> process = ReadProcessInfo(pid)) {
    std::ofstream(node.directory + "/pid")
        << fmt::format("{} {} {}\n", pid, process->start_ticks, GetBootId());
  }
}

void LocalCluster::WaitUntilListening(const LocalNode& node) const {
  const int64_t deadline_ns = io::GetMonotonicNs() + kStartTimeoutNs;
  // Serving its metrics is the last step of a node's start.
  const std::string& address = node.metrics_address.empty() ? node.address : node.metrics_address;
  // On a busy machine, a process that was killed goes on listening for a while.
  const auto is_running = [&] {
    const std::optional<ProcessInfo> process = ReadProcessInfo(GetPid(node));
    return process && !process->is_exiting;
  };
  for (int attempt_count = 1; !is_running() || !IsListening(address);) {
    io::SleepFor(kPollIntervalNs);
    if (GetPid(node) == 0) io::SleepFor(kRestartDelayNs);
    const bool has_exited = GetPid(node) == 0;
    if (io::GetMonotonicNs() > deadline_ns || (has_exited && ++attempt_count > kMaxStartAttemptCount)) {
      throw std::runtime_error(fmt::format("{} did not start; {}/log ends with: {}", node.name,
                                           node.directory, ReadLastLogLine(node)));
    }
    if (has_exited) SpawnNodeIfStopped(node);
  }
}

void LocalCluster::StartNode(const LocalNode& node) {
  SpawnNodeIfStopped(node);
  // Without the file, a gateway's agent would start a second process beside this one.
  const absl::Cleanup resume_supervision = [&] { unlink((node.directory + "/stopped").c_str()); };
  WaitUntilListening(node);
}

void LocalCluster::StartAll() {
  for (const LocalNode& node : nodes_) {
    fs::remove(node.directory + "/stopped");
    // Agents start the gateways.
    if (node.role != "gateway") SpawnNodeIfStopped(node);
  }
  for (const LocalNode& node : nodes_) WaitUntilListening(node);

  ApiClient api(GetApiEndpoint());
  const int64_t deadline_ns = io::GetMonotonicNs() + kStartTimeoutNs;
  for (const LocalNode& node : nodes_) {
    if (node.role != "storage") continue;
    api.Call("POST", "/v1/nodes", {{"name", node.name}, {"zone", node.zone}, {"address", node.address}},
             kStartTimeoutNs);
  }
  const int64_t loss_check_time_ns = io::GetMonotonicNs() + kLossCheckDelayNs;
  std::set<std::string> lost_names;
  while (true) {
    const json reply = api.Call("GET", "/v1/nodes");
    const json& nodes = reply.at("nodes");
    const size_t up_count =
        std::count_if(nodes.begin(), nodes.end(), [](const json& node) { return node.at("state") == "up"; });
    const size_t expected_count =
        settings_.storage_node_count + settings_.compute_host_count + settings_.gateway_count;
    std::string waiting_for =
        up_count < expected_count
            ? fmt::format("only {} of {} nodes answer the controller", up_count, expected_count)
            : "";
    const int64_t request_start_ns = io::GetMonotonicNs();
    // The cluster works without one member, so this wait ends without an error.
    for (const json& member : reply.value("etcd_members", json::array())) {
      if (member.at("state") == "down" && request_start_ns < loss_check_time_ns)
        waiting_for = "a member of etcd does not answer the controller";
    }
    const json databases = api.Call("GET", "/v1/databases?status=true").at("databases");
    for (const json& database : databases) {
      if (database.at("state") != "starting" || lost_names.contains(database.at("name"))) continue;
      if (up_count >= expected_count && io::GetMonotonicNs() > loss_check_time_ns &&
          IsVolumeLost(api, database)) {
        fmt::print(stderr, "No storage node has the data of database {}. If it was purged, purge it again.\n",
                   database.at("name").dump());
        lost_names.insert(database.at("name"));
        continue;
      }
      waiting_for = fmt::format("database {} does not serve: {}", database.at("name").dump(),
                                database.value("waiting_for", ""));
    }
    if (waiting_for.empty()) return;
    if (io::GetMonotonicNs() > deadline_ns) throw std::runtime_error(waiting_for);
    // Asking thousands of computes is work that would slow their start.
    io::SleepFor(5 * kPollIntervalNs + 2 * (io::GetMonotonicNs() - request_start_ns));
  }
}

void LocalCluster::StopNode(const LocalNode& node) {
  if (node.role == "gateway") WritePrivateFile(node.directory + "/stopped", "");
  if (const int pid = GetPid(node); node.role == "agent" && pid != 0 && kill(pid, SIGTERM) == 0) {
    // It saves the usage of its computes first.
    const int64_t deadline_ns = io::GetMonotonicNs() + kAgentExitTimeoutNs;
    while (GetPid(node) == pid && io::GetMonotonicNs() < deadline_ns) io::SleepFor(kMillisecond);
  }
  KillAndWait({GetPid(node)});
  if (node.role != "agent") return;
  // A compute that has just been started may not hold its lock yet.
  io::SleepFor(5 * kPollIntervalNs);
  for (std::vector<int> pids; !(pids = ListComputePids(node)).empty();) KillAndWait(pids);
}

void LocalCluster::StopAll() {
  // Controllers first, so that they do not fail over, and agents before the gateways that they would restart.
  for (const char* role : {"controller", "agent", "gateway", "storage", "etcd"}) {
    for (const LocalNode& node : nodes_) {
      if (node.role == role) StopNode(node);
    }
  }
}

std::string LocalCluster::EraseNodeIfUnneeded(ApiClient& api, const LocalNode& node) {
  // Two commands must not each count on the copies that the other erases.
  const DirectoryLock cluster_lock(directory_);
  // Nor may the node start while it is erased.
  const DirectoryLock node_lock(node.directory);
  if (GetPid(node) != 0) {
    // Erasing a working copy is safe only while the other copies are all intact.
    const json nodes = api.Call("GET", "/v1/nodes").at("nodes");
    for (const json& other : nodes) {
      if (other.at("role") != "storage" || other.at("name") == node.name) continue;
      // The controller reports a node as up for a moment after its process has ended.
      const bool has_exited = std::any_of(nodes_.begin(), nodes_.end(), [&](const LocalNode& local) {
        return other.at("name") == local.name && GetPid(local) == 0;
      });
      if (other.at("state") == "up" && !has_exited) continue;
      throw std::runtime_error(
          fmt::format("{} is running and {} is down; start or replace that one first, or stop {}", node.name,
                      other.at("name").get<std::string>(), node.name));
    }
  }
  if (fs::exists(node.data_directory) && !fs::is_empty(node.data_directory)) {
    const json reply = api.Call("GET", ApiClient::GetNodePath(node.name) + "/erasure");
    if (reply.contains("waiting_for")) return reply.at("waiting_for");
  }
  StopNode(node);
  fs::remove_all(node.data_directory);
  return "";
}

void LocalCluster::ReplaceStorageNode(const LocalNode& node) {
  if (node.role != "storage") throw std::runtime_error(fmt::format("{} is not a storage node", node.name));
  ApiClient api(GetApiEndpoint());
  const auto count_missing_copies = [&](const json& status) {
    return status.at("database_count").get<int>() - status.value("slice_only_database_count", 0) -
           status.value("trusted_volume_count", 0);
  };
  for (std::string printed_reason;; io::SleepFor(20 * kPollIntervalNs)) {
    const std::string waiting_for = EraseNodeIfUnneeded(api, node);
    if (waiting_for.empty()) break;
    if (std::exchange(printed_reason, waiting_for) != waiting_for)
      fmt::print(stderr, "waiting: {}\n", waiting_for);
  }
  StartNode(node);
  api.Call("POST", "/v1/nodes", {{"name", node.name}, {"zone", node.zone}, {"address", node.address}});
  while (true) {
    const json nodes = api.Call("GET", "/v1/nodes").at("nodes");
    for (const json& status : nodes) {
      if (status.at("name") == node.name && status.at("state") == "up" && count_missing_copies(status) <= 0 &&
          !status.contains("incomplete_slice_database_count"))
        return;
    }
    if (GetPid(node) == 0)
      throw std::runtime_error(
          fmt::format("{} exited during its rebuild: {}", node.name, ReadLastLogLine(node)));
    io::SleepFor(10 * kPollIntervalNs);
  }
}

}  // namespace tusker::admin
