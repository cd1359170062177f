#include "controller/failover.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/handover_commit.h"
#include "controller/volume_writer.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxConcurrentFencingCount = 64;
constexpr int64_t kProbeTimeoutNs = 500 * kMillisecond;
constexpr int64_t kWriterQueryTimeoutNs = 2 * kSecond;
// A compute that has outlived its agent gets as long as the agent would give it.
constexpr int64_t kHangTimeoutNs = 2 * kSecond;
constexpr int64_t kWorkerHangTimeoutNs = 60 * kSecond;
constexpr int64_t kRefusalTimeoutNs = 10 * kSecond;  // Longer than a handover.
constexpr int64_t kProbeIntervalNs = 1 * kSecond;
// The live agents find a new leader within this time of each other.
constexpr int64_t kRegistrationSpreadNs = 200 * kMillisecond;
constexpr int64_t kGatewayRegistrationTimeoutNs = 10 * kSecond;
// With a standby's report. See journal/warm-standby.md for the choice.
constexpr int64_t kEarlySilenceTimeoutNs = 1250 * kMillisecond;
constexpr int64_t kEarlyFailoverSuspensionNs = 600 * kSecond;
constexpr size_t kMaxConcurrentMoveCount = 64;
// A probe of a host that is cut off takes its whole timeout, so many run at once.
constexpr size_t kMaxConcurrentProbeCount = 512;

}  // namespace

void Failover::MoveDatabasesOffDeadHosts() {
  // While no agent is connected, the fault may be this controller's, or the agents may still follow a deposed
  // one. The first to connect must not get the databases of the others, so the timeout starts only then.
  const bool has_live_host =
      std::any_of(store_.GetNodes().begin(), store_.GetNodes().end(), [&](const auto& entry) {
        return entry.second.role == control::NodeRole::kAgent && nodes_.IsUp(entry.first);
      });
  if (std::exchange(term_, store_.GetTerm()) != store_.GetTerm() || !has_live_host)
    isolation_end_ns_ = io::GetMonotonicNs();

  std::set<std::string> silent_hosts;
  std::set<std::string> hosts_without_gateways;
  int64_t timeout_time_ns = 0;
  bool has_destination = false;
  bool has_live_gateway = false;
  for (const auto& [name, node] : store_.GetNodes()) {
    has_live_gateway |= node.role == control::NodeRole::kGateway && nodes_.IsUp(name);
    if (node.role != control::NodeRole::kAgent) continue;
    // The probes overlap the end of the heartbeat timeout.
    if (const int64_t remaining_ns = control::kHeartbeatTimeoutNs - GetSilenceNs(name);
        remaining_ns <= kProbeTimeoutNs) {
      silent_hosts.insert(name);
      if (nodes_.IsUnreachableFromGateways(name)) hosts_without_gateways.insert(name);
      timeout_time_ns = std::max(timeout_time_ns, io::GetMonotonicNs() + remaining_ns);
    }
    has_destination |= hosts_.CanTakeDatabases(node);
  }
  if (silent_hosts.empty() || !has_live_host) return next_probe_times_ns_.clear();

  std::vector<Probe> probes;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady || !silent_hosts.contains(record.host) ||
        !store_.IsAudited(id) || io::GetMonotonicNs() < next_probe_times_ns_[id] ||
        !(has_destination || hosts_.CanReturnToSource(record))) {
      continue;
    }
    // Only a gateway can tell a new leader where a compute of an older release listens, if its agent is down.
    if (!has_live_gateway && nodes_.GetComputeSummary(id).address.empty() &&
        io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() < kGatewayRegistrationTimeoutNs)
      continue;
    probes.push_back(MakeProbe(record, !hosts_without_gateways.contains(record.host)));
  }
  std::ranges::sort(probes, std::greater(), [](const Probe& probe) { return probe.compute.granted_units; });
  // The largest databases do not wait for the probes of the others.
  std::span<Probe> remaining = probes;
  for (size_t batch_size = kMaxConcurrentMoveCount; !remaining.empty();
       batch_size = kMaxConcurrentProbeCount) {
    batch_size = std::min(batch_size, remaining.size());
    ProbeAndMove(remaining.first(batch_size), timeout_time_ns);
    remaining = remaining.subspan(batch_size);
  }
}

