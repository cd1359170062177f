#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "controller/state_store.h"
#include "rpc/server.h"
#include "storage_protocol/admin.h"

namespace tusker::controller {

// The leading controller's connections to agents, gateways and storage nodes, and what it has heard from
// them.
class NodeRegistry {
 public:
  using MessageHandler = std::function<void(rpc::Channel&, const rpc::Message&)>;

  NodeRegistry(const io::Environment& environment, StateStore& store, const std::string& cluster_key);

  // `on_message` receives the messages that are not about registration.
  absl::Status Listen(const std::string& address, MessageHandler on_message);
  // Drops all connections, so that the nodes register with the new leader.
  void HandleLeadershipChange();

  // For how long the node has not answered this leader. Zero if it answers.
  int64_t GetDowntimeNs(const std::string& name) const;
  bool IsUp(const std::string& name) const;
  // Null if the node has never answered.
  const storage::NodeStatus* FindStorageStatus(const std::string& name) const;
  // The last report of the database's agent, or an empty one.
  control::ComputeSummary GetComputeSummary(control::DatabaseId id) const;

  // Sends the stored record to its agent and the gateways, and parks until those that are up have applied it.
  // The others get it when they register. `previous_host` stops its compute if the database has moved.
  void PublishDatabase(control::DatabaseId id, const std::string& previous_host,
                       control::Handover handover = {});
  // Asks one storage node, or all of them, for its status.
  void PollStorageNode(const std::string& name);
  void PollStorageNodes();

  // True if a process with the cluster key completes a handshake at `address` in time.
  bool Probe(const std::string& address, int64_t timeout_ns);

  rpc::ChannelPool& GetChannels() { return channels_; }

 private:
  struct NodeState {
    std::shared_ptr<rpc::Channel> channel;  // Of an agent or gateway that has been sent the whole state.
    int64_t last_answer_ns = 0;
    bool is_answering = false;
    std::optional<storage::NodeStatus> storage_status;
  };

  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  absl::Status Register(const std::shared_ptr<rpc::Channel>& channel, const control::RegisterNode& request);
  NodeState* FindState(const rpc::Channel& channel);
  control::Route MakeRoute(const DatabaseRecord& record) const;
  control::RouteUpdate MakeRouteUpdate(bool is_complete) const;

  const io::Environment environment_;
  StateStore& store_;
  const std::string cluster_key_;
  MessageHandler on_message_;
  std::unique_ptr<rpc::Server> server_;
  rpc::ChannelPool channels_;
  io::FiberMutex registration_mutex_;
  int64_t leadership_start_ns_ = 0;
  std::map<std::string, NodeState> states_;
  std::map<control::DatabaseId, control::ComputeSummary> computes_;
};

}  // namespace tusker::controller
