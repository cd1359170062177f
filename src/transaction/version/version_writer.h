// Adds versions to entries, and takes them off again. Knows nothing of locks.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "btree/entry_editor.h"
#include "transaction/outcome/transaction_table.h"
#include "transaction/row.h"
#include "transaction/version/undo_logs.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

// The writing transaction. Each write extends its chain of undo records.
struct WriteOrigin {
  TransactionId id;
  CommandId command;
  UndoPointer& last_record;
};

struct WriteRequest {
  enum class Kind : uint8_t { kInsert, kPut, kDelete };

  Kind kind;
  TreeId tree;
  std::string_view key;
  std::string_view row;
  uint8_t flags = 0;        // VersionHeader::kChangesKey, kMoved and kLockedForUpdate.
  bool is_locked = false;   // The caller holds the row lock, so the newest committed version cannot change.
  bool is_covered = false;  // A range record covers the key, so a new entry needs no record of its own.
  const Snapshot* snapshot = nullptr;  // For kInsert: a delete that this does not see is a conflict.
};

struct WriteResult {
  enum class Kind : uint8_t { kWritten, kMissing, kDuplicate, kConflict, kBlocked };

  Kind kind;
  TransactionId previous_writer = 0;
  Lsn previous_commit_lsn = 0;
};

// Thread-safe. Calls park and throw like the buffer pool, and the caller holds no latch.
class VersionWriter {
 public:
  VersionWriter(buffer::BufferPool& pool, const TransactionTable& transactions, UndoLogs& undo_logs)
      : pool_(pool), transactions_(transactions), undo_logs_(undo_logs) {}

  // First removes the versions of aborted transactions from the entry. Throws 54000 for a key that is too
  // long.
  WriteResult Write(const WriteOrigin& origin, const WriteRequest& request);

  // Appends a record that covers the origin's later inserts above the tree's last key, and returns the lowest
  // key that it covers.
  std::string CoverRange(const WriteOrigin& origin, TreeId tree);
  // Inserts covered entries in ascending order. Returns how many it inserted: it stops at one that needs
  // Write, because the key exists in any version or the row is large.
  size_t InsertCovered(const WriteOrigin& origin, TreeId tree, std::span<const Entry> entries);

  // Receives the estimated log of each step, while no latch is held. May park.
  using PaceFunction = absl::FunctionRef<void(size_t byte_count)>;

  // Takes back what `record` stands for, for a writer that is still active. Its later records must be undone.
  // For a range, `last_key` receives the highest key that it may have removed, also if it throws.
  void UndoActive(UndoPointer pointer, const UndoRecord& record, std::optional<std::string>& last_key,
                  PaceFunction pace);
  // The same for an aborted writer, in any order and any number of times. A long range ends early once
  // `should_stop` returns true.
  void UndoAborted(const UndoRecord& record, absl::FunctionRef<bool()> should_stop, PaceFunction pace);

  // Removes those of the entries that hold a delete which every snapshot sees. `keys` ascend.
  void PurgeDeleted(TreeId tree, std::span<const std::string_view> keys, const Snapshot& horizon,
                    PaceFunction pace);

  // Makes purge's newest horizon known. A rollback needs it for a delete that purge has already passed over.
  void PublishHorizon(const Snapshot& horizon);

 private:
  using HeaderPredicate = absl::FunctionRef<bool(const VersionHeader&)>;

  bool IsAborted(const VersionHeader& header) const {
    return transactions_.GetOutcome(header.writer).IsAborted();
  }
  size_t CountReusableOverflowBytes(const WriteOrigin& origin, const WriteRequest& request) const;
  void RevertWhile(TreeId tree, std::string_view key, HeaderPredicate should_revert);
  void RevertRange(const UndoRecord& record, HeaderPredicate should_revert,
                   absl::FunctionRef<bool()> should_stop, PaceFunction pace,
                   std::optional<std::string>* last_key = nullptr);
  void RevertNewest(btree::EntryEditor& editor);
  void WriteVersion(btree::EntryEditor& editor, const WriteOrigin& origin, const WriteRequest& request,
                    std::string_view inline_row, buffer::PendingOverflow* new_overflow);

  buffer::BufferPool& pool_;
  const TransactionTable& transactions_;
  UndoLogs& undo_logs_;
  SpinLock horizon_lock_;
  Snapshot horizon_;  // Guarded by horizon_lock_.
};

}  // namespace tusker::transaction
