// Lets scans jump over long runs of deleted entries that purge cannot remove yet. Without it, each read of a
// queue's head under an old snapshot steps over every row that has been dequeued since, and each constraint
// check over every row that its transaction has deleted. Only forward scans add to it.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/checksum.h"
#include "common/spin_lock.h"
#include "transaction/snapshot/snapshot.h"

namespace tusker::transaction {

// A scan's current run of consecutive entries whose newest version is a delete that it sees.
struct DeadRun {
  TransactionId reader = 0;  // The scan's transaction, if the scan sees all of its deletes.
  bool has_own_delete = false;
  uint32_t entry_count = 0;
  uint64_t range_version = 0;  // The range that the run can extend, as it was when the run reached it.
  Snapshot oldest_reader;      // Every snapshot from this one on sees all of the run's deletes.
};

// A small cache. Thread-safe, and never parks.
class DeadRanges {
 public:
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
    TreeId tree;
    std::string lower;
    std::vector<Extent> extents;  // Ascending, and never empty. The shorter ones serve older snapshots.
    // The lowest key above the range that was inserted during this version. A scan may have missed it.
    std::optional<std::string> insert_limit;
    uint64_t version;
    uint64_t entry_count = 0;
    uint32_t unused_insert_count = 0;
  };
  struct alignas(64) Slot {
    std::atomic<bool> has_ranges{false};
    SpinLock lock;
    uint64_t last_version = 0;
    std::vector<Range> ranges;
  };

  Slot& GetSlot(TreeId tree) { return slots_[HashInteger(tree) % kSlotCount]; }
  static void ShrinkRanges(Slot& slot, TreeId tree, std::string_view first_key, std::string_view last_key);
  static void Extend(Slot& slot, Range& range, std::string_view key, const DeadRun& run);
  static void AddRange(Slot& slot, TreeId tree, std::string_view key, DeadRun& run);

  std::array<Slot, kSlotCount> slots_;
};

}  // namespace tusker::transaction
