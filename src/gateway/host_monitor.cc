#include "gateway/host_monitor.h"

#include <algorithm>

namespace tusker::gateway {
namespace {

constexpr int64_t kPingIntervalNs = 250 * kMillisecond;
constexpr int64_t kMaxRoundIntervalNs = 3 * kPingIntervalNs;
// Ample for the four round trips of a handshake between zones.
constexpr int64_t kReconnectTimeoutNs = 700 * kMillisecond;

}  // namespace

void HostMonitor::SetHosts(const std::vector<std::string>& agent_addresses) {
  std::map<std::string, Host> previous_hosts = std::exchange(hosts_, {});
  for (const std::string& address : agent_addresses) {
    if (!hosts_.insert(previous_hosts.extract(address)).inserted)
      hosts_.emplace(address, Host{{environment_, address, cluster_key_, kReconnectTimeoutNs}});
  }
  if (!is_pinging_) PingHosts();
}

void HostMonitor::PingHosts() {
  is_pinging_ = hosts_.size() > 1;  // A single host has no failover.
  if (!is_pinging_) return;
  bool has_answer = false;
  for (auto& [address, host] : hosts_) {
    host.silent_round_count = host.agent.Ping() ? 0 : host.silent_round_count + 1;
    has_answer |= host.silent_round_count == 0;
  }
  if (!has_answer || IsRoundOverdue()) {
    for (auto& [address, host] : hosts_) host.silent_round_count = 0;
  }
  last_round_time_ns_ = environment_.GetClock().GetMonotonicNs();
  environment_.loop.RunAfter(kPingIntervalNs, [this] { PingHosts(); });
}

bool HostMonitor::IsRoundOverdue() const {
  return environment_.GetClock().GetMonotonicNs() - last_round_time_ns_ > kMaxRoundIntervalNs;
}

std::vector<control::SilentHost> HostMonitor::ListSilentHosts() const {
  std::vector<control::SilentHost> silent_hosts;
  if (IsRoundOverdue()) return silent_hosts;
  for (const auto& [address, host] : hosts_) {
    if (host.silent_round_count > 0)
      silent_hosts.push_back({address, host.silent_round_count * kPingIntervalNs});
  }
  return silent_hosts;
}

}  // namespace tusker::gateway
