// The agent's part in connecting a standby to its writer, and in promoting it.
#include "agent/agent.h"
#include "agent/compute_files.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

constexpr int64_t kStreamTimeoutNs = kSecond;
// After a crash, the compute restarts here unless a controller accepts the promotion within the first of
// these times, and commits it within the second.
constexpr int64_t kPromotionReplyTimeoutNs = 200 * kMillisecond;
constexpr int64_t kPromotionCommitTimeoutNs = 1500 * kMillisecond;

}  // namespace

template <typename Request>
absl::StatusOr<control::ReplicaStreamLocation> Agent::OpenComputePort(Request request) {
  const Compute* const compute = FindCompute(request.database_id);
  if (compute == nullptr || compute->channel == nullptr)
    return absl::AbortedError(DescribeWait(request.database_id));
  // A compute that listens already needs no free port.
  request.listen_address = ChooseListenAddress().value_or("");
  return std::shared_ptr(compute->channel)->Call(request, kStreamTimeoutNs);
}

template absl::StatusOr<control::ReplicaStreamLocation> Agent::OpenComputePort(control::OpenReplicaStream);
template absl::StatusOr<control::ReplicaStreamLocation> Agent::OpenComputePort(control::OpenReadService);

void Agent::RequestPromotionAfterCrash(Compute& compute) {
  const control::Assignment& assignment = compute.config.assignment;
  const bool has_crashed = std::exchange(compute.serving_generation, 0) == assignment.generation &&
                           compute.config.handover.database_id == 0;
  if (!has_crashed || assignment.min_replicas == 0 || assignment.replica) return;
  const std::shared_ptr<rpc::Channel> controller = controller_->GetChannel();
  if (controller == nullptr) return;
  const uint64_t handover_id = compute.handover_id = environment_.random.GenerateUint64() | 1;
  const control::RequestPromotion request{assignment.database_id, assignment.generation, handover_id};
  if (controller->Call(request, kPromotionReplyTimeoutNs).ok() && compute.handover_id == handover_id)
    compute.earliest_start_ns = io::GetMonotonicNs() + kPromotionCommitTimeoutNs;
}

absl::Status Agent::PromoteStandby(Compute& compute, const control::Assignment& assignment,
                                   PendingUpdate& pending) {
  // As for any other writer, the generation is on the disk before a process uses it.
  TUSKER_RETURN_IF_ERROR(
      SaveConfig(environment_.disk, {.assignment = assignment, .directory = compute.config.directory}));
  CountRarePath("agent.standby_promoted");
  LogInfo("promoting the standby of database {}", assignment.database_name);
  compute.config.assignment = assignment;
  compute.config.handover = std::exchange(pending.handover, {});
  compute.start_time_ns = io::GetMonotonicNs();
  if (compute.next_check_ns != io::kNoDeadline) compute.next_check_ns = 0;
  UpdateReservation(assignment);
  // A standby that is not connected gets it with its next report.
  if (compute.channel != nullptr) SendAssignment(compute);
  return absl::OkStatus();
}

void Agent::DescribeReplicas(control::Heartbeat& heartbeat) const {
  for (const auto& [id, compute] : computes_) {
    if (const std::optional<control::ReplicaState>& state = compute.report.replica; state && state->is_warm)
      heartbeat.warm_replicas.push_back({id, compute.report.generation, state->is_writer_silent});
  }
}

}  // namespace tusker::agent
