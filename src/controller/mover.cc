#include "controller/mover.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/name_reuse.h"
#include "controller/standby_manager.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kPrepareTimeoutNs = 5 * kSecond;
constexpr int64_t kHandoverTimeoutNs = 10 * kSecond;
constexpr int64_t kServingTimeoutNs = 5 * kSecond;
constexpr int64_t kPollIntervalNs = 10 * kMillisecond;
// A smaller cache refills in a fraction of a second.
constexpr int64_t kMinWarmedPoolBytes = 64 * kMiB;
// A move waits for its destination's cache for this long, and for the time that the pool takes at this rate.
constexpr int64_t kBaseWarmingTimeoutSeconds = 5;
constexpr int64_t kMinWarmingBytesPerSecond = 32 * kMiB;
constexpr int kMaxWarmingCountPerHost = 4;

absl::Status MakeDestinationError(const std::string& host, const absl::Status& cause) {
  return absl::FailedPreconditionError(
      fmt::format("host {} cannot run the database: {}", host, GetStatusMessage(cause)));
}

}  // namespace

absl::Status Mover::PrepareHost(const std::string& host, const control::Assignment& assignment,
                                int required_units) {
  if (!nodes_.CanReconcile(host)) return absl::OkStatus();
  hosts_.AddPendingLoad(host, 1);
  const auto reply =
      nodes_.CallLiveAgent(host, control::PrepareCompute{assignment, required_units}, kPrepareTimeoutNs);
  hosts_.AddPendingLoad(host, -1);
  if (reply.ok()) return absl::OkStatus();
  CountRarePath("controller.destination_refused");
  hosts_.AvoidHost(host);
  return MakeDestinationError(host, reply.status());
}

absl::Status Mover::CheckDestination(const DatabaseRecord& record, const control::Assignment& demand,
                                     int required_units, const std::string& host) {
  const NodeRecord* const destination = store_.FindNode(host);
  if (destination == nullptr || destination->role != control::NodeRole::kAgent)
    return absl::NotFoundError(fmt::format("host \"{}\" does not exist", host));
  const auto may_yet_register = [&](const std::string& name) {
    return !nodes_.IsUp(name) &&
           io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() < control::kHeartbeatTimeoutNs;
  };
  if (may_yet_register(host) || may_yet_register(record.host))
    return absl::AbortedError("the hosts have yet to register with this controller");
  if (!hosts_.CanTakeDatabases(*destination) || !nodes_.IsUp(record.host)) {
    return absl::FailedPreconditionError(
        fmt::format("hosts {} and {} must be up, and the latter not draining", record.host, host));
  }
  if (destination->protocol_version < hosts_.GetRequiredVersion(record.assignment.database_id))
    return MakeDestinationError(host, absl::UnavailableError("it runs an older release than " + record.host));
  TUSKER_RETURN_IF_ERROR(hosts_.CheckHostHasRoom(host, demand));
  return PrepareHost(host, record.assignment, required_units);
}

absl::StatusOr<DatabaseRecord> Mover::GetMovableDatabase(const std::string& name) const {
  TUSKER_ASSIGN_OR_RETURN(DatabaseRecord record, fleet_.GetReadyDatabase(name));
  if (store_.FindTentativeChange(record.assignment.database_id) == nullptr) return record;
  return absl::AbortedError(fmt::format("host {} has not confirmed the previous handover", record.host));
}

absl::Status Mover::HandOver(DatabaseRecord& record, control::Handover& handover) {
  const control::DatabaseId id = record.assignment.database_id;
  if (!store_.IsAudited(id)) return MakeUnauditedError();
  // A handover whose record etcd refuses would stall the sessions until their agent gives up waiting for it.
  TUSKER_RETURN_IF_ERROR(store_.CheckWritable());
  control::HandOverSessions request{id};
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kGateway && !nodes_.IsUp(name))
      request.disconnected_gateway_indexes.push_back(node.gateway_index);
  }
  TUSKER_ASSIGN_OR_RETURN(handover, nodes_.CallLiveAgent(record.host, request, kHandoverTimeoutNs));
  handover.exited_generation = std::exchange(record.assignment.generation, fleet_.MakeGeneration(record));
  return absl::OkStatus();
}

