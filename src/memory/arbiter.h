// Divides the memory for statements among the large ones. Internal to this directory; README.md has the rules
// and the argument for progress.
#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/error.h"
#include "io/fiber.h"
#include "io/sync.h"
#include "memory/account.h"
#include "memory/swap.h"

namespace tusker::memory {

class Arbiter;

struct BudgetRequest {
  int64_t required_bytes = 0;           // The whole budget, not the increase.
  int64_t desired_bytes = 0;            // Granted as far as the present size holds it.
  int64_t retained_bytes = 0;           // What a rerun would not release, or Claim::kAllBytes.
  bool can_rerun_after_output = false;  // See RerunScope::CanRerunAfterOutput.
  int64_t swappable_bytes = 0;          // See AccountScope::CountSwappableBytes.
  bool is_spilling = false;             // See AccountScope::SetSpilling.
};

// A large statement. Except where noted, its fields are guarded by the arbiter's mutex.
struct Claim {
  static constexpr int64_t kAllBytes = std::numeric_limits<int64_t>::max();
  // A few claims of up to this budget fit beside any other, so they need not wait for an overdue one.
  static constexpr int64_t kMaxMinorBytes = 512 << 10;

  // A kRunnable statement goes on as soon as it has its budget and a stack.
  enum class Activity : uint8_t { kRunning, kRunnable, kAwaitingClient, kAwaitingLock };
  enum class Outcome : uint8_t { kWaiting, kGranted, kRerun, kSwapOut, kRefused };

  Claim(Arbiter& own_arbiter, int64_t transaction_start_ns, uint64_t claim_serial);
  ~Claim();

  bool CanRerun() const { return request.retained_bytes != kAllBytes; }
  bool IsWaiting() const { return outcome == Outcome::kWaiting; }
  bool IsParked() const { return !callbacks.wake; }
  bool IsMajor() const { return budget_bytes > kMaxMinorBytes; }
  // Whether it has been waiting for its client or for a lock since `time_ns`, without running in between.
  bool IsIdleSince(int64_t time_ns) const {
    return !IsWaiting() && activity >= Activity::kAwaitingClient && idle_start_ns <= time_ns;
  }
  int64_t GetRetainedBytes() const { return std::min(budget_bytes.load(), request.retained_bytes); }
  int64_t GetSwappableBytes() const { return IsWaiting() ? request.swappable_bytes : 0; }
  // By the owner, outside a wait.
  void ThrowIfFailed();

  Arbiter& arbiter;
  const int64_t start_ns;
  const int64_t order_ns;  // Its position in the queue.
  const uint64_t serial;

  // The owner writes these three without the mutex, and reads the next three without it.
  std::atomic<int64_t> held_bytes{0};
  std::atomic<Activity> activity{Activity::kRunning};
  std::atomic<int64_t> idle_start_ns{0};
  std::atomic<int64_t> budget_bytes{0};
  std::atomic<int64_t> promised_bytes{0};  // The part of the budget that is kept even while it is unused.
  std::atomic<int64_t> admitted_bytes{0};  // The required_bytes of the last Admit that was granted.

  // The part of the budget that the statement could not have spilled instead, and the part of that which no
  // rerun can release.
  int64_t unspillable_bytes = 0;
  int64_t pinned_bytes = 0;

  // Only the owner uses these five.
  SwappableBufferList swappable_buffers;
  std::unique_ptr<SwapImage> paused_image;  // See AccountScope::SwapOutPausedStatement.
  int64_t paused_swapped_bytes = 0;
  bool has_swap_failed = false;
  bool has_lost_memory = false;

  bool is_resuming = false;  // See AccountScope::AdmitResumption. Set before its first wait.

  uint64_t admission_serial = 0;  // Ascends with the time at which IsMajor last became true.
  // Set when it is first overdue. Holders with a higher admission_serial have overtaken it.
  std::optional<uint64_t> last_predecessor_serial;
  int64_t earlier_wait_ns = 0;  // The sum of the waits that have ended.
  bool is_deferred = false;     // In the last pass, for Arbiter::protected_claim_.

  // The last request.
  BudgetRequest request{.retained_bytes = kAllBytes};
  Outcome outcome = Outcome::kGranted;
  std::optional<Error> failure;
  int64_t wait_start_ns = 0;
  int64_t wait_end_ns = 0;
  std::optional<int64_t> too_large_since_ns;
  int64_t min_fixed_bytes = 0;  // Since then.
  WaitCallbacks callbacks;      // Empty if a fiber waits on `decided`.
  io::ConditionVariable decided;
};

// Thread-safe.
class Arbiter {
 public:
  explicit Arbiter(Accountant& accountant) : accountant_(accountant) {}
  // Call it before the accountant is destroyed.
  void StopPolling();

