#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <utility>

#include "common/spin_lock.h"
#include "transaction/outcome/transaction_table.h"

namespace tusker::transaction {

// The trees that writers have stopped maintaining. Such a tree looks unchanged whatever happens to its table,
// and is freed once every snapshot sees the retirement, so a snapshot that has read it must not advance past
// that commit. Thread-safe. Never parks.
class RetiredTrees {
 public:
  RetiredTrees(const TransactionTable& transactions, ShardedReservation& memory)
      : transactions_(transactions), memory_(memory) {}

  // Call it before `retirer` commits. It has no effect unless it does.
  void Add(TreeId tree, TransactionId retirer);
  // Both snapshots must be registered.
  bool IsRetiredBetween(TreeId tree, const Snapshot& old_snapshot, const Snapshot& new_snapshot);
  // Forgets the transactions that are settled at `horizon`.
  void Prune(const Snapshot& horizon);

 private:
  const TransactionTable& transactions_;
  ShardedReservation& memory_;
  std::atomic<bool> has_entries_{false};  // Spares every advance the lock while there is no DDL.
  SpinLock lock_;
  absl::btree_set<std::pair<TreeId, TransactionId>> entries_;  // Guarded by lock_.
};

}  // namespace tusker::transaction
