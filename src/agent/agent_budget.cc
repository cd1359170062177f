// The agent's grants, and what it does while the host is short.
#include <fmt/core.h>

#include <algorithm>

#include "agent/agent.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::agent {
namespace {

constexpr int64_t kReviewIntervalNs = kSecond;
// While computes wait for memory, this is about how long a finished one keeps its grant.
constexpr int64_t kMemoryReviewIntervalNs = 100 * kMillisecond;
constexpr int64_t kIdleShrinkIntervalNs = 5 * kSecond;
// Bounds the work that a shortage causes in thousands of idle computes.
constexpr int kMaxIdleShrinksPerReview = 64;
// Neighbors have this long to shrink before the controller is told.
constexpr int64_t kShortageReportDelayNs = 2 * kSecond;
// A compute that still has no room for its sessions this long after its start has not been failed over.
constexpr int64_t kLoadFailoverTimeoutNs = 15 * kSecond;
constexpr size_t kMaxSurveyedCount = 32;
constexpr size_t kMaxMovableCount = 8;

bool IsPositive(Resources resources) { return resources.units > 0 || resources.bytes > 0; }

}  // namespace

void Agent::UpdateReservation(const control::Assignment& assignment) {
  budget_.SetReservation(assignment, environment_.GetClock().GetWallTimeUs());
  ScheduleDistribution();
}

// It visits every database, so the reports of one iteration of the loop share a call.
void Agent::ScheduleDistribution() {
  if (std::exchange(is_distribution_scheduled_, true)) return;
  loop_.Defer([this] {
    is_distribution_scheduled_ = false;
    DistributeGrants();
  });
}

void Agent::DistributeGrants() {
  std::set<control::DatabaseId> ids;
  if (io::GetMonotonicNs() >= first_grant_ns_) ids = budget_.Distribute();
  for (const control::DatabaseId id : std::exchange(unanswered_ids_, {})) {
    ids.insert(id);
    if (FindCompute(id) != nullptr && budget_.GetShare(id).HasUnmetRequest()) ++delayed_request_count_;
  }
  for (const control::DatabaseId id : ids) {
    const Compute* const compute = FindCompute(id);
    if (compute == nullptr || compute->channel == nullptr) continue;
    const HostBudget::Share& share = budget_.GetShare(id);
    compute->channel->Send(control::UnitGrant{compute->report.request_sequence, share.held_units,
                                              DescribeShortage(share), share.held_memory_bytes,
                                              budget_.GetMaxCapBytes(id)});
    unreported_ids_.insert(id);
    if (share.HasUnmetRequest() && shortage_start_ns_ == 0) shortage_began_.NotifyAll();
  }
  UpdateLedger();
}

void Agent::UpdateLedger() {
  if (io::GetMonotonicNs() < first_grant_ns_ || is_publishing_ledger_) return;
  control::HostLedger ledger = budget_.MakeLedger();
  if (ledger == published_ledger_) return;
  published_ledger_ = ledger;
  ledger.version = environment_.random.GenerateUint64();
  is_publishing_ledger_ = true;
  loop_.SpawnFiber([this, ledger = std::move(ledger)] {
    const bool is_published =
        control::PublishHostLedger(environment_.disk, GetLedgerDirectory(), ledger).ok();
    is_publishing_ledger_ = false;
    if (is_published) return UpdateLedger();
    published_ledger_.reset();
  });
}

std::string Agent::DescribeShortage(const HostBudget::Share& share) const {
  if (!share.HasUnmetRequest()) return {};
  if (!share.needs_memory && budget_.GetUncommitted().units <= 0)
    return fmt::format("host {} has no free units in its budget of {}", options_.name, options_.budget_units);
  return fmt::format("host {} has no free memory in its budget of {} MiB", options_.name,
                     options_.budget_memory_mib);
}

void Agent::HandleCpuSlotRequest(rpc::Channel& channel, const control::CpuSlotRequest& request) {
  const auto owner = channel_owners_.find(&channel);
  if (owner == channel_owners_.end()) return;
  cpu_limiter_.Release(owner->second);
  if (!request.needs_slot) return;
  if (!cpu_limiter_.HasFreeSlot()) {
    ++delayed_request_count_;
    channel.Send(
        control::CpuSlotGrant{fmt::format("host {} has no free CPU for long statements", options_.name)});
  }
  loop_.StartFiber([this, id = owner->second, shared = channel.shared_from_this()] {
    if (cpu_limiter_.Acquire(id)) shared->Send(control::CpuSlotGrant());
  });
}

