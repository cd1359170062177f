#include "controller/host_chooser.h"

#include <fmt/core.h>

#include <ranges>

#include "common/status.h"
#include "controller/placement.h"

namespace tusker::controller {
namespace {

constexpr int64_t kAvoidanceNs = 60 * kSecond;

}  // namespace

bool HostChooser::CanTakeDatabases(const NodeRecord& node) const {
  return node.role == control::NodeRole::kAgent && !node.is_draining && nodes_.IsUp(node.name) &&
         !nodes_.IsUnreachable(node.name);
}

bool HostChooser::CanReturnToSource(const DatabaseRecord& record) const {
  const NodeRecord* const source = store_.FindNode(record.move_source_host);
  return source != nullptr && source->name != record.host && nodes_.IsUp(source->name) &&
         !nodes_.IsUnreachable(source->name) &&
         source->protocol_version >= GetRequiredVersion(record.assignment.database_id);
}

uint16_t HostChooser::GetRequiredVersion(control::DatabaseId id) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (const NodeRecord* host = record != nullptr ? store_.FindNode(record->host) : nullptr)
    return host->protocol_version;
  uint16_t version = 0;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kAgent) version = std::max(version, node.protocol_version);
  }
  return version;
}

void HostChooser::AvoidHost(const std::string& host) {
  avoidance_ends_ns_[host] = clock_.GetMonotonicNs() + kAvoidanceNs;
}

bool HostChooser::IsAvoided(const std::string& host) const {
  const auto entry = avoidance_ends_ns_.find(host);
  return entry != avoidance_ends_ns_.end() && clock_.GetMonotonicNs() < entry->second;
}

void HostChooser::AddTerm(std::map<std::string, HostLoad>& loads, const DatabaseTerm& term, int sign) {
  for (const std::string& host : term.hosts) {
    HostLoad& load = loads[host];
    load.units += int64_t{sign} * term.units;
    load.database_count += sign;
    if (term.reserving_id == 0) continue;
    if (sign > 0) {
      load.reserving_ids.insert(term.reserving_id);
    } else {
      load.reserving_ids.erase(term.reserving_id);
    }
  }
}

std::map<std::string, HostChooser::HostLoad> HostChooser::SumLoads(control::DatabaseId excluded_id) const {
  const auto make_term = [&](const DatabaseRecord& record) {
    if (record.state > DatabaseState::kReady) return DatabaseTerm();
    const control::Assignment& assignment = record.assignment;
    DatabaseTerm term{.units = std::max(assignment.min_units,
                                        nodes_.GetComputeSummary(assignment.database_id).granted_units)};
    if (assignment.min_units > 1 || !assignment.schedules.empty()) term.reserving_id = assignment.database_id;
    if (!record.host.empty()) term.hosts.push_back(record.host);
    for (const StandbyRecord* replica : record.ListReplicas()) term.hosts.push_back(replica->host);
    return term;
  };
  sum_.Update(make_term, [&](const DatabaseTerm& term, int sign) { AddTerm(loads_, term, sign); });
  std::map<std::string, HostLoad> loads = loads_;
  if (const DatabaseTerm* excluded = sum_.FindTerm(excluded_id)) AddTerm(loads, *excluded, -1);
  for (const auto& [host, units] : pending_units_) loads[host].units += units;
  return loads;
}

absl::Status HostChooser::CheckHostHasRoom(const std::string& host,
                                           const control::Assignment& assignment) const {
  return CheckRoom(host, SumLoads(assignment.database_id)[host], assignment);
}

absl::Status HostChooser::CheckSchedulesKeepRoom(const std::string& host,
                                                 const control::Assignment& assignment) const {
  if (assignment.min_units <= 1 && assignment.schedules.empty()) return absl::OkStatus();
  const HostLoad load = SumLoads(assignment.database_id)[host];
  for (const control::Assignment* neighbor : ListReservations(host, load, assignment.database_id)) {
    if (!HasSchedule(*neighbor)) continue;
    const absl::Status status = CheckRoom(host, load, assignment);
    if (status.ok()) break;
    return absl::ResourceExhaustedError(
        fmt::format("database \"{}\" has a schedule: {}", neighbor->database_name, GetStatusMessage(status)));
  }
  return absl::OkStatus();
}

