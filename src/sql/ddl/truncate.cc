#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_storage.h"
#include "sql/table/trigger_runner.h"

namespace tusker::sql {

void Truncate(SchemaChange& change, const ast::TruncateStatement& statement) {
  // Only a sequence's owner may restart it.
  const auto get_sufficient_privileges = [&](Oid table_oid) -> PrivilegeMask {
    return statement.restarts_identity && !change.GetCatalog()->FindOwnedSequences(table_oid).empty()
               ? 0
               : privilege::kTruncate;
  };
  std::vector<Oid> oids;
  for (const ast::QualifiedName& name : statement.tables) {
    const Oid oid = change
                        .OpenTable(name, TableLockMode::kAccessExclusive, TableKind::kTable,
                                   /*if_exists=*/false, privilege::kTruncate)
                        ->oid;
    if (!Contains(oids, oid)) oids.push_back(oid);
  }
  for (size_t position = 0; position < oids.size(); ++position) {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    const Table& parent = *catalog->FindTable(oids[position]);
    change.Authorize(parent, get_sufficient_privileges(parent.oid));
    for (const ForeignKeyReference& reference : catalog->GetReferences(parent.oid)) {
      if (Contains(oids, reference.table_oid)) continue;
      const std::string& child_name = catalog->FindTable(reference.table_oid)->name;
      if (!statement.is_cascade) {
        throw Error(sqlstate::kFeatureNotSupported,
                    "cannot truncate a table referenced in a foreign key constraint")
            .WithDetail(fmt::format("Table \"{}\" references \"{}\".", child_name, parent.name))
            .WithHint(fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                                  child_name));
      }
      change.SendNotice(sqlstate::kSuccessfulCompletion,
                        fmt::format("truncate cascades to table \"{}\"", child_name));
      change.Authorize(*catalog->FindTable(reference.table_oid), privilege::kTruncate);
      oids.push_back(change.LockTable(reference.table_oid, TableLockMode::kAccessExclusive)->oid);
    }
  }
  TriggerRunner triggers(change.GetContext());
  for (const Oid oid : oids) {
    const TablePointer table = change.FindTable(oid);
    if (!table->triggers.empty())
      triggers.BeginStatement(WriteProgram::Get(change.GetContext(), *table), {trigger_type::kTruncate});
  }
  for (const Oid oid : oids) {
    EmptyTable(change, *change.FindTable(oid));
    if (!statement.restarts_identity) continue;
    for (const Oid sequence_oid : change.GetCatalog()->FindOwnedSequences(oid))
      RestartSequence(change, sequence_oid);
  }
  for (const Oid oid : oids) {
    const TablePointer table = change.FindTable(oid);
    if (table == nullptr || table->triggers.empty()) continue;
    triggers.QueueAfterStatement(WriteProgram::Get(change.GetContext(), *table), {trigger_type::kTruncate},
                                 [&](std::string_view record) { triggers.FireQueued(record); });
  }
}

}  // namespace tusker::sql
