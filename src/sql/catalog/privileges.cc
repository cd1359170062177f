#include "sql/catalog/privileges.h"

#include <algorithm>

#include "common/error.h"
#include "pgwire/read_only_option.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// Both are in the order of the bits.
constexpr std::string_view kPrivilegeLetters = "arwdDxtXUCTc";
constexpr std::string_view kPrivilegeNames[] = {"insert",   "select",     "update",    "delete",
                                                "truncate", "references", "trigger",   "execute",
                                                "usage",    "create",     "temporary", "connect"};

[[noreturn]] void ThrowPermissionDenied(const Table& table) {
  ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for {} {}",
             table.kind == TableKind::kView       ? "view"
             : table.kind == TableKind::kSequence ? "sequence"
                                                  : "table",
             table.name);
}

// The read-only role can read everything, so it lacks a privilege only for a write. Drivers recognize 25006.
[[noreturn]] void ThrowAccessError(const Table& table, Oid role_oid) {
  if (role_oid != kReadOnlyRoleOid) ThrowPermissionDenied(table);
  ThrowError(sqlstate::kReadOnlySqlTransaction, "cannot change or lock {} in a read-only transaction",
             table.name);
}

}  // namespace

std::string MakeReadOnlyRoleName(std::string_view owner_name) {
  return fmt::format("{}{}", owner_name, pgwire::kReadOnlyUserSuffix);
}

PrivilegeMask FindPrivilege(std::string_view name) {
  for (size_t index = 0; index < std::size(kPrivilegeNames); ++index) {
    if (EqualsIgnoringCase(name, kPrivilegeNames[index])) return 1 << index;
  }
  return EqualsIgnoringCase(name, "temp") ? privilege::kTemporary : 0;
}

PrivilegeMask GetAllPrivileges(SecuredKind kind) {
  switch (kind) {
    case SecuredKind::kTable:
      return privilege::kExecute - 1;
    case SecuredKind::kSequence:
      return privilege::kSelect | privilege::kUpdate | privilege::kUsage;
    case SecuredKind::kRoutine:
      return privilege::kExecute;
    case SecuredKind::kSchema:
      return privilege::kUsage | privilege::kCreate;
    default:
      return privilege::kCreate | privilege::kTemporary | privilege::kConnect;
  }
}

GrantList GetInitialGrants(const CatalogSnapshot& catalog, SecuredKind kind, Oid object_oid) {
  if (kind == SecuredKind::kRoutine) return {{kPublicRoleOid, privilege::kExecute}};
  if (kind == SecuredKind::kDatabase) return {{kPublicRoleOid, privilege::kTemporary | privilege::kConnect}};
  const Schema* schema = kind == SecuredKind::kSchema ? catalog.FindSchema(object_oid) : nullptr;
  // pg_dump expects this of any schema named "public", and dumps a difference as GRANT or REVOKE.
  if (schema != nullptr && (object_oid < kFirstUserObjectOid || schema->name == "public"))
    return {{kPublicRoleOid, privilege::kUsage}};
  return {};
}

GrantList GetGrants(const CatalogSnapshot& catalog, SecuredKind kind, Oid object_oid) {
  const ObjectPrivileges* stored = catalog.FindPrivileges(object_oid);
  return stored != nullptr && stored->grants.has_value() ? *stored->grants
                                                         : GetInitialGrants(catalog, kind, object_oid);
}

std::optional<Oid> FindRoleOid(const CatalogSnapshot& catalog, std::string_view name,
                               FunctionContext& session) {
  return FindRoleOid(catalog, name, session.GetOwnerName());
}

std::optional<Oid> FindRoleOid(const CatalogSnapshot& catalog, std::string_view name,
                               std::string_view owner_name) {
  if (name == owner_name) return kOwnerRoleOid;
  for (const auto& [oid, predefined_name] : kPredefinedRoles) {
    if (name == predefined_name) return oid;
  }
  if (const Role* role = catalog.FindRole(name)) return role->oid;
  return !owner_name.empty() && name == MakeReadOnlyRoleName(owner_name) ? std::optional(kReadOnlyRoleOid)
                                                                         : std::nullopt;
}