std::string HostChooser::DescribeScheduleRisk(const DatabaseRecord& record) const {
  if (!HasSchedule(record.assignment)) return "";
  if (const absl::Status status = CheckHostHasRoom(record.host, record.assignment); !status.ok())
    return GetStatusMessage(status);
  if (std::ranges::count(nodes_.GetLastHeartbeat(record.host).blocked_schedule_ids,
                         record.assignment.database_id) == 0)
    return "";
  return fmt::format("the sessions, statements or catalog of another database hold its units of host {}",
                     record.host);
}

std::vector<const control::Assignment*> HostChooser::ListReservations(const std::string& host,
                                                                      const HostLoad& load,
                                                                      control::DatabaseId excluded_id) const {
  std::map<control::DatabaseId, const control::Assignment*> assignments;
  for (const control::DatabaseId id : load.reserving_ids)
    assignments[id] = &store_.FindDatabase(id)->assignment;
  for (const auto& [pending_host, assignment] : pending_placements_) {
    if (pending_host == host && assignment->database_id != excluded_id)
      assignments[assignment->database_id] = assignment;
  }
  const auto values = std::views::values(assignments);
  return {values.begin(), values.end()};
}

absl::Status HostChooser::CheckRoom(const std::string& host, const HostLoad& load,
                                    const control::Assignment& assignment) const {
  std::vector<const control::Assignment*> assignments = ListReservations(host, load, assignment.database_id);
  assignments.push_back(&assignment);
  const NodeRecord* const node = store_.FindNode(host);
  const int budget_units = node != nullptr ? node->budget_units : 0;
  if (const int peak_units = GetPeakReservedUnits(assignments, clock_.GetWallTimeUs());
      peak_units > budget_units) {
    return absl::ResourceExhaustedError(fmt::format(
        "minimum sizes and schedules would need {} units of host {} at once, and its budget is {}",
        peak_units, host, budget_units));
  }
  // Zero only for an older agent that has yet to send this leader a heartbeat.
  const int64_t budget_bytes = node != nullptr && node->budget_bytes != 0
                                   ? node->budget_bytes
                                   : nodes_.GetLastHeartbeat(host).budget_bytes;
  const int64_t peak_bytes = GetPeakScheduledBytes(assignments, clock_.GetWallTimeUs()) +
                             (load.database_count + 1) * control::kInitialMemoryBytes;
  if (budget_bytes == 0 || peak_bytes <= budget_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "idle databases and schedules would need {} MiB of host {} at once, and its budget is {} MiB",
      peak_bytes / kMiB, host, budget_bytes / kMiB));
}

absl::StatusOr<std::string> HostChooser::ChooseHost(
    const control::Assignment& assignment, absl::FunctionRef<bool(const std::string&)> is_allowed) const {
  const DatabaseRecord* const record = store_.FindDatabase(assignment.database_id);
  std::map<std::string, HostLoad> loads;
  const uint16_t required_version = GetRequiredVersion(assignment.database_id);
  bool has_older_host = false;
  std::string standby_host;
  std::vector<std::tuple<bool, int, double, std::string>> ranks;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (!CanTakeDatabases(node) || !is_allowed(name)) continue;
    if (node.protocol_version < required_version) {
      has_older_host = true;
      continue;
    }
    if (record != nullptr && record->standby.host == name && !IsAvoided(name)) {
      // A cold cache refills in seconds, but a host without room would withhold the scheduled units.
      if (!HasSchedule(assignment) || CheckHostHasRoom(name, assignment).ok()) return name;
      standby_host = name;
    }
    if (ranks.empty()) loads = SumLoads(assignment.database_id);
    // An old agent starts new computes once the package is replaced, so its databases may need a new host
    // too.
    ranks.emplace_back(IsAvoided(name), -node.protocol_version,
                       static_cast<double>(loads[name].units) / std::max(node.budget_units, 1), name);
  }
  if (ranks.empty())
    return absl::UnavailableError(has_older_host ? "no upgraded compute host is up"
                                                 : "no compute host is up");
  std::sort(ranks.begin(), ranks.end());
  for (const auto& [is_avoided, negated_version, utilization, name] : ranks) {
    if (is_avoided != std::get<bool>(ranks[0])) break;
    if (CheckRoom(name, loads[name], assignment).ok()) return name;
  }
  // Without room anywhere the database still runs, and shows its growth as delayed.
  if (!standby_host.empty()) return standby_host;
  for (const auto& [is_avoided, negated_version, utilization, name] : ranks) {
    if (is_avoided != std::get<bool>(ranks[0])) break;
    if (CheckSchedulesKeepRoom(name, assignment).ok()) return name;
  }
  return std::get<std::string>(ranks[0]);
}

}  // namespace tusker::controller
