#include "compute/compute_node.h"

#include <cstdlib>
#include <filesystem>

#include "buffer/space_limit.h"
#include "common/log.h"
#include "common/status.h"
#include "compute/monitoring/session_list.h"
#include "compute/prewarm_script.h"
#include "compute/space_usage.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "page/compression.h"
#include "resizing/allocation_guard.h"
#include "resizing/memory_monitor.h"
#include "sql/catalog/reserved_counters.h"
#include "sql/session/local_session.h"
#include "sql/session/temporary_schema_reaper.h"
#include "sql/system/system_catalog.h"

namespace tusker::compute {
namespace {

constexpr int kFencedExitCode = 3;
// Waking the worker is nearly half of an idle compute's CPU time, and the agent waits a minute for it anyway.
constexpr int64_t kWorkerProbeIntervalNs = 20 * kSecond;
constexpr int64_t kMaxProbeIntervalNs = 5 * kSecond;
constexpr int64_t kHotPageSaveTimeoutNs = 1 * kSecond;
// Longer than the workers', because the acknowledgements of a batch arrive about 150 us apart.
constexpr int64_t kVolumeMaxMeanIdleNs = 200 * kMicrosecond;

// The rate of transactions follows the cores, and the ring should span a few seconds of them.
size_t ChooseRingFactor(double cpu_cores) {
  return static_cast<size_t>(cpu_cores / UnitScale::GetCpuCores(2));
}

void ReleaseThreadCaches() {
  sql::Catalog::ReleaseThreadCache();
  page::ReleaseZstdContexts();
  resizing::FlushAllocatorThreadCache();
}

void ReleaseLoopCaches() {
  io::EventLoop::GetCurrent()->ReleaseCachedStacks();
  ReleaseThreadCaches();
}

}  // namespace

ComputeNode::ComputeNode(control::ComputeConfig config, io::SystemLoop& background_loop)
    : config_(std::move(config)),
      background_loop_(background_loop),
      volume_thread_("volume"),
      scheduler_(accountant_, UnitScale::GetCpuCores(config_.initial_units)),
      spill_space_{io::GetSystemDisk(), config_.directory} {}

absl::Status ComputeNode::Start() {
  absl::Status status;
  std::unique_ptr<resizing::ReplicaSizer> stopped_sizer;
  io::RunOnFiber(volume_thread_.GetLoop(), [&] {
    ConnectToAgent();
    if (config_.assignment.replica) RunAsStandby();
    stopped_sizer = std::move(replica_sizer_);
    status = OpenVolume();
    if (status.ok() && standby_ != nullptr) standby_->Promote(*volume_);
  });
  stopped_sizer.reset();  // On this loop, where the pool reserves its spare chunks.
  if (absl::IsAborted(status)) {
    // This assignment can never open the volume. If the process exited, the agent of a host that was cut off
    // would restart hundreds of them without end, and be too busy to learn that they have moved.
    LogWarning("waiting to be removed: {}", GetStatusMessage(status));
    agent_->ReportWaiting(GetStatusMessage(status));
    return absl::OkStatus();
  }
  TUSKER_RETURN_IF_ERROR(status);
  volume_->AddListener(this);
  OnQuorumState(volume_->GetQuorumState());

  cpu_slot_.emplace(
      scheduler_.GetFirstLoop(),
      CpuSlot::Callbacks{
          .request = [this] { agent_->RequestCpuSlot(); },
          .release = [this] { agent_->ReleaseCpuSlot(); },
          .has_waiting_statements = [this] { return scheduler_.GetParkedJobCount() > 0; },
          .has_uncommitted_log = [this] { return volume_->GetCommitPoint() < volume_->GetAppendedLsn(); }});
  if (!pool_) pool_.emplace(*volume_, accountant_, resizing::MakePoolOptions(config_, background_loop_));
  resizer_.emplace(background_loop_, *pool_, accountant_, static_cast<ResizeHost&>(*this), config_);
  resizing::SetGuardedAccountant(&accountant_);  // The process ends without destroying this object.
  scheduler_.SetPressureHandler([this] { resizer_->NotifyCpuPressure(); });
  scheduler_.ThrottleLoop(background_loop_);
  scheduler_.PaceLoop(volume_thread_.GetLoop(), kVolumeMaxMeanIdleNs);
  engine_.emplace(*pool_, *volume_, accountant_, background_loop_);
  engine_->ResizeTransactionRing(ChooseRingFactor(UnitScale::GetCpuCores(config_.initial_units)));
  agent_->ReportWaiting(control::kLoadingCatalog);
  resizer_->SetLoadingCatalog(true);
  resizer_->Start();
  io::RunOnFiber(volume_thread_.GetLoop(), [this] {
    started_resizer_ = &*resizer_;
    if (pending_grant_units_) resizer_->SetGrant(*pending_grant_units_, "");
  });
  catalog_.emplace(*engine_, accountant_);
  sql::RegisterSystemCatalog(*catalog_);
  resizer_->RegisterSqlObjects(catalog_->GetVirtualTables());
  database_.emplace(config_.assignment.database_name, *catalog_, spill_space_, background_loop_);
  wait_sampler_.emplace(*database_, background_loop_);
  StoreInitialIsolation();
  link_server_.emplace(scheduler_, *database_, *pool_, *volume_,
                       LinkServerOptions{config_.assignment.database_id, config_.cluster_key,
                                         config_.assignment.commit_timeout_ns,
                                         [this] {
                                           resizer_->NotifyActivity();
                                           wait_sampler_->NotifyActivity();
                                         },
                                         std::bind_front(&ComputeNode::StoreLoginVersion, this)});
  link_server_->GetGrants().SetAssignedLoginVersion(config_.assignment.login_version);
  link_server_->GetGrants().RaiseLoginVersion(login_version_file_.LoadVersion());
  link_server_->AwaitLockHolders(config_.handover.lock_holder_count);
  buffer::SpaceLimit& space_limit = buffer::GetSpaceLimit(*pool_);
  space_limit.SetErrorAnnotator(MakeSpaceErrorAnnotator(*database_, space_limit));
  resizer_->SetLoadingCatalog(false);
  io::RunOnFiber(volume_thread_.GetLoop(), [this] {
    ready_resizer_ = &*resizer_;
    buffer::GetSpaceLimit(*pool_).SetQuota(config_.assignment.storage_quota_bytes);
    if (pending_assignment_) ApplyAssignment(*std::exchange(pending_assignment_, std::nullopt));
  });
  link_server_->LoadSessions([this](int units) {
    agent_->ReportWaiting(control::kLoadingSessions);
    resizer_->SetLoadingUnits(units);
  });
  resizer_->SetLoadingUnits(0);
  // No gateway has a session for a database's first compute, so a clone need not keep its source's tables.
  std::error_code error;
  const bool is_first_on_host = std::filesystem::create_directory(config_.directory + "/has-served", error);
  if (is_first_on_host && config_.assignment.generation <= 1 && config_.handover.database_id == 0)
    database_->GetTemporarySchemaReaper().EndAdoption();
  TUSKER_ASSIGN_OR_RETURN(const std::string address, link_server_->Listen(config_.listen_address));
  volume_->PublishAddress(address);
  agent_->ReportServing(address);
  LogInfo("serving database {} at {} with {} units", config_.assignment.database_name, address,
          config_.initial_units);
  return absl::OkStatus();
}

void ComputeNode::ConnectToAgent() {
  control::AgentClient::Handlers handlers;
  handlers.on_connect = [this] {
    agent_watchdog_.emplace(volume_thread_.GetLoop(), config_.agent_address,
                            [this] { agent_->HandleAgentPause(); });
  };
  handlers.on_assignment = [this](const control::Assignment& assignment) { ApplyAssignment(assignment); };
  handlers.on_grant = [this](int units, const std::string& shortage) {
    if (started_resizer_ != nullptr) return started_resizer_->SetGrant(units, shortage);
    if (replica_sizer_ != nullptr) return replica_sizer_->SetGrant(units);
    pending_grant_units_ = units;
  };
  handlers.on_promotion = [this](const control::Assignment& assignment, const control::Handover& handover) {
    config_.assignment = assignment;
    config_.handover = handover;
    promoted_.Set();
  };
  handlers.get_lag_bytes = [this] { return replica_volume_->GetLagBytes(); };
  handlers.listen_for_replicas = [this](const std::string& address) {
    return volume_->ListenForReplicas(address, std::bind_front(&ComputeNode::AnswerReplicaCall, this));
  };
  handlers.listen_for_reads = [this](const std::string& address) { return read_service_->Listen(address); };
  handlers.fill_read_counts = [this](control::ReplicaDescription& description) {
    description.statement_count = read_service_->GetAnsweredCount();
    description.refused_count = read_service_->GetRefusedCount();
  };
  handlers.on_memory_grant = [this](int64_t bytes) {
    accountant_.SetGrant(bytes == control::kWholeCap ? memory::Accountant::kUnlimited : bytes);
  };
  handlers.on_max_cap = [this](int64_t bytes) { accountant_.SetHostCap(bytes); };
  handlers.on_cpu_slot = [this] { cpu_slot_->Grant(); };
  handlers.on_shortage = [this](const std::string& shortage) {
    if (ready_resizer_ != nullptr) ready_resizer_->SetHostShortage(shortage);
  };
  handlers.on_shrink_request = [this](const control::ShrinkRequest& request) {
    if (ready_resizer_ != nullptr) ready_resizer_->RequestShrink(request);
    if (replica_sizer_ != nullptr) replica_sizer_->RequestShrink(request.max_units, request.max_memory_bytes);
  };
  handlers.hand_over = std::bind_front(&ComputeNode::HandOver, this);
  handlers.on_storage_share = [this](int64_t limit_bytes) {
    if (ready_resizer_ != nullptr) buffer::GetSpaceLimit(*pool_).SetShare(limit_bytes);
  };
  handlers.check_prewarm_sql = [this](const control::CheckPrewarmSql& request) {
    absl::Status status;
    io::RunOnFiber(background_loop_, [&] {
      status =
          CheckPrewarmScript(*database_, config_.assignment.owner_name, request.sql, request.is_restricted);
    });
    return status;
  };
  handlers.probe_worker = [this] { return ProbeWorker(); };
  handlers.get_status = [this] {
    return replica_sizer_ != nullptr ? replica_sizer_->GetStatus() : ready_resizer_->GetStatus();
  };
  handlers.get_space_usage = [this] { return MeasureSpaceUsage(*database_, buffer::GetSpaceLimit(*pool_)); };
  handlers.get_history = [this] { return ready_resizer_->GetHistory(); };
  handlers.list_former_logins = [this] { return link_server_->GetLoginNames().ListFormerLogins(); };
  AddMonitoringHandlers(handlers);
  agent_.emplace(io::MakeSystemEnvironment(volume_thread_.GetLoop()), config_, std::move(handlers));
  accountant_.SetGrantHandler([this] { agent_->RequestMemory(); });
  if (config_.initial_memory_bytes != control::kWholeCap) accountant_.SetGrant(config_.initial_memory_bytes);
}

void ComputeNode::AddMonitoringHandlers(control::AgentClient::Handlers& handlers) {
  handlers.get_activity_version = [this] { return wait_sampler_->GetSampleCount(); };
  handlers.get_activity = [this] {
    return control::ComputeActivity{.transaction_count = GetTransactionCount(),
                                    .error_counts = ListClientErrorCounts(),
                                    .wait_seconds = wait_sampler_->ListWaitSeconds(),
                                    .statement_latency = GetLatencyHistogram(Latency::kStatement),
                                    .commit_latency = GetLatencyHistogram(Latency::kCommit),
                                    .page_read_latency = GetLatencyHistogram(Latency::kPageRead),
                                    .cpu_ns = GetProcessCpuTimeNs(),
                                    .throttled_ns = scheduler_.GetCpuLimiter().GetThrottledNs(),
                                    .log_bytes = volume_->GetAppendedLsn()};
  };
  handlers.list_sessions = [this](size_t max_count) {
    control::SessionList list;
    io::RunOnFiber(background_loop_, [&] { list = ListSessions(*database_, max_count); });
    return list;
  };
  handlers.signal_session = [this](uint32_t pid, bool terminates) {
    absl::Status status;
    io::RunOnFiber(background_loop_, [&] { status = link_server_->SignalSession(pid, terminates); });
    return status;
  };
}

absl::StatusOr<control::Handover> ComputeNode::HandOver(const control::HandOverSessions& request) {
  // The successor prewarms from the list. The sessions are still served meanwhile.
  ready_resizer_->SaveHotPages(io::GetMonotonicNs() + kHotPageSaveTimeoutNs);
  const auto is_unroutable = [&](pgwire::SessionId id) {
    return std::ranges::count(request.disconnected_gateway_indexes, id >> pgwire::kSessionNumberBits) > 0;
  };
  absl::Status status;
  // Saving the sessions reads pages and waits for log space, which the volume's own thread must not do.
  io::RunOnFiber(background_loop_, [&] {
    status = link_server_->HandOverSessions(is_unroutable, [this] { return resizer_->GetStatus().units; });
  });
  TUSKER_RETURN_IF_ERROR(status);
  LogInfo("exiting: the sessions have been handed over");
  // The agent normally ends the process sooner, when it gets the reply.
  volume_thread_.GetLoop().RunAfter(kSecond, [] { std::_Exit(0); });
  return control::Handover{config_.assignment.database_id, ready_resizer_->GetStatus().units};
}

void ComputeNode::AnswerReplicaCall(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type == control::ListCache::kType) {
    return AnswerStandbyCall(channel, message, *pool_, [this](const control::CacheDemand& demand) {
      ready_resizer_->AddReplicaDemand(demand.working_set_bytes, demand.max_growth_units);
      return ready_resizer_->GetStatus().units;
    });
  }
  if (snapshot_exporter_ == nullptr) {
    snapshot_exporter_ = std::make_unique<transaction::SnapshotExporter>(*engine_, [this](page::Lsn lsn) {
      const sql::Catalog::CommittedVersion& version = catalog_->FindVersion(lsn);
      return version.commit_lsn <= lsn ? std::optional(version.snapshot->GetVersion()) : std::nullopt;
    });
  }
  snapshot_exporter_->HandleMessage(channel, message);
}

