#pragma once

#include "transaction/transaction.h"

namespace tusker::transaction {

// One call of Transaction::LockRow.
class RowLocker {
 public:
  RowLocker(Transaction& transaction, TreeId tree, std::string_view key, const RowLockOptions& options);

  RowStatus LockRow(RowBuffer* row);

 private:
  bool IsSnapshotIsolation() const { return statement_.snapshot_ == &transaction_.snapshot_; }
  Visibility GetLockVisibility(RegisteredSnapshot& latest_snapshot);
  bool IsRowVisible();
  RowStatus ReportMissingRow();
  LockGrant AcquireRowLock(RowStatus& status);
  bool ShouldSkipEarlyRelease(const VersionTrail& trail);
  bool AdvanceForRowLock(const VersionTrail& trail, Lsn stamp, RowStatus& status);
  bool FindSuccessor(ColumnMask columns, RowBuffer& row, VersionTrail trail);
  void RecordLockedRead(ColumnMask columns);

  Transaction& transaction_;
  EngineCore& core_;
  LockOwner& locks_;
  Statement& statement_;
  const TreeId tree_;
  const std::string_view key_;
  const RowLockOptions options_;
};

}  // namespace tusker::transaction
