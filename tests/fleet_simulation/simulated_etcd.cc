#include "tests/fleet_simulation/simulated_etcd.h"

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/fault_injection.h"
#include "io/fiber.h"

namespace tusker::simulation {
namespace {

using nlohmann::json;

constexpr int64_t kMaxDelayNs = 4 * kSecond;

std::string GetKey(const json& request, const char* name = "key") {
  return DecodeBase64(request.value(name, "")).value_or("");
}

std::string GetEndKey(const json& request) {
  const std::string end_key = GetKey(request, "range_end");
  return end_key.empty() ? GetKey(request) + '\0' : end_key;
}

int64_t GetInteger(const json& request, const char* name) { return std::stoll(request.value(name, "0")); }

}  // namespace

SimulatedEtcd::SimulatedEtcd(Cluster& cluster) : cluster_(cluster), unused_disk_(cluster.GetGenerator()) {
  for (int index = 0; index < 3; ++index) {
    const HostId host = hosts_.emplace_back(cluster.GetNetwork().AddHost());
    Process& process = cluster.GetScheduler().StartProcess(fmt::format("etcd {}", index));
    cluster.GetNetwork().AddProcess(process, host);
    listeners_.push_back(*service::ServeHttp(
        {process, cluster.GetNetwork(), unused_disk_, cluster.GetGenerator()},
        SimulatedNetwork::GetAddress(host), std::bind_front(&SimulatedEtcd::HandleRequest, this, host),
        [] { return std::nullopt; }));
  }
}

std::vector<std::string> SimulatedEtcd::GetUrls() const {
  std::vector<std::string> urls;
  urls.reserve(hosts_.size());
  for (const HostId host : hosts_) urls.push_back("http://" + SimulatedNetwork::GetAddress(host));
  return urls;
}

void SimulatedEtcd::SetIsolated(HostId member, bool is_isolated) {
  isolated_members_.erase(member);
  if (is_isolated) isolated_members_.insert(member);
}

void SimulatedEtcd::StartElection() {
  ExpireLeases();
  election_end_ns_ =
      cluster_.GetScheduler().GetNowNs() + cluster_.GetGenerator().DrawUniform(kSecond, 2 * kSecond);
  for (auto& [id, lease] : leases_) lease.expiry_ns = election_end_ns_ + kSecond + lease.ttl_ns;
}

service::HttpResponse SimulatedEtcd::HandleRequest(HostId member, const service::HttpRequest& request) {
  Generator& generator = cluster_.GetGenerator();
  const auto draw_fault = [&] { return fault_interval_ != 0 && generator.DrawOneIn(3 * fault_interval_); };
  const auto time_out = [&] {
    io::SleepFor(isolated_members_.contains(member) ? kMaxDelayNs
                                                    : generator.DrawLogarithmic(kMillisecond, kMaxDelayNs));
    return service::HttpResponse{503, "request timed out"};
  };
  if (draw_fault()) io::SleepFor(generator.DrawLogarithmic(10 * kMillisecond, kMaxDelayNs));
  if (isolated_members_.contains(member) || cluster_.GetScheduler().GetNowNs() < election_end_ns_ ||
      draw_fault())
    return time_out();
  ExpireLeases();
  absl::StatusOr<json> reply = Execute(request.target, json::parse(request.body));
  if (draw_fault()) {
    CountRarePath("simulator.etcd_reply_lost");
    return time_out();
  }
  if (!reply.ok()) return {404, reply.status().ToString()};
  (*reply)["header"]["revision"] = std::to_string(revision_);
  if (reply_delay_ns_ > 0) io::SleepFor(reply_delay_ns_);
  return {200, reply->dump()};
}

absl::StatusOr<json> SimulatedEtcd::Execute(const std::string& path, const json& request) {
  const int64_t now_ns = cluster_.GetScheduler().GetNowNs();
  if (path == "/v3/kv/range") return ReadRange(request);
  if (path == "/v3/kv/txn") return RunTransaction(request);
  if (path == "/v3/kv/deleterange") {
    DeleteRange(request);
    return json::object();
  }
  if (path == "/v3/lease/grant") {
    const int64_t ttl_ns = request.at("TTL").get<int64_t>() * kSecond;
    leases_[++last_lease_id_] = {ttl_ns, now_ns + ttl_ns};
    return json{{"ID", std::to_string(last_lease_id_)}};
  }
  const auto lease = leases_.find(GetInteger(request, "ID"));
  const bool is_renewal = path == "/v3/lease/keepalive";
  if (lease == leases_.end() && is_renewal) return json::object();
  if (lease == leases_.end()) return absl::NotFoundError("requested lease not found");
  lease->second.expiry_ns = is_renewal ? now_ns + lease->second.ttl_ns : 0;
  return json{{"result", {{"TTL", std::to_string(lease->second.ttl_ns / kSecond)}}}};
}

json SimulatedEtcd::ReadRange(const json& request) const {
  json reply = {{"kvs", json::array()}};
  for (auto entry = values_.lower_bound(GetKey(request)), end = values_.lower_bound(GetEndKey(request));
       entry != end; ++entry) {
    if (reply["kvs"].size() == request.at("limit")) {
      reply["more"] = true;
      break;
    }
    reply["kvs"].push_back({{"key", EncodeBase64(entry->first)},
                            {"value", entry->second.encoded_bytes},
                            {"mod_revision", std::to_string(entry->second.revision)},
                            {"lease", std::to_string(entry->second.lease_id)}});
  }
  return reply;
}

absl::StatusOr<json> SimulatedEtcd::RunTransaction(const json& request) {
  for (const json& guard : request.at("compare")) {
    const auto entry = values_.find(GetKey(guard));
    if (GetInteger(guard, "mod_revision") != (entry == values_.end() ? 0 : entry->second.revision))
      return json::object();
  }
  for (const json& operation : request.at("success")) {
    const int64_t lease_id = GetInteger(operation.front(), "lease");
    if (lease_id != 0 && !leases_.contains(lease_id)) return absl::NotFoundError("requested lease not found");
  }
  ++revision_;
  for (const json& operation : request.at("success")) {
    const json& change = operation.front();
    if (operation.contains("request_put")) {
      values_[GetKey(change)] = {change.at("value"), revision_, GetInteger(change, "lease")};
      if (record_observer_ && GetKey(change).starts_with("/tusker/databases/")) record_observer_();
    } else {
      DeleteRange(change);
    }
  }
  return json{{"succeeded", true}};
}

void SimulatedEtcd::DeleteRange(const json& request) {
  values_.erase(values_.lower_bound(GetKey(request)), values_.lower_bound(GetEndKey(request)));
}

void SimulatedEtcd::ExpireLeases() {
  const int64_t now_ns = cluster_.GetScheduler().GetNowNs();
  if (std::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_ns <= now_ns; }) == 0)
    return;
  std::erase_if(values_, [&](const auto& entry) {
    return entry.second.lease_id != 0 && !leases_.contains(entry.second.lease_id);
  });
}

}  // namespace tusker::simulation
