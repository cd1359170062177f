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

const control::WarmReplica* FindWarmStandby(const NodeRegistry& nodes, const DatabaseRecord& record) {
  if (!nodes.IsUp(record.standby.host)) return nullptr;
  for (const control::WarmReplica& replica : nodes.GetLastHeartbeat(record.standby.host).warm_replicas) {
    if (replica.database_id == record.assignment.database_id && replica.id == record.standby.id)
      return &replica;
  }
  return nullptr;
}

}  // namespace

void ReplaceStandby(DatabaseRecord& record, const std::string& host, int64_t time_us) {
  auto& ends = record.replica_end_times_us;
  if (!record.standby.host.empty()) ends.emplace_back(record.standby.id, time_us);
  if (ends.size() > kMaxEndedReplicaCount) ends.erase(ends.begin());
  const uint64_t id = std::max(ends.empty() ? 0 : ends.back().first + 1, control::kReplicaIdBit | time_us);
  record.standby =
      host.empty() ? StandbyRecord() : StandbyRecord{host, id, record.assignment.min_replicas > 0};
}

bool HasReadyStandby(const NodeRegistry& nodes, const DatabaseRecord& record) {
  const control::WarmReplica* const standby = FindWarmStandby(nodes, record);
  return standby != nullptr && !standby->is_writer_silent;
}

bool StandbyManager::IsResponsive(const std::string& host) const {
  return nodes_.IsUp(host) && nodes_.GetSilenceNs(host) < 2 * control::kHeartbeatIntervalNs;
}

bool StandbyManager::CanKeepStandby(const DatabaseRecord& record) const {
  const std::string& host = record.standby.host;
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

std::string StandbyManager::ChooseStandbyHost(const DatabaseRecord& record) const {
  const control::Assignment& assignment = record.assignment;
  const StandbyRecord& standby = record.standby;
  if (record.state != DatabaseState::kReady || (assignment.min_replicas == 0 && standby.host.empty()))
    return "";
  // A change of the record would hold the lock that a failover needs.
  if (!IsResponsive(record.host) || store_.FindTentativeChange(assignment.database_id) != nullptr)
    return standby.host;
  if (clock_.GetWallTimeUs() - kMoveRetentionUs < standby.move_deadline_us) return standby.host;
  if (assignment.min_replicas == 0) return "";

  const std::string writer_zone = GetZoneKey(store_.FindNode(record.host)->zone);
  const bool can_keep = CanKeepStandby(record);
  for (const bool allows_writer_zone : {false, true}) {
    const auto is_in_allowed_zone = [&](const std::string& name) {
      const NodeRecord* const node = store_.FindNode(name);
      return allows_writer_zone || node == nullptr || GetZoneKey(node->zone) != writer_zone;
    };
    if (can_keep && is_in_allowed_zone(standby.host)) return standby.host;
    const absl::StatusOr<std::string> host = hosts_.ChooseHost(assignment, [&](const std::string& name) {
      return name != record.host && name != standby.host && is_in_allowed_zone(name) &&
             store_.FindNode(name)->supports_replicas && IsResponsive(name) &&
             !retry_times_ns_.contains(name);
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
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (ids.size() < kMaxPlacementsPerRound && !is_placed(record, ChooseStandbyHost(record)) &&
        store_.IsAudited(id))
      ids.push_back(id);
  }
  const auto place_standby = [&](DatabaseRecord& record) {
    const std::string host = ChooseStandbyHost(record);
    if (is_placed(record, host)) return absl::AbortedError("the standby has been placed meanwhile");
    if (const std::string& old_host = record.standby.host;
        std::ranges::count(nodes_.GetLastHeartbeat(old_host).faults, record.assignment.database_id,
                           &control::ComputeFault::database_id) > 0)
      retry_times_ns_[old_host] = clock_.GetMonotonicNs() + kRetryDelayNs;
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
      FindWarmStandby(nodes_, *record) == nullptr || !IsResponsive(host->name) || !CanKeepStandby(*record) ||
      !hosts_.CanTakeDatabases(*host))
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
