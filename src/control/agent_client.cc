#include "control/agent_client.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"
#include "control/host_ledger.h"
#include "control/state_file.h"
#include "control/unreported_usage.h"
#include "rpc/server.h"

namespace tusker::control {
namespace {

constexpr int64_t kConfirmTimeoutNs = 2 * kSecond;
// An agent always answers at once, if only to name its shortage.
constexpr int kMaxUnansweredSeconds = 10;
constexpr int64_t kCpuRequestTimeoutNs = 3 * kSecond;
constexpr int64_t kUnitRequestTimeoutNs = 2 * kSecond;
constexpr int64_t kClaimRetryIntervalNs = kSecond;
constexpr char kSilentAgentShortage[] =
    "the host's agent does not answer, and has left no free units or memory";

}  // namespace

AgentClient::AgentClient(const io::Environment& environment, const ComputeConfig& config, Handlers handlers,
                         int pid)
    : loop_(environment.loop),
      disk_(environment.disk),
      usage_path_(GetUnreportedUsagePath(config.directory)),
      ledger_directory_(config.ledger_directory),
      scale_{config.assignment.pool_bytes_per_unit},
      handlers_(std::move(handlers)),
      pid_(pid),
      is_billed_replica_(config.assignment.replica && config.assignment.replica->is_billed),
      report_{.database_id = config.assignment.database_id,
              .generation = config.assignment.GetReportedGeneration(),
              .waiting_for = "starting",
              .held_units = config.initial_units,
              .requested_units = config.initial_units,
              .held_memory_bytes = config.initial_memory_bytes},
      connection_(environment, config.agent_address, config.cluster_key,
                  {.on_message =
                       [this](rpc::Channel& channel, const rpc::Message& message) {
                         OnMessage(channel, message);
                         RecordAgentContact();
                       },
                   .on_ready =
                       [this](rpc::Channel&) {
                         if (handlers_.on_connect) handlers_.on_connect();
                         SendReport();
                       },
                   .on_close =
                       [this](rpc::Channel&, const absl::Status&) {
                         GrantCpuSlot();
                         if (!std::exchange(is_agent_silent_, true)) ScheduleUsageSave(kSecond);
                       }}) {}

AgentClient::~AgentClient() {
  loop_.CancelTimer(usage_timer_);
  loop_.CancelTimer(claim_timer_);
  loop_.CancelTimer(memory_request_timer_);
  loop_.CancelTimer(cpu_request_timer_);
}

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
    StartMetering();
    SendReport();
  });
}

// A promoted replica continues its counter.
void AgentClient::StartMetering() {
  if (report_.start_time_us != 0) return;
  report_.start_time_us = loop_.GetClock().GetWallTimeUs();
  accumulated_through_ns_ = loop_.GetClock().GetMonotonicNs();
}

void AgentClient::ReportReplicaState(const ReplicaState& state) {
  if (!IsReplicaId(report_.generation) || std::exchange(report_.replica, state) == state) return;
  report_.waiting_for = "its standby has yet to be promoted";
  if (is_billed_replica_) StartMetering();
  SendReport();
}

void AgentClient::ApplyAssignment(const AssignmentUpdate& update) {
  if (!IsReplicaId(report_.generation) || update.assignment.replica) {
    if (handlers_.on_assignment) handlers_.on_assignment(update.assignment);
    return;
  }
  SendReport();  // The usage up to here is the replica's.
  report_.generation = update.assignment.generation;
  report_.replica.reset();
  report_.waiting_for = "its standby is being promoted";
  SendReport();
  if (handlers_.on_promotion) handlers_.on_promotion(update.assignment, update.handover);
}

void AgentClient::ReportQuorum(bool has_quorum) {
  loop_.Post([=, this] {
    if (std::exchange(report_.lacks_quorum, !has_quorum) == has_quorum) SendReport();
  });
}

void AgentClient::SetUnits(int held_units, int requested_units, int required_units) {
  const auto update = [=, this] {
    AccumulateUnitSeconds();
    const bool has_shrunk = std::exchange(report_.held_units, held_units) > held_units;
    report_.requested_units = std::max(held_units, requested_units);
    report_.required_units = required_units;
    SendRequest();
    if (requested_units > held_units && !unanswered_since_ns_)
      unanswered_since_ns_ = loop_.GetClock().GetMonotonicNs();
    if (requested_units > held_units || has_shrunk)
      ScheduleUnitClaim(has_used_ledger_ ? 0 : kUnitRequestTimeoutNs);
  };
  // At once if possible, so that no grant for the previous request is delivered after this call.
  if (io::EventLoop::GetCurrent() == &loop_) return update();
  loop_.Post(update);
}

