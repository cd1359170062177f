// Point reads, row locks and writes.
#include <algorithm>

#include "common/check.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/counter/counter_row.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/nested_statement.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

// From this many writes on, a statement covers its appends with one undo record for each tree.
constexpr uint32_t kMinCoveringWriteCount = 128;
constexpr uint32_t kMinYieldingWriteCount = 32;

// Whether versions with these header flags conflict with a lock in `mode`.
bool DoVersionsConflict(RowLockMode mode, uint8_t flags) {
  return mode != RowLockMode::kKeyShare ||
         (flags & (VersionHeader::kChangesKey | VersionHeader::kLockedForUpdate)) != 0;
}

bool IsChanged(RowLockMode mode, const VersionTrail& trail) {
  return trail.has_newer_commit && DoVersionsConflict(mode, trail.newer_flags);
}

void AddSaturating(uint32_t& counter, size_t amount) {
  counter = std::min<uint64_t>(counter + amount, UINT32_MAX);
}

}  // namespace

Visibility Transaction::GetVisibility(ReadView view, RegisteredSnapshot& latest_snapshot) {
  if (view == ReadView::kLatest) {
    core_.snapshots.Take(latest_snapshot, core_.GetNewestCommitLsn());
    return {&latest_snapshot, id_};
  }
  const Statement& statement = GetStatement();
  return {statement.snapshot_, id_,
          view == ReadView::kStatement ? statement.command_limit_ : Visibility::kAllCommands};
}

bool Transaction::FindVersion(TreeId tree, std::string_view key, const Visibility& visibility,
                              ColumnMask columns, RowBuffer& row, VersionTrail& trail) {
  buffer::OverflowReference overflow;
  const bool is_found = core_.reader.Find(visibility, tree, key, row.bytes_, overflow, trail);
  session_.RaiseDependencyLsn(trail.visible_commit_lsn);
  row.row_offset_ = is_found ? VersionHeader::kBytes : row.bytes_.size();
  if (is_found)
    core_.reader.AppendOverflow(row.bytes_, overflow, increments_ != nullptr ? kAllColumns : columns);
  if (is_found && increments_ != nullptr) {
    trail.has_hidden_own_version |= increments_->HasHiddenChanges(tree, key, visibility.command_limit);
    if (const CounterAmounts changes = increments_->GetChanges(tree, key, visibility.command_limit);
        !changes.empty()) {
      row.bytes_ = AddToCounters(row.GetRow(), changes);
      row.row_offset_ = 0;
    }
  }
  return is_found;
}

// For a lock in `options.mode`, whose conflict with any newer commit would advance the snapshot.
Visibility Transaction::GetLockVisibility(const RowLockOptions& options,
                                          RegisteredSnapshot& latest_snapshot) {
  Visibility visibility = GetVisibility(options.view, latest_snapshot);
  if (options.mode != RowLockMode::kKeyShare &&
      (statement_->snapshot_ == &snapshot_ || !statement_->attempt_.has_read)) {
    visibility.max_passed_count = 2;
  }
  return visibility;
}

bool Transaction::IsRowVisible(TreeId tree, std::string_view key, const RowLockOptions& options) {
  ScopedSnapshot latest_snapshot(core_.snapshots);
  RowBuffer row;
  VersionTrail trail;
  return FindVersion(tree, key, GetLockVisibility(options, latest_snapshot), /*columns=*/0, row, trail);
}

void Transaction::RecordKeyRead(TreeId tree, std::string_view key, ColumnMask columns) {
  Statement& statement = GetStatement();
  statement.attempt_.has_read = true;
  AddSaturating(statement.attempt_.read_count, 1);
  if (statement.snapshot_ == &snapshot_) read_set_.AddKey(tree, key, columns);
}

// For a read that a lock keeps true, or that only an error reports. Without a savepoint, the lock stays and
// the error ends the transaction.
void Transaction::RecordProtectedRead(TreeId tree, std::string_view key, ColumnMask columns) {
  if (has_savepoint_ && GetStatement().snapshot_ == &snapshot_) read_set_.AddKey(tree, key, columns);
}

