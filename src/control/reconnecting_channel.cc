#include "control/reconnecting_channel.h"

#include <algorithm>

#include "common/units.h"

namespace tusker::control {
namespace {

constexpr int64_t kMinRetryDelayNs = 10 * kMillisecond;
constexpr int64_t kMaxRetryDelayNs = 500 * kMillisecond;
// With several servers. It is short enough for an agent to pass a controller that hangs, and to reach the new
// leader before that one declares the host dead. It doubles while no server answers, since the cause may be
// an overload of this machine.
constexpr int64_t kConnectTimeoutNs = 1 * kSecond;
constexpr int kMaxTimeoutDoublingCount = 4;

}  // namespace

ReconnectingChannel::ReconnectingChannel(const io::Environment& environment,
                                         std::vector<std::string> addresses, std::string cluster_key,
                                         rpc::Channel::Handlers handlers)
    : environment_(environment),
      addresses_(std::move(addresses)),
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
    environment_.loop.CancelTimer(retry_timer_);
    retry_delay_ns_ = 0;
    timeout_count_ = 0;
    if (handlers_.on_ready) handlers_.on_ready(channel);
  };
  handlers.on_close = [this](rpc::Channel& channel, const absl::Status& reason) {
    Reconnect();
    if (handlers_.on_close) handlers_.on_close(channel, reason);
  };
  channel_ = rpc::Channel::Connect(environment_, addresses_[attempt_count_++ % addresses_.size()],
                                   cluster_key_, std::move(handlers));
  if (addresses_.size() == 1) return;
  const int doubling_count = std::min<int>(timeout_count_ / std::ssize(addresses_), kMaxTimeoutDoublingCount);
  retry_timer_ = environment_.loop.RunAfter(kConnectTimeoutNs << doubling_count, [this] {
    ++timeout_count_;
    Reconnect();
  });
}

}  // namespace tusker::control
