#include "control/controller_client.h"

#include "io/fiber.h"

namespace tusker::control {

ControllerClient::ControllerClient(const io::Environment& environment, std::vector<std::string> addresses,
                                   std::string cluster_key, RegisterNode registration, Handlers handlers)
    : handlers_(std::move(handlers)),
      connection_(environment, std::move(addresses), std::move(cluster_key),
                  {.on_message = handlers_.on_message,
                   .on_ready = [this, &loop = environment.loop, registration](rpc::Channel& channel) mutable {
                     if (handlers_.list_storage_nodes)
                       registration.storage_nodes = handlers_.list_storage_nodes();
                     channel.Send(registration);
                     loop.StartFiber([this, shared = channel.shared_from_this()] { SendHeartbeats(shared); });
                   }}) {}

void ControllerClient::SendHeartbeats(const std::shared_ptr<rpc::Channel>& channel) {
  for (bool is_first = true; !channel->IsClosed(); is_first = false) {
    const Heartbeat heartbeat = handlers_.make_heartbeat ? handlers_.make_heartbeat(is_first) : Heartbeat();
    if (!channel->Call(heartbeat, kHeartbeatTimeoutNs).ok() && !channel->IsClosed())
      return connection_.Reconnect();
    io::SleepFor(kHeartbeatIntervalNs);
  }
}

}  // namespace tusker::control
