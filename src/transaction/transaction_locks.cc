// Table locks, and what the end of a lock wait means for the snapshot.
#include "common/error.h"
#include "io/fiber.h"
#include "transaction/engine_core.h"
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
  const uint32_t held_sequence = locks_.FindTableLockSequence(table_id, mode);
  if (held_sequence != 0 && held_sequence < statement.start_.first_lock_sequence) return true;
  if (held_sequence == 0 && !locks_.AcquireTableLock(table_id, mode, wait_policy, is_explicit)) return false;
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

void Transaction::RequireTableWritersVisible(uint32_t table_id) {
  const TableStamps stamps = core_.table_locks.GetStamps(table_id, TableLockMode::kAccessExclusive,
                                                         /*is_explicit=*/true, GetSnapshotLsn());
  HonorStamp(stamps.required_lsn, /*is_required=*/true);
}

void Transaction::WaitForTableLockHolders(uint32_t table_id, TableLockMode mode) {
  ForbidRerun();  // A rerun would wait for the holders of its own time, and so on.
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