void ComputeNode::RunAsStandby() {
  const io::Environment environment = io::MakeSystemEnvironment(volume_thread_.GetLoop());
  replica_volume_ = std::make_unique<volume::ReplicaVolume>(environment, MakeVolumeOptions());
  pool_.emplace(*replica_volume_, accountant_, resizing::MakePoolOptions(config_, background_loop_));
  replica_sizer_ =
      std::make_unique<resizing::ReplicaSizer>(*pool_, accountant_, static_cast<ResizeHost&>(*this), config_);
  standby_ =
      std::make_unique<Standby>(environment, config_, *replica_volume_, *pool_, *agent_, [this](int units) {
        replica_sizer_->FollowWriter(units);
        scheduler_.SetCpuCores(UnitScale::GetCpuCores(replica_sizer_->GetUnits()));
        // Only a worker's iteration updates the limiter's level.
        if (scheduler_.GetCpuLimiter().IsDraining()) scheduler_.GetFirstLoop().Post([] {});
        return replica_sizer_->EstimateCacheDemand();
      });
  scheduler_.PaceLoop(volume_thread_.GetLoop(), /*max_mean_idle_ns=*/0);
  read_service_ = std::make_unique<ReadService>(
      environment, ReadService::Dependencies{config_, *standby_, *replica_volume_, *pool_, accountant_,
                                             scheduler_, spill_space_, background_loop_});
  resizing::SetGuardedAccountant(&accountant_);
  LogInfo("following database {} as its standby", config_.assignment.database_name);
  promoted_.Wait();
  standby_->StopFollowing();
  read_service_->Stop();
  resizing::SetGuardedAccountant(nullptr);
  config_.initial_units = replica_sizer_->Stop();
}

