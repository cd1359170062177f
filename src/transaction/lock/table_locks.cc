#include "transaction/lock/table_locks.h"

#include <algorithm>
#include <mutex>

#include "common/fault_injection.h"
#include "transaction/atomic_maximum.h"

namespace tusker::transaction {
namespace {

constexpr uint8_t kWeakModeCount = 3;

bool IsWeak(uint8_t mode) { return mode < kWeakModeCount; }
// kShareUpdateExclusive is neither weak nor strong.
bool IsStrong(TableLockMode mode) { return mode >= TableLockMode::kShare; }

}  // namespace

uint32_t TableLocks::FindSequence(const TableLockSet& set, uint32_t table_id, TableLockMode mode) {
  for (const TableLockSet::Hold& hold : set.holds) {
    if (hold.table_id == table_id && hold.mode == static_cast<uint8_t>(mode)) return hold.sequence;
  }
  return 0;
}

TableLocks::Shard& TableLocks::GetShard(const TableLockSet& set) {
  return shards_[set.shard_index >= 0 ? set.shard_index : GetThreadShardIndex()];
}

void TableLocks::AddLocked(Shard& shard, TableLockSet& set, TableLockSet::Hold hold) {
  if (set.shard_index < 0) {
    set.shard_index = &shard - shards_.data();
    set.previous = nullptr;
    set.next = shard.head;
    if (shard.head != nullptr) shard.head->previous = &set;
    shard.head = &set;
  }
  set.holds.push_back(hold);
}

bool TableLocks::TryAcquireFast(TableLockSet& set, TableLockSet::Hold hold) {
  if (!IsWeak(hold.mode)) return false;
  Shard& shard = GetShard(set);
  const std::lock_guard lock(shard.lock);
  if (partitions_[hold.table_id % kPartitionCount].strong_request_count.load() != 0) return false;
  AddLocked(shard, set, hold);
  return true;
}

void TableLocks::Add(TableLockSet& set, TableLockSet::Hold hold) {
  Shard& shard = GetShard(set);
  const std::lock_guard lock(shard.lock);
  AddLocked(shard, set, hold);
}

void TableLocks::BeginRequest(uint32_t table_id, TableLockMode mode) {
  if (!IsStrong(mode)) return;
  partitions_[table_id % kPartitionCount].strong_request_count.fetch_add(1);
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (TableLockSet* set = shard.head; set != nullptr; set = set->next) {
      for (TableLockSet::Hold& hold : set->holds) {
        if (hold.table_id != table_id || hold.request != nullptr) continue;
        CountRarePath("transaction.table_lock_transferred");
        hold.request = locks_.AddHolder({set->session, {table_id, LockKind::kTable}, hold.mode});
      }
    }
  }
}

void TableLocks::EndRequest(uint32_t table_id, TableLockMode mode) {
  if (IsStrong(mode)) partitions_[table_id % kPartitionCount].strong_request_count.fetch_sub(1);
}

TableStamps TableLocks::GetStamps(uint32_t table_id, TableLockMode mode, bool is_explicit, Lsn snapshot_lsn) {
  TableStamps result;
  Lsn& implicit_lsn = is_explicit ? result.required_lsn : result.preferred_lsn;
  if (partitions_[table_id % kPartitionCount].newest_stamp.load() > snapshot_lsn) {
    const auto stamps = stamps_.Get(table_id);
    for (uint8_t other_mode = kWeakModeCount; other_mode < kLockModeCount; ++other_mode) {
      if (!DoModesConflict(LockKind::kTable, static_cast<uint8_t>(mode), other_mode)) continue;
      implicit_lsn = std::max(implicit_lsn, stamps[other_mode]);
      result.required_lsn = std::max(result.required_lsn, stamps[kLockModeCount + other_mode]);
    }
  }
  if (!IsStrong(mode)) return result;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    const WriterStamp& stamp = shard.writer_stamps[table_id % kWriterStampCount];
    implicit_lsn = std::max(implicit_lsn, stamp.table_id == table_id ? stamp.lsn : stamp.other_tables_lsn);
  }
  return result;
}

void TableLocks::Release(TableLockSet& set, uint32_t first_sequence,
                         const std::atomic<Lsn>* newest_commit_lsn) {
  if (set.shard_index < 0) return;
  Shard& shard = shards_[set.shard_index];
  absl::InlinedVector<TableLockSet::Hold, 4> requested_holds;
  {
    const std::lock_guard lock(shard.lock);
    for (; !set.holds.empty() && set.holds.back().sequence >= first_sequence; set.holds.pop_back()) {
      const TableLockSet::Hold& hold = set.holds.back();
      if (hold.request != nullptr) requested_holds.push_back(hold);
      // A plain reader leaves no stamp, and so does not load the contended LSN.
      if (newest_commit_lsn != nullptr && IsWeak(hold.mode) &&
          static_cast<TableLockMode>(hold.mode) != TableLockMode::kAccessShare) {
        WriterStamp& stamp = shard.writer_stamps[hold.table_id % kWriterStampCount];
        stamp = {hold.table_id, newest_commit_lsn->load(),
                 stamp.table_id == hold.table_id ? stamp.other_tables_lsn : stamp.lsn};
      }
    }
    if (set.holds.empty()) {
      (set.previous != nullptr ? set.previous->next : shard.head) = set.next;
      if (set.next != nullptr) set.next->previous = set.previous;
      set.shard_index = -1;
    }
  }
  for (const TableLockSet::Hold& hold : requested_holds) {
    if (newest_commit_lsn != nullptr && !IsWeak(hold.mode)) {
      Partition& partition = partitions_[hold.table_id % kPartitionCount];
      const Lsn stamp = newest_commit_lsn->load();
      stamps_.Raise(hold.table_id, hold.is_explicit * kLockModeCount + hold.mode, stamp);
      RaiseAtomic(partition.newest_stamp, stamp);
    }
    locks_.Release(hold.request, /*stamp=*/0);
    EndRequest(hold.table_id, static_cast<TableLockMode>(hold.mode));
  }
}

void TableLocks::ListFastLocks(std::deque<LockDescription>& descriptions) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const TableLockSet* set = shard.head; set != nullptr; set = set->next) {
      for (const TableLockSet::Hold& hold : set->holds) {
        if (hold.request != nullptr) continue;
        descriptions.push_back({LockKind::kTable, hold.table_id, hold.mode, set->session.GetSessionId(),
                                /*is_granted=*/true, /*is_session_level=*/false});
      }
    }
  }
}

}  // namespace tusker::transaction