Oid GetRoleOid(const CatalogSnapshot& catalog, std::string_view name, FunctionContext& session) {
  if (const std::optional<Oid> oid = FindRoleOid(catalog, name, session)) return *oid;
  ThrowError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
}

std::optional<std::string> FindRoleName(const CatalogSnapshot& catalog, Oid oid, FunctionContext& session) {
  if (oid == kOwnerRoleOid) return session.GetOwnerName();
  if (oid == kReadOnlyRoleOid) return MakeReadOnlyRoleName(session.GetOwnerName());
  for (const auto& [predefined_oid, name] : kPredefinedRoles) {
    if (oid == predefined_oid) return std::string(name);
  }
  const Role* role = catalog.FindRole(oid);
  return role != nullptr ? std::optional(role->name) : std::nullopt;
}

std::span<const Oid> GetParentRoles(const CatalogSnapshot& catalog, Oid role_oid) {
  if (const Role* role = catalog.FindRole(role_oid)) return role->parent_oids;
  const ObjectPrivileges* database =
      role_oid == kOwnerRoleOid ? catalog.FindPrivileges(kDatabaseOid) : nullptr;
  return database != nullptr ? database->owner_parent_oids : std::span<const Oid>();
}

std::vector<Oid> ListMemberships(const CatalogSnapshot& catalog, Oid role_oid, bool needs_inheritance) {
  std::vector<Oid> oids = {role_oid};
  for (size_t index = 0; index < oids.size(); ++index) {
    const Role* role = catalog.FindRole(oids[index]);
    if (role != nullptr && needs_inheritance && !role->inherits) continue;
    for (const Oid parent_oid : GetParentRoles(catalog, oids[index])) {
      if (std::ranges::count(oids, parent_oid) == 0) oids.push_back(parent_oid);
    }
  }
  if (std::ranges::count(oids, kOwnerRoleOid) > 0) oids.push_back(kDatabaseOwnerRoleOid);
  return oids;
}

std::vector<std::string> FormatGrants(const CatalogSnapshot& catalog, const GrantList& grants,
                                      PrivilegeMask owner_privileges, FunctionContext& session) {
  std::vector<std::string> items;
  const auto add_item = [&](const Grant& grant) {
    const std::optional<std::string> name = FindRoleName(catalog, grant.grantee_oid, session);
    std::string& item = items.emplace_back(name.has_value() ? QuoteIdentifier(*name) + "=" : "=");
    for (size_t index = 0; index < kPrivilegeLetters.size(); ++index) {
      if ((grant.privileges >> index & 1) != 0) item += kPrivilegeLetters[index];
    }
    item += "/" + QuoteIdentifier(session.GetOwnerName());
  };
  if (owner_privileges != 0) add_item({kOwnerRoleOid, owner_privileges});
  std::ranges::for_each(grants, add_item);
  return items;
}

bool AreViewsRestricted(std::string_view setting) {
  const std::vector<std::string> kinds = SplitIdentifiers(setting, ',').value_or(std::vector<std::string>());
  return std::ranges::any_of(kinds, [](const std::string& kind) { return EqualsIgnoringCase(kind, "view"); });
}

// A session whose role has been dropped keeps only the privileges of PUBLIC.
PrivilegeChecker::PrivilegeChecker(const CatalogSnapshot& catalog, FunctionContext& session)
    : PrivilegeChecker(catalog, session, GetCurrentRoleOid(session)) {}

PrivilegeChecker::PrivilegeChecker(const CatalogSnapshot& catalog, FunctionContext& session, Oid role_oid)
    : catalog_(catalog),
      session_(session),
      role_oids_(ListMemberships(catalog, role_oid, /*needs_inheritance=*/true)) {}

