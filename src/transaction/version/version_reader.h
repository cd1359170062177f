// Finds the version of an entry that a snapshot sees.
#pragma once

#include <string>
#include <string_view>

#include "btree/tree.h"
#include "memory/string_reservation.h"
#include "transaction/outcome/transaction_table.h"
#include "transaction/replica/exported_snapshot.h"
#include "transaction/version/undo_logs.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

// What a read found on its way from the newest version to the visible one.
struct VersionTrail {
  Lsn visible_commit_lsn = 0;       // Zero if it is known to be durable, or is the reader's own.
  TransactionId active_writer = 0;  // Another transaction has an uncommitted version.
  uint8_t active_flags = 0;
  bool has_hidden_own_version = false;
  CommandId first_hidden_command = 0;  // Of the oldest such version.
  bool has_newer_commit = false;
  bool is_truncated = false;  // See Visibility::max_passed_count.
  Lsn newer_commit_lsn = 0;   // Zero if it is known to be durable.
  uint8_t newer_flags = 0;    // The union over the committed versions that the snapshot does not see.
};

// What the commits up to a snapshot have done to a row.
struct RowFate {
  enum class Kind : uint8_t { kKeptKey, kDeleted, kMoved };

  Kind kind = Kind::kKeptKey;
  // For kMoved: the key that the row got next, and the undo record of its insert there.
  std::string new_key;
  UndoPointer insert_record = 0;
};

// Thread-safe. Takes no latch, and may park and throw like the buffer pool.
class VersionReader {
 public:
  VersionReader(buffer::BufferPool& pool, const TransactionTable& transactions, const UndoLogs& undo_logs)
      : pool_(pool), transactions_(transactions), undo_logs_(undo_logs) {}

  static bool IsCommitVisible(TransactionId writer, Outcome outcome, const Snapshot& snapshot) {
    return outcome.kind == Outcome::Kind::kCommitted && outcome.lsn <= snapshot.lsn &&
           writer < snapshot.id_limit;
  }

  // The common case, which needs no copy. False means that Resolve has to decide.
  bool IsNewestVisible(const Visibility& visibility, const VersionHeader& header, Lsn& commit_lsn) const {
    if (header.writer == visibility.own_id) {
      return visibility.command_limit == Visibility::kAllCommands ||
             (!header.Has(VersionHeader::kHasPrevious) && header.link < visibility.command_limit);
    }
    const Outcome outcome = GetOutcome(visibility, header.writer);
    commit_lsn = outcome.lsn;
    return IsCommitVisible(header.writer, outcome, *visibility.snapshot);
  }

  // Replaces a copy of an entry by its visible version. Returns false if that is a delete, or there is none.
  bool Resolve(const Visibility& visibility, std::string& value, buffer::OverflowReference& overflow,
               VersionTrail& trail) const;
  // Looks the entry up first.
  bool Find(const Visibility& visibility, TreeId tree, std::string_view key, std::string& value,
            buffer::OverflowReference& overflow, VersionTrail& trail) const {
    return btree::Tree(pool_, tree).Get(key, value, &overflow) && Resolve(visibility, value, overflow, trail);
  }
  // For the row that `insert_record` has inserted at `key`, or if that is zero, the one that `old_snapshot`
  // shows there. Both snapshots are registered, and `old_snapshot` does not see the insert.
  RowFate FindFate(TreeId tree, std::string_view key, UndoPointer insert_record, const Snapshot& old_snapshot,
                   const Snapshot& new_snapshot) const;
  // Completes a resolved value, unless its inline part already holds all of `columns`.
  void AppendOverflow(std::string& value, const buffer::OverflowReference& overflow, ColumnMask columns,
                      memory::StringReservation* reservation = nullptr) const {
    if (!overflow.IsEmpty()) AppendOverflowIfNeeded(value, overflow, columns, reservation);
  }

 private:
  Outcome GetOutcome(const Visibility& visibility, TransactionId writer) const {
    if (visibility.imported == nullptr) [[likely]]
      return transactions_.GetOutcome(writer);
    return {visibility.imported->IsVisible(writer) ? Outcome::Kind::kCommitted : Outcome::Kind::kAborted};
  }
  void AppendOverflowIfNeeded(std::string& value, const buffer::OverflowReference& overflow,
                              ColumnMask columns, memory::StringReservation* reservation) const;

  buffer::BufferPool& pool_;
  const TransactionTable& transactions_;
  const UndoLogs& undo_logs_;
};

}  // namespace tusker::transaction
