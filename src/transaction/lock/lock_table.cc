#include "transaction/lock/lock_table.h"

#include <algorithm>
#include <mutex>

#include "common/check.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "transaction/atomic_maximum.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kMaxShortHoldNs = 100 * kMicrosecond;
constexpr auto kIncrementMode = static_cast<uint8_t>(RowLockMode::kIncrement);
// After the plan cache, whose loss costs only time.
constexpr int kReclaimOrder = 20;
constexpr int64_t kHeadBytes = sizeof(LockHead) + LockHeadSet::kMaxBytesPerHead;

bool IsExclusive(LockKind kind, uint8_t mode) {
  return kind != LockKind::kTable && DoModesConflict(kind, mode, mode);
}

size_t GetStampGroup(uint64_t name_hash) { return name_hash >> (64 - kStampGroupBits); }

bool IsSufficient(const LockRequest& request, const LockArguments& arguments) {
  if (request.is_session_level != arguments.is_session_level) return false;
  if (request.mode == arguments.mode) return true;
  if (arguments.needs_exact_mode) return false;
  // kIncrement is neither stamped nor spilled, so it cannot stand for another mode.
  return arguments.name.kind == LockKind::kRow && request.mode != kIncrementMode &&
         (GetConflictingModes(LockKind::kRow, arguments.mode) &
          ~GetConflictingModes(LockKind::kRow, request.mode)) == 0;
}

// Searches the holders and the owner's requests in step, so that the shorter list sets the cost.
LockRequest* FindOwnedRequest(const LockHead& head, const LockArguments& arguments) {
  LockRequest* holder = head.holders.first;
  for (LockRequest* owned = arguments.owned_requests; holder != nullptr && owned != nullptr;
       holder = holder->next, owned = owned->owner_next) {
    if (holder->session == &arguments.session && IsSufficient(*holder, arguments)) return holder;
    if (owned->head == &head && IsSufficient(*owned, arguments)) return owned;
  }
  return nullptr;
}

LockModeCounts CountOwnHolds(const LockHead& head, const LockArguments& arguments) {
  // A counter or the parent row of a foreign key may have thousands of holders.
  constexpr uint32_t kMaxSearchedHolderCount = 8;
  const bool uses_owned_requests =
      head.name.kind == LockKind::kRow &&
      head.holders.counts[0] + head.holders.counts[kIncrementMode] > kMaxSearchedHolderCount;
  LockModeCounts counts{};
  for (const LockRequest* request = uses_owned_requests ? arguments.owned_requests : head.holders.first;
       request != nullptr; request = uses_owned_requests ? request->owner_next : request->next) {
    if (request->head == &head && request->session == &arguments.session) ++counts[request->mode];
  }
  return counts;
}

bool IsBlockedByHolders(const LockHead& head, uint8_t mode, const LockModeCounts& own_hold_counts) {
  for (uint8_t other_mode = 0; other_mode < kLockModeCount; ++other_mode) {
    if (DoModesConflict(head.name.kind, mode, other_mode) &&
        head.holders.counts[other_mode] > own_hold_counts[other_mode]) {
      return true;
    }
  }
  return false;
}

// A foreign key check followed by an update of the parent is not an upgrade, and so queues in order.
bool IsUpgrade(const LockHead& head, uint8_t mode, const LockModeCounts& own_hold_counts) {
  const LockModeSet requested_modes = head.waiters.modes | 1 << mode;
  for (uint8_t own_mode = 0; own_mode < kLockModeCount; ++own_mode) {
    if (own_hold_counts[own_mode] != 0 &&
        (GetConflictingModes(head.name.kind, own_mode) & requested_modes) != 0)
      return true;
  }
  return false;
}

LockRequest* FindEndOfUpgrades(const LockHead& head) {
  LockRequest* waiter = head.waiters.first;
  while (waiter != nullptr && waiter->is_upgrade) waiter = waiter->next;
  return waiter;
}

