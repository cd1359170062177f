#pragma once

#include <map>

#include "control/pinged_peer.h"
#include "controller/state_store.h"

namespace tusker::controller {

// Pings every agent and storage node at its registered address, whether or not this controller leads. A new
// leader thus knows for how long the nodes that failed together with its predecessor have been silent, and
// need not start their timeouts again. Lives as long as its loop.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const io::Environment& environment, StateStore& store, std::string cluster_key)
      : environment_(environment), store_(store), cluster_key_(std::move(cluster_key)) {}

  void Start();
  // Zero for an unknown node.
  int64_t GetSilenceNs(const std::string& name) const;
  // The nodes that have not answered for some time, during which most others did, and the start of that time.
  std::map<std::string, int64_t> ListSilentNodes() const;
  // For several seconds, half of the nodes or every agent has been silent; or neither has been.
  bool IsCutOff() const;
  bool ReachesNodes() const;
  // What the agents last told this standby. A database that fails over then keeps its size.
  std::vector<control::ComputeSummary> TakeComputes();

 private:
  void UpdatePeers();
  void RequestComputes(const std::string& name, rpc::Channel* agent);
  bool IsIsolated() const;
  bool IsIsolatedOrWithoutAgents() const;

  const io::Environment environment_;
  StateStore& store_;
  const std::string cluster_key_;
  std::map<std::string, control::PingedPeer> peers_;
  std::map<std::string, control::ComputeList> computes_by_host_;
  int64_t isolation_end_ns_ = 0;
  std::vector<std::string> agent_names_;
  int64_t cut_off_end_ns_ = 0;
  int cut_off_ping_count_ = 0;  // In a row. Unlike a duration, it leaves out a pause of this process.
};

}  // namespace tusker::controller
