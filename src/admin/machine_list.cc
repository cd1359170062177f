#include "admin/machine_list.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <toml++/toml.h>

#include <sstream>

#include "admin/files.h"

namespace tusker::admin {
namespace {

constexpr std::string_view kRoles[] = {"etcd", "controller", "storage", "agent", "gateway"};
constexpr int kMaxGatewaysPerMachine = 64;

[[noreturn]] void ThrowAt(const toml::node& node, const std::string& message) {
  throw toml::parse_error(message.c_str(), node.source());
}

bool IsRole(std::string_view name) { return std::count(std::begin(kRoles), std::end(kRoles), name) > 0; }

// As in the programs' configuration files, case does not matter, and "_" is "-".
std::string NormalizeKey(const toml::key& key) {
  std::string name = absl::AsciiStrToLower(std::string(key.str()));
  std::replace(name.begin(), name.end(), '_', '-');
  return name;
}

// Reads a string of letters, digits and the characters in `punctuation`.
std::string ReadWord(const toml::node& node, std::string_view key, std::string_view punctuation) {
  std::string text = node.value_or("");
  absl::StripAsciiWhitespace(&text);
  if (text.empty() || !std::all_of(text.begin(), text.end(), [&](char character) {
        return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
      })) {
    ThrowAt(node, fmt::format("{} must be a string of letters, digits and \"{}\"", key, punctuation));
  }
  return text;
}

std::string ReadHost(const toml::node& node) {
  std::string host = absl::AsciiStrToLower(ReadWord(node, "a host", ".-"));
  if (!absl::ascii_isalnum(host[0])) ThrowAt(node, "a host must start with a letter or a digit");
  return host;
}

std::string ReadDirectory(const toml::node& node, std::string_view key) {
  std::string path = ReadWord(node, key, "/._-");
  if (path[0] != '/') ThrowAt(node, fmt::format("{} must be an absolute path", key));
  return path;
}

int ReadCount(const toml::node& node, std::string_view key, int maximum) {
  const int64_t value = node.value_exact<int64_t>().value_or(0);
  if (value < 1 || value > maximum)
    ThrowAt(node, fmt::format("{} must be an integer from 1 to {}", key, maximum));
  return static_cast<int>(value);
}

const toml::array& ReadArray(const toml::node& node, std::string_view key) {
  if (!node.is_array()) ThrowAt(node, fmt::format("{} must be an array", key));
  return *node.as_array();
}

void AddMachines(const toml::node& group, std::vector<Machine>& machines) {
  if (!group.is_table()) ThrowAt(group, "each group of machines must be a [[machines]] table");
  Machine machine;
  const toml::array* hosts = nullptr;
  for (const auto& [raw_key, value] : *group.as_table()) {
    const std::string key = NormalizeKey(raw_key);
    if (key == "hosts") {
      hosts = &ReadArray(value, key);
    } else if (key == "zone") {
      machine.zone = absl::AsciiStrToLower(ReadWord(value, key, "._-"));
    } else if (key == "gateways") {
      machine.gateway_count = ReadCount(value, key, kMaxGatewaysPerMachine);
    } else if (key == "roles") {
      for (const toml::node& element : ReadArray(value, key)) {
        const std::string role = absl::AsciiStrToLower(ReadWord(element, "a role", "-"));
        if (!IsRole(role)) ThrowAt(element, "a role must be etcd, controller, storage, agent or gateway");
        machine.roles.insert(role);
      }
    } else {
      ThrowAt(value, fmt::format("unknown key \"{}\": expected hosts, zone, roles or gateways", key));
    }
  }
  if (hosts == nullptr || machine.zone.empty() || machine.roles.empty())
    ThrowAt(group, "[[machines]] needs hosts, zone and roles");
  for (const toml::node& host : *hosts) {
    machine.host = ReadHost(host);
    if (std::any_of(machines.begin(), machines.end(),
                    [&](const Machine& other) { return other.host == machine.host; }))
      ThrowAt(host,
              fmt::format("host {} is listed twice; give it all of its roles in one group", machine.host));
    machines.push_back(machine);
  }
}

nlohmann::json ConvertFlags(const toml::table& table) {
  nlohmann::json flags = nlohmann::json::object();
  for (const auto& [key, value] : table) {
    std::stringstream text;
    text << toml::json_formatter(value);
    flags[NormalizeKey(key)] = nlohmann::json::parse(text);
  }
  return flags;
}

MachineList ConvertDocument(const toml::table& document) {
  MachineList list;
  for (const auto& [raw_key, value] : document) {
    const std::string key = NormalizeKey(raw_key);
    if (key == "machines") {
      for (const toml::node& group : ReadArray(value, key)) AddMachines(group, list.machines);
    } else if (key == "client-host") {
      list.client_host = ReadHost(value);
    } else if (key == "client-port") {
      list.client_port = ReadCount(value, key, UINT16_MAX);
    } else if (key == "config-dir") {
      list.config_directory = ReadDirectory(value, key);
    } else if (key == "data-dir") {
      list.data_directory = ReadDirectory(value, key);
    } else if (IsRole(key) && key != "etcd" && value.is_table()) {
      list.flags_by_role[key] = ConvertFlags(*value.as_table());
    } else {
      ThrowAt(value, fmt::format("unknown key \"{}\"", key));
    }
  }
  return list;
}

void CheckCompleteness(const MachineList& list, const std::string& path) {
  for (const std::string_view role : kRoles) {
    if (list.ListHosts(std::string(role)).empty())
      throw std::runtime_error(fmt::format("{}: no machine has the role {}", path, role));
  }
  std::map<std::string, int> storage_counts;
  int complete_zone_count = 0;
  for (const Machine& machine : list.machines)
    complete_zone_count += machine.roles.contains("storage") && ++storage_counts[machine.zone] == 2;
  if (complete_zone_count < 3) {
    throw std::runtime_error(fmt::format(
        "{}: three zones need two storage machines each, but only {} have them", path, complete_zone_count));
  }
}

}  // namespace

std::vector<std::string> MachineList::ListHosts(const std::string& role) const {
  std::vector<std::string> hosts;
  for (const Machine& machine : machines) {
    if (machine.roles.contains(role)) hosts.push_back(machine.host);
  }
  return hosts;
}

MachineList ParseMachineList(const std::string& path) {
  try {
    MachineList list = ConvertDocument(toml::parse(ReadTextFile(path)));
    CheckCompleteness(list, path);
    return list;
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}: line {}, column {}: {}", path, error.source().begin.line,
                                         error.source().begin.column, error.description()));
  }
}

}  // namespace tusker::admin
