#include "memory/arbiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "memory/accountant.h"

namespace tusker::memory {
namespace {

using Outcome = Claim::Outcome;

// Capacity also changes without an event of the arbiter, as when small statements end.
constexpr int64_t kPollIntervalNs = 10 * kMillisecond;
// Thousands of computes may wait for their host at once, and its answer triggers a review anyway.
constexpr int64_t kGrantPollIntervalNs = 250 * kMillisecond;
constexpr int64_t kInterruptionCheckIntervalNs = 50 * kMillisecond;
// An event looks only at the oldest waiters, so that its cost does not grow with the queue. A poll looks at
// all.
constexpr size_t kMaxWaitersPerEvent = 64;
constexpr size_t kAllWaiters = std::numeric_limits<size_t>::max();
// A host with room answers a request for a larger size well within this.
constexpr int64_t kGrowthTimeoutNs = 100 * kMillisecond;
// The only large statement may use the room that is kept for small ones. So whether it fits alone does not
// depend on the log buffer and the plans, and it can run while open transactions fill the cap.
constexpr int64_t kSoleClaimBonusBytes = Accountant::kMinBufferPoolBytes / 2 - 128 * kKiB;
// Long enough for the size controller to return the allocator's free pages.
constexpr int64_t kPurgeTimeoutNs = 400 * kMillisecond;
// How long the front of the queue may stand still before one waiter is served out of order.
constexpr int64_t kRunningStallNs = 2 * kSecond;
constexpr int64_t kIdleStallNs = 500 * kMillisecond;
constexpr int64_t kDeadlockTimeoutNs = 10 * kSecond;

}  // namespace

Claim::~Claim() { arbiter.RemoveClaim(*this); }

void Claim::ThrowIfFailed() {
  if (failure) throw Error(*std::exchange(failure, std::nullopt));
}

// A wake callback takes its link's lock, so it runs after the arbiter's mutex has been released.
class Arbiter::Lock {
 public:
  explicit Lock(Arbiter& arbiter) : arbiter_(arbiter) { lock(); }
  ~Lock() { unlock(); }

  void lock() { arbiter_.mutex_.lock(); }
  void unlock() {
    const auto wakes = std::exchange(arbiter_.pending_wakes_, {});
    arbiter_.mutex_.unlock();
    for (const auto& wake : wakes) wake();
  }

 private:
  Arbiter& arbiter_;
};

// One walk over the waiters, from the oldest.
struct Arbiter::Pass {
  int64_t now_ns;
  int64_t fixed_bytes;            // All that is not for large statements.
  int64_t limit_bytes;            // Of the present size and grant.
  int64_t admission_limit_bytes;  // Lower while the host wants units back.

  Claim* head = nullptr;       // The oldest waiter that fits the size, but not beside the other budgets.
  int64_t backfill_bytes = 0;  // What younger claims can take without delaying `head`.
  bool is_at_front = true;     // No waiter that fits the size has been passed over.
  bool has_moved = false;      // Some decision of this pass will release memory or has used it.
  int64_t missing_bytes = 0;
  std::vector<Claim*> blocked_claims;
};

// The holders that are not waiting for memory.
struct Arbiter::HolderSummary {
  int running_count = 0;
  int idle_count = 0;
  int64_t client_paced_bytes = 0;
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
  if (bypasser_ == &claim) bypasser_ = nullptr;
  Dispatch(kMaxWaitersPerEvent);
}

Outcome Arbiter::Extend(Claim& claim, BudgetRequest request) {
  {
    const Lock lock(*this);
    Enqueue(claim, request);
    if (!claim.IsWaiting()) return claim.outcome;
  }
  std::unique_lock lock(mutex_);
  const absl::Cleanup leave_queue = [&] {
    if (claim.IsWaiting()) EndWait(claim, Outcome::kRefused);
  };
  while (claim.IsWaiting()) {
    io::InterruptionScope::CheckInterruption();
    claim.decided.WaitUntil(
        lock, io::GetMonotonicNs() +
                  (accountant_.IsAwaitingGrant() ? kGrantPollIntervalNs : kInterruptionCheckIntervalNs));
  }
  return claim.outcome;
}

bool Arbiter::TryExtend(Claim& claim, BudgetRequest request) {
  const Lock lock(*this);
  // The host's grant is left out: the charge itself asks for it.
  const int64_t capacity_bytes =
      std::min(accountant_.GetAdmissionCapBytes(), accountant_.GetMaxCapBytes(claim.start_ns)) -
      Accountant::kFixedReserveBytes - accountant_.GetFixedBytes();
  claim.request = request;
  if (head_bytes_ > 0 || budget_bytes_ - claim.budget_bytes + request.required_bytes > capacity_bytes ||
      !IsRetentionSafe(claim, request.required_bytes, capacity_bytes)) {
    return false;
  }
  SetBudget(claim, request.required_bytes);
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
  return claim.outcome == Outcome::kGranted;
}

void Arbiter::Trim(Claim& claim, int64_t budget_bytes) {
  const Lock lock(*this);
  SetBudget(claim, std::min(budget_bytes, claim.budget_bytes.load()));
  Dispatch(kMaxWaitersPerEvent);
}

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
  Dispatch(kMaxWaitersPerEvent);
  if (!waiters_.empty() && !std::exchange(is_polling_, true)) StartPoller();
}

