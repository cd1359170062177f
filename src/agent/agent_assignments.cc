// How the agent makes its files and processes match the controller's assignments.
#include "agent/agent.h"
#include "agent/compute_files.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "control/unreported_usage.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::agent {
namespace {

constexpr size_t kMaxFiberCount = 32;
constexpr int64_t kRetryIntervalNs = kSecond;
constexpr int64_t kSaveTimeoutNs = 5 * kSecond;

}  // namespace

std::string Agent::GetComputeDirectory(control::DatabaseId id) const {
  return fmt::format("{}/{:016x}", GetComputesDirectory(), id);
}

absl::Status Agent::LoadAssignments() {
  TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(GetComputesDirectory()));
  TUSKER_ASSIGN_OR_RETURN(const auto names, environment_.disk.ListDirectory(GetComputesDirectory()));
  for (const std::string& name : names) {
    TUSKER_RETURN_IF_ERROR(
        control::CheckFormatVersion(GetConfigPath(GetComputesDirectory() + "/" + name), environment_.disk));
  }
  for (const std::string& name : names) {
    const std::string directory = GetComputesDirectory() + "/" + name;
    auto config = control::LoadState<control::ComputeConfig>(GetConfigPath(directory), environment_.disk);
    if (!config.ok()) {
      LogWarning("waiting for the assignment from the controller: {}", GetStatusMessage(config.status()));
      continue;
    }
    if (launcher_.FindLockHolder(control::GetAssignmentLockPath(directory)) != 0) first_grant_ns_ = INT64_MAX;
    RecordUnreportedUsage(config->assignment.database_name, directory);
    config->directory = directory;
    StartCompute(*std::move(config));
  }
  return absl::OkStatus();
}

void Agent::RecordUnreportedUsage(const std::string& database_name, const std::string& directory) {
  const auto usage = control::LoadState<control::UnreportedUsage>(control::GetUnreportedUsagePath(directory),
                                                                  environment_.disk);
  if (!usage.ok()) return;
  usage_->GetMeter().RecordPast(database_name, usage->report, usage->time_us);
  usage_->ReportSoon();
}

absl::Status Agent::PrepareCompute(const control::PrepareCompute& request) {
  const control::Assignment& assignment = request.assignment;
  TUSKER_RETURN_IF_ERROR(CheckRoomForSessions(assignment, request.required_units));
  TUSKER_RETURN_IF_ERROR(CheckDirectoryIsWritable(environment_.disk, GetComputesDirectory(), assignment));
  TUSKER_RETURN_IF_ERROR(ChooseListenAddress().status());
  if (!storage_.CanOpenVolume(assignment))
    return absl::UnavailableError("it reaches too few of the database's storage nodes");
  prepared_generations_[assignment.database_id] = assignment.generation;
  return absl::OkStatus();
}

void Agent::RetryFailedUpdatesPeriodically() {
  while (true) {
    io::SleepFor(kRetryIntervalNs);
    std::vector<control::DatabaseId> ids;
    for (const auto& [id, pending] : pending_updates_) {
      if (pending.call_count == 0) ids.push_back(id);
    }
    if (ids.empty() || IsMutationEnabled("forget_failed_assignment")) continue;
    CountRarePath("agent.assignment_retried");
    ApplyPendingUpdates(ids).IgnoreError();  // Heartbeats report the errors.
  }
}

absl::Status Agent::ApplyUpdate(const control::HostUpdate& update) {
  // Recorded without parking, so that the order of the controller's updates is kept.
  std::map<control::DatabaseId, const control::Assignment*> changes;
  if (update.is_complete) {
    for (const auto& [id, compute] : computes_) changes[id] = nullptr;
    for (const auto& [id, pending] : pending_updates_) changes[id] = nullptr;
    for (const control::DatabaseId id : update.retained_database_ids) changes.erase(id);
  }
  for (const control::DatabaseId id : update.removed_database_ids) changes[id] = nullptr;
  for (const control::Assignment& assignment : update.assignments)
    changes[assignment.database_id] = &assignment;
  for (const control::Assignment& assignment : update.replica_assignments) {
    // A ForwardAssignment, which promotes the standby, can overtake the controller's earlier updates.
    const Compute* const compute = FindCompute(assignment.database_id);
    const bool is_outdated = compute != nullptr && assignment.replica &&
                             assignment.replica->writer_generation < compute->config.assignment.generation;
    if (!is_outdated || changes.contains(assignment.database_id))
      changes[assignment.database_id] = &assignment;
  }
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, assignment] : changes) {
    PendingUpdate& pending = pending_updates_[id];
    pending.assignment = assignment != nullptr ? std::optional(*assignment) : std::nullopt;
    if (assignment == nullptr || assignment->replica) pending.handover = {};
    if (update.handover.database_id == id) pending.handover = update.handover;
    ids.push_back(id);
  }
  return ApplyPendingUpdates(ids);
}

