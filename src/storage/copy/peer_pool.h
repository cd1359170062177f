// Channels from this node to other storage nodes, opened on first use. They belong to one background thread,
// so that receiving and decrypting pages does not delay appends. Thread-safe.
#pragma once

#include <memory>
#include <string>

#include "rpc/server.h"
#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

class PeerPool {
 public:
  PeerPool(const io::Environment& environment, FiberScope& fibers, std::string cluster_key,
           int64_t timeout_ns)
      : loop_(environment.loop),
        fibers_(fibers),
        channels_(environment, std::move(cluster_key)),
        timeout_ns_(timeout_ns) {}

  // Parks. A timeout closes the channel, because the connection may be dead without knowing it.
  template <typename Request>
  absl::StatusOr<typename Request::Reply> Call(const std::string& address, const Request& request) {
    absl::StatusOr<typename Request::Reply> reply = absl::UnavailableError("the node is stopping");
    io::RunOnFiber(loop_, [&] {
      if (fibers_.IsStopping()) return;
      const std::shared_ptr<rpc::Channel> channel = channels_.GetChannel(address);
      reply = channel->Call(request, timeout_ns_);
      if (absl::IsDeadlineExceeded(reply.status())) channel->Close();
    });
    return reply;
  }

  // Like Call, but holds no fiber while it waits. `on_reply` runs as a task of the calling thread's loop,
  // possibly after the node has stopped.
  template <typename Request>
  void StartCall(const std::string& address, const Request& request,
                 std::function<void(std::optional<typename Request::Reply>)> on_reply) {
    const auto deliver = [&loop = *io::EventLoop::GetCurrent(), on_reply](auto reply) {
      loop.Post([on_reply, reply = std::move(reply)] { on_reply(reply); });
    };
    fibers_.StartOn(loop_, [this, address, request, deliver] {
      if (fibers_.IsStopping()) return deliver(std::nullopt);
      const std::shared_ptr<rpc::Channel> channel = channels_.GetChannel(address);
      channel->StartCall(
          Request::kType, Encode(request), timeout_ns_,
          [deliver, weak_channel = std::weak_ptr(channel)](absl::StatusOr<std::string_view> payload) {
            deliver(payload.ok() ? Decode<typename Request::Reply>(*payload) : std::nullopt);
            const auto open_channel = weak_channel.lock();
            if (open_channel != nullptr && absl::IsDeadlineExceeded(payload.status())) open_channel->Close();
          });
    });
  }

  template <typename Message>
  void Send(const std::string& address, const Message& message) {
    fibers_.StartOn(loop_, [this, address, message] {
      if (!fibers_.IsStopping()) channels_.GetChannel(address)->Send(message);
    });
  }

  // Fails the calls in flight. The scope must be stopping.
  void Close() {
    fibers_.StartOn(loop_, [this] { channels_.CloseChannels(); });
  }

 private:
  io::EventLoop& loop_;
  FiberScope& fibers_;
  rpc::ChannelPool channels_;
  const int64_t timeout_ns_;
};

}  // namespace tusker::storage
