#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/channel.h"

namespace tusker::control {

// Keeps a channel open to one of several equivalent servers. Belongs to the environment's loop.
class ReconnectingChannel {
 public:
  // `handlers.on_ready` runs after each new connection.
  ReconnectingChannel(const io::Environment& environment, std::vector<std::string> addresses,
                      std::string cluster_key, rpc::Channel::Handlers handlers);
  ~ReconnectingChannel();

  // Null while disconnected.
  std::shared_ptr<rpc::Channel> GetChannel() const { return channel_->IsReady() ? channel_ : nullptr; }

  // Gives up on the current server, which has stopped answering, and tries the next.
  void Reconnect();

 private:
  void Connect();

  const io::Environment environment_;
  const std::vector<std::string> addresses_;
  const std::string cluster_key_;
  const rpc::Channel::Handlers handlers_;
  std::shared_ptr<rpc::Channel> channel_;
  size_t attempt_count_ = 0;
  int timeout_count_ = 0;  // Since the last handshake.
  int64_t retry_delay_ns_ = 0;
  io::TimerId retry_timer_;
};

}  // namespace tusker::control