bool Transaction::Get(TreeId tree, std::string_view key, RowBuffer& row, const ReadOptions& options) {
  CheckInterruption();
  ScopedSnapshot latest_snapshot(core_.snapshots);
  VersionTrail trail;
  const bool is_found =
      FindVersion(tree, key, GetVisibility(options.view, latest_snapshot), options.columns, row, trail);
  if (options.view == ReadView::kLatest) {
    RecordProtectedRead(tree, key, options.columns);
  } else if (options.is_skip_locked) {
    statement_->attempt_.has_read = statement_->attempt_.has_scanned = true;
  } else {
    RecordKeyRead(tree, key, options.columns);
  }
  return is_found;
}

bool Transaction::AdvanceToLatestVersion(TreeId tree, std::string_view key) {
  if (GetStatement().snapshot_ != &snapshot_) return false;
  RowBuffer row;
  VersionTrail trail;
  FindVersion(tree, key, {&snapshot_, id_}, /*columns=*/0, row, trail);
  if (trail.has_newer_commit) AdvanceSnapshot(trail.newer_commit_lsn);
  return trail.has_newer_commit;
}

bool Transaction::FindDurableVersion(TreeId tree, std::string_view key, RowBuffer& row) {
  // Pipelined transactions have hundreds of commits in flight, and gain nothing from an early reply.
  constexpr uint32_t kMaxPassedCount = 16;
  const Statement& statement = GetStatement();
  if (!statement.options_.is_in_transaction_block ||
      GetOutputLsn() <= std::max(statement.initial_output_lsn_, core_.volume.GetCommitPoint())) {
    return false;
  }
  ScopedSnapshot snapshot(core_.snapshots);
  core_.snapshots.Take(snapshot, statement.initial_output_lsn_);
  VersionTrail trail;
  // An active writer is this transaction, whose version may be derived from commits that are not durable.
  return FindVersion(tree, key, {.snapshot = &snapshot, .max_passed_count = kMaxPassedCount}, kAllColumns,
                     row, trail) &&
         !trail.is_truncated && trail.active_writer == 0;
}

void Transaction::ReplyEarly(Lsn required_lsn) {
  CountRarePath("transaction.early_reply");
  session_.RaiseDependencyLsn(required_lsn);
  early_reply_ = {session_.GetDependencyLsn(), std::max(GetStatement().initial_output_lsn_, required_lsn)};
}

RowStatus Transaction::ReportMissingRow(TreeId tree, std::string_view key, const RowLockOptions& options) {
  if (options.view == ReadView::kLatest) {
    RecordProtectedRead(tree, key, /*columns=*/0);
  } else {
    RecordKeyRead(tree, key, /*columns=*/0);
  }
  return RowStatus::kNotFound;
}

void Transaction::ClaimRowLock(LockRequest& request, TreeId tree, std::string_view key) {
  if (!IsUnclaimed(request)) return;
  request.use_count = statement_->attempt_number_;
  if (row_lock_count_ > static_cast<uint32_t>(core_.options.max_memory_row_locks) &&
      request.spill_key == nullptr) {
    request.spill_key = std::make_unique<std::string>(SpilledRowLocks::MakeKey(tree, key));
    ++spillable_count_;
  }
}

// Takes the lock in the lock table. Returns no request if LockRow is to end with `status` instead.
LockGrant Transaction::AcquireRowLock(TreeId tree, std::string_view key, const RowLockOptions& options,
                                      RowStatus& status) {
  const LockArguments arguments{session_, GetRowLockName(tree, key), static_cast<uint8_t>(options.mode),
                                /*is_session_level=*/false, requests_};
  if (const LockGrant grant = TryAcquire(arguments); grant.request != nullptr) return grant;
  const bool is_known_visible = options.view == ReadView::kStatement && statement_->attempt_.has_scanned;
  if (!is_known_visible && !IsRowVisible(tree, key, options)) {
    status = ReportMissingRow(tree, key, options);
  } else if (options.wait_policy == WaitPolicy::kSkip) {
    status = RowStatus::kBusy;
  } else {
    return Acquire(arguments);
  }
  return {};
}