bool AgentClient::IsAgentUnresponsive() const {
  const int64_t expired_ns = loop_.GetClock().GetMonotonicNs() - kUnitRequestTimeoutNs;
  return has_used_ledger_ || (unanswered_since_ns_ && *unanswered_since_ns_ <= expired_ns) ||
         last_contact_ns_ + (report_.held_units > 1 ? 0 : kIdleCheckIntervalNs) <= expired_ns;
}

void AgentClient::ScheduleUnitClaim(int64_t delay_ns) {
  if (ledger_directory_.empty() || std::exchange(is_claim_scheduled_, true)) return;
  claim_timer_ = loop_.RunAfter(delay_ns, [this] { StartUnitClaim(); });
}

void AgentClient::StartUnitClaim() {
  if (!IsAgentUnresponsive()) {
    is_claim_scheduled_ = false;
    if (report_.requested_units > report_.held_units) ScheduleUnitClaim(kClaimRetryIntervalNs);
    return;
  }
  const UnitClaim claim{report_.database_id, scale_, report_.held_units, report_.requested_units};
  loop_.SpawnFiber([&disk = disk_, directory = ledger_directory_, claim, weak_self = std::weak_ptr(self_),
                    request_sequence = report_.request_sequence] {
    const int units = ClaimUnits(disk, directory, claim).value_or(claim.held_units);
    if (const auto self = weak_self.lock()) (*self)->FinishUnitClaim(request_sequence, units);
  });
}

void AgentClient::FinishUnitClaim(uint64_t request_sequence, int units) {
  is_claim_scheduled_ = false;
  if (request_sequence != report_.request_sequence) return ScheduleUnitClaim(0);
  if (IsAgentUnresponsive()) {
    has_used_ledger_ = true;
    const std::string shortage = units < report_.requested_units ? kSilentAgentShortage : "";
    if (units > report_.held_units) {
      CountRarePath("compute.units_claimed_from_ledger");
      // The agent learns the size from a new request, and its late answer to the old one is ignored.
      ++report_.request_sequence;
      ApplyGrant({.units = units, .shortage = shortage});
    } else if (!shortage.empty() && handlers_.on_grant) {
      handlers_.on_grant(report_.held_units, shortage);
    }
  }
  if (report_.requested_units > report_.held_units) ScheduleUnitClaim(kClaimRetryIntervalNs);
}

void AgentClient::SetStateUnits(int units) {
  loop_.Post([=, this] {
    report_.state_units = units;
    SendRequest();
  });
}

void AgentClient::SetUnitDemand(const UnitDemand& demand) {
  loop_.Post([=, this] {
    report_.demand = demand;
    SendReport();
  });
}

void AgentClient::RequestMemory() {
  loop_.Post([this] {
    if (report_.held_memory_bytes == kWholeCap) return SetMemoryGrant(kWholeCap);
    if (std::exchange(report_.needs_memory, true)) return;
    is_memory_request_answered_ = false;
    WatchMemoryRequest(0);
    SendRequest();
  });
}

void AgentClient::WatchMemoryRequest(int unanswered_seconds) {
  memory_request_timer_ = loop_.RunAfter(kSecond, [=, this] {
    if (connection_.GetChannel() != nullptr && unanswered_seconds < kMaxUnansweredSeconds)
      return WatchMemoryRequest(is_memory_request_answered_ ? 0 : unanswered_seconds + 1);
    SetMemoryGrant(kWholeCap);
    SendRequest();
  });
}

void AgentClient::ReturnMemory(int units, int64_t held_bytes) {
  loop_.Post([=, this] {
    const bool is_lower = report_.held_memory_bytes == kWholeCap || held_bytes < report_.held_memory_bytes;
    if (!is_lower || report_.requested_units != units) return;
    SetMemoryGrant(held_bytes);
    SendRequest();
  });
}

void AgentClient::SetMemoryGrant(int64_t bytes) {
  loop_.CancelTimer(memory_request_timer_);
  report_.held_memory_bytes = bytes;
  if (handlers_.on_memory_grant) handlers_.on_memory_grant(bytes);
  if (!std::exchange(report_.needs_memory, false)) return;
  memory_shortage_.clear();
  if (handlers_.on_shortage) handlers_.on_shortage(cpu_shortage_);
}

