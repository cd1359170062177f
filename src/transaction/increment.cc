#include "transaction/increment.h"

#include <absl/cleanup/cleanup.h>

#include "common/check.h"
#include "common/fault_injection.h"
#include "transaction/counter/counter_row.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {
namespace {

// A wait for the pending increments blocks no newer ones, so after this many a statement queues for the row.
constexpr uint32_t kMaxAttemptCount = 4;
// A hot counter has a version for each commit since the snapshot. Past this many, a flush costs less CPU.
constexpr uint32_t kMaxPassedVersionCount = 32;

}  // namespace

RowIncrement::RowIncrement(Transaction& transaction, TreeId tree, std::string_view key,
                           ColumnMask counter_columns, IncrementEvaluator evaluate)
    : transaction_(transaction),
      core_(transaction.core_),
      tree_(tree),
      key_(key),
      counter_columns_(counter_columns),
      evaluate_(evaluate) {}

bool RowIncrement::TryReserve() {
  transaction_.CheckInterruption();
  Statement& statement = transaction_.GetStatement();
  if (transaction_.increments_ == nullptr) transaction_.increments_ = std::make_unique<PendingIncrements>();
  if (transaction_.increments_->GetCount() == PendingIncrements::kMaxCount) return false;
  for (uint32_t attempt_number = statement.attempt_number_;; ++attempt_number) {
    LockRequest* request = AcquireLock();
    if (request == nullptr) return false;
    Result result = ReserveUnderLock();
    while (result == Result::kSnapshotMoved) result = ReserveUnderLock();
    if (result == Result::kReserved) {
      CountRarePath("transaction.increment_reserved");
      // The version that the commit writes makes a stamp unnecessary.
      transaction_.locks_.ClaimInternalLock(*request);
      return true;
    }
    transaction_.locks_.ReleaseUnclaimedRequest(request);
    if (result == Result::kRefused || attempt_number >= kMaxAttemptCount) return false;
    CountRarePath("transaction.increment_uncertain");
    transaction_.locks_.WaitForHolders(GetRowLockName(tree_, key_));
  }
}

LockRequest* RowIncrement::AcquireLock() {
  const LockGrant grant = transaction_.locks_.Acquire(GetRowLockName(tree_, key_), RowLockMode::kIncrement);
  if (static_cast<RowLockMode>(grant.request->mode) != RowLockMode::kIncrement) return nullptr;
  const SpilledRowLocks::Conflict spilled = core_.spilled_locks.FindConflict(
      transaction_.id_, *transaction_.GetStatement().snapshot_, tree_, key_, RowLockMode::kIncrement);
  if (spilled.holder != 0) {
    transaction_.locks_.ReleaseUnclaimedRequest(grant.request);
    return nullptr;
  }
  if (transaction_.locks_.IsUnclaimed(*grant.request))
    transaction_.HonorStamp(
        std::max(transaction_.locks_.FindStamp(grant, RowLockMode::kIncrement), spilled.stamp),
        /*is_required=*/true);
  return grant.request;
}

