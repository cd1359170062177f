// pg_depend, by which pg_dump orders objects, and pg_description.
#include <set>

#include "sql/binder/stored_definition.h"
#include "sql/catalog/index_methods.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"

namespace tusker::sql {
namespace {

struct ObjectAddress {
  Oid class_oid;
  Oid oid;
  int column_number = 0;
};

// The values of pg_depend.deptype.
constexpr char kNormal = 'n';
constexpr char kAutomatic = 'a';
constexpr char kInternal = 'i';
constexpr char kExtensionMember = 'e';

void AddDependency(SystemScan& scan, ObjectAddress dependent, ObjectAddress referenced, char type) {
  scan.AddRow({{"classid", dependent.class_oid},
               {"objid", dependent.oid},
               {"objsubid", dependent.column_number},
               {"refclassid", referenced.class_oid},
               {"refobjid", referenced.oid},
               {"refobjsubid", referenced.column_number},
               {"deptype", type}});
}

void AddColumnDependencies(SystemScan& scan, const Table& table, int column_index) {
  const Column& column = table.columns[column_index];
  const ObjectAddress address{kPgClassOid, table.oid, column_index + 1};
  if (column.GetTypeObject() != 0)
    AddDependency(scan, address, {kPgTypeOid, column.GetType().GetDeclared().oid}, kNormal);
  if (column.default_oid == 0) return;
  const ObjectAddress default_address{kPgAttrdefOid, column.default_oid};
  AddDependency(scan, default_address, address,
                column.generation_expression.empty() ? kAutomatic : kInternal);
  if (column.default_sequence_oid != 0) {
    AddDependency(scan, default_address, {kPgClassOid, column.default_sequence_oid}, kNormal);
  }
}

void AddConstraintDependencies(SystemScan& scan, const Table& table, const Constraint& constraint) {
  const ObjectAddress address{kPgConstraintOid, constraint.oid};
  for (const int column : constraint.columns)
    AddDependency(scan, address, {kPgClassOid, table.oid, column + 1}, kAutomatic);
  for (const int column : constraint.referenced_columns) {
    AddDependency(scan, address, {kPgClassOid, constraint.referenced_table_oid, column + 1}, kNormal);
  }
  if (constraint.kind == ConstraintKind::kForeignKey) {
    AddDependency(scan, address, {kPgClassOid, constraint.index_oid}, kNormal);
  } else if (constraint.kind != ConstraintKind::kCheck) {
    AddDependency(scan, {kPgClassOid, constraint.index_oid}, address, kInternal);
  }
}

void AddIndexDependencies(SystemScan& scan, const Table& table, const Index& index) {
  if (table.FindOwningConstraint(index.oid) != nullptr) return;
  const ObjectAddress address{kPgClassOid, index.oid};
  for (const IndexKey& key : index.keys)
    AddDependency(scan, address, {kPgClassOid, table.oid, key.column_index + 1}, kAutomatic);
}

void AddSequenceDependency(SystemScan& scan, const Table& sequence) {
  const Table* owner = scan.catalog.FindTable(sequence.sequence->owner_table_oid);
  if (owner == nullptr) return;
  AddDependency(scan, {kPgClassOid, sequence.oid},
                {kPgClassOid, owner->oid, sequence.sequence->owner_column_index + 1},
                scan.catalog.IsIdentitySequence(sequence) ? kInternal : kAutomatic);
}

ObjectAddress GetAddress(const StoredDefinition& definition) {
  const Table* table = definition.table;
  switch (definition.kind) {
    case StoredDefinition::Kind::kView:
      return {kPgRewriteOid, GetRuleOid(table->oid)};
    case StoredDefinition::Kind::kConstraint:
      return {kPgConstraintOid, table->constraints[definition.index].oid};
    case StoredDefinition::Kind::kIndex:
      return {kPgClassOid, table->indexes[definition.index].oid};
    case StoredDefinition::Kind::kPolicy:
      return {kPgPolicyOid, table->policies[definition.index].oid};
    case StoredDefinition::Kind::kTrigger:
      return {kPgTriggerOid, table->triggers[definition.index].oid};
    case StoredDefinition::Kind::kParameterDefault:
    case StoredDefinition::Kind::kBody:
      return {kPgProcOid, definition.routine->oid};
    default:
      if (table->kind == TableKind::kDomain) return {kPgTypeOid, GetRelationType(table->oid)};
      return {kPgAttrdefOid, table->columns[definition.index].default_oid};
  }
}

ObjectAddress GetAddress(const CatalogSnapshot& catalog, Oid oid) {
  if (catalog.FindRoutine(oid) != nullptr) return {kPgProcOid, oid};
  if (catalog.FindUserType(oid) != nullptr) return {kPgTypeOid, oid};
  if (const Table* table = catalog.FindTable(oid); table != nullptr && table->IsType())
    return {kPgTypeOid, GetRelationType(oid)};
  if (catalog.FindSchema(oid) != nullptr) return {kPgNamespaceOid, oid};
  const auto [table, index] = catalog.FindIndex(oid);
  const Constraint* constraint = index != nullptr ? table->FindOwningConstraint(oid) : nullptr;
  return constraint != nullptr ? ObjectAddress{kPgConstraintOid, constraint->oid}
                               : ObjectAddress{kPgClassOid, oid};
}

void AddDefinitionDependencies(SystemScan& scan, const StoredDefinition& definition) {
  const ObjectAddress address = GetAddress(definition);
  if (definition.kind == StoredDefinition::Kind::kView)
    AddDependency(scan, address, {kPgClassOid, definition.table->oid}, kInternal);
  // Every other object is named with its schema.
  if (definition.table != nullptr && definition.text->find('.') == std::string::npos) return;
  const BindContext context{
      scan.context.catalog.GetListedSnapshot(), {}, scan.context.functions, &scan.context.accountant};
  std::set<Oid> oids;
  for (const ViewDependency& dependency : FindDependencies(definition, context)) {
    if (dependency.table_oid != definition.GetOwnerOid()) oids.insert(dependency.table_oid);
    const Table* table = scan.catalog.FindTable(dependency.table_oid);
    if (dependency.needs_primary_key && table != nullptr && table->GetPrimaryIndex() != nullptr)
      oids.insert(table->GetPrimaryIndex()->oid);
  }
  for (const Oid oid : oids) AddDependency(scan, address, GetAddress(scan.catalog, oid), kNormal);
}

void AddRoutineDependencies(SystemScan& scan, const Routine& routine) {
  const ObjectAddress address{kPgProcOid, routine.oid};
  AddDependency(scan, address, {kPgNamespaceOid, routine.schema_oid}, kNormal);
  const auto add_type = [&](RoutineType type) {
    if (type.table_oid != 0) AddDependency(scan, address, GetAddress(scan.catalog, type.table_oid), kNormal);
    if (type.table_oid == 0 && type.GetDeclaredOid() >= kFirstUserObjectOid)
      AddDependency(scan, address, {kPgTypeOid, type.GetDeclaredOid()}, kNormal);
  };
  add_type(routine.result_type);
  for (const RoutineParameter& parameter : routine.parameters) add_type(parameter.type);
  for (const StoredDefinition& definition : ListDefinitions(routine))
    AddDefinitionDependencies(scan, definition);
}

void AddExtensionDependencies(SystemScan& scan, const Extension& extension, Oid schema_oid) {
  const ObjectAddress address{kPgExtensionOid, extension.oid};
  if (schema_oid != kPgCatalogSchemaOid) AddDependency(scan, address, {kPgNamespaceOid, schema_oid}, kNormal);
  for (const auto& [oid, routine] : scan.catalog.GetRoutines()) {
    if (routine->language == RoutineLanguage::kNative && routine->body == extension.name)
      AddDependency(scan, {kPgProcOid, oid}, address, kExtensionMember);
  }
  for (const Oid type : FindAvailableExtension(extension.name)->types)
    AddDependency(scan, {kPgTypeOid, type}, address, kExtensionMember);
  for (const OperatorClass& operator_class : GetOperatorClasses()) {
    if (operator_class.GetExtensionName() == extension.name)
      AddDependency(scan, {kPgOpclassOid, operator_class.oid}, address, kExtensionMember);
  }
}

void AddTypeDependencies(SystemScan& scan, const Table& table) {
  const ObjectAddress type{kPgTypeOid, GetRelationType(table.oid)};
  const ObjectAddress relation{kPgClassOid, table.oid};
  AddDependency(scan, {kPgTypeOid, GetArrayType(type.oid)}, type, kInternal);
  if (!table.IsType()) return AddDependency(scan, type, relation, kInternal);
  AddDependency(scan, type, {kPgNamespaceOid, table.schema_oid}, kNormal);
  if (table.kind == TableKind::kCompositeType) return AddDependency(scan, relation, type, kInternal);
  const Column& base = table.columns[0];
  if (base.GetTypeObject() != 0)
    AddDependency(scan, type, {kPgTypeOid, base.GetType().GetDeclared().oid}, kNormal);
  if (base.default_sequence_oid != 0)
    AddDependency(scan, type, {kPgClassOid, base.default_sequence_oid}, kNormal);
  for (const Constraint& constraint : table.constraints)
    AddDependency(scan, {kPgConstraintOid, constraint.oid}, type, kAutomatic);
  for (const StoredDefinition& definition : ListDefinitions(table))
    AddDefinitionDependencies(scan, definition);
}

void ProduceDependencies(SystemScan& scan) {
  for (const auto& [extension, schema] : ListInstalledExtensions(scan.catalog))
    AddExtensionDependencies(scan, *extension, schema->oid);
  for (const auto& [oid, routine] : scan.catalog.GetRoutines()) AddRoutineDependencies(scan, *routine);
  for (const auto& [oid, type] : scan.catalog.GetUserTypes()) {
    AddDependency(scan, {kPgTypeOid, oid}, {kPgNamespaceOid, type->schema_oid}, kNormal);
    AddDependency(scan, {kPgTypeOid, GetArrayType(oid)}, {kPgTypeOid, oid}, kInternal);
  }
  scan.VisitDomains([&](const Table& domain) { AddTypeDependencies(scan, domain); });
  scan.VisitTables([&](const Table& table) {
    if (table.kind != TableKind::kSequence) AddTypeDependencies(scan, table);
    AddDependency(scan, {kPgClassOid, table.oid}, {kPgNamespaceOid, table.schema_oid}, kNormal);
    for (size_t index = 0; index < table.columns.size(); ++index) AddColumnDependencies(scan, table, index);
    for (const Constraint& constraint : table.constraints) AddConstraintDependencies(scan, table, constraint);
    for (const Index& index : table.indexes) AddIndexDependencies(scan, table, index);
    for (const StoredDefinition& definition : ListDefinitions(table))
      AddDefinitionDependencies(scan, definition);
    for (const Trigger& trigger : table.triggers) {
      AddDependency(scan, {kPgTriggerOid, trigger.oid}, {kPgProcOid, trigger.routine_oid}, kNormal);
      AddDependency(scan, {kPgTriggerOid, trigger.oid}, {kPgClassOid, table.oid}, kAutomatic);
    }
    if (table.sequence.has_value()) AddSequenceDependency(scan, table);
  });
}

void ProduceDescriptions(SystemScan& scan) {
  const auto add = [&](ObjectAddress object, const std::string& comment) {
    if (comment.empty()) return;
    scan.AddRow({{"objoid", object.oid},
                 {"classoid", object.class_oid},
                 {"objsubid", object.column_number},
                 {"description", comment}});
  };
  for (const auto& [oid, schema] : scan.catalog.GetSchemas()) add({kPgNamespaceOid, oid}, schema->comment);
  for (const auto& [extension, schema] : ListInstalledExtensions(scan.catalog))
    add({kPgExtensionOid, extension->oid}, extension->comment);
  for (const auto& [oid, type] : scan.catalog.GetUserTypes()) add({kPgTypeOid, oid}, type->comment);
  for (const auto& [oid, routine] : scan.catalog.GetRoutines()) add({kPgProcOid, oid}, routine->comment);
  const auto add_relation = [&](const Table& table) {
    add(GetAddress(scan.catalog, table.oid), table.comment);
    int number = 0;
    for (const Column& column : table.columns) add({kPgClassOid, table.oid, ++number}, column.comment);
    for (const Index& index : table.indexes) add({kPgClassOid, index.oid}, index.comment);
    for (const Trigger& trigger : table.triggers) add({kPgTriggerOid, trigger.oid}, trigger.comment);
    for (const Policy& policy : table.policies) add({kPgPolicyOid, policy.oid}, policy.comment);
    for (const Constraint& constraint : table.constraints)
      add({kPgConstraintOid, constraint.oid}, constraint.comment);
  };
  scan.VisitTables(add_relation);
  scan.VisitDomains(add_relation);
}

constexpr SystemProducer kProducers[] = {{"pg_depend", ProduceDependencies},
                                         {"pg_description", ProduceDescriptions}};

}  // namespace

std::span<const SystemProducer> GetDependencyProducers() { return kProducers; }

}  // namespace tusker::sql
