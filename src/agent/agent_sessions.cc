// An operator's calls about the sessions of a database.
#include "agent/agent.h"
#include "common/log.h"
#include "control/session_messages.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

constexpr int64_t kCallTimeoutNs = 4 * kSecond;
constexpr int64_t kExitPollIntervalNs = 10 * kMillisecond;

}  // namespace

void Agent::AnswerSessionCall(rpc::Channel& channel, const rpc::Message& message) {
  const auto forward_call =
      [this]<typename Request>(const Request& request) -> absl::StatusOr<typename Request::Reply> {
    const Compute* const compute = FindCompute(request.database_id);
    if (compute == nullptr || compute->channel == nullptr)
      return absl::AbortedError(DescribeWait(request.database_id));
    return std::shared_ptr(compute->channel)->Call(request, kCallTimeoutNs);
  };
  rpc::AnswerCall<control::ListSessions>(channel, message, forward_call);
  rpc::AnswerCall<control::SignalSession>(channel, message, forward_call);
  rpc::AnswerCall<control::RestartCompute>(
      channel, message, [this](const auto& request) -> absl::StatusOr<control::Acknowledgement> {
        TUSKER_RETURN_IF_ERROR(RestartCompute(request.database_id, request.request_id));
        return control::Acknowledgement();
      });
}

absl::Status Agent::RestartCompute(control::DatabaseId id, const std::string& request_id) {
  Compute* const compute = FindCompute(id);
  if (compute == nullptr) return absl::AbortedError(DescribeWait(id));
  if (std::exchange(compute->restart_request_id, request_id) == request_id) return absl::OkStatus();
  const int pid = compute->process->GetPid();
  if (pid == 0) return absl::OkStatus();  // It is about to start.
  LogWarning("restarting the compute of database {} on request", compute->config.assignment.database_name);
  compute->process->Restart();
  const int64_t deadline_ns = io::GetMonotonicNs() + kCallTimeoutNs;
  while (FindRunningCompute(id, pid) != nullptr) {
    if (io::GetMonotonicNs() >= deadline_ns)
      return absl::AbortedError("its compute was killed, and has not exited yet");
    io::SleepFor(kExitPollIntervalNs);
  }
  return absl::OkStatus();
}

}  // namespace tusker::agent
