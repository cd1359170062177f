#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "service/http.h"
#include "tests/simulation/cluster.h"

namespace tusker::simulation {

// A model of the part of etcd's JSON gateway that the controller uses. Its three members, one in each zone,
// share one state.
class SimulatedEtcd {
 public:
  explicit SimulatedEtcd(Cluster& cluster);

  const std::vector<HostId>& GetHosts() const { return hosts_; }
  std::vector<std::string> GetUrls() const;

  // A member without a quorum accepts requests and never answers them.
  void SetIsolated(HostId member, bool is_isolated);
  // No member answers for 1 to 2 s. Every lease is then extended, as etcd does.
  void StartElection();
  // If nonzero, one request in `interval` is delayed, fails, or takes effect and loses its reply.
  void SetFaultInterval(size_t interval) { fault_interval_ = interval; }
  void SetReplyDelay(int64_t delay_ns) { reply_delay_ns_ = delay_ns; }
  // `observer` runs when a database's record has been written, before the reply.
  void SetRecordObserver(std::function<void()> observer) { record_observer_ = std::move(observer); }

 private:
  struct Value {
    std::string encoded_bytes;
    int64_t revision = 0;
    int64_t lease_id = 0;
  };
  struct Lease {
    int64_t ttl_ns = 0;
    int64_t expiry_ns = 0;
  };

  service::HttpResponse HandleRequest(HostId member, const service::HttpRequest& request);
  absl::StatusOr<nlohmann::json> Execute(const std::string& path, const nlohmann::json& request);
  nlohmann::json ReadRange(const nlohmann::json& request) const;
  absl::StatusOr<nlohmann::json> RunTransaction(const nlohmann::json& request);
  void DeleteRange(const nlohmann::json& request);
  void ExpireLeases();

  Cluster& cluster_;
  SimulatedDisk unused_disk_;
  std::vector<HostId> hosts_;
  std::vector<std::unique_ptr<io::Listener>> listeners_;
  std::set<HostId> isolated_members_;
  int64_t election_end_ns_ = 0;
  size_t fault_interval_ = 0;
  int64_t reply_delay_ns_ = 0;
  std::function<void()> record_observer_;

  std::map<std::string, Value> values_;
  std::map<int64_t, Lease> leases_;
  int64_t revision_ = 1;
  int64_t last_lease_id_ = 0;
};

}  // namespace tusker::simulation
