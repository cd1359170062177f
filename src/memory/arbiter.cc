#include "memory/arbiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "memory/accountant.h"
#include "memory/arbiter_pass.h"

namespace tusker::memory {
namespace {

using Outcome = Claim::Outcome;

// Capacity also changes without an event of the arbiter, as when small statements end.
constexpr int64_t kPollIntervalNs = 10 * kMillisecond;
// A poll of thousands of waiters must leave the smallest size's CPU to the statements, and still repeat its
// reports before they expire.
constexpr int64_t kPollPauseFactor = 100;
constexpr int64_t kMaxPollIntervalNs = 80 * kMillisecond;
// Thousands of computes may wait for their host at once, and its answer triggers a review anyway.
constexpr int64_t kGrantPollIntervalNs = 250 * kMillisecond;
constexpr int64_t kInterruptionCheckIntervalNs = 50 * kMillisecond;
// An event looks only at the oldest waiters, so that its cost does not grow with the queue. A poll looks at
// all.
constexpr size_t kMaxWaitersPerEvent = 64;
constexpr size_t kAllWaiters = std::numeric_limits<size_t>::max();
// A host with room answers a request for a larger size well within this.
constexpr int64_t kGrowthTimeoutNs = 100 * kMillisecond;
// A statement that has waited this long asks the host for its whole need, or gives its memory to the host.
constexpr int64_t kHostTimeoutNs = 500 * kMillisecond;
// The share of the maximum that the leader cannot count on, if that is more than the bonus.
constexpr int64_t kPinnedShareDivisor = 16;
// The part of that share which is never granted. It is for the statements that send their first rows while
// they are small, which no rule admits, and that ask for a budget only when the rest has been granted.
constexpr int64_t kUngrantedShareBytes = kBonusBytes / 2;
// What a statement that waits with a stack keeps beside its pinned memory: the stack, and what it held when
// it was small.
constexpr int64_t kParkedStatementBytes = 2 * AccountScope::kMaxSmallBytes;
// A statement of an older transaction goes first, since others may wait for its locks. But it passes only
// those that became large at most this long before it.
constexpr int64_t kMaxHeadStartNs = 5 * kSecond;
// A plan and its operators' buffers take this much, and are no reason to buffer a whole result.
constexpr int64_t kMaxUnpinnedBytes = kMiB;
// Long enough for the size controller to return the allocator's free pages.
constexpr int64_t kPurgeTimeoutNs = 400 * kMillisecond;
// A smaller decrease of the fixed memory does not postpone a refusal.
constexpr int64_t kMinFixedDecreaseBytes = 64 * kKiB;

int64_t GetPinnedShareBytes(int64_t max_cap_bytes) {
  return std::max(kBonusBytes, max_cap_bytes / kPinnedShareDivisor);
}

// What the leader loses to a claim that pins `pinned_bytes`.
int64_t GetPinnedCostBytes(const Claim& claim, int64_t pinned_bytes) {
  const bool keeps_stack = pinned_bytes > AccountScope::kMaxSmallBytes ||
                           (claim.IsWaiting() && claim.IsParked() && !claim.CanRerun());
  return pinned_bytes + (keeps_stack ? kParkedStatementBytes : 0);
}

}  // namespace

Claim::Claim(Arbiter& own_arbiter, int64_t transaction_start_ns, uint64_t claim_serial)
    : arbiter(own_arbiter),
      start_ns(transaction_start_ns),
      order_ns(std::max(transaction_start_ns, io::GetMonotonicNs() - kMaxHeadStartNs)),
      serial(claim_serial) {}

Claim::~Claim() { arbiter.RemoveClaim(*this); }

void Claim::ThrowIfFailed() {
  if (failure) throw Error(*std::exchange(failure, std::nullopt));
}

// A wake callback takes its link's lock, so it runs after the arbiter's mutex has been released.
class Arbiter::Lock {
 public:
  explicit Lock(Arbiter& arbiter) : arbiter_(arbiter) { arbiter.mutex_.lock(); }
  ~Lock() {
    const auto wakes = std::exchange(arbiter_.pending_wakes_, {});
    arbiter_.mutex_.unlock();
    for (const auto& wake : wakes) wake();
  }

