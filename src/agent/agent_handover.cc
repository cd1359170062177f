// The agent's part in giving a database to another compute, and in telling the gateways where it is.
#include "agent/agent.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

// Longer than all the waits of a handover together, and shorter than the controller's timeout.
constexpr int64_t kLongCallTimeoutNs = 8 * kSecond;
constexpr int64_t kHandoverTimeoutNs = 5 * kSecond;
constexpr int64_t kForwardingDelayNs = 250 * kMillisecond;
constexpr int64_t kForwardingTimeoutNs = kSecond;
constexpr int64_t kDepartureRetentionNs = 600 * kSecond;
// Within this time of a pause or a start, an agent reaches a controller that leads.
constexpr int64_t kControllerSearchNs = 1500 * kMillisecond;

}  // namespace

absl::StatusOr<control::Handover> Agent::HandOverSessions(const control::HandOverSessions& request) {
  Compute* compute = FindCompute(request.database_id);
  if (compute == nullptr || compute->channel == nullptr)
    return absl::AbortedError(DescribeWait(request.database_id));
  absl::StatusOr<control::Handover> handover =
      std::shared_ptr(compute->channel)->Call(request, kLongCallTimeoutNs);
  compute = FindCompute(request.database_id);
  // A compute that hangs is restarted, after which the move can go on.
  if (!handover.ok() && !absl::IsAborted(handover.status()) && !absl::IsFailedPrecondition(handover.status()))
    return absl::AbortedError("its compute does not answer");
  if (!handover.ok() || compute == nullptr) return handover;
  CountRarePath("agent.sessions_handed_over");
  // If the controller does not finish the move, the sessions continue on a new compute here.
  compute->earliest_start_ns = io::GetMonotonicNs() + kHandoverTimeoutNs;
  compute->config.handover = *handover;
  compute->handover_id = handover->id = environment_.random.GenerateUint64() | 1;
  compute->report = {};
  compute->process->Restart();
  return handover;
}

control::HandoverDecision Agent::CommitHandover(const control::CommitHandover& request) {
  const control::DatabaseId id = request.database_id;
  if (const auto departure = departures_.find(id);
      departure != departures_.end() &&
      departure->second->successor.request.previous_generation == request.generation)
    return {true};
  // The answer must stay true, so the generation that is being replaced may no longer be forwarded here.
  if (const auto prepared = prepared_generations_.find(id);
      request.successor && prepared != prepared_generations_.end() && prepared->second < request.generation)
    prepared_generations_.erase(prepared);
  const Compute* const compute = FindCompute(id);
  const auto pending = pending_updates_.find(id);
  const bool is_pending = pending != pending_updates_.end();
  const control::Assignment* assignment = compute != nullptr ? &compute->config.assignment : nullptr;
  if (is_pending) assignment = pending->second.assignment ? &*pending->second.assignment : nullptr;
  if (assignment != nullptr ? assignment->generation != request.generation : !is_pending) return {true};

  if (const auto fault_id = fault_ids_.find(id);
      fault_id != fault_ids_.end() && fault_id->second == request.handover_id) {
    fault_ids_.erase(fault_id);
    if (std::ranges::count(ListFaults(), id, &control::ComputeFault::database_id) == 0) return {false};
    // The fault may keep the removal from finishing. The successor fences the compute.
    loop_.StartFiber([this, id] { ApplyUpdate({.removed_database_ids = {id}}).IgnoreError(); });
  } else if (assignment == nullptr && IsHung(pending->second) && request.successor &&
             request.successor->request.handover.exited_generation == 0) {
    // The disk hangs in an earlier call's removal. This successor fences the compute and waits out its lease.
    CountRarePath("agent.handover_committed_on_hung_disk");
  } else {
    if (assignment != nullptr && (compute == nullptr || compute->handover_id != request.handover_id))
      return {false};
    CountRarePath("agent.handover_committed");
    // Without an assignment, an earlier call's removal is unfinished. If it fails, or the controller sends
    // the assignment meanwhile, the handover is called off.
    if (!ApplyUpdate({.removed_database_ids = {id}}).ok()) return {false};
    if (const auto later = pending_updates_.find(id);
        later != pending_updates_.end() && later->second.assignment)
      return {later->second.assignment->generation != request.generation};
  }
  if (request.successor) RecordDeparture(*request.successor);
  return {true};
}

