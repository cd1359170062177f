// How the arbiter bounds the wait of a statement that later ones keep passing.
#include <algorithm>
#include <utility>

#include "common/fault_injection.h"
#include "memory/arbiter_pass.h"

namespace tusker::memory {
namespace {

// A statement that has waited this long in all is overdue.
constexpr int64_t kOverdueTimeoutNs = kSecond;
// Each check visits every holder.
constexpr int kMaxCheckedCount = 16;

}  // namespace

void Arbiter::UpdateProtectedClaim(const Pass& pass) {
  const Claim* const previous_claim = std::exchange(protected_claim_, nullptr);
  if (IsMutationEnabled("overtake_without_limit")) return;
  int checked_count = 0;
  for (Claim* claim : pass.blocked_claims) {
    if (claim->earlier_wait_ns + pass.now_ns - claim->wait_start_ns < kOverdueTimeoutNs) continue;
    if (!claim->last_predecessor_serial) claim->last_predecessor_serial = last_admission_serial_;
    if (NeedsProtection(pass, *claim)) {
      CountRarePath("memory.overdue_waiter_protected");
      protected_claim_ = claim;
      if (claim != previous_claim) overtaker_ = nullptr;
      return;
    }
    if (++checked_count == kMaxCheckedCount) return;
  }
}

// While its predecessors or the host block a waiter anyway, holding others back would not shorten its wait.
bool Arbiter::NeedsProtection(const Pass& pass, const Claim& claim) const {
  const HolderFilter filter{pass.now_ns - kRunningStallNs, &claim};
  int64_t predecessor_bytes = 0;
  bool has_active_predecessor = false;
  for (const Claim* holder : holders_) {
    if (holder == &claim || filter.IsOvertaker(*holder)) continue;
    predecessor_bytes += holder->budget_bytes;
    has_active_predecessor |= !holder->IsWaiting();
  }
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t max_limit_bytes =
      GetSharedCapBytes(pass.earlier_budgets, claim) - Accountant::kFixedReserveBytes;
  // It may lack the overtakers' unreserved memory, or be in a deadlock, which is found only when nothing
  // runs.
  if (!has_active_predecessor && pass.admission_limit_bytes >= max_limit_bytes) return true;

  const int64_t capacity_bytes = std::min(pass.admission_limit_bytes, max_limit_bytes) - pass.fixed_bytes;
  const int64_t target_bytes = std::max(claim.request.required_bytes, claim.budget_bytes.load());
  const auto is_safe = [&](const HolderFilter& holders) {
    return IsPinningSafe(claim, target_bytes, max_cap_bytes, holders) &&
           IsRetentionSafe(claim, target_bytes, capacity_bytes, holders);
  };
  const int64_t bonus_bytes = predecessor_bytes <= kMaxBytesBesideBonus ? kBonusBytes : 0;
  return predecessor_bytes + target_bytes <= capacity_bytes + bonus_bytes && is_safe(filter) &&
         !(Fits(claim, target_bytes, capacity_bytes) && is_safe({}));
}

bool Arbiter::MustDefer(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes) const {
  if (protected_claim_ == nullptr || claim.IsMajor() || target_bytes <= AccountScope::kMaxSmallBytes ||
      !OlderFirst()(protected_claim_, &claim)) {
    return false;
  }
  const int64_t protected_bytes = protected_claim_->request.required_bytes;
  const int64_t minor_bytes = budget_bytes_ - major_bytes_ - claim.budget_bytes + target_bytes;
  return target_bytes > Claim::kMaxMinorBytes || protected_bytes <= Claim::kMaxMinorBytes ||
         minor_bytes > std::min(kBonusBytes / 2, capacity_bytes + kBonusBytes - protected_bytes);
}

// An overtaker may run for long, or wait for the transaction of a deferred claim. So those go on, but one at
// a time: the protected claim is decided first whenever one ends.
void Arbiter::BypassProtectedClaim(const Pass& pass, const HolderSummary& holders, int64_t stall_ns) {
  if (overtaker_ != nullptr && overtaker_->budget_bytes > 0 &&
      !(overtaker_->IsWaiting() ? holders.running_count == 0 || overtaker_->is_deferred
                                : overtaker_->IsIdleSince(pass.now_ns - kIdleStallNs))) {
    return;
  }
  for (Claim* claim : pass.blocked_claims) {
    if (!claim->is_deferred || claim->too_large_since_ns || !TryBypass(pass, holders, *claim, stall_ns))
      continue;
    overtaker_ = claim;
    return;
  }
}

}  // namespace tusker::memory
