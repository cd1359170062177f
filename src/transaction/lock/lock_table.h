// Named locks with fair queues, and the stamps that their releases leave.
//
// Waking a waiter takes far longer than an autocommit statement holds a lock. With strict handoff, one queue
// on a hot lock would never drain again. So while holds are short, a newcomer may borrow a lock that has been
// granted to a waiter who is not running yet. The waiter stays first in the queue, and once it runs nobody
// passes it.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/lock/lock_head_set.h"
#include "transaction/lock/lock_request.h"
#include "transaction/lock/overflow_stamps.h"
#include "transaction/sharded_reservation.h"
#include "transaction/wake_signal.h"

namespace tusker::transaction {

struct LockArguments {
  SessionState& session;
  LockName name;
  uint8_t mode;
  bool is_session_level = false;
  // The owner's requests of the same level, linked by owner_next. Searched only if the lock has many holders.
  LockRequest* owned_requests = nullptr;
  bool needs_exact_mode = false;  // A row lock that the owner holds in a stronger mode does not count.
};

struct LockGrant {
  LockRequest* request = nullptr;  // Null if the lock is busy.
  bool is_new = false;             // False: `request` is one that the owner already had.
  Lsn stamp = 0;                   // The newest stamp of a conflicting mode.
};

// Thread-safe. Never parks. A session never conflicts with itself, and has at most one wait at a time. The
// owner must pass every granted request to Release.
class LockTable final : private memory::Reclaimer {
 public:
  static constexpr size_t kBucketCount = 1024;

  LockTable(memory::Accountant& accountant, ShardedReservation& memory);
  ~LockTable();

  // If the lock is busy and `wait` is not null, queues a request for it. A row lock that the owner holds in a
  // stronger mode counts as held.
  LockGrant Acquire(const LockArguments& arguments, LockWait* wait = nullptr);
  // Returns the request by which the owner holds the lock, or null.
  LockRequest* FindRequest(const LockArguments& arguments);
  // Grants a lock that the session already holds through the fast path of TableLocks.
  LockRequest* AddHolder(const LockArguments& arguments);
  // Returns false if no other session holds the lock in a conflicting mode. Otherwise queues a wait that ends
  // when those that hold it now have released it.
  bool StartBarrier(const LockArguments& arguments, LockWait& wait);
  // Ends the barriers of a held lock, so that their owners check again what they are waiting for.
  void EndBarriers(const LockRequest& request);
  // Frees `request`. A `stamp` of zero leaves none.
  void Release(LockRequest* request, Lsn stamp);

  // LockGrant::stamp, without taking the lock.
  Lsn FindStamp(LockName name, uint8_t mode);
  // No snapshot is below `lsn`, so older stamps can be dropped.
  void SetHorizon(Lsn lsn);
  // These are for SpilledStamps. `copies` are sorted by GetStampIdentity. A stamp that has risen since stays.
  OverflowStamps::Load GetOverflowLoad() const { return overflow_stamps_.GetLoad(); }
  std::vector<LockStamp> CopyOverflowStamps(size_t bucket_index);
  void RemoveOverflowStamps(size_t bucket_index, std::span<const LockStamp> copies);

  // Runs `callback` once `wait` has a result, at once if it has one already.
  void SetCallback(LockWait& wait, absl::AnyInvocable<void()> callback);
  // Call it after the callback. Returns false if the lock has been borrowed: the wait then goes on, and its
  // next result is final.
  bool TryFinishWait(LockWait& wait);
  // Gives `wait` a result if it has none. It may have been granted.
  void CancelWait(LockWait& wait);
  // Fails the session's wait, if it has one.
  void InterruptWait(SessionState& session);

  std::vector<uint32_t> ListAwaitedHolders(bool includes_transaction_locks);
  void ListLocks(std::deque<LockDescription>& descriptions,
                 absl::FunctionRef<bool(const LockRequest&)> is_listed);
  std::vector<uint32_t> GetBlockingSessionIds(uint32_t session_id);

