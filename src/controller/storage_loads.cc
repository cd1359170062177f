#include "controller/storage_loads.h"

#include <absl/container/flat_hash_map.h>

namespace tusker::controller {

VolumeDemand StorageLoads::GetDemand(const DatabaseRecord& record, Basis basis) const {
  const control::DatabaseId id = record.assignment.database_id;
  const auto size = stored_bytes_.find(id);
  VolumeDemand demand{.stored_bytes = size != stored_bytes_.end() ? size->second : 0,
                      .is_sliced = sliced_ids_.contains(id)};
  if (record.state > DatabaseState::kReady) return demand;
  demand.units = control::GetReservedUnits(record.assignment, clock_.GetWallTimeUs(), INT64_MAX);
  if (basis == Basis::kCurrent)
    demand.units = std::max(demand.units, nodes_.GetComputeSummary(id).granted_units);
  return demand;
}

std::vector<Candidate> StorageLoads::ListCandidates(Basis basis) const {
  std::vector<Candidate> candidates;
  absl::flat_hash_map<std::string, size_t> indexes;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kStorage) continue;
    indexes[name] = candidates.size();
    candidates.push_back({node, nodes_.IsUp(name)});
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name)) {
      candidates.back().disk_free_bytes = static_cast<int64_t>(status->disk_free_bytes);
      candidates.back().disk_total_bytes = static_cast<int64_t>(status->disk_total_bytes);
    }
  }
  const auto find_candidate = [&](const std::string& name) {
    const auto entry = indexes.find(name);
    return entry != indexes.end() ? &candidates[entry->second] : nullptr;
  };
  for (const auto& [name, count] : pending_counts_) {
    if (Candidate* candidate = find_candidate(name)) AddCopies(*candidate, {}, count);
  }
  for (const auto& [id, record] : store_.GetDatabases()) {
    const VolumeDemand demand = GetDemand(record, basis);
    for (const storage::Member& member : record.assignment.members) {
      Candidate* const candidate = find_candidate(member.name);
      if (candidate == nullptr) continue;
      candidate->load += GetCopyWeight(demand, *candidate);  // Its bytes are on the disk already.
      if (!record.next_members.empty()) AddCopies(*candidate, demand, -1);
    }
    for (const storage::Member& member : record.next_members) {
      if (Candidate* candidate = find_candidate(member.name)) AddCopies(*candidate, demand, 1);
    }
  }
  return candidates;
}

}  // namespace tusker::controller
