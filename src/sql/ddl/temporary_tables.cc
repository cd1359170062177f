#include "sql/ddl/temporary_tables.h"

#include "sql/catalog/temporary_schemas.h"
#include "sql/ddl/drop.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

// For changes that no statement of the client has asked for.
class SilentSession final : public DdlSession {
 public:
  bool IsInTransactionBlock() const override { return true; }
  void SendNotice(Error /*notice*/) override {}
  ExecutionContext& CommitAndBegin() override { TUSKER_UNREACHABLE(); }
  std::string ValidateSetting(const std::string& /*name*/, const std::string& /*value*/) override {
    TUSKER_UNREACHABLE();
  }
};

void EraseAllEntries(transaction::Transaction& transaction, transaction::TreeId tree) {
  transaction::Cursor cursor;
  cursor.Open(transaction, tree, {},
              transaction::MakeLatestRead(transaction::ReadProtection::kTableLock, /*columns=*/0));
  while (cursor.Next()) transaction.Erase(tree, cursor.GetKey());
}

// New trees, as TRUNCATE makes them, would be a new catalog version, and so new plans for every session.
void DeleteAllRows(ExecutionContext& context, const CatalogSnapshot& catalog, const Table& table) {
  for (const ForeignKeyReference& reference : catalog.GetReferences(table.oid)) {
    if (catalog.FindTable(reference.table_oid)->on_commit == OnCommitAction::kPreserveRows)
      ThrowNotSupported("a foreign key to a table with ON COMMIT DELETE ROWS from one without");
  }
  EraseAllEntries(context.transaction, table.tree_id);
  for (const Index& index : table.indexes) {
    for (const transaction::TreeId tree : index.ListOwnTrees()) EraseAllEntries(context.transaction, tree);
  }
}

}  // namespace

Oid SchemaChange::OpenTemporarySchema() const {
  const std::string_view name = context_->functions.GetTemporarySchemaName();
  if (GetCatalog()->FindSchema(name) != nullptr) return OpenSchema(name, TableLockMode::kAccessShare).oid;
  const Oid oid = AllocateOid();
  const Schema schema{.oid = oid, .name = fmt::format("{}{}", kTemporarySchemaPrefix, oid)};
  context_->catalog.PutSchema(schema);
  context_->functions.SetTemporarySchemaName(schema.name);
  search_path_ = context_->functions.GetSearchPathOids();
  return oid;
}

void ApplyOnCommitActions(ExecutionContext& context) {
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  for (const auto& [oid, table] : catalog->GetTables()) {
    if (table->on_commit == OnCommitAction::kPreserveRows ||
        !IsOwnTemporarySchema(*catalog, table->schema_oid, context.functions))
      continue;
    if (table->on_commit == OnCommitAction::kDeleteRows) {
      DeleteAllRows(context, *catalog, *table);
    } else {
      SilentSession session;
      ObjectDropper(SchemaChange(context, session), /*is_cascade=*/true).DropRelation(oid);
    }
  }
}

bool DropTemporarySchema(ExecutionContext& context) {
  SilentSession session;
  const SchemaChange change(context, session);
  const std::string_view name = context.functions.GetTemporarySchemaName();
  const bool is_found = change.GetCatalog()->FindSchema(name) != nullptr;
  if (is_found)
    ObjectDropper(change, /*is_cascade=*/true)
        .DropSchema(change.OpenSchema(name, TableLockMode::kAccessExclusive).oid);
  context.functions.SetTemporarySchemaName("");
  return is_found;
}

}  // namespace tusker::sql
