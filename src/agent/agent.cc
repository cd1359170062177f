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
constexpr int64_t kReviewIntervalNs = 1 * kSecond;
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
      budget_(options_.budget_units) {}

absl::Status Agent::Start() {
  TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(GetComputesDirectory()));
  TUSKER_ASSIGN_OR_RETURN(const auto names, environment_.disk.ListDirectory(GetComputesDirectory()));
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
      control::ControllerClient::Handlers{on_message, std::bind_front(&Agent::MakeHeartbeat, this)});
  loop_.SpawnFiber([this] { ReviewBudgetPeriodically(); });
  LogInfo("running {} computes with a budget of {} units", computes_.size(), options_.budget_units);
  return absl::OkStatus();
}

Agent::Compute* Agent::FindCompute(control::DatabaseId id) {
  const auto entry = computes_.find(id);
  return entry == computes_.end() ? nullptr : &entry->second;
}

absl::Status Agent::ApplyUpdate(const control::HostUpdate& update) {
  const std::lock_guard lock(update_mutex_);
  std::set<control::DatabaseId> removed_ids(update.removed_database_ids.begin(),
                                            update.removed_database_ids.end());
  if (update.is_complete) {
    for (const auto& [id, compute] : computes_) removed_ids.insert(id);
    for (const control::Assignment& assignment : update.assignments)
      removed_ids.erase(assignment.database_id);
  }
  for (const control::DatabaseId id : removed_ids) TUSKER_RETURN_IF_ERROR(RemoveCompute(id));

  absl::Status status;
  io::ForEachConcurrently(update.assignments.size(), kMaxFiberCount, [&](size_t index) {
    status.Update(ApplyAssignment(update.assignments[index], update.handover));
  });
  if (!status.ok()) LogError("cannot apply an assignment: {}", GetStatusMessage(status));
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
  const auto prepare_start = [this, &compute] {
    if (io::GetMonotonicNs() < compute.earliest_start_ns) return false;
    // A restart after a crash has clients waiting, so it does not queue.
    if (compute.process->GetExitCount() == 0) start_limiter_.Acquire(compute.config.assignment.database_id);
    control::ComputeConfig start_config = compute.config;
    compute.config.handover = {};
    const control::Assignment& assignment = start_config.assignment;
    const int held_units = std::min(budget_.GetGrantedUnits(assignment.database_id), assignment.max_units);
    budget_.SetRequest(assignment.database_id, held_units,
                       std::clamp(start_config.handover.units, assignment.min_units, assignment.max_units));
    DistributeUnits(0);
    const absl::StatusOr<std::string> listen_address = ChooseListenAddress();
    if (!listen_address.ok()) {
      LogError("{}", GetStatusMessage(listen_address.status()));
      return false;
    }
    start_config.initial_units = budget_.GetGrantedUnits(assignment.database_id);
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
  };
  compute.process = std::make_unique<SupervisedProcess>(
      loop_, SupervisedProcess::Options{
                 .arguments = {options_.compute_program, GetStartConfigPath(directory)},
                 .log_path = directory + "/log",
                 .find_lock_holder = [directory] { return control::FindAssignmentHolder(directory); },
                 .prepare_start = prepare_start});
}

absl::Status Agent::RemoveCompute(control::DatabaseId id) {
  Compute* const compute = FindCompute(id);
  if (compute == nullptr) return absl::OkStatus();
  compute->process->Stop();
  const std::string directory = compute->config.directory;
  computes_.erase(id);
  start_limiter_.Release(id);
  budget_.Remove(id);
  DistributeUnits(0);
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
        const bool has_reason = compute != nullptr && !compute->report.waiting_for.empty();
        return absl::FailedPreconditionError(has_reason ? compute->report.waiting_for
                                                        : "its compute is starting");
      });
}

void Agent::HandleReport(rpc::Channel& channel, const control::ComputeReport& report) {
  Compute* const compute = FindCompute(report.database_id);
  if (compute == nullptr) return;
  if (report.generation != compute->config.assignment.generation) return compute->process->Restart();
  if (!report.address.empty()) start_limiter_.Release(report.database_id);
  if (compute->channel.get() != &channel) {
    compute->channel = channel.shared_from_this();
    channel_owners_[&channel] = report.database_id;
    channel.Send(control::AssignmentUpdate{compute->config.assignment});
  } else if (report.request_sequence == compute->report.request_sequence) {
    // The units in this report may predate a grant that is on its way.
    compute->report = report;
    unreported_ids_.insert(report.database_id);
    return;
  }
  compute->report = report;
  unreported_ids_.insert(report.database_id);
  budget_.SetRequest(report.database_id, report.held_units, report.requested_units);
  DistributeUnits(report.requested_units > report.held_units ? report.database_id : 0);
}

