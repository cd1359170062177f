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

TableLockSet::Hold* TableLocks::FindHold(TableLockSet& set, uint32_t table_id, TableLockMode mode) {
  for (TableLockSet::Hold& hold : set.holds) {
    if (hold.table_id == table_id && hold.mode == static_cast<uint8_t>(mode)) return &hold;
  }
  return nullptr;
}

void TableLocks::Renumber(TableLockSet& set, TableLockSet::Hold& hold, uint32_t sequence) {
  const std::lock_guard lock(GetShard(set).lock);
  hold.sequence = sequence;
  std::rotate(&hold, &hold + 1, set.holds.end());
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
    for (uint8_t other_mode = 0; other_mode < kLockModeCount; ++other_mode) {
      if (!DoModesConflict(LockKind::kTable, static_cast<uint8_t>(mode), other_mode)) continue;
      implicit_lsn = std::max(implicit_lsn, stamps[other_mode]);
      result.required_lsn = std::max(result.required_lsn, stamps[kLockModeCount + other_mode]);
    }
  }
  if (!IsStrong(mode)) return result;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    implicit_lsn = std::max(implicit_lsn, shard.writer_stamps[table_id % kWeakStampCount].GetLsn(table_id));
    if (mode == TableLockMode::kAccessExclusive)
      implicit_lsn = std::max(implicit_lsn, shard.reader_stamps[table_id % kWeakStampCount].GetLsn(table_id));
  }
  return result;
}

void TableLocks::StampLocked(Shard& shard, const TableLockSet::Hold& hold, Lsn stamp) {
  if (IsWeak(hold.mode) && !hold.is_explicit) {
    const bool is_reader = static_cast<TableLockMode>(hold.mode) == TableLockMode::kAccessShare;
    (is_reader ? shard.reader_stamps : shard.writer_stamps)[hold.table_id % kWeakStampCount].Raise(
        hold.table_id, stamp);
    return;
  }
  stamps_.Raise(hold.table_id, hold.is_explicit * kLockModeCount + hold.mode, stamp);
  RaiseAtomic(partitions_[hold.table_id % kPartitionCount].newest_stamp, stamp);
}

void TableLocks::Release(TableLockSet& set, uint32_t first_sequence, Lsn implicit_stamp, Lsn explicit_stamp) {
  if (set.shard_index < 0) return;
  Shard& shard = shards_[set.shard_index];
  absl::InlinedVector<TableLockSet::Hold, 4> requested_holds;
  {
    const std::lock_guard lock(shard.lock);
    for (; !set.holds.empty() && set.holds.back().sequence >= first_sequence; set.holds.pop_back()) {
      const TableLockSet::Hold& hold = set.holds.back();
      if (hold.request != nullptr) requested_holds.push_back(hold);
      if (const Lsn stamp = hold.is_explicit ? explicit_stamp : implicit_stamp)
        StampLocked(shard, hold, stamp);
    }
    if (set.holds.empty()) {
      (set.previous != nullptr ? set.previous->next : shard.head) = set.next;
      if (set.next != nullptr) set.next->previous = set.previous;
      set.shard_index = -1;
    }
  }
  for (const TableLockSet::Hold& hold : requested_holds) {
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