// Considers the holders that were granted before `serial_limit`.
bool HasConflictingHolder(const LockHead& head, const SessionState* session, uint8_t mode,
                          uint64_t serial_limit = UINT64_MAX) {
  for (const LockRequest* holder = head.holders.last; holder != nullptr && holder->serial < serial_limit;
       holder = holder->previous) {
    if (holder->session != session && DoModesConflict(head.name.kind, mode, holder->mode)) return true;
  }
  return false;
}

}  // namespace

// Holds a bucket's lock, and runs the callbacks of ended waits after it has released the lock.
class LockTable::BucketGuard {
 public:
  explicit BucketGuard(Bucket& locked_bucket) : bucket(locked_bucket) { bucket.lock.lock(); }
  ~BucketGuard() {
    bucket.lock.unlock();
    for (auto& callback : callbacks) callback();
  }

  Bucket& bucket;
  Callbacks callbacks;
};

LockTable::LockTable(memory::Accountant& accountant, ShardedReservation& memory)
    : accountant_(accountant),
      memory_(memory),
      buckets_(std::make_unique<Bucket[]>(kBucketCount)),
      overflow_stamps_(accountant, kBucketCount) {
  static_assert(sizeof(Bucket) == 128);
  memory_.Add(kBucketCount * sizeof(Bucket) + OverflowStamps::GetFixedBytes(kBucketCount));
  accountant_.AddReclaimer(this, kReclaimOrder);
}

LockTable::~LockTable() {
  accountant_.RemoveReclaimer(this);
  // Sessions may outlive the engine with session-level locks held.
  for (size_t index = 0; index < kBucketCount; ++index) {
    buckets_[index].heads.ForEach([](LockHead& head) {
      while (LockRequest* holder = head.holders.first) {
        head.holders.Remove(holder);
        delete holder;
      }
      delete &head;
    });
  }
}

Lsn LockTable::GetStamp(const Bucket& bucket, LockName name, uint8_t mode) const {
  if (name.kind == LockKind::kTable || name.kind == LockKind::kTransaction) return 0;
  const uint64_t name_hash = HashLockName(name);
  Lsn lsn = 0;
  const auto apply_stamps = [&](std::span<const Stamp> stamps) {
    for (const Stamp& stamp : stamps) {
      if (stamp.name_hash == name_hash && DoModesConflict(name.kind, mode, stamp.mode)) {
        lsn = std::max<Lsn>(lsn, stamp.lsn);
      }
    }
  };
  apply_stamps(bucket.stamps);
  apply_stamps(overflow_stamps_.Find(GetBucketIndex(bucket), name_hash));
  for (size_t other_mode = 0; other_mode < bucket.evicted_stamps.size(); ++other_mode) {
    if (bucket.evicted_stamps[other_mode] <= lsn || !DoModesConflict(name.kind, mode, other_mode)) continue;
    const Lsn group_lsn =
        evicted_group_stamps_[GetStampGroup(name_hash)][other_mode].load(std::memory_order_relaxed);
    lsn = std::max(lsn, std::min(bucket.evicted_stamps[other_mode], group_lsn));
  }
  return lsn;
}

Lsn LockTable::FindStamp(LockName name, uint8_t mode) {
  const BucketGuard guard(buckets_[HashLockName(name) % kBucketCount]);
  return GetStamp(guard.bucket, name, mode);
}

void LockTable::SetStamp(Bucket& bucket, LockName name, uint8_t mode, Lsn lsn) {
  const uint64_t name_hash = HashLockName(name);
  Stamp* oldest = bucket.stamps.data();
  for (Stamp& stamp : bucket.stamps) {
    if (stamp.name_hash == name_hash && stamp.mode == mode) {
      stamp.lsn = std::max<Lsn>(stamp.lsn, lsn);
      return;
    }
    if (stamp.lsn < oldest->lsn) oldest = &stamp;
  }
  if (oldest->lsn > horizon_lsn_.load(std::memory_order_relaxed) &&
      !overflow_stamps_.TryAdd(GetBucketIndex(bucket), *oldest)) {
    EvictStamp(bucket, *oldest);
  }
  *oldest = {name_hash, lsn, mode};
}

