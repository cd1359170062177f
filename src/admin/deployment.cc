#include "admin/deployment.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <filesystem>

#include "admin/files.h"
#include "io/certificate.h"

namespace tusker::admin {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// Those of the example configuration files.
constexpr int kStoragePort = 7000;
constexpr int kControllerPort = 7001;
constexpr int kApiPort = 7003;
constexpr int kAgentPort = 7020;
constexpr int kFirstGatewayPeerPort = 7031;
constexpr int kMetricsPortOffset = 100;
constexpr int kEtcdClientPort = 2379;
constexpr int kEtcdPeerPort = 2380;

// Each program locks its data or its port, so a second copy exits by itself.
constexpr char kStartScriptHeader[] = R"(#!/bin/sh
# Starts this machine's nodes in the background, where systemd does not. The programs must be on PATH.
set -eu
mkdir -p {0}/logs
start_node() {{
  name=$1
  shift
  setsid "$@" </dev/null >>"{0}/logs/$name.log" 2>&1 &
}}
)";

std::string FormatAddress(const std::string& host, int port) { return fmt::format("{}:{}", host, port); }

std::vector<std::string> ListAddresses(const MachineList& list, const std::string& role, int port,
                                       const std::string& scheme = "") {
  std::vector<std::string> addresses = list.ListHosts(role);
  for (std::string& address : addresses) address = scheme + FormatAddress(address, port);
  return addresses;
}

std::string QuoteForShell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

std::string GetMachineDirectory(const std::string& output_directory, const std::string& host) {
  return output_directory + "/machines/" + host + "/";
}

std::string FormatEtcdPeerUrl(const std::string& host) {
  return "https://" + FormatAddress(host, kEtcdPeerPort);
}

// By host, the variables with which each etcd member first starts. Members of an earlier run keep theirs, and
// later ones join those, one after the other: by themselves they would form a second cluster.
std::map<std::string, std::string> PlanEtcdCluster(const MachineList& list,
                                                   const std::string& output_directory,
                                                   std::vector<std::string>& join_commands) {
  std::map<std::string, std::string> variables;
  std::vector<std::string> members;
  std::vector<std::string> new_hosts;
  for (const std::string& host : list.ListHosts("etcd")) {
    const std::string path = GetMachineDirectory(output_directory, host) + "etcd.env";
    if (!fs::exists(path)) {
      new_hosts.push_back(host);
      continue;
    }
    members.push_back(host + "=" + FormatEtcdPeerUrl(host));
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(ReadTextFile(path), '\n'))) {
      if (line.starts_with("ETCD_INITIAL_CLUSTER")) variables[host] += line + "\n";
    }
  }
  const bool is_new_cluster = members.empty();
  for (const std::string& host : new_hosts) {
    members.push_back(host + "=" + FormatEtcdPeerUrl(host));
    if (is_new_cluster) continue;
    variables[host] = fmt::format("ETCD_INITIAL_CLUSTER={}\nETCD_INITIAL_CLUSTER_STATE=existing\n",
                                  absl::StrJoin(members, ","));
    join_commands.push_back(
        fmt::format("etcdctl member add {} --peer-urls={}", host, FormatEtcdPeerUrl(host)));
  }
  for (const std::string& host : new_hosts)
    variables.emplace(host, fmt::format("ETCD_INITIAL_CLUSTER={}\n", absl::StrJoin(members, ",")));
  return variables;
}

class MachineWriter {
 public:
  MachineWriter(const MachineList& list, const Machine& machine, const std::string& output_directory)
      : list_(list),
        machine_(machine),
        admin_directory_(output_directory + "/admin/"),
        directory_(GetMachineDirectory(output_directory, machine.host)),
        start_script_(fmt::format(kStartScriptHeader, list.data_directory)) {}

