// GRANT, REVOKE and ALTER DEFAULT PRIVILEGES.
#include <algorithm>

#include "sql/ddl/roles.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/statements.h"

namespace tusker::sql {
namespace {

using Target = ast::GrantStatement::Target;

struct SecuredObject {
  SecuredKind kind;
  Oid oid;
};

SecuredKind GetSecuredKind(const ast::GrantStatement& statement) {
  constexpr SecuredKind kKinds[] = {SecuredKind::kTable, SecuredKind::kSequence, SecuredKind::kRoutine,
                                    SecuredKind::kSchema, SecuredKind::kDatabase};
  return kKinds[static_cast<size_t>(statement.object_type)];
}

PrivilegeMask GetNamedPrivileges(const ast::GrantStatement& statement, SecuredKind kind) {
  PrivilegeMask privileges = 0;
  for (const std::string_view name : statement.privileges) {
    const PrivilegeMask named = FindPrivilege(name);
    if (named == 0) ThrowError(sqlstate::kSyntaxError, "unrecognized privilege type \"{}\"", name);
    if ((named & (GetAllPrivileges(kind) | GetAllPrivileges(GetSecuredKind(statement)))) == 0)
      ThrowError(sqlstate::kInvalidGrantOperation, "invalid privilege type {} for this kind of object", name);
    privileges |= named;
  }
  return statement.privileges.empty() ? GetAllPrivileges(kind) : privileges & GetAllPrivileges(kind);
}

void ChangeGrant(const Grant& changed, bool is_grant, GrantList& grants) {
  auto grant = std::ranges::find(grants, changed.grantee_oid, &Grant::grantee_oid);
  if (grant == grants.end()) grant = grants.insert(grant, {changed.grantee_oid, 0});
  grant->privileges =
      is_grant ? grant->privileges | changed.privileges : grant->privileges & ~changed.privileges;
  if (grant->privileges == 0 || grant->grantee_oid == kOwnerRoleOid) grants.erase(grant);
}

void ChangeGrants(const SchemaChange& change, const ast::GrantStatement& statement, SecuredKind kind,
                  GrantList& grants) {
  for (const std::string_view name : statement.grantees) {
    ChangeGrant({name == "public" ? kPublicRoleOid : GetWrittenRoleOid(change, name),
                 GetNamedPrivileges(statement, kind)},
                statement.is_grant, grants);
  }
}

ObjectPrivileges CopyPrivileges(const CatalogSnapshot& catalog, Oid object_oid) {
  const ObjectPrivileges* stored = catalog.FindPrivileges(object_oid);
  return stored != nullptr ? *stored : ObjectPrivileges{object_oid};
}

const GrantList* FindDefaultGrants(const CatalogSnapshot& catalog, Oid container_oid, SecuredKind kind) {
  const ObjectPrivileges* stored = catalog.FindPrivileges(container_oid);
  if (stored == nullptr) return nullptr;
  for (const auto& [default_kind, grants] : stored->default_grants) {
    if (default_kind == kind) return &grants;
  }
  return nullptr;
}

void AddSchemaMembers(const CatalogSnapshot& catalog, const ast::GrantStatement& statement, Oid schema_oid,
                      std::vector<SecuredObject>& objects) {
  const SecuredKind kind = GetSecuredKind(statement);
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (table->schema_oid == schema_oid && !table->IsType() && sql::GetSecuredKind(*table) == kind)
      objects.push_back({kind, oid});
  }
  for (const auto& [oid, routine] : catalog.GetRoutines()) {
    const auto other_kind =
        routine->is_procedure ? ast::RoutineName::Kind::kFunction : ast::RoutineName::Kind::kProcedure;
    if (routine->schema_oid == schema_oid && kind == SecuredKind::kRoutine &&
        statement.routine_kind != other_kind)
      objects.push_back({kind, oid});
  }
}

// For future objects, the result is their schemas, or the database.
std::vector<SecuredObject> LockObjects(const SchemaChange& change, const ast::GrantStatement& statement) {
  std::vector<SecuredObject> objects;
  for (const ast::QualifiedName& name : statement.relations) {
    const TablePointer table = GetSecuredKind(statement) == SecuredKind::kSequence
                                   ? change.OpenTable(name, TableLockMode::kAccessShare, TableKind::kSequence)
                                   : change.OpenRelation(name, TableLockMode::kAccessShare);
    objects.push_back({sql::GetSecuredKind(*table), table->oid});
  }
  for (const ast::RoutineName& name : statement.routines)
    objects.push_back(
        {SecuredKind::kRoutine, OpenRoutine(change, name, TableLockMode::kAccessShare).value().oid});
  for (const std::string_view name : statement.container_names) {
    if (GetSecuredKind(statement) == SecuredKind::kDatabase) {
      if (name != change.GetContext().functions.GetDatabaseName())
        ThrowError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
      objects.push_back({SecuredKind::kDatabase, kDatabaseOid});
      continue;
    }
    const Oid oid = change.OpenSchema(name, TableLockMode::kAccessShare).oid;
    if (statement.target == Target::kAllInSchemas) {
      if (!statement.is_grant && (oid == kPgCatalogSchemaOid || oid == kInformationSchemaOid))
        ThrowError(sqlstate::kFeatureNotSupported,
                   "privileges on the built-in objects of schema \"{}\" cannot be revoked", name);
      AddSchemaMembers(*change.GetCatalog(), statement, oid, objects);
    } else {
      objects.push_back({SecuredKind::kSchema, oid});
    }
  }
  if (statement.target == Target::kFutureObjects && objects.empty())
    objects.push_back({SecuredKind::kDatabase, kDatabaseOid});
  for (const SecuredObject& object : objects) {
    if (object.oid != kDatabaseOid) change.Lock(object.oid, TableLockMode::kAccessShare);
  }
  return objects;
}

void ChangeDefaultGrants(const SchemaChange& change, const ast::GrantStatement& statement,
                         ObjectPrivileges& container) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const SecuredKind kind = GetSecuredKind(statement);
  const GrantList initial_grants =
      container.object_oid == kDatabaseOid ? GetInitialGrants(*catalog, kind, 0) : GrantList();
  const GrantList* stored = FindDefaultGrants(*catalog, container.object_oid, kind);
  GrantList grants = stored != nullptr ? *stored : initial_grants;
  ChangeGrants(change, statement, kind, grants);
  std::erase_if(container.default_grants, [&](const auto& entry) { return entry.first == kind; });
  if (grants != initial_grants) container.default_grants.emplace_back(kind, std::move(grants));
}