// The standby's report only shortens the timeout. The agent must be silent too, and the probe must fail, so a
// partition between the writer and its standby causes no failover.
void Failover::StartEarlyFailovers() {
  for (const auto& [name, node] : store_.GetNodes()) {
    for (const control::WarmReplica& replica : nodes_.GetLastHeartbeat(name).warm_replicas) {
      const control::DatabaseId id = replica.database_id;
      const DatabaseRecord* const record = replica.is_writer_silent ? store_.FindDatabase(id) : nullptr;
      if (record == nullptr || record->state != DatabaseState::kReady || record->standby.id != replica.id ||
          !hosts_.CanTakeDatabases(node) || !store_.IsAudited(id) || suspended_ids_.contains(id))
        continue;
      const int64_t silence_ns = GetSilenceNs(record->host);
      if (silence_ns < kEarlySilenceTimeoutNs - kProbeTimeoutNs ||
          silence_ns >= control::kHeartbeatTimeoutNs - kProbeTimeoutNs ||
          early_failover_ids_.size() >= kMaxConcurrentProbeCount || !early_failover_ids_.insert(id).second)
        continue;
      Probe probe = MakeProbe(*record, /*is_needed=*/!IsMutationEnabled("trust_standby_without_probe"));
      probe.silence_timeout_ns = kEarlySilenceTimeoutNs;
      const int64_t timeout_time_ns = io::GetMonotonicNs() + kEarlySilenceTimeoutNs - silence_ns;
      io::EventLoop::GetCurrent()->SpawnFiber([=, this]() mutable {
        ProbeAndMove({&probe, 1}, timeout_time_ns);
        early_failover_ids_.erase(id);
      });
    }
  }
}

void Failover::DetectPrematureFailover(control::DatabaseId id, const std::string& host) {
  io::EventLoop::GetCurrent()->SpawnFiber([=, this, term = store_.GetTerm()] {
    const int64_t remaining_ns = control::kHeartbeatTimeoutNs - nodes_.GetSilenceNs(host);
    // An agent that was killed has closed its connection, and one that stalls has not.
    if (!nodes_.IsUp(host)) return;
    io::SleepFor(remaining_ns);
    if (term != store_.GetTerm() || nodes_.GetSilenceNs(host) > remaining_ns ||
        IsMutationEnabled("repeat_early_failovers"))
      return;
    LogWarning("host {} had only stalled: database {:016x} gets no early failover for {} s", host, id,
               kEarlyFailoverSuspensionNs / kSecond);
    ++premature_failover_count_;
    const auto position = suspended_ids_.insert(id);
    io::SleepFor(kEarlyFailoverSuspensionNs);
    suspended_ids_.erase(position);
  });
}

Failover::Probe Failover::MakeProbe(const DatabaseRecord& record, bool is_needed) const {
  const control::Assignment& assignment = record.assignment;
  Probe probe{nodes_.GetComputeSummary(assignment.database_id), assignment, is_needed};
  // A compute that a rebuild has fenced may answer probes, and even reads, but can never commit again.
  if (!record.is_rebuilding && probe.compute.generation < record.controller_generation)
    probe.compute.address.clear();
  probe.compute.database_id = assignment.database_id;
  probe.compute.generation = assignment.generation;
  probe.compute.granted_units = std::max(probe.compute.granted_units, assignment.min_units);
  return probe;
}

int64_t Failover::GetSilenceNs(const std::string& host) const {
  // Gateways find computes through their agent's port.
  if (nodes_.IsUnreachable(host)) return control::kHeartbeatTimeoutNs;
  const int64_t credit_ns =
      nodes_.WasSilentBeforeTerm(host) ? control::kHeartbeatTimeoutNs - kRegistrationSpreadNs : 0;
  return std::min({nodes_.GetSilenceNs(host), io::GetMonotonicNs() - isolation_end_ns_ + credit_ns,
                   pause_detector_.GetRunningNs()});
}