void LockTable::EvictStamp(Bucket& bucket, const Stamp& stamp) {
  CountRarePath("transaction.stamp_evicted");
  bucket.evicted_stamps[stamp.mode] = std::max<Lsn>(bucket.evicted_stamps[stamp.mode], stamp.lsn);
  RaiseAtomic(evicted_group_stamps_[GetStampGroup(stamp.name_hash)][stamp.mode], stamp.lsn);
}

void LockTable::SetHorizon(Lsn lsn) {
  if (horizon_lsn_.exchange(lsn, std::memory_order_relaxed) == lsn) return;
  for (size_t index = 0; index < kBucketCount && !overflow_stamps_.IsEmpty(); ++index) {
    const BucketGuard guard(buckets_[index]);
    overflow_stamps_.RemoveIf(index, [lsn](const Stamp& stamp) { return stamp.lsn <= lsn; });
  }
}

std::vector<LockStamp> LockTable::CopyOverflowStamps(size_t bucket_index) {
  const BucketGuard guard(buckets_[bucket_index]);
  return overflow_stamps_.GetStamps(bucket_index);
}

void LockTable::RemoveOverflowStamps(size_t bucket_index, std::span<const LockStamp> copies) {
  const BucketGuard guard(buckets_[bucket_index]);
  overflow_stamps_.RemoveIf(bucket_index, [&](const Stamp& stamp) {
    const auto same = std::ranges::equal_range(copies, GetStampIdentity(stamp), {}, GetStampIdentity);
    return !same.empty() && stamp.lsn <= same.front().lsn;
  });
}

int64_t LockTable::Reclaim(int64_t bytes) {
  int64_t released_bytes = 0;
  for (size_t index = 0; index < kBucketCount && released_bytes < bytes && !overflow_stamps_.IsEmpty();
       ++index) {
    const BucketGuard guard(buckets_[index]);
    released_bytes += overflow_stamps_.RemoveIf(index, [&](const Stamp& stamp) {
      EvictStamp(guard.bucket, stamp);
      return true;
    });
  }
  return released_bytes;
}

LockHead* LockTable::FindOrAddHead(size_t bucket_index, LockName name) {
  LockHeadSet& heads = buckets_[bucket_index].heads;
  if (LockHead* head = heads.Find(name)) return head;
  memory_.Add(kHeadBytes);
  auto* head = new LockHead{.name = name, .bucket_index = static_cast<uint16_t>(bucket_index)};
  heads.Insert(head);
  return head;
}

void LockTable::RemoveHeadIfUnused(Bucket& bucket, LockHead* head) {
  if (head->holders.first != nullptr) return;  // Without holders, every waiter has been granted.
  bucket.heads.Remove(head);
  delete head;
  memory_.Add(-kHeadBytes);
}

LockRequest* LockTable::NewRequest(const LockArguments& arguments, LockHead* head) {
  memory_.Add(sizeof(LockRequest));
  return new LockRequest{.head = head,
                         .session = &arguments.session,
                         .mode = arguments.mode,
                         .is_session_level = arguments.is_session_level};
}

void LockTable::DeleteRequest(LockRequest* request) {
  delete request;
  memory_.Add(-int64_t{sizeof(LockRequest)});
}

void LockTable::Grant(Bucket& bucket, LockRequest* request) {
  request->serial = ++bucket.last_serial;
  request->head->holders.InsertBefore(request, request->head->holders.first);
}

