#include "transaction/lock/row_locker.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {
namespace {

// Whether versions with these header flags conflict with a lock in `mode`.
bool DoVersionsConflict(RowLockMode mode, uint8_t flags) {
  return mode != RowLockMode::kKeyShare ||
         (flags & (VersionHeader::kChangesKey | VersionHeader::kLockedForUpdate)) != 0;
}

bool IsChanged(RowLockMode mode, const VersionTrail& trail) {
  return trail.has_newer_commit && DoVersionsConflict(mode, trail.newer_flags);
}

}  // namespace

RowLocker::RowLocker(Transaction& transaction, TreeId tree, std::string_view key,
                     const RowLockOptions& options)
    : transaction_(transaction),
      core_(transaction.core_),
      locks_(transaction.locks_),
      statement_(transaction.GetStatement()),
      tree_(tree),
      key_(key),
      options_(options) {}

RowStatus RowLocker::LockRow(RowBuffer* row, std::string* new_key) {
  transaction_.CheckInterruption();
  locks_.SpillRowLocksIfNeeded();
  core_.spilled_stamps.WaitForRoom();
  const ColumnMask columns = row != nullptr ? kAllColumns : 0;
  RowBuffer unused_row;
  RowBuffer& version = row != nullptr ? *row : unused_row;
  RowStatus status = RowStatus::kLocked;
  LockGrant grant;
  while (true) {
    if (grant.request == nullptr) grant = AcquireRowLock(status);
    if (grant.request == nullptr) return status;

    // The lock may also be held by the writer of the newest version, or in a tree of spilled locks.
    ScopedSnapshot latest_snapshot(core_.snapshots);
    VersionTrail trail;
    const bool is_found =
        transaction_.FindVersion(tree_, key_, GetLockVisibility(latest_snapshot), columns, version, trail);
    const SpilledRowLocks::Conflict spilled =
        core_.spilled_locks.FindConflict(transaction_.id_, *statement_.snapshot_, tree_, key_, options_.mode);
    if (HasMoved() || (is_found && (trail.newer_flags & VersionHeader::kDeleted) != 0 && FollowsRow())) {
      // If the row has kept its key, the delete was rolled back to a savepoint after the copy of the entry.
      const RowFate::Kind fate = FollowRow();
      if (fate != RowFate::Kind::kKeptKey) {
        locks_.ReleaseUnclaimedRequest(std::exchange(grant.request, nullptr));
        if (fate == RowFate::Kind::kDeleted) return RowStatus::kNotFound;
        continue;
      }
    }
    if (HasMoved() && new_key != nullptr) *new_key = key_;
    if (!is_found && !HasMoved()) {
      locks_.ReleaseUnclaimedRequest(grant.request);
      return ReportMissingRow();
    }
    if (trail.has_hidden_own_version) {
      locks_.ClaimRowLock(locks_.SelectRequestToClaim(*grant.request, options_.mode), tree_, key_);
      return RowStatus::kSelfModified;
    }
    const bool is_being_written =
        trail.active_writer != 0 && DoVersionsConflict(options_.mode, trail.active_flags);
    if (is_being_written || spilled.holder != 0) {
      CountRarePath("transaction.row_lock_outside_memory");
      locks_.ReleaseUnclaimedRequest(std::exchange(grant.request, nullptr));  // The holder may need it again.
      if (options_.wait_policy == WaitPolicy::kSkip) return ReportBusyRow();
      locks_.WaitForHolders(
          {is_being_written ? trail.active_writer : spilled.holder, LockKind::kTransaction});
      continue;
    }

    if (options_.wait_policy == WaitPolicy::kSkip && ShouldSkipEarlyRelease(trail)) {
      locks_.ReleaseUnclaimedRequest(grant.request);
      return RowStatus::kBusy;
    }
    const Lsn stamp = locks_.IsUnclaimed(*grant.request)
                          ? std::max(locks_.FindStamp(grant, options_.mode), spilled.stamp)
                          : 0;
    if (AdvanceForRowLock(trail, stamp, status)) continue;
    if (HasMoved() || IsChanged(options_.mode, trail)) {
      ScopedSnapshot newest_snapshot(core_.snapshots);
      if (!transaction_.FindVersion(tree_, key_,
                                    transaction_.GetVisibility(ReadView::kLatest, newest_snapshot), columns,
                                    version, trail)) {
        locks_.ReleaseUnclaimedRequest(grant.request);
        return RowStatus::kNotFound;
      }
      status = RowStatus::kChanged;
    }
    LockRequest& request = locks_.SelectRequestToClaim(*grant.request, options_.mode);
    if (locks_.IsUnclaimed(request) || options_.leaves_stamp) request.is_internal = !options_.leaves_stamp;
    locks_.ClaimRowLock(request, tree_, key_);
    RecordLockedRead(columns);
    return status;
  }
}

// For a lock in `options_.mode`, whose conflict with any newer commit would advance the snapshot.
Visibility RowLocker::GetLockVisibility(RegisteredSnapshot& latest_snapshot) {
  Visibility visibility = transaction_.GetVisibility(options_.view, latest_snapshot);
  if (options_.mode != RowLockMode::kKeyShare && (IsSnapshotIsolation() || !statement_.attempt_.has_read)) {
    visibility.max_passed_count = 2;
  }
  return visibility;
}

bool RowLocker::IsRowVisible() {
  ScopedSnapshot latest_snapshot(core_.snapshots);
  RowBuffer row;
  VersionTrail trail;
  return transaction_.FindVersion(tree_, key_, GetLockVisibility(latest_snapshot), /*columns=*/0, row, trail);
}