void Agent::ReviewBudgetPeriodically() {
  while (true) {
    const Resources shortage = budget_.GetShortage();
    const int64_t now_ns = io::GetMonotonicNs();
    if (!IsPositive(shortage)) {
      shortage_start_ns_ = 0;
      movable_ids_.clear();
    } else if (now_ns >= first_grant_ns_) {
      if (shortage_start_ns_ == 0) shortage_start_ns_ = now_ns;
      budget_.ReserveRequirement(now_ns);
      RequestShrinks(shortage);
      if (!std::exchange(is_surveying_, true)) loop_.SpawnFiber([this] { SurveyNeighbors(); });
    }
    shortage_began_.WaitUntil(now_ns + (shortage.bytes > 0 ? kMemoryReviewIntervalNs : kReviewIntervalNs));
    for (const auto& [id, compute] : computes_) {
      if (!compute.config.assignment.schedules.empty() || budget_.GetShare(id).scheduled_units > 0)
        UpdateReservation(compute.config.assignment);
    }
    DistributeGrants();
  }
}

void Agent::RequestShrinks(Resources shortage) {
  const int64_t now_ns = io::GetMonotonicNs();
  std::map<control::DatabaseId, control::UnitDemand> demands;
  for (const auto& [id, compute] : computes_) {
    if (compute.report.demand.needed_units > 0) demands.emplace(id, compute.report.demand);
  }
  const std::map<control::DatabaseId, int> releases = budget_.PlanReleases(demands);
  // Busy databases give way only for what the unused units do not cover, unless those fail to come free.
  const bool awaits_releases = !releases.empty() && now_ns - shortage_start_ns_ < kShortageReportDelayNs;
  const std::map<control::DatabaseId, int> sizes =
      awaits_releases ? budget_.AssumeSizes(releases).PlanShrinks() : budget_.PlanShrinks();
  const std::map<control::DatabaseId, int64_t> memory_limits = budget_.PlanMemoryLimits(sizes);
  int idle_count = 0;
  for (auto& [id, compute] : computes_) {
    const HostBudget::Share& share = budget_.GetShare(id);
    const int64_t elapsed_ns = now_ns - compute.shrink_request_ns;
    const auto size = sizes.find(id);
    bool is_due = false;
    const auto memory_limit = memory_limits.find(id);
    if (share.priority_units > 0 || memory_limit != memory_limits.end()) {
      // For a database with priority, this lifts the limit of an earlier request.
      is_due = elapsed_ns >= kReviewIntervalNs;
    } else if (share.held_units > share.GetReservedUnits()) {
      // Those that want more are at their demand, unless they must give way.
      is_due = elapsed_ns >= kReviewIntervalNs && (size != sizes.end() || !share.HasUnmetRequest());
    } else if (shortage.bytes > 0 && share.scheduled_units == 0 && !share.needs_memory) {
      is_due = share.has_fresh_memory || share.held_memory_bytes == control::kWholeCap
                   ? elapsed_ns >= kMemoryReviewIntervalNs
                   : share.GetBytes() > kInitialMemoryBytes && elapsed_ns >= kIdleShrinkIntervalNs &&
                         ++idle_count <= kMaxIdleShrinksPerReview;
    }
    if (!is_due || compute.channel == nullptr) continue;
    compute.shrink_request_ns = now_ns;
    const int kept_units = releases.contains(id)  ? releases.at(id)
                           : demands.contains(id) ? share.held_units
                                                  : 0;
    compute.channel->Send(
        control::ShrinkRequest{size != sizes.end() ? size->second : 0,
                               memory_limit != memory_limits.end() ? memory_limit->second : 0, kept_units});
  }
}

