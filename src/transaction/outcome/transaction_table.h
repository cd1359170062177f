// The in-memory outcome of transactions.
//
// The most recent transactions have a slot in a ring, whose size follows that of the compute. One that loses
// its slot while its outcome still matters moves to an overflow map. A transaction that is in neither has
// committed durably or has left no trace, and is visible to every snapshot whose id_limit exceeds its id. The
// map therefore holds only transactions that were running when a live snapshot was taken, however old that
// snapshot is.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/spin_lock.h"
#include "memory/mapped_region.h"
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
  static constexpr size_t kMaxSlotCountFactor = 32;

  // `min_slot_count` is a power of two.
  TransactionTable(size_t min_slot_count, ShardedReservation& memory);

  // Gives the ring `factor` times `min_slot_count` slots, rounded down to a power of two and clamped to
  // [1, kMaxSlotCountFactor]. A change moves the unsettled transactions to the overflow map.
  void ResizeRing(size_t factor);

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

  // A part of the overflow map, so that scans on different workers rarely wait for the same lock.
  struct alignas(64) OverflowShard {
    SpinLock lock;
    absl::btree_map<TransactionId, uint64_t> states;  // Guarded by `lock`.
  };

  Slot& GetSlot(TransactionId id) const { return slots_[id & (slot_count_.load() - 1)]; }
  OverflowShard& GetOverflowShard(TransactionId id) const {
    return overflow_shards_[id % overflow_shards_.size()];
  }
  std::atomic<uint32_t>& GetOverflowCount(TransactionId id) const {
    return overflow_counts_[id & (min_slot_count_ - 1)];
  }
  // Requires allocation_lock_. Moves the slot's transaction to the overflow map unless it is settled.
  void EvictTransaction(Slot& slot);
  void PruneOverflowShard(OverflowShard& shard, std::span<const Snapshot> snapshots);
  Outcome LookUp(TransactionId id) const;
  uint64_t LoadState(TransactionId id) const;
  Outcome GetRecoveredOutcome(TransactionId id) const;
  template <typename Predicate>
  TransactionId FindFirstFailing(TransactionId begin, TransactionId end, Predicate predicate) const;

  ShardedReservation& memory_;
  const size_t min_slot_count_;
  // Changes under allocation_lock_. A reader with an earlier value finds its id in the overflow map.
  std::atomic<size_t> slot_count_;
  memory::MappedArray<Slot> slots_;  // Mapped for the largest ring. Only the slots in use take memory.
  const std::unique_ptr<std::atomic<uint32_t>[]> overflow_counts_;  // By id modulo min_slot_count_.
  TransactionId first_id_ = 0;
  std::vector<IdRange> recovered_aborted_ranges_;
  std::atomic<Lsn> recovery_end_lsn_{0};
  std::atomic<TransactionId> settled_limit_{0};
  std::atomic<TransactionId> finished_limit_{0};

  alignas(64) std::atomic<TransactionId> id_ceiling_{0};

  alignas(64) SpinLock allocation_lock_;
  std::atomic<TransactionId> next_id_{0};

  mutable std::array<OverflowShard, 16> overflow_shards_;
};

}  // namespace tusker::transaction
