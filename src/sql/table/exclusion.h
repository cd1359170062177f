// Exclusion constraints. One that has only = and is not deferrable is a unique index. Any other has a B-tree
// that starts with its = keys, and is checked again at the commit, as in deferrable_key.h.
//
// If the only other key has &&, a row is compared with its two neighbors in the index. Ranges sort by their
// lower bounds, so if any two overlap, two neighbors do. Committed rows do not overlap, so one of those is a
// new row. With other operators, a row is compared with all rows that have its = keys.
#pragma once

#include "common/error.h"
#include "sql/table/write_program.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// Compares index entries with those that `read_options` show.
class ExclusionChecker {
 public:
  ExclusionChecker(
      ExecutionContext& context, const WriteProgram& program, const IndexProgram& index,
      const transaction::ReadOptions& read_options = MakeLatestRead(transaction::ReadProtection::kOwnEntry));

  // Returns the error 23P01 if the entry conflicts with one under another key.
  std::optional<Error> FindConflict(std::string_view key, transaction::RowView entry);
  // The same for an entry that is not stored, after waiting for the transactions that the answer depends on.
  std::optional<Error> WaitAndFindConflict(const IndexEntry& entry);
  // Does that, and stores the entry if it has no conflict.
  std::optional<Error> InsertEntry(const IndexEntry& entry);
  // Of the conflicting entry, after one of those has returned an error.
  std::string_view GetConflictKey() const { return conflict_key_; }
  // Call it before erasing an entry. If a serializable transaction has written it, nothing keeps its check
  // true any longer, so this records every entry that could conflict with it as read.
  void RecordCheckOfOwnEntry(std::string_view key);
  // Throws for a conflict of an entry that starts with `index_key`.
  void CheckStoredEntries(std::string_view index_key);
  // Does that, and returns a committing transaction that adds a conflict, or 0.
  transaction::TransactionId FindCommittingWriter(std::string_view index_key);

 private:
  // Returns false if the entry cannot conflict with any other.
  bool DecodeKeys(transaction::RowView entry, std::vector<Value>& keys) const;
  bool DoKeysConflict() const;
  void RequireNoConflict(std::string_view key, transaction::RowView entry);
  // Calls `should_stop` for the other entries that conflict with this one, until it returns true.
  void VisitConflicts(std::string_view key, transaction::RowView entry,
                      const transaction::ReadOptions& options,
                      absl::FunctionRef<bool(std::string_view other_key)> should_stop);
  void LimitToOverlappingStarts();
  void ExtendPastChangedNeighbors();
  // After FindConflict: an unfinished transaction that adds a conflict, or removes the one that was found. Or
  // 0.
  transaction::TransactionId FindActiveWriter(bool must_be_committing = false);

  ExecutionContext& context_;
  const WriteProgram& program_;
  const IndexProgram& index_;
  const transaction::ReadOptions read_options_;
  std::vector<Value> keys_;
  std::vector<Value> other_keys_;
  std::string conflict_key_;
  // The part of the index that FindConflict has read.
  std::string lower_key_;
  std::string upper_key_;
  size_t prefix_bytes_ = 0;  // Of the = keys. A longer lower_key_ is the key of an entry.
};

}  // namespace tusker::sql
