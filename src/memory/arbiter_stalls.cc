// What the arbiter does when its queue stands still.
#include <algorithm>
#include <ranges>
#include <utility>

#include "common/fault_injection.h"
#include "memory/arbiter_pass.h"

namespace tusker::memory {
namespace {

using Outcome = Claim::Outcome;

// The leader may lack only the allocator's free pages, which the size controller returns well within this. A
// holder that is exempted meanwhile may grow as large, and then neither can finish.
constexpr int64_t kExemptionDelayNs = 3 * kSecond;
// Longer than the intervals in which the arbiter and the lock waiters poll.
constexpr int64_t kSwapRequestLifetimeNs = 300 * kMillisecond;

// The youngest holders that can be rerun after their output, as far as the largest one needs their memory, or
// else that one if it can be. Otherwise the youngest holder whose end lets the largest one go on, or else the
// largest. So one error ends a deadlock.
std::vector<Claim*> ChooseVictims(const std::vector<Claim*>& blocked_claims, int64_t free_bytes) {
  Claim* const largest = *std::ranges::max_element(
      blocked_claims, {}, [](const Claim* claim) { return claim->budget_bytes.load(); });
  const int64_t missing_bytes = largest->request.required_bytes - largest->budget_bytes - free_bytes;
  std::vector<Claim*> rerunnable_claims;
  int64_t freed_bytes = 0;
  for (Claim* claim : blocked_claims | std::views::reverse) {
    if (claim == largest || !claim->request.can_rerun_after_output ||
        freed_bytes >= std::max<int64_t>(missing_bytes, 1))
      continue;
    rerunnable_claims.push_back(claim);
    freed_bytes += claim->budget_bytes;
  }
  if (largest->request.can_rerun_after_output && (freed_bytes < missing_bytes || rerunnable_claims.empty()))
    return {largest};
  if (!rerunnable_claims.empty()) return rerunnable_claims;
  Claim* victim = largest;
  for (Claim* claim : blocked_claims) {
    if (claim != largest && claim->budget_bytes >= std::max<int64_t>(missing_bytes, 1)) victim = claim;
  }
  return {victim};
}

}  // namespace

// The order and the limit on retained memory assume that holders finish. One that waits for its client or for
// a lock may not, and may even be waiting for a claim in the queue. So a queue that stands still is served
// out of order, by one claim at a time.
void Arbiter::ResolveStall(const Pass& pass) {
  const HolderSummary holders = SummarizeHolders();
  const int64_t stall_ns = holders.running_count > 0 ? kRunningStallNs
                           : holders.idle_count > 0  ? kIdleStallNs
                                                     : 0;
  const bool is_stalled = pass.now_ns - last_progress_ns_ >= stall_ns &&
                          (bypasser_ == nullptr || pass.now_ns - last_bypass_ns_ >= stall_ns) &&
                          !ExpectsGrowth(pass, *pass.blocked_claims.front());
  if (is_stalled) RevokeUnusedBudgets(pass);
  if (!is_stalled && bypasser_ == nullptr) return;
  // Those that retain memory come first, because their end frees it.
  std::vector<Claim*> candidates = pass.blocked_claims;
  std::stable_partition(candidates.begin(), candidates.end(),
                        [](const Claim* claim) { return claim->budget_bytes > 0; });
  for (Claim* claim : candidates) {
    if (claim->too_large_since_ns || claim->is_deferred || (!is_stalled && claim != bypasser_)) continue;
    if (TryBypass(pass, holders, *claim, stall_ns)) return;
    if (claim == bypasser_) bypasser_ = nullptr;
  }
  if (is_stalled && holders.running_count == 0) {
    const size_t waiter_count = waiters_.size();
    if (pass.is_complete && !SwapOutWaiters(pass)) BreakDeadlock(pass, holders);
    // A steady stream of bypasses must leave a complete pass the chance to find a deadlock.
    const bool awaits_complete_pass =
        !pass.is_complete &&
        pass.now_ns - std::max(last_progress_ns_, last_relevant_bypass_ns_) >= kExemptionDelayNs;
    if (waiters_.size() != waiter_count || awaits_complete_pass) return;
  }
  if (is_stalled || (bypasser_ != nullptr && bypasser_->IsWaiting()))
    BypassProtectedClaim(pass, holders, stall_ns);
}

void Arbiter::RevokeUnusedBudgets(const Pass& pass) {
  for (Claim* holder : std::vector(holders_.begin(), holders_.end())) {
    // A client that has stopped sending loses the promise for the rest of its message.
    const bool is_revocable = holder->IsWaiting() || (holder->activity == Claim::Activity::kAwaitingClient &&
                                                      pass.now_ns - last_progress_ns_ >= kRunningStallNs);
    if (is_revocable && holder->promised_bytes.exchange(0) > 0) SetBudget(*holder, holder->held_bytes);
    // The last step of a paused statement's budget. Many of those would keep the bonus from the others.
    if (!holder->IsWaiting() && holder->activity == Claim::Activity::kAwaitingClient &&
        holder->promised_bytes == 0 && holder->budget_bytes == AccountScope::kMaxSmallBytes) {
      SetBudget(*holder, std::max<int64_t>(holder->held_bytes, 1));
    }
  }
}

bool Arbiter::TryBypass(const Pass& pass, const HolderSummary& holders, Claim& claim, int64_t stall_ns) {
  const int64_t target_bytes = std::max(claim.request.required_bytes, claim.budget_bytes.load());
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t capacity_bytes = pass.limit_bytes - pass.fixed_bytes;
  const int64_t max_capacity_bytes =
      GetSharedCapBytes(pass.earlier_budgets, claim) - Accountant::kFixedReserveBytes - pass.fixed_bytes;
  // Capacity may have fallen since the budgets were granted. A new statement gets the bonus only if the
  // holders may be waiting for its transaction: others would take it one after another, and join them.
  const bool has_bonus = holders.running_count == 0 && !holders_.empty() &&
                         (claim.budget_bytes > 0 || std::ranges::all_of(holders_, [&](const Claim* holder) {
                            return claim.start_ns < holder->start_ns;
                          }));
  const HolderFilter filter{pass.now_ns - stall_ns};
  if (!Fits(claim, target_bytes, capacity_bytes, has_bonus) ||
      !IsRetentionSafe(claim, target_bytes, std::min(capacity_bytes, max_capacity_bytes), filter) ||
      !IsPinningSafe(claim, target_bytes, max_cap_bytes, filter)) {
    return false;
  }
  CountRarePath("memory.stalled_queue_bypassed");
  if (std::exchange(bypasser_, &claim) != &claim) {
    last_bypass_ns_ = pass.now_ns;
    if (!claim.is_deferred || holders.idle_count > 0) last_relevant_bypass_ns_ = pass.now_ns;
  }
  Grant(claim, target_bytes);
  return true;
}

bool Arbiter::UnblockHolder(const Pass& pass) {
  const Claim* best = nullptr;
  const Claim* leader = nullptr;
  bool is_undo_pending = false;
  for (const Claim* claim : pass.blocked_claims) {
    if (claim->budget_bytes == 0 || claim->is_deferred) continue;
    if (leader == nullptr || claim->pinned_bytes > leader->pinned_bytes) leader = claim;
    is_undo_pending |= claim->IsParked() && claim->budget_bytes > claim->GetRetainedBytes();
    const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim->start_ns);
    const int64_t max_capacity_bytes =
        GetSharedCapBytes(pass.earlier_budgets, *claim) - Accountant::kFixedReserveBytes - pass.fixed_bytes;
    const int64_t target_bytes = claim->request.required_bytes;
    if (claim->too_large_since_ns || !Fits(*claim, target_bytes, max_capacity_bytes, /*has_bonus=*/true))
      continue;
    // It only waits for a larger size.
    if (IsPinningSafe(*claim, target_bytes, max_cap_bytes, {}) &&
        IsRetentionSafe(*claim, target_bytes, max_capacity_bytes, {}))
      return true;
    if (best == nullptr || GetRank(*claim) > GetRank(*best)) best = claim;
  }
  // A leader that fits lacks only the right to retain, which belongs to a holder that may not pin.
  if (best != nullptr && !is_undo_pending &&
      (best == leader || pass.now_ns - leader->wait_start_ns >= kExemptionDelayNs)) {
    CountRarePath("memory.holder_exempted");
    exempt_claim_ = best;
  }
  return best != nullptr;
}

