#include "agent/agent.h"

#include <filesystem>

#include "common/log.h"
#include "control/state_file.h"
#include "io/blocking.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::agent {
namespace {

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr size_t kMaxFiberCount = 32;
constexpr int64_t kHandoverTimeoutNs = 5 * kSecond;
// There are two CPU slots for each unit of the budget, because their holders also wait for storage.
constexpr int kMinCpuSlotCount = 32;
constexpr size_t kStartSlotCount = 64;
constexpr int64_t kStartSlotTimeoutNs = 15 * kSecond;
// Longer than a compute's longest delay between attempts to reconnect.
constexpr int64_t kReconnectWindowNs = 700 * kMillisecond;

std::string GetConfigPath(const std::string& directory) { return directory + "/config"; }
// Has the current size, and is not synced: it is written on the path of every restart.
std::string GetStartConfigPath(const std::string& directory) { return directory + "/start-config"; }

}  // namespace

Agent::Agent(io::SystemLoop& loop, AgentOptions options)
    : loop_(loop),
      environment_(io::MakeSystemEnvironment(loop)),
      options_(std::move(options)),
      start_limiter_(loop, kStartSlotCount, kStartSlotTimeoutNs),
      cpu_limiter_(loop, std::max(kMinCpuSlotCount, 2 * options_.budget_units),
                   control::kMaxCpuSlotNs + kSecond),
      budget_({options_.budget_units, options_.budget_memory_mib * kMiB}) {}

absl::Status Agent::Start() {
  TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(GetComputesDirectory()));
  TUSKER_ASSIGN_OR_RETURN(const auto names, environment_.disk.ListDirectory(GetComputesDirectory()));
  for (const std::string& name : names) {
    TUSKER_RETURN_IF_ERROR(control::CheckFormatVersion(GetConfigPath(GetComputesDirectory() + "/" + name)));
  }
  const std::string usage_path = options_.data_directory + "/usage";
  TUSKER_RETURN_IF_ERROR(control::CheckFormatVersion(usage_path));
  usage_.emplace(environment_, usage_path, options_.usage_report_seconds * kSecond,
                 [this] { return controller_->GetChannel(); });
  for (const std::string& name : names) {
    const std::string directory = GetComputesDirectory() + "/" + name;
    absl::StatusOr<control::ComputeConfig> config = control::LoadComputeConfig(GetConfigPath(directory));
    if (!config.ok()) {
      LogWarning("waiting for the assignment from the controller: {}", GetStatusMessage(config.status()));
      continue;
    }
    if (control::FindAssignmentHolder(directory) != 0) first_grant_ns_ = INT64_MAX;
    config->directory = directory;
    StartCompute(*std::move(config));
  }

  const auto on_message = std::bind_front(&Agent::HandleMessage, this);
  TUSKER_ASSIGN_OR_RETURN(
      server_, rpc::Server::Listen(
                   environment_, options_.address, options_.cluster_key,
                   {.on_message = on_message, .on_close = [this](rpc::Channel& channel, const absl::Status&) {
                      HandleClose(channel);
                    }}));
  if (first_grant_ns_ != 0) first_grant_ns_ = io::GetMonotonicNs() + kReconnectWindowNs;
  controller_ = std::make_unique<control::ControllerClient>(
      environment_, options_.controller_addresses, options_.cluster_key,
      control::RegisterNode{options_.name, control::NodeRole::kAgent, options_.zone, options_.address,
                            options_.budget_units},
      control::ControllerClient::Handlers{on_message, std::bind_front(&Agent::MakeHeartbeat, this),
                                          [this] { return ListStorageNodes(); }});
  loop_.SpawnFiber([this] { ReviewBudgetPeriodically(); });
  loop_.SpawnFiber([this] { usage_->ReportPeriodically(); });
  LogInfo("running {} computes with a budget of {} units and {} MiB", computes_.size(), options_.budget_units,
          options_.budget_memory_mib);
  return absl::OkStatus();
}

