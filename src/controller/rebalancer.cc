#include "controller/rebalancer.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/placement.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

// Few, because the sessions of each wait for it.
constexpr size_t kMaxConcurrentMoveCount = 4;

bool IsShort(const control::Heartbeat& report) { return report.short_units > 0 || report.short_bytes > 0; }

// StandbyManager would take a standby out of its writer's zone again.
bool CanReplaceReplica(const StateStore& store, const DatabaseRecord& record, const std::string& source_host,
                       const NodeRecord& node) {
  const auto is_in_writer_zone = [&](const NodeRecord* host) {
    const NodeRecord* const writer_host = store.FindNode(record.host);
    return host != nullptr && writer_host != nullptr &&
           GetZoneKey(host->zone) == GetZoneKey(writer_host->zone);
  };
  return node.supports_replicas && node.name != record.host && record.FindReplica(node.name) == nullptr &&
         (record.standby.host != source_host || !is_in_writer_zone(&node) ||
          is_in_writer_zone(store.FindNode(source_host)));
}

}  // namespace

void Rebalancer::MoveDatabasesOffDrainingHosts() {
  std::set<std::string> cut_off_hosts;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kAgent && nodes_.IsCutOffFromSomeGateway(name))
      cut_off_hosts.insert(name);
  }
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, record] : store_.GetDatabases()) {
    const NodeRecord* const host = store_.FindNode(record.host);
    if (record.state == DatabaseState::kReady && host != nullptr &&
        (host->is_draining || cut_off_hosts.contains(record.host)))
      ids.push_back(id);
  }
  std::erase_if(mover_.GetDrainErrors(),
                [&](const auto& error) { return !std::ranges::binary_search(ids, error.first); });
  io::ForEachConcurrently(ids.size(), kMaxConcurrentMoveCount, [&](size_t index) {
    const DatabaseRecord* const record = store_.FindDatabase(ids[index]);
    const NodeRecord* const host = record != nullptr ? store_.FindNode(record->host) : nullptr;
    if (host == nullptr || record->state != DatabaseState::kReady) return;
    const std::string name = record->assignment.database_name;
    // A database that has just failed back from a host would stall there again.
    absl::Status status = hosts_
                              .ChooseHost(record->assignment,
                                          [&](const std::string& candidate) {
                                            return candidate != host->name && !hosts_.IsAvoided(candidate);
                                          })
                              .status();
    if (host->is_draining) {
      if (status.ok()) status = mover_.MoveDatabase(name, "");
      mover_.GetDrainErrors()[ids[index]] = GetStatusMessage(status);
      return;
    }
    if (!status.ok() || !nodes_.IsCutOffFromSomeGateway(host->name)) return;
    const absl::StatusOr<std::string> destination = hosts_.ChooseHost(
        record->assignment, [&](const std::string& candidate) { return !cut_off_hosts.contains(candidate); });
    if (destination.ok() && mover_.MoveDatabase(name, *destination, /*is_urgent=*/true).ok())
      LogInfo("moved database {} because a gateway cannot reach its host", name);
  });
}

void Rebalancer::MoveIdleNeighbors() {
  std::map<std::string, control::Heartbeat> reports;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kAgent && !node.is_draining && nodes_.IsUp(name))
      reports[name] = nodes_.GetLastHeartbeat(name);
  }
  for (const auto& [name, report] : reports) MoveIdleDatabasesOff(name, reports);
}

void Rebalancer::MoveIdleDatabasesOff(const std::string& host,
                                      std::map<std::string, control::Heartbeat>& reports) {
  control::Heartbeat& source = reports[host];
  for (size_t index = 0; index < source.movable_ids.size(); ++index) {
    const control::DatabaseId id = source.movable_ids[index];
    if (!IsShort(source)) return;
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (record == nullptr || record->state != DatabaseState::kReady) continue;
    const bool is_replica = record->FindReplica(host) != nullptr;
    if (record->host != host && !is_replica) continue;
    const int units = std::max(record->assignment.min_units, nodes_.GetComputeSummary(id).granted_units);
    // The standby of a busy writer answers no reads either, and has to stay warm.
    if (is_replica && units > record->assignment.min_units) continue;
    // The first unit is outside the budget of units, and an idle compute uses a fraction of its memory cap.
    const int needed_units = units - 1;
    const int64_t needed_bytes = UnitScale{record->assignment.pool_bytes_per_unit}.GetMemoryCapBytes(units);

    const std::string* destination = nullptr;
    for (const auto& [name, report] : reports) {
      const NodeRecord* const node = store_.FindNode(name);
      if (node == nullptr || node->protocol_version < hosts_.GetRequiredVersion(id)) continue;
      if (is_replica && !CanReplaceReplica(store_, *record, host, *node)) continue;
      const bool has_room = !IsShort(report) && report.free_units >= needed_units &&
                            report.free_bytes >= needed_bytes &&
                            hosts_.CheckHostHasRoom(name, record->assignment).ok();
      if (has_room && (destination == nullptr || report.free_units > reports.at(*destination).free_units))
        destination = &name;
    }
    const std::string name = record->assignment.database_name;
    if (destination == nullptr) continue;
    const absl::Status status = is_replica ? mover_.MoveReplica(id, host, *destination)
                                           : mover_.MoveDatabase(name, *destination, /*is_urgent=*/true);
    if (!status.ok()) continue;
    LogInfo("moved {} {} because host {} is short", is_replica ? "a replica of database" : "idle database",
            name, host);
    source.short_units -= needed_units;
    if (!IsMutationEnabled("keep_short_bytes"))
      source.short_bytes -= index < source.movable_bytes.size() ? source.movable_bytes[index] : needed_bytes;
    reports.at(*destination).free_units -= needed_units;
    reports.at(*destination).free_bytes -= needed_bytes;
  }
}

}  // namespace tusker::controller