// To its client, a writer whose commit is not durable still holds its rows. Skipping them spares a rerun and
// a wait for the flush, until there are so many that the rerun is cheaper.
bool Transaction::ShouldSkipEarlyRelease(RowLockMode mode, const VersionTrail& trail) {
  constexpr uint8_t kMaxSkippedCount = 24;
  uint8_t& skipped_count = statement_->attempt_.skipped_early_release_count;
  if (mode == RowLockMode::kKeyShare || skipped_count == kMaxSkippedCount ||
      trail.newer_commit_lsn <= session_.GetDependencyLsn() ||
      trail.newer_commit_lsn <= core_.volume.GetCommitPoint()) {
    return false;
  }
  CountRarePath("transaction.early_release_skipped");
  ++skipped_count;
  return true;
}

// The row is locked, and `trail` leads to the version that the view sees. Returns true if the view has moved,
// so that the row has to be read again.
bool Transaction::AdvanceForRowLock(TreeId tree, std::string_view key, const RowLockOptions& options,
                                    const VersionTrail& trail, Lsn stamp, RowStatus& status) {
  const Statement& statement = *statement_;
  const bool is_changed = IsChanged(options.mode, trail);
  if (IsMutationEnabled("ignore_lock_stamps") || stamp <= statement.snapshot_->lsn) stamp = 0;
  if (!is_changed && stamp == 0) return false;
  const Lsn min_lsn = std::max(is_changed ? trail.newer_commit_lsn : 0, stamp);
  session_.RaiseDependencyLsn(min_lsn);
  if (options.view == ReadView::kLatest) {
    if (stamp != 0 && options.honors_stamp && statement.snapshot_ == &snapshot_) AdvanceSnapshot(stamp);
    return is_changed;
  }
  if (statement.snapshot_ != &snapshot_ && statement.attempt_.has_read) return false;
  const bool can_recheck =
      options.can_recheck && !statement.attempt_.has_scanned && read_set_.HasStatementReadOnly(tree, key);
  AdvanceSnapshot(min_lsn, can_recheck);
  if (can_recheck && trail.has_newer_commit) status = RowStatus::kChanged;
  return true;
}

// READ COMMITTED follows a locked row to its newest version, but not past a delete to another row with its
// key.
bool Transaction::FindSuccessor(TreeId tree, std::string_view key, const RowLockOptions& options,
                                ColumnMask columns, RowBuffer& row, VersionTrail trail) {
  ScopedSnapshot latest_snapshot(core_.snapshots);
  if ((trail.newer_flags & VersionHeader::kDeleted) != 0) {
    // The delete may have been rolled back to a savepoint between the copy of the entry and its writer's
    // commit.
    FindVersion(tree, key, GetVisibility(options.view, latest_snapshot), /*columns=*/0, row, trail = {});
  }
  if ((trail.newer_flags & VersionHeader::kMoved) != 0) RerunAtNewSnapshot();
  return (trail.newer_flags & VersionHeader::kDeleted) == 0 &&
         FindVersion(tree, key, GetVisibility(ReadView::kLatest, latest_snapshot), columns, row, trail);
}

// A lock keeps the row as it was read, unless it is kKeyShare or a rollback to a savepoint releases it.
void Transaction::RecordLockedRead(TreeId tree, std::string_view key, const RowLockOptions& options,
                                   ColumnMask columns) {
  if (columns != 0 && options.mode == RowLockMode::kKeyShare && options.view != ReadView::kLatest) {
    RecordKeyRead(tree, key, columns);
  } else {
    RecordProtectedRead(tree, key, columns);
  }
}