// A database counts as idle if it touches no page between two inspections, and a replica if it answers no
// read.
void Agent::SurveyNeighbors() {
  io::SleepFor(kReviewIntervalNs);
  const Resources shortage = budget_.GetShortage();
  // Those that were busy in the last survey come last, so that they do not hide the idle ones.
  std::vector<std::tuple<bool, int, int64_t, control::DatabaseId>> candidates;
  for (const auto& [id, share] : budget_.GetShares()) {
    const int freed_units = shortage.units > 0 ? share.held_units - 1 : 0;
    const int64_t freed_bytes = shortage.bytes > 0 ? share.GetBytes() : 0;
    if (IsPositive({freed_units, freed_bytes}) && share.scheduled_units == 0 && !share.HasUnmetRequest() &&
        !share.has_fresh_memory) {
      candidates.emplace_back(!busy_ids_.contains(id), freed_units, freed_bytes, id);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  candidates.resize(std::min(candidates.size(), kMaxSurveyedCount));

  const auto count_page_accesses = [this](control::DatabaseId id) -> std::optional<int64_t> {
    const control::ComputeDescription description = *DescribeCompute({id});
    if (description.replica) return description.replica->statement_count;
    if (!description.waiting_for.empty()) return std::nullopt;
    return description.status.page_hits + description.status.page_misses;
  };
  std::vector<bool> is_idle(candidates.size());
  io::ForEachConcurrently(candidates.size(), candidates.size(), [&](size_t index) {
    const control::DatabaseId id = std::get<control::DatabaseId>(candidates[index]);
    const std::optional<int64_t> access_count = count_page_accesses(id);
    io::SleepFor(kReviewIntervalNs);
    is_idle[index] = access_count.has_value() && access_count == count_page_accesses(id);
  });
  movable_ids_.clear();
  busy_ids_.clear();
  for (size_t index = 0; index < candidates.size(); ++index) {
    const control::DatabaseId id = std::get<control::DatabaseId>(candidates[index]);
    if (!is_idle[index]) busy_ids_.insert(id);
    if (is_idle[index] && movable_ids_.size() < kMaxMovableCount) movable_ids_.push_back(id);
  }
  is_surveying_ = false;
}

absl::Status Agent::CheckRoomForSessions(const control::Assignment& assignment, int required_units) {
  const Resources required{required_units - 1,
                           UnitScale{assignment.pool_bytes_per_unit}.GetMemoryCapBytes(required_units)};
  const auto is_sufficient = [&](Resources available) {
    return required.units <= available.units && required.bytes <= available.bytes;
  };
  if (required_units <= 1 || is_sufficient(budget_.GetUncommitted())) return absl::OkStatus();
  const std::vector<std::pair<control::DatabaseId, HostBudget::Share>> neighbors(budget_.GetShares().begin(),
                                                                                 budget_.GetShares().end());
  Resources available = budget_.GetBudget();
  io::ForEachConcurrently(neighbors.size(), kMaxSurveyedCount, [&](size_t index) {
    const auto& [id, share] = neighbors[index];
    if (id == assignment.database_id) return;
    Resources kept{std::max(share.held_units, share.GetReservedUnits()) - 1, share.GetCommittedBytes()};
    const control::ComputeStatus status =
        kept.bytes > kInitialMemoryBytes ? DescribeCompute({id})->status : control::ComputeStatus();
    if (const int units = control::EstimateRequiredUnits(status); units > 0) {
      kept.units = std::max(units, share.GetReservedUnits()) - 1;
      kept.bytes = units > share.min_units || share.scheduled_units > 0
                       ? share.scale.GetMemoryCapBytes(kept.units + 1)
                       : std::min(kept.bytes,
                                  status.memory_used_bytes - status.buffer_pool_bytes + kInitialMemoryBytes);
    }
    available.units -= kept.units;
    available.bytes -= kept.bytes;
  });
  if (is_sufficient(available)) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the sessions need {} units and {} MiB, and the host's other databases leave {} units and {} MiB",
      required_units, required.bytes / kMiB, std::max(available.units, 0) + 1,
      std::max<int64_t>(available.bytes, 0) / kMiB));
}

void Agent::DescribeBudget(control::Heartbeat& heartbeat) {
  const Resources uncommitted = budget_.GetUncommitted();
  heartbeat.budget_bytes = budget_.GetBudget().bytes;
  heartbeat.free_units = std::max(uncommitted.units, 0);
  heartbeat.free_bytes = std::max<int64_t>(uncommitted.bytes, 0);
  if (shortage_start_ns_ == 0 || io::GetMonotonicNs() - shortage_start_ns_ < kShortageReportDelayNs) return;
  const Resources shortage = budget_.GetShortage();
  heartbeat.short_units = shortage.units;
  heartbeat.short_bytes = shortage.bytes;
  std::erase_if(movable_ids_, [&](control::DatabaseId id) {
    return FindCompute(id) == nullptr || budget_.GetShare(id).HasUnmetRequest();
  });
  // A reservation goes before a busy neighbor's warm cache.
  for (const control::DatabaseId id : budget_.ListBlockers()) {
    if (FindCompute(id) != nullptr && movable_ids_.size() < kMaxMovableCount &&
        std::ranges::count(movable_ids_, id) == 0)
      movable_ids_.push_back(id);
  }
  heartbeat.blocked_schedule_ids = budget_.ListBlockedSchedules();
  // A compute without room for its sessions fails over. A neighbor that moved for the same shortage could
  // take the room on the host to which it returns.
  const auto awaits_failover = [&](const auto& entry) {
    if (!entry.second.HasUnmetRequest()) return false;
    const Compute* const compute = FindCompute(entry.first);
    return compute == nullptr ||
           ((compute->is_load_stalled || compute->report.waiting_for == control::kLoadingSessions) &&
            io::GetMonotonicNs() - compute->start_time_ns < kLoadFailoverTimeoutNs);
  };
  if (std::ranges::any_of(budget_.GetShares(), awaits_failover)) movable_ids_.clear();
  if (IsPositive(shortage)) heartbeat.movable_ids = movable_ids_;
}

}  // namespace tusker::agent
