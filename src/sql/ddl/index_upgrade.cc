#include "sql/ddl/index_upgrade.h"

#include "sql/catalog/index_methods.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/ddl/indexes.h"

namespace tusker::sql {
namespace {

using transaction::ReadView;

// Null if the index has been dropped or rebuilt.
TablePointer LockOutdatedIndex(const SchemaChange& change, Oid index_oid, TableLockMode mode) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const Table* unlocked = catalog->FindIndex(index_oid).table;
  if (unlocked == nullptr) return nullptr;
  change.Lock(unlocked->oid, mode);
  change.Lock(index_oid, TableLockMode::kAccessShare);  // See table/unique_index_upgrade.h.
  TablePointer table = change.FindTable(unlocked->oid);
  const Index* index = table != nullptr ? table->FindIndex(index_oid) : nullptr;
  return index != nullptr && IsIndexOutdated(*change.GetCatalog(), *index) ? table : nullptr;
}

IndexAgreement CompareEntries(const SchemaChange& change, const Table& table, Oid index_oid, ReadView view) {
  const Index& index = *table.FindIndex(index_oid);
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  // Built-in functions that an index may call depend on no setting.
  if (!CallsRoutine(*catalog, index)) return IndexAgreement::kEarlierEntries;
  const IndexAgreement agreement = CompareIndex(change.GetContext(), table, index, view);
  const bool lacks_reverse_tree = index.reverse_tree_id == 0 && CallsRoutine(*catalog, index.predicate);
  return agreement == IndexAgreement::kCurrentEntries && lacks_reverse_tree ? IndexAgreement::kEarlierEntries
                                                                            : agreement;
}

// The entries of row versions that only older snapshots see have not been compared.
void MarkIndexCurrent(const SchemaChange& change, Oid table_oid, Oid index_oid) {
  change.EditTable(table_oid, [&](Table& table) {
    Index& index = GetByOid(table.indexes, index_oid);
    index.has_current_functions = true;
    index.builder_transaction_id = change.GetTransaction().GetOrAssignId();
    index.builder_command = change.GetTransaction().GetCommand();
  });
}

}  // namespace

// The first comparison blocks only a writer that would rebuild the index. It is repeated without writers.
void UpgradeIndex(SchemaChange& change, IndexUpgrade& upgrade) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (const auto [table, index] = catalog->FindIndex(upgrade.index_oid);
      index != nullptr && NeedsInvertedBuild(*index))
    return BuildRecordedIndex(change, table->oid, index->oid);
  for (; upgrade.agreement != IndexAgreement::kNone; change.CommitAndBegin()) {
    const TableLockMode mode = !upgrade.agreement ? TableLockMode::kAccessShare
                               : upgrade.agreement == IndexAgreement::kCurrentEntries
                                   ? TableLockMode::kShare
                                   : TableLockMode::kAccessExclusive;
    const TablePointer table = LockOutdatedIndex(change, upgrade.index_oid, mode);
    if (table == nullptr) return;
    const bool has_writers = mode == TableLockMode::kAccessShare;
    upgrade.agreement = CompareEntries(change, *table, upgrade.index_oid,
                                       has_writers ? ReadView::kStatement : ReadView::kLatest);
    if (!has_writers && upgrade.agreement == IndexAgreement::kCurrentEntries)
      return MarkIndexCurrent(change, table->oid, upgrade.index_oid);
    if (mode == TableLockMode::kAccessExclusive && upgrade.agreement == IndexAgreement::kEarlierEntries)
      return RebuildIndex(change, table->oid, upgrade.index_oid);
  }
}

}  // namespace tusker::sql
