#include "transaction/cursor.h"

#include <algorithm>

#include "common/check.h"
#include "io/fiber.h"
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
  entry_count_ = 0;
  lower_bytes_ = range.lower.size();
  bounds_.assign(range.lower.begin(), range.lower.end());
  bounds_.insert(bounds_.end(), range.upper.begin(), range.upper.end());
  EngineCore& core = transaction.core_;
  tree_cursor_.emplace(btree::Tree(core.pool, tree),
                       options.is_bulk ? buffer::AccessHint::kScan : buffer::AccessHint::kNormal);
  visibility_ = transaction.GetVisibility(options.view, latest_snapshot_);
  settled_limit_ = core.transactions.GetSettledLimit();
  if (options.view != ReadView::kLatest)
    statement_->attempt_.has_read = statement_->attempt_.has_scanned = true;
  state_ = State::kBeforeFirst;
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
  if (statement_->snapshot_ != &transaction_->snapshot_ || options_.view == ReadView::kLatest ||
      options_.is_skip_locked) {
    return;
  }
  ReadSet& read_set = transaction_->read_set_;
  if (statement_ != transaction_->statement_) {
    read_set.Invalidate();  // A rerun of the current statement would discard the record.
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
  read_set.AddRange(tree_, range, options_.columns, entry_count_);
}

bool Cursor::MoveTreeCursor(bool is_first_move) {
  const KeyRange range = GetRange();
  if (direction_ == ScanDirection::kForward) {
    return is_first_move ? tree_cursor_->SeekAtOrAfter(range.lower) : tree_cursor_->Next();
  }
  if (!is_first_move) return tree_cursor_->Previous();
  return range.upper.empty() ? tree_cursor_->SeekToLast() : tree_cursor_->SeekBefore(range.upper);
}

bool Cursor::Next() {
  if (state_ == State::kAtEnd) return false;
  TUSKER_CHECK(state_ != State::kClosed);
  bool is_first_move = state_ == State::kBeforeFirst;
  state_ = State::kMoving;
  const KeyRange range = GetRange();
  for (; MoveTreeCursor(is_first_move); is_first_move = false) {
    const btree::Entry entry = tree_cursor_->GetEntry();
    if (direction_ == ScanDirection::kForward ? !range.upper.empty() && entry.key >= range.upper
                                              : entry.key < range.lower) {
      break;
    }
    if (++entry_count_ % 4 == 0) {
      transaction_->CheckInterruption();
      io::YieldIfNeeded();
    }
    const VersionHeader header = VersionHeader::Decode(entry.value.data());
    if (header.writer < settled_limit_ && entry.overflow.IsEmpty()) [[likely]] {
      if (header.Has(VersionHeader::kDeleted)) continue;
      row_ = entry.value.substr(VersionHeader::kBytes);
    } else if (!ResolveEntry(entry, header)) {
      continue;
    }
    key_ = entry.key;
    state_ = State::kOnEntry;
    return true;
  }
  state_ = State::kAtEnd;
  RecordRead();
  return false;
}

bool Cursor::ResolveEntry(const btree::Entry& entry, const VersionHeader& header) {
  const VersionReader& reader = transaction_->core_.reader;
  VersionTrail trail;
  bool is_live = !header.Has(VersionHeader::kDeleted);
  if (entry.overflow.IsEmpty() && reader.IsNewestVisible(visibility_, header, trail.visible_commit_lsn)) {
    row_ = entry.value.substr(VersionHeader::kBytes);
  } else {
    value_.assign(entry.value);
    buffer::OverflowReference overflow = entry.overflow;
    trail = {};
    is_live = reader.Resolve(visibility_, value_, overflow, trail);
    if (is_live) reader.AppendOverflow(value_, overflow, options_.columns);
    row_ = std::string_view(value_).substr(VersionHeader::kBytes);
  }
  transaction_->session_.RaiseDependencyLsn(trail.visible_commit_lsn);
  return is_live;
}

std::string GetPrefixUpperBound(std::string_view prefix) {
  std::string bound(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!bound.empty()) ++bound.back();
  return bound;
}

}  // namespace tusker::transaction
