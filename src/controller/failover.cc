#include "controller/failover.h"

#include "common/log.h"
#include "common/status.h"
#include "controller/handover_commit.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kProbeTimeoutNs = 500 * kMillisecond;
constexpr int64_t kProbeIntervalNs = 1 * kSecond;
// The live agents find a new leader within this time of each other.
constexpr int64_t kRegistrationSpreadNs = 200 * kMillisecond;
constexpr int64_t kGatewayRegistrationTimeoutNs = 10 * kSecond;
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
  if (silent_hosts.empty() || !has_destination) return next_probe_times_ns_.clear();

  std::vector<control::ComputeSummary> unreachable_computes;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state != DatabaseState::kReady || !silent_hosts.contains(record.host) ||
        !store_.IsAudited(id) || io::GetMonotonicNs() < next_probe_times_ns_[id]) {
      continue;
    }
    // Only a gateway can tell a new leader where the compute of a stopped agent listens.
    if (!has_live_gateway && nodes_.GetComputeSummary(id).address.empty() &&
        io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() < kGatewayRegistrationTimeoutNs)
      continue;
    control::ComputeSummary& compute = unreachable_computes.emplace_back(nodes_.GetComputeSummary(id));
    compute.database_id = id;
    compute.generation = record.assignment.generation;
    // That the compute answers this controller would be of no use to its clients.
    if (hosts_without_gateways.contains(record.host)) compute.address.clear();
    compute.granted_units = std::max(compute.granted_units, record.assignment.min_units);
  }
  std::sort(unreachable_computes.begin(), unreachable_computes.end(),
            [](const auto& left, const auto& right) { return left.granted_units > right.granted_units; });
  // The largest databases do not wait for the probes of the others.
  std::span<const control::ComputeSummary> remaining = unreachable_computes;
  for (size_t batch_size = kMaxConcurrentMoveCount; !remaining.empty();
       batch_size = kMaxConcurrentProbeCount) {
    batch_size = std::min(batch_size, remaining.size());
    ProbeAndMove(remaining.first(batch_size), timeout_time_ns);
    remaining = remaining.subspan(batch_size);
  }
}

int64_t Failover::GetSilenceNs(const std::string& host) const {
  // Gateways find computes through their agent's port.
  if (nodes_.IsUnreachable(host)) return control::kHeartbeatTimeoutNs;
  const int64_t credit_ns =
      nodes_.WasSilentBeforeTerm(host) ? control::kHeartbeatTimeoutNs - kRegistrationSpreadNs : 0;
  return std::min(nodes_.GetSilenceNs(host), io::GetMonotonicNs() - isolation_end_ns_ + credit_ns);
}

void Failover::ProbeAndMove(std::span<const control::ComputeSummary> computes, int64_t timeout_time_ns) {
  // If only the agent has died, the compute's sessions should go on.
  std::vector<uint8_t> is_alive(computes.size());
  io::ForEachConcurrently(computes.size(), computes.size(), [&](size_t index) {
    const control::ComputeSummary& compute = computes[index];
    is_alive[index] = !compute.address.empty() && nodes_.ProbeCompute(compute, kProbeTimeoutNs);
    if (is_alive[index]) next_probe_times_ns_[compute.database_id] = io::GetMonotonicNs() + kProbeIntervalNs;
  });
  io::SleepFor(std::max<int64_t>(0, timeout_time_ns - io::GetMonotonicNs()));
  io::ForEachConcurrently(computes.size(), kMaxConcurrentMoveCount, [&](size_t index) {
    if (is_alive[index]) return;
    const absl::Status status = MoveOffDeadHost(computes[index]);
    failover_count_ += status.ok();
    if (!status.ok())
      LogDebug("cannot fail over {:016x}: {}", computes[index].database_id, GetStatusMessage(status));
  });
}

absl::Status Failover::MoveOffDeadHost(const control::ComputeSummary& compute) {
  const int64_t start_ns = io::GetMonotonicNs();
  const auto change_host = [&](DatabaseRecord& record) -> absl::Status {
    // A move that was called off has held the name's lock. The next round probes again.
    if (io::GetMonotonicNs() - start_ns > kProbeTimeoutNs) return absl::AbortedError("the probe is outdated");
    // A move may have held the name's lock since the probe.
    if (record.state != DatabaseState::kReady || !store_.IsAudited(compute.database_id) ||
        record.assignment.generation != compute.generation ||
        GetSilenceNs(record.host) < control::kHeartbeatTimeoutNs) {
      return absl::AbortedError("the database is no longer on the failed host");
    }
    TUSKER_ASSIGN_OR_RETURN(const std::string host, hosts_.ChooseHost(record.assignment));
    LogWarning("host {} is {}: database {} fails over to {}", record.host,
               nodes_.IsUp(record.host) ? "unreachable" : "dead", record.assignment.database_name, host);
    record.host = host;
    record.assignment.generation = fleet_.MakeGeneration(record);
    return absl::OkStatus();
  };
  control::Handover handover{compute.database_id, compute.granted_units};
  // No compute is known to have failed. An agent that returns while etcd is slow may yet resume a move's
  // sessions.
  const DatabaseRecord* const current = store_.FindDatabase(compute.database_id);
  if ((compute.address.empty() || nodes_.HasRequestedHandover(compute.database_id, compute.generation)) &&
      current != nullptr && !nodes_.IsUp(current->host))
    handover.id = kSilentHostHandoverId;
  return fleet_.UpdateDatabase(compute.database_id, change_host, handover);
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
