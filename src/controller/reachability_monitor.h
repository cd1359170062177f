#pragma once

#include <map>

#include "controller/state_store.h"
#include "rpc/channel.h"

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
  // What the agents last told this standby. A database that fails over then keeps its size.
  std::vector<control::ComputeSummary> TakeComputes();

 private:
  struct Peer {
    std::string address;
    std::shared_ptr<rpc::Channel> channel;
    int64_t connect_time_ns = 0;
    int64_t answer_time_ns = 0;
  };

  void UpdatePeers();
  void RequestComputes(const std::string& name, const Peer& agent);
  void PingPeer(Peer& peer);
  bool IsIsolated() const;

  const io::Environment environment_;
  StateStore& store_;
  const std::string cluster_key_;
  std::map<std::string, Peer> peers_;
  std::map<std::string, control::ComputeList> computes_by_host_;
  int64_t isolation_end_ns_ = 0;
};

}  // namespace tusker::controller
