#include "admin/local_layout.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <filesystem>

#include "io/delayed_network.h"
#include "service/program.h"

namespace tusker::admin {
namespace {

using nlohmann::json;

// Offsets from the client port. A node takes consecutive ports: its own, then metrics.
constexpr int kControllerPortOffset = 1;  // The API comes third.
constexpr int kEtcdPortOffset = 10;       // Peers instead of metrics.
constexpr int kStoragePortOffset = 20;
constexpr int kAgentPortOffset = 120;
constexpr int kGatewayPortOffset = 160;

class LayoutBuilder {
 public:
  LayoutBuilder(const std::string& root_directory, const LocalSettings& settings)
      : root_(root_directory), settings_(settings) {}

  std::vector<LocalNode> Build() && {
    for (int index = 0; index < settings_.etcd_member_count; ++index) AddEtcdMember(index);
    for (int index = 0; index < settings_.controller_count; ++index) AddController(index);
    for (int index = 0; index < settings_.storage_node_count; ++index) AddStorageNode(index);
    for (int index = 0; index < settings_.gateway_count; ++index) AddGateway(index);
    for (int index = 0; index < settings_.compute_host_count; ++index) AddAgent(index);
    for (LocalNode& node : nodes_) {
      // Gateways and computes inherit the variable from their agent, which is in their zone.
      if (!settings_.round_trip_ms.empty() && node.role != "etcd") {
        node.command.insert(node.command.begin(), {"env", fmt::format("{}={}", io::kNetworkDelaysVariable,
                                                                      MakeDelays(node.zone).Format())});
      }
      for (const std::string& flag : settings_.node_flags) {
        if (!flag.starts_with(node.role + ":--")) continue;
        const std::string setting = flag.substr(node.role.size() + 3);
        const size_t equals = setting.find('=');
        node.config[setting.substr(0, equals)] =
            equals == std::string::npos ? "true" : setting.substr(equals + 1);
      }
    }
    return std::move(nodes_);
  }

 private:
  std::string GetAddress(int port_offset) const {
    return fmt::format("127.0.0.1:{}", settings_.port + port_offset);
  }

  int64_t GetRoundTripUs(const std::string& link_kind) const {
    const auto entry = settings_.round_trip_ms.find(link_kind);
    if (entry != settings_.round_trip_ms.end()) return std::llround(1000 * entry->second);
    return link_kind == "zone" ? 0 : GetRoundTripUs("zone");
  }

  io::NetworkDelays MakeDelays(const std::string& own_zone) const {
    // Computes are the only nodes without a fixed port.
    io::NetworkDelays delays{{{0, GetRoundTripUs("gateway")}, {settings_.port, GetRoundTripUs("client")}},
                             settings_.port};
    for (const auto& [port, zone] : zones_by_port_) {
      // Never zero, because a listener cannot tell the zone of its peer, and must know whether to expect TLS.
      delays.round_trip_us_by_port[port] =
          std::max<int64_t>(1, GetRoundTripUs(zone == own_zone ? "zone" : "cross-zone"));
    }
    return delays;
  }

  LocalNode& AddNode(const std::string& role, int index, int zone_index, int port_offset,
                     const std::string& cpus) {
    LocalNode& node = nodes_.emplace_back();
    node.name = fmt::format("{}-{}", role, index + 1);
    node.role = role;
    node.zone = std::string(1, static_cast<char>('a' + zone_index % 3));
    node.address = GetAddress(port_offset);
    zones_by_port_[settings_.port + port_offset] = node.zone;
    node.metrics_address = GetAddress(port_offset + 1);
    node.directory = root_ + "/nodes/" + node.name;
    node.data_directory = node.directory + "/data";
    node.cpus = cpus;
    node.command = {service::GetSiblingProgram("tusker-" + role), "--config",
                    node.directory + "/config.toml"};
    node.config = {{"name", node.name},
                   {"listen", node.address},
                   {"metrics-listen", node.metrics_address},
                   {"cluster-key-file", root_ + "/cluster.key"}};
    if (!settings_.data_key_path.empty() && (role == "storage" || role == "controller"))
      node.config["data-key-file"] = settings_.data_key_path;
    return node;
  }