RowStatus RowLocker::ReportMissingRow() {
  if (options_.view == ReadView::kLatest) {
    transaction_.RecordLatestRead(tree_, key_, /*columns=*/0, ReadProtection::kNone);
  } else {
    transaction_.RecordKeyRead(tree_, key_, /*columns=*/0);
  }
  return RowStatus::kNotFound;
}

// No serial order skips a row whose holder has committed, whether or not that changed the row.
RowStatus RowLocker::ReportBusyRow() {
  if (transaction_.level_ == IsolationLevel::kSerializable)
    transaction_.RecordKeyRead(tree_, key_, /*columns=*/0, ReadScope::kRowLock);
  return RowStatus::kBusy;
}

// Takes the lock in the lock table. Returns no request if LockRow is to end with `status` instead.
LockGrant RowLocker::AcquireRowLock(RowStatus& status) {
  while (true) {
    const LockName name = GetRowLockName(tree_, key_);
    if (const LockGrant grant = locks_.TryAcquire(name, options_.mode); grant.request != nullptr)
      return grant;
    const bool is_known_visible =
        HasMoved() || (options_.view == ReadView::kStatement && statement_.attempt_.has_scanned);
    if (!is_known_visible && !IsRowVisible()) {
      status = ReportMissingRow();
      return {};
    }
    // The busy lock may be that of another row, which has since got this key.
    const RowFate::Kind fate = FollowsRow() ? FollowRow() : RowFate::Kind::kKeptKey;
    if (fate == RowFate::Kind::kMoved) continue;
    if (fate == RowFate::Kind::kKeptKey && options_.wait_policy == WaitPolicy::kWait)
      return locks_.Acquire(name, options_.mode);
    status = fate == RowFate::Kind::kDeleted ? RowStatus::kNotFound : ReportBusyRow();
    return {};
  }
}

// To its client, a writer whose commit is not durable still holds its rows. Skipping them spares a rerun and
// a wait for the flush, until there are so many that the rerun is cheaper.
bool RowLocker::ShouldSkipEarlyRelease(const VersionTrail& trail) {
  constexpr uint8_t kMaxSkippedCount = 24;
  uint8_t& skipped_count = statement_.attempt_.skipped_early_release_count;
  if (options_.mode == RowLockMode::kKeyShare || skipped_count == kMaxSkippedCount ||
      transaction_.level_ == IsolationLevel::kSerializable ||
      trail.newer_commit_lsn <= transaction_.GetSession().GetDependencyLsn() ||
      trail.newer_commit_lsn <= core_.volume.GetCommitPoint()) {
    return false;
  }
  CountRarePath("transaction.early_release_skipped");
  ++skipped_count;
  return true;
}

// The row is locked, and `trail` leads to the version that the view sees. Returns true if the view has moved,
// so that the row has to be read again.
bool RowLocker::AdvanceForRowLock(const VersionTrail& trail, Lsn stamp, RowStatus& status) {
  const bool is_changed = IsChanged(options_.mode, trail);
  if (IsMutationEnabled("ignore_lock_stamps") || stamp <= statement_.snapshot_->lsn) stamp = 0;
  if (!is_changed && stamp == 0) return false;
  const Lsn min_lsn = std::max(is_changed ? trail.newer_commit_lsn : 0, stamp);
  transaction_.GetSession().RaiseDependencyLsn(min_lsn);
  if (options_.view == ReadView::kLatest) {
    if (stamp != 0 && options_.honors_stamp && IsSnapshotIsolation()) transaction_.AdvanceSnapshot(stamp);
    return is_changed;
  }
  if (!IsSnapshotIsolation() && statement_.attempt_.has_read) return false;
  const bool can_recheck = options_.can_recheck && !statement_.attempt_.has_scanned &&
                           transaction_.read_set_.HasStatementReadOnly(tree_, key_);
  if (options_.view == ReadView::kStatement) transaction_.RequestLockPass(tree_);
  transaction_.AdvanceSnapshot(min_lsn, can_recheck);
  if (can_recheck && trail.has_newer_commit) status = RowStatus::kChanged;
  return true;
}

// READ COMMITTED follows a row to its newest version, unless the statement can still take a newer snapshot.
bool RowLocker::FollowsRow() const {
  return !IsSnapshotIsolation() && options_.view != ReadView::kLatest && statement_.attempt_.has_read;
}

// Points key_ at the row's newest committed key, but does not go past a delete to another row with its key.
RowFate::Kind RowLocker::FollowRow() {
  ScopedSnapshot latest_snapshot(core_.snapshots);
  core_.snapshots.Take(latest_snapshot, core_.GetNewestCommitLsn());
  for (RowFate::Kind result = RowFate::Kind::kKeptKey;; result = RowFate::Kind::kMoved) {
    transaction_.CheckInterruption();
    RowFate fate =
        core_.reader.FindFate(tree_, key_, move_.insert_record, *statement_.snapshot_, latest_snapshot);
    if (fate.kind == RowFate::Kind::kKeptKey) return result;
    transaction_.GetSession().RaiseDependencyLsn(latest_snapshot.lsn);
    if (fate.kind == RowFate::Kind::kDeleted) return fate.kind;
    CountRarePath("transaction.moved_row_followed");
    move_ = std::move(fate);
    key_ = move_.new_key;
  }
}

// A lock keeps the row as it was read, unless it is kKeyShare or a rollback to a savepoint releases it.
void RowLocker::RecordLockedRead(ColumnMask columns) {
  if (columns != 0 && options_.mode == RowLockMode::kKeyShare && options_.view != ReadView::kLatest) {
    transaction_.RecordKeyRead(tree_, key_, columns, options_.scope);
  } else {
    transaction_.RecordLatestRead(tree_, key_, columns, ReadProtection::kRowLock, options_.scope);
  }
}

}  // namespace tusker::transaction
