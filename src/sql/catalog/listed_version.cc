#include "sql/catalog/listed_version.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "io/fiber.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/expression_references.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

using OidSet = absl::flat_hash_set<Oid>;

void AppendReferences(const Table& table, std::vector<Oid>& oids) {
  oids.insert(oids.end(), {table.schema_oid, table.owner_oid, table.creator_role_oid});
  for (const Column& column : table.columns) {
    if (!column.is_dropped) oids.insert(oids.end(), {column.GetTypeObject(), column.default_sequence_oid});
  }
  for (const Constraint& constraint : table.constraints) oids.push_back(constraint.referenced_table_oid);
  for (const Trigger& trigger : table.triggers) oids.push_back(trigger.routine_oid);
  for (const Policy& policy : table.policies)
    oids.insert(oids.end(), policy.role_oids.begin(), policy.role_oids.end());
  if (table.sequence.has_value()) oids.push_back(table.sequence->owner_table_oid);
  if (!table.view.has_value()) return;
  for (const ViewDependency& dependency : table.view->dependencies) oids.push_back(dependency.table_oid);
  oids.insert(oids.end(), table.view->enum_oids.begin(), table.view->enum_oids.end());
}

void AppendReferences(const Routine& routine, std::vector<Oid>& oids) {
  oids.insert(oids.end(), {routine.schema_oid, routine.owner_oid});
  const auto append_type = [&](RoutineType type) {
    oids.insert(oids.end(), {GetTypeObjectOid(type.GetDeclaredOid()), type.table_oid});
  };
  append_type(routine.result_type);
  for (const RoutineParameter& parameter : routine.parameters) append_type(parameter.type);
  for (const ViewDependency& dependency : routine.body_dependencies) oids.push_back(dependency.table_oid);
}

void AppendReferences(const ObjectPrivileges& privileges, std::vector<Oid>& oids) {
  const auto append_grantees = [&](const GrantList& grants) {
    for (const Grant& grant : grants) oids.push_back(grant.grantee_oid);
  };
  if (privileges.grants.has_value()) append_grantees(*privileges.grants);
  for (const auto& [kind, grants] : privileges.default_grants) append_grantees(grants);
  oids.insert(oids.end(), privileges.owner_parent_oids.begin(), privileges.owner_parent_oids.end());
}

// Appends the objects that the view or the policies of `table` name. The system tables bind those texts.
void AppendNamedObjects(const CatalogSnapshot& catalog, const Table& table, std::vector<Oid>& oids) {
  SyntaxWalker walker;
  walker.visit_expression = [&](const ast::Expression& node) {
    oids.push_back(FindNamedObject(catalog, {}, node));
  };
  walker.visit_item = [&](const ast::FromItem& item) {
    if (!item.table.schema.empty())
      oids.push_back(catalog.FindRelationOid(item.table.schema, item.table.name, {}));
  };
  const auto walk_text = [&](const std::string& text, bool is_query) {
    // Stored text names every object with its schema.
    if (text.find('.') == std::string::npos) return;
    memory::Arena arena;
    is_query ? walker.Walk(*ParseQuery(text, arena)) : walker.Walk(ParseExpression(text, arena));
  };
  if (table.view.has_value()) walk_text(table.view->query, /*is_query=*/true);
  for (const Policy& policy : table.policies) {
    for (const std::string* text : {&policy.using_query, &policy.check_query})
      walk_text(*text, /*is_query=*/true);
  }
}

// The OIDs that the descriptors of the object `oid` hold. Some may be 0 or built in.
std::vector<Oid> ListReferences(const CatalogSnapshot& catalog, Oid oid) {
  std::vector<Oid> oids;
  if (const Table* table = catalog.FindTable(oid)) AppendReferences(*table, oids);
  if (const Routine* routine = catalog.FindRoutine(oid)) AppendReferences(*routine, oids);
  if (const ObjectPrivileges* privileges = catalog.FindPrivileges(oid)) AppendReferences(*privileges, oids);
  if (const UserType* type = catalog.FindUserType(oid))
    oids.insert(oids.end(), {type->schema_oid, type->owner_oid});
  if (const Schema* schema = catalog.FindSchema(oid)) oids.push_back(schema->owner_oid);
  if (const Role* role = catalog.FindRole(oid))
    oids.insert(oids.end(), role->parent_oids.begin(), role->parent_oids.end());
  return oids;
}

