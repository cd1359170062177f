// A compute's connection to the agent of its host.
#pragma once

#include <functional>
#include <string>

#include "control/agent_messages.h"
#include "control/reconnecting_channel.h"

namespace tusker::control {

// Construct and destroy it on the environment's loop, where the handlers also run. The other methods are
// thread-safe. It reconnects by itself; while the agent is down, the compute keeps its grant.
class AgentClient {
 public:
  // Each is optional.
  struct Handlers {
    std::function<void(const Assignment&)> on_assignment;
    // The compute may now use `units`. `shortage` says why that is less than it requested.
    std::function<void(int units, const std::string& shortage)> on_grant;
    std::function<void()> on_shrink_request;
    // These are called only after ReportServing, the first on a fiber.
    std::function<absl::StatusOr<Handover>()> hand_over;
    std::function<ComputeStatus()> get_status;
    std::function<std::vector<ResizeEvent>()> get_history;
  };

  // Create it before opening the volume, so that status output can say what the compute waits for.
  AgentClient(const io::Environment& environment, const ComputeConfig& config, Handlers handlers);

  void ReportWaiting(std::string waiting_for);
  // `address` is that of the listener for gateway links.
  void ReportServing(std::string address);

  // Replaces the previous call. The compute gives back its grant above `held_units`, which must not exceed
  // its last grant, and asks for `requested_units` if that is larger. on_grant answers, possibly in several
  // steps.
  void SetUnits(int held_units, int requested_units);

  // Parks the calling fiber, which may be on any loop. See QuorumVolumeOptions::confirm_generation.
  bool ConfirmGeneration();

 private:
  void OnMessage(rpc::Channel& channel, const rpc::Message& message);
  void SendReport();

  io::EventLoop& loop_;
  const Handlers handlers_;
  ComputeReport report_;
  ReconnectingChannel connection_;
};

}  // namespace tusker::control