RowStatus Transaction::LockRow(TreeId tree, std::string_view key, const RowLockOptions& options,
                               RowBuffer* row) {
  CheckInterruption();
  const Statement& statement = GetStatement();
  if (spillable_count_ >= static_cast<uint32_t>(core_.options.max_memory_row_locks)) SpillRowLocks();
  const ColumnMask columns = row != nullptr ? kAllColumns : 0;
  RowBuffer unused_row;
  RowBuffer& version = row != nullptr ? *row : unused_row;
  RowStatus status = RowStatus::kLocked;
  LockGrant grant;
  while (true) {
    if (grant.request == nullptr) grant = AcquireRowLock(tree, key, options, status);
    if (grant.request == nullptr) return status;

    // The lock may also be held in a tree of spilled locks, or by the writer of the newest version.
    const SpilledRowLocks::Conflict spilled =
        core_.spilled_locks.FindConflict(id_, *statement.snapshot_, tree, key, options.mode);
    ScopedSnapshot latest_snapshot(core_.snapshots);
    VersionTrail trail;
    if (!FindVersion(tree, key, GetLockVisibility(options, latest_snapshot), columns, version, trail)) {
      ReleaseUnclaimedRequest(grant.request);
      return ReportMissingRow(tree, key, options);
    }
    if (trail.has_hidden_own_version) {
      ClaimRowLock(*grant.request, tree, key);
      return RowStatus::kSelfModified;
    }
    const bool is_being_written =
        trail.active_writer != 0 && DoVersionsConflict(options.mode, trail.active_flags);
    if (is_being_written || spilled.holder != 0) {
      CountRarePath("transaction.row_lock_outside_memory");
      ReleaseUnclaimedRequest(std::exchange(grant.request, nullptr));  // The holder may need it again.
      if (options.wait_policy == WaitPolicy::kSkip) return RowStatus::kBusy;
      WaitForHolders({is_being_written ? trail.active_writer : spilled.holder, LockKind::kTransaction});
      continue;
    }

    if (options.wait_policy == WaitPolicy::kSkip && ShouldSkipEarlyRelease(options.mode, trail)) {
      ReleaseUnclaimedRequest(grant.request);
      return RowStatus::kBusy;
    }
    const Lsn stamp = IsUnclaimed(*grant.request) ? std::max(grant.stamp, spilled.stamp) : 0;
    if (AdvanceForRowLock(tree, key, options, trail, stamp, status)) continue;
    if (IsChanged(options.mode, trail)) {
      if (!FindSuccessor(tree, key, options, columns, version, trail)) {
        ReleaseUnclaimedRequest(grant.request);
        return RowStatus::kNotFound;
      }
      status = RowStatus::kChanged;
    }
    if (IsUnclaimed(*grant.request) || options.leaves_stamp)
      grant.request->is_internal = !options.leaves_stamp;
    ClaimRowLock(*grant.request, tree, key);
    RecordLockedRead(tree, key, options, columns);
    return status;
  }
}

// The lock of a row that is being written is nearly always among the newest. Missing it costs only a needless
// stamp or spill.
void Transaction::VisitRecentRowLocks(TreeId tree, std::string_view key,
                                      absl::FunctionRef<void(LockRequest&)> visit) {
  constexpr int kMaxSearchCount = 16;
  const LockName name = GetRowLockName(tree, key);
  LockRequest* request = requests_;
  for (int count = 0; request != nullptr && count < kMaxSearchCount; ++count, request = request->owner_next) {
    if (request->head->name == name) visit(*request);
  }
}

void Transaction::MarkRowWritten(TreeId tree, std::string_view key, RowLockMode implied_mode) {
  if (increments_ != nullptr) increments_->NoteOverwrite(tree, key, command_);
  VisitRecentRowLocks(tree, key, [&](LockRequest& request) {
    request.is_written = true;
    // A lock from before a savepoint must outlive the rollback of the write.
    request.is_implicit |= request.mode <= static_cast<uint8_t>(implied_mode) &&
                           request.sequence >= (nested_ != nullptr ? nested_->first_lock_sequence_
                                                                   : statement_->start_.first_lock_sequence);
  });
}

