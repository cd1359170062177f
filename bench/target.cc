#include "bench/target.h"

#include <fmt/core.h>
#include <unistd.h>

namespace tusker::bench {

using admin::ApiClient;
using nlohmann::json;

Target::Target(const BenchOptions& options) : options_(options), url_(options.url) {
  if (!IsManaged()) return;
  name_ = options.database_name.empty() ? fmt::format("bench_{}", getpid()) : options.database_name;
  const json databases = GetApi().Call("GET", "/v1/databases").at("databases");
  const bool exists = !options.database_name.empty() &&
                      std::any_of(databases.begin(), databases.end(), [&](const json& database) {
                        return database.at("name") == name_ && database.at("state") == "ready";
                      });
  url_ = exists ? GetApi().GetSavedUrl(name_) : GetApi().CreateDatabase({{"name", name_}});
  GetApi().WaitUntilServing(name_, 30 * kSecond);
  const std::string path = ApiClient::GetDatabasePath(name_);
  if (options.hold_seconds) GetApi().Call("PATCH", path, {{"hold_seconds", *options.hold_seconds}});
  if (options.cpu_percent) GetApi().Call("PATCH", path, {{"cpu_percent", *options.cpu_percent}});
}

Target::~Target() {
  if (IsManaged() && options_.database_name.empty()) PurgeDatabase(name_);
}

void Target::PurgeDatabase(const std::string& name) const {
  try {
    GetApi().DropDatabase(name, /*purges=*/true);
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot purge database {}: {}\n", name, error.what());
  }
}

ApiClient& Target::GetApi() const {
  if (!IsManaged())
    throw std::runtime_error("this scenario controls the database's size, so it does not take --url");
  return *options_.api;
}

admin::LocalCluster Target::GetLocalCluster() const {
  if (!options_.local_cluster)
    throw std::runtime_error("this scenario stops processes, so it needs a local cluster");
  return *options_.local_cluster;
}

void Target::SetBounds(int min_units, int max_units, bool waits) const {
  GetApi().Call("PATCH", ApiClient::GetDatabasePath(name_),
                {{"min_units", min_units}, {"max_units", max_units}});
  std::string printed_reason;
  if (!waits) return;
  GetApi().WaitUntilWithinBounds(name_, min_units, max_units, [&](const json& status) {
    const std::string reason = status.value("resize_reason", "");
    if (status.value("resize_state", "") == "delayed" && std::exchange(printed_reason, reason) != reason) {
      fmt::print(stderr, "The resize is delayed: {}\n", reason);
    }
  });
}

int Target::GetHostUnits() const {
  const json host = GetApi().Call("GET", ApiClient::GetDatabasePath(name_)).at("host");
  const json nodes = GetApi().Call("GET", "/v1/nodes").at("nodes");
  const auto node =
      std::find_if(nodes.begin(), nodes.end(), [&](const json& each) { return each.at("name") == host; });
  return node->at("budget_units").get<int>();
}

int Target::GetComputePid() const {
  if (!options_.local_cluster) return 0;
  const json pid = GetApi().Call("GET", ApiClient::GetDatabasePath(name_)).at("pid");
  return pid.is_null() ? 0 : pid.get<int>();
}

std::multimap<std::string, int> Target::ListNodePids() const {
  std::multimap<std::string, int> pids;
  if (!options_.local_cluster) return pids;
  for (const admin::LocalNode& node : options_.local_cluster->GetNodes()) {
    if (const int pid = options_.local_cluster->GetPid(node); pid != 0) pids.emplace(node.role, pid);
  }
  return pids;
}

}  // namespace tusker::bench