LockGrant LockTable::Acquire(const LockArguments& arguments, LockWait* wait) {
  const size_t bucket_index = HashLockName(arguments.name) % kBucketCount;
  BucketGuard guard(buckets_[bucket_index]);
  LockHead* head = FindOrAddHead(bucket_index, arguments.name);
  const Lsn stamp = GetStamp(guard.bucket, arguments.name, arguments.mode);
  if (LockRequest* owned = FindOwnedRequest(*head, arguments)) return {.request = owned, .stamp = stamp};

  bool is_busy = (GetConflictingModes(arguments.name.kind, arguments.mode) &
                  (head->holders.modes | head->waiters.modes)) != 0;
  const LockModeCounts own_hold_counts = is_busy ? CountOwnHolds(*head, arguments) : LockModeCounts{};
  const bool is_upgrade = is_busy && IsUpgrade(*head, arguments.mode, own_hold_counts);
  if (is_upgrade) is_busy = IsBlockedByHolders(*head, arguments.mode, own_hold_counts);
  if (is_busy && wait == nullptr) return {};
  if (LockRequest* request = is_busy ? TryBorrow(*head, arguments, guard) : nullptr) {
    return {.request = request, .is_new = true, .stamp = stamp};
  }

  LockRequest* request = NewRequest(arguments, head);
  if (!is_busy) {
    Grant(guard.bucket, request);
    return {.request = request, .is_new = true, .stamp = stamp};
  }
  request->is_upgrade = is_upgrade;
  head->waiters.InsertBefore(request, is_upgrade ? FindEndOfUpgrades(*head) : nullptr);
  wait->own_hold_counts = own_hold_counts;
  StartWait(request, *wait, guard);
  return {};
}

LockRequest* LockTable::TryBorrow(LockHead& head, const LockArguments& arguments, BucketGuard& guard) {
  if (head.revocable_wait == nullptr || !IsExclusive(head.name.kind, arguments.mode)) return nullptr;
  LockWait& wait = *head.revocable_wait;
  // The holders beside an exclusive one can only be in kKeyShare.
  if (head.holders.first != head.holders.last && DoModesConflict(head.name.kind, arguments.mode, 0))
    return nullptr;
  CountRarePath("transaction.lock_borrowed");
  head.revocable_wait = nullptr;
  head.hold_start_ns = io::GetMonotonicNs();
  head.holders.Remove(wait.request);
  LockRequest* request = NewRequest(arguments, &head);
  Grant(guard.bucket, request);

  head.waiters.InsertBefore(wait.request, FindEndOfUpgrades(head));
  wait.result = WaitResult::kPending;
  RegisterWait(wait, guard);
  return request;
}

LockRequest* LockTable::FindRequest(const LockArguments& arguments) {
  const BucketGuard guard(buckets_[HashLockName(arguments.name) % kBucketCount]);
  const LockHead* head = guard.bucket.heads.Find(arguments.name);
  return head != nullptr ? FindOwnedRequest(*head, arguments) : nullptr;
}

LockRequest* LockTable::AddHolder(const LockArguments& arguments) {
  const size_t bucket_index = HashLockName(arguments.name) % kBucketCount;
  const BucketGuard guard(buckets_[bucket_index]);
  LockRequest* request = NewRequest(arguments, FindOrAddHead(bucket_index, arguments.name));
  Grant(guard.bucket, request);
  return request;
}

bool LockTable::StartBarrier(const LockArguments& arguments, LockWait& wait) {
  BucketGuard guard(buckets_[HashLockName(arguments.name) % kBucketCount]);
  LockHead* head = guard.bucket.heads.Find(arguments.name);
  if (head == nullptr || !HasConflictingHolder(*head, &arguments.session, arguments.mode)) return false;
  LockRequest* request = NewRequest(arguments, head);
  request->serial = ++guard.bucket.last_serial;
  head->barriers.InsertBefore(request, nullptr);
  wait.is_barrier = true;
  StartWait(request, wait, guard);
  return true;
}

void LockTable::EndBarriers(const LockRequest& request) {
  BucketGuard guard(buckets_[request.head->bucket_index]);
  while (LockRequest* barrier = request.head->barriers.first) EndWait(barrier, WaitResult::kGranted, guard);
}

void LockTable::StartWait(LockRequest* request, LockWait& wait, BucketGuard& guard) {
  wait.request = request;
  wait.name = request->head->name;
  wait.mode = request->mode;
  wait.bucket_index = request->head->bucket_index;
  RegisterWait(wait, guard);
}