void Arbiter::StartPoller() {
  io::EventLoop::GetCurrent()->SpawnFiber([link = poller_link_] {
    for (int64_t interval_ns = kPollIntervalNs;;) {
      io::SleepFor(interval_ns);
      const std::lock_guard lock(link->mutex);
      if (link->arbiter == nullptr || !link->arbiter->Poll()) return;
      interval_ns = link->arbiter->accountant_.IsAwaitingGrant() ? kGrantPollIntervalNs : kPollIntervalNs;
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
    missing_bytes_ = head_bytes_ = 0;
    return;
  }
  const bool is_complete = waiters_.size() <= max_waiter_count;
  Pass pass = BeginPass();
  std::vector<Claim*> claims(std::min(waiters_.size(), max_waiter_count));
  std::copy_n(waiters_.begin(), claims.size(), claims.begin());
  for (Claim* claim : claims) DecideRequest(pass, *claim);
  head_bytes_ = pass.head != nullptr ? pass.head->request.required_bytes : 0;
  if (is_complete) missing_bytes_ = pass.missing_bytes;
  if (pass.blocked_claims.empty()) return;
  PreemptWaiters(pass);
  if (!pass.has_moved) ResolveStall(pass);
  accountant_.ReportShortage(GetUnusedBytes() + pass.missing_bytes);
}

Arbiter::Pass Arbiter::BeginPass() {
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t limit_bytes = accountant_.GetLimitBytes();
  if (limit_bytes > std::exchange(limit_bytes_, limit_bytes)) last_growth_ns_ = now_ns;
  return {now_ns, accountant_.GetFixedBytes(), limit_bytes,
          std::min(limit_bytes, accountant_.GetAdmissionCapBytes() - Accountant::kFixedReserveBytes)};
}

void Arbiter::DecideRequest(Pass& pass, Claim& claim) {
  if (!claim.IsParked() && claim.callbacks.is_interrupted()) return EndWait(claim, Outcome::kRefused);
  if (RefuseIfTooLarge(pass, claim)) return;
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t limit_bytes =
      std::min(pass.admission_limit_bytes, max_cap_bytes - Accountant::kFixedReserveBytes);
  const int64_t capacity_bytes = limit_bytes - pass.fixed_bytes;
  const int64_t target_bytes = std::max({claim.request.required_bytes, claim.budget_bytes.load(),
                                         std::min(claim.request.desired_bytes, capacity_bytes)});
  const int64_t added_bytes = target_bytes - claim.budget_bytes;
  const bool fits = !claim.too_large_since_ns && Fits(claim, target_bytes, capacity_bytes);
  // The head can get the memory of a claim that cannot restart only by letting that claim finish.
  const bool is_in_order = pass.head == nullptr || added_bytes <= pass.backfill_bytes ||
                           (!claim.CanRestart() && claim.budget_bytes > 0);
  const bool is_safe = !fits || !is_in_order || IsRetentionSafe(claim, target_bytes, capacity_bytes);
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
      Accountant::kFixedReserveBytes + pass.fixed_bytes + budget_bytes_ + pass.missing_bytes, max_cap_bytes);
  // A claim that only a larger size can hold blocks nobody: the host may never grant that size.
  if (target_bytes + accountant_.GetPermanentBytes() > limit_bytes) return;
  pass.is_at_front = false;
  if (pass.head != nullptr || fits) return;
  pass.head = &claim;
  pass.backfill_bytes = capacity_bytes - target_bytes;
  for (auto younger = holders_.upper_bound(&claim); younger != holders_.end(); ++younger) {
    pass.backfill_bytes -= (*younger)->budget_bytes;
  }
}

bool Arbiter::Fits(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes) const {
  const int64_t other_bytes = budget_bytes_ - claim.budget_bytes;
  return other_bytes + target_bytes <= capacity_bytes + (other_bytes == 0 ? kSoleClaimBonusBytes : 0);
}

bool Arbiter::RefuseIfTooLarge(const Pass& pass, Claim& claim) {
  const int64_t max_cap_bytes = accountant_.GetMaxCapBytes(claim.start_ns);
  const int64_t spare_bytes = max_cap_bytes - Accountant::kFixedReserveBytes - claim.request.required_bytes;
  const bool exceeds_maximum =
      spare_bytes < accountant_.GetPermanentBytes() && claim.request.required_bytes > kSoleClaimBonusBytes;
  if (!exceeds_maximum && spare_bytes + kSoleClaimBonusBytes >= pass.fixed_bytes) {
    claim.too_large_since_ns.reset();
    return false;
  }
  if (spare_bytes >= Accountant::kMinBufferPoolBytes) {
    // Short statements and open transactions may still end. Even the permanent memory includes the
    // allocator's free pages, and what running statements have allocated without a reservation.
    if (!claim.too_large_since_ns) claim.too_large_since_ns = pass.now_ns;
    const bool is_certain = exceeds_maximum && SummarizeHolders().running_count == 0;
    if (pass.now_ns - *claim.too_large_since_ns < (is_certain ? kPurgeTimeoutNs : kDeadlockTimeoutNs))
      return false;
  }
  claim.failure =
      Error(sqlstate::kOutOfMemory,
            fmt::format("out of memory: {} bytes for the statement do not fit the cap at max_units "
                        "({} bytes, of which the database's other state needs {})",
                        claim.request.required_bytes, max_cap_bytes,
                        pass.fixed_bytes + Accountant::kFixedReserveBytes));
  EndWait(claim, Outcome::kRefused);
  return true;
}

// The claim that retains most is exempt, so it can always reach at least half of the capacity and finish.
bool Arbiter::IsRetentionSafe(const Claim& claim, int64_t target_bytes, int64_t capacity_bytes,
                              std::optional<int64_t> stalled_since_ns) const {
  if (claim.CanRestart() || budget_bytes_ - claim.budget_bytes <= capacity_bytes / 2 ||
      IsMutationEnabled("unbounded_retained_memory")) {
    return true;
  }
  int64_t other_bytes = 0;
  int64_t largest_other_bytes = 0;
  for (const Claim* holder : holders_) {
    if (holder == &claim) continue;
    // A statement that has paused for its client has sent output, so it can no longer restart.
    const bool is_paused = !holder->IsWaiting() && holder->activity == Claim::Activity::kAwaitingClient;
    const int64_t retained_bytes = is_paused ? holder->budget_bytes.load() : holder->GetRetainedBytes();
    if (stalled_since_ns && !holder->IsWaiting() && holder->wait_end_ns <= *stalled_since_ns) {
      capacity_bytes -= retained_bytes;
      continue;
    }
    other_bytes += retained_bytes;
    largest_other_bytes = std::max(largest_other_bytes, retained_bytes);
  }
  return claim.budget_bytes >= largest_other_bytes ||
         other_bytes + target_bytes - std::max(target_bytes, largest_other_bytes) <= capacity_bytes / 2;
}

bool Arbiter::ExpectsGrowth(const Pass& pass, const Claim& claim) const {
  return pass.limit_bytes + Accountant::kFixedReserveBytes < accountant_.GetMaxCapBytes(claim.start_ns) &&
         pass.now_ns - std::max(claim.wait_start_ns, last_growth_ns_) < kGrowthTimeoutNs;
}

// Of the waiters that can restart, only one keeps its memory and its stack.
void Arbiter::PreemptWaiters(Pass& pass) {
  if (IsMutationEnabled("never_preempt_statements")) return;
  for (Claim* claim : pass.blocked_claims) {
    const bool is_spared = pass.is_at_front ? claim == pass.blocked_claims.front() : claim == pass.head;
    if (is_spared || !claim->IsParked() || !claim->CanRestart() || claim == bypasser_) continue;
    if (ExpectsGrowth(pass, *claim)) continue;
    EndWait(*claim, Outcome::kPreempted);
    pass.has_moved = true;
  }
}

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
  if (is_stalled && pass.now_ns - last_progress_ns_ >= kRunningStallNs) {
    // A client that has stopped sending loses the promise for the rest of its message.
    for (Claim* holder : std::vector(holders_.begin(), holders_.end())) {
      if (holder->IsWaiting() || holder->activity != Claim::Activity::kAwaitingClient) continue;
      if (holder->promised_bytes.exchange(0) > 0) SetBudget(*holder, holder->held_bytes);
    }
  }
  if (!is_stalled && bypasser_ == nullptr) return;
  // Those that retain memory come first, because their end frees it.
  std::vector<Claim*> candidates = pass.blocked_claims;
  std::stable_partition(candidates.begin(), candidates.end(),
                        [](const Claim* claim) { return claim->budget_bytes > 0; });
  const int64_t capacity_bytes = pass.limit_bytes - pass.fixed_bytes;
  for (Claim* claim : candidates) {
    if (claim->too_large_since_ns || (!is_stalled && claim != bypasser_)) continue;
    const int64_t target_bytes = std::max(claim->request.required_bytes, claim->budget_bytes.load());
    const int64_t max_capacity_bytes =
        accountant_.GetMaxCapBytes(claim->start_ns) - Accountant::kFixedReserveBytes - pass.fixed_bytes;
    if (!Fits(*claim, target_bytes, capacity_bytes) ||
        !IsRetentionSafe(*claim, target_bytes, std::min(capacity_bytes, max_capacity_bytes),
                         pass.now_ns - stall_ns)) {
      if (claim == bypasser_) bypasser_ = nullptr;
      continue;
    }
    CountRarePath("memory.stalled_queue_bypassed");
    if (std::exchange(bypasser_, claim) != claim) last_bypass_ns_ = pass.now_ns;
    return Grant(*claim, target_bytes);
  }
  if (!is_stalled || holders.running_count > 0) return;
  BreakDeadlock(pass, holders);
}

