// The part of ObjectDropper that concerns stored definitions.
#include "sql/ddl/drop.h"
#include "sql/ddl/stored_expression.h"

namespace tusker::sql {

void ObjectDropper::DropDefault(const Table& table, size_t column_index, const std::string& dropped) {
  const Column& column = table.columns[column_index];
  AllowCascade(fmt::format("default value for column {} of {}", column.name, Describe(table)), dropped);
  if (LockExclusively(table.oid) == nullptr) return;
  change_.EditTable(table.oid, [&](Table& edited) {
    if (edited.columns[column_index].default_oid == column.default_oid)
      SetColumnDefault(change_, edited.columns[column_index], nullptr);
  });
}

void ObjectDropper::DropDefinition(const StoredDefinition& definition, const std::string& dropped) {
  using Kind = StoredDefinition::Kind;
  if (const Routine* routine = definition.routine) {
    return DropDependentRoutines(dropped, [&](const Routine& each) { return each.oid == routine->oid; });
  }
  const Table& table = *definition.table;
  const size_t index = definition.index;
  const TablePointer current = change_.FindTable(table.oid);
  if (current == nullptr) return;
  if (definition.kind == Kind::kView) {
    AllowCascade(Describe(table), dropped);
    DropRelation(table.oid);
  } else if (definition.kind == Kind::kDefault) {
    DropDefault(table, index, dropped);
  } else if (definition.kind == Kind::kGeneratedColumn) {
    AllowCascade(fmt::format("column {} of {}", table.columns[index].name, Describe(table)), dropped);
    DropColumn(table.oid, static_cast<int>(index));
  } else if (definition.kind == Kind::kConstraint) {
    AllowCascade(fmt::format("constraint {} on {}", table.constraints[index].name, Describe(table)), dropped);
    DropConstraint(table.oid, table.constraints[index].oid);
  } else if (definition.kind == Kind::kPolicy) {
    const auto is_dropped = [&](const Policy& each) { return each.oid == table.policies[index].oid; };
    if (std::ranges::none_of(current->policies, is_dropped)) return;
    AllowCascade(fmt::format("policy {} on {}", table.policies[index].name, Describe(table)), dropped);
    change_.EditTable(table.oid, [&](Table& edited) { std::erase_if(edited.policies, is_dropped); });
  } else if (definition.kind == Kind::kTrigger) {
    DropDependentTriggers(*current, dropped,
                          [&](const Trigger& each) { return each.oid == table.triggers[index].oid; });
  } else if (current->FindIndex(table.indexes[index].oid) != nullptr) {
    AllowCascade("index " + table.indexes[index].name, dropped);
    DropIndex(table.oid, table.indexes[index].oid);
  }
}

void ObjectDropper::DropDependentDefinitions(Oid object_oid, std::string_view name,
                                             const std::string& dropped,
                                             absl::FunctionRef<bool(const ViewDependency&)> is_affected) {
  std::shared_ptr<const CatalogSnapshot> catalog;
  std::vector<StoredDefinition> definitions;
  std::vector<StoredDefinition> unbound_definitions;
  // With CASCADE they are locked, so that they still are dependent when they are dropped.
  change_.RepeatUntilStable([&] {
    const BindContext context = change_.MakeBindContext();
    catalog = context.catalog;
    definitions = FindDependentDefinitions(context, object_oid, name, is_affected, unbound_definitions);
    const auto is_dropped = [&](const StoredDefinition& each) {
      return targets_.contains(each.GetOwnerOid());
    };
    std::erase_if(definitions, is_dropped);
    std::erase_if(unbound_definitions, is_dropped);
    for (const StoredDefinition& definition : is_cascade_ ? definitions : std::span<StoredDefinition>())
      change_.Lock(definition.GetOwnerOid(), TableLockMode::kAccessExclusive);
  });
  ReportUnboundDefinitions(change_, unbound_definitions);
  for (const StoredDefinition& definition : definitions) DropDefinition(definition, dropped);
}

}  // namespace tusker::sql
