// Stamps that have left memory. While an old snapshot makes OverflowStamps grow, a background fiber moves
// them to temporary trees. Each tree belongs to a transaction that rolls back after its last stamp was set,
// so it is freed once no snapshot is older than its stamps, or after a crash.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/lock/lock_request.h"
#include "transaction/snapshot/snapshot.h"
#include "transaction/wake_signal.h"

namespace tusker::transaction {

struct EngineCore;

// Thread-safe.
class SpilledStamps {
 public:
  explicit SpilledStamps(EngineCore& core) : core_(core) {}

  // Returns after Stop.
  void Run();
  void Stop() { signal_.Stop(); }

  // Call it before taking a lock whose release may leave a stamp. Parks while stamps come faster than they
  // are spilled, unless the spill has made no progress for a second.
  void WaitForRoom();
  // The lock's newest stamp that conflicts with `mode`, if that is above `snapshot`, which is registered.
  // Call it after the lock table has granted the lock. Parks and throws like the buffer pool.
  Lsn FindStamp(LockName name, RowLockMode mode, const Snapshot& snapshot) {
    return GetNewestStamp() <= snapshot.lsn ? 0 : Search(name, mode, snapshot);
  }
  Lsn GetNewestStamp() const { return newest_stamp_.load(); }
  // No snapshot is below `lsn`.
  void SetHorizon(Lsn lsn);

 private:
  struct StampTree {
    TreeId tree;
    Lsn newest_stamp;
  };

  bool CanSpill();
  void SpillStamps();
  void ReportProgress();
  void PublishTree(StampTree tree);
  Lsn Search(LockName name, RowLockMode mode, const Snapshot& snapshot);

  EngineCore& core_;
  WakeSignal signal_;
  std::atomic<Lsn> newest_stamp_{0};
  SpinLock lock_;
  std::vector<StampTree> trees_;  // Oldest first. Guarded by lock_.

  std::mutex mutex_;
  io::ConditionVariable progress_;
  int64_t wait_deadline_ns_ = 0;  // For the next progress. Zero until someone waits. Guarded by mutex_.
};

}  // namespace tusker::transaction