void Arbiter::BreakDeadlock(const Pass& pass, const HolderSummary& holders) {
  Claim* const head = pass.head;
  if (head == nullptr) return;
  const int64_t free_bytes = pass.limit_bytes - pass.fixed_bytes - budget_bytes_;
  Claim* victim = head;
  bool awaits_client = false;
  for (Claim* claim : pass.blocked_claims) {
    const int64_t missing_bytes = claim->request.required_bytes - claim->budget_bytes - free_bytes;
    // The head gives way to a claim that cannot, since it needs that claim's memory in turn.
    if (claim != head && claim->GetRetainedBytes() > 0 && head->IsParked() && head->CanRestart())
      return EndWait(*head, Outcome::kPreempted);
    awaits_client |=
        holders.client_paced_bytes > 0 && missing_bytes <= holders.client_paced_bytes + kSoleClaimBonusBytes;
    if (claim->budget_bytes > 0) victim = claim;
  }
  const bool awaits_host =
      pass.limit_bytes + Accountant::kFixedReserveBytes < accountant_.GetMaxCapBytes(head->start_ns);
  if (awaits_client || awaits_host || head->too_large_since_ns ||
      pass.now_ns - std::max(last_progress_ns_, last_bypass_ns_) < kDeadlockTimeoutNs) {
    return;
  }
  CountRarePath("memory.deadlock");
  victim->failure = Error(sqlstate::kDeadlockDetected, "deadlock detected")
                        .WithDetail(
                            "Statements that cannot be restarted hold the memory of max_units, and wait "
                            "for each other's memory or locks.")
                        .WithHint("Retry the transaction, or raise max_units.");
  EndWait(*victim, Outcome::kRefused);
}