// Makes a queued wait known to interruptions and to the monitor.
void LockTable::RegisterWait(LockWait& wait, BucketGuard& guard) {
  LockRequest* request = wait.request;
  SessionState& session = *request->session;
  request->wait = &wait;
  wait_counts_[wait.bucket_index].fetch_add(1);  // Before the monitor can learn of the wait.
  wait.wait_id = next_wait_id_.fetch_add(1);
  session.waiting_request_ = request;
  // InterruptWait runs after the interruption is stored, so one of the two sides sees the other.
  session.waiting_bucket_.store(wait.bucket_index);
  if (session.interruption_.load() != Interruption::kNone) {
    FailWait(request, WaitResult::kInterrupted, guard);
    return;
  }
  const bool is_first_wait = !has_new_waits_.load() && !has_new_waits_.exchange(true);
  const bool is_first_deadline = wait.deadline_ns < next_deadline_ns_.load();
  if (is_first_deadline) LowerNextDeadline(wait.deadline_ns);
  if (is_first_wait || is_first_deadline) guard.callbacks.emplace_back([this] { monitor_signal_.Notify(); });
}

void LockTable::LowerNextDeadline(int64_t deadline_ns) {
  int64_t current_ns = next_deadline_ns_.load();
  while (deadline_ns < current_ns && !next_deadline_ns_.compare_exchange_weak(current_ns, deadline_ns)) {
  }
}

void LockTable::EndWait(LockRequest* request, WaitResult result, BucketGuard& guard) {
  LockWait& wait = *std::exchange(request->wait, nullptr);
  wait_counts_[wait.bucket_index].fetch_sub(1);
  request->session->waiting_request_ = nullptr;
  request->session->waiting_bucket_.store(SessionState::kNoBucket);
  wait.is_barrier ? request->head->barriers.Remove(request) : request->head->waiters.Remove(request);
  if (result == WaitResult::kGranted && !wait.is_barrier) {
    Grant(guard.bucket, request);
    LockHead& head = *request->head;
    if (head.is_hold_short && wait.is_revocable && !request->is_upgrade &&
        IsExclusive(head.name.kind, request->mode)) {
      head.revocable_wait = &wait;
    }
  } else {
    DeleteRequest(std::exchange(wait.request, nullptr));
  }
  wait.result = result;
  if (wait.callback) guard.callbacks.push_back(std::move(wait.callback));
}

void LockTable::FailWait(LockRequest* request, WaitResult result, BucketGuard& guard) {
  LockHead& head = *request->head;
  EndWait(request, result, guard);
  GrantWaiters(head, guard);
}

void LockTable::GrantWaiters(LockHead& head, BucketGuard& guard) {
  const LockKind kind = head.name.kind;
  LockModeSet blocked_modes = 0;  // They conflict with a waiter that stays ahead.
  for (LockRequest* waiter = head.waiters.first; waiter != nullptr;) {
    if (!waiter->is_upgrade && (head.waiters.modes & ~blocked_modes) == 0) break;
    LockRequest* next_waiter = waiter->next;
    const LockModeSet conflicting_modes = GetConflictingModes(kind, waiter->mode);
    const bool is_blocked =
        waiter->is_upgrade
            ? IsBlockedByHolders(head, waiter->mode, waiter->wait->own_hold_counts)
            : (conflicting_modes & head.holders.modes) != 0 || (blocked_modes >> waiter->mode & 1) != 0;
    if (is_blocked) {
      blocked_modes |= conflicting_modes;
    } else {
      EndWait(waiter, WaitResult::kGranted, guard);
    }
    waiter = next_waiter;
  }
}

void LockTable::Release(LockRequest* request, Lsn stamp) {
  LockHead* head = request->head;
  BucketGuard guard(buckets_[head->bucket_index]);
  if (stamp != 0) SetStamp(guard.bucket, head->name, request->mode, stamp);
  if (IsExclusive(head->name.kind, request->mode)) {
    const int64_t start_ns = std::exchange(head->hold_start_ns, LockHead::kNoHoldTime);
    head->is_hold_short =
        start_ns != LockHead::kNoHoldTime && io::GetMonotonicNs() - start_ns < kMaxShortHoldNs;
  }
  head->holders.Remove(request);
  DeleteRequest(request);
  for (LockRequest* barrier = head->barriers.first; barrier != nullptr;) {
    LockRequest* next_barrier = barrier->next;
    if (!HasConflictingHolder(*head, barrier->session, barrier->mode, barrier->serial)) {
      EndWait(barrier, WaitResult::kGranted, guard);
    }
    barrier = next_barrier;
  }
  GrantWaiters(*head, guard);
  RemoveHeadIfUnused(guard.bucket, head);
}