absl::Status Mover::WarmDestination(const DatabaseRecord& current, const std::string& host,
                                    int64_t pool_bytes) {
  const StandbyRecord& standby = current.standby;
  const int64_t now_us = io::EventLoop::GetCurrent()->GetClock().GetWallTimeUs();
  const bool has_started = standby.host == host && standby.move_deadline_us != 0;
  if (pool_bytes <= kMinWarmedPoolBytes || (standby.host == host && HasReadyStandby(nodes_, current)) ||
      (has_started && now_us >= standby.move_deadline_us))
    return absl::OkStatus();
  for (const std::string& name : {current.host, host}) {
    if (const NodeRecord* node = store_.FindNode(name); node == nullptr || !node->supports_replicas)
      return absl::OkStatus();
  }
  // Two moves that replaced each other's standby would never finish.
  if (standby.host != host && now_us < standby.move_deadline_us)
    return absl::AbortedError(fmt::format("host {} is warming its cache for an earlier move", standby.host));
  const auto is_warming = [&](const auto& entry) {
    const DatabaseRecord& record = entry.second;
    return now_us < record.standby.move_deadline_us && record.standby.host == host &&
           !HasReadyStandby(nodes_, record);
  };
  if (!has_started && std::ranges::count_if(store_.GetDatabases(), is_warming) < kMaxWarmingCountPerHost) {
    TUSKER_RETURN_IF_ERROR(
        fleet_.UpdateLocked(current.assignment.database_id, {}, [&](DatabaseRecord& record) {
          if (record.standby.host != host) ReplaceStandby(record, host, now_us);
          const int64_t timeout_seconds = kBaseWarmingTimeoutSeconds + pool_bytes / kMinWarmingBytesPerSecond;
          record.standby.move_deadline_us = now_us + timeout_seconds * (kSecond / kMicrosecond);
          return absl::OkStatus();
        }));
  }
  return absl::AbortedError(fmt::format("host {} is warming its cache", host));
}

absl::Status Mover::MoveDatabase(const std::string& name, const std::string& host, bool is_urgent) {
  const auto lock = fleet_.LockName(name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord current, GetMovableDatabase(name));
  // The new compute serves only once the sessions are loaded, so their memory counts like a minimum size.
  control::Assignment demand = current.assignment;
  const control::ComputeDescription compute = fleet_.DescribeCompute(current, false);
  const int required_units = control::EstimateRequiredUnits(compute.status);
  demand.min_units = std::max(demand.min_units, required_units);
  // ChooseHost prefers the standby's host even without room, which CheckDestination would refuse.
  const auto is_allowed = [&](const std::string& candidate) {
    return candidate != current.standby.host || hosts_.CheckHostHasRoom(candidate, demand).ok();
  };
  TUSKER_ASSIGN_OR_RETURN(const std::string new_host, host.empty() ? hosts_.ChooseHost(demand, is_allowed)
                                                                   : absl::StatusOr<std::string>(host));
  if (new_host == current.host) return absl::OkStatus();
  const HostChooser::PendingPlacement placement(hosts_, new_host, demand);
  TUSKER_RETURN_IF_ERROR(CheckDestination(current, demand, required_units, new_host));
  // The size of its sessions is unknown.
  if (!compute.waiting_for.empty()) return absl::AbortedError(compute.waiting_for);
  if (!is_urgent && compute.can_stream_log)
    TUSKER_RETURN_IF_ERROR(WarmDestination(current, new_host, compute.status.buffer_pool_bytes));
  return HandOverToHost(current, new_host);
}

absl::Status Mover::HandOverToHost(const DatabaseRecord& current, const std::string& new_host) {
  const std::string& name = current.assignment.database_name;
  const control::DatabaseId id = current.assignment.database_id;
  absl::Status refusal;
  Fleet::Update update{.agent_refusal = &refusal};
  TUSKER_RETURN_IF_ERROR(fleet_.UpdateLocked(id, update, [&](DatabaseRecord& record) {
    TUSKER_RETURN_IF_ERROR(HandOver(record, update.handover));
    LogInfo("database {} moves from {} to {}", name, record.host, new_host);
    record.move_source_host = std::exchange(record.host, new_host);
    return absl::OkStatus();
  }));
  if (refusal.ok()) return absl::OkStatus();

  // The destination has failed since it was prepared. The sessions still wait at the gateways.
  LogWarning("database {} returns to {}: {}", name, current.host, GetStatusMessage(refusal));
  hosts_.AvoidHost(new_host);
  update.agent_refusal = nullptr;
  update.handover.exited_generation = update.handover.id = 0;
  TUSKER_RETURN_IF_ERROR(fleet_.UpdateLocked(id, update, [&](DatabaseRecord& record) {
    record.host = current.host;
    record.assignment.generation = fleet_.MakeGeneration(record);
    return absl::OkStatus();
  }));
  return MakeDestinationError(new_host, refusal);
}