// The waiters that fit wait for a leader that does not, and the idle holders in its way may wait for their
// locks. The oldest transaction is the likeliest to have those.
void Arbiter::ExemptFittingWaiter(const Pass& pass) {
  if (pass.now_ns - std::max({last_progress_ns_, last_relevant_bypass_ns_, last_growth_ns_}) <
          kExemptionDelayNs ||
      IsMutationEnabled("wait_for_blocked_leader"))
    return;
  const Claim* oldest = nullptr;
  for (const Claim* claim : pass.blocked_claims) {
    if (!claim->is_deferred && !claim->too_large_since_ns &&
        Fits(*claim, claim->request.required_bytes, pass.limit_bytes - pass.fixed_bytes) &&
        (oldest == nullptr || claim->start_ns < oldest->start_ns))
      oldest = claim;
  }
  if (oldest == nullptr) return;
  CountRarePath("memory.waiter_exempted");
  exempt_claim_ = oldest;
}

// Nothing runs, so no waiter gets memory unless another gives up its own. The largest keeps it, since it has
// the least to gain, unless the host needs its units or the others have given way in vain.
bool Arbiter::SwapOutWaiters(const Pass& pass) {
  const int64_t stall_ns = pass.now_ns - std::max({last_progress_ns_, last_growth_ns_, last_swap_ns_.load()});
  if (stall_ns < kIdleStallNs) return false;
  swap_request_end_ns_ = pass.now_ns + kSwapRequestLifetimeNs;
  const Claim* const largest = *std::ranges::max_element(
      pass.blocked_claims, {}, [](const Claim* claim) { return claim->budget_bytes.load(); });
  const bool spares_largest =
      !reclaim_start_ns_ && (pass.blocked_claims.size() == 1 || stall_ns < kRunningStallNs);
  bool has_swapped = false;
  for (Claim* claim : pass.blocked_claims) {
    if (claim->GetSwappableBytes() == 0 || (claim == largest && spares_largest)) continue;
    EndWait(*claim, Outcome::kSwapOut);
    has_swapped = true;
  }
  return has_swapped;
}