RowIncrement::Result RowIncrement::ReserveUnderLock() {
  // The pin comes first: an account that is still unopened after the read proves that no increment has
  // committed.
  EscrowTable::Pin pin(core_.escrow, tree_, key_);
  EscrowAccount& account = pin.GetAccount();
  const std::optional<Lsn> opening_lsn = account.GetOpeningLsn();

  ScopedSnapshot latest_snapshot(core_.snapshots);
  core_.snapshots.Take(latest_snapshot, core_.GetNewestCommitLsn());
  std::string latest_value;
  buffer::OverflowReference overflow;
  VersionTrail latest_trail;
  // An open account leaves only increments to be the active writer. Others may hold their lock in the
  // version.
  if (!core_.reader.Find({&latest_snapshot, transaction_.id_, /*command_limit=*/0}, tree_, key_, latest_value,
                         overflow, latest_trail) ||
      latest_trail.has_hidden_own_version ||
      (!opening_lsn && (latest_trail.active_writer != 0 || latest_trail.has_newer_commit))) {
    return Result::kRefused;
  }
  core_.reader.AppendOverflow(latest_value, overflow, kAllColumns);
  const RowView latest_row(std::string_view(latest_value).substr(VersionHeader::kBytes));

  // Other columns must be as the snapshot sees them. If the update also succeeds on that version, its reply
  // tells nothing about later commits, and need not wait for them.
  Visibility visibility{transaction_.GetStatement().snapshot_, transaction_.id_};
  if (opening_lsn && *opening_lsn <= visibility.snapshot->lsn)
    visibility.max_passed_count = kMaxPassedVersionCount;
  RowBuffer visible_row;
  VersionTrail trail;
  if (!transaction_.FindVersion(tree_, key_, visibility, kAllColumns, visible_row, trail))
    return Result::kRefused;
  if (!AreColumnsEqual(visible_row.GetRow(), latest_row, ~counter_columns_)) {
    // Then the difference is the transaction's own pending increment of a column that is no longer a counter.
    if (!trail.has_newer_commit) return Result::kRefused;
    transaction_.AdvanceSnapshot(trail.newer_commit_lsn);
    return Result::kSnapshotMoved;
  }
  CounterAmounts changes;
  if (!evaluate_(visible_row.GetRow(), changes)) return Result::kRefused;

  const CounterAmounts own_changes = transaction_.increments_->GetChanges(tree_, key_);
  const std::optional<CounterRanges> ranges =
      account.Reserve(changes, own_changes, ReadCounters(latest_row, counter_columns_), latest_snapshot.lsn);
  if (!ranges) return Result::kRefused;
  absl::Cleanup cancel_reservation = [&] { account.Settle(changes, /*is_committed=*/false); };
  if (!HoldsAtCorners(latest_row, *ranges) && !IsMutationEnabled("increment_without_escrow")) {
    if (CounterAmounts unused; evaluate_(RowView(AddToCounters(latest_row, own_changes)), unused))
      return Result::kUncertain;
    // At a newer snapshot, the ordinary update finds its condition false without queueing for the row.
    if (!transaction_.GetStatement().attempt_.has_read) transaction_.TryAdvanceSnapshot();
    return Result::kRefused;
  }
  if (trail.is_truncated) transaction_.GetSession().RaiseDependencyLsn(core_.GetNewestCommitLsn());
  transaction_.RecordLatestRead(tree_, key_, ~counter_columns_, ReadProtection::kRowLock);
  const CommandId command = transaction_.GetWriteOrigin().command;
  transaction_.increments_->Add(std::move(pin), changes, command);
  std::move(cancel_reservation).Cancel();
  return Result::kReserved;
}

// By convexity, the update then succeeds everywhere within the ranges.
bool RowIncrement::HoldsAtCorners(RowView row, const CounterRanges& ranges) const {
  CounterAmounts corner;
  for (const CounterRange& range : ranges) corner.push_back({range.column_index, range.low});
  for (CounterAmounts unused; evaluate_(RowView(ReplaceCounters(row, corner)), unused); unused.clear()) {
    size_t index = 0;
    for (; index < ranges.size() && corner[index].amount == ranges[index].high; ++index)
      corner[index].amount = ranges[index].low;
    if (index == ranges.size()) return true;
    corner[index].amount = ranges[index].high;
  }
  return false;
}

// The holders of kIncrement exclude each other through a second lock on each row, from here to the commit
// record. They take those in one order and wait for nothing else, so a commit cannot deadlock.
void RowIncrement::WritePendingIncrements(Transaction& transaction) {
  Statement statement;
  transaction.BeginStatement(statement, {.is_rerunnable = false, .needs_snapshot = false});
  RowBuffer row;
  for (const EscrowAccount::RowName* name : transaction.increments_->ListUnwrittenRows()) {
    const auto& [tree, key] = *name;
    const LockName lock_name{~GetRowLockName(tree, key).key, LockKind::kRow};
    transaction.locks_.ClaimInternalLock(
        *transaction.locks_.Acquire(lock_name, RowLockMode::kNoKeyUpdate).request);
    TUSKER_CHECK(transaction.Get(tree, key, row, MakeLatestRead(ReadProtection::kUnobserved)));
    transaction.Write(
        {WriteRequest::Kind::kPut, tree, key, row.GetRow().GetBytes(), /*flags=*/0, /*is_locked=*/true});
  }
}

}  // namespace tusker::transaction
