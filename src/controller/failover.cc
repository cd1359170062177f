#include "controller/failover.h"

#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kProbeTimeoutNs = 500 * kMillisecond;
constexpr int64_t kAuditTimeoutNs = 1 * kSecond;
constexpr size_t kMaxConcurrentMoveCount = 64;
// Few, because the sessions of each wait for it.
constexpr size_t kMaxPlannedMoveCount = 4;
// A promise that took effect is on four of six nodes, so three nodes that have not lost state include one.
constexpr int kSufficientReplyCount = 3;

}  // namespace

bool Failover::IsHostDead(const std::string& host) const {
  return nodes_.GetDowntimeNs(host) >= control::kHeartbeatTimeoutNs;
}

void Failover::AuditAllGenerations() {
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady && !audited_ids_.contains(id)) ids.push_back(id);
  }
  // Those that fail are tried again in the next round.
  io::ForEachConcurrently(ids.size(), kMaxConcurrentMoveCount,
                          [&](size_t index) { AuditGeneration(ids[index]).IgnoreError(); });
}

void Failover::MoveDatabasesOffDeadHosts() {
  bool has_dead_host = false;
  bool has_live_host = false;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kAgent) continue;
    has_dead_host |= IsHostDead(name);
    has_live_host |= nodes_.IsUp(name) && !node.is_draining;
  }
  if (!has_dead_host || !has_live_host) return;

  std::vector<std::pair<int, control::DatabaseId>> stranded;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady && IsHostDead(record.host)) {
      stranded.emplace_back(nodes_.GetComputeSummary(id).granted_units, id);
    }
  }
  std::sort(stranded.rbegin(), stranded.rend());  // The largest first.
  io::ForEachConcurrently(stranded.size(), kMaxConcurrentMoveCount, [&](size_t index) {
    const absl::Status status = MoveOffDeadHost(stranded[index].second);
    if (!status.ok())
      LogDebug("cannot fail over {:016x}: {}", stranded[index].second, GetStatusMessage(status));
  });
}

void Failover::MoveDatabasesOffDrainingHosts() {
  std::vector<std::string> names;
  for (const auto& [id, record] : store_.GetDatabases()) {
    const NodeRecord* const host = store_.FindNode(record.host);
    if (record.state == DatabaseState::kReady && host != nullptr && host->is_draining)
      names.push_back(record.assignment.database_name);
  }
  // Those that fail are tried again in the next round.
  io::ForEachConcurrently(names.size(), kMaxPlannedMoveCount,
                          [&](size_t index) { MoveDatabase(names[index], "").IgnoreError(); });
}

absl::Status Failover::MoveDatabase(const std::string& name, const std::string& host) {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
  TUSKER_RETURN_IF_ERROR(AuditGeneration(record.assignment.database_id));
  return fleet_.MoveDatabase(name, host);
}

bool Failover::IsComputeAlive(control::DatabaseId id) {
  const std::string address = nodes_.GetComputeSummary(id).address;
  return !address.empty() && nodes_.Probe(address, kProbeTimeoutNs);
}

absl::Status Failover::MoveOffDeadHost(control::DatabaseId id) {
  // If only the agent has died, the compute's sessions should go on.
  if (IsComputeAlive(id)) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(AuditGeneration(id));
  return fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) -> absl::Status {
    if (record.state != DatabaseState::kReady || !IsHostDead(record.host))
      return absl::AbortedError("no longer stranded");
    TUSKER_ASSIGN_OR_RETURN(const std::string host, fleet_.ChooseHost(record.assignment));
    LogWarning("host {} is dead: database {} fails over to {}", record.host, record.assignment.database_name,
               host);
    record.host = host;
    ++record.assignment.generation;
    return absl::OkStatus();
  });
}

absl::Status Failover::AuditGeneration(control::DatabaseId id) {
  if (audited_ids_.contains(id)) return absl::OkStatus();
  const DatabaseRecord* record = store_.FindDatabase(id);
  if (record == nullptr) return absl::NotFoundError("the database was purged");
  const control::Assignment assignment = record->assignment;
  const int64_t term = store_.GetTerm();

  int trusted_count = 0;
  int suspect_count = 0;
  uint64_t max_generation = 0;
  io::ForEachConcurrently(assignment.members.size(), assignment.members.size(), [&](size_t index) {
    const storage::Member& member = assignment.members[index];
    if (!nodes_.IsUp(member.name)) return;
    const auto status = nodes_.GetChannels().Call(
        member.address, storage::NodeStatusRequest{.volume_ids = {id}}, kAuditTimeoutNs);
    if (!status.ok() || status->volumes.empty()) return;
    const storage::VolumeStatus& volume = status->volumes[0];
    trusted_count += volume.trust == storage::Trust::kTrusted;
    suspect_count += volume.trust == storage::Trust::kSuspect;
    max_generation = std::max<uint64_t>(max_generation, volume.promised_epoch.generation);
  });
  if (trusted_count + std::max(0, suspect_count - assignment.max_rollback_nodes) < kSufficientReplyCount) {
    return absl::UnavailableError("too few storage nodes report their promises");
  }
  if (max_generation > assignment.generation) {
    TUSKER_RETURN_IF_ERROR(fleet_.UpdateDatabase(id, [&](DatabaseRecord& outdated) {
      LogWarning("database {} has generation {} in etcd and {} on storage", assignment.database_name,
                 outdated.assignment.generation, max_generation);
      outdated.assignment.generation = std::max(outdated.assignment.generation, max_generation + 1);
      return absl::OkStatus();
    }));
  }
  if (term != store_.GetTerm()) return MakeNotLeaderError();
  audited_ids_.insert(id);
  return absl::OkStatus();
}

absl::Status Failover::ConfirmGeneration(const control::ConfirmGeneration& request) {
  TUSKER_RETURN_IF_ERROR(AuditGeneration(request.database_id));
  TUSKER_RETURN_IF_ERROR(store_.ConfirmLeadership());
  // A newer generation reaches an agent only after it is in this copy of the state.
  const DatabaseRecord* const record = store_.FindDatabase(request.database_id);
  if (record != nullptr && record->state == DatabaseState::kReady &&
      record->assignment.generation == request.generation) {
    return absl::OkStatus();
  }
  return absl::AbortedError("the generation is not current");
}

}  // namespace tusker::controller