void Failover::ProbeAndMove(std::span<Probe> probes, int64_t timeout_time_ns) {
  // If only the agent has died, the compute's sessions should go on.
  std::vector<Liveness> results(probes.size());
  io::ForEachConcurrently(probes.size(), probes.size(), [&](size_t index) {
    results[index] = ProbeCompute(probes[index]);
    next_probe_times_ns_[probes[index].compute.database_id] =
        results[index] == Liveness::kAlive ? io::GetMonotonicNs() + kProbeIntervalNs : 0;
  });
  io::SleepFor(std::max<int64_t>(0, timeout_time_ns - io::GetMonotonicNs()));
  io::ForEachConcurrently(probes.size(), kMaxConcurrentMoveCount, [&](size_t index) {
    if (results[index] != Liveness::kDead) return;
    const control::DatabaseId id = probes[index].compute.database_id;
    const absl::Status status = fleet_.RunLocked(id, [&] { return MoveOffDeadHost(probes[index]); });
    failover_count_ += status.ok();
    if (!status.ok()) LogDebug("cannot fail over {:016x}: {}", id, GetStatusMessage(status));
  });
}

Failover::Liveness Failover::ProbeCompute(Probe& probe) {
  probe.start_time_ns = io::GetMonotonicNs();
  control::ComputeSummary& compute = probe.compute;
  using enum NodeRegistry::ProbeResult;
  NodeRegistry::ProbeResult result = kUnreachable;
  const auto probe_link_server = [&] {
    if (!compute.address.empty()) result = nodes_.ProbeCompute(compute, kProbeTimeoutNs);
  };
  // The storage nodes are spared while an address keeps answering.
  const bool was_alive = probe.is_needed && next_probe_times_ns_[compute.database_id] != 0;
  if (was_alive) probe_link_server();
  if (result == kAnswered) return Liveness::kAlive;
  const VolumeWriter writer = FindVolumeWriter(nodes_, probe.assignment, kWriterQueryTimeoutNs);
  probe.writer_address = writer.address;
  // Without the storage nodes, a compute may serve at another port. That matters only if its host answers.
  const auto get_failure = [&] {
    probe.is_host_unreachable = !compute.address.empty() && result == kUnreachable;
    return writer.is_known || probe.is_host_unreachable ? Liveness::kDead : Liveness::kUnknown;
  };
  if (!probe.is_needed) return get_failure();
  const bool is_new_address = !writer.address.empty() && writer.address != compute.address &&
                              writer.epoch.generation >= compute.generation &&
                              !IsMutationEnabled("probe_only_known_address");
  if (is_new_address) {
    compute.address = writer.address;
    nodes_.RecordComputeAddress({compute.database_id, writer.address, 0, writer.epoch.generation});
  }
  bool is_running = false;
  io::ForEachConcurrently(2, 2, [&](size_t index) {
    if (index == 0 && (is_new_address || !was_alive)) probe_link_server();
    if (index == 1 && !writer.address.empty() && !compute.address.empty()) {
      is_running = FindVolumeWriter(nodes_, probe.assignment, kWriterQueryTimeoutNs,
                                    was_alive ? kHangTimeoutNs : kProbeTimeoutNs)
                       .address == compute.address;
    }
  });
  // A lost packet is resent only after a probe has timed out.
  for (const int64_t deadline_ns = io::GetMonotonicNs() + control::kHeartbeatTimeoutNs;
       result == kUnreachable && is_running && io::GetMonotonicNs() < deadline_ns;)
    probe_link_server();
  const bool is_alive =
      result == kAnswered || (result != kUnreachable && is_running && WaitsForLinkServer(compute));
  return is_alive ? Liveness::kAlive : get_failure();
}

bool Failover::WaitsForLinkServer(const control::ComputeSummary& compute) {
  const auto [entry, is_new] = link_server_waits_.try_emplace(compute.address, true);
  if (!is_new) return entry->second;
  io::EventLoop::GetCurrent()->SpawnFiber([this, compute] {
    using enum NodeRegistry::ProbeResult;
    const int64_t refusal_end_ns = io::GetMonotonicNs() + kRefusalTimeoutNs;
    NodeRegistry::ProbeResult result;
    while ((result = nodes_.ProbeCompute(compute, kWorkerHangTimeoutNs)) == kRefused &&
           io::GetMonotonicNs() < refusal_end_ns)
      io::SleepFor(kProbeTimeoutNs);
    if (result != kAnswered) {
      link_server_waits_[compute.address] = false;
      io::SleepFor(kRefusalTimeoutNs);  // For the next probes.
    }
    link_server_waits_.erase(compute.address);
  });
  return true;
}

