#pragma once

#include <string_view>

#include "transaction/row.h"
#include "transaction/transaction.h"
#include "transaction/types.h"

namespace tusker::transaction {

// Reads the visible entries of a key range. It holds no latch between calls, so the transaction may write to
// the tree meanwhile; the cursor does not return the current statement's later inserts under
// ReadView::kStatement, and may or may not under the other views. Only the part of the range that was
// consumed counts as read. Destroy or close it before its statement ends or is rerun.
class Cursor {
 public:
  Cursor() = default;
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

 private:
  std::string_view key_;
  std::string_view row_;
};

// The smallest key above every key that starts with `prefix`, as KeyRange::upper. Empty if there is none.
std::string GetPrefixUpperBound(std::string_view prefix);

}  // namespace tusker::transaction
