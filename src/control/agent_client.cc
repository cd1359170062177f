#include "control/agent_client.h"

#include <unistd.h>

#include <algorithm>

#include "rpc/server.h"

namespace tusker::control {
namespace {

constexpr int64_t kConfirmTimeoutNs = 2 * kSecond;

}  // namespace

AgentClient::AgentClient(const io::Environment& environment, const ComputeConfig& config, Handlers handlers)
    : loop_(environment.loop),
      handlers_(std::move(handlers)),
      report_{.database_id = config.assignment.database_id,
              .generation = config.assignment.generation,
              .waiting_for = "starting",
              .held_units = config.initial_units,
              .requested_units = config.initial_units},
      connection_(environment, {config.agent_address}, config.cluster_key,
                  {.on_message = std::bind_front(&AgentClient::OnMessage, this),
                   .on_ready = [this](rpc::Channel&) { SendReport(); }}) {}

void AgentClient::ReportWaiting(std::string waiting_for) {
  loop_.Post([this, waiting_for = std::move(waiting_for)] {
    report_.waiting_for = waiting_for;
    SendReport();
  });
}

void AgentClient::ReportServing(std::string address) {
  loop_.Post([this, address = std::move(address)] {
    report_.address = address;
    report_.waiting_for.clear();
    SendReport();
  });
}

void AgentClient::SetUnits(int held_units, int requested_units) {
  const auto update = [=, this] {
    report_.held_units = held_units;
    report_.requested_units = std::max(held_units, requested_units);
    ++report_.request_sequence;
    SendReport();
  };
  // At once if possible, so that no grant for the previous request is delivered after this call.
  if (io::EventLoop::GetCurrent() == &loop_) return update();
  loop_.Post(update);
}

bool AgentClient::ConfirmGeneration() {
  bool is_confirmed = false;
  io::RunOnFiber(loop_, [&] {
    const std::shared_ptr<rpc::Channel> channel = connection_.GetChannel();
    const control::ConfirmGeneration request{report_.database_id, report_.generation};
    is_confirmed = channel != nullptr && channel->Call(request, kConfirmTimeoutNs).ok();
  });
  return is_confirmed;
}

void AgentClient::SendReport() {
  if (const auto channel = connection_.GetChannel()) channel->Send(report_);
}

void AgentClient::OnMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type == UnitGrant::kType) {
    const auto grant = Decode<UnitGrant>(message.payload);
    if (!grant || grant->request_sequence != report_.request_sequence) return;
    report_.held_units = grant->units;
    if (handlers_.on_grant) handlers_.on_grant(grant->units, grant->shortage);
  } else if (message.type == AssignmentUpdate::kType) {
    const auto update = Decode<AssignmentUpdate>(message.payload);
    if (update && handlers_.on_assignment) handlers_.on_assignment(update->assignment);
  } else if (message.type == ShrinkRequest::kType) {
    if (handlers_.on_shrink_request) handlers_.on_shrink_request();
  } else if (message.type == HandOverSessions::kType) {
    rpc::AnswerCall<HandOverSessions>(channel, message,
                                      [this](const HandOverSessions&) -> absl::StatusOr<Handover> {
                                        if (report_.address.empty() || !handlers_.hand_over)
                                          return absl::AbortedError("the compute does not serve");
                                        return handlers_.hand_over();
                                      });
  } else if (message.type == DescribeCompute::kType) {
    ComputeDescription description{.pid = getpid(), .waiting_for = report_.waiting_for};
    if (!report_.address.empty()) {
      const auto request = Decode<DescribeCompute>(message.payload);
      if (handlers_.get_status) description.status = handlers_.get_status();
      if (request && request->includes_history && handlers_.get_history)
        description.history = handlers_.get_history();
    }
    channel.Reply(message.call_id, Encode(description));
  }
}

}  // namespace tusker::control
