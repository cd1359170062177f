// Channels from this node to other storage nodes, opened on first use. Loop thread only.
#pragma once

#include <memory>
#include <string>

#include "rpc/server.h"

namespace tusker::storage {

class PeerPool {
 public:
  PeerPool(const io::Environment& environment, std::string cluster_key, int64_t timeout_ns)
      : channels_(environment, std::move(cluster_key)), timeout_ns_(timeout_ns) {}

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
    return is_closed_ ? nullptr : channels_.GetChannel(address);
  }

  void Close() {
    is_closed_ = true;
    channels_.CloseChannels();
  }

 private:
  rpc::ChannelPool channels_;
  const int64_t timeout_ns_;
  bool is_closed_ = false;
};

}  // namespace tusker::storage
