#include "sql/ddl/roles.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "io/random.h"
#include "pgwire/scram.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/routines.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr int kMaxRoleCount = 1000;  // Lookups by name are linear.
constexpr size_t kSaltBytes = 16;

// Throws for the owner and the predefined roles, which have no descriptor.
Role GetStoredRole(const SchemaChange& change, Oid oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (const Role* role = catalog->FindRole(oid)) return *role;
  if (oid != kOwnerRoleOid) ThrowError(sqlstate::kReservedName, "cannot change a predefined role");
  throw Error(sqlstate::kFeatureNotSupported, "changing the database's owner in SQL is not supported")
      .WithHint("Use the tusker db commands for its password, and ALTER DATABASE for its settings.");
}

void SetRoleName(const SchemaChange& change, std::string_view name, Role& role) {
  if (name.starts_with("pg_")) ThrowError(sqlstate::kReservedName, "role name \"{}\" is reserved", name);
  if (FindRoleOid(*change.GetCatalog(), name, change.GetContext().functions).has_value())
    ThrowError(sqlstate::kDuplicateObject, "role \"{}\" already exists", name);
  role.name = name;
}

std::string MakePasswordVerifier(std::string_view password, const std::string& old_verifier) {
  constexpr size_t kMd5PasswordBytes = 35;
  if (password.empty()) return "";
  if (const std::optional<pgwire::ScramVerifier> verifier = pgwire::ParseScramSecret(password))
    return Encode(*verifier);
  if (password.starts_with("md5") && password.size() == kMd5PasswordBytes)
    ThrowNotSupported("an MD5 password");
  if (CountCharacters(password) != password.size())
    ThrowNotSupported("a password with non-ASCII characters as plain text (use psql's \\password)");
  // A new verifier would end the logins of application gateways, which setting the same password must not.
  if (const auto old = Decode<pgwire::ScramVerifier>(old_verifier);
      old && old->iteration_count == pgwire::kScramIterationCount &&
      *old == pgwire::MakeScramVerifier(password, old->salt))
    return old_verifier;
  return Encode(pgwire::MakeScramVerifier(password, io::GetSystemRandom().GenerateBytes(kSaltBytes)));
}

ObjectPrivileges CopyDatabasePrivileges(const CatalogSnapshot& catalog) {
  const ObjectPrivileges* stored = catalog.FindPrivileges(kDatabaseOid);
  return stored != nullptr ? *stored : ObjectPrivileges{kDatabaseOid};
}

// The owner has every privilege anyway, but its memberships decide which policies apply to it.
void SetMembership(const SchemaChange& change, Oid parent_oid, Oid member_oid, bool is_member) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (is_member && Contains(ListMemberships(*catalog, parent_oid, /*needs_inheritance=*/false), member_oid)) {
    ThrowError(sqlstate::kInvalidGrantOperation, "role \"{}\" would become a member of itself",
               FindRoleName(*catalog, member_oid, change.GetContext().functions).value_or(""));
  }
  if (is_member && parent_oid == kDatabaseOwnerRoleOid)
    ThrowError(sqlstate::kFeatureNotSupported, "role \"pg_database_owner\" cannot have explicit members");
  const auto edit = [&](std::vector<Oid>& parent_oids) {
    std::erase(parent_oids, parent_oid);
    if (is_member) parent_oids.push_back(parent_oid);
  };
  if (member_oid == kOwnerRoleOid) {
    ObjectPrivileges privileges = CopyDatabasePrivileges(*catalog);
    edit(privileges.owner_parent_oids);
    return change.GetContext().catalog.PutPrivileges(std::move(privileges));
  }
  Role member = GetStoredRole(change, member_oid);
  edit(member.parent_oids);
  change.GetContext().catalog.PutRole(std::move(member));
}

int32_t ParseConnectionLimit(const ast::Option& option) {
  int32_t limit = -1;
  if (option.has_value && !absl::SimpleAtoi(std::string(option.value), &limit))
    ThrowError(sqlstate::kSyntaxError, "{} requires an integer value", option.name);
  if (limit < -1) ThrowError(sqlstate::kInvalidParameterValue, "invalid connection limit: {}", limit);
  return limit;
}

void ApplyOption(const SchemaChange& change, const ast::Option& option, Role& role) {
  if (option.name == "canlogin") {
    role.can_log_in = ast::GetBooleanOption(option);
  } else if (option.name == "inherit") {
    role.inherits = ast::GetBooleanOption(option);
  } else if (option.name == "bypassrls") {
    role.bypasses_row_security = ast::GetBooleanOption(option);
  } else if (option.name == "password") {
    role.password_verifier = MakePasswordVerifier(option.value, role.password_verifier);
  } else if (option.name == "validUntil") {
    memory::Arena arena;
    role.password_expiry =
        ParseText(oid::kTimestamptz, option.value, change.GetContext().functions, arena).GetInteger();
  } else if (option.name == "connectionlimit") {
    role.connection_limit = ParseConnectionLimit(option);
  } else if (option.value != "false" && !ContainsWord("addroleto rolemembers", option.name)) {
    ThrowNotSupported(fmt::format("the role attribute {}", option.name));
  }
}

