// The rules for using a table whose descriptor is newer than the transaction's snapshot.
#pragma once

#include "common/error.h"
#include "sql/catalog/catalog_transaction.h"
#include "sql/catalog/descriptors.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// Call it after locking a table. If the table was rewritten after the snapshot, advances the snapshot or
// throws 40001.
inline void RequireReadable(CatalogTransaction& catalog, const Table& table) {
  if (table.rewriter_transaction_id != 0)
    catalog.GetTransaction().RequireVisible(table.rewriter_transaction_id);
  catalog.RequireAsListed(table);
}

// The rows that a rewrite has copied are writes of its transaction, which a statement or cursor that began
// earlier in that transaction does not see. Throws 40001 for a query of a stable function of such a
// statement.
inline void RequireCopiedRowsVisible(transaction::Transaction& transaction, const Table& table) {
  if (table.copier_transaction_id == 0 || table.copier_transaction_id != transaction.GetIdIfAssigned() ||
      transaction.IsCommandVisible(table.command_before_copy)) {
    return;
  }
  ThrowError(sqlstate::kSerializationFailure,
             "cannot read table \"{}\" because this transaction has rewritten it since the calling statement "
             "or cursor began",
             table.name);
}

// Throws 55006 for a write by a function that a schema change of the table calls.
inline void RequireWritable(const Table& table) {
  if (!table.is_being_converted) return;
  ThrowError(sqlstate::kObjectInUse,
             "cannot write to table \"{}\" while its rows are being converted or indexed", table.name);
}

// An index holds no versions from before it was built, so an older snapshot or statement must use another
// access path.
inline bool CanReadIndex(transaction::Transaction& transaction, const Index& index) {
  if (index.builder_transaction_id == 0) return true;
  if (index.builder_transaction_id == transaction.GetIdIfAssigned())
    return !index.is_ahead_of_builder && transaction.IsCommandVisible(index.builder_command);
  return transaction.IsVisible(index.builder_transaction_id);
}

}  // namespace tusker::sql
