// Many channels: those that a listener accepted, and those to other nodes by address. Both belong to one
// loop.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "rpc/channel.h"

namespace tusker::rpc {

// Accepts channels, and keeps each until it closes.
class Server {
 public:
  static absl::StatusOr<std::unique_ptr<Server>> Listen(const io::Environment& environment,
                                                        const std::string& address, std::string cluster_key,
                                                        Channel::Handlers handlers);

  std::string GetAddress() const { return listener_->GetAddress(); }
  // Does not call on_close.
  void CloseChannel(Channel& channel);

 private:
  std::map<Channel*, std::shared_ptr<Channel>> channels_;
  std::unique_ptr<io::Listener> listener_;
};

// Connects on first use, and again after a failure.
class ChannelPool {
 public:
  ChannelPool(const io::Environment& environment, std::string cluster_key)
      : environment_(environment), cluster_key_(std::move(cluster_key)) {}

  std::shared_ptr<Channel> GetChannel(const std::string& address);
  // Fails the calls in flight.
  void CloseChannels() {
    for (const auto& [address, channel] : std::exchange(channels_, {})) channel->Close();
  }

  template <typename Request>
  absl::StatusOr<typename Request::Reply> Call(const std::string& address, const Request& request,
                                               int64_t timeout_ns) {
    const std::shared_ptr<Channel> channel = GetChannel(address);
    const bool was_silent = channel->HasUnansweredPing();
    auto reply = channel->Call(request, timeout_ns);
    if (absl::IsDeadlineExceeded(reply.status())) HandleTimeout(*channel, was_silent);
    return reply;
  }

 private:
  static void HandleTimeout(Channel& channel, bool was_silent);

  const io::Environment environment_;
  const std::string cluster_key_;
  std::map<std::string, std::shared_ptr<Channel>> channels_;
};

// If `message` is a Request, answers it with the absl::StatusOr<Request::Reply> that `handle` returns. The
// handler runs on a fiber, which starts at once.
template <typename Request, typename Handler>
void AnswerCall(Channel& channel, const Message& message, Handler handle) {
  if (message.type != Request::kType) return;
  std::optional<Request> request = Decode<Request>(message.payload);
  if (!request) return channel.ReplyError(message.call_id, absl::InvalidArgumentError("malformed request"));
  io::EventLoop::GetCurrent()->StartFiber([channel = channel.shared_from_this(), call_id = message.call_id,
                                           request = *std::move(request), handle = std::move(handle)] {
    const absl::StatusOr<typename Request::Reply> reply = handle(request);
    if (!reply.ok()) return channel->ReplyError(call_id, reply.status());
    channel->Reply(call_id, Encode(*reply));
  });
}

}  // namespace tusker::rpc
