#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "btree/cursor.h"
#include "transaction/purge/dead_ranges.h"
#include "transaction/row.h"
#include "transaction/transaction.h"
#include "transaction/types.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

// Reads the visible entries of a key range. It holds no latch between calls, so the transaction may write to
// the tree meanwhile; the cursor does not return the current statement's later inserts under
// ReadView::kStatement, and may or may not under the other views. Only the part of the range that was
// consumed counts as read. Destroy or close it before its statement ends or is rerun.
class Cursor {
 public:
  Cursor() {}  // NOLINT(modernize-use-equals-default): value-initialization would zero the buffers.
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;
  ~Cursor() { Close(); }

  // Starts before the first entry, for the transaction's current statement. Copies the bounds. A cursor may
  // be opened again, and then reuses its buffers.
  void Open(Transaction& transaction, TreeId tree, KeyRange range, const ReadOptions& options = {},
            ScanDirection direction = ScanDirection::kForward);
  void Close();

  // Moves to the next entry, or returns false at the end. Checks for interruption, and yields in long scans.
  bool Next();
  // Valid until the next call of Next, Open or Close.
  std::string_view GetKey() const { return key_; }
  RowView GetRow() const { return RowView(row_); }
  // For AppendVersionNumber.
  std::string_view GetVersion() const { return {row_.data() - version_bytes_, version_bytes_}; }
  // The entries that it has passed since Open, visible or not.
  uint64_t GetEntryCount() const { return entry_count_; }
  // Visits up to `max_count` of the stored entries that follow in the current leaf and in the range, whether
  // or not they are visible: for read-ahead. Never parks, and does not count as a read. Set
  // `is_settled_only` to decode table rows: an unsettled one may have columns of a definition that was rolled
  // back.
  using EntryVisitor = absl::FunctionRef<void(std::string_view key, RowView row)>;
  void PeekEntries(int max_count, EntryVisitor visit, bool is_settled_only = false) const;

 private:
  enum class State : uint8_t { kClosed, kBeforeFirst, kMoving, kOnEntry, kAtEnd };

  KeyRange GetRange() const {
    return {{bounds_.data(), lower_bytes_}, {bounds_.data() + lower_bytes_, bounds_.size() - lower_bytes_}};
  }
  bool SeekToStart();
  [[gnu::always_inline]] bool Step() {
    return direction_ == ScanDirection::kForward ? tree_cursor_->Next() : tree_cursor_->Previous();
  }
  bool ResolveEntry(const btree::Entry& entry);
  bool SkipDeletedEntry(std::string_view key, TransactionId writer, Lsn commit_lsn);
  void AddPendingIncrements();
  void RecordRead();

  Transaction* transaction_ = nullptr;
  Statement* statement_ = nullptr;
  TreeId tree_ = 0;
  State state_ = State::kClosed;
  uint8_t version_bytes_ = VersionHeader::kBytes;
  ScanDirection direction_ = ScanDirection::kForward;
  ReadOptions options_;
  Visibility visibility_;
  TransactionId settled_limit_ = 0;  // Every version below it is visible.
  uint64_t entry_count_ = 0;
  DeadRun dead_run_;
  uint64_t dead_run_end_ = 0;  // The value of entry_count_ at the last entry of dead_run_.
  RegisteredSnapshot latest_snapshot_;
  size_t lower_bytes_ = 0;
  absl::InlinedVector<char, 96> bounds_;
  memory::StringReservation value_reservation_;
  std::string value_;  // An older version, or a row with its overflow.
  std::optional<btree::Cursor> tree_cursor_;
  std::string_view key_;
  std::string_view row_;  // Directly follows its version.
};

// The smallest key above every key that starts with `prefix`, as KeyRange::upper. Empty if there is none.
std::string GetPrefixUpperBound(std::string_view prefix);

}  // namespace tusker::transaction
