#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/controller_messages.h"
#include "control/pinged_peer.h"

namespace tusker::gateway {

// Finds the compute hosts that this gateway cannot reach, by pinging their agents. The controller cannot see
// such a fault by itself. Lives as long as the environment's loop.
class HostMonitor {
 public:
  HostMonitor(const io::Environment& environment, std::string cluster_key)
      : environment_(environment), cluster_key_(std::move(cluster_key)) {}

  void SetHosts(const std::vector<std::string>& agent_addresses);
  std::vector<control::SilentHost> ListSilentHosts() const;

 private:
  struct Host {
    control::PingedPeer agent;
    // Consecutive rounds in which it has not answered and another host has. So neither a pause nor the
    // isolation of this gateway counts against a host.
    int silent_round_count = 0;
  };

  void PingHosts();
  // The controller dates a silence back from the arrival of its report, so the rounds before a pause of this
  // gateway must not count after it.
  bool IsRoundOverdue() const;

  const io::Environment environment_;
  const std::string cluster_key_;
  std::map<std::string, Host> hosts_;  // By address.
  bool is_pinging_ = false;
  int64_t last_round_time_ns_ = 0;
};

}  // namespace tusker::gateway