volume::QuorumVolumeOptions ComputeNode::MakeVolumeOptions() {
  const control::Assignment& assignment = config_.assignment;
  volume::QuorumVolumeOptions options;
  options.volume_id = assignment.database_id;
  options.generation = assignment.generation;
  options.members = assignment.members;
  options.cluster_key = config_.cluster_key;
  options.local_zone = config_.zone;
  options.holds_assignment_lock = true;
  options.exited_generation = config_.handover.exited_generation;
  options.confirm_generation = [this] { return agent_->ConfirmGeneration(); };
  options.on_opening_status = [this](const std::string& waiting_for) { agent_->ReportWaiting(waiting_for); };
  options.on_lease_wait = [this] { agent_->ReportWaiting(control::kWaitingForLease); };
  options.start_read_loop = [this]() -> io::EventLoop& {
    return volume_threads_.emplace_back("page-reader").GetLoop();
  };
  options.start_compression_loop = [this]() -> io::EventLoop& {
    return volume_threads_.emplace_back("log-compressor").GetLoop();
  };
  options.max_rollback_nodes = assignment.max_rollback_nodes;
  options.opening_max_rollback_nodes = assignment.opening_max_rollback_nodes;
  options.commit_timeout_ns = assignment.commit_timeout_ns;
  return options;
}