void LockTable::SetCallback(LockWait& wait, absl::AnyInvocable<void()> callback) {
  BucketGuard guard(buckets_[wait.bucket_index]);
  if (wait.result == WaitResult::kPending) {
    wait.callback = std::move(callback);
  } else {
    guard.callbacks.push_back(std::move(callback));
  }
}

bool LockTable::TryFinishWait(LockWait& wait) {
  const BucketGuard guard(buckets_[wait.bucket_index]);
  wait.is_revocable = false;
  if (wait.result == WaitResult::kPending) return false;
  if (wait.request != nullptr && IsExclusive(wait.name.kind, wait.mode)) {
    wait.request->head->revocable_wait = nullptr;
    wait.request->head->hold_start_ns = io::GetMonotonicNs();
  }
  return true;
}

void LockTable::CancelWait(LockWait& wait) {
  BucketGuard guard(buckets_[wait.bucket_index]);
  if (wait.result == WaitResult::kPending) {
    FailWait(wait.request, WaitResult::kInterrupted, guard);
  } else if (wait.request != nullptr && wait.request->head->revocable_wait == &wait) {
    wait.request->head->revocable_wait = nullptr;
  }
}

void LockTable::InterruptWait(SessionState& session) {
  const uint16_t bucket_index = session.waiting_bucket_.load();
  if (bucket_index == SessionState::kNoBucket) return;
  BucketGuard guard(buckets_[bucket_index]);
  // A wait that starts in another bucket from now on sees the interruption itself.
  if (session.waiting_bucket_.load() != bucket_index) return;
  CountRarePath("transaction.lock_wait_interrupted");
  FailWait(session.waiting_request_, WaitResult::kInterrupted, guard);
}

void LockTable::ForEachHead(absl::FunctionRef<void(const LockHead&)> visit) {
  for (size_t index = 0; index < kBucketCount; ++index) {
    const std::lock_guard lock(buckets_[index].lock);
    buckets_[index].heads.ForEach(visit);
  }
}

void LockTable::VisitAwaitedHeads(absl::FunctionRef<void(LockHead&, BucketGuard&)> visit) {
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (wait_counts_[index].load() == 0) continue;
    BucketGuard guard(buckets_[index]);
    guard.bucket.heads.ForEach([&](LockHead& head) {
      if (head.waiters.first != nullptr || head.barriers.first != nullptr) visit(head, guard);
    });
  }
}

void LockTable::ForEachAwaitedHead(absl::FunctionRef<void(const LockHead&)> visit) {
  VisitAwaitedHeads([&](LockHead& head, BucketGuard& /*guard*/) { visit(head); });
}

std::vector<uint32_t> LockTable::ListAwaitedHolders(bool includes_transaction_locks) {
  std::vector<uint32_t> session_ids;
  ForEachAwaitedHead([&](const LockHead& head) {
    for (const LockRequest* holder = head.holders.first; holder != nullptr; holder = holder->next) {
      if (holder->is_session_level || includes_transaction_locks)
        session_ids.push_back(holder->session->GetSessionId());
    }
  });
  return session_ids;
}

void LockTable::ListLocks(std::deque<LockDescription>& descriptions,
                          absl::FunctionRef<bool(const LockRequest&)> is_listed) {
  ForEachHead([&](const LockHead& head) {
    const LockKind kind = head.name.kind;
    for (const LockRequest* first : {head.holders.first, head.waiters.first, head.barriers.first}) {
      for (const LockRequest* request = first; request != nullptr; request = request->next) {
        if (!is_listed(*request)) continue;
        uint8_t mode = request->mode;
        if (kind != LockKind::kTable && kind != LockKind::kRow) {
          const bool is_shared = static_cast<RowLockMode>(mode) == RowLockMode::kShare;
          mode = static_cast<uint8_t>(is_shared ? TableLockMode::kShare : TableLockMode::kExclusive);
        }
        descriptions.push_back({kind, head.name.key, mode, request->session->GetSessionId(),
                                request->wait == nullptr, request->is_session_level});
      }
    }
  });
}