bool Failover::IsProbeCurrent(const Probe& probe, const std::string& host) {
  const VolumeWriter writer = FindVolumeWriter(nodes_, probe.assignment, kWriterQueryTimeoutNs);
  if ((!writer.is_known && !probe.is_host_unreachable) ||
      (!writer.address.empty() && writer.address != probe.writer_address))
    return false;
  return nodes_.IsUnreachable(host) ||
         GetSilenceNs(host) >= std::max(probe.silence_timeout_ns, io::GetMonotonicNs() - probe.start_time_ns);
}

absl::Status Failover::MoveOffDeadHost(const Probe& probe) {
  const control::DatabaseId id = probe.compute.database_id;
  const int64_t term = store_.GetTerm();
  const DatabaseRecord current = *store_.FindDatabase(id);
  // A move may have held the name's lock since the probe.
  if (current.state != DatabaseState::kReady || !store_.IsAudited(id) ||
      current.assignment.generation != probe.compute.generation ||
      GetSilenceNs(current.host) < probe.silence_timeout_ns) {
    return absl::AbortedError("the database is no longer on the failed host");
  }
  const auto check_probe = [&] {
    const bool is_current = IsProbeCurrent(probe, current.host);
    if (term != store_.GetTerm() || store_.FindTentativeChange(id) == nullptr) return MakeNotLeaderError();
    return is_current ? absl::OkStatus() : absl::AbortedError("the probe is outdated");
  };
  // The agent may have committed that change, so no other must replace it.
  if (store_.FindTentativeChange(id) != nullptr) {
    TUSKER_RETURN_IF_ERROR(check_probe());
    LogWarning("host {} is silent: finishing the interrupted handover of database {}", current.host,
               current.assignment.database_name);
    return FinishFailover(probe);
  }
  // Hosts that are cut off together reach the timeout up to a heartbeat apart, so being up is not enough.
  const auto is_responsive = [&](const std::string& name) {
    return nodes_.GetSilenceNs(name) < std::min(control::kHeartbeatTimeoutNs / 2,
                                                probe.silence_timeout_ns - control::kHeartbeatIntervalNs) ||
           IsMutationEnabled("fail_over_to_silent_host");
  };
  absl::StatusOr<std::string> host = hosts_.ChooseHost(current.assignment, is_responsive);
  // Its catalog and its sessions may need its whole last size, and would take that from a schedule.
  control::Assignment demand = current.assignment;
  demand.min_units = std::max(demand.min_units, probe.compute.granted_units);
  if (host.ok() && *host != current.standby.host && !hosts_.CheckSchedulesKeepRoom(*host, demand).ok()) {
    const absl::StatusOr<std::string> other_host = hosts_.ChooseHost(demand, is_responsive);
    if (other_host.ok() && hosts_.CheckHostHasRoom(*other_host, demand).ok()) host = other_host;
  }
  if (!host.ok() && hosts_.CanReturnToSource(current) && is_responsive(current.move_source_host))
    host = current.move_source_host;
  TUSKER_RETURN_IF_ERROR(host.status());
  // The agent may return while etcd stores the change, and resume the sessions of a move.
  const auto decide = [&] {
    const absl::Status status = check_probe();
    if (absl::IsAborted(status)) TUSKER_RETURN_IF_ERROR(CallOffHandover(store_, nodes_, id));
    TUSKER_RETURN_IF_ERROR(status);
    LogWarning("host {} is {}: database {} fails over to {}", current.host,
               nodes_.IsUnreachable(current.host) ? "unreachable" : "dead", current.assignment.database_name,
               *host);
    if (probe.silence_timeout_ns == kEarlySilenceTimeoutNs) DetectPrematureFailover(id, current.host);
    return FinishFailover(probe);
  };
  return fleet_.UpdateLocked(id, {.handover = {.id = kSilentHostHandoverId}, .decide_failover = decide},
                             [&](DatabaseRecord& record) {
                               record.host = *host;
                               record.assignment.generation = fleet_.MakeGeneration(record);
                               return absl::OkStatus();
                             });
}

