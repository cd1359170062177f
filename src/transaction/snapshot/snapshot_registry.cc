#include "transaction/snapshot/snapshot_registry.h"

#include <algorithm>
#include <limits>
#include <mutex>

namespace tusker::transaction {

void SnapshotRegistry::Take(RegisteredSnapshot& snapshot, Lsn min_lsn) {
  const bool was_registered = snapshot.IsRegistered();
  const Lsn previous_lsn = snapshot.lsn;
  const size_t shard_index = was_registered ? snapshot.shard_index : GetThreadShardIndex();
  {
    // Reading under the lock means that Collect either sees this snapshot or has read older values.
    const std::lock_guard lock(shards_[shard_index].lock);
    const Lsn commit_point = volume_.GetCommitPoint();
    snapshot.lsn = std::max(commit_point, min_lsn);
    snapshot.is_at_commit_point = snapshot.lsn == commit_point;
    const TransactionId next_id = transactions_.GetNextId();
    snapshot.id_limit = transactions_.GetIdCeiling();
    snapshot.unused_id_count = std::min<TransactionId>(snapshot.id_limit - next_id, UINT16_MAX);
    if (was_registered) Unlink(snapshot);
    LinkBefore(snapshot, shards_[shard_index].head, shard_index);
  }
  if (was_registered) NotifyRelease(previous_lsn);
}

void SnapshotRegistry::Copy(RegisteredSnapshot& snapshot, RegisteredSnapshot& source) {
  Release(snapshot);
  // In the source's shard, so that Collect cannot miss both.
  const std::lock_guard lock(shards_[source.shard_index].lock);
  static_cast<Snapshot&>(snapshot) = source;
  snapshot.unused_id_count = source.unused_id_count;
  snapshot.is_at_commit_point = source.is_at_commit_point;
  LinkBefore(snapshot, &source, source.shard_index);
}

// `position` is null only if the list is empty.
void SnapshotRegistry::LinkBefore(RegisteredSnapshot& snapshot, RegisteredSnapshot* position,
                                  size_t shard_index) {
  Shard& shard = shards_[shard_index];
  static_assert(kShardCount <= INT8_MAX);
  snapshot.shard_index = static_cast<int8_t>(shard_index);
  snapshot.next = position;
  snapshot.previous = position != nullptr ? position->previous : nullptr;
  (snapshot.previous != nullptr ? snapshot.previous->next : shard.head) = &snapshot;
  (position != nullptr ? position->previous : shard.tail) = &snapshot;
}

void SnapshotRegistry::Unlink(RegisteredSnapshot& snapshot) {
  Shard& shard = shards_[snapshot.shard_index];
  (snapshot.previous != nullptr ? snapshot.previous->next : shard.head) = snapshot.next;
  (snapshot.next != nullptr ? snapshot.next->previous : shard.tail) = snapshot.previous;
}

void SnapshotRegistry::Release(RegisteredSnapshot& snapshot) {
  if (!snapshot.IsRegistered()) return;
  Shard& shard = shards_[snapshot.shard_index];
  {
    const std::lock_guard lock(shard.lock);
    Unlink(snapshot);
  }
  snapshot.shard_index = -1;
  NotifyRelease(snapshot.lsn);
}

void SnapshotRegistry::NotifyRelease(Lsn lsn) {
  if (lsn < wake_limit_lsn_.load()) purge_signal_.Notify();
}

Snapshot SnapshotRegistry::FindHorizon() {
  Snapshot horizon{volume_.GetCommitPoint(), transactions_.GetIdCeiling()};
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const RegisteredSnapshot* snapshot = shard.tail; snapshot != nullptr;
         snapshot = snapshot->previous) {
      horizon = {std::min(horizon.lsn, snapshot->lsn), std::min(horizon.id_limit, snapshot->id_limit)};
      if (snapshot->is_at_commit_point) break;
    }
  }
  return horizon;
}

std::vector<std::pair<uint32_t, TransactionId>> SnapshotRegistry::ListSessionSnapshots() {
  std::vector<std::pair<uint32_t, TransactionId>> snapshots;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const RegisteredSnapshot* snapshot = shard.head; snapshot != nullptr; snapshot = snapshot->next) {
      if (snapshot->session_id != 0)
        snapshots.emplace_back(snapshot->session_id, snapshot->id_limit - snapshot->unused_id_count);
    }
  }
  return snapshots;
}

std::vector<Snapshot> SnapshotRegistry::Collect() {
  const Lsn commit_point = volume_.GetCommitPoint();
  std::vector<Snapshot> snapshots{{commit_point, transactions_.GetIdCeiling()},
                                  {commit_point, std::numeric_limits<TransactionId>::max()}};
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const RegisteredSnapshot* snapshot = shard.head; snapshot != nullptr; snapshot = snapshot->next) {
      if (snapshot->lsn != snapshots.back().lsn || snapshot->id_limit != snapshots.back().id_limit) {
        snapshots.push_back(*snapshot);
      }
    }
  }
  std::sort(snapshots.begin(), snapshots.end(),
            [](const Snapshot& left, const Snapshot& right) { return left.id_limit < right.id_limit; });
  for (size_t index = snapshots.size() - 1; index-- > 0;) {
    snapshots[index].lsn = std::min(snapshots[index].lsn, snapshots[index + 1].lsn);
  }
  return snapshots;
}

}  // namespace tusker::transaction
