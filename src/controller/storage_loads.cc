#include "controller/storage_loads.h"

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

void StorageLoads::SetStoredBytes(std::map<control::DatabaseId, int64_t> stored_bytes) {
  for (const auto* sizes : {&stored_bytes_, &stored_bytes}) {
    for (const auto& [id, byte_count] : *sizes) sum_.MarkChanged(id);
  }
  stored_bytes_ = std::move(stored_bytes);
}

void StorageLoads::SetSlicedIds(std::set<control::DatabaseId> ids) {
  for (const auto* sliced_ids : {&sliced_ids_, &ids}) {
    for (const control::DatabaseId id : *sliced_ids) sum_.MarkChanged(id);
  }
  sliced_ids_ = std::move(ids);
}

void StorageLoads::UpdateTotals() const {
  const auto make_term = [&](const DatabaseRecord& record) {
    // A schedule's units end with time.
    if (!record.assignment.schedules.empty()) sum_.MarkChanged(record.assignment.database_id);
    VolumeTerm term{.current_demand = GetDemand(record, Basis::kCurrent),
                    .lasting_units = GetDemand(record, Basis::kLasting).units};
    for (const storage::Member& member : record.assignment.members) term.member_names.push_back(member.name);
    for (const storage::Member& member : record.next_members) term.next_member_names.push_back(member.name);
    return term;
  };
  sum_.Update(make_term, [&](const VolumeTerm& term, int sign) {
    const int64_t member_bytes = sign * term.current_demand.GetMemberBytes();
    const bool is_changing = !term.next_member_names.empty();
    for (const std::string& name : is_changing ? term.next_member_names : term.member_names) {
      NodeTotal& total = totals_[name];
      total.copy_count += sign;
      total.stored_bytes += member_bytes;
      total.current_units += sign * term.current_demand.units;
      total.lasting_units += sign * term.lasting_units;
      if (is_changing) total.incoming_bytes += member_bytes;
    }
    if (!is_changing) return;
    for (const std::string& name : term.member_names) totals_[name].incoming_bytes -= member_bytes;
  });
}

std::vector<Candidate> StorageLoads::ListCandidates(Basis basis) const {
  UpdateTotals();
  std::vector<Candidate> candidates;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kStorage) continue;
    Candidate& candidate = candidates.emplace_back(Candidate{node, nodes_.IsUp(name)});
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name)) {
      candidate.disk_free_bytes = static_cast<int64_t>(status->disk_free_bytes);
      candidate.disk_total_bytes = static_cast<int64_t>(status->disk_total_bytes);
    }
    if (const auto pending = pending_counts_.find(name); pending != pending_counts_.end())
      AddCopies(candidate, {}, pending->second);
    const NodeTotal& total = totals_[name];
    const int units = basis == Basis::kCurrent ? total.current_units : total.lasting_units;
    candidate.load += GetCopyWeight({total.stored_bytes, units}, candidate, total.copy_count);
    candidate.disk_free_bytes -= total.incoming_bytes;
  }
  return candidates;
}

}  // namespace tusker::controller