void Arbiter::BreakDeadlock(const Pass& pass, const HolderSummary& holders) {
  Claim* head = pass.head;
  if (head == nullptr) {
    // Every waiter needs a larger size, or waits for its turn.
    const auto holder = std::ranges::find_if(pass.blocked_claims, [](const Claim* claim) {
      return claim->budget_bytes > 0 && !claim->is_deferred;
    });
    if (holder == pass.blocked_claims.end() || (holders.idle_count > 0 && !accountant_.HasStackShortage()))
      return ExemptFittingWaiter(pass);
    head = *holder;
  }
  const int64_t free_bytes = pass.limit_bytes - pass.fixed_bytes - budget_bytes_;
  bool awaits_client = false;
  for (Claim* claim : pass.blocked_claims) {
    const int64_t missing_bytes = claim->request.required_bytes - claim->budget_bytes - free_bytes;
    // The head gives way to a claim that cannot, since it needs that claim's memory in turn.
    if (claim != head && !claim->is_deferred && claim->GetRetainedBytes() > 0 && head->IsParked() &&
        head->CanRerun())
      return EndWait(*head, Outcome::kRerun);
    awaits_client |=
        holders.client_paced_bytes > 0 && missing_bytes <= holders.client_paced_bytes + kBonusBytes;
  }
  const bool awaits_host =
      pass.limit_bytes + Accountant::kFixedReserveBytes < accountant_.GetMaxCapBytes(head->start_ns);
  // The host has chosen another database, which may be waiting for the units that these claims hold.
  const bool blocks_host = reclaim_start_ns_ && pass.now_ns - *reclaim_start_ns_ >= kDeadlockTimeoutNs;
  if (awaits_client || ((UnblockHolder(pass) || awaits_host) && !blocks_host) || head->too_large_since_ns ||
      pass.now_ns - std::max({last_progress_ns_, last_relevant_bypass_ns_, last_swap_ns_.load()}) <
          kDeadlockTimeoutNs) {
    return;
  }
  std::vector<Claim*> victims = ChooseVictims(pass.blocked_claims, free_bytes + kBonusBytes);
  if (victims.back()->budget_bytes == 0 && !victims.back()->request.can_rerun_after_output) {
    if (blocks_host) return;
    victims = {head};
  }
  // Each of those frees so little that one error in each timeout would stop the database for hours.
  if (std::vector<Claim*> excess_waiters = ListExcessWaiters(); !excess_waiters.empty())
    victims = std::move(excess_waiters);
  for (Claim* claim : victims) FailAsDeadlocked(*claim);
}

void Arbiter::FailAsDeadlocked(Claim& claim) {
  last_victim_ns_ = io::GetMonotonicNs();
  if (claim.request.can_rerun_after_output) {
    CountRarePath("memory.rerun_after_output");
    return EndWait(claim, Outcome::kRerun);
  }
  CountRarePath("memory.deadlock");
  claim.failure =
      Error(sqlstate::kDeadlockDetected, "deadlock detected")
          .WithDetail(
              "Statements that cannot be rerun hold the memory of max_units or of the host, and wait "
              "for each other's memory or locks.")
          .WithHint("Retry the transaction, or raise max_units.");
  EndWait(claim, Outcome::kRefused);
}

Arbiter::HolderSummary Arbiter::SummarizeHolders() const {
  const bool has_stacks = !accountant_.HasStackShortage();
  HolderSummary summary;
  for (const Claim* holder : holders_) {
    if (holder->IsWaiting()) continue;
    const Claim::Activity activity = holder->activity;
    // The stacks that the others need may belong to the waiters.
    const bool is_running =
        activity == Claim::Activity::kRunning || (activity == Claim::Activity::kRunnable && has_stacks);
    ++(is_running ? summary.running_count : summary.idle_count);
    if (activity == Claim::Activity::kAwaitingClient && has_stacks)
      summary.client_paced_bytes += holder->budget_bytes;
  }
  return summary;
}

}  // namespace tusker::memory