  void WriteFiles(const std::string& etcd_cluster_variables) {
    // A machine that has lost a role must not keep that role's secrets.
    fs::remove_all(directory_);
    fs::create_directories(directory_);
    if (machine_.roles.contains("etcd")) AddEtcdMember(etcd_cluster_variables);
    if (machine_.roles.contains("controller")) AddController();
    if (machine_.roles.contains("storage")) AddStorageNode();
    if (machine_.roles.contains("agent")) AddAgent();
    if (machine_.roles.contains("gateway")) AddGateways();
    WritePrivateFile(directory_ + "start.sh", start_script_);
  }

 private:
  std::string GetInstalledPath(const std::string& name) const { return list_.config_directory + "/" + name; }

  // Returns the installed path.
  std::string CopyAdminFile(const std::string& name) const {
    WritePrivateFile(directory_ + name, ReadTextFile(admin_directory_ + name));
    return GetInstalledPath(name);
  }

  // Returns the installed path without its extension.
  std::string IssueCertificate(const std::string& name, const std::string& authority,
                               std::vector<std::string> other_hosts = {}) const {
    other_hosts.push_back(machine_.host);
    ThrowOnError(io::CreateCertificate({name, std::move(other_hosts), admin_directory_ + authority},
                                       directory_ + name));
    return GetInstalledPath(name);
  }

  void WriteConfig(const std::string& role, json config) const {
    config["cluster-key-file"] = CopyAdminFile("cluster.key");
    if (list_.flags_by_role.contains(role)) config.update(list_.flags_by_role.at(role));
    WritePrivateFile(directory_ + role + ".toml", FormatConfigFile(config));
  }

  void AddService(const std::string& role, int port, json config) {
    config["name"] = role + "-" + machine_.host;
    config.emplace("listen", FormatAddress("0.0.0.0", port));
    config["metrics-listen"] = FormatAddress("127.0.0.1", port + kMetricsPortOffset);
    WriteConfig(role, std::move(config));
    start_script_ +=
        fmt::format("start_node {0} tusker-{0} --config {1}.toml\n", role, GetInstalledPath(role));
  }

  void AddEtcdMember(const std::string& cluster_variables) {
    std::string variables = fmt::format(
        "ETCD_NAME={0}\nETCD_DATA_DIR={1}/etcd\n{2}ETCD_AUTO_COMPACTION_RETENTION=1h\n"
        "ETCD_PRE_VOTE=true\n"
        "ETCD_ADVERTISE_CLIENT_URLS=https://{0}:{3}\nETCD_LISTEN_CLIENT_URLS=https://0.0.0.0:{3}\n"
        "ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{0}:{4}\nETCD_LISTEN_PEER_URLS=https://0.0.0.0:{4}\n",
        machine_.host, list_.data_directory, cluster_variables, kEtcdClientPort, kEtcdPeerPort);
    const std::string stem = IssueCertificate("etcd", "etcd-ca");
    for (const char* prefix : {"ETCD", "ETCD_PEER"}) {
      variables += fmt::format(
          "{0}_CLIENT_CERT_AUTH=true\n{0}_TRUSTED_CA_FILE={1}\n{0}_CERT_FILE={2}.crt\n{0}_KEY_FILE={2}.key\n",
          prefix, CopyAdminFile("etcd-ca.crt"), stem);
    }
    WritePrivateFile(directory_ + "etcd.env", variables);
    start_script_ += fmt::format("(set -a; . {}; start_node etcd etcd)\n", GetInstalledPath("etcd.env"));
  }

  void AddController() {
    const std::string api_stem = IssueCertificate("api", "ca");
    const std::string etcd_stem = IssueCertificate("etcd-client", "etcd-ca");
    const std::string client_address =
        list_.client_host.empty() ? absl::StrJoin(ListAddresses(list_, "gateway", list_.client_port), ",")
                                  : FormatAddress(list_.client_host, list_.client_port);
    AddService("controller", kControllerPort,
               {{"api-listen", FormatAddress("0.0.0.0", kApiPort)},
                {"client-address", client_address},
                {"token-file", CopyAdminFile("token")},
                {"tls-certificate", api_stem + ".crt"},
                {"tls-key", api_stem + ".key"},
                {"etcd", ListAddresses(list_, "etcd", kEtcdClientPort, "https://")},
                {"etcd-ca", CopyAdminFile("etcd-ca.crt")},
                {"etcd-certificate", etcd_stem + ".crt"},
                {"etcd-key", etcd_stem + ".key"}});
  }