void Agent::HandleClose(rpc::Channel& channel) {
  const auto owner = channel_owners_.extract(&channel);
  Compute* const compute = owner.empty() ? nullptr : FindCompute(owner.mapped());
  if (compute == nullptr || compute->channel.get() != &channel) return;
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
      heartbeat.changed_computes.push_back({id, compute->report.address, budget_.GetGrantedUnits(id)});
    }
  }
  return heartbeat;
}

void Agent::UpdateReservation(const control::Assignment& assignment) {
  const int64_t now_us = environment_.GetClock().GetWallTimeUs();
  budget_.SetReservation(assignment.database_id, control::GetReservedUnits(assignment, now_us, now_us));
}

void Agent::DistributeUnits(control::DatabaseId requester_id) {
  std::set<control::DatabaseId> ids;
  if (io::GetMonotonicNs() >= first_grant_ns_) ids = budget_.Distribute();
  ids.insert(requester_id);
  for (const control::DatabaseId id : ids) {
    const Compute* const compute = FindCompute(id);
    if (compute == nullptr || compute->channel == nullptr) continue;
    control::UnitGrant grant{compute->report.request_sequence, budget_.GetGrantedUnits(id)};
    if (grant.units < compute->report.requested_units) {
      grant.shortage =
          fmt::format("host {} has no free units in its budget of {}", options_.name, options_.budget_units);
    }
    compute->channel->Send(grant);
    unreported_ids_.insert(id);
  }
}

void Agent::ReviewBudgetPeriodically() {
  while (true) {
    io::SleepFor(kReviewIntervalNs);
    for (const auto& [id, compute] : computes_) {
      if (!compute.config.assignment.schedules.empty()) UpdateReservation(compute.config.assignment);
    }
    DistributeUnits(0);
    if (!budget_.HasUnmetRequest() && budget_.GetCommittedUnits() <= budget_.GetBudgetUnits()) continue;
    for (const control::DatabaseId id : budget_.ListShrinkCandidates()) {
      const Compute* const compute = FindCompute(id);
      if (compute != nullptr && compute->channel != nullptr) compute->channel->Send(control::ShrinkRequest());
    }
  }
}

std::vector<service::Sample> Agent::CollectMetrics() {
  std::vector<service::Sample> samples = {
      {"tusker_host_budget_units", static_cast<double>(budget_.GetBudgetUnits())},
      {"tusker_host_committed_units", static_cast<double>(budget_.GetCommittedUnits())},
      {"tusker_host_computes", static_cast<double>(computes_.size())}};
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, compute] : computes_) ids.push_back(id);
  io::ForEachConcurrently(ids.size(), kMaxFiberCount, [&](size_t index) {
    const control::DatabaseId id = ids[index];
    const control::ComputeDescription description = *DescribeCompute({id});
    const Compute* const compute = FindCompute(id);
    if (compute == nullptr) return;
    const auto add_sample = [&](const char* name, double value) {
      samples.push_back({name, value, {{"database", compute->config.assignment.database_name}}});
    };
    add_sample("tusker_compute_up", description.waiting_for.empty());
    add_sample("tusker_compute_exits_total", static_cast<double>(compute->process->GetExitCount()));
    if (!description.waiting_for.empty()) return;
    const control::ComputeStatus& status = description.status;
    add_sample("tusker_compute_units", status.units);
    add_sample("tusker_compute_resize_delayed", status.resize_state == "delayed");
    add_sample("tusker_compute_memory_used_bytes", static_cast<double>(status.memory_used_bytes));
    add_sample("tusker_compute_sessions", static_cast<double>(status.session_count));
    add_sample("tusker_compute_page_hits_total", static_cast<double>(status.page_hits));
    add_sample("tusker_compute_page_misses_total", static_cast<double>(status.page_misses));
    add_sample("tusker_compute_unit_seconds_total", status.unit_seconds);
  });
  return samples;
}

}  // namespace tusker::agent
