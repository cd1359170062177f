#pragma once

#include <nlohmann/json.hpp>

#include "tests/fleet_simulation/machine.h"
#include "tests/fleet_simulation/simulated_client.h"
#include "tests/fleet_simulation/simulated_etcd.h"

namespace tusker::simulation {

// Three zones, each with two storage nodes, an etcd member, a controller, an agent and a gateway, all with
// their real timeouts. Call it from outside every process, except for CallApi. It is never destroyed.
class SimulatedFleet {
 public:
  static constexpr size_t kZoneCount = 3;

  // Returns when every node has registered.
  static SimulatedFleet& Start(uint64_t seed);

  Cluster& GetCluster() { return cluster_; }
  Generator& GetGenerator() { return cluster_.GetGenerator(); }
  SimulatedEtcd& GetEtcd() { return etcd_; }
  std::deque<Machine>& GetMachines() { return machines_; }
  Machine& GetController(size_t zone) { return machines_.at(zone); }
  Machine& GetAgent(size_t zone) { return machines_.at(kZoneCount + zone); }
  Machine& GetGateway(size_t zone) { return machines_.at(2 * kZoneCount + zone); }
  std::vector<HostId> ListHostsOfZone(size_t zone);
  std::vector<HostId> ListStorageHosts();
  // The operator and the clients run here.
  Process& GetOperator() { return operator_; }
  HostId GetOperatorHost() const { return operator_host_; }

  // For the agents that start afterwards.
  void SetMemoryBudget(int64_t budget_mib) { budget_memory_mib_ = budget_mib; }
  void SetBlocked(const std::vector<HostId>& sources, const std::vector<HostId>& targets, bool is_blocked);
  void SetZoneCutOff(size_t zone, bool is_cut_off);

  // On a fiber of the operator. Repeats the request, with one idempotency key, until a leader answers it. An
  // error is an object with "error".
  nlohmann::json CallApi(const std::string& method, const std::string& path,
                         const nlohmann::json& body = nullptr);
  // The same from outside every process.
  nlohmann::json RunApiCall(const std::string& method, const std::string& path,
                            const nlohmann::json& body = nullptr);
  // The total of the last day.
  nlohmann::json GetUsage(const std::string& name);
  size_t FindLeaderZone();
  size_t FindDatabaseZone(const std::string& name);

  // Returns when the database's client has committed.
  void CreateDatabaseWithClient(const std::string& name, size_t gateway_zone);
  void AddClient(const std::string& url, size_t gateway_zone);
  int CountSessions() const;
  size_t CountComputes() const;
  // Returns false after `timeout_ns`.
  bool RunUntil(absl::FunctionRef<bool()> is_done, int64_t timeout_ns);
  void RunFor(int64_t duration_ns);
  // Reports a violation unless every client sends a commit and gets it acknowledged in time.
  void RequireCommits(int64_t timeout_ns);

 private:
  explicit SimulatedFleet(uint64_t seed);

  void RunController(Machine& machine, const io::Environment& environment);
  void RunAgent(Machine& machine, const io::Environment& environment);
  void RunGateway(Machine& machine, const io::Environment& environment);
  std::vector<std::string> ListControllerAddresses();

  Cluster& cluster_;
  const std::string cluster_key_;
  SimulatedEtcd etcd_;
  WriterOracle oracle_;
  std::deque<Machine> machines_;
  const HostId operator_host_;
  Process& operator_;
  SimulatedDisk unused_disk_;
  const io::Environment operator_environment_;
  std::vector<service::HttpClient> api_clients_;
  size_t leader_zone_ = 0;
  int64_t budget_memory_mib_ = 1 << 20;
  std::deque<SimulatedClient> clients_;
};

}  // namespace tusker::simulation
