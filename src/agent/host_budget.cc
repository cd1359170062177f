#include "agent/host_budget.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

namespace tusker::agent {
namespace {

using control::DatabaseId;
using control::kWholeCap;
using Share = HostBudget::Share;

// Less than a request's whole cap is granted only if it is at least this much, which fits a database of one
// unit. If no other compute is about to return memory, the smaller amount is enough.
constexpr int64_t kUsualGrantBytes = 48 * kMiB;
constexpr int64_t kMinGrantBytes = kMiB;
constexpr int64_t kMinGrantStepBytes = 64 * kMiB;
// A compute that asks again this soon after a return had not finished its work, and keeps its position.
constexpr int64_t kPositionLifetimeNs = 2 * kSecond;
// A database that has not shrunk after this long holds memory that only its statements' end releases.
constexpr int64_t kShrinkTimeoutNs = 3 * kSecond;

int GetUnitsAtLevel(const Share& share, int level_units, bool skips_unyielding) {
  return std::max({share.GetReservedUnits(), std::min(share.requested_units, level_units),
                   skips_unyielding && share.is_unyielding ? share.held_units : 1});
}

int64_t GetMissingBytes(const Share& share) {
  return share.scale.GetMemoryCapBytes(share.held_units) - share.GetBytes();
}

}  // namespace

int64_t Share::GetBytes() const {
  const int64_t cap_bytes = scale.GetMemoryCapBytes(held_units);
  return held_memory_bytes == kWholeCap ? cap_bytes : std::min(held_memory_bytes, cap_bytes);
}

int64_t Share::GetBytesAt(int units) const {
  const int64_t cap_bytes = scale.GetMemoryCapBytes(units);
  return units > min_units || units <= GetFirmUnits() ? cap_bytes : std::min(GetBytes(), cap_bytes);
}

int64_t Share::GetCommittedBytes() const {
  return std::max(GetBytes(), GetFirmUnits() > 0 ? scale.GetMemoryCapBytes(GetFirmUnits()) : 0);
}

void HostBudget::SetRequest(DatabaseId id, const Request& request, int64_t now_ns) {
  Share& share = shares_[id];
  const int64_t old_bytes = share.GetBytes();
  if (request.needs_memory && !share.needs_memory &&
      (share.queue_time_ns == 0 || now_ns - share.return_time_ns > kPositionLifetimeNs)) {
    share.queue_time_ns = now_ns;
  }
  if (share.required_units == 0) share.requirement_time_ns = now_ns;
  if (request.required_units == 0) {
    share.priority_units = 0;
    share.shrink_start_ns.reset();
    share.cannot_shrink = false;
  }
  if (request.held_units < share.held_units) share.unanswered_since_ns.reset();
  static_cast<Request&>(share) = request;
  share.held_units = std::max(share.held_units, 1);
  share.requested_units = std::max(share.held_units, share.requested_units);
  share.needs_memory = share.needs_memory && share.held_memory_bytes != kWholeCap;
  if (share.GetBytes() < old_bytes || share.needs_memory) {
    share.has_fresh_memory = false;
    share.return_time_ns = now_ns;
  }
}

void HostBudget::SetReservation(const control::Assignment& assignment, int64_t now_us) {
  Share& share = shares_[assignment.database_id];
  share.scale = {assignment.pool_bytes_per_unit};
  share.min_units = assignment.min_units;
  share.scheduled_units = share.assigned_schedule_units =
      control::GetScheduledUnits(assignment, now_us, now_us);
}

void HostBudget::ReserveRequirement(int64_t now_ns) {
  const std::map<DatabaseId, int> sizes = PlanSizes(/*skips_unyielding=*/false);
  const std::map<DatabaseId, int> requested_sizes = PlanShrinks();
  for (auto& [id, share] : shares_) {
    share.unanswered_since_ns = requested_sizes.contains(id)
                                    ? std::optional(share.unanswered_since_ns.value_or(now_ns))
                                    : std::nullopt;
    share.is_unyielding = now_ns - share.unanswered_since_ns.value_or(now_ns) >= kShrinkTimeoutNs;
  }
  const auto get_guaranteed = [](const Share& share) {
    const int units = share.GetGuaranteedUnits();
    return Resources{units - 1, share.GetBytesAt(units)};
  };
  Resources unreserved = budget_;
  for (const auto& [id, share] : shares_) {
    unreserved.units -= get_guaranteed(share).units;
    unreserved.bytes -= get_guaranteed(share).bytes;
  }
  Share* chosen = nullptr;
  std::tuple<bool, bool, int64_t> chosen_rank;
  for (auto& [id, share] : shares_) {
    if (share.required_units == 0) continue;
    share.shrink_start_ns =
        sizes.contains(id) ? std::optional(share.shrink_start_ns.value_or(now_ns)) : std::nullopt;
    share.cannot_shrink |= now_ns - share.shrink_start_ns.value_or(now_ns) >= kShrinkTimeoutNs;
    const bool had_priority = std::exchange(share.priority_units, 0) > 0;
    const std::tuple rank(!share.cannot_shrink, !had_priority, share.requirement_time_ns);
    const Resources own = get_guaranteed(share);
    if (share.required_units - 1 <= unreserved.units + own.units &&
        share.GetBytesAt(share.required_units) <= unreserved.bytes + own.bytes &&
        (chosen == nullptr || rank < chosen_rank)) {
      chosen = &share;
      chosen_rank = rank;
    }
  }
  if (chosen != nullptr) chosen->priority_units = chosen->required_units;
}

// A schedule waits for the memory of sessions, also while a crash has them between two computes.
void HostBudget::YieldSchedules() {
  const auto get_firm = [](const Share& share) {
    const int units = std::max(share.GetFirmUnits(), 1);
    return Resources{units - 1,
                     share.GetFirmUnits() > 0 ? share.scale.GetMemoryCapBytes(units) : kInitialMemoryBytes};
  };
  Resources excess{-budget_.units, -budget_.bytes};
  bool has_state = false;
  for (auto& [id, share] : shares_) {
    share.scheduled_units = share.assigned_schedule_units;
    excess.units += get_firm(share).units;
    excess.bytes += get_firm(share).bytes;
    has_state |= share.state_units > share.scheduled_units;
  }
  if (!has_state) return;
  for (auto& [id, share] : shares_) {
    while ((excess.units > 0 || excess.bytes > 0) && share.scheduled_units > std::max(share.state_units, 1)) {
      const int64_t old_bytes = get_firm(share).bytes;
      --share.scheduled_units;
      --excess.units;
      excess.bytes -= old_bytes - get_firm(share).bytes;
    }
  }
}

void HostBudget::YieldMinimums() {
  int excess_units = -budget_.units;
  bool has_firm_units = false;
  std::vector<Share*> candidates;
  for (auto& [id, share] : shares_) {
    share.yielded_units = 0;
    excess_units += share.GetGuaranteedUnits() - 1;
    has_firm_units |= share.GetFirmUnits() > 0;
    if (share.min_units > std::max(share.GetFirmUnits(), 1)) candidates.push_back(&share);
  }
  if (!has_firm_units || excess_units <= 0) return;
  // A database that has just arrived gives way before one that has its minimum.
  std::ranges::stable_sort(candidates, {}, [](const Share* share) {
    return std::pair(share->held_units >= share->min_units, -share->min_units);
  });
  for (Share* share : candidates) {
    share->yielded_units = std::min(excess_units, share->min_units - std::max(share->GetFirmUnits(), 1));
    excess_units -= share->yielded_units;
  }
}

std::set<DatabaseId> HostBudget::Distribute() {
  YieldSchedules();
  YieldMinimums();
  const Resources granted = GetGranted();
  Remainder remainder{{budget_.units - granted.units, budget_.bytes - granted.bytes}, GetUncommitted()};
  std::set<DatabaseId> raised_ids;
  DistributeUnits(remainder, raised_ids);
  DistributeMemory(remainder, raised_ids);
  return raised_ids;
}

void HostBudget::DistributeUnits(Remainder& remainder, std::set<DatabaseId>& raised_ids) {
  const auto get_rank = [](DatabaseId id, const Share& share) {
    return std::tuple(share.held_units >= share.GetReservedUnits(), share.held_units, id);
  };
  std::set<std::tuple<bool, int, DatabaseId>> requesters;
  for (const auto& [id, share] : shares_) {
    if (share.held_units < share.requested_units) requesters.insert(get_rank(id, share));
  }
  while (!requesters.empty() && remainder.ungranted.units > 0) {
    const auto [is_unreserved, units, id] = requesters.extract(requesters.begin()).value();
    Share& share = shares_.at(id);
    Share grown = share;
    ++grown.held_units;
    if (grown.held_units > std::max(share.min_units, 1) || share.scheduled_units > 0) {
      grown.held_memory_bytes = kWholeCap;
      grown.needs_memory = false;
    } else {
      grown.held_memory_bytes = share.GetBytes();
    }
    const int64_t added_bytes = grown.GetBytes() - share.GetBytes();
    const int64_t committed_bytes = grown.GetCommittedBytes() - share.GetCommittedBytes();
    if ((is_unreserved && remainder.uncommitted.units <= 0) ||
        added_bytes > std::max<int64_t>(remainder.ungranted.bytes, 0) ||
        committed_bytes > std::max<int64_t>(remainder.uncommitted.bytes, 0)) {
      continue;
    }
    share = grown;
    --remainder.ungranted.units;
    remainder.uncommitted.units -= is_unreserved ? 1 : 0;
    remainder.ungranted.bytes -= added_bytes;
    remainder.uncommitted.bytes -= committed_bytes;
    raised_ids.insert(id);
    if (share.held_units < share.requested_units) requesters.insert(get_rank(id, share));
  }
}

void HostBudget::DistributeMemory(Remainder& remainder, std::set<DatabaseId>& raised_ids) {
  std::vector<std::tuple<bool, int64_t, DatabaseId>> queue;
  bool expects_return = false;
  for (const auto& [id, share] : shares_) {
    if (share.needs_memory) queue.emplace_back(share.GetFirmUnits() == 0, share.queue_time_ns, id);
    expects_return |=
        share.has_fresh_memory && share.held_units <= share.min_units && share.scheduled_units == 0;
  }
  std::sort(queue.begin(), queue.end());
  for (const auto& [is_unscheduled, queue_time_ns, id] : queue) {
    Share& share = shares_.at(id);
    const int64_t old_committed_bytes = share.GetCommittedBytes();
    const int64_t available_bytes =
        std::min(remainder.ungranted.bytes,
                 std::max<int64_t>(remainder.uncommitted.bytes, 0) + old_committed_bytes - share.GetBytes());
    const int64_t missing_bytes = GetMissingBytes(share);
    // A grant doubles only while the rest of the cap would still be free afterwards. The last of the host's
    // memory goes to one compute in one piece, so that computes never wait for each other with half of what
    // they need.
    const int64_t step_bytes = std::max(kMinGrantStepBytes, share.GetBytes());
    const bool is_step = share.scheduled_units == 0 && available_bytes >= step_bytes + missing_bytes;
    const int64_t added_bytes = std::clamp<int64_t>(is_step ? step_bytes : available_bytes, 0, missing_bytes);
    if (added_bytes < std::min(missing_bytes, expects_return ? kUsualGrantBytes : kMinGrantBytes)) return;
    share.held_memory_bytes = added_bytes == missing_bytes ? kWholeCap : share.GetBytes() + added_bytes;
    share.needs_memory = false;
    share.has_fresh_memory = true;
    expects_return |= is_unscheduled;
    remainder.ungranted.bytes -= added_bytes;
    remainder.uncommitted.bytes -= share.GetCommittedBytes() - old_committed_bytes;
    raised_ids.insert(id);
  }
}

Resources HostBudget::GetDemandAtLevel(int level_units, bool skips_unyielding) const {
  Resources demand;
  for (const auto& [id, share] : shares_) {
    const int units = GetUnitsAtLevel(share, level_units, skips_unyielding);
    demand.units += units - 1;
    demand.bytes += share.GetBytesAt(units);
  }
  return demand;
}

std::map<DatabaseId, int> HostBudget::PlanShrinks() const {
  std::map<DatabaseId, int> sizes = PlanSizes(/*skips_unyielding=*/false);
  const auto shares = std::views::values(shares_);
  if (std::ranges::none_of(shares, &Share::is_unyielding) ||
      std::ranges::none_of(shares,
                           [](const Share& share) { return share.held_units < share.scheduled_units; }))
    return sizes;
  for (const auto& [id, units] : PlanSizes(/*skips_unyielding=*/true)) {
    int& planned_units = sizes.try_emplace(id, units).first->second;
    planned_units = std::min(planned_units, units);
  }
  return sizes;
}

std::map<DatabaseId, int> HostBudget::PlanReleases(
    const std::map<DatabaseId, control::UnitDemand>& demands) const {
  Resources shortage = GetShortage();
  Resources cache_growth;
  std::vector<std::pair<int64_t, DatabaseId>> holders;
  for (const auto& [id, demand] : demands) {
    const Share& share = shares_.at(id);
    if (!share.HasUnmetRequest()) {
      holders.emplace_back(demand.last_needed_ns, id);
    } else if (demand.grows_for_cache && !share.needs_memory && share.required_units == 0) {
      const int units = std::clamp(share.GetReservedUnits(), share.held_units, share.requested_units);
      cache_growth.units += share.requested_units - units;
      cache_growth.bytes += share.GetBytesAt(share.requested_units) - share.GetBytesAt(units);
    }
  }
  std::ranges::sort(holders);
  std::map<DatabaseId, int> sizes;
  for (const bool takes_warm_cache : {false, true}) {
    const Resources tolerated = takes_warm_cache ? cache_growth : Resources{};
    for (const auto& [last_needed_ns, id] : holders) {
      const Share& share = shares_.at(id);
      const control::UnitDemand& demand = demands.at(id);
      const int min_units =
          std::max({share.GetReservedUnits(), demand.needed_units, takes_warm_cache ? 1 : demand.warm_units});
      for (int units = sizes.contains(id) ? sizes.at(id) : share.held_units;
           units > min_units && (shortage.units > tolerated.units || shortage.bytes > tolerated.bytes);
           --units) {
        sizes[id] = units - 1;
        --shortage.units;
        shortage.bytes -= share.GetBytesAt(units) - share.GetBytesAt(units - 1);
      }
    }
  }
  return sizes;
}

HostBudget HostBudget::AssumeSizes(const std::map<DatabaseId, int>& sizes) const {
  HostBudget budget = *this;
  for (const auto& [id, units] : sizes) {
    Share& share = budget.shares_.at(id);
    share.held_units = share.requested_units = units;
  }
  return budget;
}

std::map<DatabaseId, int64_t> HostBudget::PlanMemoryLimits(const std::map<DatabaseId, int>& sizes) const {
  if (std::ranges::none_of(std::views::values(shares_), &Share::GetFirmUnits)) return {};
  int64_t excess_bytes = -GetUncommitted().bytes;
  std::vector<std::pair<int64_t, DatabaseId>> holders;
  for (const auto& [id, share] : shares_) {
    if (const auto size = sizes.find(id); size != sizes.end()) {
      excess_bytes -= share.GetBytes() - share.GetBytesAt(size->second);
    } else if (share.GetFirmUnits() == 0 && share.held_units <= share.min_units) {
      holders.emplace_back(share.GetBytes(), id);
    }
  }
  // The largest holders fall to a common level.
  std::ranges::sort(holders, std::greater());
  int64_t level_bytes = kInitialMemoryBytes;
  int64_t kept_bytes = -excess_bytes;
  for (size_t count = 1; count <= holders.size(); ++count) {
    kept_bytes += holders[count - 1].first;
    level_bytes = std::max(kept_bytes / static_cast<int64_t>(count), kInitialMemoryBytes);
    if (count < holders.size() && level_bytes >= holders[count].first) break;
  }
  std::map<DatabaseId, int64_t> limits;
  for (const auto& [bytes, id] : holders) {
    if (excess_bytes > 0 && bytes > level_bytes) limits[id] = level_bytes;
  }
  return limits;
}

std::map<DatabaseId, int> HostBudget::PlanSizes(bool skips_unyielding) const {
  int max_level_units = 1;
  bool has_memory_request = false;
  for (const auto& [id, share] : shares_) {
    max_level_units = std::max(max_level_units, share.requested_units);
    has_memory_request |= share.needs_memory;
  }
  // Large databases leave room for at least one of those that wait for memory.
  const int64_t budget_bytes = budget_.bytes - (has_memory_request ? kUsualGrantBytes : 0);
  int level_units = 1;
  while (level_units < max_level_units) {
    const int middle_units = (level_units + max_level_units + 1) / 2;
    const Resources demand = GetDemandAtLevel(middle_units, skips_unyielding);
    if (demand.units <= budget_.units && demand.bytes <= budget_bytes) {
      level_units = middle_units;
    } else {
      max_level_units = middle_units - 1;
    }
  }

  // The level is rounded down, so only as much is taken from the largest as the others lack.
  Resources excess{-budget_.units, -budget_bytes};
  std::set<std::pair<int, DatabaseId>, std::greater<>> holders;
  for (const auto& [id, share] : shares_) {
    const int fair_units = GetUnitsAtLevel(share, level_units, skips_unyielding);
    excess.units += std::max(share.held_units, fair_units) - 1;
    excess.bytes += share.GetBytesAt(std::max(share.held_units, fair_units));
    if (share.held_units > fair_units) holders.emplace(share.held_units, id);
  }
  std::map<DatabaseId, int> sizes;
  while ((excess.units > 0 || excess.bytes > 0) && !holders.empty()) {
    const auto [units, id] = holders.extract(holders.begin()).value();
    const Share& share = shares_.at(id);
    sizes[id] = units - 1;
    --excess.units;
    excess.bytes -= share.GetBytesAt(units) - share.GetBytesAt(units - 1);
    if (units - 1 > GetUnitsAtLevel(share, level_units, skips_unyielding)) holders.emplace(units - 1, id);
  }
  return sizes;
}

std::vector<DatabaseId> HostBudget::ListBlockers() const {
  Resources free = budget_;
  bool has_unmet_reservation = false;
  for (const auto& [id, share] : shares_) {
    free.units -= std::max(share.held_units, share.GetGuaranteedUnits()) - 1;
    free.bytes -= share.GetCommittedBytes();
    has_unmet_reservation |=
        share.held_units < std::max(share.min_units - share.yielded_units, share.scheduled_units);
  }
  std::vector<DatabaseId> ids;
  if (!has_unmet_reservation || (free.units >= 0 && free.bytes >= 0)) return ids;
  for (const auto& [id, share] : shares_) {
    // A compute that still loads its state cannot move.
    if (share.is_unyielding && share.state_units == 0 && share.assigned_schedule_units == 0)
      ids.push_back(id);
  }
  return ids;
}

std::vector<DatabaseId> HostBudget::ListBlockedSchedules() const {
  const bool has_blocker = std::ranges::any_of(std::views::values(shares_), &Share::is_unyielding);
  const Resources uncommitted = GetUncommitted();
  const bool is_blocked = has_blocker && (uncommitted.units < 0 || uncommitted.bytes < 0);
  std::vector<DatabaseId> ids;
  for (const auto& [id, share] : shares_) {
    if (share.scheduled_units < share.assigned_schedule_units ||
        (is_blocked && share.held_units < share.scheduled_units))
      ids.push_back(id);
  }
  return ids;
}

int64_t HostBudget::GetMaxCapBytes(DatabaseId id) const {
  const Share& share = shares_.at(id);
  int units = budget_.units + 1;
  while (units > 1 && share.scale.GetMemoryCapBytes(units) > budget_.bytes) --units;
  return share.scale.GetMemoryCapBytes(std::max(units, share.held_units));
}

Resources HostBudget::GetGranted() const {
  Resources granted;
  for (const auto& [id, share] : shares_) {
    granted.units += share.held_units - 1;
    granted.bytes += share.GetBytes();
  }
  return granted;
}

Resources HostBudget::GetUncommitted() const {
  Resources uncommitted = budget_;
  for (const auto& [id, share] : shares_) {
    uncommitted.units -= std::max(share.held_units, share.GetReservedUnits()) - 1;
    uncommitted.bytes -= share.GetCommittedBytes();
  }
  return uncommitted;
}

control::HostLedger HostBudget::MakeLedger() const {
  const Resources uncommitted = GetUncommitted();
  control::HostLedger ledger{.free_units = uncommitted.units, .free_bytes = uncommitted.bytes};
  for (const auto& [id, share] : shares_) {
    const control::HostLedger::Entry entry{
        id, std::max(share.held_units, share.GetReservedUnits()), share.GetCommittedBytes(),
        share.GetGuaranteedUnits(),
        share.scheduled_units > 0 ? share.scale.GetMemoryCapBytes(share.scheduled_units) : 0};
    if (entry != control::HostLedger::Entry{id}) ledger.entries.push_back(entry);
  }
  return ledger;
}

Resources HostBudget::GetShortage() const {
  Resources demand;
  for (const auto& [id, share] : shares_) {
    demand.units += std::max(share.requested_units, share.GetReservedUnits()) - 1;
    const int64_t requested_bytes = share.needs_memory ? share.scale.GetMemoryCapBytes(share.held_units) : 0;
    const int64_t growth_bytes =
        share.requested_units > share.held_units ? share.GetBytesAt(share.requested_units) : 0;
    demand.bytes += std::max({share.GetCommittedBytes(), requested_bytes, growth_bytes});
  }
  return {std::max(demand.units - budget_.units, 0), std::max<int64_t>(demand.bytes - budget_.bytes, 0)};
}

}  // namespace tusker::agent