absl::Status Failover::FinishFailover(const Probe& probe) {
  const control::DatabaseId id = probe.compute.database_id;
  // The new host may be slow. If the old one returned first, it could resume sessions that would then be
  // lost.
  if (!IsMutationEnabled("fail_over_without_fence"))
    StartFencing(nodes_, store_.FindTentativeChange(id)->record.assignment);
  absl::Status refusal;  // The agent goes on trying, and reports the fault.
  return FinishHandover(store_, nodes_, id, {id, probe.compute.granted_units}, refusal);
}

absl::Status Failover::FenceEarlierAgent(const control::RegisterNode& request) {
  const std::set served(request.serving_generations.begin(), request.serving_generations.end());
  const std::set started_ids(request.started_database_ids.begin(), request.started_database_ids.end());
  DatabaseGenerations generations;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady && record.host == request.name &&
        (!served.contains({id, record.assignment.generation}) || started_ids.contains(id)))
      generations.emplace_back(id, record.assignment.generation);
  }
  TUSKER_RETURN_IF_ERROR(RaiseGenerations(generations));
  return StoreSharedGenerations(request.name, generations);
}

void Failover::RaiseSharedGenerations() {
  std::map<std::string, DatabaseGenerations> generations_by_host;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (!node.shared_generations.empty()) generations_by_host[name] = node.shared_generations;
  }
  for (const auto& [host, generations] : generations_by_host) {
    // After an error, the next round tries again.
    if (RaiseGenerations(generations).ok()) StoreSharedGenerations(host, {}).IgnoreError();
  }
}

absl::Status Failover::StoreSharedGenerations(const std::string& host, const DatabaseGenerations& additions) {
  const std::lock_guard lock(store_.GetNodeMutex());
  const NodeRecord* const stored = store_.FindNode(host);
  if (stored == nullptr) return absl::OkStatus();
  std::set generations(additions.begin(), additions.end());
  generations.insert(stored->shared_generations.begin(), stored->shared_generations.end());
  std::erase_if(generations, [&](const auto& entry) {
    const DatabaseRecord* const record = store_.FindDatabase(entry.first);
    return record == nullptr || record->state != DatabaseState::kReady ||
           record->assignment.generation != entry.second;
  });
  NodeRecord node = *stored;
  node.shared_generations.assign(generations.begin(), generations.end());
  return node == *stored ? absl::OkStatus() : store_.PutNode(std::move(node));
}

absl::Status Failover::RaiseGenerations(DatabaseGenerations generations) {
  // A change would publish a record that may be a snapshot's. Until it is confirmed, no agent gets it.
  std::erase_if(generations, [&](const auto& entry) {
    return store_.FindDatabase(entry.first) == nullptr || !store_.IsRecordCurrent(entry.first);
  });
  absl::Status status;
  io::ForEachConcurrently(generations.size(), kMaxConcurrentFencingCount, [&](size_t index) {
    const absl::Status raised = fleet_.UpdateDatabase(generations[index].first, [&](DatabaseRecord& record) {
      if (record.state != DatabaseState::kReady || record.assignment.generation != generations[index].second)
        return absl::AlreadyExistsError("the generation has ended");
      record.assignment.generation = fleet_.MakeGeneration(record);
      return absl::OkStatus();
    });
    if (!absl::IsAlreadyExists(raised)) status.Update(raised);
  });
  return status;
}

absl::Status Failover::ConfirmGeneration(const control::ConfirmGeneration& request) {
  TUSKER_RETURN_IF_ERROR(store_.GetElection().ConfirmLeadership());
  if (!store_.IsAudited(request.database_id)) return MakeUnauditedError();
  // A newer generation reaches an agent only after it is in this copy of the state.
  const DatabaseRecord* const record = store_.FindDatabase(request.database_id);
  if (record != nullptr && record->state == DatabaseState::kReady &&
      record->GetMaxGeneration() == request.generation) {
    return absl::OkStatus();
  }
  return absl::AbortedError("the generation is not current");
}

}  // namespace tusker::controller
