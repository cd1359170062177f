// The part of ObjectDropper that concerns routines and triggers.
#include "io/fiber.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/routines.h"

namespace tusker::sql {

void ObjectDropper::DropDependentTriggers(const Table& table, const std::string& dropped,
                                          absl::FunctionRef<bool(const Trigger&)> is_dependent) {
  for (const Trigger& trigger : table.triggers) {
    if (!is_dependent(trigger)) continue;
    AllowCascade(fmt::format("trigger {} on {}", trigger.name, Describe(table)), dropped);
    if (LockExclusively(table.oid) == nullptr) return;
    change_.EditTable(table.oid, [&](Table& edited) {
      std::erase_if(edited.triggers, [&](const Trigger& each) { return each.oid == trigger.oid; });
    });
  }
}

void ObjectDropper::DropRoutinesWithType(Oid object_oid, const std::string& dropped) {
  DropDependentRoutines(dropped, [&](const Routine& routine) { return routine.UsesType(object_oid); });
}

void ObjectDropper::DropDependentRoutines(const std::string& dropped,
                                          absl::FunctionRef<bool(const Routine&)> is_dependent) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  for (const auto& [oid, routine] : catalog->GetRoutines()) {
    if (!is_dependent(*routine) || targets_.contains(oid)) continue;
    AllowCascade("function " + FormatRoutineSignature(*catalog, *routine, change_.GetSearchPath()), dropped);
    DropRoutine(oid);
  }
}

void ObjectDropper::DropRoutine(Oid oid) {
  io::CheckStackDepth();
  change_.Lock(oid, TableLockMode::kAccessExclusive);
  const BindContext context = change_.MakeBindContext();
  const Routine* routine = context.catalog->FindRoutine(oid);
  if (routine == nullptr) return;
  AddTarget(oid);
  const std::string description =
      "function " + FormatRoutineSignature(*context.catalog, *routine, context.search_path);
  for (const auto& [table_oid, table] : context.catalog->GetTables())
    DropDependentTriggers(*table, description,
                          [&](const Trigger& trigger) { return trigger.routine_oid == oid; });
  DropDependentDefinitions(oid, routine->name, description);
  change_.GetContext().catalog.Remove(CatalogChange::Kind::kRoutine, oid);
}

}  // namespace tusker::sql