bool PrivilegeChecker::HasRole(Oid oid) const {
  return oid == kPublicRoleOid || std::ranges::count(role_oids_, oid) > 0;
}

bool PrivilegeChecker::OwnsTemporaryTable(const Table& table) const {
  return IsOwnTemporarySchema(catalog_, table.schema_oid, session_) && table.creator_role_oid != 0 &&
         HasRole(table.creator_role_oid);
}

PrivilegeMask PrivilegeChecker::GetPrivileges(SecuredKind kind, Oid object_oid) const {
  if (IsOwner()) return GetAllPrivileges(kind);
  const Table* table = kind == SecuredKind::kTable || kind == SecuredKind::kSequence
                           ? catalog_.FindTable(object_oid)
                           : nullptr;
  if (table != nullptr ? OwnsTemporaryTable(*table) : IsOwnTemporarySchema(catalog_, object_oid, session_))
    return GetAllPrivileges(kind);
  PrivilegeMask privileges = 0;
  for (const Grant& grant : GetGrants(catalog_, kind, object_oid)) {
    if (HasRole(grant.grantee_oid)) privileges |= grant.privileges;
  }
  const PrivilegeMask usage = kind == SecuredKind::kSchema ? privilege::kUsage : 0;
  if (HasRole(kReadAllDataRoleOid) || HasRole(kReadOnlyRoleOid) ||
      (table != nullptr && table->kind == TableKind::kVirtual))
    privileges |= privilege::kSelect | usage;
  if (HasRole(kWriteAllDataRoleOid))
    privileges |= privilege::kInsert | privilege::kUpdate | privilege::kDelete | usage;
  return privileges & GetAllPrivileges(kind);
}

void PrivilegeChecker::RequireOwnershipOr(const Table& table, PrivilegeMask sufficient_privileges) const {
  if (OwnsTable(table)) return;
  RequireSchemaUsage(table.schema_oid);
  if (sufficient_privileges == 0) {
    throw Error(sqlstate::kInsufficientPrivilege, fmt::format("must be owner of relation {}", table.name))
        .WithHint("Only the database's owner and the members of that role can change permanent objects.");
  }
  if ((GetPrivileges(GetSecuredKind(table), table.oid) & sufficient_privileges) == 0)
    ThrowPermissionDenied(table);
}

void PrivilegeChecker::RequireSchemaUsage(Oid schema_oid) const {
  if ((GetPrivileges(SecuredKind::kSchema, schema_oid) & privilege::kUsage) == 0)
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}",
               catalog_.FindSchema(schema_oid)->name);
}

void PrivilegeChecker::RequireExecution(const Routine& routine) const {
  RequireSchemaUsage(routine.schema_oid);
  if (GetPrivileges(SecuredKind::kRoutine, routine.oid) != 0) return;
  ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for {} {}",
             routine.is_procedure ? "procedure" : "function", routine.name);
}

void PrivilegeChecker::RequireAll(const Table& table, PrivilegeMask privileges) const {
  RequireNoForeignTemporarySchema(catalog_, table.schema_oid, session_);
  RequireSchemaUsage(table.schema_oid);
  RequireAllOnTable(table, privileges);
}

void PrivilegeChecker::RequireAllOnTable(const Table& table, PrivilegeMask privileges) const {
  RequireNoForeignTemporarySchema(catalog_, table.schema_oid, session_);
  if (!IsOwner() && (GetPrivileges(GetSecuredKind(table), table.oid) & privileges) != privileges)
    ThrowAccessError(table, role_oids_[0]);
}

void PrivilegeChecker::RequireSequenceAccess(const Table& sequence, PrivilegeMask privileges) const {
  if (!session_.is_acting_for_definition &&
      (GetPrivileges(SecuredKind::kSequence, sequence.oid) & privileges) == 0)
    ThrowAccessError(sequence, role_oids_[0]);
}

}  // namespace tusker::sql
