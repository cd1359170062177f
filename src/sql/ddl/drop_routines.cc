// The part of ObjectDropper that concerns routines and triggers.
#include "io/fiber.h"
#include "sql/binder/routine_uses.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/stored_expression.h"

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

void ObjectDropper::DropRoutineUse(const RoutineUse& use, const std::string& dropped) {
  const Table& table = *use.table;
  switch (use.kind) {
    case RoutineUse::Kind::kView:
      AllowCascade(Describe(table), dropped);
      return DropRelation(table.oid);
    case RoutineUse::Kind::kDefault:
      AllowCascade(
          fmt::format("default value for column {} of {}", table.columns[use.index].name, Describe(table)),
          dropped);
      if (LockExclusively(table.oid) == nullptr) return;
      change_.EditTable(
          table.oid, [&](Table& edited) { SetColumnDefault(change_, edited.columns[use.index], nullptr); });
      return;
    case RoutineUse::Kind::kGeneratedColumn:
      AllowCascade(fmt::format("column {} of {}", table.columns[use.index].name, Describe(table)), dropped);
      return DropColumn(table.oid, static_cast<int>(use.index));
    case RoutineUse::Kind::kConstraint:
      AllowCascade(fmt::format("constraint {} on {}", table.constraints[use.index].name, Describe(table)),
                   dropped);
      return DropConstraint(table.oid, table.constraints[use.index].oid);
    case RoutineUse::Kind::kIndex:
      AllowCascade("index " + table.indexes[use.index].name, dropped);
      return DropIndex(table.oid, table.indexes[use.index].oid);
    case RoutineUse::Kind::kTrigger:
      return DropDependentTriggers(table, dropped,
                                   [&](const Trigger& each) { return &each == &table.triggers[use.index]; });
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
  for (const RoutineUse& use : FindRoutineUses(*routine, context)) DropRoutineUse(use, description);
  change_.GetContext().catalog.Remove(CatalogChange::Kind::kRoutine, oid);
}

}  // namespace tusker::sql
