// Increments of counter columns that do not wait for each other. journal/counters.md has the design.
#pragma once

#include <absl/functional/function_ref.h>

#include "transaction/counter/escrow_table.h"
#include "transaction/transaction.h"

namespace tusker::transaction {

// Returns false unless the update would succeed on `row`, and otherwise appends its changes. Those must not
// depend on the counters, and the counter values on which it succeeds must form a convex set.
using IncrementEvaluator = absl::FunctionRef<bool(RowView row, CounterAmounts& changes)>;

// One attempt to update a row by an increment, in the transaction's current statement.
class RowIncrement {
 public:
  // `counter_columns` are all of the tree's counters, and have indexes below 63.
  RowIncrement(Transaction& transaction, TreeId tree, std::string_view key, ColumnMask counter_columns,
               IncrementEvaluator evaluate);

  // Returns true if the update succeeds whichever other pending increments commit. The transaction's reads
  // then include it, and its commit writes it. After false, make an ordinary update. Throws like LockRow.
  bool TryReserve();

  // For Transaction::Commit.
  static void WritePendingIncrements(Transaction& transaction);

 private:
  enum class Result : uint8_t { kReserved, kRefused, kSnapshotMoved, kUncertain };

  // Null if the transaction excludes other increments anyway, or another may hold a lock outside the lock
  // table.
  LockRequest* AcquireLock();
  Result ReserveUnderLock();
  bool HoldsAtCorners(RowView row, const CounterRanges& ranges) const;

  Transaction& transaction_;
  EngineCore& core_;
  const TreeId tree_;
  const std::string_view key_;
  const ColumnMask counter_columns_;
  const IncrementEvaluator evaluate_;
};

}  // namespace tusker::transaction