absl::Status ComputeNode::OpenVolume() {
  TUSKER_ASSIGN_OR_RETURN(
      volume_, volume::QuorumVolume::Open(io::MakeSystemEnvironment(volume_thread_.GetLoop()), accountant_,
                                          MakeVolumeOptions()));
  return absl::OkStatus();
}

void ComputeNode::ApplyAssignment(const control::Assignment& assignment) {
  if (assignment.replica) {
    // The agent restarts a writer that is to become a standby.
    if (replica_sizer_ == nullptr) return;
    replica_sizer_->SetAssignment(assignment);
    return standby_->SetAssignment(assignment);
  }
  if (ready_resizer_ == nullptr) {
    pending_assignment_ = assignment;
    return;
  }
  buffer::GetSpaceLimit(*pool_).SetQuota(assignment.storage_quota_bytes);
  ready_resizer_->SetAssignment(assignment);
  link_server_->GetGrants().SetAssignedLoginVersion(assignment.login_version);
}

absl::Status ComputeNode::StoreLoginVersion(const control::StoreLoginVersion& request) {
  if (request.database_id != config_.assignment.database_id ||
      request.generation != config_.assignment.generation)
    return absl::FailedPreconditionError("the compute has another database or generation");
  link_server_->GetGrants().RaiseLoginVersion(request.login_version);
  return login_version_file_.RaiseVersion(request.login_version);
}