  // The rest is for LockMonitor.

  WakeSignal& GetMonitorSignal() { return monitor_signal_; }
  bool HasNewWaits() const { return has_new_waits_.load(); }
  // Returns an id above those of all waits so far.
  uint64_t ClearNewWaits();
  int64_t GetNextDeadlineNs() const { return next_deadline_ns_.load(); }
  void FailExpiredWaits(int64_t now_ns);
  // Calls `visit` under the bucket's lock.
  void ForEachHead(absl::FunctionRef<void(const LockHead&)> visit);
  // The same for the locks that have a waiter or a barrier. It does not touch the others' buckets.
  void ForEachAwaitedHead(absl::FunctionRef<void(const LockHead&)> visit);
  bool IsWaiting(LockName name, uint64_t wait_id);
  void FailAsDeadlock(LockName name, uint64_t wait_id, uint32_t blocking_session_id);
  void MoveToFront(LockName name, uint64_t wait_id);

 private:
  using Callbacks = absl::InlinedVector<absl::AnyInvocable<void()>, 2>;

  using Stamp = LockStamp;
  struct alignas(64) Bucket {
    SpinLock lock;
    uint64_t last_serial : 56 = 0;
    LockHeadSet heads;
    std::array<Lsn, 4> evicted_stamps{};  // For each mode, the maximum of the stamps that were not kept.
    std::array<Stamp, 5> stamps;
  };
  class BucketGuard;

  Lsn GetStamp(const Bucket& bucket, LockName name, uint8_t mode) const;
  void SetStamp(Bucket& bucket, LockName name, uint8_t mode, Lsn lsn);
  void EvictStamp(Bucket& bucket, const Stamp& stamp);
  // Evicts overflow stamps.
  int64_t Reclaim(int64_t bytes) override;
  size_t GetBucketIndex(const Bucket& bucket) const { return &bucket - buckets_.get(); }
  void VisitAwaitedHeads(absl::FunctionRef<void(LockHead&, BucketGuard&)> visit);
  static LockRequest* FindWait(const Bucket& bucket, LockName name, uint64_t wait_id);
  static void Grant(Bucket& bucket, LockRequest* request);

  LockHead* FindOrAddHead(size_t bucket_index, LockName name);
  void RemoveHeadIfUnused(Bucket& bucket, LockHead* head);
  LockRequest* NewRequest(const LockArguments& arguments, LockHead* head);
  void DeleteRequest(LockRequest* request);
  LockRequest* TryBorrow(LockHead& head, const LockArguments& arguments, BucketGuard& guard);
  void StartWait(LockRequest* request, LockWait& wait, BucketGuard& guard);
  void RegisterWait(LockWait& wait, BucketGuard& guard);
  void EndWait(LockRequest* request, WaitResult result, BucketGuard& guard);
  void FailWait(LockRequest* request, WaitResult result, BucketGuard& guard);
  void GrantWaiters(LockHead& head, BucketGuard& guard);
  void LowerNextDeadline(int64_t deadline_ns);

  memory::Accountant& accountant_;
  ShardedReservation& memory_;
  const std::unique_ptr<Bucket[]> buckets_;
  OverflowStamps overflow_stamps_;
  // Like Bucket::evicted_stamps, by the high bits of the name's hash. The lower of the two bounds applies.
  std::array<std::array<std::atomic<Lsn>, 4>, 1 << kStampGroupBits> evicted_group_stamps_{};
  // For each bucket, the number of its pending waits. Changed under the bucket's lock.
  std::array<std::atomic<uint32_t>, kBucketCount> wait_counts_{};
  std::atomic<Lsn> horizon_lsn_{0};
  WakeSignal monitor_signal_;
  alignas(64) std::atomic<uint64_t> next_wait_id_{1};
  std::atomic<bool> has_new_waits_{false};
  std::atomic<int64_t> next_deadline_ns_{io::kNoDeadline};
};

}  // namespace tusker::transaction
