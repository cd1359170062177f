#pragma once

#include "transaction/transaction.h"
#include "transaction/version/version_reader.h"

namespace tusker::transaction {

// One call of Transaction::LockRow.
class RowLocker {
 public:
  RowLocker(Transaction& transaction, TreeId tree, std::string_view key, const RowLockOptions& options);

  RowStatus LockRow(RowBuffer* row, std::string* new_key);

 private:
  bool IsSnapshotIsolation() const { return statement_.snapshot_ == &transaction_.snapshot_; }
  Visibility GetLockVisibility(RegisteredSnapshot& latest_snapshot);
  bool IsRowVisible();
  RowStatus ReportMissingRow();
  RowStatus ReportBusyRow();
  LockGrant AcquireRowLock(RowStatus& status);
  bool ShouldSkipEarlyRelease(const VersionTrail& trail);
  bool AdvanceForRowLock(const VersionTrail& trail, Lsn stamp, RowStatus& status);
  bool HasMoved() const { return move_.kind == RowFate::Kind::kMoved; }
  bool FollowsRow() const;
  RowFate::Kind FollowRow();
  void RecordLockedRead(ColumnMask columns);

  Transaction& transaction_;
  EngineCore& core_;
  LockOwner& locks_;
  Statement& statement_;
  const TreeId tree_;
  std::string_view key_;
  const RowLockOptions options_;
  RowFate move_;  // The last one that has been followed.
};

}  // namespace tusker::transaction
