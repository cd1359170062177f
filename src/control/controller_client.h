#pragma once

#include <functional>

#include "control/controller_messages.h"
#include "control/reconnecting_channel.h"

namespace tusker::control {

// An agent's or gateway's connection to whichever controller leads. Lives as long as its loop.
class ControllerClient {
 public:
  struct Handlers {
    std::function<void(rpc::Channel&, const rpc::Message&)> on_message;
    // Optional. `is_first` is true for the first heartbeat of a connection.
    std::function<Heartbeat(bool is_first)> make_heartbeat;
    // Optional. Supplies RegisterNode::storage_nodes for each connection.
    std::function<std::vector<storage::Member>()> list_storage_nodes;
  };

  ControllerClient(const io::Environment& environment, std::vector<std::string> addresses,
                   std::string cluster_key, RegisterNode registration, Handlers handlers);

  // Null while disconnected.
  std::shared_ptr<rpc::Channel> GetChannel() const { return connection_.GetChannel(); }

 private:
  void SendHeartbeats(const std::shared_ptr<rpc::Channel>& channel);

  const Handlers handlers_;
  ReconnectingChannel connection_;
};

}  // namespace tusker::control
