// Lets scans jump over long runs of deleted entries that purge cannot remove yet. Without it, each read of a
// queue's head under an old snapshot steps over every row that has been dequeued since, and each constraint
// check over every row that its transaction has deleted. Only forward scans add to it.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/checksum.h"
#include "common/spin_lock.h"
#include "transaction/sharded_reservation.h"
#include "transaction/snapshot/snapshot.h"

namespace tusker::transaction {

// A scan's current run of consecutive entries whose newest version is a delete that it sees.
struct DeadRun {
  TransactionId reader = 0;  // The scan's transaction, if the scan sees all of its deletes.
  bool has_own_delete = false;
  uint32_t entry_count = 0;
  uint32_t jump_count = 0;
  uint64_t range_version = 0;  // The range that the run can extend, as it was when the run reached it.
  Snapshot oldest_reader;      // Every snapshot from this one on sees all of the run's deletes.
};

// A cache of up to 1/64 of the memory cap. Thread-safe. Its methods never park.
class DeadRanges final : public memory::Reclaimer {
 public:
  DeadRanges(memory::Accountant& accountant, ShardedReservation& memory);
  DeadRanges(const DeadRanges&) = delete;
  DeadRanges& operator=(const DeadRanges&) = delete;
  ~DeadRanges() { accountant_.RemoveReclaimer(this); }

  // Releases what exceeds its share, as after a shrink.
  int64_t Reclaim(int64_t bytes) override;

  // A scan calls Advance after this many entries of a run, and after each multiple.
  static constexpr uint32_t kReportInterval = 32;

  // `key` is the run's last entry. Returns the key at which a scan at `snapshot` can continue, if it can
  // jump. It has then observed the commits up to run.oldest_reader.lsn.
  std::optional<std::string> Advance(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                     DeadRun& run);

  // For a backward scan: returns the key before which it can continue, if it can jump.
  std::optional<std::string> Retreat(TreeId tree, std::string_view key, const Snapshot& snapshot,
                                     DeadRun& run);
  // Call it when a transaction that has passed a run with `has_own_delete` undoes a write, or ends.
  void RemoveOwnDeletes(TransactionId owner);

  // Call it after making entries from `first_key` through `last_key` live. One load unless the tree has a
  // range.
  void RecordInserts(TreeId tree, std::string_view first_key, std::string_view last_key) {
    Slot& slot = GetSlot(tree);
    if (slot.has_ranges.load()) ShrinkRanges(slot, tree, first_key, last_key);
  }

 private:
  static constexpr size_t kSlotCount = 32;
  static constexpr size_t kWindowRangeCount = 4;

  struct LowerBoundOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using Bound = std::pair<TreeId, std::string_view>;
    bool operator()(const Bound& left, const Bound& right) const { return left < right; }
  };

  // The keys from the range's lower bound up to `upper`, which is excluded, are dead from `oldest_reader` on.
  struct Extent {
    std::string upper;
    Snapshot oldest_reader;
    TransactionId owner = 0;  // If not zero, it has uncommitted deletes of this transaction.

    bool IsDeadFor(const Snapshot& snapshot, const DeadRun& run) const {
      return oldest_reader.lsn <= snapshot.lsn && oldest_reader.id_limit <= snapshot.id_limit &&
             (owner == 0 || owner == run.reader);
    }
    void AddTo(DeadRun& run) const;
  };
  struct Range {
    std::vector<Extent> extents;  // Ascending, and never empty. The shorter ones serve older snapshots.
    // The lowest key above the range that was inserted during this version. A scan may have missed it.
    std::optional<std::string> insert_limit;
    uint64_t version = 0;
    uint64_t entry_count = 0;
    int64_t charged_bytes = 0;
    bool is_used = true;  // Since the last sweep.
  };
  // By tree and lower bound.
  using RangeMap = std::map<std::pair<TreeId, std::string>, Range, LowerBoundOrder>;
  // The last few ranges of a tree that start at or before a key, in descending order. Only these may contain
  // the key or be extended to it, and only these learn of its insert.
  using Window = absl::InlinedVector<RangeMap::iterator, kWindowRangeCount>;
  struct alignas(64) Slot {
    std::atomic<bool> has_ranges{false};
    SpinLock lock;
    uint32_t insert_count = 0;  // Since the last sweep.
    uint64_t last_version = 0;
    RangeMap ranges;
  };

  Slot& GetSlot(TreeId tree) { return slots_[HashInteger(tree) % kSlotCount]; }
  static Window FindWindow(Slot& slot, TreeId tree, std::string_view key);
  void ShrinkRanges(Slot& slot, TreeId tree, std::string_view first_key, std::string_view last_key);
  void Extend(Slot& slot, RangeMap::iterator entry, std::string_view key, const DeadRun& run);
  void AddRange(Slot& slot, TreeId tree, std::string_view key, DeadRun& run);
  int64_t GetBudgetBytes() const { return accountant_.GetOperatorBudgetBytes() / 8; }
  void EvictSmallRanges(Slot& slot);
  RangeMap::iterator EraseRange(Slot& slot, RangeMap::iterator entry);
  void EraseRanges(Slot& slot, absl::FunctionRef<bool(Range&)> should_erase);
  void UpdateCharge(RangeMap::iterator entry);
  void Charge(int64_t bytes);

  memory::Accountant& accountant_;
  ShardedReservation& memory_;
  std::atomic<int64_t> total_bytes_{0};
  std::array<Slot, kSlotCount> slots_;
};

}  // namespace tusker::transaction