std::vector<uint32_t> LockTable::GetBlockingSessionIds(uint32_t session_id) {
  std::vector<uint32_t> session_ids;
  ForEachAwaitedHead([&](const LockHead& head) {
    for (const LockRequest* first : {head.waiters.first, head.barriers.first}) {
      const LockRequest* waiter = first;
      while (waiter != nullptr && waiter->session->GetSessionId() != session_id) waiter = waiter->next;
      if (waiter == nullptr) continue;
      const auto add_if_conflicting = [&](const LockRequest* other) {
        if (other->session != waiter->session && DoModesConflict(head.name.kind, waiter->mode, other->mode)) {
          session_ids.push_back(other->session->GetSessionId());
        }
      };
      for (const LockRequest* other = head.holders.first; other != nullptr; other = other->next) {
        if (!waiter->wait->is_barrier || other->serial < waiter->serial) add_if_conflicting(other);
      }
      if (waiter->wait->is_barrier) continue;
      for (const LockRequest* other = first; other != waiter; other = other->next) add_if_conflicting(other);
    }
  });
  std::sort(session_ids.begin(), session_ids.end());
  session_ids.erase(std::unique(session_ids.begin(), session_ids.end()), session_ids.end());
  return session_ids;
}

uint64_t LockTable::ClearNewWaits() {
  has_new_waits_.store(false);
  return next_wait_id_.load();
}

void LockTable::FailExpiredWaits(int64_t now_ns) {
  next_deadline_ns_.store(io::kNoDeadline);
  int64_t next_deadline_ns = io::kNoDeadline;
  VisitAwaitedHeads([&](LockHead& head, BucketGuard& guard) {
    for (LockRequest* request : {head.waiters.first, head.barriers.first}) {
      while (request != nullptr) {
        LockRequest* next_request = request->next;
        if (request->wait->deadline_ns <= now_ns) {
          EndWait(request, WaitResult::kTimeout, guard);
        } else {
          next_deadline_ns = std::min(next_deadline_ns, request->wait->deadline_ns);
        }
        request = next_request;
      }
    }
    GrantWaiters(head, guard);
  });
  LowerNextDeadline(next_deadline_ns);
}

LockRequest* LockTable::FindWait(const Bucket& bucket, LockName name, uint64_t wait_id) {
  const LockHead* head = bucket.heads.Find(name);
  if (head == nullptr) return nullptr;
  for (LockRequest* request : {head->waiters.first, head->barriers.first}) {
    for (; request != nullptr; request = request->next) {
      if (request->wait->wait_id == wait_id) return request;
    }
  }
  return nullptr;
}

bool LockTable::IsWaiting(LockName name, uint64_t wait_id) {
  const BucketGuard guard(buckets_[HashLockName(name) % kBucketCount]);
  return FindWait(guard.bucket, name, wait_id) != nullptr;
}

void LockTable::FailAsDeadlock(LockName name, uint64_t wait_id, uint32_t blocking_session_id) {
  BucketGuard guard(buckets_[HashLockName(name) % kBucketCount]);
  LockRequest* request = FindWait(guard.bucket, name, wait_id);
  if (request == nullptr) return;
  request->wait->blocking_session_id = blocking_session_id;
  FailWait(request, WaitResult::kDeadlock, guard);
}

void LockTable::MoveToFront(LockName name, uint64_t wait_id) {
  BucketGuard guard(buckets_[HashLockName(name) % kBucketCount]);
  LockRequest* request = FindWait(guard.bucket, name, wait_id);
  if (request == nullptr) return;
  TUSKER_CHECK(!request->wait->is_barrier);
  LockHead& head = *request->head;
  head.waiters.Remove(request);
  // As an upgrade, it waits for holders only. Upgrades stay together at the front.
  request->is_upgrade = true;
  head.waiters.InsertBefore(request, head.waiters.first);
  GrantWaiters(head, guard);
}

}  // namespace tusker::transaction
