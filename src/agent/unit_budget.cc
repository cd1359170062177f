#include "agent/unit_budget.h"

#include <algorithm>

namespace tusker::agent {

void UnitBudget::SetRequest(control::DatabaseId id, int held_units, int requested_units) {
  Share& share = shares_[id];
  share.granted_units = std::max(held_units, 1);
  share.requested_units = std::max(share.granted_units, requested_units);
  EraseIfMinimal(id);
}

void UnitBudget::SetReservation(control::DatabaseId id, int reserved_units) {
  shares_[id].reserved_units = std::max(reserved_units, 1);
  EraseIfMinimal(id);
}

void UnitBudget::Remove(control::DatabaseId id) { shares_.erase(id); }

void UnitBudget::EraseIfMinimal(control::DatabaseId id) {
  if (const Share& share = shares_.at(id); share.requested_units == 1 && share.reserved_units == 1)
    Remove(id);
}

std::set<control::DatabaseId> UnitBudget::Distribute() {
  int ungranted_units = budget_units_;
  for (const auto& [id, share] : shares_) ungranted_units -= share.granted_units - 1;
  int unreserved_units = budget_units_ - GetCommittedUnits();

  std::set<control::DatabaseId> raised_ids;
  for (; ungranted_units > 0; --ungranted_units) {
    const auto get_rank = [](const Share& share) {
      return std::pair(share.granted_units >= share.reserved_units, share.granted_units);
    };
    auto best = shares_.end();
    for (auto entry = shares_.begin(); entry != shares_.end(); ++entry) {
      const Share& share = entry->second;
      const bool is_eligible = share.granted_units < share.requested_units &&
                               (share.granted_units < share.reserved_units || unreserved_units > 0);
      if (is_eligible && (best == shares_.end() || get_rank(share) < get_rank(best->second))) best = entry;
    }
    if (best == shares_.end()) break;
    if (++best->second.granted_units > best->second.reserved_units) --unreserved_units;
    raised_ids.insert(best->first);
  }
  return raised_ids;
}

int UnitBudget::GetGrantedUnits(control::DatabaseId id) const {
  const auto entry = shares_.find(id);
  return entry == shares_.end() ? 1 : entry->second.granted_units;
}

int UnitBudget::GetCommittedUnits() const {
  int committed_units = 0;
  for (const auto& [id, share] : shares_)
    committed_units += std::max(share.granted_units, share.reserved_units) - 1;
  return committed_units;
}

bool UnitBudget::HasUnmetRequest() const {
  return std::any_of(shares_.begin(), shares_.end(), [](const auto& entry) {
    return entry.second.granted_units < entry.second.requested_units;
  });
}

std::vector<control::DatabaseId> UnitBudget::ListShrinkCandidates() const {
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, share] : shares_) {
    if (share.granted_units > share.reserved_units && share.granted_units == share.requested_units)
      ids.push_back(id);
  }
  return ids;
}

}  // namespace tusker::agent