absl::Status Mover::MoveReplica(control::DatabaseId id, const std::string& source_host,
                                const std::string& host) {
  return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
    if (record.FindReplica(source_host) == nullptr || record.FindReplica(host) != nullptr ||
        record.host == host || !nodes_.IsUp(record.host))
      return absl::AbortedError("the database's placement has changed");
    TUSKER_RETURN_IF_ERROR(hosts_.CheckHostHasRoom(host, record.assignment));
    const int64_t now_us = io::EventLoop::GetCurrent()->GetClock().GetWallTimeUs();
    if (now_us < record.standby.move_deadline_us) return absl::AbortedError("the database is moving");
    controller::MoveReplica(record, source_host, host, now_us);
    return absl::OkStatus();
  });
}

// A compute knows its database's name from its start, so the sessions move to a new one on the same host.
absl::Status Mover::RenameDatabase(const std::string& name, const std::string& new_name,
                                   const Receipt& receipt) {
  TUSKER_RETURN_IF_ERROR(ValidateDatabaseName(new_name));
  if (name == new_name) return absl::InvalidArgumentError("the new name is the current one");
  // In one order, so that two renames cannot deadlock.
  const auto first_lock = fleet_.LockName(std::min(name, new_name));
  const auto second_lock = fleet_.LockName(std::max(name, new_name));
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord current, GetMovableDatabase(name));
  TUSKER_RETURN_IF_ERROR(fleet_.CheckNameIsFree(new_name));
  TUSKER_RETURN_IF_ERROR(CheckNameHasNoSessions(store_, nodes_, new_name, current.assignment.database_id));
  TUSKER_RETURN_IF_ERROR(CheckRenameKeepsLoginNames(nodes_, current));
  // Without a quorum the rename waits, as it does for a transaction.
  if (const absl::Status status = PrepareHost(current.host, current.assignment); !status.ok())
    return absl::AbortedError(status.message());
  Fleet::Update update{receipt};
  return fleet_.UpdateLocked(current.assignment.database_id, update, [&](DatabaseRecord& record) {
    TUSKER_RETURN_IF_ERROR(HandOver(record, update.handover));
    LogInfo("database {} is renamed to {}", name, new_name);
    record.assignment.database_name = new_name;
    return absl::OkStatus();
  });
}

bool Mover::CanUpgradeThroughStandby(const DatabaseRecord& record, int required_units) {
  if (!HasReadyStandby(nodes_, record)) return false;
  const std::string& host = record.standby.host;
  const auto standby =
      nodes_.CallLiveAgent(host, control::DescribeCompute{record.assignment.database_id}, kPrepareTimeoutNs);
  return standby.ok() && standby->replica && !standby->is_outdated &&
         CheckDestination(record, record.assignment, required_units, host).ok();
}

absl::Status Mover::UpgradeCompute(const std::string& name) {
  const auto lock = fleet_.LockName(name);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord current, GetMovableDatabase(name));
  // The new compute may raise a stored format, after which the database cannot fail over to an older host.
  const uint16_t required_version =
      std::max(control::kReconcilingPeerVersion, hosts_.GetRequiredVersion(current.assignment.database_id));
  for (const auto& [host, node] : store_.GetNodes()) {
    if (node.protocol_version < required_version && (host == current.host || hosts_.CanTakeDatabases(node))) {
      return absl::FailedPreconditionError(
          fmt::format("the agent of host {} runs an older release; upgrade or drain that host first", host));
    }
  }
  const control::ComputeDescription compute = fleet_.DescribeCompute(current, false);
  // An agent that does not answer has not said that the compute is current.
  if (!compute.waiting_for.empty()) return absl::AbortedError(compute.waiting_for);
  if (!compute.is_outdated) return absl::OkStatus();
  if (CanUpgradeThroughStandby(current, control::EstimateRequiredUnits(compute.status)))
    return HandOverToHost(current, current.standby.host);
  TUSKER_RETURN_IF_ERROR(PrepareHost(current.host, current.assignment));
  Fleet::Update update;
  TUSKER_RETURN_IF_ERROR(
      fleet_.UpdateLocked(current.assignment.database_id, update,
                          [&](DatabaseRecord& record) { return HandOver(record, update.handover); }));
  LogInfo("replaced the outdated compute of database {}", name);
  return absl::OkStatus();
}

absl::Status Mover::WaitUntilServing(const std::string& name, const std::string& host) {
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kServingTimeoutNs;; io::SleepFor(kPollIntervalNs)) {
    TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
    if (record.host != host)
      return MakeDestinationError(host, absl::AbortedError("it has failed over to " + record.host));
    const std::string waiting_for = fleet_.DescribeCompute(record, false).waiting_for;
    if (waiting_for.empty()) return absl::OkStatus();
    if (io::GetMonotonicNs() >= deadline_ns) return absl::AbortedError(waiting_for);
  }
}

}  // namespace tusker::controller