WriteOrigin Transaction::GetWriteOrigin() {
  AddSaturating(GetStatement().attempt_.write_count, 1);
  if (id_ == 0) AssignId();
  return {id_, command_, last_undo_record_};
}

// Returns the lowest key that the current statement can insert without an undo record.
const std::string& Transaction::CoverRange(TreeId tree) {
  std::vector<Statement::CoveredRange>& ranges = GetStatement().attempt_.covered_ranges;
  for (const Statement::CoveredRange& range : ranges) {
    if (range.tree == tree) return range.lowest_key;
  }
  ranges.push_back({tree, core_.writer.CoverRange(GetWriteOrigin(), tree)});
  return ranges.back().lowest_key;
}

// Never returns kBlocked or kConflict.
WriteResult Transaction::Write(const WriteRequest& request) {
  CheckInterruption();
  // A short statement does not yield, because others may be waiting for its locks.
  if (GetStatement().attempt_.write_count >= kMinYieldingWriteCount) io::YieldIfNeeded();
  while (true) {
    const WriteResult result = core_.writer.Write(GetWriteOrigin(), request);
    session_.RaiseDependencyLsn(result.previous_commit_lsn);
    if (result.kind == WriteResult::Kind::kBlocked) {
      WaitForHolders({result.previous_writer, LockKind::kTransaction});
    } else if (result.kind == WriteResult::Kind::kConflict) {
      AdvanceSnapshot(result.previous_commit_lsn);
    } else {
      return result;
    }
  }
}

WriteResult Transaction::WriteNewEntry(WriteRequest request) {
  request.flags = VersionHeader::kChangesKey;
  request.is_covered = GetStatement().attempt_.write_count >= kMinCoveringWriteCount &&
                       request.key >= CoverRange(request.tree);
  const WriteResult result = Write(request);
  core_.dead_ranges.NoteInserts(request.tree, request.key, request.key);
  return result;
}

bool Transaction::Insert(TreeId tree, std::string_view key, RowView row, RowBuffer* duplicate) {
  const Snapshot* snapshot = GetStatement().snapshot_ == &snapshot_ ? &snapshot_ : nullptr;
  while (WriteNewEntry({.kind = WriteRequest::Kind::kInsert,
                        .tree = tree,
                        .key = key,
                        .row = row.GetBytes(),
                        .snapshot = snapshot})
             .kind != WriteResult::Kind::kWritten) {
    if (has_savepoint_ && snapshot != nullptr && !IsMutationEnabled("duplicate_is_no_read")) {
      // The transaction may outlive the caller's error, so the entry must be in its snapshot, and stay there.
      if (FindDuplicate(tree, key, duplicate)) return false;
    } else if (duplicate == nullptr || Get(tree, key, *duplicate, {.view = ReadView::kLatest})) {
      return false;
    }
  }
  return true;
}

bool Transaction::FindDuplicate(TreeId tree, std::string_view key, RowBuffer* duplicate) {
  CheckInterruption();
  const bool is_snapshot_isolation = GetStatement().snapshot_ == &snapshot_;
  RowBuffer unused_row;
  while (true) {
    ScopedSnapshot latest_snapshot(core_.snapshots);
    const ReadView view = is_snapshot_isolation ? ReadView::kCurrent : ReadView::kLatest;
    VersionTrail trail;
    const bool is_found =
        FindVersion(tree, key, GetVisibility(view, latest_snapshot), duplicate != nullptr ? kAllColumns : 0,
                    duplicate != nullptr ? *duplicate : unused_row, trail);
    // Updates that keep the key do not change the answer. Not waiting for them here lets the upserts of a hot
    // row queue for its lock in order.
    if ((trail.active_flags & VersionHeader::kChangesKey) != 0) {
      core_.snapshots.Release(latest_snapshot);
      WaitForHolders({trail.active_writer, LockKind::kTransaction});
    } else if ((trail.newer_flags & VersionHeader::kChangesKey) == 0) {
      // The caller inserts a missing key, which then stays as it was read.
      if (is_found && is_snapshot_isolation) RecordKeyRead(tree, key, /*columns=*/0);
      return is_found;
    } else if (is_snapshot_isolation) {
      AdvanceSnapshot(trail.newer_commit_lsn);
    }
  }
}