absl::Status Agent::ApplyPendingUpdates(const std::vector<control::DatabaseId>& ids) {
  for (const control::DatabaseId id : ids) ++pending_updates_.at(id).call_count;
  absl::Status status;
  io::ForEachConcurrently(ids.size(), kMaxFiberCount,
                          [&](size_t index) { status.Update(ApplyPendingUpdate(ids[index])); });
  return status;
}

absl::Status Agent::ApplyPendingUpdate(control::DatabaseId id) {
  PendingUpdate& pending = pending_updates_.at(id);
  absl::Status status;
  {
    const std::lock_guard lock(pending.mutex);
    const std::optional<control::Assignment> assignment = pending.assignment;
    pending.start_time_ns = io::GetMonotonicNs();
    status = assignment ? ApplyAssignment(*assignment, pending) : RemoveCompute(id);
    pending.start_time_ns.reset();
    if (!status.ok() && pending.error.empty()) {
      LogError("cannot apply the assignment of database {:016x} yet: {}", id, GetStatusMessage(status));
      controller_->SendHeartbeatSoon();
    }
    pending.error = status.ok() ? "" : "its host cannot store the assignment: " + GetStatusMessage(status);
  }
  if (--pending.call_count == 0 && status.ok()) pending_updates_.erase(id);
  return status;
}

absl::Status Agent::ApplyAssignment(const control::Assignment& assignment, PendingUpdate& pending) {
  Compute* const compute = FindCompute(assignment.database_id);
  if (compute == nullptr) {
    control::ComputeConfig config{.assignment = assignment,
                                  .directory = GetComputeDirectory(assignment.database_id)};
    TUSKER_RETURN_IF_ERROR(SaveConfig(environment_.disk, config));
    config.handover = std::exchange(pending.handover, {});
    StartCompute(std::move(config));
    return absl::OkStatus();
  }
  if (compute->config.assignment == assignment && pending.error.empty()) return absl::OkStatus();
  if (compute->config.assignment.replica && !assignment.replica)
    return PromoteStandby(*compute, assignment, pending);
  if (assignment.replica) compute->config.handover = {};
  const bool is_new_generation =
      compute->config.assignment.GetReportedGeneration() != assignment.GetReportedGeneration();
  const bool must_reopen =
      compute->report.address.empty() && assignment.opening_max_rollback_nodes.has_value();
  compute->config.assignment = assignment;
  UpdateReservation(assignment);
  // A restarted agent would kill a compute whose generation is not on the disk yet.
  if (is_new_generation) compute->earliest_start_ns = io::GetMonotonicNs() + kSaveTimeoutNs;
  if (is_new_generation || must_reopen) {
    compute->report = {};
    compute->process->Restart();
  } else if (compute->channel != nullptr) {
    SendAssignment(*compute);
  }
  absl::Status status = SaveConfig(environment_.disk, compute->config);
  if (is_new_generation) compute->earliest_start_ns = 0;
  return status;
}

void Agent::SendAssignment(const Compute& compute) {
  compute.channel->Send(control::AssignmentUpdate{compute.config.assignment, compute.config.handover});
}

absl::StatusOr<std::string> Agent::ChooseListenAddress() const {
  const std::string host = options_.address.substr(0, options_.address.rfind(':'));
  if (options_.first_compute_port == 0) return host + ":0";
  const int port_count = options_.last_compute_port - options_.first_compute_port + 1;
  const uint64_t start_offset = environment_.random.GenerateUint64() % port_count;
  for (int index = 0; index < port_count; ++index) {
    const std::string address =
        fmt::format("{}:{}", host, options_.first_compute_port + (start_offset + index) % port_count);
    // If another process takes the port first, the compute exits and gets another at its restart.
    if (environment_.network.Listen(loop_, address, {}, nullptr).ok()) return address;
  }
  return absl::ResourceExhaustedError("no port of --compute-ports is free");
}