  std::unique_ptr<Claim> CreateClaim(int64_t start_ns, int64_t held_bytes);
  void RemoveClaim(Claim& claim);
  void SetHeldBytes(Claim& claim, int64_t bytes) {
    held_bytes_.fetch_add(bytes - claim.held_bytes.exchange(bytes), std::memory_order_relaxed);
  }

  // Parks until the request is decided, and refuses it at the deadline. Throws what the fiber's
  // io::InterruptionScope throws.
  Claim::Outcome Extend(Claim& claim, BudgetRequest request, int64_t deadline_ns = io::kNoDeadline);
  // Succeeds only if nobody has to wait for it.
  bool TryExtend(Claim& claim, BudgetRequest request);
  // Pins what a running claim holds. Succeeds only within the limit on pinned memory.
  bool TryPin(Claim& claim);
  // Gives up the unused budget and waits, without a fiber, for a promise. Returns true, and drops
  // `callbacks`, if that is granted at once.
  bool Admit(Claim& claim, BudgetRequest request, WaitCallbacks callbacks);
  void Trim(Claim& claim, int64_t budget_bytes);
  void RecordSpill();
  Accountant& GetAccountant() const { return accountant_; }
  void RecordSwap() { last_swap_ns_ = io::GetMonotonicNs(); }
  // Call it when a limit has changed.
  void Review();

  // What the claims have reserved, what they may still reserve, and what the waiters need beyond that.
  int64_t GetHeldBytes() const { return held_bytes_.load(std::memory_order_relaxed); }
  int64_t GetUnusedBytes() const { return std::max<int64_t>(budget_bytes_ - GetHeldBytes(), 0); }
  int64_t GetMissingBytes() const { return missing_bytes_.load(std::memory_order_relaxed); }
  int GetWaiterCount() const { return waiter_count_.load(std::memory_order_relaxed); }
  // The budget that the oldest blocked waiter needs. New work must leave room for it.
  int64_t GetHeadBytes() const { return head_bytes_.load(std::memory_order_relaxed); }
  int64_t GetRequiredCapBytes() const { return required_cap_bytes_.load(std::memory_order_relaxed); }
  // True while so many statements that cannot be undone wait that more of them would take the leader's
  // memory.
  bool HasManyPinnedWaiters() const { return has_many_pinned_waiters_.load(std::memory_order_relaxed); }
  // True while the queue stands still, so that lock waiters should swap out.
  bool IsSwapRequested() const { return io::GetMonotonicNs() < swap_request_end_ns_; }
  // Held while a statement writes or reads its swap file.
  io::FiberMutex& GetSwapMutex() { return swap_mutex_; }
  // How many claims are running, and so will release their memory by themselves.
  int CountRunningClaims();

 private:
  struct OlderFirst {
    bool operator()(const Claim* left, const Claim* right) const {
      return std::pair(left->order_ns, left->serial) < std::pair(right->order_ns, right->serial);
    }
  };
  using ClaimSet = absl::btree_set<Claim*, OlderFirst>;
  class Lock;
  struct EarlierBudgets;
  struct Pass;
  struct HolderSummary;
  struct HolderFilter;
  // Lets the polling fiber outlive the arbiter.
  struct PollerLink {
    std::mutex mutex;
    Arbiter* arbiter;
  };

  void Enqueue(Claim& claim, BudgetRequest request);
  void StartPoller();
  bool Poll();