bool Transaction::IsWrittenByCurrentStatement(TreeId tree, std::string_view key) {
  const Statement& statement = GetStatement();
  if (statement.attempt_.write_count == 0) return false;
  RowBuffer row;
  VersionTrail trail;
  FindVersion(tree, key, {statement.snapshot_, id_, statement.start_.first_command}, /*columns=*/0, row,
              trail);
  return trail.has_hidden_own_version;
}

void Transaction::Update(TreeId tree, std::string_view key, RowView row, bool changes_unique_column) {
  uint8_t flags = changes_unique_column ? VersionHeader::kChangesKey : 0;
  // A written row's locks leave no stamp, so the version has to conflict with all that they conflict with.
  VisitRecentRowLocks(tree, key, [&](const LockRequest& request) {
    if (static_cast<RowLockMode>(request.mode) == RowLockMode::kUpdate &&
        !IsMutationEnabled("version_omits_update_lock")) {
      flags |= VersionHeader::kLockedForUpdate;
    }
  });
  Write({WriteRequest::Kind::kPut, tree, key, row.GetBytes(), flags, /*is_locked=*/true});
  MarkRowWritten(tree, key, changes_unique_column ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate);
}

void Transaction::Delete(TreeId tree, std::string_view key, bool is_moved) {
  const uint8_t flags = VersionHeader::kChangesKey | (is_moved ? VersionHeader::kMoved : 0);
  Write({WriteRequest::Kind::kDelete, tree, key, {}, flags});
  MarkRowWritten(tree, key, RowLockMode::kUpdate);
}

void Transaction::Put(TreeId tree, std::string_view key, RowView row) {
  WriteNewEntry({WriteRequest::Kind::kPut, tree, key, row.GetBytes()});
}

void Transaction::Erase(TreeId tree, std::string_view key) {
  Write({WriteRequest::Kind::kDelete, tree, key, {}, VersionHeader::kChangesKey});
}

size_t Transaction::InsertSorted(TreeId tree, std::span<const Entry> entries) {
  constexpr size_t kMinCoveredEntryCount = 16;
  size_t index = 0;
  while (index < entries.size()) {
    CheckInterruption();
    size_t inserted_count = 0;
    if (entries.size() >= kMinCoveredEntryCount && entries[index].key >= CoverRange(tree)) {
      inserted_count = core_.writer.InsertCovered(GetWriteOrigin(), tree, entries.subspan(index));
      AddSaturating(statement_->attempt_.write_count, inserted_count);
      if (inserted_count != 0)
        core_.dead_ranges.NoteInserts(tree, entries[index].key, entries[index + inserted_count - 1].key);
      io::YieldIfNeeded();
    }
    if (inserted_count == 0 && !Insert(tree, entries[index].key, entries[index].row)) break;
    index += std::max<size_t>(inserted_count, 1);
  }
  return index;
}

TreeId Transaction::CreateTree() {
  return core_.garbage.CreateTree(GetWriteOrigin(), /*is_temporary=*/false);
}

void Transaction::DropTree(TreeId tree) {
  TUSKER_CHECK(tree >= buffer::kFirstAllocatedPage);
  core_.garbage.AddDrop(GetWriteOrigin(), GarbageItem::Kind::kDroppedTree, tree);
  RetireTree(tree);
}

void Transaction::RetireTree(TreeId tree) {
  if (id_ == 0) AssignId();
  core_.retired_trees.Add(tree, id_);
}

void Transaction::DropSequence(SequenceId sequence) {
  core_.garbage.AddDrop(GetWriteOrigin(), GarbageItem::Kind::kSequence, sequence);
}

}  // namespace tusker::transaction
