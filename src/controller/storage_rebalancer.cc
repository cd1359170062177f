#include "controller/storage_rebalancer.h"

#include "common/checksum.h"
#include "common/log.h"
#include "controller/copy_health.h"

namespace tusker::controller {
namespace {

using Basis = StorageLoads::Basis;

// Half of what Membership runs at once, so that the replacement of a failed node never waits.
constexpr size_t kMaxChangeCount = 16;
constexpr uint64_t kOfferInterval = 4;
// Copying competes with an on-sale for its storage nodes.
constexpr int64_t kScheduleMarginUs = 3600 * kSecond / kMicrosecond;

void SortByLoad(std::vector<Candidate>& nodes) { std::ranges::stable_sort(nodes, {}, &Candidate::load); }

}  // namespace

bool StorageRebalancer::CanMove(const DatabaseRecord& record) const {
  const control::Assignment& assignment = record.assignment;
  const int64_t now_us = clock_.GetWallTimeUs();
  return store_.IsAudited(assignment.database_id) &&
         control::GetScheduledUnits(assignment, now_us, now_us + kScheduleMarginUs) == 0 &&
         nodes_.GetComputeSummary(assignment.database_id).granted_units <= 2 * assignment.min_units &&
         ListCurrentCopies(nodes_, assignment).size() == storage::kMemberCount;
}

std::optional<std::vector<storage::Member>> StorageRebalancer::PlanMove(const DatabaseRecord& record,
                                                                        Zones& zones) const {
  const std::vector<storage::Member>& members = record.assignment.members;
  const uint64_t seed = HashInteger(record.assignment.database_id + round_);
  const VolumeDemand demand = loads_.GetDemand(record, Basis::kLasting);
  for (auto& [zone, nodes] : zones) {
    for (auto source = nodes.rbegin(); source != nodes.rend(); ++source) {
      const storage::Member* const member = FindMember(members, source->node.name);
      // Each round offers other copies. Otherwise the first volumes would leave whole, and form new groups.
      if (member == nullptr || HashInteger(seed ^ HashBytes(member->name)) % kOfferInterval != 0) continue;
      const auto destination = std::ranges::find_if(nodes, [&](const Candidate& candidate) {
        return IsMoveWorthwhile(demand, *source, candidate) &&
               FindMember(members, candidate.node.name) == nullptr;
      });
      if (destination == nodes.end()) continue;
      if (!CanMove(record)) return std::nullopt;
      LogInfo("a copy of database {} moves from {} to {}", record.assignment.database_name, member->name,
              destination->node.name);
      std::vector<storage::Member> next_members = members;
      next_members[member - members.data()] = {destination->node.name, destination->node.address,
                                               destination->node.zone};
      AddCopies(*source, demand, -1);
      AddCopies(*destination, demand, 1);
      SortByLoad(nodes);
      return next_members;
    }
  }
  return std::nullopt;
}

bool StorageRebalancer::AreNodesStable() {
  std::vector<std::string> names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage && !node.is_draining && nodes_.IsUp(name))
      names.push_back(name);
  }
  const bool is_new_term = std::exchange(term_, store_.GetTerm()) != store_.GetTerm();
  if (std::exchange(usable_names_, names) != names || is_new_term) change_time_ns_ = clock_.GetMonotonicNs();
  return clock_.GetMonotonicNs() - change_time_ns_ >= delay_ns_;
}

void StorageRebalancer::StartMoves() {
  if (!AreNodesStable()) return;
  ++round_;
  Zones zones;
  for (const Candidate& candidate : loads_.ListCandidates(Basis::kLasting)) {
    if (candidate.is_up && !candidate.node.is_draining)
      zones[GetZoneKey(candidate.node.zone)].push_back(candidate);
  }
  std::erase_if(zones, [](const auto& entry) { return entry.second.size() <= kCopiesPerZone; });
  for (auto& [zone, nodes] : zones) SortByLoad(nodes);

  const size_t change_count = std::ranges::count_if(
      store_.GetDatabases(), [](const auto& entry) { return !entry.second.next_members.empty(); });
  std::vector<DatabaseRecord> planned_records;
  const auto& databases = store_.GetDatabases();
  // A moved copy would share no files, and its old node would free none of those that it shared.
  std::map<control::DatabaseId, int> group_sizes;
  for (const auto& [id, record] : databases)
    group_sizes[record.GetSharingGroup()] += record.state != DatabaseState::kPurging ? 1 : 0;
  auto next = databases.lower_bound(HashInteger(round_));
  for (size_t visited_count = 0; visited_count < databases.size(); ++visited_count) {
    if (next == databases.end()) next = databases.begin();
    const DatabaseRecord& record = (next++)->second;
    if (zones.empty() || change_count + planned_records.size() >= kMaxChangeCount) break;
    if (record.state != DatabaseState::kReady || !record.next_members.empty() ||
        group_sizes.at(record.GetSharingGroup()) > 1)
      continue;
    if (auto next_members = PlanMove(record, zones))
      planned_records.emplace_back(record).next_members = *std::move(next_members);
  }
  for (const DatabaseRecord& planned : planned_records)
    fleet_.StartMembershipChange(planned, planned.next_members);
}

}  // namespace tusker::controller