  void AddStorageNode() {
    AddService("storage", kStoragePort, {{"data-dir", list_.data_directory + "/storage"}});
  }

  void AddAgent() {
    AddService("agent", kAgentPort,
               {{"listen", FormatAddress(machine_.host, kAgentPort)},
                {"zone", machine_.zone},
                {"compute-ports", {8000, 15999}},
                {"controller", ListAddresses(list_, "controller", kControllerPort)},
                {"data-dir", list_.data_directory + "/agent"}});
  }

  // The gateways of a machine share one file. The names and directories are those of the systemd unit.
  void AddGateways() {
    const std::string stem = IssueCertificate(
        "db", "ca", list_.client_host.empty() ? std::vector<std::string>() : std::vector{list_.client_host});
    WriteConfig("gateway", {{"listen", FormatAddress("0.0.0.0", list_.client_port)},
                            {"zone", machine_.zone},
                            {"controller", ListAddresses(list_, "controller", kControllerPort)},
                            {"tls-certificate", stem + ".crt"},
                            {"tls-key", stem + ".key"}});
    for (int port = kFirstGatewayPeerPort; port < kFirstGatewayPeerPort + machine_.gateway_count; ++port) {
      start_script_ += fmt::format(
          "start_node gateway-{1} tusker-gateway --config {2} --name {0}-{1} --peer-listen {0}:{1} "
          "--data-dir {3}/gateway-{1} --metrics-port-offset {4}\n",
          machine_.host, port, GetInstalledPath("gateway.toml"), list_.data_directory, kMetricsPortOffset);
    }
  }

  const MachineList& list_;
  const Machine& machine_;
  const std::string admin_directory_;
  const std::string directory_;
  std::string start_script_;
};

void WriteAdminFiles(const MachineList& list, const std::string& directory) {
  CreateSecretFileIfMissing(directory + "/cluster.key");
  CreateSecretFileIfMissing(directory + "/token");
  // etcd accepts every certificate of its authority, so that one signs only for members and controllers.
  for (const std::string name : {"ca", "etcd-ca"}) {
    const std::string stem = fs::path(directory) / name;
    if (!fs::exists(stem + ".crt")) ThrowOnError(io::CreateCertificate({"Tusker " + name}, stem));
    ThrowOnError(io::UpgradeAuthority(stem));
  }
  WritePrivateFile(directory + "/environment.sh",
                   fmt::format("export TUSKER_CONTROLLER={0}\nexport TUSKER_TOKEN_FILE={1}/token\nexport "
                               "TUSKER_CA_FILE={1}/ca.crt\n",
                               absl::StrJoin(ListAddresses(list, "controller", kApiPort, "https://"), ","),
                               QuoteForShell(directory)));
  std::string script = fmt::format(
      "#!/bin/sh\n# Registers the storage nodes, which must be running.\nset -eu\n. {}/environment.sh\n",
      QuoteForShell(directory));
  for (const Machine& machine : list.machines) {
    if (!machine.roles.contains("storage")) continue;
    script += fmt::format("tusker node add storage-{0} --address {0}:{1} --zone={2}\n", machine.host,
                          kStoragePort, machine.zone);
  }
  WritePrivateFile(directory + "/register.sh", script);
}

}  // namespace

std::vector<std::string> WriteDeployment(const MachineList& list, const std::string& output_directory) {
  const std::string directory = fs::weakly_canonical(fs::absolute(output_directory));
  WriteAdminFiles(list, directory + "/admin");
  std::vector<std::string> join_commands;
  std::map<std::string, std::string> etcd_variables = PlanEtcdCluster(list, directory, join_commands);
  for (const Machine& machine : list.machines)
    MachineWriter(list, machine, directory).WriteFiles(etcd_variables[machine.host]);
  return join_commands;
}

}  // namespace tusker::admin
