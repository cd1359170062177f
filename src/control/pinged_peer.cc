#include "control/pinged_peer.h"

#include <algorithm>

namespace tusker::control {

PingedPeer::PingedPeer(const io::Environment& environment, std::string address, std::string cluster_key,
                       int64_t reconnect_timeout_ns)
    : environment_(environment),
      address_(std::move(address)),
      cluster_key_(std::move(cluster_key)),
      reconnect_timeout_ns_(reconnect_timeout_ns),
      answer_time_ns_(environment.GetClock().GetMonotonicNs()) {}

bool PingedPeer::Ping() {
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  if (channel_ != nullptr && channel_->IsReady() && !channel_->HasUnansweredPing()) {
    answer_time_ns_ = now_ns;
    channel_->SendPing();
    return true;
  }
  if (channel_ == nullptr || channel_->IsClosed() ||
      now_ns - std::max(connect_time_ns_, answer_time_ns_) > reconnect_timeout_ns_) {
    connect_time_ns_ = now_ns;
    channel_ = rpc::Channel::Connect(environment_, address_, cluster_key_, {});
  }
  return false;
}

}  // namespace tusker::control
