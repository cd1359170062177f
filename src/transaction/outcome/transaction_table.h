// The in-memory outcome of transactions.
//
// The most recent transactions have a slot in a ring. One that loses its slot while its outcome still matters
// moves to an overflow map. A transaction that is in neither has committed durably or has left no trace, and
// is visible to every snapshot whose id_limit exceeds its id. The map therefore holds only transactions that
// were running when a live snapshot was taken, however old that snapshot is.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/sharded_reservation.h"
#include "transaction/snapshot/snapshot.h"

namespace tusker::transaction {

struct Outcome {
  enum class Kind : uint8_t {
    kActive,
    kCommitting,  // Its commit record is being appended. GetOutcome waits that out.
    kAborted,     // Its versions may still be in the trees.
    kCommitted,
    kRolledBack,  // Its versions are gone, but a reader may hold a copy of one.
  };

  bool IsFinished() const { return kind >= Kind::kCommitted; }
  bool IsAborted() const { return kind == Kind::kAborted || kind == Kind::kRolledBack; }

  Kind kind;
  Lsn lsn = 0;  // Of the commit, or of the end of the rollback. Zero once the table has dropped it.
};

// The ids in [begin, end).
struct IdRange {
  TransactionId begin;
  TransactionId end;
};

// Thread-safe. Never parks.
class TransactionTable {
 public:
  TransactionTable(size_t slot_count, ShardedReservation& memory);

  // Before any other call. `aborted_ranges` are the ids below `first_id` that a predecessor left unfinished,
  // in ascending order.
  void Initialize(TransactionId first_id, std::vector<IdRange> aborted_ranges);
  // The predecessor's unfinished transactions have all been rolled back by `lsn`.
  void FinishRecovery(Lsn lsn) { recovery_end_lsn_.store(lsn); }

  bool IsRecovered(TransactionId id) const { return id < first_id_; }
  bool IsRecoveryFinished() const {
    return recovered_aborted_ranges_.empty() || recovery_end_lsn_.load() != 0;
  }

  // Returns zero if the next id is not below `reserved_limit`.
  TransactionId TryAllocateId(TransactionId reserved_limit);
  TransactionId GetNextId() const { return next_id_.load(); }
  // Above every allocated id. Changes rarely, so reading it costs no cache miss.
  TransactionId GetIdCeiling() const { return id_ceiling_.load(); }

  void SetOutcome(TransactionId id, Outcome::Kind previous_kind, Outcome outcome);
  // Requires an allocated id.
  Outcome GetOutcome(TransactionId id) const {
    return id < GetSettledLimit() ? Outcome{Outcome::Kind::kCommitted} : LookUp(id);
  }

  // Every id below this is settled: finished, and so for every snapshot.
  TransactionId GetSettledLimit() const { return settled_limit_.load(std::memory_order_acquire); }
  bool IsSettled(TransactionId id, const Snapshot& horizon) const;
  // No transaction below this id needs a rollback after a crash.
  TransactionId GetFinishedLimit() const { return finished_limit_.load(); }

  // Visits, in ascending order, the allocated ids in `range` that have neither committed nor been rolled back
  // by `lsn`, which is that of a registered snapshot.
  void VisitUnfinishedIds(IdRange range, Lsn lsn, absl::FunctionRef<void(IdRange)> visit) const;

  // From one fiber only. Raises both limits and shrinks the overflow map. `snapshots` comes from
  // SnapshotRegistry::Collect.
  void Prune(std::span<const Snapshot> snapshots);

 private:
  struct Slot {
    std::atomic<TransactionId> id{0};
    std::atomic<uint64_t> state{0};
  };

  Outcome LookUp(TransactionId id) const;
  uint64_t LoadState(TransactionId id) const;
  Outcome GetRecoveredOutcome(TransactionId id) const;
  template <typename Predicate>
  TransactionId FindFirstFailing(TransactionId begin, TransactionId end, Predicate predicate) const;

  ShardedReservation& memory_;
  const size_t slot_count_;
  const std::unique_ptr<Slot[]> slots_;
  const std::unique_ptr<std::atomic<uint32_t>[]> overflow_counts_;  // By slot.
  TransactionId first_id_ = 0;
  std::vector<IdRange> recovered_aborted_ranges_;
  std::atomic<Lsn> recovery_end_lsn_{0};
  std::atomic<TransactionId> settled_limit_{0};
  std::atomic<TransactionId> finished_limit_{0};

  alignas(64) std::atomic<TransactionId> id_ceiling_{0};

  alignas(64) SpinLock allocation_lock_;
  std::atomic<TransactionId> next_id_{0};

  alignas(64) mutable SpinLock overflow_lock_;
  absl::btree_map<TransactionId, uint64_t> overflow_;  // Guarded by overflow_lock_.
};

}  // namespace tusker::transaction
