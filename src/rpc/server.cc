#include "rpc/server.h"

#include "common/status.h"

namespace tusker::rpc {

absl::StatusOr<std::unique_ptr<Server>> Server::Listen(const io::Environment& environment,
                                                       const std::string& address, std::string cluster_key,
                                                       Channel::Handlers handlers) {
  auto server = std::make_unique<Server>();
  handlers.on_close = [self = server.get(), on_close = handlers.on_close](Channel& channel,
                                                                          const absl::Status& reason) {
    self->channels_.erase(&channel);
    if (on_close) on_close(channel, reason);
  };
  const auto on_accept = [=, self = server.get()](std::unique_ptr<io::Stream> stream) {
    const std::shared_ptr<Channel> channel =
        Channel::Accept(environment, std::move(stream), cluster_key, handlers);
    self->channels_.emplace(channel.get(), channel);
  };
  TUSKER_ASSIGN_OR_RETURN(server->listener_,
                          environment.network.Listen(environment.loop, address, {}, on_accept));
  return server;
}

void Server::CloseChannel(Channel& channel) {
  channel.Close();
  channels_.erase(&channel);
}

std::shared_ptr<Channel> ChannelPool::GetChannel(const std::string& address) {
  std::shared_ptr<Channel>& channel = channels_[address];
  if (channel == nullptr || channel->IsClosed())
    channel = Channel::Connect(environment_, address, cluster_key_, {});
  return channel;
}

// After a partition or a power loss, TCP can take 30 s to give up on a connection whose peer is back. A ping
// tells such a connection from a peer that is only slow to answer.
void ChannelPool::HandleTimeout(Channel& channel, bool was_silent) {
  if (!channel.HasUnansweredPing()) return channel.SendPing();
  if (was_silent) channel.Close();
}

}  // namespace tusker::rpc
