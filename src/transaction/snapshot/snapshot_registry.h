#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/outcome/transaction_table.h"
#include "transaction/snapshot/snapshot.h"
#include "transaction/thread_shard.h"
#include "transaction/wake_signal.h"
#include "volume/volume.h"

namespace tusker::transaction {

// The snapshots in use. Thread-safe. Never parks, and taking and releasing one take constant time.
class SnapshotRegistry {
 public:
  SnapshotRegistry(const volume::Volume& volume, const TransactionTable& transactions,
                   WakeSignal& purge_signal)
      : volume_(volume), transactions_(transactions), purge_signal_(purge_signal) {}

  // Sets `snapshot` to the commit point, or to `min_lsn` if that is higher, and registers it if necessary.
  // Requires that `min_lsn` has been appended.
  void Take(RegisteredSnapshot& snapshot, Lsn min_lsn);
  // Registers `snapshot` with the value of `source`, which is registered.
  void Copy(RegisteredSnapshot& snapshot, RegisteredSnapshot& source);
  // Does nothing if it is not registered.
  void Release(RegisteredSnapshot& snapshot);

  // Returns a summary that ascends in both fields. For any id, the first element with a higher id_limit has
  // the lowest LSN of all present and future snapshots with a higher id_limit. The front is the purge
  // horizon, and the back has the largest possible id_limit.
  std::vector<Snapshot> Collect();
  // The front of Collect's result. It visits only the oldest snapshots, however many there are.
  Snapshot FindHorizon();
  // Of each snapshot that has a session: its id, and the next transaction id when the snapshot was taken.
  std::vector<std::pair<uint32_t, TransactionId>> ListSessionSnapshots();
  // Notifies the purge signal whenever a snapshot below `lsn` is released.
  void SetWakeLimit(Lsn lsn) {
    if (wake_limit_lsn_.load() != lsn) wake_limit_lsn_.store(lsn);
  }

 private:
  struct alignas(64) Shard {
    SpinLock lock;
    RegisteredSnapshot* head = nullptr;  // The one that was taken last.
    RegisteredSnapshot* tail = nullptr;
  };

  void LinkBefore(RegisteredSnapshot& snapshot, RegisteredSnapshot* position, size_t shard_index);
  void Unlink(RegisteredSnapshot& snapshot);
  void NotifyRelease(Lsn lsn);

  const volume::Volume& volume_;
  const TransactionTable& transactions_;
  WakeSignal& purge_signal_;
  std::atomic<Lsn> wake_limit_lsn_{0};
  std::array<Shard, kShardCount> shards_;
};

// A snapshot that is released at the end of a scope.
class ScopedSnapshot : public RegisteredSnapshot {
 public:
  explicit ScopedSnapshot(SnapshotRegistry& registry) : registry_(registry) {}
  ~ScopedSnapshot() {
    if (IsRegistered()) registry_.Release(*this);
  }

 private:
  SnapshotRegistry& registry_;
};

}  // namespace tusker::transaction
