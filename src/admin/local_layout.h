// The nodes of a local cluster: their names, ports, directories and configuration.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace tusker::admin {

inline constexpr int kMaxStorageNodeCount = 48;
inline constexpr int kMaxHostCount = 16;
inline constexpr int kMaxLocalGatewayCount = 16;
inline constexpr int kMaxControllerCount = 3;

// The keys of LocalSettings::round_trip_ms. Each of the others defaults to "zone".
inline constexpr const char* kLinkKinds[] = {"zone", "cross-zone", "client", "gateway"};

// Saved in the data directory.
struct LocalSettings {
  int format_version = 1;
  int port = 5433;
  int storage_node_count = 6;
  int compute_host_count = 1;
  int gateway_count = 0;
  int controller_count = 1;
  int etcd_member_count = 3;
  int host_budget_units = 0;  // Zero: the agent's default.
  std::string compute_cpus;
  std::string storage_cpus;
  std::vector<std::string> node_flags;          // Each is ROLE:FLAG, such as storage:--journal-mib=64.
  std::map<std::string, double> round_trip_ms;  // By the kind of link. Empty: no delays.
  std::string archive_directory;                // Absolute, or relative to the data directory.
  std::map<std::string, std::string> s3_flags;  // The controllers' archive-url and its options.
  std::string data_key_path;                    // Absolute. Empty: no encryption.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalSettings, format_version, port, storage_node_count,
                                                compute_host_count, gateway_count, controller_count,
                                                host_budget_units, compute_cpus, storage_cpus, node_flags,
                                                round_trip_ms, archive_directory, s3_flags, data_key_path,
                                                etcd_member_count)

struct LocalNode {
  std::string name;
  std::string role;
  std::string zone;
  std::string address;
  std::string metrics_address;
  std::string directory;  // Its configuration, log and pid file.
  std::string data_directory;
  std::string cpus;
  std::vector<std::string> command;
  nlohmann::json config;  // The contents of config.toml, if the program reads one.
};

std::vector<LocalNode> ListLocalNodes(const std::string& root_directory, const LocalSettings& settings);

}  // namespace tusker::admin