bool ContainsObject(const CatalogSnapshot& catalog, Oid oid) {
  return catalog.FindTable(oid) != nullptr || catalog.FindSchema(oid) != nullptr ||
         catalog.FindRoutine(oid) != nullptr || catalog.FindUserType(oid) != nullptr ||
         catalog.FindRole(oid) != nullptr;
}

// The objects that the version of `oid` in `reverted` refers to, and whose version in `current` would not do.
std::vector<Oid> ListBrokenReferences(const CatalogSnapshot& reverted, const CatalogSnapshot& current,
                                      Oid oid) {
  std::vector<Oid> oids = ListReferences(reverted, oid);
  std::erase_if(oids, [&](Oid referenced_oid) { return ContainsObject(current, referenced_oid); });
  if (const Table* table = reverted.FindTable(oid)) {
    for (const Constraint& constraint : table->constraints) {
      if (constraint.kind == ConstraintKind::kForeignKey &&
          current.FindIndex(constraint.index_oid).index == nullptr)
        oids.push_back(constraint.referenced_table_oid);
    }
  }
  return oids;
}

// The objects of `own_changes`, those that they refer to, and those that could not be reverted beside them.
OidSet ListKeptObjects(const CatalogSnapshot& current, std::span<const CatalogChange> own_changes,
                       std::span<const CatalogChange> reversals) {
  OidSet reverted_oids;
  for (const CatalogChange& reversal : reversals) reverted_oids.insert(reversal.oid);
  const std::shared_ptr<const CatalogSnapshot> reverted = current.Apply(reversals);
  OidSet kept_oids;
  std::vector<Oid> pending_oids;
  const auto keep = [&](Oid oid) {
    if (oid != 0 && kept_oids.insert(oid).second) pending_oids.push_back(oid);
  };
  for (const CatalogChange& change : own_changes) keep(change.oid);
  absl::flat_hash_map<Oid, std::vector<Oid>> dependents_by_oid;
  for (const Oid oid : reverted_oids) {
    io::YieldIfNeeded();
    for (const Oid referenced_oid : ListBrokenReferences(*reverted, current, oid))
      dependents_by_oid[referenced_oid].push_back(oid);
  }
  while (!pending_oids.empty()) {
    io::YieldIfNeeded();
    const Oid oid = pending_oids.back();
    pending_oids.pop_back();
    std::vector<Oid> referenced_oids = ListReferences(current, oid);
    if (const Table* table = current.FindTable(oid)) AppendNamedObjects(current, *table, referenced_oids);
    for (const Oid referenced_oid : referenced_oids) {
      if (reverted_oids.contains(referenced_oid)) keep(referenced_oid);
    }
    if (const auto found = dependents_by_oid.find(oid); found != dependents_by_oid.end())
      std::ranges::for_each(found->second, keep);
  }
  return kept_oids;
}

}  // namespace

std::shared_ptr<const CatalogSnapshot> BuildListedVersion(const CatalogSnapshot& current,
                                                          std::span<const CatalogChange> own_changes,
                                                          std::vector<CatalogChange> reversals) {
  OidSet kept_oids;
  if (!own_changes.empty() && !reversals.empty())
    kept_oids = ListKeptObjects(current, own_changes, reversals);
  std::erase_if(reversals, [&](const CatalogChange& reversal) { return kept_oids.contains(reversal.oid); });
  std::shared_ptr<const CatalogSnapshot> listed = UpgradeDefinitions(*current.Apply(reversals), reversals);
  // A name that two relations have finds the one that the transaction's statements find.
  std::vector<CatalogChange> kept_tables;
  for (const Oid oid : kept_oids) {
    if (const auto* table = current.GetTables().Find(oid))
      kept_tables.push_back({.kind = CatalogChange::Kind::kTable, .oid = oid, .object = *table});
  }
  return listed->Apply(kept_tables);
}

}  // namespace tusker::sql
