// Shared by the files that implement Arbiter.
#pragma once

#include <vector>

#include "common/units.h"
#include "memory/arbiter.h"

namespace tusker::memory {

// The only large statement that can run may use the room that is kept for small ones. So whether it fits
// alone does not depend on the log buffer and the plans, and it can run while open transactions fill the cap.
inline constexpr int64_t kBonusBytes = Accountant::kMinBufferPoolBytes / 2 - 128 * kKiB;
inline constexpr int64_t kDeadlockTimeoutNs = 10 * kSecond;
// How long the front of the queue may stand still before one waiter is served out of order.
inline constexpr int64_t kRunningStallNs = 2 * kSecond;
inline constexpr int64_t kIdleStallNs = 500 * kMillisecond;
// A few short messages, whose clients may have stopped sending, do not keep the bonus from another statement.
inline constexpr int64_t kMaxBytesBesideBonus = 7 * AccountScope::kMaxSmallBytes;

// The budgets of running statements that began before a limit fell, and that delay the shrink to it. Making
// later statements wait would not free them, so they do not count against the limit.
struct Arbiter::EarlierBudgets {
  int64_t maximum_bytes = 0;      // Before the maximum fell.
  int64_t highest_cap_bytes = 0;  // The highest maximum of those statements.
  int64_t admission_bytes = 0;    // Before the host asked for units.
};

// One walk over the waiters, from the oldest.
struct Arbiter::Pass {
  int64_t now_ns;
  int64_t fixed_bytes;            // All that is not for large statements.
  int64_t limit_bytes;            // Of the present size and grant.
  int64_t admission_limit_bytes;  // Lower while the host wants units back.
  EarlierBudgets earlier_budgets;

  bool is_complete = false;    // It visits every waiter.
  Claim* head = nullptr;       // The oldest waiter that fits the size, but not beside the other budgets.
  int64_t backfill_bytes = 0;  // What younger claims can take without delaying `head`.
  bool is_at_front = true;     // No waiter that fits the size has been passed over.
  bool has_moved = false;      // Some decision of this pass will release memory or has used it.
  bool should_fail_excess_waiters = false;
  bool should_rerun_after_output = false;
  int64_t missing_bytes = 0;
  // The caps that the oldest blocked waiter needs, and the oldest one that only a larger size can hold. Those
  // that have not waited for long are left out.
  int64_t front_cap_bytes = 0;
  int64_t oversized_cap_bytes = 0;
  // The smallest first budgets that were refused as unsafe. Thousands of messages may wait with the same.
  int64_t min_unretainable_bytes = Claim::kAllBytes;
  int64_t min_unpinnable_bytes = Claim::kAllBytes;
  std::vector<Claim*> blocked_claims;
};

// Which holders a rule leaves out.
struct Arbiter::HolderFilter {
  // Holders that have been outside the queue since then count as state of the database. Those of them that
  // wait for a client or a lock pin nothing.
  std::optional<int64_t> stalled_since_ns;
  // If set, the holders that have overtaken this waiter count as having ended. Requires `stalled_since_ns`.
  const Claim* overtaken_claim = nullptr;

  bool IsOvertaker(const Claim& holder) const {
    return overtaken_claim != nullptr && !holder.IsIdleSince(*stalled_since_ns) &&
           (!holder.IsMajor() || holder.admission_serial > *overtaken_claim->last_predecessor_serial);
  }
};

// The holders that are not waiting for memory.
struct Arbiter::HolderSummary {
  int running_count = 0;  // Also those that are about to.
  int idle_count = 0;
  int64_t client_paced_bytes = 0;
};

}  // namespace tusker::memory
