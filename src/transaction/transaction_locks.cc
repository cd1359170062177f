// Table locks, and what the end of a lock wait means for the snapshot.
#include "common/error.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "transaction/engine_core.h"
#include "transaction/replica/exported_snapshot.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kInterruptionIntervalNs = 100 * kMillisecond;

}  // namespace

void Transaction::FinishLockWait() {
  locks_.CompleteWait();
  // The holder has probably committed a change, so the rerun would at once need another.
  const Statement& statement = GetStatement();
  if (statement.snapshot_ == &snapshot_ && !read_set_.HasEarlierReads())
    TryMoveSnapshot(core_.GetNewestCommitLsn());
}

bool Transaction::LockTable(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy, bool is_explicit) {
  const Statement& statement = GetStatement();
  has_write_lock_ |= mode != TableLockMode::kAccessShare;
  const TableLockSet::Hold* hold = locks_.FindTableLock(table_id, mode);
  if (hold != nullptr && hold->sequence < statement.start_.first_lock_sequence && hold->is_claimed &&
      (hold->is_explicit || !is_explicit)) {
    return true;
  }
  if (hold == nullptr && !locks_.AcquireTableLock(table_id, mode, wait_policy, is_explicit)) return false;
  locks_.ClaimTableLock(table_id, mode, is_explicit);
  const TableStamps stamps =
      core_.table_locks.GetStamps(table_id, mode, is_explicit, statement.snapshot_->lsn);
  HonorStamp(stamps.required_lsn, /*is_required=*/true);
  HonorStamp(stamps.preferred_lsn, /*is_required=*/false);
  // The next statements of a migration should see every row, which is worth a check of its earlier reads.
  if (mode >= TableLockMode::kShare && stamps.preferred_lsn > statement.snapshot_->lsn &&
      !statement.attempt_.has_read)
    TryMoveSnapshot(stamps.preferred_lsn);
  return true;
}

void Transaction::RunWithAccessShareLock(uint32_t table_id, absl::FunctionRef<void()> task) {
  constexpr TableLockMode kMode = TableLockMode::kAccessShare;
  const TableLockSet::Hold* hold = locks_.FindTableLock(table_id, kMode);
  const bool was_claimed = hold != nullptr && hold->is_claimed;
  LockTable(table_id, kMode);
  task();
  if (!was_claimed) locks_.ReleaseTableLock(table_id, kMode);
}

bool Transaction::MayHaveStrongTableLock(uint32_t table_id) const {
  if (const ExportedSnapshot* snapshot = core_.FindImportedSnapshot(GetSession()))
    return std::ranges::count(snapshot->locked_partitions, TableLocks::GetPartitionIndex(table_id)) > 0;
  return core_.table_locks.MayHaveStrongLock(table_id, core_.volume.GetCommitPoint());
}

void Transaction::RequireTableWritersVisible(uint32_t table_id, TreeId tree) {
  const Lsn stamp =
      core_.table_locks.GetStamps(table_id, TableLockMode::kShare, /*is_explicit=*/true, GetSnapshotLsn())
          .required_lsn;
  if (stamp <= GetSnapshotLsn() || TryAdvanceSnapshot()) return;
  // The stamp is only an upper bound. The tree tells whether a rerun or 40001 is necessary.
  bool has_changed = false;
  VisitChangedEntries(tree, {}, [&](auto, auto) {
    has_changed = true;
    return false;
  });
  if (has_changed) HonorStamp(stamp, /*is_required=*/true);
}

void Transaction::RetainLockStamps() {
  if (statement_ == nullptr || statement_->stamp_snapshot_ != nullptr) return;
  statement_->stamp_snapshot_ = std::make_unique<RegisteredSnapshot>();
  core_.snapshots.Copy(*statement_->stamp_snapshot_, *statement_->snapshot_);
}

std::deque<LockDescription> Transaction::ListLocks() {
  std::deque<LockDescription> descriptions;
  core_.table_locks.ListFastLocks(descriptions);
  core_.locks.ListLocks(descriptions, [this](const LockRequest& request) {
    const LockKind kind = request.head->name.kind;
    if (request.session != &GetSession() || kind == LockKind::kTable) return true;
    return kind == LockKind::kTransaction ? HasUsedId() : !locks_.IsUnclaimed(request);
  });
  std::erase_if(descriptions, [this](const LockDescription& lock) {
    if (lock.kind != LockKind::kTable || lock.session_id != GetSession().GetSessionId()) return false;
    const TableLockSet::Hold* hold = locks_.FindTableLock(lock.key, static_cast<TableLockMode>(lock.mode));
    return hold != nullptr && !hold->is_claimed;
  });
  return descriptions;
}

void Transaction::WaitForTableLockHolders(uint32_t table_id, TableLockMode mode) {
  ForbidRerun();  // A rerun would wait for the holders of its own time, and so on.
  const io::WaitEventScope wait_event(io::WaitEvent::kQuorum);
  while (!core_.volume.WaitForCommitPoint(GetSession().GetDependencyLsn(),
                                          io::GetMonotonicNs() + kInterruptionIntervalNs)) {
    CheckInterruption();
    const volume::QuorumState state = core_.volume.GetQuorumState();
    if (state == volume::QuorumState::kLost || state == volume::QuorumState::kFenced) {
      ThrowError(sqlstate::kSystemError, "too few storage nodes confirmed a step of the schema change");
    }
  }
  locks_.WaitForTableHolders(table_id, mode);
  HonorStamp(core_.GetNewestCommitLsn(), /*is_required=*/false);
}

}  // namespace tusker::transaction
