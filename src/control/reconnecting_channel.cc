#include "control/reconnecting_channel.h"

#include <algorithm>

#include "common/units.h"

namespace tusker::control {
namespace {

constexpr int64_t kMinRetryDelayNs = 10 * kMillisecond;
constexpr int64_t kMaxRetryDelayNs = 500 * kMillisecond;

}  // namespace

ReconnectingChannel::ReconnectingChannel(const io::Environment& environment, std::string address,
                                         std::string cluster_key, rpc::Channel::Handlers handlers)
    : environment_(environment),
      address_(std::move(address)),
      cluster_key_(std::move(cluster_key)),
      handlers_(std::move(handlers)) {
  Connect();
}

ReconnectingChannel::~ReconnectingChannel() {
  environment_.loop.CancelTimer(retry_timer_);
  channel_->Close();
}

void ReconnectingChannel::Reconnect() {
  channel_->Close();
  environment_.loop.CancelTimer(retry_timer_);
  retry_delay_ns_ = std::clamp(2 * retry_delay_ns_, kMinRetryDelayNs, kMaxRetryDelayNs);
  retry_timer_ = environment_.loop.RunAfter(retry_delay_ns_, [this] { Connect(); });
}

void ReconnectingChannel::Connect() {
  rpc::Channel::Handlers handlers = handlers_;
  handlers.on_ready = [this](rpc::Channel& channel) {
    retry_delay_ns_ = 0;
    if (handlers_.on_ready) handlers_.on_ready(channel);
  };
  handlers.on_close = [this](rpc::Channel& channel, const absl::Status& reason) {
    Reconnect();
    if (handlers_.on_close) handlers_.on_close(channel, reason);
  };
  channel_ = rpc::Channel::Connect(environment_, address_, cluster_key_, std::move(handlers));
}

}  // namespace tusker::control
