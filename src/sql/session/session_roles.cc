#include "sql/session/session_roles.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "io/clock.h"
#include "sql/session/database.h"

namespace tusker::sql {
namespace {

bool HasValidPassword(const Role& role) {
  const int64_t now = UnixUsToTimestamp(io::GetSystemClock().GetWallTimeUs());
  return !role.password_verifier.empty() && role.password_expiry.value_or(INT64_MAX) > now;
}

void SwitchRole(ActiveSession& session, std::string_view role_name, Oid role_oid, bool is_local) {
  session.block.ChangeSettings(
      [&](const Settings& settings) { return settings.WithRole(role_name, role_oid); }, is_local);
}

}  // namespace

std::string FindLoginVerifier(Database& database, std::string_view role_name) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database.GetCatalog().GetDurableSnapshot();
  const Role* role = catalog->FindRole(role_name);
  return role != nullptr && HasValidPassword(*role) ? role->password_verifier : "";
}

std::vector<std::pair<std::string, std::string>> ListLoginVerifiers(Database& database) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database.GetCatalog().GetDurableSnapshot();
  std::vector<std::pair<std::string, std::string>> verifiers;
  for (const auto& [oid, role] : catalog->GetRoles()) {
    if (HasValidPassword(*role)) verifiers.emplace_back(role->name, role->password_verifier);
  }
  return verifiers;
}

const Role& AdmitRole(const CatalogSnapshot& catalog, std::string_view role_name) {
  const Role* role = catalog.FindRole(role_name);
  if (role == nullptr || !role->can_log_in)
    ThrowError(sqlstate::kInvalidAuthorizationSpecification, "role \"{}\" is not permitted to log in",
               role_name);
  FunctionContext no_session;
  if ((PrivilegeChecker(catalog, no_session, role->oid).GetPrivileges(SecuredKind::kDatabase, kDatabaseOid) &
       privilege::kConnect) == 0)
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for database: role \"{}\" lacks CONNECT",
               role_name);
  return *role;
}

SettingValues IdentifyRoles(const CatalogSnapshot& catalog, SettingValues reset_values) {
  Settings::IdentifyRoles(reset_values, [&](std::string_view name) {
    return FindRoleOid(catalog, name, /*owner_name=*/"").value_or(kPublicRoleOid);
  });
  return reset_values;
}

std::string GetRoleName(ActiveSession& session, Oid role_oid) {
  if (role_oid == kOwnerRoleOid) return session.context.GetOwnerName();
  return FindRoleName(*session.block.GetScope().catalog.GetSnapshot(), role_oid, session.context)
      .value_or("");
}

bool CanSetRole(const CatalogSnapshot& catalog, Oid session_role_oid, Oid role_oid) {
  const std::vector<Oid> memberships =
      ListMemberships(catalog, session_role_oid, /*needs_inheritance=*/false);
  return std::ranges::count(memberships, role_oid) > 0 || std::ranges::count(memberships, kOwnerRoleOid) > 0;
}

void SetCurrentRole(ActiveSession& session, std::string_view role_name, bool is_local) {
  const Oid session_role_oid = session.data.settings->session_role_oid;
  if (role_name == "none") return SwitchRole(session, role_name, session_role_oid, is_local);
  const std::shared_ptr<const CatalogSnapshot> catalog = session.block.GetScope().catalog.GetSnapshot();
  const std::optional<Oid> role_oid = FindRoleOid(*catalog, role_name, session.context);
  if (!role_oid.has_value())
    ThrowError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", role_name);
  if (!CanSetRole(*catalog, session_role_oid, *role_oid))
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied to set role \"{}\"", role_name);
  SwitchRole(session, role_name, *role_oid, is_local);
}

void SetOwnerRights(ActiveSession& session, bool has_rights) {
  session.block.ChangeSettings([&](const Settings& settings) { return settings.WithOwnerRights(has_rights); },
                               /*is_local=*/true);
}

bool MaySetPassword(std::string_view statement_text) {
  const auto contains = [&](std::string_view lower_word) {
    return !std::ranges::search(statement_text, lower_word, {}, absl::ascii_tolower).empty();
  };
  return contains("password") && (contains("create") || contains("alter")) &&
         (contains("role") || contains("user") || contains("group"));
}

std::string_view RedactPasswords(const ActiveSession& session) {
  return session.may_have_set_password || MaySetPassword(session.statement_text)
             ? "<a statement that may contain a password>"
             : session.statement_text;
}

void RequireNoReadOnlyLogin(const ActiveSession& session, std::string_view action) {
  if (session.data.settings->session_role_oid == kReadOnlyRoleOid)
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied: the read-only URL cannot {}", action);
}

bool CanInspectSessionsOf(ActiveSession& session, Oid role_oid) {
  return session.context.IsOwnerCurrent() ||
         (role_oid == session.data.settings->role_oid && role_oid != kPublicRoleOid) ||
         PrivilegeChecker(session.context.GetLatestCatalogSnapshot(), session.context).IsOwner();
}

}  // namespace tusker::sql
