#include "controller/standby_manager.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/placement.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr size_t kMaxEndedReplicaCount = 16;
constexpr size_t kMaxPlacementsPerRound = 16;
// Longer than the restart of an agent, which its computes outlive.
constexpr int64_t kHostLossTimeoutNs = 2 * control::kHeartbeatTimeoutNs;
constexpr int64_t kRetryDelayNs = 15 * kSecond;
// For how long after its warming the destination of a move is kept, while the move waits for transactions.
constexpr int64_t kMoveRetentionUs = 30 * kSecond / kMicrosecond;

const control::WarmReplica* FindWarmReplica(const NodeRegistry& nodes, const DatabaseRecord& record,
                                            const StandbyRecord& placement) {
  if (!nodes.IsUp(placement.host)) return nullptr;
  for (const control::WarmReplica& replica : nodes.GetLastHeartbeat(placement.host).warm_replicas) {
    if (replica.database_id == record.assignment.database_id && replica.id == placement.id) return &replica;
  }
  return nullptr;
}

void RecordReplicaEnd(DatabaseRecord& record, const StandbyRecord& replica, int64_t time_us) {
  auto& ends = record.replica_end_times_us;
  ends.emplace_back(replica.id, time_us);
  if (ends.size() > kMaxEndedReplicaCount) ends.erase(ends.begin());
}

StandbyRecord MakeReplica(const DatabaseRecord& record, const std::string& host, int64_t time_us) {
  uint64_t id = control::kReplicaIdBit | time_us;
  for (const auto& [ended_id, end_time_us] : record.replica_end_times_us) id = std::max(id, ended_id + 1);
  for (const StandbyRecord* replica : record.ListReplicas()) id = std::max(id, replica->id + 1);
  return {host, id, record.assignment.min_replicas > 0};
}

}  // namespace

void ReplaceStandby(DatabaseRecord& record, const std::string& host, int64_t time_us) {
  if (!record.standby.host.empty()) RecordReplicaEnd(record, record.standby, time_us);
  const auto read_replica = std::ranges::find(record.read_replicas, host, &StandbyRecord::host);
  if (read_replica == record.read_replicas.end()) {
    record.standby = host.empty() ? StandbyRecord() : MakeReplica(record, host, time_us);
    return;
  }
  record.standby = *read_replica;
  record.read_replicas.erase(read_replica);
}

void MoveReplica(DatabaseRecord& record, const std::string& source_host, const std::string& host,
                 int64_t time_us) {
  if (record.standby.host == source_host) return ReplaceStandby(record, host, time_us);
  RemoveReadReplicas(record, time_us, [&](const std::string& name) { return name == source_host; });
  record.read_replicas.push_back(MakeReplica(record, host, time_us));
}

void RemoveReadReplicas(DatabaseRecord& record, int64_t time_us,
                        absl::FunctionRef<bool(const std::string& host)> should_remove) {
  for (StandbyRecord& replica : std::exchange(record.read_replicas, {})) {
    should_remove(replica.host) ? RecordReplicaEnd(record, replica, time_us)
                                : record.read_replicas.push_back(std::move(replica));
  }
}

bool IsReplicaReady(const NodeRegistry& nodes, const DatabaseRecord& record, const StandbyRecord& replica) {
  const control::WarmReplica* const report = FindWarmReplica(nodes, record, replica);
  return report != nullptr && !report->is_writer_silent;
}

bool StandbyManager::IsResponsive(const std::string& host) const {
  return nodes_.IsUp(host) && nodes_.GetSilenceNs(host) < 2 * control::kHeartbeatIntervalNs;
}

bool StandbyManager::CanKeepReplica(const DatabaseRecord& record, const std::string& host) const {
  if (host.empty() || nodes_.GetSilenceNs(host) > kHostLossTimeoutNs) return false;
  const NodeRecord* const node = store_.FindNode(host);
  if (node == nullptr) return true;  // It has yet to register with an etcd that has lost its state.
  const control::DatabaseId id = record.assignment.database_id;
  return !node->is_draining && node->supports_replicas &&
         node->protocol_version >= hosts_.GetRequiredVersion(id) &&
         std::ranges::none_of(nodes_.GetLastHeartbeat(host).faults, [&](const control::ComputeFault& fault) {
           return fault.database_id == id && fault.generation == 0;
         });
}

