#pragma once

#include <memory>
#include <string>

#include "rpc/channel.h"

namespace tusker::control {

// Keeps a channel open to one server. Belongs to the environment's loop.
class ReconnectingChannel {
 public:
  // `handlers.on_ready` runs after each new connection.
  ReconnectingChannel(const io::Environment& environment, std::string address, std::string cluster_key,
                      rpc::Channel::Handlers handlers);
  ~ReconnectingChannel();

  // Null while disconnected.
  std::shared_ptr<rpc::Channel> GetChannel() const { return channel_->IsReady() ? channel_ : nullptr; }

 private:
  void Reconnect();
  void Connect();

  const io::Environment environment_;
  const std::string address_;
  const std::string cluster_key_;
  const rpc::Channel::Handlers handlers_;
  std::shared_ptr<rpc::Channel> channel_;
  int64_t retry_delay_ns_ = 0;
  io::TimerId retry_timer_;
};

}  // namespace tusker::control