void DefineRole(const SchemaChange& change, const ast::RoleStatement& statement, Role role) {
  for (const ast::Option& option : statement.options) ApplyOption(change, option, role);
  if (statement.setting != nullptr) ApplyStoredSetting(change, *statement.setting, role.settings);
  if (!statement.new_name.empty()) SetRoleName(change, statement.new_name, role);
  const Oid oid = role.oid;
  change.GetContext().catalog.PutRole(std::move(role));
  for (const ast::Option& option : statement.options) {
    for (const std::string_view name : option.names) {
      const Oid other_oid = GetWrittenRoleOid(change, name);
      const bool is_parent = option.name == "addroleto";
      SetMembership(change, is_parent ? other_oid : oid, is_parent ? oid : other_oid, /*is_member=*/true);
    }
  }
}

// Returns whether the role had any privilege or policy.
bool RevokeAllPrivileges(const SchemaChange& change, Oid role_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const auto is_own = [&](const Grant& grant) { return grant.grantee_oid == role_oid; };
  bool had_privileges = RemoveRoleFromPolicies(change, role_oid);
  for (const auto& [oid, stored] : catalog->GetPrivileges()) {
    ObjectPrivileges privileges = *stored;
    size_t removed_count = privileges.grants.has_value() ? std::erase_if(*privileges.grants, is_own) : 0;
    for (auto& [kind, grants] : privileges.default_grants) removed_count += std::erase_if(grants, is_own);
    if (removed_count == 0) continue;
    had_privileges = true;
    change.Lock(oid, TableLockMode::kAccessShare);
    if (change.GetCatalog()->FindPrivileges(oid) != nullptr)
      change.GetContext().catalog.PutPrivileges(std::move(privileges));
  }
  return had_privileges;
}

void DropRole(const SchemaChange& change, const Role& role) {
  FunctionContext& session = change.GetContext().functions;
  if (role.name == session.GetUserName() || role.name == session.GetSessionUserName())
    ThrowError(sqlstate::kObjectInUse, "current user cannot be dropped");
  if (RevokeAllPrivileges(change, role.oid)) {
    throw Error(sqlstate::kDependentObjectsStillExist,
                fmt::format("role \"{}\" cannot be dropped because it has privileges or policies", role.name))
        .WithHint("DROP OWNED BY revokes them.");
  }
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const auto& [oid, member] : catalog->GetRoles()) {
    if (Contains(member->parent_oids, role.oid)) SetMembership(change, role.oid, oid, /*is_member=*/false);
  }
  if (Contains(GetParentRoles(*catalog, kOwnerRoleOid), role.oid))
    SetMembership(change, role.oid, kOwnerRoleOid, /*is_member=*/false);
  change.GetContext().catalog.Remove(CatalogChange::Kind::kRole, role.oid);
}

}  // namespace

void LockRoles(const SchemaChange& change, const ast::Statement& statement) {
  change.LockName(kPgCatalogSchemaOid, "pg_authid");
  AuthorizeSchemaChange(change, statement);
}

Oid GetWrittenRoleOid(const SchemaChange& change, std::string_view name) {
  FunctionContext& session = change.GetContext().functions;
  return GetRoleOid(*change.GetCatalog(), name.empty() ? session.GetUserName() : std::string(name), session);
}

void ChangeRole(SchemaChange& change, const ast::RoleStatement& statement) {
  using Action = ast::RoleStatement::Action;
  LockRoles(change, statement);
  for (const std::string_view name : statement.names) {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    if (statement.action == Action::kCreate) {
      if (std::distance(catalog->GetRoles().begin(), catalog->GetRoles().end()) >= kMaxRoleCount)
        ThrowError(sqlstate::kProgramLimitExceeded, "a database can have at most {} roles", kMaxRoleCount);
      Role role{.oid = change.AllocateOid(), .can_log_in = statement.is_user};
      SetRoleName(change, name, role);
      DefineRole(change, statement, std::move(role));
    } else if (statement.if_exists &&
               !FindRoleOid(*catalog, name, change.GetContext().functions).has_value()) {
      change.ThrowOrSkip(/*is_conditional=*/true, sqlstate::kUndefinedObject,
                         fmt::format("role \"{}\" does not exist", name));
    } else {
      const Role role = GetStoredRole(change, GetWrittenRoleOid(change, name));
      if (statement.action == Action::kAlter) DefineRole(change, statement, role);
      if (statement.action == Action::kDrop) DropRole(change, role);
      if (statement.action == Action::kDropOwned) RevokeAllPrivileges(change, role.oid);
    }
  }
}

void SetDatabaseOptions(SchemaChange& change, const ast::AlterDatabaseSetStatement& statement) {
  LockRoles(change, statement);
  ObjectPrivileges privileges = CopyDatabasePrivileges(*change.GetCatalog());
  for (const ast::Option& option : statement.options) {
    if (option.name != "connection_limit")
      ThrowNotSupported(fmt::format("the database option {}", option.name));
    privileges.connection_limit = ParseConnectionLimit(option);
  }
  if (statement.options.size() > 1) ThrowError(sqlstate::kSyntaxError, "conflicting or redundant options");
  change.GetContext().catalog.PutPrivileges(std::move(privileges));
}

void GrantRole(SchemaChange& change, const ast::GrantRoleStatement& statement) {
  LockRoles(change, statement);
  for (const std::string_view role : statement.roles) {
    for (const std::string_view member : statement.members)
      SetMembership(change, GetWrittenRoleOid(change, role), GetWrittenRoleOid(change, member),
                    statement.is_grant);
  }
}

}  // namespace tusker::sql
