#include "agent/agent.h"

#include "agent/compute_files.h"
#include "common/log.h"
#include "control/state_file.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr int64_t kPrewarmCheckTimeoutNs = 8 * kSecond;
// There are two CPU slots for each unit of the budget, because their holders also wait for storage.
constexpr int kMinCpuSlotCount = 32;
constexpr size_t kStartSlotCount = 64;
constexpr int64_t kStartSlotTimeoutNs = 15 * kSecond;
// Longer than a compute's longest delay between attempts to reconnect.
constexpr int64_t kReconnectWindowNs = 700 * kMillisecond;

using Acknowledged = absl::StatusOr<control::Acknowledgement>;

// One code for every failure, so that the controller can tell a refusal from a lost reply.
Acknowledged MakeAcknowledgement(const absl::Status& status) {
  if (!status.ok()) return absl::FailedPreconditionError(status.message());
  return control::Acknowledgement();
}

}  // namespace

Agent::Agent(const io::Environment& environment, ProcessLauncher& launcher, AgentOptions options)
    : loop_(environment.loop),
      launcher_(launcher),
      environment_(environment),
      options_(std::move(options)),
      storage_(environment, options_.cluster_key),
      start_limiter_(loop_, kStartSlotCount, kStartSlotTimeoutNs),
      cpu_limiter_(loop_, std::max(kMinCpuSlotCount, 2 * options_.budget_units),
                   control::kMaxCpuSlotNs + kSecond),
      budget_({options_.budget_units, options_.budget_memory_mib * kMiB}) {}

absl::Status Agent::Start() {
  const std::string usage_path = options_.data_directory + "/usage";
  TUSKER_RETURN_IF_ERROR(control::CheckFormatVersion(usage_path, environment_.disk));
  usage_.emplace(environment_, pause_detector_, options_.name, usage_path,
                 options_.usage_report_seconds * kSecond, [this] { return controller_->GetChannel(); });
  TUSKER_RETURN_IF_ERROR(LoadAssignments());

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
      control::ControllerClient::Handlers{
          on_message, std::bind_front(&Agent::MakeHeartbeat, this), [this](control::RegisterNode& request) {
            request.storage_nodes = ListStorageNodes();
            request.supports_replicas = true;
            request.budget_bytes = budget_.GetBudget().bytes;
            request.serving_generations.clear();
            request.started_database_ids.clear();
            // Just after a restart, the computes that still run have yet to report.
            const bool awaits_reports = io::GetMonotonicNs() < first_grant_ns_;
            for (const auto& [id, compute] : computes_) {
              if ((awaits_reports && !compute.config.assignment.replica) || !compute.report.address.empty())
                request.serving_generations.emplace_back(id, compute.config.assignment.generation);
              if (!compute.process->IsInherited()) request.started_database_ids.push_back(id);
            }
          }});
  loop_.SpawnFiber([this] { ReviewBudgetPeriodically(); });
  loop_.SpawnFiber([this] { CheckComputesPeriodically(); });
  loop_.SpawnFiber([this] { RetryFailedUpdatesPeriodically(); });
  usage_->Start();
  LogInfo("running {} computes with a budget of {} units and {} MiB", computes_.size(), options_.budget_units,
          options_.budget_memory_mib);
  return absl::OkStatus();
}

Agent::Compute* Agent::FindCompute(control::DatabaseId id) {
  const auto entry = computes_.find(id);
  return entry == computes_.end() ? nullptr : &entry->second;
}

