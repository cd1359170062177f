#include "volume/read/read_connections.h"

#include <algorithm>

namespace tusker::volume {

class ReadConnections::Connection final : public ReadLink {
 public:
  Connection(std::shared_ptr<ReadTarget> read_target, uint16_t min_peer_version)
      : ReadLink(std::move(read_target)), min_peer_version_(min_peer_version) {}

  rpc::Channel* GetReadChannel() override {
    return channel != nullptr && channel->IsReady() && channel->GetPeerVersion() >= min_peer_version_
               ? channel.get()
               : nullptr;
  }
  // The next SetTargets connects again.
  void Disconnect() override {
    if (channel != nullptr) std::exchange(channel, nullptr)->Close();
  }

  std::shared_ptr<rpc::Channel> channel;
  bool is_new = true;  // Created by the latest SetTargets.

 private:
  const uint16_t min_peer_version_;
};

void ReadConnections::SetTargets(const ReadTargets& targets) {
  std::erase_if(connections_, [&](const std::shared_ptr<Connection>& connection) {
    connection->is_new = false;
    if (connection->target->is_trusted && std::ranges::count(targets, connection->target) > 0) return false;
    connection->Disconnect();
    return true;
  });
  for (const std::shared_ptr<ReadTarget>& target : targets) {
    const auto has_target = [&](const auto& connection) { return connection->target == target; };
    if (target->is_trusted && std::ranges::none_of(connections_, has_target))
      connections_.push_back(std::make_shared<Connection>(target, min_peer_version_));
  }
  for (const std::shared_ptr<Connection>& connection : connections_) {
    if (connection->channel != nullptr && !connection->channel->IsClosed()) continue;
    connection->channel = rpc::Channel::Connect(
        environment_,
        environment_.network.ConnectPreferringLocal(environment_.loop, connection->target->member.address),
        options_.cluster_key, {.on_ready = [this](rpc::Channel&) { UpdateConnectedFlag(); }});
  }
  links_.assign(connections_.begin(), connections_.end());
  UpdateConnectedFlag();
}

// Reads that started with the first connection would all go to one node, which lacks the others' cached
// pages.
void ReadConnections::UpdateConnectedFlag() {
  const auto is_ready = [](const auto& connection) { return connection->GetReadChannel() != nullptr; };
  const auto is_pending = [&](const auto& connection) { return connection->is_new && !is_ready(connection); };
  is_connected_ = std::ranges::any_of(connections_, is_ready) &&
                  (is_connected_ || std::ranges::none_of(connections_, is_pending));
}

}  // namespace tusker::volume