void ComputeNode::StoreInitialIsolation() {
  constexpr char kName[] = "default_transaction_isolation";
  const control::Assignment& assignment = config_.assignment;
  // The controller clears the assignment's level only later, and a session may have reset the setting since.
  transaction::SessionState session;
  if (assignment.initial_isolation.empty() ||
      engine_->GetSequenceState(session, sql::kInitializationCounter).has_value())
    return;
  if (!catalog_->GetDurableSnapshot()->GetDatabaseSettings().contains(kName)) {
    sql::LocalSession(*database_, assignment.owner_name)
        .Run(fmt::format("ALTER DATABASE \"{}\" SET {} = '{}'", assignment.database_name, kName,
                         assignment.initial_isolation));
  }
  engine_->SetSequenceState(session, sql::kInitializationCounter, {.last_value = 1, .is_called = true});
  volume_->WaitForCommitPoint(volume_->GetAppendedLsn(), io::kNoDeadline);
}

int64_t ComputeNode::ProbeWorker() {
  const int64_t now_ns = io::GetMonotonicNs();
  const bool is_answered = worker_probe_.expired();
  if (is_answered && now_ns - worker_probe_time_ns_ < kWorkerProbeIntervalNs) return 0;
  const int64_t interval_ns = now_ns - std::exchange(worker_probe_time_ns_, now_ns);
  // A longer interval means that the whole process was paused, or that the agent was away.
  if (!is_answered) return worker_stall_ns_ += std::min(interval_ns, kMaxProbeIntervalNs);
  worker_probe_ = scheduler_.ProbeWorkers();
  return worker_stall_ns_ = 0;
}

resizing::CpuCounters ComputeNode::GetCpuCounters() {
  const CpuLimiter& limiter = scheduler_.GetCpuLimiter();
  return {scheduler_.GetCpuDemandNs(), scheduler_.GetBacklogNs(), limiter.GetThrottledNs(),
          limiter.IsDraining(), limiter.GetSpentBurstNs()};
}

void ComputeNode::SetCpuCores(double cpu_cores) {
  scheduler_.SetCpuCores(cpu_cores);
  if (engine_) engine_->ResizeTransactionRing(ChooseRingFactor(cpu_cores));
  cpu_slot_->SetRequired(cpu_cores <= UnitScale::GetCpuCores(1));
}

void ComputeNode::ReleaseIdleMemory() {
  scheduler_.ReleaseWorkerCaches(&ReleaseThreadCaches);
  if (link_server_) link_server_->ReleaseIdleMemory();
  if (database_) database_->ReleaseIdleMemory();
  volume_thread_.GetLoop().Post([this] {
    // Only this thread modifies volume_threads_.
    for (io::LoopThread& thread : volume_threads_) thread.GetLoop().Post(&ReleaseLoopCaches);
    ReleaseLoopCaches();
  });
  ReleaseThreadCaches();
}

void ComputeNode::RunPrewarmSql(const control::Schedule& schedule, std::stop_token stop_token) {
  const auto prewarm = schedule.IsPrewarmRestricted() ? PrewarmNamedRelations : RunPrewarmScript;
  prewarm(*database_, config_.assignment.owner_name, schedule.GetPrewarmSql(), std::move(stop_token));
}

void ComputeNode::OnQuorumState(volume::QuorumState state) {
  agent_->ReportQuorum(state == volume::QuorumState::kAvailable);
  if (state != volume::QuorumState::kFenced) return;
  // The gateways see their links close, and resume their sessions on that writer.
  LogWarning("exiting: another writer has opened the volume");
  std::_Exit(kFencedExitCode);
}

}  // namespace tusker::compute