void AgentClient::ApplyGrant(const UnitGrant& grant) {
  is_memory_request_answered_ = true;
  if (grant.max_cap_bytes > 0 && handlers_.on_max_cap) handlers_.on_max_cap(grant.max_cap_bytes);
  if (grant.memory_bytes != report_.held_memory_bytes) SetMemoryGrant(grant.memory_bytes);
  if (report_.needs_memory) SetShortage(memory_shortage_, grant.shortage);
  AccumulateUnitSeconds();
  const bool has_grown = std::exchange(report_.held_units, grant.units) != grant.units;
  if (handlers_.on_grant) handlers_.on_grant(grant.units, grant.shortage);
  if (has_grown) SendReport();  // The agent meters the units in reports.
}

void AgentClient::RequestCpuSlot() {
  loop_.Post([this] {
    needs_cpu_slot_ = true;
    const std::shared_ptr<rpc::Channel> channel = connection_.GetChannel();
    if (channel == nullptr) return GrantCpuSlot();
    cpu_request_timer_ = loop_.RunAfter(kCpuRequestTimeoutNs, [this] { GrantCpuSlot(); });
    channel->Send(CpuSlotRequest{.needs_slot = true});
  });
}

void AgentClient::ReleaseCpuSlot() {
  loop_.Post([this] {
    if (const auto channel = connection_.GetChannel()) channel->Send(CpuSlotRequest{.needs_slot = false});
  });
}

void AgentClient::GrantCpuSlot() {
  if (!std::exchange(needs_cpu_slot_, false)) return;
  loop_.CancelTimer(cpu_request_timer_);
  SetShortage(cpu_shortage_, "");
  if (handlers_.on_cpu_slot) handlers_.on_cpu_slot();
}

void AgentClient::SetShortage(std::string& field, const std::string& shortage) {
  if (std::exchange(field, shortage) != shortage && handlers_.on_shortage)
    handlers_.on_shortage(memory_shortage_.empty() ? cpu_shortage_ : memory_shortage_);
}

void AgentClient::AccumulateUnitSeconds() {
  if (report_.start_time_us == 0) return;
  const int64_t now_ns = loop_.GetClock().GetMonotonicNs();
  const int64_t elapsed_ns = now_ns - std::exchange(accumulated_through_ns_, now_ns);
  report_.unit_seconds += report_.held_units * static_cast<double>(elapsed_ns) / kSecond;
}

// A paused agent keeps its connection, so only its watchdog timer and its missing checks show the pause.
void AgentClient::RecordAgentContact() {
  unanswered_since_ns_.reset();
  last_contact_ns_ = loop_.GetClock().GetMonotonicNs();
  if (std::exchange(has_used_ledger_, false)) SendRequest();
  // The agent extrapolates from the time at which it reads a report, and may have read the last one late.
  if (std::exchange(is_agent_silent_, false)) SendReport();
  ScheduleUsageSave(kSecond + (report_.held_units > 1 ? 0 : kIdleCheckIntervalNs));
}

