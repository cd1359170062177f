// Point reads and writes.
#include <algorithm>

#include "btree/cursor.h"
#include "common/check.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/counter/counter_row.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"
#include "transaction/lock/row_locker.h"
#include "transaction/nested_statement.h"
#include "transaction/transaction.h"
#include "transaction/write_pacing.h"

namespace tusker::transaction {
namespace {

// From this many writes on, a statement covers its appends with one undo record for each tree.
constexpr uint32_t kMinCoveringWriteCount = 128;
constexpr uint32_t kMinYieldingWriteCount = 32;

void AddSaturating(uint32_t& counter, size_t amount) {
  counter = std::min<uint64_t>(counter + amount, UINT32_MAX);
}

}  // namespace

Visibility Transaction::GetVisibility(ReadView view, RegisteredSnapshot& latest_snapshot) {
  const ExportedSnapshot* const imported = core_.FindImportedSnapshot(GetSession());
  if (view == ReadView::kLatest) {
    core_.snapshots.Take(latest_snapshot, core_.GetNewestCommitLsn());
    return {.snapshot = &latest_snapshot, .own_id = id_, .imported = imported};
  }
  const Statement& statement = GetStatement();
  return {.snapshot = statement.snapshot_,
          .own_id = id_,
          .command_limit = view == ReadView::kStatement ? statement.command_limit_ : Visibility::kAllCommands,
          .imported = imported};
}

bool Transaction::FindVersion(TreeId tree, std::string_view key, const Visibility& visibility,
                              ColumnMask columns, RowBuffer& row, VersionTrail& trail, bool reserves_buffer) {
  buffer::OverflowReference overflow;
  const bool is_found = core_.reader.Find(visibility, tree, key, row.bytes_, overflow, trail);
  GetSession().RaiseDependencyLsn(trail.visible_commit_lsn);
  row.row_offset_ = is_found ? VersionHeader::kBytes : row.bytes_.size();
  if (is_found) {
    core_.reader.AppendOverflow(row.bytes_, overflow, increments_ != nullptr ? kAllColumns : columns,
                                reserves_buffer ? &row.reservation_ : nullptr);
  }
  if (is_found && increments_ != nullptr) {
    if (const auto command = increments_->FindFirstHiddenCommand(tree, key, visibility.command_limit)) {
      trail.first_hidden_command =
          trail.has_hidden_own_version ? std::min(trail.first_hidden_command, *command) : *command;
      trail.has_hidden_own_version = true;
    }
    if (const CounterAmounts changes = increments_->GetChanges(tree, key, visibility.command_limit);
        !changes.empty()) {
      // The sum is a version of its own, which the stored header and the last increment identify.
      std::string bytes(row.GetVersion());
      AppendBigEndian<uint64_t>(bytes, id_);
      AppendBigEndian<CommandId>(bytes, increments_->GetLastCommand(tree, key, visibility.command_limit));
      const size_t version_bytes = bytes.size();
      row.bytes_ = bytes.append(AddToCounters(row.GetRow(), changes));
      row.row_offset_ = version_bytes;
    }
  }
  return is_found;
}

void Transaction::RecordKeyRead(TreeId tree, std::string_view key, ColumnMask columns, ReadScope scope) {
  Statement& statement = GetStatement();
  statement.attempt_.has_read = true;
  AddSaturating(statement.attempt_.read_count, 1);
  if (statement.snapshot_ == &snapshot_) read_set_.AddKey(core_, tree, key, columns, scope);
}

// Returns whether a read of the latest committed state has to enter the read set.
bool Transaction::PrepareLatestRead(ReadProtection protection) {
  if (protection == ReadProtection::kUnobserved) return false;
  if (protection != ReadProtection::kNone || level_ != IsolationLevel::kSerializable) return has_savepoint_;
  // The read saw a state between the snapshot and the commit, which comparing those two could miss.
  read_set_.RequireStableKeys();
  return true;
}

void Transaction::RecordLatestRead(TreeId tree, std::string_view key, ColumnMask columns,
                                   ReadProtection protection, ReadScope scope) {
  if (GetStatement().snapshot_ == &snapshot_ && PrepareLatestRead(protection))
    read_set_.AddKey(core_, tree, key, columns, scope);
}

bool Transaction::Get(TreeId tree, std::string_view key, RowBuffer& row, const ReadOptions& options) {
  CheckInterruption();
  ScopedSnapshot latest_snapshot(core_.snapshots);
  VersionTrail trail;
  const bool is_found = FindVersion(tree, key, GetVisibility(options.view, latest_snapshot), options.columns,
                                    row, trail, options.reserves_buffer);
  if (options.view == ReadView::kLatest) {
    RecordLatestRead(tree, key, options.columns, options.protection, options.scope);
  } else if (options.is_skip_locked) {
    statement_->attempt_.has_read = statement_->attempt_.has_scanned = true;
    if (level_ == IsolationLevel::kSerializable) RecordKeyRead(tree, key, options.columns, options.scope);
  } else {
    RecordKeyRead(tree, key, options.columns, options.scope);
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

bool Transaction::PrepareToReport(TreeId tree, std::string_view key) {
  if (!MustErrorsMatchSnapshot() || GetStatement().snapshot_ != &snapshot_) return true;
  const bool has_advanced = AdvanceToLatestVersion(tree, key);
  RowBuffer row;
  VersionTrail trail;
  if (has_advanced && !FindVersion(tree, key, {&snapshot_, id_}, /*columns=*/0, row, trail)) return false;
  read_set_.AddKey(core_, tree, key, /*columns=*/0);
  return true;
}

void Transaction::VisitChangedEntries(
    TreeId tree, KeyRange range, absl::FunctionRef<bool(std::string_view key, const RowView* row)> visit) {
  if (GetSnapshotLsn() >= core_.GetNewestCommitLsn()) return;
  std::string value;
  btree::Cursor cursor(btree::Tree(core_.pool, tree));
  for (bool has_entry = cursor.SeekAtOrAfter(range.lower); has_entry; has_entry = cursor.Next()) {
    const btree::Entry entry = cursor.GetEntry();
    if (!range.upper.empty() && entry.key >= range.upper) return;
    CheckInterruption();
    io::YieldIfNeeded();
    if (VersionHeader::Decode(entry.value.data()).writer < core_.transactions.GetSettledLimit()) continue;
    value.assign(entry.value);
    buffer::OverflowReference overflow = entry.overflow;
    VersionTrail trail;
    const bool is_live = core_.reader.Resolve({GetStatement().snapshot_, id_}, value, overflow, trail);
    if (!trail.has_newer_commit) continue;
    if (is_live) core_.reader.AppendOverflow(value, overflow, kAllColumns);
    const RowView row = is_live ? RowView(std::string_view(value).substr(VersionHeader::kBytes)) : RowView();
    if (!visit(entry.key, is_live ? &row : nullptr)) return;
  }
}

void Transaction::AdvancePastChangedEntries(
    TreeId tree, KeyRange range, absl::FunctionRef<bool(std::string_view key, RowView row)> is_relevant) {
  if (GetStatement().snapshot_ != &snapshot_) return;
  VisitChangedEntries(tree, range, [&](std::string_view key, const RowView* row) {
    if (row != nullptr && is_relevant(key, *row)) AdvanceToLatestVersion(tree, key);
    return true;
  });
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
  if (!GetStatement().options_.is_in_transaction_block) return;  // ForbidEarlyReply has been called.
  CountRarePath("transaction.early_reply");
  GetSession().RaiseDependencyLsn(required_lsn);
  early_reply_ = {GetSession().GetDependencyLsn(),
                  std::max(GetStatement().initial_output_lsn_, required_lsn)};
}

RowStatus Transaction::LockRow(TreeId tree, std::string_view key, const RowLockOptions& options,
                               RowBuffer* row, std::string* new_key) {
  if (!GetStatement().attempt_.is_lock_pass || options.view != ReadView::kStatement)
    return RowLocker(*this, tree, key, options).LockRow(row, new_key);
  const RowLockOptions pass_options{.mode = options.mode,
                                    .wait_policy = options.wait_policy,
                                    .view = ReadView::kLatest,
                                    .leaves_stamp = false,
                                    .honors_stamp = false};
  const RowStatus status = RowLocker(*this, tree, key, pass_options).LockRow(nullptr, nullptr);
  return status != RowStatus::kLocked || row == nullptr || Get(tree, key, *row) ? status
                                                                                : RowStatus::kNotFound;
}

WriteOrigin Transaction::GetWriteOrigin() {
  AddSaturating(GetStatement().attempt_.write_count, 1);
  UseId();
  first_write_command_ = std::min(first_write_command_, command_);
  return {id_, command_, last_undo_record_};
}

// Returns the lowest key that the current statement can insert without an undo record.
const std::string& Transaction::CoverRange(TreeId tree) {
  std::forward_list<Statement::CoveredRange>& ranges = GetStatement().attempt_.covered_ranges;
  for (const Statement::CoveredRange& range : ranges) {
    if (range.tree == tree) return range.lowest_key;
  }
  ranges.push_front({tree, core_.writer.CoverRange(GetWriteOrigin(), tree)});
  return ranges.front().lowest_key;
}

// Never returns kBlocked or kConflict.
WriteResult Transaction::Write(const WriteRequest& request) {
  CheckInterruption();
  // A short statement does not yield, because others may be waiting for its locks.
  if (GetStatement().attempt_.write_count >= kMinYieldingWriteCount) io::YieldIfNeeded();
  PaceWrite(EstimateWriteBytes(request.key.size(), request.row.size()));
  while (true) {
    const WriteResult result = core_.writer.Write(GetWriteOrigin(), request);
    GetSession().RaiseDependencyLsn(result.previous_commit_lsn);
    if (result.kind == WriteResult::Kind::kBlocked) {
      locks_.WaitForHolders({result.previous_writer, LockKind::kTransaction});
    } else if (result.kind == WriteResult::Kind::kConflict) {
      AdvanceSnapshot(result.previous_commit_lsn);
    } else {
      return result;
    }
  }
}

WriteResult Transaction::WriteNewEntry(WriteRequest request, bool needs_record) {
  request.flags = VersionHeader::kChangesKey;
  request.is_covered = !needs_record && GetStatement().attempt_.write_count >= kMinCoveringWriteCount &&
                       request.key >= CoverRange(request.tree);
  const WriteResult result = Write(request);
  core_.dead_ranges.RecordInserts(request.tree, request.key, request.key);
  return result;
}

bool Transaction::WriteInsert(TreeId tree, std::string_view key, RowView row, RowBuffer* duplicate,
                              bool needs_record) {
  const Snapshot* snapshot = GetStatement().snapshot_ == &snapshot_ ? &snapshot_ : nullptr;
  while (WriteNewEntry({.kind = WriteRequest::Kind::kInsert,
                        .tree = tree,
                        .key = key,
                        .row = row.GetBytes(),
                        .snapshot = snapshot},
                       needs_record)
             .kind != WriteResult::Kind::kWritten) {
    if (MustErrorsMatchSnapshot() && snapshot != nullptr && !IsMutationEnabled("duplicate_is_no_read")) {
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
      locks_.WaitForHolders({trail.active_writer, LockKind::kTransaction});
    } else if ((trail.newer_flags & VersionHeader::kChangesKey) == 0) {
      // The caller inserts a missing key, which then stays as it was read.
      if (is_found && is_snapshot_isolation) RecordKeyRead(tree, key, /*columns=*/0);
      return is_found;
    } else if (is_snapshot_isolation) {
      AdvanceSnapshot(trail.newer_commit_lsn);
    }
  }
}

bool Transaction::IsWrittenAfterCommand(TreeId tree, std::string_view key, uint32_t command) {
  RowBuffer row;
  VersionTrail trail;
  FindVersion(tree, key, {GetStatement().snapshot_, id_, command + 1}, /*columns=*/0, row, trail);
  return trail.has_hidden_own_version;
}

bool Transaction::IsWrittenByCurrentStatement(TreeId tree, std::string_view key, bool* is_nested) {
  const Statement& statement = GetStatement();
  if (statement.attempt_.write_count == 0) return false;
  RowBuffer row;
  VersionTrail trail;
  FindVersion(tree, key, {statement.snapshot_, id_, statement.start_.first_command}, /*columns=*/0, row,
              trail);
  if (is_nested != nullptr && trail.has_hidden_own_version) {
    const size_t index = trail.first_hidden_command - statement.start_.first_command;
    const std::vector<bool>* flags = statement.attempt_.is_nested_command.get();
    *is_nested = flags != nullptr && index < flags->size() && (*flags)[index];
  }
  return trail.has_hidden_own_version;
}

void Transaction::Update(TreeId tree, std::string_view key, RowView row, bool changes_unique_column) {
  uint8_t flags = changes_unique_column ? VersionHeader::kChangesKey : 0;
  // A written row's locks leave no stamp, so the version has to conflict with all that they conflict with.
  if (locks_.HoldsRecentUpdateLock(tree, key) && !IsMutationEnabled("version_omits_update_lock"))
    flags |= VersionHeader::kLockedForUpdate;
  Write({WriteRequest::Kind::kPut, tree, key, row.GetBytes(), flags, /*is_locked=*/true});
  if (increments_ != nullptr) increments_->RecordOverwrite(tree, key, command_);
  locks_.MarkRowWritten(tree, key, changes_unique_column ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate);
}

// The insert comes first, so that the undo record of the delete leads to the new key.
bool Transaction::Move(TreeId tree, std::string_view key, std::string_view new_key, RowView row) {
  if (!WriteInsert(tree, new_key, row, /*duplicate=*/nullptr, /*needs_record=*/true)) return false;
  WriteDelete(tree, key, VersionHeader::kMoved);
  return true;
}

void Transaction::WriteDelete(TreeId tree, std::string_view key, uint8_t flags) {
  flags |= VersionHeader::kChangesKey;
  Write({WriteRequest::Kind::kDelete, tree, key, {}, flags});
  if (increments_ != nullptr) increments_->RecordOverwrite(tree, key, command_);
  locks_.MarkRowWritten(tree, key, RowLockMode::kUpdate);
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
        core_.dead_ranges.RecordInserts(tree, entries[index].key, entries[index + inserted_count - 1].key);
      for (const Entry& entry : entries.subspan(index, inserted_count))
        PaceWrite(EstimateBatchedWriteBytes(entry.key.size(), entry.row.GetBytes().size()));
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
  UseId();
  core_.retired_trees.Add(tree, id_);
}

void Transaction::DropSequence(SequenceId sequence) {
  core_.garbage.AddDrop(GetWriteOrigin(), GarbageItem::Kind::kSequence, sequence);
}

}  // namespace tusker::transaction