void Agent::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type == control::ComputeReport::kType) {
    if (const auto report = Decode<control::ComputeReport>(message.payload)) HandleReport(channel, *report);
  }
  if (message.type == control::CpuSlotRequest::kType) {
    if (const auto request = Decode<control::CpuSlotRequest>(message.payload))
      HandleCpuSlotRequest(channel, *request);
  }
  if (message.type == control::StorageSpace::kType) {
    if (const auto space = Decode<control::StorageSpace>(message.payload)) storage_.SetSpace(*space);
  }
  AnswerControllerCall(channel, message);
  AnswerSessionCall(channel, message);
  rpc::AnswerCall<control::ConfirmGeneration>(channel, message, [this](const auto& request) -> Acknowledged {
    const std::shared_ptr<rpc::Channel> controller = controller_->GetChannel();
    if (controller == nullptr) return absl::UnavailableError("no controller is reachable");
    return controller->Call(request, kCallTimeoutNs);
  });
  rpc::AnswerCall<control::LocateCompute>(channel, message, std::bind_front(&Agent::LocateCompute, this));
  rpc::AnswerCall<control::OpenReplicaStream>(
      channel, message, std::bind_front(&Agent::OpenComputePort<control::OpenReplicaStream>, this));
  rpc::AnswerCall<control::OpenReadService>(
      channel, message, std::bind_front(&Agent::OpenComputePort<control::OpenReadService>, this));
  rpc::AnswerCall<control::ForwardAssignment>(channel, message, [this](const auto& request) {
    return MakeAcknowledgement(AcceptForwardedAssignment(request));
  });
}

void Agent::AnswerControllerCall(rpc::Channel& channel, const rpc::Message& message) {
  rpc::AnswerCall<control::HostUpdate>(channel, message, [this](const auto& update) {
    CancelHandovers(update);
    return MakeAcknowledgement(ApplyUpdate(update));
  });
  rpc::AnswerCall<control::PrepareCompute>(
      channel, message, [this](const auto& request) { return MakeAcknowledgement(PrepareCompute(request)); });
  rpc::AnswerCall<storage::ExchangeStateMarker>(
      channel, message, std::bind_front(&storage::StateMarkerFile::ExchangeMarker, &state_marker_));
  rpc::AnswerCall<control::ProbeVolumes>(channel, message,
                                         std::bind_front(&StorageView::ProbeVolumes, &storage_));
  rpc::AnswerCall<control::DescribeCompute>(channel, message, std::bind_front(&Agent::DescribeCompute, this));
  rpc::AnswerCall<control::HandOverSessions>(channel, message,
                                             std::bind_front(&Agent::HandOverSessions, this));
  rpc::AnswerCall<control::CommitHandover>(channel, message, std::bind_front(&Agent::CommitHandover, this));
  rpc::AnswerCall<control::CheckPrewarmSql>(channel, message, [this](const auto& request) -> Acknowledged {
    const Compute* const compute = FindCompute(request.database_id);
    if (compute == nullptr || compute->channel == nullptr)
      return absl::AbortedError(DescribeWait(request.database_id));
    if (compute->channel->GetPeerVersion() < control::kReconcilingPeerVersion)
      return absl::UnimplementedError("its compute is of an older release");
    return std::shared_ptr(compute->channel)->Call(request, kPrewarmCheckTimeoutNs);
  });
  rpc::AnswerCall<control::ListComputes>(channel, message, [this](const auto&) {
    control::ComputeList list;
    for (const auto& [id, compute] : computes_) {
      if (!compute.report.address.empty()) list.computes.push_back(MakeSummary(compute));
    }
    return list;
  });
  rpc::AnswerCall<control::ReadComputeLog>(
      channel, message, [this](const auto& request) -> absl::StatusOr<control::LogLines> {
        TUSKER_ASSIGN_OR_RETURN(std::string text,
                                ReadLastLogLines(environment_.disk, GetComputeDirectory(request.database_id),
                                                 request.max_line_count));
        return control::LogLines{std::move(text)};
      });
}

