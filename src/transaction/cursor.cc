#include "transaction/cursor.h"

#include <algorithm>

#include "common/check.h"
#include "io/fiber.h"
#include "transaction/counter/pending_increments.h"
#include "transaction/engine_core.h"

namespace tusker::transaction {

void Cursor::Open(Transaction& transaction, TreeId tree, KeyRange range, const ReadOptions& options,
                  ScanDirection direction) {
  Close();
  transaction.CheckInterruption();
  transaction_ = &transaction;
  statement_ = &transaction.GetStatement();
  tree_ = tree;
  direction_ = direction;
  options_ = options;
  entry_count_ = dead_run_end_ = 0;
  dead_run_ = {};
  version_bytes_ = VersionHeader::kBytes;
  lower_bytes_ = range.lower.size();
  bounds_.assign(range.lower.begin(), range.lower.end());
  bounds_.insert(bounds_.end(), range.upper.begin(), range.upper.end());
  EngineCore& core = transaction.core_;
  tree_cursor_.emplace(btree::Tree(core.pool, tree),
                       options.is_bulk ? buffer::AccessHint::kScan : buffer::AccessHint::kNormal);
  visibility_ = transaction.GetVisibility(options.view, latest_snapshot_);
  settled_limit_ = visibility_.imported != nullptr ? visibility_.imported->GetVisibleLimit()
                                                   : core.transactions.GetSettledLimit();
  if (options.view != ReadView::kLatest)
    statement_->attempt_.has_read = statement_->attempt_.has_scanned = true;
  state_ = State::kBeforeFirst;
}

void Cursor::PeekEntries(int max_count, EntryVisitor visit, bool is_settled_only) const {
  const int step = direction_ == ScanDirection::kForward ? 1 : -1;
  const KeyRange range = GetRange();
  std::string key;
  std::string value;
  for (int count = 1; count <= max_count && tree_cursor_->PeekEntry(count * step, key, value); ++count) {
    if (key < range.lower || (!range.upper.empty() && key >= range.upper)) return;
    if (value.size() <= VersionHeader::kBytes) continue;
    const VersionHeader header = VersionHeader::Decode(value.data());
    if (!header.Has(VersionHeader::kDeleted) && (!is_settled_only || header.writer < settled_limit_))
      visit(key, RowView(std::string_view(value).substr(VersionHeader::kBytes)));
  }
}

void Cursor::Close() {
  if (state_ == State::kClosed) return;
  if (state_ != State::kBeforeFirst && state_ != State::kAtEnd) RecordRead();
  if (latest_snapshot_.IsRegistered()) transaction_->core_.snapshots.Release(latest_snapshot_);
  state_ = State::kClosed;
}

void Cursor::RecordRead() {
  uint32_t& read_count = statement_->attempt_.read_count;
  read_count = std::min<uint64_t>(read_count + entry_count_, UINT32_MAX);
  if (statement_->snapshot_ != &transaction_->snapshot_) return;
  if (options_.is_skip_locked && transaction_->level_ != IsolationLevel::kSerializable) return;
  if (options_.view == ReadView::kLatest) {
    if (!transaction_->PrepareLatestRead(options_.protection)) return;
    // The scan of an index build would use up the read set, although its table lock nearly always stays.
    constexpr uint64_t kMaxRecordedEntryCount = 4096;
    const bool is_serializable = transaction_->level_ == IsolationLevel::kSerializable;
    // At kSerializable, a record would miss a value that held only during the scan.
    if ((options_.protection != ReadProtection::kNone || !is_serializable) &&
        (entry_count_ > kMaxRecordedEntryCount || (options_.is_bulk && is_serializable))) {
      transaction_->has_unrecorded_read_ = true;
      return;
    }
  }
  ReadSet& read_set = transaction_->read_set_;
  const bool is_suspended = statement_ != transaction_->statement_;
  if (is_suspended && transaction_->nested_ != nullptr) {
    read_set.Invalidate();  // A rerun of an enclosing statement would discard the record.
    return;
  }
  KeyRange range = GetRange();
  absl::InlinedVector<char, 64> successor;
  if (state_ == State::kOnEntry && direction_ == ScanDirection::kBackward) {
    range.lower = key_;
  } else if (state_ == State::kOnEntry) {
    successor.assign(key_.begin(), key_.end());
    successor.push_back('\0');
    range.upper = {successor.data(), successor.size()};
  }
  const bool is_protected =
      options_.view == ReadView::kLatest && options_.protection == ReadProtection::kOwnEntry;
  read_set.AddRange(transaction_->core_, tree_, range, options_.columns, entry_count_,
                    is_protected ? ReadScope::kProtected : options_.scope);
  if (!is_suspended) return;
  // The record joins those of earlier statements, as do those of the current one, which a rerun would keep.
  transaction_->ForbidRerun();
  read_set.StartStatement();
}

bool Cursor::SeekToStart() {
  const KeyRange range = GetRange();
  if (direction_ == ScanDirection::kForward) return tree_cursor_->SeekAtOrAfter(range.lower, range.upper);
  return range.upper.empty() ? tree_cursor_->SeekToLast() : tree_cursor_->SeekBefore(range.upper);
}

bool Cursor::Next() {
  if (state_ == State::kAtEnd) return false;
  TUSKER_CHECK(state_ != State::kClosed);
  const bool is_first_move = std::exchange(state_, State::kMoving) == State::kBeforeFirst;
  const KeyRange range = GetRange();
  for (bool has_entry = is_first_move ? SeekToStart() : Step(); has_entry;) {
    const btree::Entry& entry = tree_cursor_->GetEntry();
    if (direction_ == ScanDirection::kForward
            ? !range.upper.empty() && btree::Node::CompareKeys(entry.key, range.upper) >= 0
            : entry.key < range.lower) {
      break;
    }
    if (++entry_count_ % 8 == 0) {
      transaction_->CheckInterruption();
      io::YieldIfNeeded();
    }
    const VersionHeader header = VersionHeader::Decode(entry.value.data());
    Lsn commit_lsn = 0;
    bool is_newest_visible = header.writer < settled_limit_;
    if (!is_newest_visible && transaction_->core_.reader.IsNewestVisible(visibility_, header, commit_lsn)) {
      is_newest_visible = true;
      transaction_->GetSession().RaiseDependencyLsn(commit_lsn);
    }
    if (is_newest_visible && header.Has(VersionHeader::kDeleted)) {
      has_entry = SkipDeletedEntry(entry.key, header.writer, commit_lsn);
      continue;
    }
    if (is_newest_visible && entry.overflow.IsEmpty()) [[likely]] {
      row_ = entry.value.substr(VersionHeader::kBytes);
    } else if (!ResolveEntry(entry)) {
      has_entry = Step();
      continue;
    }
    key_ = entry.key;
    if (transaction_->increments_ != nullptr) [[unlikely]]
      AddPendingIncrements();
    state_ = State::kOnEntry;
    return true;
  }
  state_ = State::kAtEnd;
  RecordRead();
  return false;
}

void Cursor::AddPendingIncrements() {
  version_bytes_ = VersionHeader::kBytes;
  if (transaction_->increments_->GetChanges(tree_, key_, visibility_.command_limit).empty()) return;
  RowBuffer row;
  VersionTrail trail;
  transaction_->FindVersion(tree_, key_, visibility_, kAllColumns, row, trail);
  value_.assign(row.GetVersion()).append(row.GetRow().GetBytes());
  version_bytes_ = row.GetVersion().size();
  row_ = std::string_view(value_).substr(version_bytes_);
}

// Returns false at the end of the tree.
bool Cursor::SkipDeletedEntry(std::string_view key, TransactionId writer, Lsn commit_lsn) {
  if (visibility_.imported != nullptr) return Step();  // Only the writer maintains DeadRanges.
  if (std::exchange(dead_run_end_, entry_count_) + 1 != entry_count_) dead_run_ = {};
  const std::optional<std::string> bound =
      transaction_->PassDeletedEntry(tree_, key, writer, commit_lsn, visibility_, direction_, dead_run_);
  if (!bound) return Step();
  return direction_ == ScanDirection::kForward ? tree_cursor_->SeekAtOrAfter(*bound)
                                               : tree_cursor_->SeekBefore(*bound);
}

// Adds a visible delete to `run`. Returns the result of DeadRanges::Advance or Retreat, if one is due.
std::optional<std::string> Transaction::PassDeletedEntry(TreeId tree, std::string_view key,
                                                         TransactionId writer, Lsn commit_lsn,
                                                         const Visibility& visibility,
                                                         ScanDirection direction, DeadRun& run) {
  Snapshot& oldest_reader = run.oldest_reader;
  if (writer == id_ && writer != kFrozenTransactionId) {
    run.has_own_delete = true;
  } else {
    oldest_reader = {std::max(oldest_reader.lsn, commit_lsn), std::max(oldest_reader.id_limit, writer + 1)};
  }
  if (++run.entry_count % DeadRanges::kReportInterval != 0) return std::nullopt;
  run.reader = visibility.command_limit == Visibility::kAllCommands ? visibility.own_id : 0;
  has_own_dead_ranges_ |= run.has_own_delete;
  std::optional<std::string> bound = direction == ScanDirection::kForward
                                         ? core_.dead_ranges.Advance(tree, key, *visibility.snapshot, run)
                                         : core_.dead_ranges.Retreat(tree, key, *visibility.snapshot, run);
  if (bound) GetSession().RaiseDependencyLsn(oldest_reader.lsn);
  return bound;
}

void Transaction::RemoveOwnDeadRanges() {
  if (has_own_dead_ranges_) core_.dead_ranges.RemoveOwnDeletes(id_);
  has_own_dead_ranges_ = false;
}

bool Cursor::ResolveEntry(const btree::Entry& entry) {
  const VersionReader& reader = transaction_->core_.reader;
  value_.assign(entry.value);
  buffer::OverflowReference overflow = entry.overflow;
  VersionTrail trail;
  const bool is_live = reader.Resolve(visibility_, value_, overflow, trail);
  transaction_->GetSession().RaiseDependencyLsn(trail.visible_commit_lsn);
  const size_t inline_bytes = value_.size();
  if (is_live) {
    reader.AppendOverflow(value_, overflow, options_.columns,
                          options_.reserves_buffer ? &value_reservation_ : nullptr);
  }
  // A scan that keeps needing overflow values would otherwise wait for each in turn.
  constexpr uint64_t kReadAheadInterval = 4;
  if (value_.size() > inline_bytes && entry_count_ % kReadAheadInterval == 0 &&
      direction_ == ScanDirection::kForward)
    tree_cursor_->PrefetchOverflowValues(4 * kReadAheadInterval);
  row_ = std::string_view(value_).substr(VersionHeader::kBytes);
  return is_live;
}

std::string GetPrefixUpperBound(std::string_view prefix) {
  std::string bound(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!bound.empty()) ++bound.back();
  return bound;
}

}  // namespace tusker::transaction