bool StandbyManager::IsPlacementFrozen(const DatabaseRecord& record) const {
  // A change of the record would hold the lock that a failover needs.
  return !IsResponsive(record.host) || store_.FindTentativeChange(record.assignment.database_id) != nullptr ||
         clock_.GetWallTimeUs() - kMoveRetentionUs < record.standby.move_deadline_us;
}

bool StandbyManager::CanTakeReplica(const DatabaseRecord& record, const std::string& host) const {
  return host != record.host && record.FindReplica(host) == nullptr &&
         store_.FindNode(host)->supports_replicas && IsResponsive(host) && !retry_times_ns_.contains(host);
}

std::vector<std::string> StandbyManager::ChooseReadReplicaHosts(const DatabaseRecord& record) const {
  const int target_count = std::max(record.assignment.min_replicas - 1, 0);
  if (target_count == 0 && record.read_replicas.empty()) return {};
  const bool is_frozen = record.state != DatabaseState::kReady || IsPlacementFrozen(record);
  std::vector<std::string> hosts;
  for (const StandbyRecord& replica : record.read_replicas) {
    if (is_frozen || (std::ssize(hosts) < target_count && CanKeepReplica(record, replica.host)))
      hosts.push_back(replica.host);
  }
  if (is_frozen || std::ssize(hosts) == target_count || record.standby.host.empty()) return hosts;
  const absl::StatusOr<std::string> host = hosts_.ChooseHost(
      record.assignment, [&](const std::string& name) { return CanTakeReplica(record, name); });
  if (host.ok() && hosts_.CheckSchedulesKeepRoom(*host, record.assignment).ok()) hosts.push_back(*host);
  return hosts;
}

std::string StandbyManager::ChooseStandbyHost(const DatabaseRecord& record) const {
  const control::Assignment& assignment = record.assignment;
  const StandbyRecord& standby = record.standby;
  if (record.state != DatabaseState::kReady || (assignment.min_replicas == 0 && standby.host.empty()))
    return "";
  if (IsPlacementFrozen(record)) return standby.host;
  if (assignment.min_replicas == 0) return "";

  const std::string writer_zone = GetZoneKey(store_.FindNode(record.host)->zone);
  const bool can_keep = CanKeepReplica(record, standby.host);
  for (const bool allows_writer_zone : {false, true}) {
    const auto is_in_allowed_zone = [&](const std::string& name) {
      const NodeRecord* const node = store_.FindNode(name);
      return allows_writer_zone || node == nullptr || GetZoneKey(node->zone) != writer_zone;
    };
    if (can_keep && is_in_allowed_zone(standby.host)) return standby.host;
    for (const StandbyRecord& replica : record.read_replicas) {
      if (IsResponsive(replica.host) && CanKeepReplica(record, replica.host) &&
          is_in_allowed_zone(replica.host))
        return replica.host;
    }
    const absl::StatusOr<std::string> host = hosts_.ChooseHost(assignment, [&](const std::string& name) {
      return CanTakeReplica(record, name) && is_in_allowed_zone(name);
    });
    if (host.ok() && hosts_.CheckSchedulesKeepRoom(*host, assignment).ok()) return *host;
  }
  return "";
}