Agent::Compute* Agent::FindCompute(control::DatabaseId id) {
  const auto entry = computes_.find(id);
  return entry == computes_.end() ? nullptr : &entry->second;
}

absl::Status Agent::ApplyUpdate(const control::HostUpdate& update) {
  // Recorded without parking, so that the order of the controller's updates is kept.
  std::map<control::DatabaseId, const control::Assignment*> changes;
  if (update.is_complete) {
    for (const auto& [id, compute] : computes_) changes[id] = nullptr;
    for (const auto& [id, pending] : pending_updates_) changes[id] = nullptr;
  }
  for (const control::DatabaseId id : update.removed_database_ids) changes[id] = nullptr;
  for (const control::Assignment& assignment : update.assignments)
    changes[assignment.database_id] = &assignment;
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, assignment] : changes) {
    PendingUpdate& pending = pending_updates_[id];
    pending.assignment = assignment != nullptr ? std::optional(*assignment) : std::nullopt;
    if (assignment == nullptr) pending.handover = {};
    if (update.handover.database_id == id) pending.handover = update.handover;
    ++pending.call_count;
    ids.push_back(id);
  }

  absl::Status status;
  io::ForEachConcurrently(ids.size(), kMaxFiberCount,
                          [&](size_t index) { status.Update(ApplyPendingUpdate(ids[index])); });
  if (!status.ok()) LogError("cannot apply an assignment: {}", GetStatusMessage(status));
  return status;
}

absl::Status Agent::ApplyPendingUpdate(control::DatabaseId id) {
  PendingUpdate& pending = pending_updates_.at(id);
  absl::Status status;
  {
    const std::lock_guard lock(pending.mutex);
    const std::optional<control::Assignment> assignment = pending.assignment;
    status =
        assignment ? ApplyAssignment(*assignment, std::exchange(pending.handover, {})) : RemoveCompute(id);
  }
  if (--pending.call_count == 0) pending_updates_.erase(id);
  return status;
}

absl::Status Agent::ApplyAssignment(const control::Assignment& assignment,
                                    const control::Handover& handover) {
  Compute* const compute = FindCompute(assignment.database_id);
  if (compute == nullptr) {
    control::ComputeConfig config{
        .assignment = assignment,
        .directory = fmt::format("{}/{:016x}", GetComputesDirectory(), assignment.database_id)};
    TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(config.directory));
    TUSKER_RETURN_IF_ERROR(SaveConfig(config));
    if (handover.database_id == assignment.database_id) config.handover = handover;
    StartCompute(std::move(config));
    return absl::OkStatus();
  }
  if (compute->config.assignment == assignment) return absl::OkStatus();
  const bool is_new_generation = compute->config.assignment.generation != assignment.generation;
  const bool must_reopen =
      compute->report.address.empty() && assignment.opening_max_rollback_nodes.has_value();
  compute->config.assignment = assignment;
  UpdateReservation(assignment);
  if (is_new_generation || must_reopen) {
    compute->report = {};
    compute->process->Restart();
  } else if (compute->channel != nullptr) {
    compute->channel->Send(control::AssignmentUpdate{assignment});
  }
  return SaveConfig(compute->config);
}

absl::Status Agent::SaveConfig(const control::ComputeConfig& config) {
  const control::ComputeConfig saved{.assignment = config.assignment};
  return io::ReplaceFile(environment_.disk, GetConfigPath(config.directory), control::EncodeState(saved));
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
      loop_, SupervisedProcess::Options{
                 .arguments = {options_.compute_program, GetStartConfigPath(directory)},
                 .log_path = directory + "/log",
                 .find_lock_holder = [directory] { return control::FindAssignmentHolder(directory); },
                 .prepare_start = [this, &compute] { return PrepareStart(compute); }});
}