void Agent::HandleReport(rpc::Channel& channel, const control::ComputeReport& report) {
  Compute* const compute = FindCompute(report.database_id);
  if (compute == nullptr) return;
  const control::Assignment& assignment = compute->config.assignment;
  const bool awaits_promotion = control::IsReplicaId(report.generation) && !assignment.replica;
  if (report.generation != assignment.GetReportedGeneration() && !awaits_promotion)
    return compute->process->Restart();
  const control::DatabaseId id = report.database_id;
  const bool has_started = !report.address.empty() || report.replica.has_value();
  if (has_started || report.waiting_for == control::kWaitingForLease) start_limiter_.Release(id);
  usage_->GetMeter().Record(compute->config.assignment.database_name, report, usage_->GetTime());
  const bool is_new_channel = compute->channel.get() != &channel;
  if (is_new_channel) {
    compute->channel = channel.shared_from_this();
    channel_owners_[&channel] = id;
    SendAssignment(*compute);
    SendStorageShare(*compute);
  }
  if (has_started) compute->start_attempt_count = 0;
  if (compute->report.replica && !report.replica)
    compute->config.handover = {};  // The promotion has used it.
  if (!report.address.empty()) compute->serving_generation = report.generation;
  if (!report.address.empty()) compute->is_load_stalled = false;
  compute->has_served |= !report.address.empty();
  if ((report.lacks_quorum && !compute->report.lacks_quorum) || report.address != compute->report.address ||
      report.replica != compute->report.replica)
    controller_->SendHeartbeatSoon();
  // A report shows activity, so the next check does not wait for the interval of an idle compute.
  if (compute->next_check_ns != io::kNoDeadline) compute->next_check_ns = 0;
  compute->idle_description.reset();
  const uint64_t old_sequence = std::exchange(compute->report, report).request_sequence;
  unreported_ids_.insert(id);
  // Without a new request, what the report holds may predate a grant that is on its way.
  if (!is_new_channel && report.request_sequence == old_sequence) return;
  budget_.SetRequest(id,
                     {report.held_units, report.requested_units, report.held_memory_bytes,
                      report.needs_memory, report.required_units, report.state_units},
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
  usage_->ReportSoon();
  cpu_limiter_.Release(owner.mapped());
  compute->channel.reset();
  compute->idle_description.reset();
  compute->report = {};
}

absl::StatusOr<control::ComputeDescription> Agent::DescribeCompute(const control::DescribeCompute& request) {
  const Compute* const compute = FindCompute(request.database_id);
  const int pid = compute != nullptr ? compute->process->GetPid() : 0;
  const bool is_outdated = pid != 0 && !launcher_.IsRunningProgram(pid, options_.compute_program);
  // An update is pending until its file is durable. A compute without an address may be of an older
  // generation.
  const bool is_stored = compute != nullptr && !compute->report.address.empty() &&
                         !compute->config.assignment.replica &&
                         !pending_updates_.contains(request.database_id);
  const uint64_t stored_login_version = is_stored ? compute->config.assignment.login_version : 0;
  const bool is_load_stalled = compute != nullptr && compute->is_load_stalled;
  control::ComputeDescription description{.waiting_for = DescribeWait(request.database_id)};
  if (compute != nullptr && compute->channel != nullptr) {
    description = std::shared_ptr(compute->channel)
                      ->Call(request, kCallTimeoutNs)
                      .value_or(control::ComputeDescription{pid, "its compute does not answer"});
  }
  if (is_load_stalled && description.waiting_for == control::kLoadingCatalog)
    description.waiting_for = control::kNoRoomForCatalog;
  description.is_outdated = is_outdated;
  description.stored_login_version = stored_login_version;
  return description;
}

control::ComputeSummary Agent::MakeSummary(const Compute& compute) const {
  const control::DatabaseId id = compute.config.assignment.database_id;
  return {id, compute.report.address, budget_.GetShare(id).held_units, compute.config.assignment.generation};
}

control::Heartbeat Agent::MakeHeartbeat(bool is_first) {
  if (is_first) {
    // A compute that this agent has adopted may serve without having reconnected, at the address that the
    // controller knows.
    for (const auto& [id, compute] : computes_) {
      if (compute.channel != nullptr) unreported_ids_.insert(id);
    }
  }
  control::Heartbeat heartbeat;
  for (const control::DatabaseId id : std::exchange(unreported_ids_, {})) {
    if (const Compute* compute = FindCompute(id)) {
      heartbeat.changed_computes.push_back(MakeSummary(*compute));
    }
  }
  DescribeBudget(heartbeat);
  DescribeReplicas(heartbeat);
  for (const control::DatabaseId id : heartbeat.movable_ids)
    heartbeat.movable_bytes.push_back(budget_.GetShare(id).GetBytes());
  heartbeat.faults = ListFaults();
  for (control::ComputeFault& fault : heartbeat.faults) {
    uint64_t& id = fault_ids_[fault.database_id];
    if (id == 0) id = environment_.random.GenerateUint64() | 1;
    fault.handover_id = id;
  }
  heartbeat.has_unreported_usage = !computes_.empty() || usage_->IsReportPending();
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
