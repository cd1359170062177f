#pragma once

#include <memory>
#include <string>

#include "rpc/channel.h"

namespace tusker::control {

// Tests whether a node answers at an address. Belongs to the environment's loop.
class PingedPeer {
 public:
  // A connection that is silent for `reconnect_timeout_ns` is replaced, because TCP's backoff would keep it
  // silent long after the network has recovered.
  PingedPeer(const io::Environment& environment, std::string address, std::string cluster_key,
             int64_t reconnect_timeout_ns);

  // Call it periodically. Returns true, and sends the next ping, if the peer has answered the previous one.
  bool Ping();

  const std::string& GetAddress() const { return address_; }
  // When Ping last returned true, or the time of construction.
  int64_t GetAnswerTimeNs() const { return answer_time_ns_; }
  // Null before the first Ping.
  rpc::Channel* GetChannel() const { return channel_.get(); }

 private:
  const io::Environment environment_;
  const std::string address_;
  const std::string cluster_key_;
  const int64_t reconnect_timeout_ns_;
  std::shared_ptr<rpc::Channel> channel_;
  int64_t connect_time_ns_ = 0;
  int64_t answer_time_ns_;
};

}  // namespace tusker::control