bool Agent::PrepareStart(Compute& compute) {
  const control::Assignment& assignment = compute.config.assignment;
  const control::DatabaseId id = assignment.database_id;
  if (io::GetMonotonicNs() < compute.earliest_start_ns) return false;
  // Clients are waiting after a crash, and for a database that was large on its last host.
  const bool is_urgent = compute.process->GetExitCount() > 0 || compute.config.handover.units > 1;
  if (!is_urgent && !start_limiter_.Acquire(id)) return false;
  const absl::StatusOr<std::string> listen_address = ChooseListenAddress();
  if (!listen_address.ok()) {
    LogError("{}", GetStatusMessage(listen_address.status()));
    return false;
  }

  control::ComputeConfig start_config = compute.config;
  compute.config.handover = {};
  const HostBudget::Share& share = budget_.GetShare(id);
  const HostBudget::Request request{
      .held_units = std::min(share.held_units, assignment.max_units),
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
  start_config.listen_address = *listen_address;
  start_config.zone = options_.zone;
  const std::string record = control::EncodeState(start_config);
  auto file = environment_.disk.Open(GetStartConfigPath(start_config.directory), {.create = true});
  absl::Status status = file.status();
  if (status.ok()) status = (*file)->Write(0, record);
  if (status.ok()) status = (*file)->Truncate(record.size());
  if (!status.ok()) LogError("{}", GetStatusMessage(status));
  return status.ok();
}

absl::Status Agent::RemoveCompute(control::DatabaseId id) {
  Compute* const compute = FindCompute(id);
  if (compute == nullptr) return absl::OkStatus();
  start_limiter_.Release(id);
  compute->process->Stop();
  const std::string directory = compute->config.directory;
  computes_.erase(id);
  start_limiter_.Release(id);
  cpu_limiter_.Release(id);
  budget_.Remove(id);
  usage_->GetMeter().Remove(id, usage_->GetTime());
  ScheduleDistribution();
  std::error_code error;
  io::RunBlocking([&] { std::filesystem::remove_all(directory, error); });
  if (error) return MakeErrnoStatus(error.value(), "remove " + directory);
  return environment_.disk.SyncDirectory(GetComputesDirectory());
}

void Agent::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  using Acknowledged = absl::StatusOr<control::Acknowledgement>;
  if (message.type == control::ComputeReport::kType) {
    if (const auto report = Decode<control::ComputeReport>(message.payload)) HandleReport(channel, *report);
  }
  if (message.type == control::CpuSlotRequest::kType) {
    if (const auto request = Decode<control::CpuSlotRequest>(message.payload))
      HandleCpuSlotRequest(channel, *request);
  }
  rpc::AnswerCall<control::HostUpdate>(channel, message, [this](const auto& update) -> Acknowledged {
    TUSKER_RETURN_IF_ERROR(ApplyUpdate(update));
    return control::Acknowledgement();
  });
  rpc::AnswerCall<control::DescribeCompute>(channel, message, std::bind_front(&Agent::DescribeCompute, this));
  rpc::AnswerCall<control::HandOverSessions>(channel, message,
                                             std::bind_front(&Agent::HandOverSessions, this));
  rpc::AnswerCall<control::ConfirmGeneration>(channel, message, [this](const auto& request) -> Acknowledged {
    const std::shared_ptr<rpc::Channel> controller = controller_->GetChannel();
    if (controller == nullptr) return absl::UnavailableError("no controller is reachable");
    return controller->Call(request, kCallTimeoutNs);
  });
  rpc::AnswerCall<control::LocateCompute>(
      channel, message, [this](const auto& request) -> absl::StatusOr<control::ComputeLocation> {
        const Compute* const compute = FindCompute(request.database_id);
        if (compute != nullptr && !compute->report.address.empty())
          return control::ComputeLocation{compute->report.address};
        start_limiter_.Prioritize(request.database_id);
        const bool has_reason = compute != nullptr && !compute->report.waiting_for.empty();
        return absl::FailedPreconditionError(has_reason ? compute->report.waiting_for
                                                        : "its compute is starting");
      });
}