void Agent::RecordDeparture(const control::Successor& successor) {
  if (IsMutationEnabled("leave_publication_to_controller")) return;
  const control::DatabaseId id = successor.request.assignment.database_id;
  const auto departure =
      std::make_shared<const Departure>(Departure{successor, io::GetMonotonicNs() + kForwardingDelayNs});
  departures_[id] = departure;
  const auto is_current = [this, id, departure] {
    return departures_.contains(id) && departures_.at(id) == departure;
  };
  loop_.RunAfter(kDepartureRetentionNs, [=, this] {
    if (is_current()) departures_.erase(id);
  });
  loop_.SpawnFiber([=, this] {
    for (io::SleepFor(kForwardingDelayNs); is_current(); io::SleepFor(kForwardingDelayNs)) {
      const absl::Status status =
          other_agents_
              .Call(departure->successor.agent_address, departure->successor.request, kForwardingTimeoutNs)
              .status();
      // An agent that cannot apply the assignment goes on trying.
      if (status.ok() || absl::IsFailedPrecondition(status)) return;
    }
  });
}

absl::Status Agent::AcceptForwardedAssignment(const control::ForwardAssignment& request) {
  const control::DatabaseId id = request.assignment.database_id;
  const auto prepared = prepared_generations_.find(id);
  // After a restart it waits for the controller, which this agent may have told that it lacks the database.
  const bool is_expected =
      prepared != prepared_generations_.end() && prepared->second == request.previous_generation;
  const auto is_writer = [](const std::optional<control::Assignment>& assignment) {
    return assignment && !assignment->replica;
  };
  if (!is_expected || (computes_.contains(id) && is_writer(computes_.at(id).config.assignment)) ||
      (pending_updates_.contains(id) && is_writer(pending_updates_.at(id).assignment)))
    return absl::OkStatus();
  prepared_generations_.erase(id);
  CountRarePath("agent.forwarded_assignment_accepted");
  LogInfo("taking over database {} without the controller", request.assignment.database_name);
  return ApplyUpdate({.assignments = {request.assignment}, .handover = request.handover});
}

void Agent::CancelHandovers(const control::HostUpdate& update) {
  if (update.is_complete) prepared_generations_.clear();
  for (const control::DatabaseId id : update.removed_database_ids) {
    prepared_generations_.erase(id);
    fault_ids_.erase(id);
  }
  for (const control::Assignment& assignment : update.assignments) {
    const control::DatabaseId id = assignment.database_id;
    prepared_generations_.erase(id);
    // A CommitHandover that was delayed must not undo the update.
    fault_ids_.erase(id);
    if (Compute* compute = FindCompute(id)) {
      if (std::exchange(compute->handover_id, 0) != 0) compute->earliest_start_ns = 0;
      // The controller has ignored the reports of a forwarded assignment.
      if (compute->channel != nullptr) unreported_ids_.insert(id);
    }
    if (const auto departure = departures_.find(id);
        departure != departures_.end() &&
        departure->second->successor.request.assignment.generation != assignment.generation)
      departures_.erase(departure);
  }
}

absl::StatusOr<control::ComputeLocation> Agent::LocateCompute(const control::LocateCompute& request) {
  if (const auto entry = departures_.find(request.database_id); entry != departures_.end()) {
    const Departure& departure = *entry->second;
    if (request.generation.value_or(UINT64_MAX) < departure.successor.request.assignment.generation &&
        io::GetMonotonicNs() >= departure.forwarding_time_ns)
      return control::ComputeLocation{.successor_route = departure.successor.route};
  }
  const Compute* const compute = FindCompute(request.database_id);
  if (compute != nullptr &&
      request.login_version.value_or(UINT64_MAX) < compute->config.assignment.login_version)
    return absl::UnauthenticatedError(
        "its password or name has changed, and this gateway has not been told yet");
  if (compute == nullptr || compute->report.address.empty()) {
    start_limiter_.Prioritize(request.database_id);
    return absl::FailedPreconditionError(start_limiter_.IsWaiting(request.database_id)
                                             ? control::LocateCompute::kQueuedMessage
                                             : DescribeWait(request.database_id));
  }
  // The controller may be failing the database over for this agent's silence, and must first hear of its
  // return. Until a gateway has found a new compute, a successor can load the same sessions.
  if (const int64_t running_ns = pause_detector_.GetRunningNs();
      running_ns < kControllerSearchNs && !IsMutationEnabled("locate_compute_after_pause") &&
      controller_->GetConfirmedTimeNs().value_or(INT64_MIN) < io::GetMonotonicNs() - running_ns) {
    controller_->SendHeartbeatSoon();
    return absl::FailedPreconditionError("the agent of its host has just returned");
  }
  return control::ComputeLocation{compute->report.address, compute->config.assignment.generation};
}

}  // namespace tusker::agent