 private:
  Arbiter& arbiter_;
};

void Arbiter::StopPolling() {
  const std::lock_guard lock(poller_link_->mutex);
  poller_link_->arbiter = nullptr;
}

std::unique_ptr<Claim> Arbiter::CreateClaim(int64_t start_ns, int64_t held_bytes) {
  const Lock lock(*this);
  auto claim = std::make_unique<Claim>(*this, start_ns, ++last_serial_);
  SetHeldBytes(*claim, held_bytes);
  SetBudget(*claim, held_bytes);
  return claim;
}

void Arbiter::RemoveClaim(Claim& claim) {
  const Lock lock(*this);
  SetHeldBytes(claim, 0);
  SetBudget(claim, 0);
  for (const Claim** role : {&bypasser_, &protected_claim_, &overtaker_}) {
    if (*role == &claim) *role = nullptr;
  }
  Dispatch(kMaxWaitersPerEvent);
}

Outcome Arbiter::Extend(Claim& claim, BudgetRequest request, int64_t deadline_ns) {
  {
    const Lock lock(*this);
    Enqueue(claim, request);
    if (!claim.IsWaiting()) return claim.outcome;
  }
  std::unique_lock lock(mutex_);
  const absl::Cleanup leave_queue = [&]() {
    if (claim.IsWaiting()) EndWait(claim, Outcome::kRefused);
  };
  while (claim.IsWaiting()) {
    if (io::GetMonotonicNs() >= deadline_ns) return Outcome::kRefused;
    io::InterruptionScope::CheckInterruption();
    accountant_.CheckResumptionTimeout();
    AccountScope::TrimStackOnRequest();
    const io::WaitEventScope wait_event(io::WaitEvent::kMemory);
    claim.decided.WaitUntil(
        lock, io::GetMonotonicNs() +
                  (accountant_.IsAwaitingGrant() ? kGrantPollIntervalNs : kInterruptionCheckIntervalNs));
  }
  return claim.outcome;
}

bool Arbiter::TryExtend(Claim& claim, BudgetRequest request) {
  const Lock lock(*this);
  // The host's grant is left out: the charge itself asks for it.
  const int64_t fixed_bytes = accountant_.GetFixedBytes();
  const EarlierBudgets earlier = SumEarlierBudgets(fixed_bytes);
  const int64_t unavailable_bytes = Accountant::kFixedReserveBytes + fixed_bytes;
  const int64_t capacity_bytes =
      std::min({accountant_.GetCapBytes(), accountant_.GetAdmissionCapBytes() + earlier.admission_bytes,
                GetSharedCapBytes(earlier, claim)}) -
      unavailable_bytes;
  const int64_t own_cap_bytes =
      std::min(accountant_.GetAdmissionCapBytes(), accountant_.GetMaxCapBytes(claim.start_ns));
  claim.request = request;
  if (head_bytes_ > 0 || request.required_bytes > own_cap_bytes - unavailable_bytes ||
      MustDefer(claim, request.required_bytes, capacity_bytes) ||
      budget_bytes_ - claim.budget_bytes + request.required_bytes > capacity_bytes ||
      !IsRetentionSafe(claim, request.required_bytes, capacity_bytes, {})) {
    return false;
  }
  SetBudget(claim, request.required_bytes);
  return true;
}

bool Arbiter::TryPin(Claim& claim) {
  const Lock lock(*this);
  const int64_t pinned_bytes = std::min(claim.unspillable_bytes, claim.held_bytes.load());
  if (pinned_bytes <= claim.pinned_bytes + kMaxUnpinnedBytes) return true;
  if (!CanPin(claim, pinned_bytes, accountant_.GetMaxCapBytes(claim.start_ns), {})) return false;
  claim.request.retained_bytes = Claim::kAllBytes;
  claim.pinned_bytes = pinned_bytes;
  return true;
}

bool Arbiter::Admit(Claim& claim, BudgetRequest request, WaitCallbacks callbacks) {
  const Lock lock(*this);
  claim.promised_bytes = 0;
  SetBudget(claim, claim.held_bytes);
  if (bypasser_ == &claim && claim.budget_bytes == 0) bypasser_ = nullptr;
  claim.callbacks = {callbacks.is_interrupted, [] {}};
  Enqueue(claim, request);
  if (claim.IsWaiting()) {
    claim.callbacks = std::move(callbacks);
  } else if (claim.outcome != Outcome::kGranted) {
    pending_wakes_.push_back(std::move(callbacks.wake));
  }
  if (claim.outcome != Outcome::kGranted) claim.activity = Claim::Activity::kRunnable;
  return claim.outcome == Outcome::kGranted;
}

void Arbiter::Trim(Claim& claim, int64_t budget_bytes) {
  const Lock lock(*this);
  SetBudget(claim, std::min(budget_bytes, claim.budget_bytes.load()));
  claim.promised_bytes = std::min(claim.promised_bytes.load(), budget_bytes);
  Dispatch(kMaxWaitersPerEvent);
}

void Arbiter::RecordSpill() { last_spill_ns_ = io::GetMonotonicNs(); }

void Arbiter::Review() {
  const Lock lock(*this);
  Dispatch(kAllWaiters);
}

int Arbiter::CountRunningClaims() {
  const Lock lock(*this);
  return SummarizeHolders().running_count;
}

void Arbiter::Enqueue(Claim& claim, BudgetRequest request) {
  claim.request = request;
  claim.outcome = Outcome::kWaiting;
  claim.wait_start_ns = io::GetMonotonicNs();
  claim.too_large_since_ns.reset();
  if (waiters_.empty()) last_progress_ns_ = claim.wait_start_ns;
  waiters_.insert(&claim);
  ++waiter_count_;
  Dispatch(kMaxWaitersPerEvent);
  if (!waiters_.empty() && !std::exchange(is_polling_, true)) StartPoller();
}

void Arbiter::StartPoller() {
  io::EventLoop::GetCurrent()->SpawnFiber([link = poller_link_] {
    for (int64_t interval_ns = kPollIntervalNs;;) {
      io::SleepFor(interval_ns);
      const std::lock_guard lock(link->mutex);
      const int64_t start_ns = io::GetMonotonicNs();
      if (link->arbiter == nullptr || !link->arbiter->Poll()) return;
      interval_ns = link->arbiter->accountant_.IsAwaitingGrant()
                        ? kGrantPollIntervalNs
                        : std::clamp((io::GetMonotonicNs() - start_ns) * kPollPauseFactor, kPollIntervalNs,
                                     kMaxPollIntervalNs);
    }
  });
}

bool Arbiter::Poll() {
  const Lock lock(*this);
  Dispatch(kAllWaiters);
  is_polling_ = !waiters_.empty();
  return is_polling_;
}

void Arbiter::Dispatch(size_t max_waiter_count) {
  if (waiters_.empty()) {
    missing_bytes_ = head_bytes_ = required_cap_bytes_ = 0;
    has_many_pinned_waiters_ = false;
    reclaim_start_ns_.reset();
    protected_claim_ = nullptr;
    return;
  }
  Pass pass = BeginPass();
  pass.is_complete = waiters_.size() <= max_waiter_count;
  std::vector<Claim*> claims(std::min(waiters_.size(), max_waiter_count));
  std::copy_n(waiters_.begin(), claims.size(), claims.begin());
  // All of those may be waiting for a younger holder that cannot be rerun.
  std::copy_if(holders_.upper_bound(claims.back()), holders_.end(), std::back_inserter(claims),
               [](const Claim* holder) { return holder->IsWaiting() && !holder->CanRerun(); });
  for (Claim* claim : claims) DecideRequest(pass, *claim);
  if (max_waiter_count == kAllWaiters) UpdateProtectedClaim(pass);
  head_bytes_ = pass.head != nullptr ? pass.head->request.required_bytes : 0;
  const int64_t pinned_waiter_count = std::ranges::count_if(pass.blocked_claims, [](const Claim* claim) {
    return !claim->CanRerun() && (claim->IsParked() || claim->is_resuming);
  });
  has_many_pinned_waiters_ = pinned_waiter_count * kParkedStatementBytes >=
                             GetPinnedShareBytes(accountant_.GetMaxCapBytes(pass.now_ns)) / 4;
  if (pass.is_complete) {
    missing_bytes_ = pass.missing_bytes;
    const bool is_stalled = pass.front_cap_bytes > 0 && SummarizeHolders().running_count == 0;
    required_cap_bytes_ = is_stalled ? pass.front_cap_bytes : pass.oversized_cap_bytes;
  }
  if (pass.blocked_claims.empty()) return;
  if (pass.should_fail_excess_waiters) {
    for (Claim* claim : ListExcessWaiters()) FailAsDeadlocked(*claim);
    return;
  }
  if (pass.should_rerun_after_output) {
    for (Claim* claim : std::vector(waiters_.begin(), waiters_.end())) {
      if (claim->request.can_rerun_after_output) FailAsDeadlocked(*claim);
    }
    return;
  }
  RerunWaiters(pass);
  if (!pass.has_moved) ResolveStall(pass);
  accountant_.ReportShortage(GetUnusedBytes() + pass.missing_bytes);
}

Arbiter::Pass Arbiter::BeginPass() {
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t limit_bytes = accountant_.GetLimitBytes();
  if (limit_bytes > std::exchange(limit_bytes_, limit_bytes)) last_growth_ns_ = now_ns;
  reclaim_start_ns_ =
      accountant_.IsHostReclaiming() ? std::optional(reclaim_start_ns_.value_or(now_ns)) : std::nullopt;
  const int64_t fixed_bytes = accountant_.GetFixedBytes();
  const EarlierBudgets earlier = SumEarlierBudgets(fixed_bytes);
  const int64_t admission_cap_bytes = accountant_.GetAdmissionCapBytes() + earlier.admission_bytes;
  return {now_ns, fixed_bytes, limit_bytes,
          std::min(limit_bytes, admission_cap_bytes - Accountant::kFixedReserveBytes), earlier};
}

Arbiter::EarlierBudgets Arbiter::SumEarlierBudgets(int64_t fixed_bytes) const {
  const int64_t max_cap_bytes = accountant_.max_cap_bytes_;
  const int64_t admission_cap_bytes = accountant_.admission_cap_bytes_;
  const bool exceeds_maximum = accountant_.GetCapBytes() > max_cap_bytes;
  const bool exceeds_admission = accountant_.GetCapBytes() > admission_cap_bytes;
  EarlierBudgets earlier;
  if (!(exceeds_maximum || exceeds_admission) || IsMutationEnabled("charge_earlier_budgets_to_new_work"))
    return earlier;
  for (const Claim* holder : holders_) {
    if (holder->IsWaiting() || !holder->IsMajor()) continue;
    if (exceeds_admission && holder->start_ns <= accountant_.admission_lowered_ns_)
      earlier.admission_bytes += holder->budget_bytes;
    const int64_t cap_bytes = exceeds_maximum ? accountant_.GetMaxCapBytes(holder->start_ns) : 0;
    if (cap_bytes <= max_cap_bytes) continue;
    earlier.maximum_bytes += holder->budget_bytes;
    earlier.highest_cap_bytes = std::max(earlier.highest_cap_bytes, cap_bytes);
  }
  // Smaller ones leave room, and later statements must not delay the shrink in their name.
  const auto get_half_capacity = [&](int64_t cap_bytes) {
    return (cap_bytes - Accountant::kFixedReserveBytes - fixed_bytes) / 2;
  };
  if (earlier.maximum_bytes <= get_half_capacity(max_cap_bytes)) earlier.maximum_bytes = 0;
  if (earlier.admission_bytes <= get_half_capacity(admission_cap_bytes)) earlier.admission_bytes = 0;
  return earlier;
}

int64_t Arbiter::GetSharedCapBytes(const EarlierBudgets& earlier, const Claim& claim) const {
  const int64_t cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  return std::max(cap_bytes, std::min(cap_bytes + earlier.maximum_bytes, earlier.highest_cap_bytes));
}

void Arbiter::DecideRequest(Pass& pass, Claim& claim) {
  if (!claim.IsParked() && claim.callbacks.is_interrupted()) return EndWait(claim, Outcome::kRefused);
  if (RefuseIfTooLarge(pass, claim)) return;
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t shared_cap_bytes = GetSharedCapBytes(pass.earlier_budgets, claim);
  const int64_t capacity_bytes =
      std::min(pass.admission_limit_bytes, shared_cap_bytes - Accountant::kFixedReserveBytes) -
      pass.fixed_bytes;
  const int64_t limit_bytes =
      std::min(pass.admission_limit_bytes, max_cap_bytes - Accountant::kFixedReserveBytes);
  const int64_t target_bytes =
      std::max({claim.request.required_bytes, claim.budget_bytes.load(),
                std::min(claim.request.desired_bytes,
                         std::max(limit_bytes - pass.fixed_bytes, AccountScope::kMaxSmallBytes))});
  const int64_t added_bytes = target_bytes - claim.budget_bytes;
  // The minor claims that have passed it stay within the pinned share and within the bonus.
  const bool is_only_major = &claim == protected_claim_ && target_bytes > Claim::kMaxMinorBytes &&
                             major_bytes_ == (claim.IsMajor() ? claim.budget_bytes.load() : 0);
  const bool fits = !claim.too_large_since_ns && Fits(claim, target_bytes, capacity_bytes, is_only_major);
  claim.is_deferred = !claim.request.is_spilling && MustDefer(claim, target_bytes, capacity_bytes);
  // The head can get the memory of a claim that cannot be rerun only by letting that claim finish.
  const bool is_in_order =
      !claim.is_deferred && (pass.head == nullptr || added_bytes <= pass.backfill_bytes ||
                             (!claim.CanRerun() && claim.budget_bytes > 0) || claim.request.is_spilling);
  const auto check_safety = [&](int64_t& min_unsafe_bytes, const auto& is_safe) {
    if (is_only_major || claim.request.is_spilling) return true;
    if (claim.budget_bytes > 0 || claim.CanRerun()) return is_safe();
    if (target_bytes < min_unsafe_bytes && !is_safe()) min_unsafe_bytes = target_bytes;
    return target_bytes < min_unsafe_bytes;
  };
  const bool is_pinnable = !fits || !is_in_order || check_safety(pass.min_unpinnable_bytes, [&]() {
    return IsPinningSafe(claim, target_bytes, max_cap_bytes, {});
  });
  if (!is_pinnable) {
    // It waits for its turn. A larger size would not help, but lock waiters must see the shortage.
    pass.blocked_claims.push_back(&claim);
    pass.missing_bytes = std::max<int64_t>(pass.missing_bytes, 1);
    pass.is_at_front = false;
    return;
  }
  const bool is_safe = !fits || !is_in_order || check_safety(pass.min_unretainable_bytes, [&]() {
    return IsRetentionSafe(claim, target_bytes, capacity_bytes, {});
  });
  if (fits && is_in_order && is_safe) {
    pass.backfill_bytes -= added_bytes;
    if (pass.is_at_front) last_progress_ns_ = pass.now_ns;
    pass.has_moved |= pass.is_at_front;
    return Grant(claim, target_bytes);
  }

  pass.blocked_claims.push_back(&claim);
  // Retained memory may fill only half of the capacity, so for it the capacity has to grow by twice as much.
  if (!is_safe)
    pass.missing_bytes = std::max(pass.missing_bytes, capacity_bytes - budget_bytes_) + added_bytes;
  pass.missing_bytes += added_bytes;
  accountant_.RequestCap(
      Accountant::kFixedReserveBytes + pass.fixed_bytes + budget_bytes_ + pass.missing_bytes,
      shared_cap_bytes);
  // A claim that only a larger size can hold blocks nobody: the host may never grant that size.
  const bool is_oversized = target_bytes + accountant_.GetPermanentBytes() > limit_bytes;
  if (pass.now_ns - claim.wait_start_ns >= kHostTimeoutNs) {
    const int64_t base_bytes = Accountant::kFixedReserveBytes + pass.fixed_bytes;
    if (pass.front_cap_bytes == 0)
      pass.front_cap_bytes = std::min(base_bytes + budget_bytes_ + pass.missing_bytes, shared_cap_bytes);
    if (is_oversized && pass.oversized_cap_bytes == 0)
      pass.oversized_cap_bytes = std::min(base_bytes + target_bytes, max_cap_bytes);
  }
  if (is_oversized) return;
  pass.is_at_front = false;
  if (pass.head != nullptr || fits || claim.is_deferred) return;
  pass.head = &claim;
  pass.backfill_bytes = capacity_bytes - target_bytes;
  for (auto younger = holders_.upper_bound(&claim); younger != holders_.end(); ++younger) {
    pass.backfill_bytes -= (*younger)->budget_bytes;
  }
}

bool Arbiter::Fits(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes, bool has_bonus) const {
  const int64_t other_bytes = budget_bytes_ - claim.budget_bytes;
  has_bonus |= other_bytes <= kMaxBytesBesideBonus;
  return other_bytes + target_bytes <= capacity_bytes + (has_bonus ? kBonusBytes : 0);
}

bool Arbiter::RefuseIfTooLarge(Pass& pass, Claim& claim) {
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t spare_bytes = max_cap_bytes - Accountant::kFixedReserveBytes - claim.request.required_bytes;
  const bool exceeds_maximum =
      spare_bytes < accountant_.GetPermanentBytes() && claim.request.required_bytes > kBonusBytes;
  if (!exceeds_maximum && spare_bytes + kBonusBytes >= pass.fixed_bytes) {
    claim.too_large_since_ns.reset();
    return false;
  }
  if (spare_bytes >= Accountant::kMinBufferPoolBytes) {
    if (claim.request.required_bytes + Accountant::kFixedReserveBytes + Accountant::kMinBufferPoolBytes <=
        accountant_.configured_max_cap_bytes_) {
      accountant_.displaced_statement_bytes_.Report(claim.request.required_bytes);
    }
    // Short statements and open transactions may still end. Even the permanent memory includes the
    // allocator's free pages, and what running statements have allocated without a reservation.
    // So the timeout restarts with each new minimum of that memory.
    if (!claim.too_large_since_ns || pass.fixed_bytes <= claim.min_fixed_bytes - kMinFixedDecreaseBytes) {
      claim.too_large_since_ns = pass.now_ns;
      claim.min_fixed_bytes = pass.fixed_bytes;
    }
    // Paused statements count too until they have spilled, and a deadlock's victims until they have unwound.
    const HolderSummary holders = exceeds_maximum ? SummarizeHolders() : HolderSummary();
    const bool is_certain = exceeds_maximum && holders.running_count == 0 && holders.client_paced_bytes == 0;
    const int64_t victim_ns = IsMutationEnabled("refuse_before_victims_unwind") ? 0 : last_victim_ns_;
    if (pass.now_ns - std::max({*claim.too_large_since_ns, last_spill_ns_.load(), victim_ns}) <
        (is_certain ? kPurgeTimeoutNs : kDeadlockTimeoutNs))
      return false;
    if (!claim.CanRerun() && !ListExcessWaiters().empty()) {
      pass.should_fail_excess_waiters = true;
      claim.too_large_since_ns = pass.now_ns;
      return false;
    }
    // Waiters that cannot be undone may hold what it lacks, and wait for it in turn. Each has a stack and
    // output beside its budget.
    const int64_t rerunnable_count = std::ranges::count_if(waiters_, [&](const Claim* waiter) {
      return waiter != &claim && waiter->request.can_rerun_after_output;
    });
    if (rerunnable_count > 0 &&
        spare_bytes + rerunnable_count * 2 * kParkedStatementBytes >= accountant_.GetPermanentBytes()) {
      pass.should_rerun_after_output = true;
      claim.too_large_since_ns = pass.now_ns;
      return false;
    }
    if (claim.request.can_rerun_after_output && holders_.size() > 1) {
      EndWait(claim, Outcome::kRerun);
      return true;
    }
  }
  claim.failure =
      Error(sqlstate::kOutOfMemory,
            fmt::format("out of memory: {} bytes for the statement do not fit the cap at max_units "
                        "({} bytes, of which the database's other state needs {})",
                        claim.request.required_bytes, max_cap_bytes,
                        pass.fixed_bytes + Accountant::kFixedReserveBytes));
  if (max_cap_bytes < accountant_.max_cap_bytes_)
    claim.failure->hint = "The budget of the database's host is below max_units. Move it to a larger host.";
  EndWait(claim, Outcome::kRefused);
  return true;
}

// The claim that retains most is exempt, so it can always reach at least half of the capacity and finish.
bool Arbiter::IsRetentionSafe(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes,
                              const HolderFilter& filter) const {
  if (claim.CanRerun() || &claim == exempt_claim_ ||
      budget_bytes_ - claim.budget_bytes <= std::max(capacity_bytes / 2, kMaxBytesBesideBonus))
    return true;
  int64_t other_bytes = 0;
  int64_t largest_other_bytes = 0;
  for (const Claim* holder : holders_) {
    if (holder == &claim || filter.IsOvertaker(*holder)) continue;
    // A statement that has paused for its client has sent output, so it can no longer be rerun.
    const bool is_paused = !holder->IsWaiting() && holder->activity == Claim::Activity::kAwaitingClient;
    const int64_t retained_bytes =
        is_paused ? holder->budget_bytes.load()
                  : std::max<int64_t>(holder->GetRetainedBytes() - holder->GetSwappableBytes(), 0);
    if (filter.stalled_since_ns && !holder->IsWaiting() && holder->wait_end_ns <= *filter.stalled_since_ns) {
      capacity_bytes -= retained_bytes;
      continue;
    }
    other_bytes += retained_bytes;
    largest_other_bytes = std::max(largest_other_bytes, retained_bytes);
  }
  return claim.budget_bytes >= largest_other_bytes ||
         other_bytes + target_bytes - std::max(target_bytes, largest_other_bytes) <= capacity_bytes / 2;
}

bool Arbiter::IsPinningSafe(const Claim& claim, int64_t target_bytes, int64_t max_cap_bytes,
                            const HolderFilter& filter) const {
  return claim.CanRerun() ||
         CanPin(claim, claim.pinned_bytes + target_bytes - claim.budget_bytes, max_cap_bytes, filter);
}

// Needs are not known in advance, so the leader, which is exempt, may need nearly everything.
bool Arbiter::CanPin(const Claim& claim, int64_t pinned_bytes, int64_t max_cap_bytes,
                     const HolderFilter& filter) const {
  int64_t limit_bytes = GetPinnedShareBytes(max_cap_bytes) - kUngrantedShareBytes;
  // Statements that grow until they wait must leave room for short messages.
  if (pinned_bytes > limit_bytes / 8) limit_bytes -= limit_bytes / 4;
  if (&claim == exempt_claim_ ||
      budget_bytes_ - claim.budget_bytes + std::ssize(holders_) * kParkedStatementBytes <= limit_bytes ||
      IsMutationEnabled("unbounded_pinned_memory")) {
    return true;
  }
  int64_t highest_rank = 0;
  int64_t leader_bytes = 0;
  int64_t other_bytes = 0;
  for (const Claim* holder : holders_) {
    if (holder == &claim || filter.IsOvertaker(*holder)) continue;
    if (!holder->IsWaiting()) {
      const Claim::Activity activity = holder->activity;
      const bool is_small =
          activity == Claim::Activity::kRunning && holder->budget_bytes <= AccountScope::kMaxSmallBytes;
      const bool is_idle = activity >= Claim::Activity::kAwaitingClient && filter.stalled_since_ns &&
                           holder->wait_end_ns <= *filter.stalled_since_ns;
      if (is_small || is_idle) continue;
    }
    const int64_t cost_bytes =
        GetPinnedCostBytes(*holder, std::max<int64_t>(holder->pinned_bytes - holder->GetSwappableBytes(), 0));
    other_bytes += cost_bytes;
    if (GetRank(*holder) > highest_rank) {
      highest_rank = GetRank(*holder);
      leader_bytes = cost_bytes;
    }
  }
  if (claim.pinned_bytes >= highest_rank) return true;
  if (pinned_bytes <= highest_rank) other_bytes += GetPinnedCostBytes(claim, pinned_bytes) - leader_bytes;
  return other_bytes <= limit_bytes;
}

std::vector<Claim*> Arbiter::ListExcessWaiters() const {
  int64_t share_bytes = GetPinnedShareBytes(accountant_.GetMaxCapBytes(io::GetMonotonicNs()));
  std::vector<Claim*> claims;
  // The share goes first to those that would fail instead of being rerun.
  for (const bool can_rerun_after_output : {false, true}) {
    for (Claim* claim : waiters_) {
      if (claim->request.can_rerun_after_output == can_rerun_after_output && claim->IsParked() &&
          !claim->CanRerun() && claim->budget_bytes <= kParkedStatementBytes &&
          (share_bytes -= kParkedStatementBytes) < kUngrantedShareBytes) {
        claims.push_back(claim);
      }
    }
  }
  return claims;
}

bool Arbiter::ExpectsGrowth(const Pass& pass, const Claim& claim) const {
  return pass.limit_bytes + Accountant::kFixedReserveBytes < GetSharedCapBytes(pass.earlier_budgets, claim) &&
         pass.now_ns - std::max(claim.wait_start_ns, last_growth_ns_) < kGrowthTimeoutNs;
}

// Of the waiters that can be rerun, only one keeps its memory and its stack, unless the host needs them.
void Arbiter::RerunWaiters(Pass& pass) {
  if (IsMutationEnabled("never_rerun_statements")) return;
  for (Claim* claim : pass.blocked_claims) {
    const bool is_first = pass.is_at_front ? claim == pass.blocked_claims.front() : claim == pass.head;
    const bool is_spared = (is_first || claim == bypasser_) &&
                           (!reclaim_start_ns_ || pass.now_ns - claim->wait_start_ns < kHostTimeoutNs);
    if (is_spared || !claim->IsParked() || !claim->CanRerun()) continue;
    if (ExpectsGrowth(pass, *claim)) continue;
    EndWait(*claim, Outcome::kRerun);
    pass.has_moved = true;
  }
}

void Arbiter::Grant(Claim& claim, int64_t budget_bytes) {
  claim.unspillable_bytes += budget_bytes - claim.budget_bytes;
  if (!claim.CanRerun()) claim.pinned_bytes += budget_bytes - claim.budget_bytes;
  SetBudget(claim, budget_bytes);
  if (!claim.IsParked()) {
    claim.promised_bytes = budget_bytes;
    claim.admitted_bytes = claim.request.required_bytes;
  }
  EndWait(claim, Outcome::kGranted);
}

void Arbiter::EndWait(Claim& claim, Outcome outcome) {
  waiter_count_ -= static_cast<int>(waiters_.erase(&claim));
  claim.outcome = outcome;
  claim.wait_end_ns = io::GetMonotonicNs();
  claim.earlier_wait_ns += claim.wait_end_ns - claim.wait_start_ns;
  if (claim.IsParked()) return claim.decided.NotifyOne();
  pending_wakes_.push_back(std::exchange(claim.callbacks, {}).wake);
}

void Arbiter::SetBudget(Claim& claim, int64_t bytes) {
  const int64_t old_bytes = claim.budget_bytes.exchange(bytes);
  budget_bytes_ += bytes - old_bytes;
  const bool was_major = old_bytes > Claim::kMaxMinorBytes;
  major_bytes_ += (claim.IsMajor() ? bytes : 0) - (was_major ? old_bytes : 0);
  if (claim.IsMajor() && !was_major) claim.admission_serial = ++last_admission_serial_;
  claim.unspillable_bytes = std::min(claim.unspillable_bytes, bytes);
  claim.pinned_bytes = std::min(claim.pinned_bytes, claim.GetRetainedBytes());
  if (old_bytes == 0 && bytes > 0) holders_.insert(&claim);
  if (old_bytes > 0 && bytes == 0) holders_.erase(&claim);
  if (bytes == 0 && exempt_claim_ == &claim) exempt_claim_ = nullptr;
}

}  // namespace tusker::memory
