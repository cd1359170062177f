#pragma once

#include <functional>

#include "control/controller_messages.h"
#include "rpc/channel.h"

namespace tusker::control {

// An agent's or gateway's connection to whichever controller leads. While a heartbeat is late it also asks
// the other controllers, so it finds a new leader without giving up on a slow one. Lives as long as its loop.
class ControllerClient {
 public:
  struct Handlers {
    std::function<void(rpc::Channel&, const rpc::Message&)> on_message;
    // Optional. `is_first` is true for the first heartbeat of a connection.
    std::function<Heartbeat(bool is_first)> make_heartbeat;
    // Optional. Fills in the fields that change, for each connection.
    std::function<void(RegisterNode&)> update_registration;
  };

  ControllerClient(const io::Environment& environment, const std::vector<std::string>& addresses,
                   std::string cluster_key, RegisterNode registration, Handlers handlers);

  // Null while disconnected.
  std::shared_ptr<rpc::Channel> GetChannel() const { return channel_; }
  void SendHeartbeatSoon();
  // When the last answered heartbeat was sent. Every change that the controller had made by then has arrived.
  std::optional<int64_t> GetConfirmedTimeNs() const { return confirmed_time_ns_; }

 private:
  // Runs for each controller.
  [[noreturn]] void FollowController(const std::string& address);
  // Returns when the channel has failed, or another controller leads.
  void SendHeartbeats(const std::shared_ptr<rpc::Channel>& channel);
  void StartSearch();

  const io::Environment environment_;
  const std::string cluster_key_;
  RegisterNode registration_;
  const Handlers handlers_;
  std::shared_ptr<rpc::Channel> channel_;
  std::optional<int64_t> search_start_ns_;  // Set while no controller is known to lead.
  io::ConditionVariable search_started_;
  std::optional<int64_t> confirmed_time_ns_;
  bool is_heartbeat_due_ = false;
  io::ConditionVariable heartbeat_due_;
};

}  // namespace tusker::control