void AgentClient::ScheduleUsageSave(int64_t delay_ns) {
  loop_.CancelTimer(usage_timer_);
  usage_timer_ = loop_.RunAfter(delay_ns, [this] {
    is_agent_silent_ = true;
    ScheduleUsageSave(kSecond);
    if (report_.start_time_us == 0 || std::exchange(*is_saving_usage_, true)) return;
    AccumulateUnitSeconds();
    const std::string record = EncodeState(UnreportedUsage{report_, loop_.GetClock().GetWallTimeUs()});
    // Not synced: a host has thousands of computes. Every record of one process has the same length.
    loop_.SpawnFiber([&disk = disk_, path = usage_path_, record, is_saving = is_saving_usage_] {
      if (const auto file = disk.Open(path, {.create = true}); file.ok() && (*file)->Write(0, record).ok())
        (*file)->Truncate(record.size()).IgnoreError();
      *is_saving = false;
    });
  });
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

void AgentClient::SendRequest() {
  ++report_.request_sequence;
  SendReport();
}

void AgentClient::SendReport() {
  AccumulateUnitSeconds();
  if (const auto channel = connection_.GetChannel()) channel->Send(report_);
}

void AgentClient::AnswerSessionCall(rpc::Channel& channel, const rpc::Message& message) {
  if (report_.address.empty() || !handlers_.list_sessions || !handlers_.signal_session)
    return channel.ReplyError(message.call_id, absl::AbortedError("the compute does not serve"));
  rpc::AnswerCall<ListSessions>(channel, message, [this](const ListSessions& request) {
    return handlers_.list_sessions(request.max_count);
  });
  rpc::AnswerCall<SignalSession>(
      channel, message, [this](const SignalSession& request) -> absl::StatusOr<Acknowledgement> {
        TUSKER_RETURN_IF_ERROR(handlers_.signal_session(request.pid, request.terminates));
        return Acknowledgement();
      });
}

void AgentClient::OnMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type == UnitGrant::kType) {
    const auto grant = Decode<UnitGrant>(message.payload);
    if (grant && grant->request_sequence == report_.request_sequence) ApplyGrant(*grant);
  } else if (message.type == CpuSlotGrant::kType) {
    const auto grant = Decode<CpuSlotGrant>(message.payload);
    if (!grant || !needs_cpu_slot_) return;
    if (grant->shortage.empty()) return GrantCpuSlot();
    loop_.CancelTimer(cpu_request_timer_);
    SetShortage(cpu_shortage_, grant->shortage);
  } else if (message.type == AssignmentUpdate::kType) {
    if (const auto update = Decode<AssignmentUpdate>(message.payload)) ApplyAssignment(*update);
  } else if (message.type == OpenReplicaStream::kType) {
    rpc::AnswerCall<OpenReplicaStream>(
        channel, message, [this](const OpenReplicaStream& request) -> absl::StatusOr<ReplicaStreamLocation> {
          if (report_.address.empty() || !handlers_.listen_for_replicas)
            return absl::AbortedError("the compute does not serve");
          TUSKER_ASSIGN_OR_RETURN(std::string address, handlers_.listen_for_replicas(request.listen_address));
          return ReplicaStreamLocation{std::move(address)};
        });
  } else if (message.type == OpenReadService::kType) {
    rpc::AnswerCall<OpenReadService>(
        channel, message, [this](const OpenReadService& request) -> absl::StatusOr<ReplicaStreamLocation> {
          if (!report_.replica || !handlers_.listen_for_reads)
            return absl::AbortedError("the compute is no replica");
          TUSKER_ASSIGN_OR_RETURN(std::string address, handlers_.listen_for_reads(request.listen_address));
          return ReplicaStreamLocation{std::move(address)};
        });
  } else if (message.type == ShrinkRequest::kType) {
    const auto request = Decode<ShrinkRequest>(message.payload);
    if (request && handlers_.on_shrink_request) handlers_.on_shrink_request(*request);
  } else if (message.type == StorageShare::kType) {
    const auto share = Decode<StorageShare>(message.payload);
    if (share && handlers_.on_storage_share) handlers_.on_storage_share(share->limit_bytes);
  } else if (message.type == CheckPrewarmSql::kType) {
    rpc::AnswerCall<CheckPrewarmSql>(
        channel, message, [this](const CheckPrewarmSql& request) -> absl::StatusOr<Acknowledgement> {
          if (report_.address.empty() || !handlers_.check_prewarm_sql)
            return absl::AbortedError("the compute does not serve");
          TUSKER_RETURN_IF_ERROR(handlers_.check_prewarm_sql(request));
          return Acknowledgement();
        });
  } else if (message.type == ListSessions::kType || message.type == SignalSession::kType) {
    AnswerSessionCall(channel, message);
  } else if (message.type == HandOverSessions::kType) {
    rpc::AnswerCall<HandOverSessions>(channel, message,
                                      [this](const HandOverSessions& request) -> absl::StatusOr<Handover> {
                                        if (report_.address.empty() || !handlers_.hand_over)
                                          return absl::AbortedError("the compute does not serve");
                                        return handlers_.hand_over(request);
                                      });
  } else if (message.type == DescribeCompute::kType) {
    ComputeDescription description{.pid = pid_, .waiting_for = report_.waiting_for};
    if (!report_.address.empty()) {
      const auto request = Decode<DescribeCompute>(message.payload);
      if (handlers_.get_status) description.status = handlers_.get_status();
      description.can_stream_log = handlers_.listen_for_replicas != nullptr;
      if (handlers_.probe_worker) description.worker_stall_ns = handlers_.probe_worker();
      if (request && request->includes_history && handlers_.get_history)
        description.history = handlers_.get_history();
      if (request && request->includes_former_logins && handlers_.list_former_logins)
        description.former_logins = handlers_.list_former_logins();
      if (request && request->includes_space_usage && handlers_.get_space_usage)
        description.space_usage = handlers_.get_space_usage();
      if (handlers_.get_activity_version) description.activity_version = handlers_.get_activity_version();
      if (description.space_usage && handlers_.get_activity) description.activity = handlers_.get_activity();
    }
    if (report_.replica && handlers_.get_status && handlers_.get_lag_bytes) {
      description.replica = {report_.replica->is_warm && !report_.replica->is_writer_silent,
                             handlers_.get_lag_bytes()};
      if (handlers_.fill_read_counts) handlers_.fill_read_counts(*description.replica);
      description.status = handlers_.get_status();
    }
    channel.Reply(message.call_id, Encode(description));
  }
}

}  // namespace tusker::control
