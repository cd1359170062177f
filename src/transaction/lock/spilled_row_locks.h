// Row locks that have left memory. A transaction with many row locks moves them into a temporary tree of its
// own. It does so while it holds them in the lock table, and everybody checks these trees while holding the
// lock in the lock table, so a lock is never in neither place.
#pragma once

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "buffer/buffer_pool.h"
#include "common/spin_lock.h"
#include "transaction/lock/lock_request.h"
#include "transaction/lock/stamp_map.h"
#include "transaction/outcome/transaction_table.h"

namespace tusker::transaction {

// Thread-safe. Calls park and throw like the buffer pool, except Release.
class SpilledRowLocks {
 public:
  struct Conflict {
    TransactionId holder = 0;
    Lsn stamp = 0;  // Kept for each table, not for each row.
  };

  SpilledRowLocks(buffer::BufferPool& pool, const TransactionTable& transactions,
                  const std::atomic<Lsn>& newest_commit_lsn)
      : pool_(pool), transactions_(transactions), newest_commit_lsn_(newest_commit_lsn) {}

  // Short, and in the order of the rows, so that locking by a scan appends.
  static std::string MakeKey(TreeId tree, std::string_view row_key);

  // `sequence` is LockRequest::sequence.
  void Add(TransactionId holder, TreeId lock_tree, std::string_view key, RowLockMode mode, uint32_t sequence);
  // Removes the locks from `first_sequence` on.
  void RollBack(TransactionId holder, uint32_t first_sequence);
  // After the holder's outcome is set.
  void Release(TransactionId holder);

  // Requires a registered snapshot. Two loads while nothing is spilled.
  Conflict FindConflict(TransactionId requester, const Snapshot& snapshot, TreeId tree,
                        std::string_view row_key, RowLockMode mode) {
    if (holder_count_.load() == 0 && newest_stamp_.load() <= snapshot.lsn) return {};
    return Search(requester, tree, row_key, mode);
  }

 private:
  static constexpr size_t kModeCount = 4;

  struct Holder {
    TransactionId id;
    TreeId lock_tree;
    uint32_t last_sequence = 0;
    absl::flat_hash_map<TreeId, LockModeSet> modes;  // In which the holder may have locks in each tree.
  };

  Conflict Search(TransactionId requester, TreeId tree, std::string_view row_key, RowLockMode mode);
  // These require lock_.
  std::vector<Holder>::iterator FindHolder(TransactionId id);
  void Stamp(const Holder& holder);

  buffer::BufferPool& pool_;
  const TransactionTable& transactions_;
  const std::atomic<Lsn>& newest_commit_lsn_;
  std::atomic<size_t> holder_count_{0};
  std::atomic<Lsn> newest_stamp_{0};
  alignas(64) SpinLock lock_;
  std::vector<Holder> holders_;  // Guarded by lock_.
  StampMap<kModeCount> stamps_;
};

}  // namespace tusker::transaction
