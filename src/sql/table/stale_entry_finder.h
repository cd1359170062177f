// A routine in an index may be declared IMMUTABLE without being so, or may have been replaced. A row's entry
// is then not where its values say, and only a scan of the index finds it. Scans trust every entry to have a
// row, so it must be erased with its row.
//
// With a routine in the predicate, every row outside the index would need that scan, so such an index records
// its entries in a reverse tree (Index::reverse_tree_id).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "memory/accountant.h"
#include "sql/expression/execution_context.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// Whether the latest version of the index has an entry under `entry_key` for the row `table_key`.
bool HasIndexEntry(transaction::Transaction& transaction, transaction::TreeId index_tree,
                   std::string_view entry_key, std::string_view table_key);

// The row of a reverse tree's entry. Points into `builder`.
transaction::RowView EncodeReverseEntry(std::string_view entry_key, transaction::RowBuilder& builder);
// The caller holds the row's lock. Empty if the row has no entry.
std::optional<std::string> ReadReverseEntry(transaction::Transaction& transaction,
                                            transaction::TreeId reverse_tree, std::string_view table_key);

// For one index, during one statement.
class StaleEntryFinder {
 public:
  StaleEntryFinder(ExecutionContext& context, transaction::TreeId index_tree)
      : transaction_(context.transaction),
        tree_(index_tree),
        reservation_(context.accountant, memory::Consumer::kOperators) {}

  // The caller holds the row's lock. Empty if the row has no entry.
  std::optional<std::string> FindEntryKey(std::string_view table_key);

 private:
  void LoadEntries(std::string_view first_table_key, int64_t max_bytes);

  transaction::Transaction& transaction_;
  const transaction::TreeId tree_;
  // By table key, from that of the last scan on. A statement mostly visits its rows in that order.
  std::map<std::string, std::string, std::less<>> entry_keys_;
  memory::Reservation reservation_;
};

}  // namespace tusker::sql
