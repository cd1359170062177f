// Table locks. The three weak modes do not conflict with each other, so while nobody wants a strong mode they
// are only noted in the holder's thread shard. A strong request first moves such notes into the lock table.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <vector>

#include "common/spin_lock.h"
#include "transaction/lock/lock_table.h"
#include "transaction/lock/stamp_map.h"
#include "transaction/lock/table_lock_set.h"
#include "transaction/thread_shard.h"

namespace tusker::transaction {

struct TableStamps {
  Lsn required_lsn = 0;   // The snapshot must include it: LOCK TABLE was on one side of the conflict.
  Lsn preferred_lsn = 0;  // Output must wait for it, but an older snapshot may go on.
};

// Thread-safe. Never parks.
class TableLocks {
 public:
  explicit TableLocks(LockTable& locks) : locks_(locks) {}

  // Returns null if the lock is not held.
  static TableLockSet::Hold* FindHold(TableLockSet& set, uint32_t table_id, TableLockMode mode);
  // Makes `hold` the newest of `set`, with `sequence`.
  void Renumber(TableLockSet& set, TableLockSet::Hold& hold, uint32_t sequence);
  // Adds `hold`, whose request is null, if the fast path is open for it.
  bool TryAcquireFast(TableLockSet& set, TableLockSet::Hold hold);

  // These surround a request to the lock table. Add takes over the duty to call EndRequest.
  void BeginRequest(uint32_t table_id, TableLockMode mode);
  void EndRequest(uint32_t table_id, TableLockMode mode);
  void Add(TableLockSet& set, TableLockSet::Hold hold);

  // False only if no lock in a strong mode is held or requested, and none has a stamp above `lsn`.
  bool MayHaveStrongLock(uint32_t table_id, Lsn lsn) const {
    const Partition& partition = partitions_[table_id % kPartitionCount];
    // Release raises the stamp before it lowers the count.
    return partition.strong_request_count.load() != 0 || partition.newest_stamp.load() > lsn;
  }
  // Tables share partitions. These are those of the tables for which a strong mode is held or requested.
  static uint32_t GetPartitionIndex(uint32_t table_id) { return table_id % kPartitionCount; }
  std::vector<uint32_t> ListStrongPartitions() const {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < kPartitionCount; ++index) {
      if (partitions_[index].strong_request_count.load() != 0) indexes.push_back(index);
    }
    return indexes;
  }
  // Call it with the lock held. May leave out stamps up to `snapshot_lsn`.
  TableStamps GetStamps(uint32_t table_id, TableLockMode mode, bool is_explicit, Lsn snapshot_lsn);
  // Releases the locks with a sequence of at least `first_sequence`. Stamps those of LOCK TABLE with
  // `explicit_stamp`, and the others with `implicit_stamp`. Zero leaves no stamp.
  void Release(TableLockSet& set, uint32_t first_sequence, Lsn implicit_stamp, Lsn explicit_stamp);

  void ListFastLocks(std::deque<LockDescription>& descriptions);

 private:
  static constexpr size_t kPartitionCount = 256;
  static constexpr size_t kWeakStampCount = 61;

  struct Partition {
    std::atomic<uint32_t> strong_request_count{0};
    std::atomic<Lsn> newest_stamp{0};
  };
  // Of implicit locks in weak modes, for the tables with one hash.
  struct WeakStamp {
    Lsn GetLsn(uint32_t id) const { return id == table_id ? lsn : other_tables_lsn; }
    void Raise(uint32_t id, Lsn stamp) {
      *this = {id, std::max(GetLsn(id), stamp),
               id == table_id ? other_tables_lsn : std::max(lsn, other_tables_lsn)};
    }

    uint32_t table_id = 0;
    Lsn lsn = 0;
    Lsn other_tables_lsn = 0;
  };
  struct alignas(64) Shard {
    SpinLock lock;
    TableLockSet* head = nullptr;
    std::array<WeakStamp, kWeakStampCount> reader_stamps;  // Of kAccessShare.
    std::array<WeakStamp, kWeakStampCount> writer_stamps;  // Of kRowShare and kRowExclusive.
  };

  Shard& GetShard(const TableLockSet& set);
  void AddLocked(Shard& shard, TableLockSet& set, TableLockSet::Hold hold);
  void StampLocked(Shard& shard, const TableLockSet::Hold& hold, Lsn stamp);

  LockTable& locks_;
  std::array<Partition, kPartitionCount> partitions_;
  std::array<Shard, kShardCount> shards_;
  StampMap<2 * kLockModeCount> stamps_;  // Of all other locks. The second half is for LOCK TABLE.
};

}  // namespace tusker::transaction