void StandbyManager::PlaceStandbys() {
  std::erase_if(retry_times_ns_, [&](const auto& entry) { return entry.second <= clock_.GetMonotonicNs(); });
  const auto is_placed = [](const DatabaseRecord& record, const std::string& host) {
    return host == record.standby.host &&
           (host.empty() || record.standby.is_billed == (record.assignment.min_replicas > 0));
  };
  const auto has_read_replicas_on = [](const DatabaseRecord& record, const std::vector<std::string>& hosts) {
    return std::ranges::equal(record.read_replicas, hosts, {}, &StandbyRecord::host);
  };
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (ids.size() < kMaxPlacementsPerRound &&
        !(is_placed(record, ChooseStandbyHost(record)) &&
          has_read_replicas_on(record, ChooseReadReplicaHosts(record))) &&
        store_.IsAudited(id))
      ids.push_back(id);
  }
  const auto avoid_if_faulty = [&](const DatabaseRecord& record, const std::string& host) {
    if (std::ranges::count(nodes_.GetLastHeartbeat(host).faults, record.assignment.database_id,
                           &control::ComputeFault::database_id) > 0)
      retry_times_ns_[host] = clock_.GetMonotonicNs() + kRetryDelayNs;
  };
  const auto place_read_replicas = [&](DatabaseRecord& record) {
    const std::vector<std::string> hosts = ChooseReadReplicaHosts(record);
    if (has_read_replicas_on(record, hosts))
      return absl::AbortedError("the replicas have been placed meanwhile");
    LogInfo("database {} has {} replicas after its standby", record.assignment.database_name, hosts.size());
    const int64_t time_us = clock_.GetWallTimeUs();
    RemoveReadReplicas(record, time_us, [&](const std::string& host) {
      const bool is_removed = std::ranges::count(hosts, host) == 0;
      if (is_removed) avoid_if_faulty(record, host);
      return is_removed;
    });
    if (hosts.size() > record.read_replicas.size())
      record.read_replicas.push_back(MakeReplica(record, hosts.back(), time_us));
    return absl::OkStatus();
  };
  const auto place_standby = [&](DatabaseRecord& record) {
    const std::string host = ChooseStandbyHost(record);
    if (is_placed(record, host)) return place_read_replicas(record);
    avoid_if_faulty(record, record.standby.host);
    LogInfo("database {} has {}", record.assignment.database_name,
            host.empty() ? "no standby" : "a standby on " + host);
    ReplaceStandby(record, host, clock_.GetWallTimeUs());
    return absl::OkStatus();
  };
  // The next round repeats a placement that fails.
  io::ForEachConcurrently(ids.size(), kMaxPlacementsPerRound, [&](size_t index) {
    fleet_.UpdateDatabase(ids[index], place_standby).IgnoreError();
  });
}

absl::Status StandbyManager::CheckPromotion(const control::RequestPromotion& request) const {
  const control::DatabaseId id = request.database_id;
  const DatabaseRecord* const record = store_.FindDatabase(id);
  // A writer also exits when its successor fences it.
  if (record == nullptr || record->state != DatabaseState::kReady ||
      (record->GetMaxGeneration() != request.generation && !IsMutationEnabled("promote_for_old_generation")))
    return absl::AbortedError("the generation is not current");
  if (!store_.IsAudited(id)) return MakeUnauditedError();
  const NodeRecord* const host = store_.FindNode(record->standby.host);
  if (host == nullptr || record->is_rebuilding || store_.FindTentativeChange(id) != nullptr ||
      FindWarmReplica(nodes_, *record, record->standby) == nullptr || !IsResponsive(host->name) ||
      !CanKeepReplica(*record, host->name) || !hosts_.CanTakeDatabases(*host))
    return absl::FailedPreconditionError("no standby can be promoted");
  // A cold cache refills in seconds, but a host without room would withhold the reserved units.
  if (!hosts_.CheckHostHasRoom(host->name, record->assignment).ok() &&
      hosts_.CheckHostHasRoom(record->host, record->assignment).ok())
    return absl::FailedPreconditionError("only the writer's host has room for min_units and the schedules");
  return absl::OkStatus();
}

absl::Status StandbyManager::StartPromotion(const control::RequestPromotion& request) {
  TUSKER_RETURN_IF_ERROR(CheckPromotion(request));
  io::EventLoop::GetCurrent()->SpawnFiber([this, request] {
    const control::DatabaseId id = request.database_id;
    const auto promote_standby = [&](DatabaseRecord& record) {
      TUSKER_RETURN_IF_ERROR(CheckPromotion(request));
      CountRarePath("controller.promotion_after_crash");
      LogWarning("the compute of database {} has exited on {}: promoting its standby on {}",
                 record.assignment.database_name, record.host, record.standby.host);
      record.host = record.standby.host;
      record.assignment.generation = fleet_.MakeGeneration(record);
      return absl::OkStatus();
    };
    const control::Handover handover{.database_id = id,
                                     .units = nodes_.GetComputeSummary(id).granted_units,
                                     .exited_generation = request.generation,
                                     .id = request.handover_id};
    const absl::Status status = fleet_.UpdateDatabase(id, promote_standby, handover);
    failover_count_ += status.ok();
    if (!status.ok()) LogWarning("cannot promote the standby of {:016x}: {}", id, GetStatusMessage(status));
  });
  return absl::OkStatus();
}

}  // namespace tusker::controller