  // Decides the requests of the oldest `max_waiter_count` waiters.
  void Dispatch(size_t max_waiter_count);
  Pass BeginPass();
  EarlierBudgets SumEarlierBudgets(int64_t fixed_bytes) const;
  // The cap that all budgets must fit when `claim` gets its own. That one must also fit its own maximum.
  int64_t GetSharedCapBytes(const EarlierBudgets& earlier, const Claim& claim) const;
  void DecideRequest(Pass& pass, Claim& claim);
  bool RefuseIfTooLarge(Pass& pass, Claim& claim);
  bool IsRetentionSafe(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes,
                       const HolderFilter& filter) const;
  bool CanPin(const Claim& claim, int64_t pinned_bytes, int64_t max_cap_bytes,
              const HolderFilter& filter) const;
  bool IsPinningSafe(const Claim& claim, int64_t target_bytes, int64_t max_cap_bytes,
                     const HolderFilter& filter) const;
  // The holder with the highest rank is the leader.
  int64_t GetRank(const Claim& holder) const {
    return &holder == exempt_claim_ ? Claim::kAllBytes : holder.pinned_bytes;
  }
  void RerunWaiters(Pass& pass);
  void UpdateProtectedClaim(const Pass& pass);
  bool NeedsProtection(const Pass& pass, const Claim& claim) const;
  // Whether `claim` has to leave `target_bytes` to protected_claim_.
  bool MustDefer(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes) const;
  void ResolveStall(const Pass& pass);
  void BypassProtectedClaim(const Pass& pass, const HolderSummary& holders, int64_t stall_ns);
  void RevokeUnusedBudgets(const Pass& pass);
  bool TryBypass(const Pass& pass, const HolderSummary& holders, Claim& claim, int64_t stall_ns);
  // Returns true if some waiting holder can go on at its own maximum. Exempts one if the leader cannot.
  bool UnblockHolder(const Pass& pass);
  void ExemptFittingWaiter(const Pass& pass);
  // Returns true if some waiter gives up its memory.
  bool SwapOutWaiters(const Pass& pass);
  void BreakDeadlock(const Pass& pass, const HolderSummary& holders);
  // The youngest small waiters that cannot be undone, as far as their stacks exceed the pinned share.
  std::vector<Claim*> ListExcessWaiters() const;
  // Reruns the statement instead if it has only sent rows.
  void FailAsDeadlocked(Claim& claim);
  HolderSummary SummarizeHolders() const;
  bool ExpectsGrowth(const Pass& pass, const Claim& claim) const;
  // Whether `claim` can have `target_bytes` beside the other budgets.
  bool Fits(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes, bool has_bonus = false) const;

  void Grant(Claim& claim, int64_t budget_bytes);
  void EndWait(Claim& claim, Claim::Outcome outcome);
  void SetBudget(Claim& claim, int64_t bytes);

  Accountant& accountant_;
  const std::shared_ptr<PollerLink> poller_link_{new PollerLink{{}, this}};
  std::atomic<int64_t> held_bytes_{0};
  std::atomic<int64_t> last_spill_ns_{0};
  std::atomic<int64_t> last_swap_ns_{0};

  // Written under mutex_.
  std::atomic<int64_t> budget_bytes_{0};
  std::atomic<int64_t> missing_bytes_{0};
  std::atomic<int> waiter_count_{0};
  std::atomic<int64_t> head_bytes_{0};
  std::atomic<int64_t> required_cap_bytes_{0};
  std::atomic<bool> has_many_pinned_waiters_{false};
  std::atomic<int64_t> swap_request_end_ns_{0};

  io::FiberMutex swap_mutex_;
  std::mutex mutex_;
  ClaimSet holders_;                                  // The claims with a budget. Guarded by mutex_.
  ClaimSet waiters_;                                  // Guarded by mutex_.
  std::vector<std::function<void()>> pending_wakes_;  // Called once the mutex is released. Guarded by mutex_.
  uint64_t last_serial_ = 0;                          // Guarded by mutex_.
  bool is_polling_ = false;                           // Guarded by mutex_.
  int64_t limit_bytes_ = 0;                           // At the last pass. Guarded by mutex_.
  int64_t last_growth_ns_ = 0;                        // Guarded by mutex_.
  int64_t last_progress_ns_ = 0;  // When the front of the queue last moved. Guarded by mutex_.
  const Claim* bypasser_ =
      nullptr;  // Was served out of order during a stall, and has not ended. Guarded by mutex_.
  const Claim* exempt_claim_ =
      nullptr;                  // Leads, because the one that pins most cannot go on. Guarded by mutex_.
  int64_t last_bypass_ns_ = 0;  // Guarded by mutex_.
  int64_t last_victim_ns_ = 0;  // When FailAsDeadlocked was last called. Guarded by mutex_.
  // The last bypass that may have helped a holder to go on. Guarded by mutex_.
  int64_t last_relevant_bypass_ns_ = 0;
  uint64_t last_admission_serial_ = 0;  // Guarded by mutex_.
  int64_t major_bytes_ = 0;             // The budgets of the major claims. Guarded by mutex_.
  // An overdue waiter that only its overtakers keep waiting. Guarded by mutex_.
  const Claim* protected_claim_ = nullptr;
  // The last claim that has bypassed a protected one. Guarded by mutex_.
  const Claim* overtaker_ = nullptr;
  std::optional<int64_t> reclaim_start_ns_;  // Since when the host has asked for units. Guarded by mutex_.
};

}  // namespace tusker::memory
