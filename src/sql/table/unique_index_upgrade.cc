#include "sql/table/unique_index_upgrade.h"

#include <algorithm>

#include "common/error.h"
#include "sql/catalog/index_methods.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/expression/execution_context.h"
#include "sql/table/index_comparison.h"
#include "sql/table/table_builder.h"
#include "transaction/transaction.h"

namespace tusker::sql {
namespace {

using transaction::TableLockMode;

std::shared_ptr<const Table> GetCurrentTable(ExecutionContext& context, Oid table_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  return {catalog, catalog->FindTable(table_oid)};
}

bool NeedsRebuild(ExecutionContext& context, Oid index_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  const Index* index = catalog->FindIndex(index_oid).index;
  return index != nullptr && HasOutdatedUniqueKeys(*catalog, *index);
}

Error MakeRebuildError(const Index& index) {
  return {sqlstate::kObjectNotInPrerequisiteState,
          fmt::format("unique index \"{}\" has the keys of an earlier release, and could not be rebuilt",
                      index.name)};
}

void RebuildUniqueIndex(ExecutionContext& context, const Table& table, Oid index_oid) {
  transaction::Transaction& transaction = context.transaction;
  const Index& outdated = *table.FindIndex(index_oid);
  if (CallsRoutine(*context.catalog.GetSnapshot(), outdated) &&
      CompareIndex(context, table, outdated, transaction::ReadView::kLatest) == IndexAgreement::kNone) {
    throw MakeRebuildError(outdated)
        .WithDetail("Its entries were computed under other settings, or by another version of a routine.")
        .WithHint("Run REINDEX with the settings of the table's writers.");
  }
  Table upgraded = table;
  Index& index = *std::ranges::find(upgraded.indexes, index_oid, &Index::oid);
  CreateOwnTrees(context, index);
  index.builder_transaction_id = transaction.GetOrAssignId();
  index.is_ahead_of_builder = true;
  try {
    BuildIndex(context, upgraded, index);
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kUniqueViolation) throw;
    // With 23505, the client would conclude that its own row exists.
    throw MakeRebuildError(outdated)
        .WithDetail(error.detail)
        .WithHint("Delete one of the rows, or drop the index.");
  }
  for (const transaction::TreeId tree : outdated.ListOwnTrees()) transaction.DropTree(tree);
  context.catalog.PutTable(upgraded);
}

}  // namespace

void CreateOwnTrees(ExecutionContext& context, Index& index) {
  const bool calls_routines = CallsRoutine(*context.catalog.GetSnapshot(), index.predicate);
  index.tree_id = context.transaction.CreateTree();
  index.reverse_tree_id = calls_routines && !CanBeInverted(index) ? context.transaction.CreateTree() : 0;
  index.has_current_functions = true;
}

std::shared_ptr<const Table> PrepareOutdatedUniqueIndex(ExecutionContext& context, Oid table_oid,
                                                        Oid index_oid, bool adds_entry) {
  context.transaction.LockTable(index_oid,
                                adds_entry ? TableLockMode::kAccessExclusive : TableLockMode::kExclusive);
  if (adds_entry && NeedsRebuild(context, index_oid)) {
    context.transaction.LockTable(table_oid | kDescriptorLockBit, TableLockMode::kExclusive);
    // DROP INDEX CONCURRENTLY may have held that lock.
    if (NeedsRebuild(context, index_oid))
      RebuildUniqueIndex(context, *GetCurrentTable(context, table_oid), index_oid);
  }
  return GetCurrentTable(context, table_oid);
}

void PinOutdatedUniqueIndexes(ExecutionContext& context, Oid table_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  const Table* table = catalog->FindTable(table_oid);
  if (table == nullptr) return;
  for (const Index& index : table->indexes) {
    if (HasOutdatedUniqueKeys(*catalog, index))
      context.transaction.LockTable(index.oid, TableLockMode::kAccessShare);
  }
}

}  // namespace tusker::sql
