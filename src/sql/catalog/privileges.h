// Roles and their privileges. The database's owner is not stored, owns every object, and has every privilege.
// The rules at the top of descriptors.h apply to the descriptors.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/functions/function_context.h"

namespace tusker::sql {

inline constexpr Oid kPublicRoleOid = 0;
inline constexpr Oid kDatabaseOwnerRoleOid = 6171;  // Its only direct member is the owner.
inline constexpr Oid kReadAllDataRoleOid = 6181;
inline constexpr Oid kWriteAllDataRoleOid = 6182;
inline constexpr std::pair<Oid, std::string_view> kPredefinedRoles[] = {
    {kDatabaseOwnerRoleOid, "pg_database_owner"},
    {kReadAllDataRoleOid, "pg_read_all_data"},
    {kWriteAllDataRoleOid, "pg_write_all_data"}};
// The role of the read-only URL. It is not stored, and has the privileges of pg_read_all_data.
inline constexpr Oid kReadOnlyRoleOid = 11;
std::string MakeReadOnlyRoleName(std::string_view owner_name);

struct Role {
  Oid oid = 0;
  std::string name;
  bool can_log_in = false;
  bool inherits = true;                    // It has the privileges of `parent_oids` without SET ROLE.
  std::string password_verifier;           // An encoded pgwire::ScramVerifier, or empty.
  std::optional<int64_t> password_expiry;  // A timestamptz.
  std::vector<Oid> parent_oids;            // The roles of which it is a direct member.
  std::vector<std::pair<std::string, std::string>> settings;  // The defaults of its sessions.
  int32_t connection_limit = -1;                              // Negative: none.
  bool bypasses_row_security = false;
  TUSKER_FIELDS(oid, name, can_log_in, inherits, password_verifier, password_expiry, parent_oids, settings,
                connection_limit, bypasses_row_security)
};

using PrivilegeMask = uint16_t;

namespace privilege {
inline constexpr PrivilegeMask kInsert = 1 << 0;
inline constexpr PrivilegeMask kSelect = 1 << 1;
inline constexpr PrivilegeMask kUpdate = 1 << 2;
inline constexpr PrivilegeMask kDelete = 1 << 3;
inline constexpr PrivilegeMask kTruncate = 1 << 4;
inline constexpr PrivilegeMask kReferences = 1 << 5;
inline constexpr PrivilegeMask kTrigger = 1 << 6;
inline constexpr PrivilegeMask kExecute = 1 << 7;
inline constexpr PrivilegeMask kUsage = 1 << 8;
inline constexpr PrivilegeMask kCreate = 1 << 9;
inline constexpr PrivilegeMask kTemporary = 1 << 10;
inline constexpr PrivilegeMask kConnect = 1 << 11;
}  // namespace privilege

// Returns 0 for an unknown name. Ignores letter case.
PrivilegeMask FindPrivilege(std::string_view name);

// The values are those of pg_default_acl.defaclobjtype.
enum class SecuredKind : uint8_t {
  kTable = 'r',
  kSequence = 'S',
  kRoutine = 'f',
  kSchema = 'n',
  kDatabase = 'd'
};

PrivilegeMask GetAllPrivileges(SecuredKind kind);
inline SecuredKind GetSecuredKind(const Table& table) {
  return table.kind == TableKind::kSequence ? SecuredKind::kSequence : SecuredKind::kTable;
}

struct Grant {
  Oid grantee_oid = kPublicRoleOid;
  PrivilegeMask privileges = 0;
  TUSKER_FIELDS(grantee_oid, privileges)