  void AddEtcdMember(int index) {
    LocalNode& node = AddNode("etcd", index, index, kEtcdPortOffset + 2 * index, settings_.storage_cpus);
    std::vector<std::string> members;
    for (int member = 0; member < settings_.etcd_member_count; ++member) {
      members.push_back(
          fmt::format("etcd-{}=https://{}", member + 1, GetAddress(kEtcdPortOffset + 2 * member + 1)));
    }
    const std::string client_url = "https://" + node.address;
    const std::string peer_url = "https://" + std::exchange(node.metrics_address, "");
    node.config = nullptr;
    node.command = {"etcd",
                    "--name=" + node.name,
                    "--data-dir=" + node.data_directory,
                    "--listen-client-urls=" + client_url,
                    "--advertise-client-urls=" + client_url,
                    "--listen-peer-urls=" + peer_url,
                    "--initial-advertise-peer-urls=" + peer_url,
                    "--initial-cluster=" + absl::StrJoin(members, ","),
                    "--auto-compaction-retention=1h",
                    "--pre-vote",
                    "--logger=zap",
                    "--log-level=warn"};
    // Other users of this machine can reach loopback, so etcd accepts only this cluster's certificate.
    for (const std::string prefix : {"--", "--peer-"}) {
      node.command.insert(
          node.command.end(),
          {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + root_ + "/etcd.crt",
           prefix + "cert-file=" + root_ + "/etcd.crt", prefix + "key-file=" + root_ + "/etcd.key"});
    }
    etcd_urls_.push_back(client_url);
  }

  void AddController(int index) {
    const int port_offset = kControllerPortOffset + 3 * index;
    LocalNode& node = AddNode("controller", index, index, port_offset, settings_.storage_cpus);
    controller_addresses_.push_back(node.address);
    node.address = GetAddress(port_offset + 2);
    node.data_directory = node.directory;
    node.config.update({{"api-listen", node.address},
                        {"client-address", GetAddress(0)},
                        {"token-file", root_ + "/token"},
                        {"etcd", etcd_urls_},
                        {"etcd-ca", root_ + "/etcd.crt"},
                        {"etcd-certificate", root_ + "/etcd.crt"},
                        {"etcd-key", root_ + "/etcd.key"}});
    if (!settings_.archive_directory.empty())
      node.config["archive-dir"] = (std::filesystem::path(root_) / settings_.archive_directory).string();
    node.config.update(settings_.s3_flags);
  }

  void AddStorageNode(int index) {
    LocalNode& node = AddNode("storage", index, index < 6 ? index / 2 : index, kStoragePortOffset + 2 * index,
                              settings_.storage_cpus);
    // Production proportions: 64 MiB in all, a fifth of the on-sale's hot set.
    node.config.update({{"data-dir", node.data_directory}, {"redo-memory-mib", 40}, {"page-cache-mib", 24}});
  }

  void AddGateway(int index) {
    LocalNode& node = AddNode("gateway", index, index % settings_.compute_host_count,
                              kGatewayPortOffset + 2 * index, settings_.compute_cpus);
    node.data_directory = node.directory;
    node.config.update({{"zone", node.zone},
                        {"listen", GetAddress(0)},
                        {"peer-listen", node.address},
                        {"controller", controller_addresses_},
                        {"data-dir", node.directory},
                        {"tls-certificate", root_ + "/gateway.crt"},
                        {"tls-key", root_ + "/gateway.key"}});
    gateway_directories_.push_back(node.directory);
  }

  void AddAgent(int index) {
    LocalNode& node = AddNode("agent", index, index, kAgentPortOffset + 2 * index, settings_.compute_cpus);
    node.config.update(
        {{"zone", node.zone}, {"controller", controller_addresses_}, {"data-dir", node.data_directory}});
    if (settings_.host_budget_units > 0) node.config["budget-units"] = settings_.host_budget_units;
    for (int gateway = index; gateway < settings_.gateway_count; gateway += settings_.compute_host_count) {
      node.config["gateway-dir"].push_back(gateway_directories_[gateway]);
    }
  }

  const std::string& root_;
  const LocalSettings& settings_;
  std::vector<LocalNode> nodes_;
  std::map<int, std::string> zones_by_port_;
  std::vector<std::string> etcd_urls_;
  std::vector<std::string> controller_addresses_;
  std::vector<std::string> gateway_directories_;
};

}  // namespace

std::vector<LocalNode> ListLocalNodes(const std::string& root_directory, const LocalSettings& settings) {
  return LayoutBuilder(root_directory, settings).Build();
}

}  // namespace tusker::admin
