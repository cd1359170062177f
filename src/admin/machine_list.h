// The file that lists the machines of a deployment (docs/installation.md).
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

namespace tusker::admin {

struct Machine {
  std::string host;
  std::string zone;
  std::set<std::string> roles;  // Of etcd, controller, storage, agent and gateway.
  int gateway_count = 2;
};

// Hosts, zones and directories contain no character that a shell or a path would interpret.
struct MachineList {
  std::vector<Machine> machines;
  std::string client_host;  // A load balancer. If it is empty, URLs list every gateway machine.
  int client_port = 5433;
  std::string config_directory = "/etc/tusker";
  std::string data_directory = "/var/lib/tusker";
  std::map<std::string, nlohmann::json> flags_by_role;

  std::vector<std::string> ListHosts(const std::string& role) const;
};

// Throws std::runtime_error, with the line and column where there is one.
MachineList ParseMachineList(const std::string& path);

}  // namespace tusker::admin