void GrantDefaults(const SchemaChange& change, const CatalogSnapshot& catalog, SecuredObject object,
                   Oid schema_oid) {
  const GrantList* database_grants = FindDefaultGrants(catalog, kDatabaseOid, object.kind);
  const GrantList* schema_grants = FindDefaultGrants(catalog, schema_oid, object.kind);
  if (database_grants == nullptr && schema_grants == nullptr) return;
  GrantList grants =
      database_grants != nullptr ? *database_grants : GetInitialGrants(catalog, object.kind, object.oid);
  for (const Grant& grant : schema_grants != nullptr ? *schema_grants : GrantList())
    ChangeGrant(grant, /*is_grant=*/true, grants);
  change.GetContext().catalog.PutPrivileges({object.oid, std::move(grants)});
}

}  // namespace

void GrantPrivileges(SchemaChange& change, const ast::GrantStatement& statement) {
  for (const std::string_view creator : statement.creators) RequireOwnerRole(change, creator);
  LockRoles(change, statement);
  std::vector<SecuredObject> objects;
  change.RepeatUntilStable([&] { objects = LockObjects(change, statement); });
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const auto [kind, oid] : objects) {
    ObjectPrivileges privileges = CopyPrivileges(*catalog, oid);
    if (statement.target == Target::kFutureObjects) {
      ChangeDefaultGrants(change, statement, privileges);
    } else {
      ChangeGrants(change, statement, kind, privileges.grants.emplace(GetGrants(*catalog, kind, oid)));
    }
    change.GetContext().catalog.PutPrivileges(std::move(privileges));
  }
}

void ApplyDefaultPrivileges(const SchemaChange& change, const CatalogSnapshot& before,
                            size_t first_change_index) {
  // The defaults are the owner's, so they leave out another role's temporary tables.
  if (before.GetPrivileges().empty() || !PrivilegeChecker(before, change.GetContext().functions).IsOwner())
    return;
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const CatalogTransaction& transaction = change.GetContext().catalog;
  for (size_t index = first_change_index; index < transaction.GetChanges().size(); ++index) {
    const Oid oid = transaction.GetChanges()[index].oid;
    if (transaction.GetChanges()[index].kind == CatalogChange::Kind::kPrivileges) continue;
    if (const Table* table = catalog->FindTable(oid);
        table != nullptr && !table->IsType() && before.FindTable(oid) == nullptr)
      GrantDefaults(change, *catalog, {sql::GetSecuredKind(*table), oid}, table->schema_oid);
    if (const Routine* routine = catalog->FindRoutine(oid);
        routine != nullptr && before.FindRoutine(oid) == nullptr)
      GrantDefaults(change, *catalog, {SecuredKind::kRoutine, oid}, routine->schema_oid);
    if (catalog->FindSchema(oid) != nullptr && before.FindSchema(oid) == nullptr)
      GrantDefaults(change, *catalog, {SecuredKind::kSchema, oid}, 0);
  }
}

}  // namespace tusker::sql
