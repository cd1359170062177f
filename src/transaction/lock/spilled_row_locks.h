// Row locks that have left memory. A transaction with many row locks moves them into a temporary tree of its
// own. It does so while it holds them in the lock table, and everybody checks these trees while holding the
// lock in the lock table, so a lock is never in neither place. A tree outlives its transaction for as long as
// a snapshot is older than that, so it also tells which rows have the transaction's stamp.
//
// A rerun also moves locks here from the row versions that it undoes, so check the version before the trees.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <string>

#include "buffer/buffer_pool.h"
#include "common/spin_lock.h"
#include "transaction/lock/lock_request.h"
#include "transaction/lock/sequence_ranges.h"
#include "transaction/lock/stamp_map.h"
#include "transaction/outcome/transaction_table.h"
#include "transaction/sharded_reservation.h"

namespace tusker::transaction {

// Thread-safe. Calls park and throw like the buffer pool, except those that release locks and SetHorizon.
class SpilledRowLocks {
 public:
  struct Conflict {
    TransactionId holder = 0;
    Lsn stamp = 0;
  };

  SpilledRowLocks(buffer::BufferPool& pool, const TransactionTable& transactions,
                  const std::atomic<Lsn>& newest_commit_lsn, ShardedReservation& memory)
      : pool_(pool), transactions_(transactions), newest_commit_lsn_(newest_commit_lsn), memory_(memory) {}

  // Short, and in the order of the rows, so that locking by a scan appends.
  static std::string MakeKey(TreeId tree, std::string_view row_key);
  static TreeId GetTree(std::string_view key) { return LoadBigEndian<TreeId>(key.data()); }

  // `sequence` is LockRequest::sequence. A lock that is already there keeps its own, unless that has been
  // released or is in `undone_sequences`.
  void Add(TransactionId holder, TreeId lock_tree, std::string_view key, RowLockMode mode, uint32_t sequence,
           const SequenceRanges& undone_sequences);
  bool HasLock(TransactionId holder, TreeId lock_tree, std::string_view key, LockModeSet modes);
  // May be true for a lock that has been released.
  bool Contains(TreeId lock_tree, std::string_view key, RowLockMode mode) const;
  // Releases those locks without a stamp, and empties `sequences`.
  void ReleaseSequences(TransactionId holder, SequenceRanges& sequences);
  // Removes the locks from `first_sequence` on.
  void RollBack(TransactionId holder, uint32_t first_sequence);
  // After the holder's outcome is set. `commit_lsn` is zero for an abort.
  void Release(TransactionId holder, Lsn commit_lsn);
  // No snapshot is below `lsn`.
  void SetHorizon(Lsn lsn);

  // Requires a registered snapshot. Two loads while nothing is spilled.
  Conflict FindConflict(TransactionId requester, const Snapshot& snapshot, TreeId tree,
                        std::string_view row_key, RowLockMode mode) {
    if (holder_count_.load() == 0 && newest_stamp_.load() <= snapshot.lsn) return {};
    return Search(requester, snapshot, tree, row_key, mode);
  }

 private:
  static constexpr size_t kModeCount = 4;

  struct Holder {
    TransactionId id;
    TreeId lock_tree;
    uint32_t last_sequence = 0;
    absl::flat_hash_map<TreeId, LockModeSet> modes;  // In which the holder may have locks in each tree.
    SequenceRanges released_sequences;               // The tree's entries with these stand for no lock.
    Lsn stamp = 0;                                   // Set by Release.
  };
  using Holders = std::list<Holder>;

  Conflict Search(TransactionId requester, const Snapshot& snapshot, TreeId tree, std::string_view row_key,
                  RowLockMode mode);
  static int64_t EstimateBytes(const Holder& holder);
  // These require lock_.
  static Holders::iterator FindHolder(Holders& holders, TransactionId id);
  bool IsReleased(TransactionId holder, uint32_t sequence);
  void StampTables(const Holder& holder);

  buffer::BufferPool& pool_;
  const TransactionTable& transactions_;
  const std::atomic<Lsn>& newest_commit_lsn_;
  ShardedReservation& memory_;
  std::atomic<size_t> holder_count_{0};
  std::atomic<Lsn> newest_stamp_{0};
  alignas(64) SpinLock lock_;
  Holders holders_;              // Guarded by lock_.
  Holders finished_holders_;     // Newest first. Guarded by lock_.
  StampMap<kModeCount> stamps_;  // By tree, for those that finished_holders_ had no room for.
};

}  // namespace tusker::transaction