void Agent::StartCompute(control::ComputeConfig config) {
  Compute& compute = computes_[config.assignment.database_id];
  compute.config = std::move(config);
  UpdateReservation(compute.config.assignment);
  const std::string directory = compute.config.directory;
  compute.process = std::make_unique<SupervisedProcess>(
      loop_, launcher_,
      SupervisedProcess::Options{
          .description = "the compute of database " + compute.config.assignment.database_name,
          .arguments = {options_.compute_program, GetStartConfigPath(directory)},
          .log_path = GetLogPath(directory),
          .lock_path = control::GetAssignmentLockPath(directory),
          .prepare_start = [this, &compute] { return PrepareStart(compute); }});
}

bool Agent::PrepareStart(Compute& compute) {
  const control::Assignment& assignment = compute.config.assignment;
  const control::DatabaseId id = assignment.database_id;
  CountExit(compute);
  RequestPromotionAfterCrash(compute);
  if (io::GetMonotonicNs() < compute.earliest_start_ns) return false;
  // Clients are waiting after a crash, and for a database that was large on its last host.
  const bool is_urgent = compute.process->GetExitCount() > 0 || compute.config.handover.units > 1;
  if (!is_urgent && !start_limiter_.Acquire(id)) return false;
  compute.handover_id = 0;
  compute.is_load_stalled = false;
  ++compute.start_attempt_count;
  compute.start_time_ns = io::GetMonotonicNs();
  compute.is_restart_blocked = false;
  compute.kill_time_ns.reset();
  compute.is_configuring = true;
  const absl::Status status = ConfigureStart(compute);
  compute.is_configuring = false;
  if (!status.ok() && compute.start_error.empty())
    LogError("cannot start the compute of database {}: {}", assignment.database_name,
             GetStatusMessage(status));
  compute.start_error = GetStatusMessage(status);
  return status.ok();
}

absl::Status Agent::ConfigureStart(Compute& compute) {
  const control::Assignment& assignment = compute.config.assignment;
  const control::DatabaseId id = assignment.database_id;
  if (usage_->IsFrozen(id)) RecordUnreportedUsage(assignment.database_name, compute.config.directory);
  control::ComputeConfig start_config = compute.config;
  // It has been stored, and a client may have reset it before the controller has cleared it.
  if (compute.has_served) start_config.assignment.initial_isolation.clear();
  TUSKER_ASSIGN_OR_RETURN(start_config.listen_address, ChooseListenAddress());
  const HostBudget::Share& share = budget_.GetShare(id);
  const HostBudget::Request request{
      // Above max_units if a shrink was delayed. The state that delayed it may be loaded again.
      .held_units = share.held_units,
      .requested_units = std::clamp(start_config.handover.units, assignment.min_units, assignment.max_units),
      .held_memory_bytes = share.held_memory_bytes == control::kWholeCap
                               ? control::kWholeCap
                               : std::max(share.held_memory_bytes, kInitialMemoryBytes)};
  budget_.SetRequest(id, request, io::GetMonotonicNs());
  if (share.HasUnmetRequest()) DistributeGrants();
  start_config.initial_units = share.held_units;
  start_config.initial_memory_bytes = share.held_memory_bytes;
  start_config.cluster_key = options_.cluster_key;
  start_config.agent_address = options_.address;
  start_config.zone = options_.zone;
  start_config.ledger_directory = GetLedgerDirectory();
  TUSKER_RETURN_IF_ERROR(WriteStartConfig(environment_.disk, start_config));
  compute.config.handover = {};
  return absl::OkStatus();
}

absl::Status Agent::RemoveCompute(control::DatabaseId id) {
  if (Compute* compute = FindCompute(id)) {
    start_limiter_.Release(id);
    compute->process->Stop();
    const std::string database_name = compute->config.assignment.database_name;
    computes_.erase(id);
    start_limiter_.Release(id);
    cpu_limiter_.Release(id);
    budget_.Remove(id);
    usage_->ReportSoon();
    ScheduleDistribution();
    if (usage_->IsFrozen(id)) RecordUnreportedUsage(database_name, GetComputeDirectory(id));
    usage_->GetMeter().Remove(id, usage_->GetTime());
  }
  return RemoveComputeDirectory(environment_.disk, GetComputeDirectory(id));
}

}  // namespace tusker::agent
