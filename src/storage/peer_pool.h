// Channels from this node to other storage nodes, opened on first use. Loop thread only.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>

#include "rpc/channel.h"

namespace tusker::storage {

class PeerPool {
 public:
  PeerPool(const io::Environment& environment, std::string cluster_key, int64_t timeout_ns)
      : environment_(environment), cluster_key_(std::move(cluster_key)), timeout_ns_(timeout_ns) {}

  // Parks. A timeout closes the channel, because the connection may be dead without knowing it.
  template <typename Request>
  absl::StatusOr<typename Request::Reply> Call(const std::string& address, const Request& request) {
    const std::shared_ptr<rpc::Channel> channel = GetChannel(address);
    if (channel == nullptr) return absl::UnavailableError("the node is stopping");
    auto reply = channel->Call(request, timeout_ns_);
    if (absl::IsDeadlineExceeded(reply.status())) channel->Close();
    return reply;
  }

  // Returns null after Close.
  std::shared_ptr<rpc::Channel> GetChannel(const std::string& address) {
    if (is_closed_) return nullptr;
    std::shared_ptr<rpc::Channel>& channel = channels_[address];
    if (channel == nullptr || channel->IsClosed()) {
      channel = rpc::Channel::Connect(environment_, address, cluster_key_, {});
    }
    return channel;
  }

  void Close() {
    is_closed_ = true;
    for (const auto& [address, channel] : std::exchange(channels_, {})) channel->Close();
  }

 private:
  const io::Environment environment_;
  const std::string cluster_key_;
  const int64_t timeout_ns_;
  bool is_closed_ = false;
  absl::btree_map<std::string, std::shared_ptr<rpc::Channel>> channels_;
};

}  // namespace tusker::storage