Arbiter::HolderSummary Arbiter::SummarizeHolders() const {
  HolderSummary summary;
  for (const Claim* holder : holders_) {
    if (holder->IsWaiting()) continue;
    const Claim::Activity activity = holder->activity;
    ++(activity == Claim::Activity::kRunning ? summary.running_count : summary.idle_count);
    if (activity == Claim::Activity::kAwaitingClient) summary.client_paced_bytes += holder->budget_bytes;
  }
  return summary;
}

void Arbiter::Grant(Claim& claim, int64_t budget_bytes) {
  SetBudget(claim, budget_bytes);
  if (!claim.IsParked()) {
    claim.promised_bytes = budget_bytes;
    claim.admitted_bytes = claim.request.required_bytes;
  }
  EndWait(claim, Outcome::kGranted);
}

void Arbiter::EndWait(Claim& claim, Outcome outcome) {
  waiters_.erase(&claim);
  claim.outcome = outcome;
  claim.wait_end_ns = io::GetMonotonicNs();
  claim.activity = Claim::Activity::kRunning;
  if (claim.IsParked()) return claim.decided.NotifyOne();
  pending_wakes_.push_back(std::exchange(claim.callbacks, {}).wake);
}

void Arbiter::SetBudget(Claim& claim, int64_t bytes) {
  const int64_t old_bytes = claim.budget_bytes.exchange(bytes);
  budget_bytes_ += bytes - old_bytes;
  if (old_bytes == 0 && bytes > 0) holders_.insert(&claim);
  if (old_bytes > 0 && bytes == 0) holders_.erase(&claim);
}

}  // namespace tusker::memory
