#include "memory/accountant.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "io/wait_event.h"
#include "memory/account.h"
#include "memory/arbiter.h"

namespace tusker::memory {
namespace {

// A waiter asks the reclaimers again this often: pages become evictable without a release.
constexpr int64_t kRetryIntervalNs = 20 * kMillisecond;
// At the maximum size, sessions, cursors and open transactions may fill the cap. A waiter fails when no large
// statement runs and it has come no closer for this long. One that holds nothing may wait more.
constexpr int64_t kHolderTimeoutNs = 10 * kSecond;
constexpr int64_t kNewWorkTimeoutNs = 60 * kSecond;
// A waiter that has seen no growth for this long evicts the working set, and after twice that it is rerun.
constexpr int64_t kGrowthTimeoutNs = 200 * kMillisecond;
constexpr int64_t kReportLifetimeNs = 100 * kMillisecond;
constexpr int64_t kGrantAnswerTimeoutNs = 100 * kMillisecond;
// Thousands of computes may wait for a grant at once, so they retry rarely.
constexpr int64_t kGrantRetryIntervalNs = kSecond;
// A gateway resumes few sessions at a time, and the requests of those that have resumed queue behind them. So
// the timeout is for all of them together.
constexpr int64_t kResumptionTimeoutNs = 15 * kSecond;

}  // namespace

std::string_view GetConsumerName(Consumer consumer) {
  constexpr std::array<std::string_view, kConsumerCount> kNames = {
      "buffer_pool", "log",    "transactions", "locks",   "sessions",  "links",
      "stacks",      "parser", "plans",        "catalog", "operators", "runtime"};
  return kNames[static_cast<size_t>(consumer)];
}

Reservation& Reservation::operator=(Reservation&& other) noexcept {
  std::swap(accountant_, other.accountant_);
  std::swap(consumer_, other.consumer_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

bool Reservation::TryGrow(int64_t bytes) {
  if (!accountant_->TryCharge(consumer_, bytes)) return false;
  bytes_ += bytes;
  return true;
}

bool Reservation::TryGrowOrReclaim(int64_t bytes) {
  AccountScope* const scope = io::GetAccountScope();
  if (scope != nullptr && !scope->TryAdd(bytes)) return false;
  // Spilling costs one statement some time. Losing the working set slows every statement.
  const bool can_grow = accountant_->GetCapBytes() < accountant_->max_cap_bytes_;
  if (!accountant_->TryChargeOrReclaim(consumer_, bytes, /*spares_working_set=*/can_grow)) {
    if (scope != nullptr) scope->Subtract(bytes);
    return false;
  }
  is_attributed_ |= scope != nullptr;
  bytes_ += bytes;
  return true;
}

void Reservation::Grow(int64_t bytes) {
  AccountScope* const scope = io::GetAccountScope();
  if (scope != nullptr) scope->Add(bytes);
  if (!accountant_->TryCharge(consumer_, bytes)) {
    absl::Cleanup undo_attribution = [&] {
      if (scope != nullptr) scope->Subtract(bytes);
    };
    accountant_->WaitAndCharge(consumer_, bytes, bytes_, scope);
    std::move(undo_attribution).Cancel();
  }
  is_attributed_ |= scope != nullptr;
  bytes_ += bytes;
}

void Reservation::ForceGrow(int64_t bytes) {
  accountant_->ForceCharge(consumer_, bytes);
  bytes_ += bytes;
  accountant_->CheckGrant(0);
  if (accountant_->GetFreeBytes() < 0 && accountant_->shortage_handler_) accountant_->shortage_handler_();
}

void Reservation::Shrink(int64_t bytes) {
  if (bytes == 0) return;
  accountant_->Release(consumer_, bytes);
  bytes_ -= bytes;
  if (!is_attributed_) return;
  if (AccountScope* scope = io::GetAccountScope()) scope->Subtract(bytes);
}

void Accountant::RecentMaximum::Report(int64_t value) {
  const int64_t now_ns = io::GetMonotonicNs();
  if (value < value_ && now_ns - report_ns_ < kReportLifetimeNs / 2) return;
  value_ = value;
  report_ns_ = now_ns;
}

int64_t Accountant::RecentMaximum::Get() const {
  const int64_t value = value_.load(std::memory_order_relaxed);
  return value > 0 && io::GetMonotonicNs() - report_ns_ < kReportLifetimeNs ? value : 0;
}

Accountant::Accountant(int64_t cap_bytes)
    : cap_bytes_(cap_bytes), max_cap_bytes_(cap_bytes), arbiter_(std::make_unique<Arbiter>(*this)) {}

Accountant::~Accountant() { arbiter_->StopPolling(); }

void Accountant::SetCap(int64_t cap_bytes, int64_t max_cap_bytes) {
  const int64_t old_cap_bytes = cap_bytes_.exchange(cap_bytes);
  if (cap_bytes > old_cap_bytes) resumption_wait_ns_ = 0;
  if (old_cap_bytes == cap_bytes && max_cap_bytes == max_cap_bytes_) return;
  {
    const std::lock_guard lock(maximum_mutex_);
    if (const int64_t old_bytes = max_cap_bytes_.exchange(max_cap_bytes); old_bytes > max_cap_bytes) {
      std::erase_if(earlier_maximums_, [&](const auto& earlier) { return earlier.cap_bytes <= old_bytes; });
      if (old_bytes != kUnlimited)
        earlier_maximums_.push_back({maximum_lowered_ns_ = io::GetMonotonicNs(), old_bytes});
    }
  }
  arbiter_->Review();
  const std::lock_guard lock(wait_mutex_);
  memory_released_.NotifyAll();
}

void Accountant::SetAdmissionCap(int64_t cap_bytes) {
  if (cap_bytes < admission_cap_bytes_.exchange(cap_bytes)) admission_lowered_ns_ = io::GetMonotonicNs();
}

void Accountant::CheckResumptionTimeout() {
  const AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !scope->is_resuming_session_) return;
  const int64_t now_ns = io::GetMonotonicNs();
  if (now_ns - resumption_wait_ns_.exchange(now_ns) > 2 * kGrantRetryIntervalNs)
    resumption_stall_start_ns_ = now_ns;
  if (now_ns - resumption_stall_start_ns_ < kResumptionTimeoutNs) return;
  ThrowError(sqlstate::kOutOfMemory, "the database has had no memory for it for {} s",
             kResumptionTimeoutNs / kSecond);
}

void Accountant::RecordStateGrowth(int64_t start_ns) {
  if (start_ns <= maximum_lowered_ns_.load(std::memory_order_relaxed) &&
      GetMaxCapBytes(start_ns) > max_cap_bytes_)
    earlier_growth_end_ns_ = io::GetMonotonicNs() + kSecond;
}

bool Accountant::HasEarlierStateGrown() const { return io::GetMonotonicNs() < earlier_growth_end_ns_; }

bool Accountant::IsInheritingState() const {
  return inheriting_count_ > 0 || io::GetMonotonicNs() < inheriting_end_ns_;
}

void Accountant::SetEarlierState(int64_t bytes, int64_t cap_bytes) {
  earlier_state_cap_bytes_ = cap_bytes;
  if (bytes > earlier_state_bytes_.exchange(bytes) && shortage_handler_) shortage_handler_();
}

bool Accountant::WaitForRoom(int64_t bytes, int64_t timeout_ns) {
  int64_t growth_ns = io::GetMonotonicNs();
  int64_t cap_bytes = GetCapBytes();
  while (!Reservation(*this, Consumer::kCatalog).TryGrowOrReclaim(bytes)) {
    if (std::exchange(cap_bytes, GetCapBytes()) < GetCapBytes()) growth_ns = io::GetMonotonicNs();
    if (io::GetMonotonicNs() - growth_ns >= timeout_ns) return false;
    ReportNewWork(bytes);
    io::SleepFor(kRetryIntervalNs);
  }
  return true;
}

void Accountant::SetGrant(int64_t bytes) {
  grant_bytes_ = bytes;
  grant_request_ns_ = 0;
  CheckGrant(0);
  arbiter_->Review();
  const std::lock_guard lock(wait_mutex_);
  memory_released_.NotifyAll();
}

int64_t Accountant::GetMaxCapBytes(int64_t start_ns) const {
  const std::lock_guard lock(maximum_mutex_);
  const auto earlier = std::ranges::find_if(
      earlier_maximums_, [&](const EarlierMaximum& maximum) { return maximum.end_ns >= start_ns; });
  const int64_t bytes =
      std::max(earlier != earlier_maximums_.end() ? earlier->cap_bytes : 0, max_cap_bytes_.load());
  return std::min(bytes, std::max(host_cap_bytes_.load(), GetCapBytes()));
}

int64_t Accountant::GetReachableCapBytes() const {
  const AccountScope* const scope = io::GetAccountScope();
  return std::max(GetCapBytes(),
                  scope != nullptr ? GetMaxCapBytes(scope->GetStartNs()) : max_cap_bytes_.load());
}

void Accountant::WaitForSessionState(int64_t bytes, bool counts_cursors) {
  const auto get_state_bytes = [&] {
    const int64_t cursor_bytes =
        counts_cursors ? std::max<int64_t>(GetUsedBytes(Consumer::kOperators) - GetStatementBytes(), 0) : 0;
    return GetUsedBytes(Consumer::kSessions) + GetUsedBytes(Consumer::kPlans) + cursor_bytes + bytes;
  };
  // The permanent memory includes what running statements have allocated, so it does not decide alone.
  const auto exceeds_cap = [&](int64_t cap_bytes) {
    return get_state_bytes() > cap_bytes / 2 &&
           kFixedReserveBytes + GetPermanentBytes() + get_state_bytes() > cap_bytes;
  };
  if (exceeds_cap(GetCapBytes())) {
    const int64_t max_cap_bytes = GetReachableCapBytes();
    if (exceeds_cap(max_cap_bytes)) Reclaim(get_state_bytes(), kBufferPoolReclaimOrder);
    if (exceeds_cap(max_cap_bytes)) {
      ThrowError(sqlstate::kOutOfMemory,
                 "out of memory: {} bytes for sessions and their {} do not fit the cap at "
                 "max_units ({} bytes)",
                 get_state_bytes(), counts_cursors ? "cursors" : "prepared statements", max_cap_bytes);
    }
  }
  Reservation(*this, Consumer::kSessions).Grow(bytes);
}

int64_t Accountant::GetMinPoolBytes() const {
  // A host cannot keep the usual minimum for each of thousands of idle databases.
  return GetGrantBytes() == kUnlimited ? kMinBufferPoolBytes
                                       : std::min(GetUsedBytes(Consumer::kBufferPool), kMinBufferPoolBytes);
}

int64_t Accountant::GetFixedBytes() const {
  // A claim counts its bytes before it has waited for their charge, hence the lower bound.
  return std::max(GetUsedBytes() + GetWaitingBytes() - GetUsedBytes(Consumer::kBufferPool) -
                      arbiter_->GetHeldBytes() + GetMinPoolBytes(),
                  GetPermanentBytes());
}

int64_t Accountant::GetPermanentBytes() const {
  return GetUsedBytes(Consumer::kRuntime) + GetUsedBytes(Consumer::kCatalog) + GetMinPoolBytes();
}

int64_t Accountant::GetStatementBytes() const { return arbiter_->GetHeldBytes(); }

int64_t Accountant::GetPromisedBytes() const { return arbiter_->GetUnusedBytes(); }

int64_t Accountant::GetDemandBytes() const {
  // A statement may still count memory that another fiber has released. The arbiter needs room for all that
  // statements count, so a size that covered only the charges would leave its waiters blocked.
  const int64_t charged_bytes =
      GetUsedBytes() + GetWaitingBytes() - GetUsedBytes(Consumer::kBufferPool) + GetMinPoolBytes();
  const int64_t uncharged_bytes =
      HasWaitingStatements() ? std::max<int64_t>(GetFixedBytes() + GetStatementBytes() - charged_bytes, 0)
                             : 0;
  return GetPromisedBytes() + GetWaitingBytes() + arbiter_->GetMissingBytes() + uncharged_bytes +
         new_work_bytes_.Get();
}

int64_t Accountant::GetRequiredCapBytes() const { return arbiter_->GetRequiredCapBytes(); }

bool Accountant::HasWaitingStatements() const { return arbiter_->GetMissingBytes() > 0; }

int Accountant::CountWaitingStatements() const { return arbiter_->GetWaiterCount(); }

bool Accountant::IsShort() const {
  return GetWaitingBytes() > 0 || HasWaitingStatements() || new_work_bytes_.Get() > 0;
}

bool Accountant::HasRoomForNewWork(int64_t bytes, bool yields_to_waiter) const {
  // The budgets of running statements do not count: they end, and the next ones get what is left.
  return kFixedReserveBytes + GetFixedBytes() + GetTrimmedStackBytes() +
             (yields_to_waiter ? arbiter_->GetHeadBytes() : 0) + bytes <=
         std::min(GetAdmissionCapBytes(), max_cap_bytes_.load());
}

void Accountant::ReportNewWork(int64_t bytes) {
  new_work_bytes_.Report(bytes);
  if (shortage_handler_) shortage_handler_();
}

void Accountant::RequestCap(int64_t cap_bytes, int64_t max_cap_bytes) {
  if (max_cap_bytes > max_cap_bytes_) entitled_cap_bytes_.Report(std::min(cap_bytes, max_cap_bytes));
}

void Accountant::ReportShortage(int64_t missing_bytes) {
  if (CheckGrant(missing_bytes) && shortage_handler_) shortage_handler_();
}

void Accountant::RequestGrant() {
  int64_t no_request_ns = 0;
  if (grant_request_ns_.load(std::memory_order_relaxed) == 0 &&
      grant_request_ns_.compare_exchange_strong(no_request_ns, io::GetMonotonicNs())) {
    grant_handler_();
  }
}

bool Accountant::WaitForGrant(int64_t bytes) {
  while (!CheckGrant(bytes)) {
    std::unique_lock lock(wait_mutex_);
    const int64_t request_ns = grant_request_ns_;
    if (request_ns == 0) continue;
    const int64_t deadline_ns = request_ns + kGrantAnswerTimeoutNs;
    if (io::GetMonotonicNs() >= deadline_ns) return false;
    const io::WaitEventScope wait_event(io::WaitEvent::kMemory);
    memory_released_.WaitUntil(lock, deadline_ns);
  }
  return true;
}

int64_t Accountant::GetUsedBytes(Consumer consumer) const {
  return consumer_bytes_[static_cast<size_t>(consumer)].load(std::memory_order_relaxed);
}

int64_t Accountant::GetOperatorBudgetBytes() const {
  return std::min(std::min(GetCapBytes(), target_cap_bytes_.load(std::memory_order_relaxed)) / 8, 256 * kMiB);
}

void Accountant::AddReclaimer(Reclaimer* reclaimer, int order) {
  const std::lock_guard lock(reclaimer_mutex_);
  const auto position = std::find_if(reclaimers_.begin(), reclaimers_.end(),
                                     [&](const auto& entry) { return entry.first > order; });
  reclaimers_.emplace(position, order, reclaimer);
}

void Accountant::RemoveReclaimer(Reclaimer* reclaimer) {
  const std::lock_guard lock(reclaimer_mutex_);
  std::erase_if(reclaimers_, [&](const auto& entry) { return entry.second == reclaimer; });
}

int64_t Accountant::Reclaim(int64_t bytes, int end_order) {
  // A reclaimer's own allocations must not come back here to wait.
  const io::InterruptionScope no_interruption;
  const std::lock_guard lock(reclaimer_mutex_);
  int64_t released_bytes = 0;
  for (const auto& [order, reclaimer] : reclaimers_) {
    if (released_bytes >= bytes || order >= end_order) break;
    released_bytes += reclaimer->Reclaim(bytes - released_bytes);
  }
  return released_bytes;
}

bool Accountant::CountAllocation(int64_t bytes) {
  if (unmeasured_allowance_bytes_.fetch_sub(bytes, std::memory_order_relaxed) >= bytes || !measure_handler_)
    return false;
  measure_handler_(bytes);
  unmeasured_allowance_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
  return true;
}

bool Accountant::TryCharge(Consumer consumer, int64_t bytes) {
  CountAllocation(bytes);
  if (used_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes > GetLimitBytes()) {
    used_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
    CheckGrant(bytes);
    return false;
  }
  consumer_bytes_[static_cast<size_t>(consumer)].fetch_add(bytes, std::memory_order_relaxed);
  return true;
}

bool Accountant::TryChargeOrReclaim(Consumer consumer, int64_t bytes, bool spares_working_set) {
  if (TryCharge(consumer, bytes)) return true;
  WaitForGrant(bytes);
  const int64_t missing_bytes = GetUsedBytes() + bytes - GetLimitBytes();
  const int64_t protected_bytes = spares_working_set ? protected_pool_bytes_.load() : 0;
  const bool spares_pool = protected_bytes > kMinBufferPoolBytes &&
                           GetUsedBytes(Consumer::kBufferPool) - missing_bytes < protected_bytes;
  // Caches are not emptied for a request that they cannot make room for.
  if (!spares_pool && bytes + GetUsedBytes(Consumer::kRuntime) <= GetLimitBytes()) Reclaim(missing_bytes);
  return TryCharge(consumer, bytes);
}

void Accountant::WaitAndCharge(Consumer consumer, int64_t bytes, int64_t held_bytes, AccountScope* scope) {
  waiting_bytes_ += bytes;
  const absl::Cleanup stop_waiting = [&] {
    waiting_bytes_ -= bytes;
    if (scope != nullptr) scope->RechargeStack();
  };
  const int64_t timeout_ns =
      std::min(held_bytes > 0 || consumer == Consumer::kOperators ? kHolderTimeoutNs : kNewWorkTimeoutNs,
               max_stall_ns_.load());
  const bool has_budget = scope != nullptr && scope->HasClaim();
  int64_t now_ns = io::GetMonotonicNs();
  const int64_t start_ns = scope != nullptr ? scope->GetStartNs() : now_ns;
  int64_t progress_ns = now_ns;
  int64_t growth_ns = now_ns;
  int64_t grant_ns = now_ns;  // Of the statement's budget.
  int64_t max_free_bytes = GetFreeBytes();
  for (int64_t cap_bytes = GetCapBytes();; now_ns = io::GetMonotonicNs()) {
    if (std::exchange(cap_bytes, GetCapBytes()) < GetCapBytes()) growth_ns = now_ns;
    const int64_t max_cap_bytes = std::max(GetMaxCapBytes(start_ns), cap_bytes);
    const bool expects_growth = cap_bytes < max_cap_bytes && now_ns - growth_ns < kGrowthTimeoutNs;
    if (TryChargeOrReclaim(consumer, bytes, expects_growth && cap_bytes < max_cap_bytes_)) return;
    if (scope != nullptr && scope->is_urgent_ && scope->held_bytes_ <= AccountScope::kMaxSmallBytes) {
      ForceCharge(consumer, bytes);
      return ReportShortage(0);
    }
    io::InterruptionScope::CheckInterruption();
    CheckResumptionTimeout();
    if (scope != nullptr) scope->CheckOverdraft();
    const bool is_granted = CheckGrant(bytes);
    // Small statements that hold memory while they wait could otherwise keep each other from finishing.
    if (is_granted && now_ns - growth_ns >= 2 * kGrowthTimeoutNs && scope != nullptr && scope->CanRerun())
      scope->Rerun(std::max(scope->held_bytes_, AccountScope::kMaxSmallBytes));
    // The capacity has fallen since the grant. While the statement counts as running, no other gives way.
    if (is_granted && has_budget && now_ns - std::max(growth_ns, grant_ns) >= 2 * kGrowthTimeoutNs &&
        scope->CanRequestBudgetAgain()) {
      waiting_bytes_ -= bytes;
      const absl::Cleanup resume_waiting = [&] { waiting_bytes_ += bytes; };
      scope->RequestBudgetAgain(bytes);
      grant_ns = io::GetMonotonicNs();
      progress_ns += grant_ns - now_ns;
      continue;
    }
    AccountScope::TrimStackOnRequest();

    if (!is_granted || cap_bytes < max_cap_bytes || GetFreeBytes() > max_free_bytes + kMiB ||
        (!has_budget && arbiter_->CountRunningClaims() > 0)) {
      progress_ns = now_ns;
      max_free_bytes = std::max(max_free_bytes, GetFreeBytes());
    }
    const int64_t fixed_bytes = kFixedReserveBytes + GetUsedBytes(Consumer::kRuntime) +
                                std::min(GetUsedBytes(Consumer::kBufferPool), kMinBufferPoolBytes);
    // For a statement, the arbiter decides whether it is too large.
    const bool is_too_large = scope == nullptr && held_bytes + bytes + fixed_bytes > max_cap_bytes;
    if (is_too_large || now_ns - progress_ns >= timeout_ns) {
      if (scope != nullptr && scope->CanRerunAfterOutput())
        scope->Rerun(std::max(scope->held_bytes_, AccountScope::kMaxSmallBytes));
      ThrowError(sqlstate::kOutOfMemory,
                 "out of memory: {} bytes for {} do not fit the cap at max_units ({} bytes)",
                 held_bytes + bytes, GetConsumerName(consumer), max_cap_bytes);
    }
    RequestCap(kFixedReserveBytes + GetFixedBytes() + arbiter_->GetHeldBytes(), GetMaxCapBytes(start_ns));
    ReportShortage(bytes);
    std::unique_lock lock(wait_mutex_);
    const io::WaitEventScope wait_event(io::WaitEvent::kMemory);
    memory_released_.WaitUntil(
        lock, io::GetMonotonicNs() + (IsAwaitingGrant() ? kGrantRetryIntervalNs : kRetryIntervalNs));
  }
}

void Accountant::ForceCharge(Consumer consumer, int64_t bytes) {
  used_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  consumer_bytes_[static_cast<size_t>(consumer)].fetch_add(bytes, std::memory_order_relaxed);
}

void Accountant::Release(Consumer consumer, int64_t bytes) {
  ForceCharge(consumer, -bytes);
  if (GetWaitingBytes() > 0) {
    const std::lock_guard lock(wait_mutex_);
    memory_released_.NotifyOne();
  }
}

}  // namespace tusker::memory
