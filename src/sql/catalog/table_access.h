// The rules for using a table whose descriptor is newer than the transaction's snapshot.
#pragma once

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

// An index holds no versions from before it was built, so an older snapshot or statement must use another
// access path.
inline bool CanReadIndex(transaction::Transaction& transaction, const Index& index) {
  if (index.builder_transaction_id == 0) return true;
  if (index.builder_transaction_id == transaction.GetIdIfAssigned())
    return !index.is_ahead_of_builder && transaction.IsCommandVisible(index.builder_command);
  return transaction.IsVisible(index.builder_transaction_id);
}

}  // namespace tusker::sql