  bool operator==(const Grant&) const = default;
};
using GrantList = std::vector<Grant>;

// Exists once GRANT, REVOKE or a default has concerned the object.
struct ObjectPrivileges {
  Oid object_oid = 0;
  std::optional<GrantList> grants;  // Nothing: GetInitialGrants.
  // Of a schema, what is added for its new objects. Of the database, what replaces GetInitialGrants for them.
  std::vector<std::pair<SecuredKind, GrantList>> default_grants;
  int32_t connection_limit = -1;       // Only of the database. Negative: none.
  std::vector<Oid> owner_parent_oids;  // Only of the database: Role::parent_oids of its owner.
  TUSKER_FIELDS(object_oid, grants, default_grants, connection_limit, owner_parent_oids)
};

inline int32_t GetDatabaseConnectionLimit(const CatalogSnapshot& catalog) {
  const ObjectPrivileges* privileges = catalog.FindPrivileges(kDatabaseOid);
  return privileges != nullptr ? privileges->connection_limit : -1;
}

GrantList GetInitialGrants(const CatalogSnapshot& catalog, SecuredKind kind, Oid object_oid);
GrantList GetGrants(const CatalogSnapshot& catalog, SecuredKind kind, Oid object_oid);

// Both include the owner, the read-only role and the predefined roles, but not PUBLIC.
std::optional<Oid> FindRoleOid(const CatalogSnapshot& catalog, std::string_view name,
                               FunctionContext& session);
std::optional<Oid> FindRoleOid(const CatalogSnapshot& catalog, std::string_view name,
                               std::string_view owner_name);
std::optional<std::string> FindRoleName(const CatalogSnapshot& catalog, Oid oid, FunctionContext& session);
// Throws 42704.
Oid GetRoleOid(const CatalogSnapshot& catalog, std::string_view name, FunctionContext& session);

inline Oid GetCurrentRoleOid(FunctionContext& session) {
  return session.FindCurrentRoleOid().value_or(kOwnerRoleOid);
}

// The roles of which it is a direct member. Valid as long as `catalog`.
std::span<const Oid> GetParentRoles(const CatalogSnapshot& catalog, Oid role_oid);
// The role itself, and those of which it is a member, directly or not.
std::vector<Oid> ListMemberships(const CatalogSnapshot& catalog, Oid role_oid, bool needs_inheritance);

// As aclitem values, with the owner's first unless `owner_privileges` is 0.
std::vector<std::string> FormatGrants(const CatalogSnapshot& catalog, const GrantList& grants,
                                      PrivilegeMask owner_privileges, FunctionContext& session);

// For a value of restrict_nonsystem_relation_kind.
bool AreViewsRestricted(std::string_view setting);

// What one role may do. The Require methods throw 42501.
class PrivilegeChecker {
 public:
  // For the session's current role.
  PrivilegeChecker(const CatalogSnapshot& catalog, FunctionContext& session);
  PrivilegeChecker(const CatalogSnapshot& catalog, FunctionContext& session, Oid role_oid);

  bool HasRole(Oid oid) const;
  bool IsOwner() const { return HasRole(kOwnerRoleOid); }
  bool OwnsTable(const Table& table) const { return IsOwner() || OwnsTemporaryTable(table); }
  PrivilegeMask GetPrivileges(SecuredKind kind, Oid object_oid) const;

  // For a schema change. The owner of `table` passes, and so does a role with one of `sufficient_privileges`.
  // Also requires USAGE on the schema.
  void RequireOwnershipOr(const Table& table, PrivilegeMask sufficient_privileges) const;
  void RequireSchemaUsage(Oid schema_oid) const;
  void RequireExecution(const Routine& routine) const;
  // Also requires USAGE on the schema. Throws 0A000 for a temporary table of another session.
  void RequireAll(const Table& table, PrivilegeMask privileges) const;
  // The same for a table that a stored definition names, which needs no USAGE on its schema.
  void RequireAllOnTable(const Table& table, PrivilegeMask privileges) const;
  // One of `privileges` suffices.
  void RequireSequenceAccess(const Table& sequence, PrivilegeMask privileges) const;
  bool CanRead(const Table& table) const {
    return (GetPrivileges(GetSecuredKind(table), table.oid) & privilege::kSelect) != 0;
  }

 private:
  bool OwnsTemporaryTable(const Table& table) const;

  const CatalogSnapshot& catalog_;
  FunctionContext& session_;
  std::vector<Oid> role_oids_;
};

}  // namespace tusker::sql