void Agent::HandleReport(rpc::Channel& channel, const control::ComputeReport& report) {
  Compute* const compute = FindCompute(report.database_id);
  if (compute == nullptr) return;
  if (report.generation != compute->config.assignment.generation) return compute->process->Restart();
  const control::DatabaseId id = report.database_id;
  if (!report.address.empty() || report.waiting_for == control::kWaitingForLease) start_limiter_.Release(id);
  usage_->GetMeter().Record(compute->config.assignment.database_name, report, usage_->GetTime());
  const bool is_new_channel = compute->channel.get() != &channel;
  if (is_new_channel) {
    compute->channel = channel.shared_from_this();
    channel_owners_[&channel] = id;
    channel.Send(control::AssignmentUpdate{compute->config.assignment});
  }
  const uint64_t old_sequence = std::exchange(compute->report, report).request_sequence;
  unreported_ids_.insert(id);
  // Without a new request, what the report holds may predate a grant that is on its way.
  if (!is_new_channel && report.request_sequence == old_sequence) return;
  budget_.SetRequest(
      id, {report.held_units, report.requested_units, report.held_memory_bytes, report.needs_memory},
      io::GetMonotonicNs());
  const bool is_request = budget_.GetShare(id).HasUnmetRequest();
  if (is_request) unanswered_ids_.insert(id);
  if (is_request || shortage_start_ns_ != 0) ScheduleDistribution();
}

void Agent::HandleClose(rpc::Channel& channel) {
  const auto owner = channel_owners_.extract(&channel);
  Compute* const compute = owner.empty() ? nullptr : FindCompute(owner.mapped());
  if (compute == nullptr || compute->channel.get() != &channel) return;
  usage_->GetMeter().Suspend(owner.mapped(), usage_->GetTime());
  cpu_limiter_.Release(owner.mapped());
  compute->channel.reset();
  compute->report = {};
}

absl::StatusOr<control::ComputeDescription> Agent::DescribeCompute(const control::DescribeCompute& request) {
  const Compute* const compute = FindCompute(request.database_id);
  if (compute == nullptr || compute->channel == nullptr)
    return control::ComputeDescription{.waiting_for = "its compute is starting"};
  const int pid = compute->process->GetPid();
  absl::StatusOr<control::ComputeDescription> description =
      std::shared_ptr(compute->channel)->Call(request, kCallTimeoutNs);
  if (!description.ok()) return control::ComputeDescription{pid, "its compute does not answer"};
  return description;
}

absl::StatusOr<control::Handover> Agent::HandOverSessions(const control::HandOverSessions& request) {
  Compute* compute = FindCompute(request.database_id);
  if (compute == nullptr || compute->channel == nullptr) return absl::AbortedError("its compute is starting");
  absl::StatusOr<control::Handover> handover =
      std::shared_ptr(compute->channel)->Call(request, kHandoverTimeoutNs);
  compute = FindCompute(request.database_id);
  if (!handover.ok() || compute == nullptr) return handover;
  // If the controller does not finish the move, the sessions continue on a new compute here.
  compute->earliest_start_ns = io::GetMonotonicNs() + kHandoverTimeoutNs;
  compute->config.handover = *handover;
  compute->report = {};
  compute->process->Restart();
  return handover;
}

control::Heartbeat Agent::MakeHeartbeat(bool is_first) {
  if (is_first) {
    for (const auto& [id, compute] : computes_) unreported_ids_.insert(id);
  }
  control::Heartbeat heartbeat;
  for (const control::DatabaseId id : std::exchange(unreported_ids_, {})) {
    if (const Compute* compute = FindCompute(id)) {
      heartbeat.changed_computes.push_back({id, compute->report.address, budget_.GetShare(id).held_units});
    }
  }
  DescribeBudget(heartbeat);
  return heartbeat;
}

std::vector<storage::Member> Agent::ListStorageNodes() const {
  std::map<std::string, storage::Member> members_by_name;
  for (const auto& [id, compute] : computes_) {
    for (const storage::Member& member : compute.config.assignment.members)
      members_by_name[member.name] = member;
  }
  std::vector<storage::Member> members;
  for (const auto& [name, member] : members_by_name) members.push_back(member);
  return members;
}

}  // namespace tusker::agent
